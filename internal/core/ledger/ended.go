package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A former member may read up to what ended its grant, so that it hears of that. But a revocation may
// have been lifted for a time, by a withdrawal or by the fall of its author, and be in force again
// because that was undone in turn. A device that has seen it lifted must be able to read that far too.

// mostEnds is how many of the causes of one cancellation are looked at, beside the earliest.
const mostEnds = 16

// ancestryBudget is how many operations are read, for one question about a grant, to order its barriers.
const ancestryBudget = 1 << 16

// An end is why a grant no longer counts. The zero end is that of a grant that does.
type end struct {
	cause authority.Cause
	// since is the position from which that cause has been in force without a break.
	since Pos
}

// sooner is whichever of two ends has been in force for longer.
func (e end) sooner(other end) end {
	if e.since == 0 || other.since != 0 && other.since < e.since {
		return other
	}
	return e
}

// endOf is the end of a grant. If it has several, one that was never lifted hides the lifting of another.
func (l *Ledger) endOf(id authority.GrantID) end {
	earliest := l.authority.BlameGrant(id)
	if earliest.By == 0 {
		return end{}
	}
	effort := newEffort()
	e := end{earliest, l.inForceAt(earliest.By, effort)}
	if e.since != earliest.By {
		for _, cause := range l.authority.GrantCauses(id, mostEnds) {
			if cause.By < e.since {
				e = e.sooner(end{cause, l.inForceAt(cause.By, effort)})
			}
		}
	}
	e.since = l.endedThroughout(id, e.since, effort)
	return e
}

// inForceAt is the position by which the log shows that a standing barrier is in force, whichever
// of the later operations a reader holds too. If the effort runs out, it goes by the barriers that it has met.
func (l *Ledger) inForceAt(barrier Pos, e *effort) Pos {
	known := l.savedBarriers().inForceAt
	if barrier > l.view.Len || known[barrier] != 0 {
		return max(barrier, known[barrier])
	}
	known[barrier] = barrier
	last := barrier
	for _, threat := range l.threatsTo(barrier, e) {
		if !e.spend(barrierEffort) {
			break
		}
		undoneAt := forever
		for _, by := range l.undoersOf(threat) {
			if by < undoneAt {
				undoneAt = min(undoneAt, l.inForceAt(by, e))
			}
		}
		if undoneAt != forever {
			last = max(last, undoneAt)
		}
	}
	known[barrier] = last
	if e.isSpent() {
		delete(known, barrier) // A question about another grant may get further.
	}
	return last
}

// endedThroughout moves the end of a grant back, if one revocation took over from another with no
// break between them. A reader needs the later one only if it can have seen the earlier one lifted
// without it. It cannot where each of the barriers concerned descends from the one before.
func (l *Ledger) endedThroughout(id authority.GrantID, since Pos, e *effort) Pos {
	if id.Pos() > l.view.Len {
		return since
	}
	enders := l.threatsTo(id.Pos(), e)
	for _, r := range l.revocationsOf(id) {
		enders = append(enders, r.pos)
	}
	if len(enders) == 0 || slices.Min(enders) >= since {
		return since
	}
	t := timeline{l: l, effort: e, periods: map[Pos][]period{}}
	ended := t.whenAny(enders)
	if e.isSpent() || t.inexact || len(ended) == 0 || ended[len(ended)-1].to != forever {
		return since
	}
	until := ended[len(ended)-1].from
	barriers, budget := t.barriers(), Pos(ancestryBudget)
	for i := len(barriers) - 2; i >= 0 && barriers[i] > until && until < since; i-- {
		if l.isKnownConcurrent(barriers[i], barriers[i+1], &budget) {
			until = barriers[i]
		}
	}
	// No reader is sent a leftover, so it would not learn from that.
	if slices.ContainsFunc(through(barriers, until), l.view.Leftover.Has) {
		return since
	}
	return min(until, since)
}

// reliedOn is an operation, and those that made the grants on which it depends.
func (l *Ledger) reliedOn(p Pos) []authority.Op {
	relied := []authority.Op{l.source.Op(p)}
	for _, g := range relied[0].Uses {
		for _, maker := range l.credentialsOf(g) {
			relied = append(relied, l.source.Op(maker))
		}
	}
	return relied
}

// wouldCancel reports whether an undone revocation ends a grant that an operation uses, and does not keep it.
func (l *Ledger) wouldCancel(u undoneBarrier, o authority.Op) bool {
	for _, target := range u.revokes {
		if !slices.ContainsFunc(o.Uses, func(g authority.GrantID) bool { return slices.Contains(target.Grants, g) }) {
			continue
		}
		isCut := func(tip Pos) bool { return l.log.Ancestor(tip, o.Seq) == o.Pos }
		isMarked := func(m op.Mark) bool {
			return m.Author == target.Key && m.Partition == l.source.Partition(o.Chain) && m.Seq >= o.Seq
		}
		return !slices.ContainsFunc(target.Cut, isCut) && !slices.ContainsFunc(u.marks, isMarked)
	}
	return false
}
