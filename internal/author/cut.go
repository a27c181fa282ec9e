package author

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file turns a list of tips into the cuts and marks of revocations. It chooses nothing: cutchoice.go proposes the tips.

// A cut has the last operations to keep, by partition, each list ascending.
type cut map[string][]Pos

// agreesWith reports whether two cuts keep the same in every partition that both speak of.
func (c cut) agreesWith(other cut) bool {
	for partition, tips := range other {
		own, speaks := c[partition]
		if speaks && !slices.Equal(own, tips) {
			return false
		}
	}
	return true
}

// A batch is some grants that were made in one partition, and can be revoked with one cut.
type batch struct {
	partition string
	cut       cut
	grants    []authority.Grant
}

// batches divides grants among as few batches as it readily can, and keeps their order.
func (p *planner) batches(grants []authority.Grant) (all []*batch) {
	byPartition := map[string][]*batch{}
	for _, g := range grants {
		c, candidates := p.cutOf(g), byPartition[g.Partition]
		at := slices.IndexFunc(candidates, func(b *batch) bool { return b.cut.agreesWith(c) })
		if at < 0 {
			at, candidates = len(candidates), append(candidates, &batch{partition: g.Partition, cut: cut{}})
			all, byPartition[g.Partition] = append(all, candidates[at]), candidates
		}
		b := candidates[at]
		b.grants = append(b.grants, g)
		maps.Copy(b.cut, c)
	}
	for _, b := range all {
		p.fitMarks(b)
	}
	return all
}

// cutThrough sorts some of the target's operations by partition, and drops those that another of them follows.
func (r *revoker) cutThrough(tips []Pos) (cut, error) {
	a, c := r.a, cut{}
	for _, tip := range slices.Compact(slices.Sorted(slices.Values(tips))) {
		if tip == 0 || tip > a.log.Len() {
			return nil, fmt.Errorf("%w: there is no operation at position %d", ledger.ErrNotFound, tip)
		}
		m := a.desk.Mark(tip)
		if m.Author != r.target {
			return nil, fmt.Errorf("%w: operation %s cannot be kept, since it is by another key, %s", schema.ErrConstraint, m.ID.Short(), m.Author.Short())
		}
		precedes := func(earlier Pos) bool { return a.log.Ancestor(tip, a.seq(earlier)) == earlier }
		c[m.Partition] = append(slices.DeleteFunc(c[m.Partition], precedes), tip)
		if len(c[m.Partition]) > limit.KeyBranches {
			return nil, fmt.Errorf("%w: those operations are on more than %d branches, which is all that a revocation can keep; name fewer, or give a time",
				op.ErrTooLarge, limit.KeyBranches)
		}
	}
	return c, nil
}

// cutOf is the tips in the partitions where one grant matters. A base's cut binds its top-ups, so it also has their partitions.
func (p *planner) cutOf(g authority.Grant) cut {
	if len(p.tips) == 0 {
		return nil
	}
	c := p.cutFor(g, func(chain oplog.Author) []Pos { return p.tipsUnder(g.ID, chain) })
	for _, topUp := range p.topUps[g.ID] {
		for used := range p.a.desk.Authority().Accounts(topUp) {
			chain := oplog.Author(used)
			partition := p.a.log.PartitionOf(chain)
			both, _ := p.cutThrough(slices.Concat(c[partition], p.tipsUnder(topUp, chain))) // These are on the branches of p.tips.
			if slices.Equal(both[partition], c[partition]) || p.mayWiden(g.ID, chain, both[partition]) {
				c[partition] = both[partition]
			}
		}
	}
	return c
}

// tipsUnder is what one grant keeps of a chain.
func (p *planner) tipsUnder(g authority.GrantID, chain oplog.Author) []Pos {
	partition := p.a.log.PartitionOf(chain)
	s, isSuspended := p.a.suspensionOf(g, chain)
	if !isSuspended {
		return p.tips[partition]
	}
	isElsewhere := func(tip Pos) bool { return p.a.desk.Mark(tip).Partition != partition }
	c, _ := p.cutThrough(s.keeps(slices.DeleteFunc(slices.Clone(p.given), isElsewhere))) // These are on the branches of p.tips.
	return c[partition]
}

