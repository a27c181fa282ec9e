package author

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// revocationRoom is how many parents a revocation has for its cut and for the operations that
// made the revoked grants. The rest are for the grants that it uses, its prev and a head.
const revocationRoom = limit.Parents - limit.Uses - 2

// A Plan is the revocations that carry out one decision, in the order to write them.
type Plan struct {
	Revocations []op.Revocation
	// Withdrawals end the revocations that a move replaces. They go last, so that the key is never let back in.
	Withdrawals []op.Withdrawal
	Cut         Cut    // what the revocations keep
	Warning     string // if they may not keep just what was asked
	// Remaining is how many grants that are not revoked yet would be left if only the first were written.
	Remaining int
	// Bystanders are the other members, present or former, that lose work and were not enrolled beyond the cut.
	Bystanders []op.Key
}

// PlanRevocation returns the revocations that end every grant of target's which
// by could have made. That includes grants that are dead already: the new cut
// may be tighter, and what killed them may be undone. A founder's plan covers
// all that the founders together could revoke.
//
// There is more than one only if the grants were made in several partitions, or do not fit
// in one operation, or no set of by's grants is above them all.
func (a *Author) PlanRevocation(by, target op.Key, keep Keep) (Plan, error) {
	switch {
	case a.log.Len() == 0:
		return Plan{}, ledger.ErrNoDatabase
	case by == target:
		return Plan{}, fmt.Errorf("%w: a device cannot revoke itself; ask someone of higher rank", schema.ErrForbidden)
	}
	a.desk.Settle()
	if a.desk.IsFounder(by) {
		return a.planRevocation(by, []authority.Grant{ledger.FoundersGrant()}, target, keep)
	}
	own := acceptance{a, by}
	accepted, others := own.sort(a.desk.LiveGrants(by))
	plan, err := a.planRevocation(by, accepted, target, keep)
	if errors.Is(err, schema.ErrForbidden) && len(others) > 0 {
		err = own.hint(err, others[0])
	}
	return plan, err
}

// PlanFoundersRevocation is PlanRevocation for the founders together, whoever drafts it.
func (a *Author) PlanFoundersRevocation(target op.Key, keep Keep) (Plan, error) {
	if a.log.Len() == 0 {
		return Plan{}, ledger.ErrNoDatabase
	}
	a.desk.Settle()
	return a.planRevocation(op.Key{}, []authority.Grant{ledger.FoundersGrant()}, target, keep)
}

// planRevocation proposes a cut, and then plans from its tips alone. So a
// caller who hands those tips back gets the cut that was proposed, whatever has arrived since.
func (a *Author) planRevocation(by op.Key, mine []authority.Grant, target op.Key, keep Keep) (Plan, error) {
	r := &revoker{a: a, key: by, mine: mine, target: target, moves: keep.Move, role: keep.Role, scope: keep.Scope, only: keep.Only, standbyOn: map[authority.Terms][]oplog.Author{}}
	p := planner{revoker: r, keep: keep}
	proposed, err := r.proposeCut(keep)
	if err == nil {
		err = p.plan(proposed.Tips)
	}
	var bystanders []op.Key
	if err == nil {
		bystanders = p.bystanders()
	}
	if err := cmp.Or(a.desk.Err(), err, r.refusal); err != nil {
		return Plan{}, err
	}
	return Plan{p.revocations, p.withdrawals, proposed, strings.Join(r.warnings, "; "), p.remaining, bystanders}, nil
}

// WarnOfWithdrawal says if a key would still read nothing once a revocation in a group had been withdrawn.
func (a *Author) WarnOfWithdrawal(revocation Pos) string {
	for _, target := range a.desk.Act(revocation).Revokes {
		for _, id := range target.Grants {
			if g, _ := a.desk.Grant(id); a.readers.IsOverruled(g) {
				return fmt.Sprintf("key %s was revoked in the root too, and reads nothing new until revocation %s is also withdrawn, or the key is granted its role again",
					g.Key.Short(), a.log.ID(a.readers.OverruledBy(g)).Short())
			}
		}
	}
	return ""
}

