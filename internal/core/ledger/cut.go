package ledger

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file works out what a revocation keeps, for each grant that it ends and each
// partition in which that grant has been used.

// A Keep says which of a revoked key's operations stay live. At most one of Through, None, SinceMs and Live may be set.
// With none, all that is here stays, except what a suspension has cancelled. That plan is refused if it would have
// to name a leftover, since every replica would then store that.
type Keep struct {
	// Through keeps these operations, and the key's earlier ones. In a partition that has none
	// of them, those are their ancestors, and what their traces lead to.
	Through []Pos
	None    bool   // nothing
	SinceMs *int64 // what this replica had received by then, on its own clock
	Live    bool   // as the default, but without the leftovers
	// CancelUnordered goes with Through. Without it, a plan is refused if it would cancel work that may have
	// been written before those that are named: in a partition with none of them, or on a branch that a guess passed over.
	CancelUnordered bool
	// Partial accepts a plan that cannot know of the key's grants in some of the revoker's groups, or cannot pay to name its dead ones.
	Partial bool
}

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

// cutOf is what to keep of the work under one grant.
func (p *planner) cutOf(g authority.Grant) cut {
	l := p.l
	if p.keep.None {
		return nil
	}
	if g.Partition == schema.Root && !l.followsAllOf(g.Scope) {
		p.checkUnfollowed()
	}
	if len(p.keep.Through) > 0 && l.Partitioned() && p.named[g.Scope] == nil {
		p.checkTraces(g) // The grant may have been used in a group of which nothing has arrived.
	}
	c := cut{}
	isDefault := p.keep.SinceMs == nil && len(p.keep.Through) == 0
	for chain := range l.authority.Accounts(g.ID) {
		partition := l.source.Partition(chain)
		if !isDefault || l.authority.Proof(g.ID, partition) == 0 {
			c[partition] = p.keptOn(oplog.Author(chain))
			p.checkLeftovers(g, partition)
			continue
		}
		// An earlier revocation may have chosen among the branches, and that choice stands.
		c[partition] = l.authority.Kept(g.ID, chain)
		if !l.now.verdicts.IsRevoked(g.ID) {
			p.warn("key %s is suspended, so the work that this has cancelled stays so; to bring some back, name the operations to keep, or a time", p.target.Short())
		}
	}
	for _, chain := range p.standbyChains(g) {
		partition := l.log.PartitionOf(chain)
		if _, isUsed := c[partition]; !isUsed {
			c[partition] = p.keptOn(chain)
		}
	}
	return c
}

// standbyChains is the key's chains on which a grant works, and gives more than one that has been used there.
// A policy change, which may not have arrived, may permit that work only for the sake of this grant.
// So it checks the leftovers of those lesser grants as if they were this one's.
func (p *planner) standbyChains(g authority.Grant) []oplog.Author {
	l := p.l
	if p.usedOn == nil {
		p.usedOn, p.standbyOn = map[oplog.Author][]authority.Grant{}, map[authority.Terms][]oplog.Author{}
		for _, used := range l.authority.MadeGrants(p.target) {
			for chain := range l.authority.Accounts(used.ID) {
				p.usedOn[oplog.Author(chain)] = append(p.usedOn[oplog.Author(chain)], used)
			}
		}
	}
	chains, known := p.standbyOn[g.Terms]
	if known {
		return chains
	}
	givesAsMuch := func(used authority.Grant) bool { return includes(l.catalog(), []authority.Grant{used}, g) }
	for _, chain := range l.chainsOfKey(p.target) {
		partition := l.log.PartitionOf(chain)
		if !g.WorksIn(partition) {
			continue
		}
		lesser := slices.DeleteFunc(slices.Clone(p.usedOn[chain]), givesAsMuch)
		if len(lesser) == 0 {
			continue
		}
		chains = append(chains, chain)
		p.keptOn(chain) // It finds the leftovers.
		for _, used := range lesser {
			if l.authority.Proof(used.ID, partition) == 0 {
				p.checkLeftovers(used, partition)
			}
		}
	}
	p.standbyOn[g.Terms] = chains
	return chains
}

// checkUnfollowed is for a grant that reaches into groups of which the device can keep nothing. The default
// cut is for someone who is leaving, and so is refused. Any other is a person's choice, and only warns.
func (p *planner) checkUnfollowed() {
	reason := fmt.Sprintf("this device does not follow every group in which key %s could write, and keeps none of its work in those; "+
		"to keep that, revoke it from a device that follows them and has fetched them, by a sync or a whole export", p.target.Short())
	isChosen := p.keep.Live || p.keep.SinceMs != nil || len(p.keep.Through) > 0
	if isChosen {
		p.warn("%s", reason)
		return
	}
	// This outranks a refusal that asks for a choice, since no choice could keep that work.
	p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. To revoke it here all the same, give keep_live and partial (--keep-live --partial)", schema.ErrForbidden, reason)
}

