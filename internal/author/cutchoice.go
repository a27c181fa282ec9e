package author

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// This file proposes a cut: it turns what a person asks to keep into a list of tips.

// A Keep says which of a revoked key's operations stay live. At most one of Tips, Through, None, SinceMs and Live may be set.
// With none, all that is here stays, except what a suspension has cancelled. That plan is refused if it would have
// to name a leftover, since every replica would then store that.
type Keep struct {
	// Tips keeps these operations and the earlier ones on their chains, and nothing else. It is an earlier proposal's.
	Tips []Pos
	// Through keeps these operations, and the key's earlier ones. In a partition that has none
	// of them, those are their ancestors, and what their traces lead to.
	Through []Pos
	None    bool   // nothing
	SinceMs *int64 // what this replica had received by then, on its own clock
	Live    bool   // as the default, but without the leftovers; in a move, without any cancelled work
	// CancelUnordered goes with Through. Without it, a plan is refused if it would cancel work that may have
	// been written before those that are named: in a partition with none of them, or on a branch that a guess passed over.
	CancelUnordered bool
	// Partial accepts a plan that cannot know of the key's grants in some of the revoker's groups, cannot pay to name its dead ones,
	// or lacks work that an earlier revocation keeps.
	Partial bool
	// Move also withdraws the key's standing revocations, so that the new cut takes the place of theirs. It ends no live grant.
	Move bool
	// Role and Scope, if set, leave the key's grants of other roles, and in other scopes, alone.
	Role, Scope string
	// Only, if it is not nil, leaves every grant but these alone. To revoke a base is also to revoke its top-ups.
	Only []op.GrantRef
}

// ways says, for each way of choosing a cut, whether it is used.
func (k Keep) ways() []bool {
	return []bool{len(k.Tips) > 0, len(k.Through) > 0, k.SinceMs != nil, k.None, k.Live}
}

func (k Keep) isDefault() bool { return !slices.Contains(k.ways(), true) }

// EndOfTime is the SinceMs that keeps all that is here, leftovers included.
const EndOfTime int64 = math.MaxInt64

// A Cut is the answer to a Keep.
type Cut struct {
	Tips []Pos // the last operation to keep on each branch, and the last to bring back under each suspended grant; ascending
	// Disputed lists, for a cut by time, the operations that claim to be on one side of that time and
	// were received on the other. It is ascending, and stops at limit.Listed.
	Disputed []Pos
	// LatestMs is a time by which the key's latest operation here was both made and received, or zero if it has none.
	LatestMs int64
}

// A proposer works out one Cut.
type proposer struct {
	*revoker
	keep Keep

	named    cut                    // the operations of keep.Through or keep.Tips
	chains   map[oplog.Author][]Pos // what keptOn has answered
	disputed []Pos

	leftOut        map[grantUse]Pos         // the last leftover that a keep-all cut leaves out
	checkedStandby map[authority.Terms]bool // see checkStandbys

	firstReceived *oplog.FirstReceived // the target's; nil until it is needed

	traced posSet // what the key had written by the time of the named operations; nil until it is needed
	later  posSet // what it is shown to have written after them

	hasGap       bool // a trace leads to an operation that is not here
	hasUnordered bool // the cut cancels an operation that is in neither set
}

// proposeCut finds the tips on every chain where a grant that the revoker can end matters.
func (r *revoker) proposeCut(keep Keep) (_ Cut, err error) {
	ways := keep.ways()
	if first := slices.Index(ways, true); slices.Contains(ways[first+1:], true) {
		return Cut{}, fmt.Errorf("%w: say what to keep in one way only", schema.ErrConstraint)
	}
	if keep.None || len(keep.Tips) > 0 {
		return Cut{Tips: slices.Sorted(slices.Values(keep.Tips)), LatestMs: r.latestMs()}, nil
	}
	p := proposer{revoker: r, keep: keep, chains: map[oplog.Author][]Pos{}, leftOut: map[grantUse]Pos{}, checkedStandby: map[authority.Terms]bool{}}
	if p.named, err = r.cutThrough(keep.Through); err != nil {
		return Cut{}, err
	}
	theirs, _, err := r.grantsToEnd(p.cutOf)
	if err != nil {
		return Cut{}, err
	}
	for _, g := range theirs {
		p.cutOf(g)
	}
	p.checkAbsentMarks(theirs)
	tips := slices.Concat(slices.Collect(maps.Values(p.chains))...)
	slices.Sort(tips)
	slices.Sort(p.disputed)
	p.warnOfDisputes()
	return Cut{tips, p.disputed[:min(len(p.disputed), limit.Listed)], r.latestMs()}, nil
}

