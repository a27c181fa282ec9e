package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A policy change cancels the forbidden writes that it has not seen, honest or not, and no rule can tell those apart.
// So each such write is listed. Whoever the present policies allow to make it can apply it like a stranded write, or dismiss it.

// needsDecision is for a barred write of the finder's row. A barred settlement needs none, since its own write is listed again.
func (f *finder) needsDecision(w *Write) bool {
	if w.Verb != op.Delete {
		return !w.IsApplication && !w.isAdjustment()
	}
	hasDoneTheSame := func(other *Write) bool {
		isLater := other.TimeMs+other.Lift > w.TimeMs+w.Lift
		return other.Verb == op.Delete && (isLater || f.hasSeen(other, w))
	}
	return f.row.lastEntry() != nil && !slices.ContainsFunc(f.row.Writes, hasDoneTheSame)
}

// lastEntry is the last insert that is in the row, or nil if the key does not show.
func (r *Row) lastEntry() *Write {
	for _, w := range slices.Backward(r.Writes) {
		if w.Verb == op.Insert && w.IsInRow() {
			return w
		}
	}
	return nil
}