// checkLeftovers refuses a default cut that leaves out work under a grant. Cuts intersect, so this one would
// go on cancelling that work when what cancels it now is undone. To name the work would carry it to every
// replica, and only a person can tell whether it is a thief's. That goes for a write that a policy change has
// barred too, since a standby grant that excuses it may be on its way.
func (p *planner) checkLeftovers(g authority.Grant, partition string) {
	last := p.leftOut[grantUse{g.ID, partition}]
	if last == 0 {
		return
	}
	reason := fmt.Sprintf("key %s has work here that is cancelled already, such as %s", p.target.Short(), p.l.log.ID(last).Short())
	revival := "the earlier revocation is withdrawn"
	if !p.l.now.verdicts.Cancelled.Has(last) {
		revival = "a promotion that allows it arrives or is restored"
		reason += ", which a policy change has barred"
	}
	if p.keep.Live {
		p.warn("%s, and this keeps it cancelled even if %s", reason, revival)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. To leave that out, as for a thief, give keep_live (--keep-live). "+
			"To keep it, so that it comes back if %s, give the present time as since (--since 0s); every replica then stores it",
			schema.ErrConstraint, reason, revival)
	}
}

// A grantUse is a grant, and a partition in which it has been used.
type grantUse struct {
	grant     authority.GrantID
	partition string
}

// inHistory is the last operation on each of a chain's branches that is no leftover, or zero. It adds to leftOut.
func (p *planner) inHistory(chain oplog.Author) []Pos {
	l, partition := p.l, p.l.log.PartitionOf(chain)
	return l.tipsBefore(l.log.Tips(chain), func(at Pos) bool {
		if !l.now.Leftover.Has(at) {
			return false
		}
		for _, g := range l.source.Op(at).Uses {
			use := grantUse{g, partition}
			p.leftOut[use] = max(p.leftOut[use], at)
		}
		return true
	})
}

