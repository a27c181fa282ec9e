package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/op"
)

// FrontierVariable names the environment variable that turns on narrow and wide
// operations: "K" or "K,DEADLINE_MS". It is an experiment, for measurement only:
// a restart forgets the order in which operations became visible, so a change
// stream that resumes across one may miss some.
const FrontierVariable = "TIDEWATCH_FRONTIER"

// A frontier keeps most operations waiting, saved and forwarded but not visible,
// until a wide one covers them or a deadline passes. A narrow operation names
// only the visible heads. The visible set is closed under ancestry.
//
// An odd time marks an operation as wide, so that the format is unchanged.
type frontier struct {
	k          int
	deadlineMs int64

	heads   map[Pos]struct{} // of what is visible
	waiting map[Pos]*waiter
	queue   []*waiter // oldest first; some may have been shown since
	shown   []Shown   // since the last Commit
	order   []Pos     // all that has been shown since Narrow
}

type waiter struct {
	Shown
	parents []Pos
	due     int64
	shown   bool
}

// A Shown is an operation that has become visible.
type Shown struct {
	Pos Pos
	Applied
}

// Narrow applies a setting of FrontierVariable. All in the log is visible.
func (l *Ledger) Narrow(setting string) {
	f := &frontier{deadlineMs: 1000, heads: map[Pos]struct{}{}, waiting: map[Pos]*waiter{}}
	if fmt.Sscanf(setting, "%d,%d", &f.k, &f.deadlineMs); f.k <= 0 {
		return
	}
	for _, p := range l.log.Heads() {
		f.heads[p] = struct{}{}
	}
	l.frontier = f
}

// Narrows reports whether operations may wait.
func (l *Ledger) Narrows() bool { return l.frontier != nil }

// ChooseWidth decides, from a uniform draw, whether the next WriteRows is wide,
// and returns the time to give it. If so, the next Commit shows all that waits.
func (l *Ledger) ChooseWidth(nowMs int64, draw float64) (timeMs int64, wide bool) {
	f := l.frontier
	if draw*float64(len(f.heads)+len(f.waiting)) >= float64(f.k) {
		return nowMs &^ 1, false
	}
	f.showDue(nowMs + 1<<40)
	return nowMs | 1, true
}

// ShowBy is when Commit must next be called, or zero.
func (l *Ledger) ShowBy() time.Time {
	if l.frontier == nil || len(l.frontier.queue) == 0 {
		return time.Time{}
	}
	return time.UnixMilli(l.frontier.queue[0].due)
}

func isWide(timeMs int64) bool { return timeMs&1 != 0 }

// headsFor is what a new operation must descend from, beside its prev.
func (l *Ledger) headsFor(timeMs int64) []Pos {
	if l.frontier == nil || isWide(timeMs) {
		return l.log.Heads()
	}
	if len(l.staged) > 0 && l.staged[len(l.staged)-1].own {
		return nil
	}
	return slices.Sorted(maps.Keys(l.frontier.heads))
}

// reveal takes in what a Commit has saved, and says what it makes visible.
func (l *Ledger) reveal(batch *Batch, staged []stagedOp, nowMs int64) {
	f := l.frontier
	if f == nil {
		return
	}
	for i, s := range staged {
		w := &waiter{Shown: Shown{batch.From + 1 + Pos(i), s.Applied}, parents: s.parents, due: nowMs + f.deadlineMs}
		f.waiting[w.Pos], f.queue = w, append(f.queue, w)
		switch kind := s.Op.Body.Kind(); {
		case kind != op.KindRows && kind != op.KindMerge: // verdicts are on the whole log
			f.showDue(w.due)
		case s.own || isWide(s.Op.Time) || len(f.heads) < f.k && len(f.waiting) == 1:
			f.show(w)
		}
	}
	f.showDue(nowMs)
	batch.Reordered, batch.Shown, f.shown = true, f.shown, nil
	l.view.order, l.view.Waiting = f.order, make([]Pos, 0, len(f.waiting))
	for _, w := range f.queue {
		if !w.shown {
			l.view.Waiting = append(l.view.Waiting, w.Pos)
		}
	}
}

func (f *frontier) showDue(nowMs int64) {
	for len(f.queue) > 0 && (f.queue[0].shown || f.queue[0].due <= nowMs) {
		if w := f.queue[0]; !w.shown {
			f.show(w)
		}
		f.queue[0], f.queue = nil, f.queue[1:]
	}
}

func (f *frontier) show(w *waiter) {
	w.shown = true
	delete(f.waiting, w.Pos)
	for _, p := range w.parents {
		if parent := f.waiting[p]; parent != nil {
			f.show(parent)
		}
		delete(f.heads, p)
	}
	f.heads[w.Pos] = struct{}{}
	f.shown, f.order = append(f.shown, w.Shown), append(f.order, w.Pos)
}

// Visible is how many operations are.
func (v View) Visible() Pos { return v.Len - Pos(len(v.Waiting)) }

// Shows reports whether the operation at p is visible.
func (v View) Shows(p Pos) bool {
	_, waits := slices.BinarySearch(v.Waiting, p)
	return p <= v.Len && !waits
}

// Nth is the operation that was the nth to become visible.
func (v View) Nth(n Pos) Pos {
	if base := v.Visible() - Pos(len(v.order)); n > base {
		return v.order[n-base-1]
	}
	return n
}