func (r *revoker) latestMs() (latest int64) {
	for _, chain := range r.a.desk.ChainsOf(r.target) {
		if tip := slices.Max(r.a.log.Tips(chain)); tip <= r.a.desk.Saved().Len {
			latest = max(latest, min(r.a.timeAt(tip), r.a.desk.Received(tip)))
		}
	}
	return latest
}

func (p *proposer) warnOfDisputes() {
	if len(p.disputed) > 0 {
		p.warn("%d of key %s's operations, such as %s, say that they were made on one side of that time, and reached this device on the other. "+
			"The cut goes by when they reached this device, so look at them, and move the cut if it is wrong", len(p.disputed), p.target.Short(), p.a.log.ID(p.disputed[0]).Short())
	}
}

// keepsAll reports whether the cut is to keep all the key's work that is in the history.
func (p *proposer) keepsAll() bool { return p.keep.SinceMs == nil && len(p.keep.Through) == 0 }

// keepsEverything is keepsAll, but also holds for a cut that keeps the leftovers too.
func (p *proposer) keepsEverything() bool {
	return p.keepsAll() || p.keep.SinceMs != nil && *p.keep.SinceMs == EndOfTime
}

// cutOf is what to keep of the work under one grant. It raises whatever doubts there are about that.
func (p *proposer) cutOf(g authority.Grant) cut {
	a := p.a
	if g.Partition == schema.Root && !a.desk.FollowsAllOf(g.Scope) {
		p.checkUnfollowed()
	}
	if len(p.keep.Through) > 0 && a.desk.Partitioned() && p.named[g.Scope] == nil {
		p.checkTraces(g) // The grant may have been used in a group of which nothing has arrived.
	}
	c := p.cutFor(g, p.keptOn)
	for chain := range a.desk.Authority().Accounts(g.ID) {
		p.checkLeftovers(g, a.log.PartitionOf(oplog.Author(chain)))
	}
	p.checkStandbys(g)
	return c
}

// checkStandbys checks the leftovers of the lesser grants for which a grant stands by, as if they were its own.
func (p *proposer) checkStandbys(g authority.Grant) {
	if p.checkedStandby[g.Terms] {
		return
	}
	p.checkedStandby[g.Terms] = true
	for _, chain := range p.standbyChains(g) {
		for _, used := range p.lesserOn(chain, g) {
			p.checkLeftovers(used, p.a.log.PartitionOf(chain))
		}
	}
}

// isBeyondUse reports whether an operation is cancelled, and not only by a policy change. A barred write can be applied, and counts while its grants uphold it.
func (a *Author) isBeyondUse(p Pos) bool {
	now := a.desk.Now()
	return now.Cancelled.Has(p) && !now.IsBarred(p)
}

// survivingOn is the last operations that some suspensions have left of a chain. An earlier revocation
// may have chosen among the branches, and that choice stands.
func (p *proposer) survivingOn(chain oplog.Author, suspensions []suspension) []Pos {
	a := p.a
	tips := a.desk.TipsBefore(a.log.Tips(chain), a.isBeyondUse)
	for _, s := range suspensions {
		tips = append(tips, s.spared...)
		if !a.desk.IsRevoked(s.grant) {
			p.warn("key %s is suspended, so the work that this has cancelled stays so; to bring some back, name the operations to keep, or a time", p.target.Short())
		}
	}
	return a.desk.TipsBefore(tips, func(at Pos) bool {
		return slices.ContainsFunc(suspensions, func(s suspension) bool { return s.cancels(at) })
	})
}