// fitMarks leaves out of a batch's cut the groups that one operation has no room to mark. Cuts
// intersect, so a second revocation could not keep those. It prefers the groups in which the key
// wrote first, since a thief cannot arrive before the theft.
func (p *planner) fitMarks(b *batch) {
	chainIn := func(group string) oplog.Author {
		chain, _ := p.l.log.AuthorIn(p.target, group)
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
	// The rest is for a schema's text or the kept notices, the revoked grants, the parents and the signatures.
	const mostBytes = limit.OpBytes - limit.SchemaBytes - 64<<10
	if next.marks > limit.Marks || next.bytes > mostBytes {
		return false
	}
	*r = next
	return true
}

// readKeep checks what was asked for, and sets named.
func (p *planner) readKeep() error {
	ways := []bool{len(p.keep.Through) > 0, p.keep.SinceMs != nil, p.keep.None, p.keep.Live}
	if first := slices.Index(ways, true); slices.Contains(ways[first+1:], true) {
		return fmt.Errorf("%w: say what to keep in one way only", schema.ErrConstraint)
	}
	p.named = cut{}
	for _, tip := range slices.Compact(slices.Sorted(slices.Values(p.keep.Through))) {
		if tip == 0 || tip > p.l.log.Len() {
			return fmt.Errorf("%w: there is no operation at position %d", ErrNotFound, tip)
		}
		m := p.l.markAt(tip)
		if m.Author != p.target {
			return errForeignCut(m)
		}
		precedes := func(earlier Pos) bool { return p.l.log.Ancestor(tip, p.l.source.Seq(earlier)) == earlier }
		p.named[m.Partition] = append(slices.DeleteFunc(p.named[m.Partition], precedes), tip)
		if len(p.named[m.Partition]) > limit.KeyBranches {
			return fmt.Errorf("%w: those operations are on more than %d branches, which is all that a revocation can keep; name fewer, or give a time",
				op.ErrTooLarge, limit.KeyBranches)
		}
	}
	return nil
}

// keptOn is the last operations to keep of one of the key's chains, ascending.
func (p *planner) keptOn(chain oplog.Author) []Pos {
	tips, known := p.chains[chain]
	if known {
		return tips
	}
	tips = slices.DeleteFunc(p.endsOn(chain), func(tip Pos) bool { return tip == 0 })
	if len(tips) > 1 {
		tips = p.firstBranches(tips)
	}
	slices.Sort(tips)
	p.chains[chain] = tips
	return tips
}

// endsOn is the last operation to keep on each of a chain's branches, or zero.
func (p *planner) endsOn(chain oplog.Author) []Pos {
	partition := p.l.log.PartitionOf(chain)
	switch {
	case p.keep.SinceMs != nil:
		return p.receivedBy(chain, *p.keep.SinceMs)
	case len(p.keep.Through) == 0:
		return p.inHistory(chain)
	case p.named[partition] != nil:
		p.checkAdoptions(chain, p.named[partition])
		return p.named[partition]
	}
	return p.earlierOn(chain)
}

// followTraces sets traced, later and hasGap.
func (p *planner) followTraces() {
	if p.traced != nil {
		return
	}
	order := p.l.writingOrderOf(p.target)
	traced, isWhole := order.before(p.keep.Through)
	p.traced, p.hasGap = traced, !isWhole
	latest := slices.Compact(slices.Sorted(slices.Values(p.keep.Through)))
	latest = slices.DeleteFunc(latest, p.traced.has)
	for _, named := range latest {
		p.traced.set(named)
	}
	// If the named operations are in no known order, nothing is taken to follow them all.
	p.later = newDenseSet(p.l.log.Len())
	if len(latest) == 1 {
		p.later = order.after(latest[0], p.traced)
	}
}

// checkTraces raises a doubt if a trace leads to an operation that is not here. No cut can keep that one.
// It only warns for a grant under which that one is cancelled already, since no peer would then ever send it.
func (p *planner) checkTraces(g authority.Grant) {
	p.followTraces()
	if !p.hasGap {
		return
	}
	reason := fmt.Sprintf("key %s wrote something before the operations that are named which has not reached this replica, "+
		"so that and earlier work may be cancelled too", p.target.Short())
	state := p.l.authority
	hasEnded := g.Scope != schema.EveryScope && state.Proof(g.ID, g.Scope) == 0 && !state.WouldAllow(g.ID, g.Scope, 1)
	if hasEnded {
		p.warn("%s", reason)
		return
	}
	p.doubt(reason, "Sync first, or revoke it from a device that follows all its groups. "+
		"A write that is cancelled already never arrives, so if there is one, name the last honest operation in each of its groups")
}

// doubt refuses the plan, since it may cancel work that it was asked to keep. If the revoker has accepted that, it only warns.
func (p *planner) doubt(reason, remedy string) {
	if p.keep.CancelUnordered {
		p.warn("%s", reason)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. %s. To revoke it now and cancel that work, add cancel_unordered (--cancel-unordered), and look at the dry run",
			schema.ErrConstraint, reason, remedy)
	}
}

// checkAdoptions raises a doubt if the cut keeps one branch and cancels another, and the choice between
// them was the guess of a device that continued an operation which it did not know for its own.
func (p *planner) checkAdoptions(chain oplog.Author, named []Pos) {
	l := p.l
	if !l.log.Forked(chain) {
		return
	}
	kept := newDenseSet(l.log.Len())
	for o := range l.walkBack(slices.Clone(named)) {
		kept.set(o.Pos)
	}
	rivals := map[Pos]Pos{} // the first operation of a cancelled branch, by its prev
	for o := range l.walkBack(l.log.Tips(chain)) {
		if !kept.has(o.Pos) && (o.Prev == 0 || kept.has(o.Prev)) {
			rivals[o.Prev] = o.Pos
		}
	}
	for _, at := range named {
		for at != 0 && !l.adopts(at) {
			at = l.log.Entry(at).Prev
		}
		if at == 0 {
			continue
		}
		// The adopting operation has a rival of its own if the device had lost its latest writes.
		for guess := at; guess != 0; guess = l.log.Entry(guess).Prev {
			if rival := rivals[l.log.Entry(guess).Prev]; rival != 0 {
				p.doubt(fmt.Sprintf("key %s has forked in %s, and the device that wrote %s could not tell which branch was its own, yet the cut keeps %s and cancels %s",
					p.target.Short(), describePartition(l.log.PartitionOf(chain)), l.log.ID(at).Short(), l.log.ID(guess).Short(), l.log.ID(rival).Short()),
					"If the cancelled branch is the honest one, name its last operation instead. If both are, as when a restore lost some writes, name both")
				return
			}
		}
	}
}

// adopts reports whether the writer of the operation at p had no record of having written its prev.
func (l *Ledger) adopts(p Pos) bool {
	_, lineage := l.openingAt(p)
	return lineage.Adopts
}