// HasLostAGrant reports whether one of a key's grants is revoked, cancelled or suspended. Work under that may be only on the key's device.
func (a *Author) HasLostAGrant(k op.Key) bool {
	a.desk.Settle()
	for range a.desk.Authority().RevokedGrants(k) {
		return true
	}
	for range a.desk.CancelledGrants(k) {
		return true
	}
	return slices.ContainsFunc(a.desk.ChainsOf(k), a.desk.IsFlagged)
}

// A revoker is what proposing a cut and planning its revocations have in common.
type revoker struct {
	a      *Author
	key    op.Key            // the revoker's, or zero for a proposal
	mine   []authority.Grant // the revoker's
	target op.Key
	moves  bool // see Keep.Move

	role, scope string        // see Keep.Role
	only        []op.GrantRef // see Keep.Only

	usedOn    map[oplog.Author][]authority.Grant // see grantsUsedOn; nil until it is needed
	standbyOn map[authority.Terms][]oplog.Author // what standbyChains has answered

	warnings []string
	refusal  error // the first doubt, unless the revoker has accepted those
}

func (r *revoker) warn(format string, args ...any) {
	warning := fmt.Sprintf(format, args...)
	if !slices.Contains(r.warnings, warning) {
		r.warnings = append(r.warnings, warning)
	}
}

// grantsToEnd is the target's grants that the revoker can end, and the groups in which it knows of
// more but cannot write. It leaves out the grants that the cut cancels anyway.
func (r *revoker) grantsToEnd(cutOf func(authority.Grant) cut) (theirs []authority.Grant, unwritable []string, _ error) {
	a := r.a
	theirs = a.grantsEverMade(r.target, r.doomed(cutOf))
	if len(theirs) == 0 && !a.desk.IsFounder(r.target) {
		return nil, nil, fmt.Errorf("%w: key %s has never been granted a role", ledger.ErrNotFound, r.target.Short())
	}
	if theirs = slices.DeleteFunc(theirs, r.isUnchosen); len(theirs) == 0 && (r.role+r.scope != "" || r.only != nil) {
		return nil, nil, fmt.Errorf("%w: key %s has never been granted %s in %s", ledger.ErrNotFound, r.target.Short(), cmp.Or(r.role, "a role"), cmp.Or(r.scope, "any scope"))
	}
	theirs = slices.DeleteFunc(theirs, func(g authority.Grant) bool { return a.firstAble(r.mine, g) < 0 })
	if len(theirs) == 0 {
		return nil, nil, fmt.Errorf("%w: this device holds no live grant above any of key %s's, in its scope; ask someone of higher rank",
			schema.ErrForbidden, r.target.Short())
	}
	for _, g := range theirs {
		if r.isOutOfReach(g) {
			unwritable = append(unwritable, g.Partition)
		}
	}
	theirs = slices.DeleteFunc(theirs, r.isOutOfReach)
	if len(theirs) == 0 {
		return nil, nil, a.desk.CheckFollowed(unwritable[0])
	}
	theirs = slices.DeleteFunc(theirs, r.leavesAlone)
	if r.moves && len(r.standingOf(theirs)) == 0 {
		return nil, nil, fmt.Errorf("%w: key %s has no standing revocation whose cut this device could move; revoke it", ledger.ErrNotFound, r.target.Short())
	}
	return theirs, unwritable, nil
}

// A planner drafts the revocations that keep some tips, and nothing else.
type planner struct {
	*revoker
	keep  Keep
	given []Pos // the tips
	tips  cut   // those that no other follows
	// topUps has, for each base, its top-ups among the grants to end.
	topUps map[authority.GrantID][]authority.GrantID

	revocations []op.Revocation
	withdrawals []op.Withdrawal
	remaining   int
}

