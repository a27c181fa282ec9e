//go:build linux

package load

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/cluster"
)

// An Answer is what a client was told about a planned write. Its encoding takes
// 64 bytes, so that no entry in a journal spans two disk blocks.
type Answer struct {
	N     int64         // in the plan
	Op    op.ID         // zero if no row was written
	Sent  time.Duration // first, from the start of the run
	Saved time.Duration
	Rows  int32
	Tries int32 // 0 if there is no answer
}

// A Writer sends the planned writes whose origins are its replicas.
type Writer struct {
	Plan     []Planned
	Replicas map[int]*cluster.Replica // by node
	Start    time.Time
	Name     string    // makes request ids unique to the run
	Journal  io.Writer // if set, gets every answer as it comes

	mu      sync.Mutex
	answers map[int]Answer
}

// Resume takes in the journal of an earlier try at the same run. The writes
// that it lacks are sent again, and their request ids make that harmless.
func (w *Writer) Resume(journal []byte) {
	var a Answer
	for r := bytes.NewReader(journal); binary.Read(r, binary.LittleEndian, &a) == nil; {
		if a.Tries > 0 {
			w.Note(a)
		}
	}
}

// Run sends plan[from:to], each write when it is due whatever became of the
// others, and again until it is answered or ctx ends. It returns when all are
// settled, with the first failure.
func (w *Writer) Run(ctx context.Context, from, to int) error {
	var wg sync.WaitGroup
	failure := make(chan error, 1)
	// A sender waits for another write when it is done, since a new goroutine would have to grow its stack.
	next := make(chan int)
	sender := func(n int) {
		for more := true; more; n, more = <-next {
			origin := w.Replicas[w.Plan[n].Origin]
			if err := w.send(ctx, origin, n); err != nil {
				select {
				case failure <- fmt.Errorf("write %d to %v: %w", n, origin, err):
				default:
				}
			}
		}
	}
	for n := from; n < to; n++ {
		origin := w.Replicas[w.Plan[n].Origin]
		if origin == nil || w.Plan[n].Remote() {
			continue
		}
		if _, answered := w.Answer(n); answered {
			continue
		}
		if !cluster.Sleep(ctx, time.Until(w.Start.Add(w.Plan[n].Due))) {
			break
		}
		select {
		case next <- n:
		default:
			wg.Go(func() { sender(n) })
		}
	}
	close(next)
	wg.Wait()
	close(failure)
	return <-failure
}

func (w *Writer) send(ctx context.Context, origin *cluster.Replica, n int) error {
	a := Answer{N: int64(n), Sent: time.Since(w.Start)}
	err := cluster.Retry(ctx, 100*time.Millisecond, func() error {
		id, rows, err := origin.Execute(ctx, fmt.Sprint(w.Name, "-", n), w.Plan[n].Write)
		a.Op, a.Rows, a.Tries = id, int32(rows), a.Tries+1
		return err
	})
	if err != nil {
		return err
	}
	a.Saved = time.Since(w.Start)
	w.Note(a)
	if w.Journal == nil {
		return nil
	}
	return binary.Write(w.Journal, binary.LittleEndian, &a)
}

// Note records the answer to a write, which need not have been sent by Run.
func (w *Writer) Note(a Answer) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.answers == nil {
		w.answers = map[int]Answer{}
	}
	w.answers[int(a.N)] = a
}

// Answer is the answer to plan[n], if there is one yet.
func (w *Writer) Answer(n int) (Answer, bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	a, ok := w.answers[n]
	return a, ok
}

// Answers lists those so far, in the order of the plan.
func (w *Writer) Answers() []Answer {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.SortedFunc(maps.Values(w.answers), func(a, b Answer) int { return cmp.Compare(a.N, b.N) })
}

// Answered counts the answers so far.
func (w *Writer) Answered() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.answers)
}

// Operations counts the answers that name one.
func Operations(answers []Answer) (n int) {
	for _, a := range answers {
		if a.Op != (op.ID{}) {
			n++
		}
	}
	return n
}