// earlierOn is the last operations of a chain that the key had written before one of those that are named.
// The order of arrival says nothing of that, and a thief chooses the times that its operations claim.
// It raises a doubt if it leaves out one that is not shown to be later. That one is either a thief's, or
// one that the device had lost in a restore, and only a person can tell which.
func (p *planner) earlierOn(chain oplog.Author) []Pos {
	l, partition := p.l, p.l.log.PartitionOf(chain)
	p.followTraces()
	isAncestor := func(Pos) bool { return false }
	if partition == schema.Root {
		isAncestor = p.ancestorsOn(chain)
	}
	return l.tipsBefore(l.log.Tips(chain), func(at Pos) bool {
		if p.traced.has(at) || isAncestor(at) {
			return false
		}
		if !p.hasUnordered && !p.later.has(at) {
			p.hasUnordered = true
			p.doubt(fmt.Sprintf("operations such as %s, in %s, do not follow those that are named, and so could claim to be earlier, yet the cut cancels them",
				l.log.ID(at).Short(), describePartition(partition)),
				"If they are honest, name the last of them too")
		}
		return true
	})
}

// ancestorsOn returns a test for the operations of a chain in the root that are in the past of those that are named.
func (p *planner) ancestorsOn(chain oplog.Author) func(Pos) bool {
	l, last := p.l, slices.Max(p.keep.Through)
	tips := slices.DeleteFunc(l.tipsThrough(chain, last), func(tip Pos) bool { return tip == 0 })
	unseen, err := span{log: l.source.log, last: last, heads: tips}.outside(context.Background(), p.keep.Through)
	l.source.fail(last, err)
	return func(at Pos) bool { return at <= last && !unseen.Has(at) }
}

// tipsThrough is the last operation at or before a position on each of a chain's branches, or zero.
func (l *Ledger) tipsThrough(chain oplog.Author, end Pos) (tips []Pos) {
	for _, tip := range l.log.Tips(chain) {
		tips = append(tips, l.source.lastThrough(tip, end))
	}
	return tips
}

// tipsBefore goes back from some operations of a chain, to the first on each branch that is
// not to be dropped. It passes each operation once, however many branches share it.
func (l *Ledger) tipsBefore(tips []Pos, drop func(Pos) bool) (kept []Pos) {
	passed := map[Pos]bool{}
	for _, at := range tips {
		for at != 0 && !passed[at] && drop(at) {
			passed[at] = true
			at = l.log.Entry(at).Prev
		}
		if !passed[at] {
			kept = append(kept, at)
		}
	}
	return kept
}

// receivedBy is the last operation on each of a chain's branches that was first saved here by that time, or zero.
// Positions do not order the branches, since what was dropped or cut from the log comes back in any order.
func (p *planner) receivedBy(chain oplog.Author, timeMs int64) []Pos {
	l := p.l
	if p.firstReceived == nil {
		var err error
		if p.firstReceived, err = l.log.FirstReceived(p.target); err != nil {
			p.warn("the times from before a repair of the log cannot be read, so earlier work may be cancelled too: %v", err)
		} else if p.firstReceived.IsInDoubt(timeMs) {
			p.warn("damage has destroyed the times at which some operations around then were received, so earlier work may be cancelled too; " +
				"look at what this cancels, or name the last operation to keep")
		}
	}
	isLater := func(at Pos) bool {
		return at > l.view.Len || p.firstReceived.Of(l.log.ID(at), l.source.read(at).Received) > timeMs
	}
	if first := l.log.At(chain, 1); first != 0 && isLater(1) && isLater(first) && l.timeAt(first) <= timeMs {
		p.warn("this folder was first filled after that time, as by a join or a restore, so all of key %s's work counts as later, even what says that it is earlier; "+
			"name the last operation to keep, or revoke from a device that was there", p.target.Short())
	}
	return l.tipsBefore(l.log.Tips(chain), isLater)
}

// firstBranches is the last operations of the branches that lead to some tips. If those are too
// many, it keeps the ones that began to arrive first: a thief chooses its branches' lengths,
// but cannot arrive before the theft.
func (p *planner) firstBranches(tips []Pos) (kept []Pos) {
	var links [][2]Pos
	for o := range p.l.walkBack(slices.Compact(slices.Sorted(slices.Values(tips)))) {
		links = append(links, [2]Pos{o.Prev, o.Pos})
	}
	overflows := false
	for _, link := range slices.Backward(links) {
		prev, next := link[0], link[1]
		if i := slices.Index(kept, prev); i >= 0 {
			kept[i] = next
		} else if len(kept) < limit.KeyBranches {
			kept = append(kept, next)
		} else {
			overflows = true
		}
	}
	if overflows {
		p.warn("key %s has forked into more branches than the %d that a revocation can keep; those that reached this replica first are kept, and the rest cancelled",
			p.target.Short(), limit.KeyBranches)
	}
	return kept
}
