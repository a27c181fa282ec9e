package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// The parent rule exempts the parents that a revocation or a withdrawal names in its body. From rules 2 on, that exemption has
// a bound for an author with an allowance: all the parents so named on the author's branch, with their lineages, may lie on at most
// limit.NamedBranches branches of any one chain. The bound reads the author's own chain, and never searches the past.
//
// journal/named-branches.md compares the other rules that were weighed.

// namedParents is the parents that an act's body needs.
func namedParents(a *act) (parents []Pos) {
	for _, target := range a.Revokes {
		for _, g := range target.Grants {
			parents = append(parents, g.Pos())
		}
		parents = append(parents, target.Cut...)
	}
	if a.Withdraws != 0 {
		parents = append(parents, a.Withdraws)
	}
	slices.Sort(parents)
	return slices.Compact(parents)
}

// namedTips has the last named operation of each branch, by chain. A chain's list stops growing once it is over the limit.
type namedTips map[oplog.Author][]Pos

// namings works out which branches an author has named. Abort empties its cache, which holds positions.
type namings struct {
	l       *Ledger
	through map[Pos]namedTips // for a few branches of revokers, by their last operations
}

// check applies the bound to an operation that uses some grants, and whose prev is in the log or zero.
func (n *namings) check(v *Valid, grants []authority.Grant, prev Pos) error {
	if v.act == nil || !hasNamingBound(v.catalog, grants) {
		return nil
	}
	if chain, exceeds := n.exceeding(prev, namedParents(v.act), limit.NamedBranches); exceeds {
		return fmt.Errorf("%w: its author's revocations and withdrawals would name more than %d branches of key %s; someone of higher rank must do this",
			schema.ErrForbidden, limit.NamedBranches, n.l.log.KeyOf(chain).Short())
	}
	return nil
}

func hasNamingBound(c *schema.Catalog, grants []authority.Grant) bool {
	return c.Rules() >= 2 && anyHasAllowance(c, grants)
}

// exceeding finds a chain among some parents and their lineages of which more than most branches are named, by those parents
// and on the branch that ends at prev.
func (n *namings) exceeding(prev Pos, parents []Pos, most int) (_ oplog.Author, exceeds bool) {
	log := n.l.log
	var earlier namedTips
	with := namedTips{}
	for _, parent := range parents {
		for _, suspect := range n.l.suspectsAt(parent) {
			chain := log.Entry(suspect).Author
			if log.Branches(chain) <= most {
				continue
			}
			if earlier == nil {
				earlier = n.namedThrough(prev)
			}
			if with[chain] == nil {
				with[chain] = slices.Clone(earlier[chain])
			}
			with.add(log, suspect)
			if len(with[chain]) > most {
				return chain, true
			}
		}
	}
	return 0, false
}

// namedThrough is what the branch that ends at tip has named. It covers unforked chains too, since any chain may fork later.
func (n *namings) namedThrough(tip Pos) namedTips {
	l, named := n.l, namedTips{}
	if tip == 0 {
		return named
	}
	var barriers []Pos
	for o := range l.walkBack([]Pos{tip}) {
		if cached := n.through[o.Pos]; cached != nil {
			delete(n.through, o.Pos)
			named = cached
			break
		}
		if o.Kind == op.KindRevocation || o.Kind == op.KindWithdrawal {
			barriers = append(barriers, o.Pos)
		}
	}
	for _, barrier := range barriers {
		for _, parent := range namedParents(l.source.act(barrier)) {
			if l.log.Entry(parent).Kind == op.KindProof {
				parent = l.source.act(parent).Suspends.Pos() // A proof's lineage begins there.
			}
			for o := l.cachedOp(parent); usesOnlyRoles(o.Uses); o = l.cachedOp(o.Uses[0].Pos()) {
				named.add(l.log, o.Pos)
			}
		}
	}
	if n.through == nil || len(n.through) >= limit.CachedBranches {
		n.through = map[Pos]namedTips{}
	}
	n.through[tip] = named
	return named
}

// add notes that the operation at p is named.
func (t namedTips) add(log *oplog.Log, p Pos) {
	precedes := func(early, late Pos) bool { return early <= late && log.Ancestor(late, log.Entry(early).Seq) == early }
	chain := log.Entry(p).Author
	tips := t[chain]
	if len(tips) > limit.NamedBranches || slices.ContainsFunc(tips, func(tip Pos) bool { return precedes(p, tip) }) {
		return
	}
	t[chain] = append(slices.DeleteFunc(tips, func(tip Pos) bool { return precedes(tip, p) }), p)
}

// CanNameMakers reports whether the holder of some grants can revoke some others, and still name the branches that a cut of their granters may keep.
func (desk Desk) CanNameMakers(own, revoked []authority.Grant) bool {
	if !hasNamingBound(desk.Catalog(), own) {
		return true
	}
	makers := map[string][]Pos{}
	for _, g := range revoked {
		makers[g.Partition] = append(makers[g.Partition], g.ID.Pos())
	}
	for partition, parents := range makers {
		prev := desk.Own().Tip(own[0].Key, partition)
		if _, exceeds := desk.l.namings.exceeding(prev, slices.Compact(parents), limit.NamedBranches-limit.KeyBranches); exceeds {
			return false
		}
	}
	return true
}
