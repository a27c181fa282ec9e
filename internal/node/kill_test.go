package node_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/program"
)

const killSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE tally (id TEXT NOT NULL, n COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (id));
CREATE POLICY anything ON tally FOR ALL USING (has_role('clerk', id));`

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A process is one `tidewatch serve`, and what it has promised.
type process struct {
	dir, listen string
	key         tidewatch.Key
	args        []string
	cmd         *exec.Cmd

	mu         sync.Mutex
	api, token string
	promised   []tidewatch.ID // it has answered a write with these, or acknowledged them
	position   int64
	refusal    string // why the latest call that failed did so
}

func (p *process) start(t *testing.T, binary string) {
	p.cmd = exec.Command(binary, append([]string{"serve", "--json", "--no-discovery", "--log-level=error", "--dir", p.dir, "--listen", p.listen}, p.args...)...)
	p.cmd.Stderr = t.Output()
	out := bufio.NewReader(must(p.cmd.StdoutPipe()))
	must(0, p.cmd.Start())
	var hello struct {
		API    string
		Listen []string
	}
	if line, _ := out.ReadBytes('\n'); json.Unmarshal(line, &hello) != nil || hello.API == "" {
		t.Fatalf("serve said %q", line)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.listen, p.api, p.token = hello.Listen[0], hello.API, strings.TrimSpace(string(must(os.ReadFile(filepath.Join(p.dir, "api-token")))))
}

func (p *process) kill() {
	p.cmd.Process.Kill()
	p.cmd.Wait()
}

// call retries until it succeeds or ctx ends.
func (p *process) call(ctx context.Context, path, body string, into any) bool {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		err := p.callOnce(ctx, path, body, into)
		if err == nil {
			return true
		}
		if ctx.Err() == nil {
			p.mu.Lock()
			p.refusal = fmt.Sprintf("%s at %s: %v", path, time.Now().Format(time.TimeOnly), err)
			p.mu.Unlock()
		}
	}
	return false
}

func (p *process) callOnce(ctx context.Context, path, body string, into any) error {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	p.mu.Lock()
	req := must(http.NewRequestWithContext(ctx, method, "http://"+p.api+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+p.token)
	p.mu.Unlock()
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(resp.Body)
		return fmt.Errorf("%s: %s", resp.Status, text)
	}
	return json.NewDecoder(resp.Body).Decode(into)
}

// failStuck ends a test that has waited in vain. It logs each process's last refusal, its status and its goroutines.
func failStuck(t *testing.T, network []*process, format string, args ...any) {
	t.Helper()
	t.Errorf(time.Now().Format(time.TimeOnly)+": "+format, args...)
	for _, p := range network {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		var status json.RawMessage
		err := p.callOnce(ctx, "/v1/status", "", &status)
		cancel()
		p.mu.Lock()
		t.Logf("%s last refused %s\nstatus: %s (%v)", p.key.Short(), p.refusal, status, err)
		p.mu.Unlock()
	}
	for _, p := range network {
		t.Logf("the goroutines of %s:", p.key.Short())
		if p.cmd.Process.Signal(syscall.SIGQUIT) == nil {
			p.cmd.Wait()
		}
	}
	t.FailNow()
}

func (p *process) promise(id tidewatch.ID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.promised = append(p.promised, id)
}

// add adds 1 to the tally, exactly once.
func (p *process) add(ctx context.Context, request int64) (id tidewatch.ID, ok bool) {
	var result tidewatch.Result
	body := fmt.Sprintf(`{"statements": [{"sql": "UPDATE tally SET n = n + 1"}], "request_id": "%d"}`, request)
	if !p.call(ctx, "/v1/execute", body, &result) {
		return id, false
	}
	p.promise(*result.Op)
	return *result.Op, true
}

// A remnant is a copy of a folder as a kill has left it, and what its process had promised by then.
type remnant struct {
	dir      string
	key      tidewatch.Key
	promised []tidewatch.ID
	position int64
}

// remnant copies a killed process's folder. The copy must answer by itself, so it bears no sign of being one.
func (p *process) remnant(t *testing.T) remnant {
	dir := t.TempDir()
	must(0, acceptance.CopyUnnoticed(dir, p.dir))
	p.mu.Lock()
	defer p.mu.Unlock()
	return remnant{dir, p.key, slices.Clone(p.promised), p.position}
}

// check reads the folder with no peer to help. Under the race detector that is slower than the processes write.
// So the check waits until the load has ended, or each would leave more writes for the next to read.
func (r remnant) check(t *testing.T) {
	db := must(tidewatch.Open(r.dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	for _, id := range r.promised {
		if o, err := db.Op(t.Context(), id); err != nil || o.Status != tidewatch.Live {
			t.Errorf("%s lost %s: %v", r.key.Short(), id.Short(), err)
		}
	}
	if now := must(db.Status()).Position; now < r.position {
		t.Errorf("%s went back from %d to %d", r.key.Short(), r.position, now)
	}
}

func startNetwork(t *testing.T, binary string, size int) (network []*process) {
	var grants []tidewatch.Grant
	for range size {
		dir, listen := t.TempDir(), "127.0.0.1:0"
		if runtime.GOOS == "linux" { // an address of its own, or another test could take its port while it is down
			listen = fmt.Sprintf("127.0.41.%d:0", 1+len(network))
		}
		network = append(network, &process{dir: dir, listen: listen, key: must(tidewatch.DeviceKey(dir))})
		grants = append(grants, tidewatch.Grant{Key: network[len(network)-1].key, Role: "clerk", Scope: "*"})
	}
	db := must(tidewatch.Init(network[0].dir, killSchema))
	founder := must(tidewatch.Open(network[0].dir, tidewatch.Options{Offline: true}))
	must(founder.Grant(t.Context(), grants[1:]...))
	must(founder.Exec(t.Context(), `INSERT INTO tally VALUES ('all', 0)`))
	must(0, founder.Close())
	for i, p := range network {
		p.args = []string{"--db", db.String()}
		for _, earlier := range network[max(i-2, 0):i] {
			p.args = append(p.args, "--peer", earlier.listen)
		}
		p.start(t, binary)
		t.Cleanup(p.kill)
	}
	return network
}

// Each round kills a write's origin, and the first peer to acknowledge it, the
// moment that it does.
func TestKillUnderLoad(t *testing.T) {
	binary := program.Path(t)
	t.Parallel()
	network := startNetwork(t, binary, 5)
	if out, err := exec.Command(binary, "serve", "--dir", network[0].dir).CombinedOutput(); err == nil || !strings.Contains(string(out), "in use") {
		t.Errorf("a second serve on one folder: %v: %s", err, out)
	}

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	var (
		clients  sync.WaitGroup
		requests atomic.Int64
		enough   atomic.Bool
		remnants []remnant
	)
	defer clients.Wait()
	defer cancel()
	for _, p := range slices.Repeat(network, 2) {
		clients.Go(func() {
			for ok := true; ok && !enough.Load(); time.Sleep(2 * time.Millisecond) {
				_, ok = p.add(ctx, requests.Add(1))
			}
		})
	}
	for _, origin := range network {
		began := time.Now()
		id, ok := origin.add(ctx, requests.Add(1))
		var o tidewatch.Op
		for ok && len(o.AckedBy) == 0 {
			ok = origin.call(ctx, "/v1/ops/"+id.String(), "", &o)
		}
		var status tidewatch.Status
		if !ok || !origin.call(ctx, "/v1/status", "", &status) {
			failStuck(t, network, "no write of %s was acknowledged; the last is %s", origin.key.Short(), id.Short())
		}
		peer := network[slices.IndexFunc(network, func(p *process) bool { return p.key == o.AckedBy[0] })]
		peer.kill()
		origin.kill()
		killed := time.Now()
		peer.promise(id)
		origin.position = status.Position
		remnants = append(remnants, origin.remnant(t), peer.remnant(t))
		origin.start(t, binary)
		peer.start(t, binary)
		t.Logf("after %d writes: %v to be acknowledged, and %v to restart", requests.Load(), killed.Sub(began), time.Since(killed))
	}
	enough.Store(true)
	clients.Wait()

	var all []tidewatch.ID
	for _, p := range network {
		all = append(all, p.promised...)
	}
	hashes := map[tidewatch.ID]bool{}
	for _, p := range network {
		var rows tidewatch.Rows
		var status tidewatch.Status
		if !p.call(ctx, "/v1/query", fmt.Sprintf(`{"sql": "SELECT n FROM tally", "after": %s}`, must(json.Marshal(all))), &rows) || !p.call(ctx, "/v1/status", "", &status) {
			failStuck(t, network, "%s never shows every write", p.key.Short())
		}
		if n := rows.Rows[0][0].Int(); n != requests.Load() || len(status.Forked) > 0 {
			t.Errorf("%s counts %d of %d requests; forked: %v", p.key.Short(), n, requests.Load(), status.Forked)
		}
		hashes[status.StateHash] = true
	}
	if len(hashes) != 1 {
		t.Errorf("%d state hashes", len(hashes))
	}
	t.Logf("%d writes", requests.Load())
	for _, r := range remnants {
		r.check(t)
	}
}
