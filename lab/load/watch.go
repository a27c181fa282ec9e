//go:build linux

package load

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/cluster"
)

// A Tag is the first eight bytes of an operation's id.
type Tag uint64

// TagOf shortens an id.
func TagOf(id op.ID) Tag { return Tag(binary.BigEndian.Uint64(id[:])) }

// A Sample is one operation in every so many. It goes by the id, so that watchers
// need not know the writes. Samples that differ in their Offset are disjoint.
type Sample struct{ Every, Offset int }

// Has reports whether the operation is in the sample.
func (s Sample) Has(t Tag) bool { return uint64(t)%uint64(s.Every) == uint64(s.Offset%s.Every) }

// An Arrival is when a sampled operation showed on a replica.
type Arrival struct {
	Tag Tag
	At  int64 // Unix nanoseconds
}

// A Watcher reads one replica's change stream.
type Watcher struct {
	replica *cluster.Replica
	sample  Sample

	mu       sync.Mutex
	position int
	last     time.Time
	arrivals []Arrival
}

// Watch follows the changes after a position until ctx ends, across restarts.
// It notes when those in the sample show.
func Watch(ctx context.Context, r *cluster.Replica, position int, sample Sample) *Watcher {
	w := &Watcher{replica: r, position: position, sample: sample}
	go func() {
		w.follow(ctx)
		for cluster.Sleep(ctx, 50*time.Millisecond) {
			w.follow(ctx)
		}
	}()
	return w
}

// Progress is the last position seen, and when.
func (w *Watcher) Progress() (position int, at time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.position, w.last
}

// Arrivals lists those so far. An operation whose verdict changed is listed again.
func (w *Watcher) Arrivals() []Arrival {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.arrivals
}

func (w *Watcher) follow(ctx context.Context) {
	position, _ := w.Progress()
	body, err := w.replica.Stream(ctx, http.MethodGet, fmt.Sprint("/v1/changes?after=", position), nil)
	if err == nil {
		w.read(body)
		body.Close()
	}
}

// read takes in whole lines, with one reading of the clock for all that come together.
func (w *Watcher) read(stream io.Reader) {
	lines := bufio.NewScanner(stream)
	lines.Buffer(make([]byte, 32<<10), 1<<20)
	lines.Split(func(data []byte, _ bool) (int, []byte, error) {
		if n := bytes.LastIndexByte(data, '\n') + 1; n > 0 {
			return n, data[:n], nil
		}
		return 0, nil, nil
	})
	for lines.Scan() {
		now := time.Now()
		w.mu.Lock()
		for line := range bytes.Lines(lines.Bytes()) {
			tag, position, ok := parseChange(line)
			if ok && position > w.position {
				w.position, w.last = position, now
			}
			if ok && w.sample.Has(tag) {
				w.arrivals = append(w.arrivals, Arrival{tag, now.UnixNano()})
			}
		}
		w.mu.Unlock()
	}
}

// parseChange stands in for encoding/json, to keep 200,000 lines a second cheap.
func parseChange(line []byte) (tag Tag, position int, ok bool) {
	_, id, ok1 := bytes.Cut(line, []byte(`"op":`))
	_, digits, ok2 := bytes.Cut(line, []byte(`"position":`))
	id, digits = bytes.TrimLeft(id, ` "`), bytes.TrimLeft(digits, " ")
	var prefix [8]byte
	if !ok1 || !ok2 || len(id) < 2*len(prefix) {
		return 0, 0, false
	}
	if _, err := hex.Decode(prefix[:], id[:2*len(prefix)]); err != nil {
		return 0, 0, false
	}
	for ; len(digits) > 0 && '0' <= digits[0] && digits[0] <= '9'; digits = digits[1:] {
		position = 10*position + int(digits[0]-'0')
	}
	return Tag(binary.BigEndian.Uint64(prefix[:])), position, true
}
