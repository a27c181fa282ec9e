package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A former member may read up to what ended its grant, so that it hears of that. But a revocation may
// have been lifted for a time, by a withdrawal or by the fall of its author, and be in force again
// because that was undone in turn. A device that has seen it lifted must be able to read that far too.

// mostUndone is how many of the latest undone barriers are looked at. Each may have to be read.
const mostUndone = 256

// barrierIndex has the positions of the saved revocations and withdrawals. It is filled on demand.
type barrierIndex struct {
	scanned     int // of the log's control operations
	revocations []Pos
	withdrawals []Pos

	// undone has the latest that had no effect in that generation.
	generation uint64
	undone     []undoneBarrier
}

// An undoneBarrier is a revocation or a withdrawal that has no effect, and what has taken that away.
type undoneBarrier struct {
	withdraws Pos
	revokes   []authority.Target
	marks     []op.Mark
	by        Pos
}

// inForceAt is the position by which the log shows that a standing revocation or proof is in force.
func (l *Ledger) inForceAt(barrier Pos) Pos {
	undone := slices.Clone(l.undoneBarriers())
	last := barrier
	for todo := []Pos{barrier}; len(todo) > 0 && len(undone) > 0; todo = todo[1:] {
		relied := l.reliedOn(todo[0])
		undone = slices.DeleteFunc(undone, func(u undoneBarrier) bool {
			lifted := u.withdraws == todo[0] || slices.ContainsFunc(relied, func(o authority.Op) bool { return l.wouldCancel(u, o) })
			if lifted {
				last, todo = max(last, u.by), append(todo, u.by)
			}
			return lifted
		})
	}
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

	note := func(u undoneBarrier) {
		if u.by != 0 {
			x.undone = append(x.undone, u)
		}
	}
	withdrawnBy := map[Pos]Pos{} // the earliest live withdrawal of each
	for _, p := range slices.Backward(x.withdrawals[max(len(x.withdrawals)-mostUndone, 0):]) {
		if revocation := l.acts.act(&l.source, p).Withdraws; v.Cancelled.Has(p) {
			note(undoneBarrier{withdraws: revocation, by: l.authority.Blame(l.source.Op(p)).By})
		} else {
			withdrawnBy[revocation] = p
		}
	}
	looked := 0
	for _, p := range slices.Backward(x.revocations) {
		if v.stands(p) {
			continue
		}
		a := l.acts.act(&l.source, p)
		u := undoneBarrier{revokes: a.Revokes, marks: a.Marks, by: withdrawnBy[p]}
		if v.Cancelled.Has(p) {
			u.by = l.authority.Blame(l.source.Op(p)).By
		}
		note(u)
		looked++
		if looked == mostUndone {
			break
		}
	}
	return x.undone
}
