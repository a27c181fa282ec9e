package ledger

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A former member may read up to what ended its grant, so that it hears of that. But a revocation may
// have been lifted for a time, by a withdrawal or by the fall of its author, and be in force again
// because that was undone in turn. A device that has seen it lifted must be able to read that far too.

// mostUndone is how many of the latest undone barriers are looked at. Each may have to be read.
const mostUndone = 256

// mostEnds is how many of the causes of one cancellation are looked at, beside the earliest.
const mostEnds = 16

// barrierIndex has the positions of the saved revocations and withdrawals. It is filled on demand.
type barrierIndex struct {
	scanned     int // of the log's control operations
	revocations []Pos
	withdrawals []Pos

	// undone has the latest that had no effect in that generation.
	generation uint64
	undone     []undoneBarrier
}

// An undoneBarrier is a revocation or a withdrawal that has no effect, and all that takes that away.
type undoneBarrier struct {
	withdraws Pos
	revokes   []authority.Target
	marks     []op.Mark
	by        []Pos // any one of which is enough
}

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
	known := map[Pos]Pos{}
	e := end{earliest, l.inForceAt(earliest.By, known)}
	if e.since == earliest.By {
		return e
	}
	for _, cause := range l.authority.GrantCauses(id, mostEnds) {
		if cause.By < e.since {
			e = e.sooner(end{cause, l.inForceAt(cause.By, known)})
		}
	}
	return e
}

// inForceAt is the position by which the log shows that a standing barrier is in force. Known has
// the answers for the barriers that have been met so far.
func (l *Ledger) inForceAt(barrier Pos, known map[Pos]Pos) Pos {
	undone := l.undoneBarriers()
	if known[barrier] != 0 || len(undone) == 0 || len(known) >= mostUndone {
		return max(barrier, known[barrier])
	}
	known[barrier] = barrier
	relied, last := l.reliedOn(barrier), barrier
	for _, u := range undone {
		lifted := u.withdraws == barrier || slices.ContainsFunc(relied, func(o authority.Op) bool { return l.wouldCancel(u, o) })
		if !lifted {
			continue
		}
		undoneAt := Pos(math.MaxUint32)
		for _, by := range u.by {
			if by < undoneAt {
				undoneAt = min(undoneAt, l.inForceAt(by, known))
			}
		}
		last = max(last, undoneAt)
	}
	known[barrier] = last
	return last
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

// undoneBarriers lists the latest cancelled withdrawals, and the latest revocations that do not stand, as of the last Commit.
func (l *Ledger) undoneBarriers() []undoneBarrier {
	x, v := &l.barriers, &l.view
	if x.generation == v.Generation && x.scanned > 0 {
		return x.undone
	}
	saved := through(v.controlOps, v.Len)
	for p, e := range l.source.entries(slices.Values(saved[x.scanned:])) {
		switch e.Kind {
		case op.KindRevocation:
			x.revocations = append(x.revocations, p)
		case op.KindWithdrawal:
			x.withdrawals = append(x.withdrawals, p)
		}
	}
	x.scanned, x.generation, x.undone = len(saved), v.Generation, nil

	note := func(p Pos, u undoneBarrier) {
		if v.Cancelled.Has(p) {
			o := l.source.Op(p)
			for _, cause := range append(l.authority.Causes(o, mostEnds), l.authority.Blame(o)) {
				u.by = append(u.by, cause.By)
			}
		}
		u.by = slices.DeleteFunc(u.by, func(by Pos) bool { return by == 0 })
		if len(u.by) > 0 {
			slices.Sort(u.by)
			x.undone = append(x.undone, u)
		}
	}
	withdrawnBy := map[Pos][]Pos{} // the live withdrawals of each
	for _, p := range x.withdrawals[max(len(x.withdrawals)-mostUndone, 0):] {
		if revocation := l.acts.act(&l.source, p).Withdraws; v.Cancelled.Has(p) {
			note(p, undoneBarrier{withdraws: revocation})
		} else {
			withdrawnBy[revocation] = append(withdrawnBy[revocation], p)
		}
	}
	looked := 0
	for _, p := range slices.Backward(x.revocations) {
		if v.stands(p) {
			continue
		}
		a := l.acts.act(&l.source, p)
		note(p, undoneBarrier{revokes: a.Revokes, marks: a.Marks, by: withdrawnBy[p]})
		looked++
		if looked == mostUndone {
			break
		}
	}
	return x.undone
}
