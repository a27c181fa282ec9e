package node_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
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
		method := http.MethodPost
		if body == "" {
			method = http.MethodGet
		}
		p.mu.Lock()
		req := must(http.NewRequestWithContext(ctx, method, "http://"+p.api+path, strings.NewReader(body)))
		req.Header.Set("Authorization", "Bearer "+p.token)
		p.mu.Unlock()
		if resp, err := http.DefaultClient.Do(req); err == nil {
			ok := resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(into) == nil
			if resp.Body.Close(); ok {
				return true
			}
		}
	}
	return false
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

// checkFolder reads a killed process's folder with no peer to help.
func (p *process) checkFolder(t *testing.T) {
	db := must(tidewatch.Open(p.dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, id := range p.promised {
		if o, err := db.Op(t.Context(), id); err != nil || o.Status != tidewatch.Live {
			t.Errorf("%s lost %s: %v", p.key.Short(), id.Short(), err)
		}
	}
	if now := must(db.Status()).Position; now < p.position {
		t.Errorf("%s went back from %d to %d", p.key.Short(), p.position, now)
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
	binary := filepath.Join(t.TempDir(), "tidewatch.exe")
	if out, err := exec.Command("go", "build", "-o", binary, "../../cmd/tidewatch").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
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
		id, ok := origin.add(ctx, requests.Add(1))
		var o tidewatch.Op
		for ok && len(o.AckedBy) == 0 {
			ok = origin.call(ctx, "/v1/ops/"+id.String(), "", &o)
		}
		var status tidewatch.Status
		if !ok || !origin.call(ctx, "/v1/status", "", &status) {
			t.Fatal("no write was acknowledged")
		}
		peer := network[slices.IndexFunc(network, func(p *process) bool { return p.key == o.AckedBy[0] })]
		peer.kill()
		origin.kill()
		peer.promise(id)
		origin.position = status.Position
		for _, p := range []*process{origin, peer} {
			p.checkFolder(t)
		}
		origin.start(t, binary)
		peer.start(t, binary)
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
			t.Fatalf("%s never shows every write", p.key.Short())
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
}
