package node

import (
	"sync/atomic"
	"time"
)

// writers counts the local writes that hold the save lock or wait for it, and gives them
// priority over steps.
//
// A write takes the step's lock several times, each for a moment, and a step holds it for
// milliseconds. Without priority, a write could wait for a whole step each time.
type writers struct {
	count atomic.Int32
	left  chan struct{} // holds a token if a write has ended since giveWay last looked
}

func (w *writers) enter() { w.count.Add(1) }

func (w *writers) leave() {
	w.count.Add(-1)
	nudge(w.left)
}

func (w *writers) any() bool { return w.count.Load() > 0 }

// giveWay waits until a write that is in progress has ended, but for no longer than patience.
// It never waits for a second write, so writes cannot starve steps. It returns how long it waited,
// and is for one goroutine at a time.
func (w *writers) giveWay(patience time.Duration) time.Duration {
	select {
	case <-w.left:
	default:
	}
	if !w.any() {
		return 0
	}
	start := time.Now()
	select {
	case <-w.left:
	case <-time.After(patience):
	}
	return time.Since(start)
}
