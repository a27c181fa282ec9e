package transport

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// Some tests need a mesh in a process of its own: in another network namespace,
// or to read its costs. The test binary serves, when this variable holds a childConfig.
const childVariable = "MESH_TEST_CHILD"

type childConfig struct {
	Seed       byte
	Listen     []string
	Peers      []string
	Discovery  bool
	Congestion string
	Hold       bool          // between bursts
	Greeting   int           // bytes to send on every new link
	Chatter    time.Duration // between bursts of one frame on every link
	NoNetlink  bool          // as for an app on Android 11
	// Scopes, if set, partitions the database. It has the scope of each seed's grant that this mesh knows of.
	Scopes map[byte]string
}

// partition gives a Config the Scopes. Any other key counts as having shown its grant once it has a link.
func (c childConfig) partition(config *Config, mesh *atomic.Pointer[Mesh]) {
	scopes := map[op.Key]string{}
	for seed, scope := range c.Scopes {
		scopes[childKey(seed)] = scope
	}
	config.Group = func(k op.Key) (string, bool) {
		m := mesh.Load()
		return scopes[k], scopes[k] != "" || m != nil && slices.ContainsFunc(m.Links(), func(l *Link) bool { return l.Peer() == k })
	}
	interest := peering.Interest{Partitioned: true, All: true}
	if own := c.Scopes[c.Seed]; own != schema.EveryScope {
		interest = peering.Interest{Partitioned: true, Groups: []string{own}}
	}
	config.Interest = func() peering.Interest { return interest }
}

func childKey(seed byte) op.Key { return op.NewSigner([32]byte{seed}).Key() }

func TestMain(m *testing.M) {
	if config := os.Getenv(childVariable); config != "" {
		if err := runChild(config); err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
		return
	}
	flag.Set("test.parallel", "12") // the parallel tests mostly wait for timeouts
	m.Run()
}

// runChild reports events on its output until its input closes.
func runChild(config string) error {
	var c childHandler
	if err := json.Unmarshal([]byte(config), &c.childConfig); err != nil {
		return err
	}
	if c.NoNetlink {
		if err := denyNetlink(); err != nil {
			return err
		}
	}
	settings := Config{
		Signer: op.NewSigner([32]byte{c.Seed}), DB: testDB, Listen: c.Listen, Peers: c.Peers,
		Discovery: c.Discovery, Congestion: c.Congestion,
		Logger: slog.New(slog.NewTextHandler(os.Stdout, &slog.HandlerOptions{Level: slog.LevelDebug})),
	}
	var started atomic.Pointer[Mesh]
	if c.Scopes != nil {
		c.partition(&settings, &started)
	}
	m, err := Start(settings, &c)
	if err != nil {
		return err
	}
	started.Store(m)
	defer m.Close()
	fmt.Println("listening", strings.Join(m.Addrs(), " "))
	go func() {
		frame := randomBytes(600)
		for range time.Tick(c.Chatter) {
			m.Collect(m.handler.Received)
			for _, l := range m.Links() {
				l.Send(frame)
			}
			m.Hold(c.Hold, nil)
		}
	}()
	_, err = io.Copy(io.Discard, os.Stdin)
	return err
}

type childHandler struct{ childConfig }

func route(l *Link) string {
	if l.Relayed() {
		return "relayed"
	}
	return "direct"
}

func (c *childHandler) Connected(l *Link) {
	fmt.Println("up", l.Peer().Short(), route(l))
	if c.Greeting > 0 {
		for frame, n := make([]byte, 64<<10), 0; n < c.Greeting; n += len(frame) {
			l.Send(frame)
		}
		l.Send([]byte{1})
	}
}

func (c *childHandler) Received(l *Link, frame []byte) {
	if len(frame) == 1 {
		fmt.Println("greeted", l.Peer().Short(), route(l))
	}
}

func (c *childHandler) Drained(*Link)        {}
func (c *childHandler) Disconnected(l *Link) { fmt.Println("down", l.Peer().Short(), route(l)) }

type child struct {
	t   testing.TB
	pid int

	mu    sync.Mutex
	lines []string
	read  int
}

// startChild runs a mesh in another process, under the command in prefix if any.
func startChild(t testing.TB, c childConfig, prefix ...string) *child {
	t.Helper()
	self, _ := os.Executable()
	config, _ := json.Marshal(c)
	args := append(prefix, self)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Env, cmd.Stderr = append(os.Environ(), childVariable+"="+string(config)), os.Stderr
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	p, done := &child{t: t, pid: cmd.Process.Pid}, make(chan struct{})
	go func() {
		defer close(done)
		for lines := bufio.NewScanner(out); lines.Scan(); {
			p.mu.Lock()
			p.lines = append(p.lines, lines.Text())
			p.mu.Unlock()
		}
	}()
	t.Cleanup(func() {
		in.Close()
		<-done
		if err := cmd.Wait(); err != nil || t.Failed() {
			t.Errorf("replica %s ended with %v, having said:\n%s", childKey(c.Seed).Short(), err, strings.Join(p.lines, "\n"))
		}
	})
	return p
}

// await returns the rest of the next line that starts with the words.
func (c *child) await(words ...string) (rest string) {
	c.t.Helper()
	prefix := strings.Join(words, " ")
	eventually(c.t, prefix, func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		i := slices.IndexFunc(c.lines[c.read:], func(line string) bool { return strings.HasPrefix(line, prefix) })
		if i >= 0 {
			rest = strings.TrimSpace(c.lines[c.read+i][len(prefix):])
			c.read += i + 1
		}
		return i >= 0
	})
	return rest
}

// rewind makes await consider all that has been said so far.
func (c *child) rewind() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read = 0
}

// skip makes await ignore all that has been said so far.
func (c *child) skip() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.read = len(c.lines)
}

// timesSaid counts how often a text has been said so far.
func (c *child) timesSaid(text string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return strings.Count(strings.Join(c.lines, "\n"), text)
}

// isLinked reports whether the child has a link to the replica with that seed now.
func (c *child) isLinked(seed byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	said := "\n" + strings.Join(c.lines, "\n")
	return strings.Count(said, "\nup "+short(seed)) > strings.Count(said, "\ndown "+short(seed))
}
