//go:build unix

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"tidewatch.example/tidewatch/internal/testing/program"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// eventually waits for what should take a moment, on a machine that may be very busy.
func eventually(t testing.TB, lack func() error) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		err := lack()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// A process is a server of the test's own, which can be stopped and started again.
type process struct{ cmd *exec.Cmd }

func (p *process) stop(signal syscall.Signal) {
	if p.cmd != nil {
		_ = p.cmd.Process.Signal(signal) // It may have ended by itself.
		_ = p.cmd.Wait()
		p.cmd = nil
	}
}

// A postgres is a real server, which listens only on a socket in its own folder.
type postgres struct {
	process
	t        testing.TB
	bin, dir string
	owner    *syscall.Credential // PostgreSQL refuses to run as root.
}

func startPostgres(t testing.TB) *postgres {
	initdb, err := exec.LookPath("initdb")
	if debians := must(filepath.Glob("/usr/lib/postgresql/*/bin/initdb")); err != nil && len(debians) > 0 {
		initdb = debians[len(debians)-1]
	} else if err != nil {
		t.Skip("PostgreSQL's initdb is not installed")
	}
	p := &postgres{t: t, bin: filepath.Dir(initdb), dir: must(os.MkdirTemp("", "pg"))} // The path of a socket must be short.
	t.Cleanup(func() {
		p.stop(syscall.SIGQUIT)
		must(0, os.RemoveAll(p.dir))
	})
	if os.Geteuid() == 0 {
		nobody := must(user.Lookup("nobody"))
		uid, gid := must(strconv.Atoi(nobody.Uid)), must(strconv.Atoi(nobody.Gid))
		p.owner = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		must(0, os.Chown(p.dir, uid, gid))
	}
	if out, err := p.command("initdb", "--username", "hq", "--auth", "trust", "--encoding", "UTF8", "--locale", "C", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, out)
	}
	p.start()
	return p
}

func (p *postgres) command(name string, args ...string) *exec.Cmd {
	cmd := exec.Command(filepath.Join(p.bin, name), append([]string{"-D", filepath.Join(p.dir, "data")}, args...)...)
	cmd.Dir, cmd.SysProcAttr = p.dir, &syscall.SysProcAttr{Credential: p.owner}
	return cmd
}

func (p *postgres) address() string {
	return "host=" + p.dir + " port=5432 user=hq dbname=postgres"
}

func (p *postgres) start() {
	p.cmd = p.command("postgres", "-k", p.dir, "-p", "5432", "-c", "listen_addresses=")
	must(0, p.cmd.Start())
	eventually(p.t, func() error { return p.with(func(*pgx.Conn) error { return nil }) })
}

func (p *postgres) with(f func(*pgx.Conn) error) error {
	conn, err := pgx.Connect(p.t.Context(), p.address())
	if err != nil {
		return err
	}
	defer conn.Close(p.t.Context())
	return f(conn)
}

func (p *postgres) exec(sql string) {
	must(0, p.with(func(conn *pgx.Conn) error {
		_, err := conn.Exec(p.t.Context(), sql)
		return err
	}))
}

// A device is a replica's folder, and perhaps the serve that runs on it.
type device struct {
	process
	t                   testing.TB
	program, dir, token string
	api                 atomic.Pointer[string] // The port is new at each start.
}

func newDevice(t testing.TB, path string) *device {
	d := &device{t: t, program: path, dir: t.TempDir()}
	t.Cleanup(func() { d.stop(syscall.SIGKILL) })
	return d
}

// found gives a founder that is serving.
func found(t testing.TB, schema string) *device {
	d, file := newDevice(t, program.Path(t)), filepath.Join(t.TempDir(), "schema.sql")
	must(0, os.WriteFile(file, []byte(schema), 0o600))
	must(d.run("init", "--schema", file))
	d.start()
	return d
}

func (d *device) run(args ...string) (string, error) {
	var notes bytes.Buffer
	cmd := exec.Command(d.program, append(args, "--dir", d.dir)...)
	cmd.Stderr = &notes
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", args, err, &notes)
	}
	return strings.TrimSpace(string(out)), nil
}

func (d *device) start() {
	d.cmd = exec.Command(d.program, "serve", "--dir", d.dir, "--json", "--api", "127.0.0.1:0", "--listen", "127.0.0.1:0", "--no-discovery", "--until-stdin-closes")
	must(d.cmd.StdinPipe())
	out := must(d.cmd.StdoutPipe())
	must(0, d.cmd.Start())
	var started struct{ API string }
	must(0, json.NewDecoder(out).Decode(&started))
	d.api.Store(&started.API)
	d.token = strings.TrimSpace(string(must(os.ReadFile(filepath.Join(d.dir, "api-token")))))
}

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 256}}

func (d *device) post(path string, body, answer any) error {
	request := must(http.NewRequest(http.MethodPost, "http://"+*d.api.Load()+path, bytes.NewReader(must(json.Marshal(body)))))
	request.Header.Set("Authorization", "Bearer "+d.token)
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s %v", path, text, err)
	}
	return json.Unmarshal(text, answer)
}

func (d *device) write(sql string, params ...any) error {
	return d.post("/v1/execute", map[string]any{"statements": []any{map[string]any{"sql": sql, "params": params}}}, new(any))
}

type answer struct {
	Rows     [][]json.RawMessage
	Position int64
}

func (d *device) query(sql string) (a answer) {
	must(0, d.post("/v1/query", map[string]any{"sql": sql}, &a))
	return a
}

// mirrorTo gives a mirror that reaches the device through a gateway, whose address outlasts a restart.
func (d *device) mirrorTo(p *postgres, tables ...string) *mirror {
	gateway := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite:  func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = "http", *d.api.Load() },
		ErrorLog: log.New(io.Discard, "", 0),
	})
	d.t.Cleanup(gateway.Close)
	return &mirror{must(newReplica(gateway.URL, must(d.run("token", "--read-only")))), tables, must(pgx.ParseConfig(p.address())), "tidewatch"}
}
