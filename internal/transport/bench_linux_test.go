package transport

import (
	"bufio"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// Each of these runs a whole scenario once: use -benchtime 1x.

// cpu is the time that the child's threads have run.
func (c *child) cpu() (total time.Duration) {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", c.pid))
	for _, path := range threads {
		var ns int64
		stat, _ := os.ReadFile(path)
		fmt.Sscan(string(stat), &ns)
		total += time.Duration(ns)
	}
	return total
}

// proc returns the first number after label in one of the child's /proc files.
func (c *child) proc(file, label string) (n float64) {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", c.pid, file))
	_, rest, _ := strings.Cut(string(text), label)
	fmt.Sscan(rest, &n)
	return n
}

// BenchmarkFrame is the CPU that a replica with 16 peers spends to send one
// frame and receive one. It sends in bursts, and each peer at a moment of its own.
func BenchmarkFrame(b *testing.B) {
	const peers, period, span = 16, 50 * time.Millisecond, 5 * time.Second
	frame := randomBytes(600)
	bare := func(b *testing.B, addr string) func() {
		r := start(b, Config{Peers: []string{addr}})
		go func() {
			for range r.frames {
			}
		}()
		l := r.await(childKey(1))
		hold := strings.HasSuffix(b.Name(), "held")
		return func() {
			r.Collect(r.Received)
			l.Send(frame)
			r.Hold(hold, nil)
		}
	}
	yamux := func(b *testing.B, addr string) func() {
		h, _ := stockHost(b)
		s := stockStream(b, h, infoOf(b, childKey(1), addr))
		go io.Copy(io.Discard, bufio.NewReader(s))
		return func() { s.Write(codec.AppendBytes(nil, frame)) }
	}
	for _, c := range []struct {
		name, listen string
		connect      func(*testing.B, string) (send func())
	}{
		{"held", "127.0.0.1:0", bare},
		{"bare", "127.0.0.1:0", bare},
		{"yamux", "127.0.0.1:0", yamux},
	} {
		b.Run(c.name, func(b *testing.B) {
			hub := startChild(b, childConfig{Seed: 1, Listen: []string{c.listen}, Chatter: period, Hold: c.name == "held"})
			addr := hub.await("listening")
			for range peers {
				send := c.connect(b, addr)
				go func() {
					time.Sleep(rand.N(period))
					for tick := time.Tick(period); b.Context().Err() == nil; <-tick {
						send()
					}
				}()
			}
			time.Sleep(holdAfterTime + time.Second)
			before := hub.cpu()
			time.Sleep(span)
			b.ReportMetric(float64((hub.cpu()-before).Microseconds())/float64(peers*span/period), "cpu-µs/frame")
		})
	}
}

// BenchmarkIdle is the cost of 30 links with nothing to say.
func BenchmarkIdle(b *testing.B) {
	const span = time.Minute
	w := newWorld(b)
	w.plug("a", "198.51.100.1")
	w.plug("b", "198.51.100.2")
	var peers []string
	for i := range 30 {
		port := ":" + strconv.Itoa(7000+i)
		w.start("b", childConfig{Seed: byte(2 + i), Listen: []string{port}})
		peers = append(peers, "198.51.100.2"+port)
	}
	a := w.start("a", childConfig{Seed: 1, Peers: peers})
	time.Sleep(20 * time.Second)
	cpu, bytes := a.cpu(), a.proc("net/dev", "eth0:")
	time.Sleep(span)
	b.ReportMetric(100*float64(a.cpu()-cpu)/float64(span), "cpu-%")
	b.ReportMetric((a.proc("net/dev", "eth0:")-bytes)/span.Seconds(), "bytes-in/s")
	b.ReportMetric(a.proc("status", "RssAnon:")/1024, "anon-MB")
	b.ReportMetric(a.proc("status", "VmRSS:")/1024, "rss-MB")
}

// BenchmarkHostile is the memory that 30 peers can tie up with frames that
// they never finish.
func BenchmarkHostile(b *testing.B) {
	victim := startChild(b, childConfig{Seed: 1, Listen: []string{"127.0.0.1:0"}})
	addr := victim.await("listening")
	before := victim.proc("status", "RssAnon:")
	unfinished := codec.AppendBytes(nil, make([]byte, limit.FrameBytes))
	for range 30 {
		l := start(b, Config{Peers: []string{addr}}).await(childKey(1))
		l.mu.Lock()
		l.pipe.writeAll(unfinished[:len(unfinished)-1])
		l.mu.Unlock()
	}
	time.Sleep(time.Second)
	b.ReportMetric((victim.proc("status", "RssAnon:")-before)/1024, "MB")
}