func (p *planner) plan(tips []Pos) (err error) {
	p.given = tips
	if p.tips, err = p.cutThrough(tips); err != nil {
		return err
	}
	theirs, unwritable, err := p.grantsToEnd(p.cutOf)
	if err != nil {
		return err
	}
	p.topUps = map[authority.GrantID][]authority.GrantID{}
	for _, g := range theirs {
		if g.Base != 0 {
			p.topUps[g.Base] = append(p.topUps[g.Base], g.ID)
		}
	}
	p.end(theirs)
	p.checkUnseenGrants(theirs, unwritable)
	p.warnOfGrantsLeft()
	p.checkBranchesLeft()
	if p.moves {
		if err := p.withdrawStanding(theirs); err != nil {
			return err
		}
	} else if !p.isAffordable() {
		p.endOnlyLive(theirs, "this device's allowance is too small to name")
	} else if !p.a.desk.CanNameMakers(p.mine, theirs) {
		p.endOnlyLive(theirs, "were made on more branches of one key than this device may name")
	}
	return nil
}

// unseenUnder lists the groups that the device does not keep up with, and in which some grants are above another role.
func (a *Author) unseenUnder(mine []authority.Grant) []string {
	c := a.desk.Catalog()
	return slices.DeleteFunc(a.desk.GroupsUnseen(), func(group string) bool {
		return !slices.ContainsFunc(mine, func(own authority.Grant) bool {
			isBelow := func(r *schema.Role) bool { return c.Outranks(own.Role, r.ID) }
			return own.WorksIn(group) && slices.ContainsFunc(c.Roles, isBelow)
		})
	})
}

// LacksManagedGroup reports whether a key could revoke someone in a group that the device does not keep up with.
func (a *Author) LacksManagedGroup(k op.Key) bool {
	mine := a.desk.LiveGrants(k)
	if a.desk.IsFounder(k) {
		mine = []authority.Grant{ledger.FoundersGrant()}
	}
	return len(a.unseenUnder(mine)) > 0
}

// checkUnseenGrants refuses the plan if the revoker could end grants in groups that it does not keep up with,
// and so cannot know of, or knows of and cannot end. If the revoker has accepted that, it only warns.
func (p *planner) checkUnseenGrants(theirs []authority.Grant, unwritable []string) {
	// Where honest devices make every grant in the root, a group matters only for the key's work there.
	matters := func(group string) bool {
		worksThere := func(g authority.Grant) bool { return g.WorksIn(group) }
		return p.a.desk.MayHaveGrantsInGroups() || slices.ContainsFunc(theirs, worksThere)
	}
	unseen := slices.DeleteFunc(p.a.unseenUnder(p.mine), func(group string) bool { return !matters(group) })
	unseen = slices.Compact(slices.Sorted(slices.Values(append(unseen, unwritable...))))
	if len(unseen) == 0 {
		return
	}
	example := unseen[0]
	if len(unwritable) > 0 {
		example = unwritable[0]
	}
	reason := fmt.Sprintf("this device has left out or never fetched %d of the groups that it manages, such as %q, and can neither keep key %s's work there, nor end a grant that was made there",
		len(unseen), example, p.target.Short())
	if p.keep.Partial {
		p.warn("%s; revoke it also from a device that follows them, which can move the cut", reason)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. Sync them (a whole export from a follower counts for a new group), or revoke it from a device that follows them. To end its other grants here and now, add partial (--partial)",
			schema.ErrForbidden, reason)
	}
}

// endOnlyLive makes the plan one that ends the live ones among some grants. A thief who has
// been revoked long since may have made the rest, and they must not shield those.
// Such a plan does less than was asked, so it is refused unless the revoker has accepted that.
func (p *planner) endOnlyLive(theirs []authority.Grant, obstacle string) {
	a := p.a
	live := slices.DeleteFunc(slices.Clone(theirs), func(g authority.Grant) bool {
		return a.desk.Now().Cancelled.Has(g.ID.Pos()) || a.desk.IsRevoked(g.ID)
	})
	if len(live) == 0 || len(live) == len(theirs) {
		return
	}
	p.end(live)
	reason := fmt.Sprintf("key %s has %d revoked or cancelled grants, which %s, "+
		"and by which a withdrawal could make it a member again", p.target.Short(), len(theirs)-len(live), obstacle)
	if p.keep.Partial {
		p.warn("%s; only its live ones are ended, so have someone of higher rank revoke it too", reason)
	} else if p.refusal == nil {
		p.refusal = fmt.Errorf("%w: nothing was revoked, since %s. Have someone of higher rank revoke it. To end its live grants here and now, add partial (--partial)",
			schema.ErrForbidden, reason)
	}
}

