package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

var (
	// ErrQuorum marks a write that only the founders together could make, by one of
	// them alone. Propose is the way. Such an error also wraps schema.ErrForbidden.
	ErrQuorum = errors.New("this takes several founders' signatures")
	// ErrSuspended marks a write by a key that has too many branches. Such an error also
	// wraps schema.ErrForbidden.
	ErrSuspended = errors.New("this device's key is suspended")
)

// A need is what the grants of an act that is being written must be able to do.
type need struct {
	act     *act // nil for row changes and merges
	managed []schema.Held
	ahead   []op.Schema // for a schema change, the lists of spared writes that must be in its past
}

// liveGrants is k's live grants, in order of arrival, without the founders'.
func (l *Ledger) liveGrants(k op.Key) []authority.Grant {
	ids := slices.Sorted(l.authority.LiveGrants(k))
	grants := make([]authority.Grant, len(ids))
	for i, id := range ids {
		grants[i], _ = l.authority.Grant(id)
	}
	return grants
}

// usable is the grants that k could use in a partition, in a new operation signed by itself
// alone, in order of arrival.
func (l *Ledger) usable(k op.Key, partition string) (grants []authority.Grant, _ error) {
	if l.isFounder(k) && l.source.schemas.genesis.Threshold == 1 {
		return []authority.Grant{foundersGrant}, nil
	}
	chain, known := l.log.AuthorIn(k, partition)
	suspended := known && l.forks.isFlagged(chain)
	for _, g := range l.liveGrants(k) {
		suspended = suspended || l.authority.Proof(g.ID, partition) != 0
		if g.WorksIn(partition) {
			grants = append(grants, g)
		}
	}
	if suspended && len(grants) > 0 {
		return nil, fmt.Errorf("%w: %w: it has signed more than %d branches, as happens when a folder is copied or restored many times. "+
			"Have a superior revoke it, keeping the right branches, and join again with a new key", schema.ErrForbidden, ErrSuspended, limit.KeyBranches)
	}
	return grants, nil
}

// cite chooses the grants for k to use in a draft that will name that many heads.
func (l *Ledger) cite(k op.Key, d *op.Draft, n need, heads int) ([]op.GrantRef, error) {
	usable, err := l.usable(k, d.Partition)
	if err != nil {
		return nil, err
	}
	if len(usable) == 1 && usable[0].ID == authority.Founders {
		return l.citeAmong(usable, k, d, n, heads)
	}
	own := acceptance{l, k}
	accepted, others := own.sort(usable)
	refs, refusal := l.citeAmong(accepted, k, d, n, heads)
	if refusal == nil || len(others) == 0 {
		return refs, refusal
	}
	refs, _ = l.citeAmong(slices.Concat(accepted, others), k, d, n, heads)
	for _, g := range others {
		if slices.Contains(refs, l.ref(g.ID)) {
			return nil, own.hint(refusal, g)
		}
	}
	return nil, refusal
}

// citeAmong is cite for some grants, which are in order of preference.
func (l *Ledger) citeAmong(candidates []authority.Grant, k op.Key, d *op.Draft, n need, heads int) (_ []op.GrantRef, err error) {
	c := l.catalog()
	allows := func([]schema.Held) error { return nil }
	if rows, ok := d.Body.(op.Rows); ok {
		allows = func(held []schema.Held) error { return allowRows(c, rows, k, held) }
	} else if n.act != nil {
		allows = func(held []schema.Held) error { return allowAct(c, n.act.Kind, n.managed, held) }
		if candidates, err = aboveAll(c, candidates, n.managed); err != nil {
			return nil, l.refusal(k, err)
		}
	}
	if len(candidates) == 0 {
		return nil, l.refusal(k, fmt.Errorf("%w: %s", schema.ErrForbidden, l.whyNoGrant(k, d.Partition)))
	}
	uses, err := earliestSufficient(candidates, allows)
	if err != nil {
		return nil, l.refusal(k, err)
	}
	p := purse{l: l, account: l.accountFor(d.Partition, n.act), tip: l.ownTip(k, d.Partition), revoking: d.Body.Kind() == op.KindRevocation}
	p.cost = estimateCost(c, p.counter, d.Body, n.act, heads)
	if i := slices.IndexFunc(uses, p.isShort); i >= 0 {
		short := uses[i]
		uses, err = earliestSufficient(slices.DeleteFunc(slices.Clone(candidates), p.isShort), allows)
		if err != nil {
			return nil, p.refusal(short)
		}
	}
	if len(uses) > limit.Uses {
		return nil, fmt.Errorf("%w: the operation needs %d grants, and may use %d; split it", op.ErrTooLarge, len(uses), limit.Uses)
	}
	refs := make([]op.GrantRef, len(uses))
	for i, g := range uses {
		refs[i] = l.ref(g.ID)
	}
	return refs, nil
}

