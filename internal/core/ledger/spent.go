package ledger

import (
	"sync"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/bitmap"
)

// Spent is the most that the view's live operations under a grant have cost on any one account.
func (v View) Spent(g authority.GrantID) uint64 {
	if v.barred.Len() == 0 && v.absent.Len() == 0 {
		return v.verdicts.Spent(g, func(authority.Chain, authority.Counter) uint64 { return 0 })
	}
	c := v.costs
	c.once.Do(func() { c.sum(&v) })
	if c.live != nil {
		return c.live[g]
	}
	return v.verdicts.Spent(g, func(chain authority.Chain, counter authority.Counter) uint64 {
		return c.leftOut[grantAccount{g, chain, counter}]
	})
}

// viewCosts corrects the authority's accounts, which count the writes that only a policy change cancels, and the operations
// outside a past view. It is worked out when it is first needed, and shared by the views that have the same verdicts.
type viewCosts struct {
	once    sync.Once
	leftOut map[grantAccount]uint64 // what those operations have cost
	// live has the answers themselves instead, if the view is a past one and has under half of the log. Otherwise it is nil.
	live map[authority.GrantID]uint64
}

type grantAccount struct {
	grant   authority.GrantID
	chain   authority.Chain
	counter authority.Counter
}

func (c *viewCosts) sum(v *View) {
	if v.absent.Len() <= int(v.Len)/2 {
		c.leftOut = v.costsOf(v.Cancelled.Minus(v.verdicts.Cancelled))
		return
	}
	c.live = map[authority.GrantID]uint64{}
	for account, cost := range v.costsOf(between(0, v.Len).Minus(v.Cancelled)) {
		c.live[account.grant] = max(c.live[account.grant], cost)
	}
}

func (v *View) costsOf(ops bitmap.Set) map[grantAccount]uint64 {
	costs := map[grantAccount]uint64{}
	for p := range ops.All() {
		o := v.source.Op(p)
		for _, g := range o.Uses {
			costs[grantAccount{g, o.Chain, o.Counter}] += o.Cost
		}
	}
	return costs
}