// end makes the plan one that ends some grants.
func (p *planner) end(theirs []authority.Grant) {
	p.revocations, p.remaining = nil, 0
	for _, b := range p.batches(theirs) {
		for _, grants := range p.a.groupByRevoker(p.mine, b.grants) {
			p.pack(grants, b)
		}
	}
}

// isAffordable reports whether the revoker's grants together have enough left for the plan, on each account.
func (p *planner) isAffordable() bool {
	for paying, cost := range p.costs() {
		for _, g := range p.mine {
			if g.WorksIn(paying.Partition) {
				cost -= min(cost, p.leftIn(g, paying))
			}
		}
		if cost > 0 {
			return false
		}
	}
	return true
}

// costs is about what the plan costs on each account.
func (p *planner) costs() map[ledger.Account]uint64 {
	costs := map[ledger.Account]uint64{}
	for _, r := range p.revocations {
		d, _ := p.a.desk.Draft(nil, 0, r) // Writing it will report whatever is wrong with it.
		paying, cost := p.a.desk.Price(&d, 1)
		costs[paying] += cost
	}
	return costs
}

// leftIn is what one of the revoker's grants can still spend on revocations from an account.
func (p *planner) leftIn(g authority.Grant, paying ledger.Account) uint64 {
	funds := purse{a: p.a, Account: paying, tip: p.a.desk.Own().Tip(g.Key, paying.Partition), revoking: true}
	left, _ := funds.left(g)
	return left
}

// isUnchosen reports whether the revocation is of one role, one scope or some chosen grants, and leaves a grant out.
func (r *revoker) isUnchosen(g authority.Grant) bool {
	isOfOtherRole := r.role != "" && r.a.desk.Catalog().RoleName(g.Role) != r.role
	isOfOtherScope := r.scope != "" && g.Scope != r.scope
	return isOfOtherRole || isOfOtherScope || r.only != nil && !slices.Contains(r.only, r.a.desk.Ref(g.ID))
}

// isOutOfReach reports whether the revocation is not about a grant, or the revoker is not above the grant or cannot write where it was made.
func (r *revoker) isOutOfReach(g authority.Grant) bool {
	return r.isUnchosen(g) || r.a.firstAble(r.mine, g) < 0 || r.a.desk.CheckFollowed(g.Partition) != nil
}

// grantsEverMade is a key's grants, but for those of some operations. The live ones come first, so that
// the first revocation of a plan ends some that are in force, and those that are revoked already come
// last. So whoever writes only the first, and plans again, comes to the end.
func (a *Author) grantsEverMade(k op.Key, omits func(maker Pos) bool) []authority.Grant {
	collect := func(ids iter.Seq[authority.GrantID]) (grants []authority.Grant) {
		for id := range ids {
			if !omits(id.Pos()) {
				g, _ := a.desk.Authority().Grant(id)
				grants = append(grants, g)
			}
		}
		slices.SortFunc(grants, func(a, b authority.Grant) int { return cmp.Compare(a.ID, b.ID) })
		return grants
	}
	grants, revoked := collect(a.desk.Authority().LiveGrants(k)), collect(a.desk.Authority().RevokedGrants(k))
	for g := range a.desk.CancelledGrantsBut(k, omits) {
		if a.desk.IsRevoked(g.ID) {
			revoked = append(revoked, g)
		} else {
			grants = append(grants, g)
		}
	}
	return append(grants, revoked...)
}