// mayWiden reports whether a base can keep some tips for the sake of a top-up, and bring back no suspended work.
// If not, a plan to keep all is refused unless it is partial, and any other warns.
func (p *planner) mayWiden(base authority.GrantID, chain oplog.Author, tips []Pos) bool {
	if s, isSuspended := p.a.suspensionOf(base, chain); !isSuspended || len(s.lastCancelled(tips)) == 0 {
		return true
	}
	reason := fmt.Sprintf("key %s has work under a top-up that follows suspended work, and a cut keeps both or neither", p.target.Short())
	if !p.keep.isDefault() || p.keep.Partial {
		p.warn("%s; this keeps neither", reason)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. For neither, give keep_live (--keep-live). For both, give the present time as since (--since 0s)",
			schema.ErrConstraint, reason)
	}
	return false
}

// cutFor gathers the tips of each chain that has used a grant, or on which the grant stands by.
func (r *revoker) cutFor(g authority.Grant, tipsOn func(oplog.Author) []Pos) cut {
	c := cut{}
	for chain := range r.a.desk.Authority().Accounts(g.ID) {
		c[r.a.log.PartitionOf(oplog.Author(chain))] = tipsOn(oplog.Author(chain))
	}
	for _, chain := range r.standbyChains(g) {
		c[r.a.log.PartitionOf(chain)] = tipsOn(chain)
	}
	return c
}

// standbyChains is the key's chains on which a grant works, and gives more than a grant that has been used there.
// A policy change, which may not have arrived, may permit that work only for the sake of this grant.
func (r *revoker) standbyChains(g authority.Grant) []oplog.Author {
	chains, known := r.standbyOn[g.Terms]
	if known {
		return chains
	}
	for _, chain := range r.a.desk.ChainsOf(r.target) {
		if g.WorksIn(r.a.log.PartitionOf(chain)) && len(r.lesserOn(chain, g)) > 0 {
			chains = append(chains, chain)
		}
	}
	r.standbyOn[g.Terms] = chains
	return chains
}

// lesserOn is the grants that a chain has used, and that do not allow all that g does.
func (r *revoker) lesserOn(chain oplog.Author, g authority.Grant) []authority.Grant {
	givesAsMuch := func(used authority.Grant) bool { return includes(r.a.desk.Catalog(), []authority.Grant{used}, g) }
	return slices.DeleteFunc(slices.Clone(r.grantsUsedOn(chain)), givesAsMuch)
}

// grantsUsedOn is the grants, live or revoked, that one of the key's chains has used.
func (r *revoker) grantsUsedOn(chain oplog.Author) []authority.Grant {
	if r.usedOn == nil {
		r.usedOn = map[oplog.Author][]authority.Grant{}
		for _, used := range r.a.desk.Authority().MadeGrants(r.target) {
			for chain := range r.a.desk.Authority().Accounts(used.ID) {
				r.usedOn[oplog.Author(chain)] = append(r.usedOn[oplog.Author(chain)], used)
			}
		}
	}
	return r.usedOn[chain]
}

// fitMarks leaves out of a batch's cut the groups that one operation has no room to mark. Cuts
// intersect, so a second revocation could not keep those. It prefers the groups in which the key
// wrote first, since a thief cannot arrive before the theft.
func (p *planner) fitMarks(b *batch) {
	chainIn := func(group string) oplog.Author {
		chain, _ := p.a.log.AuthorIn(p.target, group)
		return chain // Chains are numbered in order of arrival.
	}
	groups := slices.DeleteFunc(slices.Collect(maps.Keys(b.cut)), func(partition string) bool { return partition == b.partition })
	slices.SortFunc(groups, func(x, y string) int { return cmp.Compare(chainIn(x), chainIn(y)) })
	var room markRoom
	for _, group := range groups {
		if !room.take(group, len(b.cut[group])) {
			delete(b.cut, group)
			p.warn("key %s has written in more groups than a revocation can name; its work is kept in those where it wrote first, and cancelled in the rest", p.target.Short())
		}
	}
}

// A markRoom counts the marks that go into one operation.
type markRoom struct{ marks, bytes int }

// take makes room for some marks in a group, and reports whether there was any.
func (r *markRoom) take(group string, count int) bool {
	const markBytes = 2 + len(op.Key{}) + 5 + len(op.ID{}) // the most, besides the group's name
	return r.growTo(markRoom{r.marks + count, r.bytes + count*(len(group)+markBytes)})
}

// takeID is take for the id of an operation that a schema change spares.
func (r *markRoom) takeID() bool { return r.growTo(markRoom{r.marks, r.bytes + len(op.ID{})}) }

func (r *markRoom) growTo(next markRoom) bool {
	// The rest is for a schema's text, the revoked grants, the parents and the signatures.
	const mostBytes = limit.OpBytes - limit.SchemaBytes - 64<<10
	if next.marks > limit.Marks || next.bytes > mostBytes {
		return false
	}
	*r = next
	return true
}