func (l *Ledger) whyNoGrant(k op.Key, partition string) string {
	if !l.Membership(k).Member {
		return l.Roster().WhyNoMember(k)
	}
	if l.source.schemas.partitioned() && !l.isFounder(k) {
		return "this device holds no grant that works in " + describePartition(partition)
	}
	return "this device holds no grant of its own"
}

// estimateCost is at least the cost of an operation, and of the merges that must go before it.
func estimateCost(c *schema.Catalog, counter authority.Counter, body op.Body, a *act, heads int) uint64 {
	const ownParents = 1 + limit.Uses // its prev, and the operations that made its grants
	bytes, mentioned := op.Measure(body)
	if counter == authority.Membership && a != nil {
		mentioned += len(scopesBeyond(nil, a.Makes)) // their openers
	}
	merges := (heads + mentioned) / (limit.Parents - ownParents)
	return cost(c, counter, body, a, bytes, heads+mentioned+ownParents) + weighed(counter, uint64(merges)*(limit.OpCost+ownParents))
}

// TimesAffordable is at least how often k could pay for an operation that makes some grants, or math.MaxInt if it need not pay.
func (l *Ledger) TimesAffordable(k op.Key, grants op.Grants) (times int, _ error) {
	const roomForHeads = 256 // A row with the new device's name fits in this too.
	d, n, err := l.draft(0, grants)
	if err != nil {
		return 0, err
	}
	usable, err := l.usable(k, d.Partition)
	if len(usable) == 1 && usable[0].ID == authority.Founders {
		return math.MaxInt, err
	}
	accepted, _ := acceptance{l, k}.sort(usable)
	p := purse{l: l, account: l.accountFor(d.Partition, n.act), tip: l.ownTip(k, d.Partition)}
	p.cost = estimateCost(l.catalog(), p.counter, d.Body, n.act, roomForHeads)
	for _, g := range accepted {
		if allowAct(l.catalog(), op.KindGrants, n.managed, []schema.Held{g.Held}) != nil {
			continue
		}
		left, _ := p.left(g)
		if left == schema.Unlimited {
			return math.MaxInt, nil
		}
		times += int(min(left/p.cost, limit.TicketUses*limit.Tickets))
	}
	return times, cmp.Or(err, l.failure())
}

// A purse says which grants can pay for a write.
type purse struct {
	l *Ledger
	account
	tip      Pos
	cost     uint64
	revoking bool
}

// left is what a grant can still spend on this write, and what it keeps back. A role that can
// revoke keeps the last part of its allowance for that.
func (p *purse) left(g authority.Grant) (left, reserve uint64) {
	c := p.l.catalog()
	allowance := p.l.allowanceOf(c, g, p.limitedAs())
	if allowance == schema.Unlimited {
		return allowance, 0
	}
	if !p.revoking {
		reserve = Reserve(c, g.Role, allowance)
	}
	return allowance - min(allowance, reserve+p.l.spentThrough(p.tip, g.ID, p.counter)), reserve
}