// firstAble is the index of the first of mine that could revoke g, or -1.
func (a *Author) firstAble(mine []authority.Grant, g authority.Grant) int {
	c := a.desk.Catalog()
	return slices.IndexFunc(mine, func(own authority.Grant) bool {
		return own.WorksIn(g.Partition) && c.Outranks(own.Role, g.Role) && c.Covers(own.Scope, g.Scope)
	})
}

// groupByRevoker groups some grants of one partition so that one operation may revoke each group.
func (a *Author) groupByRevoker(mine, theirs []authority.Grant) [][]authority.Grant {
	groups := make([][]authority.Grant, len(mine))
	var needed []schema.Held
	for _, g := range theirs {
		i := a.firstAble(mine, g)
		if groups[i] == nil {
			needed = append(needed, mine[i].Held)
		}
		groups[i] = append(groups[i], g)
	}
	// One operation will do if each of the grants that are needed is above them all.
	managed := slices.Compact(ledger.AppendHeld(nil, theirs))
	if len(needed) <= limit.Uses && a.desk.MayManage(op.KindRevocation, managed, needed) == nil {
		return [][]authority.Grant{theirs}
	}
	return groups
}

// doomed returns a test for the operations that the key made beyond the cut, under a grant that the plan
// ends. The plan cancels their grants without naming them, and a thief may have made itself millions.
func (r *revoker) doomed(cutOf func(authority.Grant) cut) func(maker Pos) bool {
	a := r.a
	cuts := map[authority.GrantID]cut{}
	isBeyondCut := func(o authority.Op, id authority.GrantID) bool {
		if _, known := cuts[id]; !known {
			g, found := a.desk.Grant(id)
			if !found || g.Key != r.target || r.isOutOfReach(g) || r.leavesAlone(g) {
				return false
			}
			cuts[id] = cutOf(g)
		}
		precedes := func(tip Pos) bool { return a.log.Ancestor(tip, o.Seq) == o.Pos }
		return !slices.ContainsFunc(cuts[id][a.log.PartitionOf(oplog.Author(o.Chain))], precedes)
	}
	var last Pos
	var isDoomed bool
	return func(maker Pos) bool {
		if maker != last {
			o := a.desk.Op(maker)
			last = maker
			isDoomed = slices.ContainsFunc(o.Uses, func(id authority.GrantID) bool { return isBeyondCut(o, id) })
		}
		return isDoomed
	}
}

// pack spreads some of a batch's grants over as few revocations as hold them. A thief can
// give itself more grants than one can name.
func (p *planner) pack(grants []authority.Grant, b *batch) {
	var keeps op.Revocation
	for partition, tips := range b.cut {
		for _, tip := range tips {
			if partition == b.partition {
				keeps.Cut = append(keeps.Cut, p.a.log.ID(tip))
			} else {
				keeps.Marks = append(keeps.Marks, p.a.desk.Mark(tip))
			}
		}
	}
	slices.SortFunc(keeps.Marks, op.Mark.Compare)
	for len(grants) > 0 {
		r, parents, count := keeps, len(keeps.Cut), 0
		scopes := map[string]bool{}
		for ; count < min(len(grants), limit.Grants); count++ {
			if count == 0 || grants[count].ID.Pos() != grants[count-1].ID.Pos() {
				parents++
			}
			if parents > revocationRoom {
				break
			}
			r.Grants = append(r.Grants, p.a.desk.Ref(grants[count].ID))
			scopes[grants[count].Scope] = true
			if len(p.revocations) > 0 && !p.a.desk.IsRevoked(grants[count].ID) {
				p.remaining++
			}
		}
		r.Marks = marksWithin(scopes, r.Marks)
		p.revocations = append(p.revocations, r)
		grants = grants[count:]
	}
}

// marksWithin keeps the marks that a revocation of grants with those scopes may have.
func marksWithin(scopes map[string]bool, marks []op.Mark) []op.Mark {
	return slices.DeleteFunc(slices.Clone(marks), func(m op.Mark) bool { return !scopes[m.Partition] && !scopes[schema.EveryScope] })
}
