package access

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A revocation is lifted by a withdrawal, or by a revocation of its author. A peer that has heard
// only of the first revocation takes its victim for a former member, who has no later grant to show.
// So a device's credentials also have what lifted it. Whoever signed that could as well have made
// the device a new grant, so it vouches for the device just as a grant does.

// These bound credentials that have such operations, so that a thief cannot make them too large to show.
const mostWithLifters, mostBytesWithLifters = 32, 256 << 10

// withLifters adds to the operations that made a grant the latest that lifted a revocation of any
// of their grants, with those that made the lifters' own.
func (j *Judge) withLifters(grant authority.GrantID) []Pos {
	chain := j.roster.Makers(grant)
	grants := []authority.GrantID{grant}
	for _, maker := range chain {
		grants = append(grants, j.roster.Op(maker).Uses...)
	}
	var lifters []Pos
	for _, g := range grants {
		for _, r := range j.revocationsOf(g) {
			lifters = append(lifters, j.undoersOf(r.pos)...)
		}
	}
	slices.Sort(lifters)
	for _, lifter := range slices.Backward(slices.Compact(lifters)) {
		with := slices.Clone(chain)
		for _, o := range j.reliedOn(lifter) {
			with = append(with, o.Pos)
		}
		slices.Sort(with)
		with = slices.Compact(with)
		if !j.areFewAndSmall(with) {
			break
		}
		chain = with
	}
	return chain
}

func (j *Judge) areFewAndSmall(ops []Pos) bool {
	bytes := 0
	for _, p := range ops {
		o, err := j.roster.Log().Op(p)
		if err != nil {
			return false
		}
		bytes += o.Size()
	}
	return len(ops) <= mostWithLifters && bytes <= mostBytesWithLifters
}

// ends reports whether a revocation names a grant.
func (u barrier) ends(g authority.GrantID) bool {
	return slices.ContainsFunc(u.revokes, func(target authority.Target) bool { return slices.Contains(target.Grants, g) })
}

// lifts has the withdrawals and revocations that a key has shown.
type lifts []barrier

// isLifted reports whether they would undo a barrier that is a revocation.
func (j *Judge) isLifted(by lifts, p Pos) bool {
	return j.roster.Log().Entry(p).Kind == op.KindRevocation && j.wouldUndo(by, p)
}

// wouldUndo reports whether they would withdraw or cancel an operation.
func (j *Judge) wouldUndo(by lifts, p Pos) bool {
	relied := j.reliedOn(p)
	return slices.ContainsFunc(by, func(u barrier) bool {
		return u.withdraws == p || slices.ContainsFunc(relied, func(o authority.Op) bool { return j.wouldCancel(u, o) })
	})
}

// wouldRevive reports whether a grant that has ended would be live again. A shown revocation may itself end the grant, and a
// revocation that was undone may come back to stand in place of the lifted revocation.
func (j *Judge) wouldRevive(by lifts, g authority.GrantID) bool {
	isLifted := func(p Pos) bool { return j.isLifted(by, p) }
	if len(by) == 0 || j.roster.Authority().BlameGrantBut(g, isLifted).By != 0 {
		return false
	}
	grants := []authority.GrantID{g}
	revived, _ := j.roster.Grant(g)
	for _, maker := range j.roster.Makers(g) {
		made := j.roster.Op(maker)
		if slices.ContainsFunc(by, func(u barrier) bool { return u.ends(g) || u.ends(revived.Base) || j.wouldCancel(u, made) }) {
			return false
		}
		grants = append(grants, made.Uses...)
	}
	return !j.mayBringBack(by, grants)
}

// mayBringBack reports whether an undone revocation of some grants might stand again, because
// what undid it would be undone. Each barrier that comes back may bring back others in its turn.
// If there are too many to follow, it takes it that one might.
func (j *Judge) mayBringBack(by lifts, grants []authority.GrantID) bool {
	known, effort := map[Pos]bool{}, newEffort()
	var mayReturn func(Pos) bool
	mayFall := func(undoer Pos) bool {
		if !effort.spend(1) {
			return true
		}
		falls, met := known[undoer]
		if !met {
			falls = j.wouldUndo(by, undoer) || slices.ContainsFunc(j.threatsTo(undoer, effort), mayReturn) || effort.isSpent()
			known[undoer] = falls
		}
		return falls
	}
	mayReturn = func(p Pos) bool {
		return !effort.spend(barrierEffort) || slices.ContainsFunc(j.undoersOf(p), mayFall)
	}
	return slices.ContainsFunc(grants, func(g authority.GrantID) bool {
		return slices.ContainsFunc(j.revocationsOf(g), func(r grantRevocation) bool { return mayReturn(r.pos) })
	})
}
