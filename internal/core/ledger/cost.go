package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// ErrAllowanceSpent marks an operation that would overspend a grant's allowance.
var ErrAllowanceSpent = errors.New("the allowance is spent")

// cost is what an operation is charged on a counter, given its body, the length of that body's
// encoding, and how many parents it has. A is its act, if it is one.
func cost(c *schema.Catalog, counter authority.Counter, body op.Body, a *act, bodyBytes, parents int) uint64 {
	stored, other := uint64(limit.OpCost+bodyBytes+parents), uint64(0)
	switch body := body.(type) {
	case op.Rows:
		stored += uint64(len(body)) * limit.ChangeCost
		for i := range body {
			stored += uint64(body[i].Ends.Len()+body[i].Cause.Terms()) * limit.EndingCost
		}
		for i := range body {
			if c.CanHideRows(&body[i]) {
				other = limit.HidingCost
				break
			}
		}
	case op.Grants:
		for _, g := range a.Makes {
			stored += limit.GrantCost
			other += min(handedOn(c, g.Terms), mostCost-other)
		}
	case op.Revocation:
		stored += uint64(len(body.Grants)) * limit.GrantCost
		other = limit.RevocationCost
	case op.Withdrawal:
		other = limit.RevocationCost
	}
	return weighed(counter, stored) + other
}

// mostCost is more than any allowance, and keeps the sum of what an operation hands on from overflowing.
const mostCost = 1 << 63

// handedOn is the allowance that making a grant costs its maker.
func handedOn(c *schema.Catalog, g authority.Terms) uint64 {
	each := c.Allowance(g.Role, schema.AnyGroup)
	switch {
	case each == schema.Unlimited:
		return 0
	case !c.Partitioned() || g.Partition != schema.Root:
		return each
	case hasMembershipInRoot(c) && canGrant(c, g.Role):
		return 2*each + c.Allowance(g.Role, schema.Root) // The second is its membership counter.
	}
	return each + c.Allowance(g.Role, schema.Root)
}

// checkAllowance checks that an operation overspends none of its grants. The operation's prev is given as prev if the log has it, and
// otherwise as ahead.
func (l *Ledger) checkAllowance(v *Valid, grants []authority.Grant, prev Pos, ahead *Valid) error {
	paying := Account{v.partition, v.counter}
	for _, g := range grants {
		allowance := l.allowanceOf(v.catalog, g, paying.limitedAs())
		if allowance == schema.Unlimited {
			continue
		}
		// The account sums every branch, and so is an upper bound that is nearly always enough.
		var before uint64
		if ahead != nil {
			if len(grants) > 1 || !slices.Equal(ahead.uses, v.uses) || ahead.counter != v.counter {
				return ErrNeedsLog
			}
			before = ahead.spent
		} else if prev != 0 {
			before = l.authority.Account(g.ID, authority.Chain(v.chain)).Total[v.counter]
		}
		if !fits(before, v.cost, allowance) {
			if ahead != nil {
				return ErrNeedsLog
			}
			before = l.spentThrough(prev, g.ID, v.counter)
		}
		if !fits(before, v.cost, allowance) {
			return fmt.Errorf("%w: it costs %d bytes, and its chain has spent %d of the %d that grant %s allows",
				ErrAllowanceSpent, v.cost, before, allowance, l.ref(g.ID).ID().Short())
		}
		v.spent = before + v.cost
	}
	return nil
}

func fits(spent, cost, allowance uint64) bool { return spent <= allowance && cost <= allowance-spent }

// branchSpending remembers what some branches have spent under each grant, by their last operations.
type branchSpending map[Pos]map[grantCounter]uint64

type grantCounter struct {
	grant   authority.GrantID
	counter authority.Counter
}

