package ledger

import (
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A revocation is lifted by a withdrawal, or by a revocation of its author. A peer that has heard
// only of the first revocation takes its victim for a former member, who has no later grant to show.
// So a device's credentials also have what lifted it. Whoever signed that could as well have made
// the device a new grant, so it vouches for the device just as a grant does.

// These bound credentials that have such operations, so that a thief cannot make them too large to show.
const mostWithLifters, mostBytesWithLifters = 32, 256 << 10

// withLifters adds to the operations that made a grant the latest that lifted a revocation of any
// of their grants, with those that made the lifters' own. It also adds the revocations in groups that stand
// against a grant above it. Those must keep the grant, and their lists show that to an outsider.
func (l *Ledger) withLifters(grant authority.GrantID) []Pos {
	chain := l.credentialsOf(grant)
	grants := []authority.GrantID{grant}
	for _, maker := range chain {
		grants = append(grants, l.source.Op(maker).Uses...)
	}
	var lifters []Pos
	for _, g := range grants {
		for _, r := range l.revocationsOf(g) {
			lifters = append(lifters, l.undoersOf(r.pos)...)
			if l.view.stands(r.pos) && l.source.partitionAt(r.pos) != schema.Root {
				lifters = append(lifters, r.pos)
			}
		}
	}
	slices.Sort(lifters)
	for _, lifter := range slices.Backward(slices.Compact(lifters)) {
		with := slices.Clone(chain)
		for _, o := range l.reliedOn(lifter) {
			with = append(with, o.Pos)
		}
		slices.Sort(with)
		with = slices.Compact(with)
		if !l.areFewAndSmall(with) {
			break
		}
		chain = with
	}
	return chain
}

func (l *Ledger) areFewAndSmall(ops []Pos) bool {
	bytes := 0
	for _, p := range ops {
		o, err := l.log.Op(p)
		if err != nil {
			return false
		}
		bytes += o.Size()
	}
	return len(ops) <= mostWithLifters && bytes <= mostBytesWithLifters
}

// ends reports whether a revocation names a grant.
func (u undoneBarrier) ends(g authority.GrantID) bool {
	return slices.ContainsFunc(u.revokes, func(target authority.Target) bool { return slices.Contains(target.Grants, g) })
}

// checkLifter returns what a credential that is not in the log would withdraw or revoke, and
// whether it would be live. Its cut must be held, since nothing else shows what it keeps.
func (l *Ledger) checkLifter(o *op.Op, shown map[op.ID]shownGrants) (undoneBarrier, bool) {
	checked, a, err := l.checkShown(o, shown, nil)
	if err != nil || checked.ended.since != 0 {
		return undoneBarrier{}, false
	}
	return undoneBarrier{withdraws: a.Withdraws, revokes: a.Revokes, marks: op.MarksOf(o.Body)}, true
}

// lifts has the withdrawals and revocations that a key has shown.
type lifts []undoneBarrier

// isLifted reports whether they would undo a barrier that is a revocation.
func (l *Ledger) isLifted(by lifts, barrier Pos) bool {
	return l.log.Entry(barrier).Kind == op.KindRevocation && l.wouldUndo(by, barrier)
}

// wouldUndo reports whether they would withdraw or cancel an operation.
func (l *Ledger) wouldUndo(by lifts, barrier Pos) bool {
	relied := l.reliedOn(barrier)
	return slices.ContainsFunc(by, func(u undoneBarrier) bool {
		return u.withdraws == barrier || slices.ContainsFunc(relied, func(o authority.Op) bool { return l.wouldCancel(u, o) })
	})
}

// wouldRevive reports whether a grant that has ended would be live again. A revocation that is shown
// may itself end the grant. And another that was undone may come back to stand in the place of the lifted one.
func (l *Ledger) wouldRevive(by lifts, g authority.GrantID) bool {
	isLifted := func(barrier Pos) bool { return l.isLifted(by, barrier) }
	if len(by) == 0 || l.authority.BlameGrantBut(g, isLifted).By != 0 {
		return false
	}
	grants := []authority.GrantID{g}
	for _, maker := range l.credentialsOf(g) {
		made := l.source.Op(maker)
		if slices.ContainsFunc(by, func(u undoneBarrier) bool { return u.ends(g) || l.wouldCancel(u, made) }) {
			return false
		}
		grants = append(grants, made.Uses...)
	}
	return !l.mayBringBack(by, grants)
}

// mayBringBack reports whether an undone revocation of some grants might stand again, because
// what undid it would be undone. Each barrier that comes back may bring back others in its turn.
// If there are too many to follow, it takes it that one might.
func (l *Ledger) mayBringBack(by lifts, grants []authority.GrantID) bool {
	known, effort := map[Pos]bool{}, newEffort()
	var mayReturn func(Pos) bool
	mayFall := func(undoer Pos) bool {
		if !effort.spend(1) {
			return true
		}
		falls, met := known[undoer]
		if !met {
			falls = l.wouldUndo(by, undoer) || slices.ContainsFunc(l.threatsTo(undoer, effort), mayReturn) || effort.isSpent()
			known[undoer] = falls
		}
		return falls
	}
	mayReturn = func(barrier Pos) bool {
		return !effort.spend(barrierEffort) || slices.ContainsFunc(l.undoersOf(barrier), mayFall)
	}
	return slices.ContainsFunc(grants, func(g authority.GrantID) bool {
		return slices.ContainsFunc(l.revocationsOf(g), func(r grantRevocation) bool { return mayReturn(r.pos) })
	})
}

// mayUse reports whether a new operation in a partition could use a grant.
func (l *Ledger) mayUse(by lifts, g authority.GrantID, partition string) bool {
	return l.authority.WouldAllow(g, partition, math.MaxUint32) || l.authority.Proof(g, partition) == 0 && l.wouldRevive(by, g)
}

// admitTo lets a key read what a grant's scope covers.
func (l *Ledger) admitTo(a *Access, scope string) {
	if !l.source.schemas.partitioned() {
		scope = schema.EveryScope
	}
	a.admit(scope)
}
