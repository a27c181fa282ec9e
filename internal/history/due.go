package history

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the rule for when a waiting operation is shown.
//
// An operation is due once two thirds of the links have listed it, or limit.ShowAfter after it came.
// The links are a sample of the network, so the first replicas to get an operation wait for
// the rest, and the last, who make the tail of the delay, do not wait at all.
//
// A replica that is behind shows what is due only now and then. Most of its writes then
// name nothing but its last, where they would otherwise name hundreds of old operations,
// which are dear for everyone. Falling behind must make a replica cheaper for its peers.
//
// Whatever the above says, all is shown when the window is half full.

// timing is what decides when the next Stage has work.
type timing struct {
	next     time.Time // no unstaged operation can be staged before this; zero if there is none
	admitted time.Time // when the last operation was
	staged   time.Time // when Stage last looked at the window
	cutShort bool      // it left some that were due
	hurried  Index     // the operations up to here are due at once
}

// schedule sets when an operation that has just been admitted is due.
func (h *History) schedule(now time.Time, w *waiting, how Arrival) {
	h.lag.observe(now, how.Lag)
	h.timing.admitted = now
	if w.pos != 0 {
		return
	}
	wait := limit.ShowAfter
	if how.Pulled {
		wait /= 2
	}
	w.due = now.Add(wait)
	h.window.unstaged = append(h.window.unstaged, w)
	h.timing.bringForward(w.due)
}

func (t *timing) bringForward(due time.Time) {
	if t.next.IsZero() || due.Before(t.next) {
		t.next = due
	}
}

// Widespread says that two thirds of the links have listed the operation at i.
func (h *History) Widespread(i Index) {
	if w := h.window.at(i); w != nil && w.pos == 0 {
		w.due = h.timing.admitted
		h.timing.bringForward(w.due)
	}
}

// Hurry makes the operation at i due at once, with all before it, since a client waits for it.
func (h *History) Hurry(i Index) { h.timing.hurried = max(h.timing.hurried, i) }

// HurryID is Hurry for an operation that may or may not be waiting. It reads no disk.
func (h *History) HurryID(id op.ID) { h.Hurry(h.window.byID[id]) }

// Lag is by how much the replica is behind its peers, or zero if it is not.
func (h *History) Lag(now time.Time) time.Duration { return h.lag.at(now) }

// NextStage is when Stage will next have something to append, which may be now or earlier.
// It is zero if nothing is waiting.
func (h *History) NextStage(now time.Time) time.Time {
	window, t := &h.window, &h.timing
	switch {
	case h.deferred || len(window.staged) > 0:
		return now
	case len(window.unstaged) == 0:
		return time.Time{}
	case window.rolledBack || t.cutShort || window.isFuller(2) || window.unstaged[0].index <= t.hurried:
		return now
	}
	rested := t.staged.Add(min(max(2*h.lag.at(now), h.ShowEvery), limit.ShowAtLeastEvery))
	if backlogEnded := t.admitted.Add(limit.ShowAfter); backlogEnded.Before(rested) {
		rested = backlogEnded
	}
	if rested.After(t.next) {
		return rested
	}
	return t.next
}

// Stage appends to the log the waiting operations that are due. No save may be under way.
func (h *History) Stage(now time.Time) error {
	_, err := h.StageUpTo(now, limit.WindowOps)
	return err
}

// StageUpTo is Stage for about so many operations at most. It reports whether more are due.
func (h *History) StageUpTo(now time.Time, most int) (more bool, err error) {
	window, t := &h.window, &h.timing
	if next := h.NextStage(now); next.IsZero() || next.After(now) {
		return false, nil
	}
	if window.isFuller(2) {
		h.Hurry(h.Len())
	}
	t.cutShort = false
	bulk := 0
	err = h.stage(func(w *waiting) bool {
		due := w.index <= t.hurried || !w.due.After(now)
		t.cutShort = t.cutShort || due && len(window.staged)+bulk >= most
		if !due || t.cutShort {
			return false
		}
		bulk += w.op.Op().Bulk()
		return true
	})
	t.staged, t.next = now, time.Time{}
	for _, w := range window.unstaged {
		if w.due.After(now) { // the others wait for a parent, which is among these
			t.bringForward(w.due)
		}
	}
	return t.cutShort, err
}

// A lagMeter tells whether the replica is behind: whether most of what it admitted in the
// last second came by lists that were stuck. A link sways that only by what it delivers,
// and not by what it claims.
type lagMeter struct {
	since    time.Time     // when the second that is being counted began
	majority int           // the operations in it that were late, less those that were not
	behind   bool          // the verdict on the second before it
	mean     time.Duration // of the lag of about the last thousand operations
}

func (m *lagMeter) observe(now time.Time, lag time.Duration) {
	if age := now.Sub(m.since); age >= time.Second {
		m.since, m.behind, m.majority = now, m.majority > 0 && age < 2*time.Second, 0
	}
	m.mean += (lag - m.mean) / 1024
	if lag > limit.BehindAfter {
		m.majority++
	} else {
		m.majority--
	}
}

func (m *lagMeter) at(now time.Time) time.Duration {
	if !m.behind || now.Sub(m.since) >= 2*time.Second {
		return 0
	}
	return m.mean
}