// spentThrough is what the operations that use a grant have charged to a counter, on the branch that ends at tip.
func (l *Ledger) spentThrough(tip Pos, g authority.GrantID, counter authority.Counter) uint64 {
	if tip == 0 {
		return 0
	}
	chain := l.log.Entry(tip).Author
	total := l.authority.Account(g, authority.Chain(chain)).Total[counter]
	if total == 0 || !l.log.Forked(chain) && l.source.Seq(tip) == l.log.Top(chain) {
		return total
	}
	spent := map[grantCounter]uint64{}
	for o := range l.walkBack([]Pos{tip}) {
		if earlier := l.spending[o.Pos]; earlier != nil {
			delete(l.spending, o.Pos)
			for id, cost := range spent {
				earlier[id] += cost
			}
			spent = earlier
			break
		}
		for _, id := range o.Uses {
			spent[grantCounter{id, o.Counter}] += o.Cost
		}
	}
	if l.spending == nil || len(l.spending) >= limit.CachedBranches {
		l.spending = branchSpending{}
	}
	l.spending[tip] = spent
	return spent[grantCounter{g, counter}]
}

// A Spender is what one key has spent under one live grant in one partition.
type Spender struct {
	Grant     Grant
	Partition string // schema.AnyGroup stands for the membership counter, which has a group's allowance
	Spent     uint64 // by its live operations
	Allowance uint64 // there; schema.Unlimited if the role has none
}

// liveSpending yields what the live operations under a grant have spent on each account that it has used,
// by the partition whose allowance limits that account.
func (r Roster) liveSpending(g authority.GrantID) iter.Seq2[string, uint64] {
	return func(yield func(string, uint64) bool) {
		for chain, sums := range r.l.authority.Accounts(g) {
			for counter, total := range sums.Total {
				used := Account{r.l.source.Partition(chain), authority.Counter(counter)}
				if total > 0 && !yield(used.limitedAs(), sums.Live[counter]) {
					return
				}
			}
		}
	}
}

// VisitSpending visits each account of each live grant that has been used. Nothing may be staged.
func (r Roster) VisitSpending(visit func(key op.Key, spent, allowance uint64)) {
	l := r.l
	for id := range l.authority.UsedGrants() {
		g, made := l.authority.Grant(id)
		if !made || l.view.verdicts.IsRevoked(id) {
			continue
		}
		for partition, spent := range r.liveSpending(id) {
			visit(g.Key, spent, l.allowanceOf(l.catalog(), g, partition))
		}
	}
}

// SpendingOf lists a key's live grants, earliest first and at most limit.Listed of them. Each
// comes once for every partition in which it has been used, or else once, with nothing spent.
// Nothing may be staged.
func (r Roster) SpendingOf(k op.Key) (all []Spender) {
	l := r.l
	grants := r.LiveGrants(k)
	for _, g := range grants[:min(len(grants), limit.Listed)] {
		described, used := l.view.grantAt(g.ID, &l.acts), false
		for partition, spent := range r.liveSpending(g.ID) {
			all = append(all, Spender{described, partition, spent, l.allowanceOf(l.catalog(), g, partition)})
			used = true
		}
		if !used {
			all = append(all, Spender{described, g.Partition, 0, described.Allowance})
		}
	}
	return all
}

// ActivitySince is what a key's live operations after a position have done: the cost of those that
// make no grants, and how many grants the others make. It stops counting once either has reached its most.
func (r Roster) ActivitySince(k op.Key, after Pos, mostBytes uint64, mostGrants int) (bytes uint64, grants int) {
	l := r.l
	for _, chain := range r.ChainsOf(k) {
		for o := range l.walkBack(l.log.Tips(chain)) {
			if o.Pos <= after || bytes >= mostBytes || grants >= mostGrants {
				break
			}
			switch {
			case l.view.Cancelled.Has(o.Pos):
			case o.Kind == op.KindGrants:
				grants += len(l.source.act(o.Pos).Makes)
			default:
				bytes += o.Cost
			}
		}
	}
	return bytes, grants
}

// A Carrier is a key whose operations have brought cancelled ones into the history.
type Carrier struct {
	Key op.Key
	Ops int
}

// Carriers lists those since the ledger was opened, the greatest first. An honest device
// carries a few, which it had seen before it learned of a revocation.
func (r Roster) Carriers() []Carrier {
	byKey := map[op.Key]int{}
	for chain, ops := range r.l.carried {
		byKey[r.l.log.KeyOf(chain)] += ops
	}
	var all []Carrier
	for key, ops := range byKey {
		all = append(all, Carrier{key, ops})
	}
	slices.SortFunc(all, func(a, b Carrier) int { return cmp.Or(cmp.Compare(b.Ops, a.Ops), a.Key.Compare(b.Key)) })
	return all
}