// checkUnfollowed is for a grant that reaches into groups of which the device can keep nothing. The default
// cut is for someone who is leaving, and so is refused. Any other is a person's choice, and only warns.
func (p *proposer) checkUnfollowed() {
	reason := fmt.Sprintf("this device does not follow every group in which key %s could write, or is known to lack some work there (see its status), and keeps none that it lacks; "+
		"to keep that, revoke it from a device that follows them and has fetched them, by a sync or a whole export", p.target.Short())
	isChosen := p.keep.Live || p.keep.SinceMs != nil || len(p.keep.Through) > 0
	if isChosen {
		p.warn("%s", reason)
		return
	}
	// This outranks a refusal that asks for a choice, since no choice could keep that work.
	p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. To revoke it here all the same, give keep_live and partial (--keep-live --partial)", schema.ErrForbidden, reason)
}

// checkLeftovers refuses a keep-all cut that leaves out work under a grant. Cuts intersect, so this one would
// go on cancelling that work when what cancels it now is undone. To name the work would carry it to every
// replica, and only a person can tell whether it is a thief's. A write that only a policy change
// cancels is no leftover, so only a move that keeps the live work leaves it out.
func (p *proposer) checkLeftovers(g authority.Grant, partition string) {
	last := p.leftOut[grantUse{g.ID, partition}]
	if last == 0 {
		return
	}
	reason := fmt.Sprintf("key %s has work here that is cancelled already, such as %s", p.target.Short(), p.a.log.ID(last).Short())
	revival := "the earlier revocation is withdrawn"
	if !p.a.desk.HasLostItsGrant(last) {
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
// A move withdraws the cuts that stand. So it also leaves out the cancelled work that is in the history, and the work under a later grant, which may follow that.
func (p *proposer) inHistory(chain oplog.Author) []Pos {
	a, partition, keepsCut := p.a, p.a.log.PartitionOf(chain), p.moves && p.keep.Live
	return a.desk.TipsBefore(a.log.Tips(chain), func(at Pos) bool {
		if keepsCut && !a.isBeyondUse(at) {
			return !slices.ContainsFunc(a.desk.Op(at).Uses, a.desk.IsRevoked)
		}
		if !keepsCut && !a.desk.Now().Leftover.Has(at) {
			return false
		}
		for _, g := range a.desk.Op(at).Uses {
			use := grantUse{g, partition}
			p.leftOut[use] = max(p.leftOut[use], at)
		}
		return true
	})
}

// keptOn is the last operations to keep of one of the key's chains, ascending.
func (p *proposer) keptOn(chain oplog.Author) []Pos {
	tips, known := p.chains[chain]
	if known {
		return tips
	}
	tips = slices.DeleteFunc(p.endsOn(chain), func(tip Pos) bool { return tip == 0 })
	if len(tips) > 1 {
		tips = p.firstBranches(tips)
	}
	if !p.keepsAll() {
		for _, s := range p.suspensionsOn(chain) {
			tips = append(tips, s.lastCancelled(tips)...)
		}
	}
	tips = slices.Compact(slices.Sorted(slices.Values(tips)))
	p.chains[chain] = tips
	return tips
}

// endsOn is the last operation to keep on each of a chain's branches, or zero.
func (p *proposer) endsOn(chain oplog.Author) []Pos {
	partition := p.a.log.PartitionOf(chain)
	switch {
	case p.keep.SinceMs != nil:
		return p.receivedBy(chain, *p.keep.SinceMs)
	case p.keepsAll():
		if suspensions := p.suspensionsOn(chain); len(suspensions) > 0 {
			return p.survivingOn(chain, suspensions)
		}
		return p.inHistory(chain)
	case p.named[partition] != nil:
		p.checkAdoptions(chain, p.named[partition])
		return p.named[partition]
	}
	return p.earlierOn(chain)
}

// followTraces sets traced, later and hasGap.
func (p *proposer) followTraces() {
	if p.traced != nil {
		return
	}
	order := p.a.writingOrderOf(p.target)
	traced, isWhole := order.before(p.keep.Through)
	p.traced, p.hasGap = traced, !isWhole
	latest := slices.Compact(slices.Sorted(slices.Values(p.keep.Through)))
	latest = slices.DeleteFunc(latest, func(at Pos) bool { return p.traced[at] })
	for _, named := range latest {
		p.traced[named] = true
	}
	// If the named operations are in no known order, nothing is taken to follow them all.
	p.later = posSet{}
	if len(latest) == 1 {
		p.later = order.after(latest[0], p.traced)
	}
}

// checkTraces raises a doubt if a trace leads to an operation that is not here. No cut can keep that one.
// It only warns for a grant under which that one is cancelled already, since no peer would then ever send it.
func (p *proposer) checkTraces(g authority.Grant) {
	p.followTraces()
	if !p.hasGap {
		return
	}
	reason := fmt.Sprintf("key %s wrote something before the operations that are named which has not reached this replica, "+
		"so that and earlier work may be cancelled too", p.target.Short())
	state := p.a.desk.Authority()
	hasEnded := g.Scope != schema.EveryScope && state.Proof(g.ID, g.Scope) == 0 && !state.WouldAllow(g.ID, g.Scope, 1)
	if hasEnded {
		p.warn("%s", reason)
		return
	}
	p.doubt(reason, "Sync first, or revoke it from a device that follows all its groups. "+
		"A write that is cancelled already never arrives, so if there is one, name the last honest operation in each of its groups")
}

// doubt refuses the plan, since it may cancel work that it was asked to keep. If the revoker has accepted that, it only warns.
func (p *proposer) doubt(reason, remedy string) {
	if p.keep.CancelUnordered {
		p.warn("%s", reason)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. %s. To revoke it now and cancel that work, add cancel_unordered (--cancel-unordered), and look at the dry run",
			schema.ErrConstraint, reason, remedy)
	}
}

// checkAdoptions raises a doubt if the cut keeps one branch and cancels another, and the choice between
// them was the guess of a device that continued an operation which it did not know for its own.
func (p *proposer) checkAdoptions(chain oplog.Author, named []Pos) {
	a := p.a
	if !a.log.Forked(chain) {
		return
	}
	kept := posSet{}
	for o := range a.desk.WalkBack(slices.Clone(named)) {
		kept[o.Pos] = true
	}
	rivals := map[Pos]Pos{} // the first operation of a cancelled branch, by its prev
	for o := range a.desk.WalkBack(a.log.Tips(chain)) {
		if !kept[o.Pos] && (o.Prev == 0 || kept[o.Prev]) {
			rivals[o.Prev] = o.Pos
		}
	}
	for _, at := range named {
		for at != 0 && !a.adopts(at) {
			at = a.log.Entry(at).Prev
		}
		if at == 0 {
			continue
		}
		// The adopting operation has a rival of its own if the device had lost its latest writes.
		for guess := at; guess != 0; guess = a.log.Entry(guess).Prev {
			if rival := rivals[a.log.Entry(guess).Prev]; rival != 0 {
				p.doubt(fmt.Sprintf("key %s has forked in %s, and the device that wrote %s could not tell which branch was its own, yet the cut keeps %s and cancels %s",
					p.target.Short(), ledger.DescribePartition(a.log.PartitionOf(chain)), a.log.ID(at).Short(), a.log.ID(guess).Short(), a.log.ID(rival).Short()),
					"If the cancelled branch is the honest one, name its last operation instead. If both are, as when a restore lost some writes, name both")
				return
			}
		}
	}
}

// adopts reports whether the writer of the operation at p had no record of having written its prev.
func (a *Author) adopts(p Pos) bool {
	_, lineage := a.desk.Opening(p)
	return lineage.Adopts
}

// earlierOn is the last operations of a chain that the key had written before one of those that are named.
// The order of arrival says nothing of that, and a thief chooses the times that its operations claim.
// It raises a doubt if it leaves out one that is not shown to be later. That one is either a thief's, or
// one that the device had lost in a restore, and only a person can tell which.
func (p *proposer) earlierOn(chain oplog.Author) []Pos {
	a, partition := p.a, p.a.log.PartitionOf(chain)
	p.followTraces()
	isAncestor := func(Pos) bool { return false }
	if partition == schema.Root {
		isAncestor = p.ancestorsOn(chain)
	}
	return a.desk.TipsBefore(a.log.Tips(chain), func(at Pos) bool {
		if p.traced[at] || isAncestor(at) {
			return false
		}
		if !p.hasUnordered && !p.later[at] {
			p.hasUnordered = true
			p.doubt(fmt.Sprintf("operations such as %s, in %s, do not follow those that are named, and so could claim to be earlier, yet the cut cancels them",
				a.log.ID(at).Short(), ledger.DescribePartition(partition)),
				"If they are honest, name the last of them too")
		}
		return true
	})
}

// ancestorsOn returns a test for the operations of a chain in the root that are in the past of those that are named.
func (p *proposer) ancestorsOn(chain oplog.Author) func(Pos) bool {
	a, last := p.a, slices.Max(p.keep.Through)
	tips := slices.DeleteFunc(a.tipsThrough(chain, last), func(tip Pos) bool { return tip == 0 })
	unseen := a.desk.Unseen(last, tips, p.keep.Through)
	return func(at Pos) bool { return at <= last && !unseen.Has(at) }
}

// tipsThrough is the last operation at or before a position on each of a chain's branches, or zero.
func (a *Author) tipsThrough(chain oplog.Author, end Pos) (tips []Pos) {
	for _, tip := range a.log.Tips(chain) {
		tips = append(tips, a.desk.LastThrough(tip, end))
	}
	return tips
}

// receivedBy is the last operation on each of a chain's branches that was first saved here by that time, or zero.
// Positions do not order the branches, since what was dropped or cut from the log comes back in any order. It adds to disputed.
func (p *proposer) receivedBy(chain oplog.Author, timeMs int64) []Pos {
	a := p.a
	if p.firstReceived == nil {
		var err error
		if p.firstReceived, err = a.log.FirstReceived(p.target); err != nil {
			p.warn("the times from before a repair of the log cannot be read, so earlier work may be cancelled too: %v", err)
		} else if p.firstReceived.IsInDoubt(timeMs) {
			p.warn("damage has destroyed the times at which some operations around then were received, so earlier work may be cancelled too; " +
				"look at what this cancels, or name the last operation to keep")
		}
	}
	isLater := func(at Pos) bool {
		return at > a.desk.Saved().Len || p.firstReceived.Of(a.log.ID(at), a.desk.Received(at)) > timeMs
	}
	if timeMs != EndOfTime {
		// The walk ends where both clocks agree that an operation is earlier.
		a.desk.TipsBefore(a.log.Tips(chain), func(at Pos) bool {
			arrivedLater, claimsLater := isLater(at), a.timeAt(at) > timeMs
			if arrivedLater != claimsLater {
				p.disputed = append(p.disputed, at)
			}
			return arrivedLater || claimsLater
		})
	}
	return a.desk.TipsBefore(a.log.Tips(chain), isLater)
}

// firstBranches is the last operations of the branches that lead to some tips. If those are too
// many, it keeps the ones that began to arrive first: a thief chooses its branches' lengths,
// but cannot arrive before the theft.
func (p *proposer) firstBranches(tips []Pos) (kept []Pos) {
	var links [][2]Pos
	for o := range p.a.desk.WalkBack(slices.Compact(slices.Sorted(slices.Values(tips)))) {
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