// Reserve is the part of an allowance that a holder of a role spends only on revocations.
func Reserve(c *schema.Catalog, role schema.RoleID, allowance uint64) uint64 {
	if !canGrant(c, role) {
		return 0
	}
	return allowance / limit.ReserveShare
}

func (p *purse) isShort(g authority.Grant) bool {
	left, _ := p.left(g)
	return left < p.cost
}

func (p *purse) refusal(g authority.Grant) error {
	c := p.l.catalog()
	role, allowance := c.RoleName(g.Role), p.l.allowanceOf(c, g, p.limitedAs())
	if allowance == 0 {
		return fmt.Errorf("%w: the role %s has no allowance in %s", schema.ErrForbidden, role, describePartition(p.partition))
	}
	left, reserve := p.left(g)
	kept := ""
	if reserve > 0 {
		kept = fmt.Sprintf(", besides %d that it keeps for revocations", reserve)
	}
	if p.counter == authority.Membership {
		kept = " for managing members" + kept
	}
	granter := p.l.log.KeyOf(p.l.log.Entry(g.ID.Pos()).Author)
	return fmt.Errorf("%w: this costs %d bytes, and this device's grant of %s in %q has %d left of %d%s. Nothing was saved. Ask key %s, or anyone above %s, for a top-up",
		ErrAllowanceSpent, p.cost, role, g.Scope, left, allowance, kept, granter.Short(), role)
}

// refusal adds to err, for a founder, that the founders together would be allowed.
func (l *Ledger) refusal(k op.Key, err error) error {
	if _, threshold := l.Founders(); threshold > 1 && l.isFounder(k) {
		return fmt.Errorf("%w (%w: propose it, and have %d of them sign)", err, ErrQuorum, threshold)
	}
	return err
}

// aboveAll keeps the grants whose rank lets an act that manages targets use them, unless they cannot do.
func aboveAll(c *schema.Catalog, grants []authority.Grant, targets []schema.Held) ([]authority.Grant, error) {
	if len(grants) == 0 {
		return nil, nil
	}
	above := slices.DeleteFunc(slices.Clone(grants), func(g authority.Grant) bool {
		return slices.ContainsFunc(targets, func(t schema.Held) bool { return !c.Outranks(g.Role, t.Role) })
	})
	for _, t := range targets {
		if firstOver(c, grants, t) < 0 {
			return nil, fmt.Errorf("%w: this device holds no role above %s in scope %q", schema.ErrForbidden, c.RoleName(t.Role), t.Scope)
		}
	}
	for _, t := range targets {
		if firstOver(c, above, t) < 0 {
			return nil, fmt.Errorf("%w: the grant that lets this device manage %s in scope %q is not above all the other roles here; use one operation for each role",
				schema.ErrForbidden, c.RoleName(t.Role), t.Scope)
		}
	}
	return above, nil
}

// firstOver is the index of the first of grants that could have made target, or -1.
func firstOver(c *schema.Catalog, grants []authority.Grant, target schema.Held) int {
	return slices.IndexFunc(grants, func(g authority.Grant) bool {
		return c.Outranks(g.Role, target.Role) && c.Covers(g.Scope, target.Scope)
	})
}

// earliestSufficient picks grants that allows accepts, of which the latest is as
// early in the list as can be, then the next latest, and so on. None is to spare. Preference comes
// before number: one broad grant must not displace two that are better founded. More grants must never allow less.
func earliestSufficient(grants []authority.Grant, allows func([]schema.Held) error) ([]authority.Grant, error) {
	if len(grants) == 0 {
		return nil, schema.ErrForbidden
	}
	var chosen []authority.Grant
	try := func(n int) error { return allows(appendHeld(appendHeld(nil, chosen), grants[:n])) }
	if try(1) == nil {
		return grants[:1], nil
	}
	if err := try(len(grants)); err != nil {
		return nil, err
	}
	for n := len(grants); ; n-- {
		n = sort.Search(n, func(i int) bool { return try(i) == nil })
		if n == 0 {
			return chosen, nil
		}
		chosen = append(chosen, grants[n-1])
	}
}
