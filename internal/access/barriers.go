package access

import (
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Package authority knows only the barriers that are in force. Who may read also depends on those that
// were, or could be again. This file finds them by what they concern, so that a question about one key
// costs nothing for the barriers that concern others.

// A barrierIndex finds the saved revocations and withdrawals, whatever their verdicts. It is filled on demand.
type barrierIndex struct {
	scanned     int           // of the log's control operations
	byMaker     map[Pos][]Pos // the revocations that name a grant of the operation at each position
	withdrawals map[Pos][]Pos // those of each revocation

	// byGrant has the revocations of the grants that have been asked about, so that each is read once.
	byGrant map[authority.GrantID]*grantRevocations

	// inRoot has what may overrule each key's grants in groups. It is empty unless the database began under rules 1.
	inRoot map[op.Key]namedGrants

	// inForceAt remembers the answers of Judge.inForceAt, which hold for one generation.
	inForceAt  map[Pos]Pos
	generation uint64
}

// grantRevocations is the revocations of one grant, among the first so many of its maker's.
type grantRevocations struct {
	scanned int
	found   []grantRevocation
}

// A grantRevocation is a saved revocation, reduced to what it says of one grant.
type grantRevocation struct {
	pos Pos
	barrier
}

// A barrier is what a revocation or a withdrawal would do, which may have no effect here.
type barrier struct {
	withdraws Pos
	revokes   []authority.Target
	marks     []op.Mark
}

// savedBarriers brings the index up to the last Commit.
func (j *Judge) savedBarriers() *barrierIndex {
	x, v := &j.barriers, j.roster.Saved()
	if x.byMaker == nil {
		x.byMaker, x.withdrawals, x.byGrant = map[Pos][]Pos{}, map[Pos][]Pos{}, map[authority.GrantID]*grantRevocations{}
		x.inRoot = map[op.Key]namedGrants{}
	}
	if x.inForceAt == nil || x.generation != v.Generation {
		x.inForceAt, x.generation = map[Pos]Pos{}, v.Generation
	}
	for p, kind := range j.roster.SavedActs(x.scanned) {
		x.scanned++
		switch kind {
		case op.KindWithdrawal:
			revocation := j.roster.Act(p).Withdraws
			x.withdrawals[revocation] = append(x.withdrawals[revocation], p)
		case op.KindRevocation:
			revocation := j.roster.Act(p)
			x.addRevocation(revocation)
			if revocation.Partition == schema.Root && j.roster.MayHaveGrantsInGroups() {
				x.noteRootRevocation(revocation)
			}
		}
	}
	return x
}

func (x *barrierIndex) addRevocation(a *authority.Act) {
	for _, target := range a.Revokes {
		for _, g := range target.Grants {
			if known := x.byMaker[g.Pos()]; len(known) == 0 || known[len(known)-1] != a.Pos {
				x.byMaker[g.Pos()] = append(known, a.Pos)
			}
		}
	}
}

// revocationsOf lists the saved revocations that name a grant or its base, in the log's order.
func (j *Judge) revocationsOf(id authority.GrantID) []grantRevocation {
	found := j.revocationsNaming(id)
	g, _ := j.roster.Authority().Grant(id)
	if g.Base == 0 {
		return found
	}
	for _, r := range j.revocationsNaming(g.Base) {
		r.revokes = []authority.Target{{Key: g.Key, Grants: []authority.GrantID{id}, Cut: r.revokes[0].Cut}}
		found = append(found, r)
	}
	slices.SortStableFunc(found, func(a, b grantRevocation) int { return cmp.Compare(a.pos, b.pos) })
	return slices.CompactFunc(found, func(a, b grantRevocation) bool { return a.pos == b.pos })
}

// revocationsNaming lists the saved revocations that name a grant, in the log's order.
func (j *Judge) revocationsNaming(g authority.GrantID) []grantRevocation {
	x := j.savedBarriers()
	candidates := x.byMaker[g.Pos()]
	if len(candidates) == 0 {
		return nil
	}
	if x.byGrant[g] == nil {
		x.byGrant[g] = new(grantRevocations)
	}
	known := x.byGrant[g]
	for _, p := range candidates[known.scanned:] {
		a := j.roster.Act(p)
		for _, target := range a.Revokes {
			if !slices.Contains(target.Grants, g) {
				continue
			}
			target.Grants = []authority.GrantID{g}
			marks := slices.DeleteFunc(slices.Clone(a.Marks), func(m op.Mark) bool { return m.Author != target.Key })
			reduced := barrier{revokes: []authority.Target{target}, marks: slices.Clone(marks)}
			known.found = append(known.found, grantRevocation{p, reduced})
		}
	}
	known.scanned = len(candidates)
	return known.found
}

// An effort is the work that one question about a grant may still take. Each barrier that concerns the grant
// may be threatened by each of many others, and a thief's stay in the log when they have been cancelled.
type effort struct{ left int }

// Looking at one revocation of a grant, or at one period, takes one unit of effort, and following a barrier takes barrierEffort.
const mostEffort, barrierEffort = 1 << 16, 16

func newEffort() *effort { return &effort{mostEffort} }

// spend reports whether there was enough for some work. Once it has not, nothing more is found.
func (e *effort) spend(work int) bool {
	e.left -= work
	return !e.isSpent()
}

func (e *effort) isSpent() bool { return e.left < 0 }

// threatsTo lists the saved barriers that take away an operation's effect whenever they are in
// force. They are its withdrawals, and the revocations that cancel it or a grant that it relies on.
// Each outranks the operation, or is a withdrawal of it, so a recursion over threats ends.
// The list is incomplete if the effort has been spent.
func (j *Judge) threatsTo(p Pos, e *effort) []Pos {
	if !e.spend(barrierEffort) {
		return nil
	}
	threats := slices.Clone(j.savedBarriers().withdrawals[p])
	for _, o := range j.reliedOn(p) {
		for _, g := range o.Uses {
			for _, r := range j.revocationsOf(g) {
				if !e.spend(1) {
					return threats
				}
				if j.wouldCancel(r.barrier, o) {
					threats = append(threats, r.pos)
				}
			}
		}
	}
	return threats
}

// undoersOf lists what takes away a saved barrier's effect, as of the last Commit. Any one of them
// is enough. There are none if the barrier is in force.
func (j *Judge) undoersOf(p Pos) (undoers []Pos) {
	v := j.roster.Saved()
	for _, withdrawal := range j.savedBarriers().withdrawals[p] {
		if !v.Cancelled.Has(withdrawal) {
			undoers = append(undoers, withdrawal)
		}
	}
	if !v.Cancelled.Has(p) {
		return undoers
	}
	o := j.roster.Op(p)
	for _, cause := range append(j.roster.Authority().Causes(o, mostEnds), j.roster.Authority().Blame(o)) {
		if cause.By != 0 {
			undoers = append(undoers, cause.By)
		}
	}
	return undoers
}

// A period is the lengths of the log from one up to another, which it does not include.
type period struct{ from, to Pos }

// forever ends a period that still lasts.
const forever = Pos(math.MaxUint32)

// A timeline works out when barriers were in force at this replica, in the order of their arrival. It does not follow proofs or marks.
type timeline struct {
	judge   *Judge
	effort  *effort          // The periods mean nothing once it is spent.
	periods map[Pos][]period // of each barrier that has been met, ascending
}

// whenAny is the periods in which at least one of some barriers was in force.
func (t *timeline) whenAny(barriers []Pos) (merged []period) {
	var all []period
	for _, p := range barriers {
		periods := t.when(p)
		if !t.effort.spend(len(periods)) {
			return nil
		}
		all = append(all, periods...)
	}
	slices.SortFunc(all, func(a, b period) int { return cmp.Compare(a.from, b.from) })
	for _, next := range all {
		if last := len(merged) - 1; last >= 0 && next.from <= merged[last].to {
			merged[last].to = max(merged[last].to, next.to)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

// when is the periods in which a barrier was in force.
func (t *timeline) when(p Pos) []period {
	periods, known := t.periods[p]
	if known {
		return periods
	}
	from := p
	for _, lifted := range t.whenAny(t.judge.threatsTo(p, t.effort)) {
		if lifted.from > from {
			periods = append(periods, period{from, lifted.from})
		}
		from = max(from, lifted.to)
	}
	if from != forever {
		periods = append(periods, period{from, forever})
	}
	t.periods[p] = periods
	return periods
}
