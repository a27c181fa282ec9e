package authority

import (
	"math"
	"slices"
)

// Unwritten stands for the position of an operation that is not in the log. No
// cut keeps it, since a revocation's cut is in the log before it.
const Unwritten Pos = math.MaxInt64

// A stamp identifies a set of barriers. Each act and grant remembers its
// verdict under the last set that it was judged under, which is all the caching
// there is: it takes no memory that a liar could grow, and no judgement visits
// anything twice.
type stamp uint64

type stamps struct {
	epoch  uint64 // never zero; it changes when barriers' numbers are reused
	count  uint64 // of the sets with gaps that have been stamped
	gapped Barriers
}

func (s *stamps) of(b Barriers) stamp {
	if n, whole := b.Prefix(); whole {
		return stamp(s.epoch<<32 | uint64(n))
	}
	if b != s.gapped {
		s.gapped = b
		s.count++
	}
	return stamp(1<<63 | s.count)
}

func (s *stamps) forget() {
	s.epoch++
	s.gapped = Barriers{}
}

// A Judge gives verdicts under one set of barriers. It is good until the tree
// is next truncated.
type Judge struct {
	chains Chains
	under  Barriers
	stamp  stamp
}

// Under returns the judge for b.
func (t *Tree) Under(b Barriers) Judge { return Judge{t.chains, b, t.stamps.of(b)} }

// Live reports whether the operation at p, which uses those grants, is live.
func (j Judge) Live(p Pos, uses []*Grant) bool {
	for _, g := range uses {
		if !j.allows(g, p) {
			return false
		}
	}
	return true
}

// Usable reports whether a new operation could use g and be live.
func (j Judge) Usable(g *Grant) bool { return j.allows(g, Unwritten) }

// Stands reports whether the revocation r is in force.
func (j Judge) Stands(r *Act) bool {
	return j.under.Has(r) && j.actLive(r) && j.Withdrawal(r) == nil
}

// Withdrawal is the first live withdrawal of r, or nil.
func (j Judge) Withdrawal(r *Act) *Act {
	for _, w := range r.withdrawals {
		if j.under.Has(w) && j.actLive(w) {
			return w
		}
	}
	return nil
}

func (j Judge) actLive(a *Act) bool {
	if a.judged != j.stamp {
		a.live = j.Live(a.Pos, a.Uses)
		a.judged = j.stamp
	}
	return a.live
}

func (j Judge) weigh(g *Grant) {
	if g.judged == j.stamp {
		return
	}
	g.made, g.standing = j.actLive(g.Act), g.standing[:0]
	for _, e := range g.endings {
		if j.Stands(e.by) {
			g.standing = append(g.standing, e)
		}
	}
	g.judged = j.stamp
}

func (j Judge) allows(g *Grant, p Pos) bool {
	j.weigh(g)
	return g.made && keptByAll(j.chains, g.standing, p)
}

// keptByAll reports whether every one of endings keeps p. It moves one that
// does not to the front, where it is likely to settle p's neighbours too.
func keptByAll(chains Chains, endings []ending, p Pos) bool {
	for i, e := range endings {
		if !e.keeps(chains, p) {
			endings[0], endings[i] = e, endings[0]
			return false
		}
	}
	return true
}

func (e ending) keeps(chains Chains, p Pos) bool {
	return slices.ContainsFunc(e.cut, func(tip Pos) bool {
		return p == tip || p < tip && chains.Precedes(p, tip)
	})
}

// A Cause says why an operation is not live.
type Cause struct {
	Used       *Grant // the operation's own grant that fails it
	Revoked    *Grant // Used, or a grant that Used was made under, directly or not
	Revocation *Act   // the earliest that ends Revoked too soon
}

// Blame finds why Live is false, or returns false if it is not.
func (j Judge) Blame(p Pos, uses []*Grant) (Cause, bool) {
	for _, g := range uses {
		if j.allows(g, p) {
			continue
		}
		c := Cause{Used: g, Revoked: g}
		for _, e := range g.standing {
			if (c.Revocation == nil || e.by.Pos < c.Revocation.Pos) && !e.keeps(j.chains, p) {
				c.Revocation = e.by
			}
		}
		if c.Revocation != nil {
			return c, true
		}
		c, ok := j.Blame(g.Act.Pos, g.Act.Uses)
		c.Used = g
		return c, ok
	}
	return Cause{}, false
}
