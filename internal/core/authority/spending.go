package authority

import (
	"cmp"
	"slices"
)

// A spending is the live cost of every account at one time. It is immutable, and nil if nothing has been spent.
//
// It is a list of layers, the newest first, each under half as large as the next. An account's cost is the sum of its
// changes in all of them. So a write's change is copied about once for each layer, and the collector has few pointers to follow.
type spending struct {
	changes []costChange // by grant and chain, at most one for each account
	older   *spending
}

// A costChange is added to an Account's Live. It wraps around to take a cost away.
type costChange struct {
	accountKey
	live [counters]uint64
}

func (c costChange) compare(d costChange) int {
	return cmp.Or(cmp.Compare(c.grant, d.grant), cmp.Compare(c.chain, d.chain))
}

// plus takes changes in any order, and sorts them.
func (s *spending) plus(changes []costChange) *spending {
	if len(changes) == 0 {
		return s
	}
	slices.SortFunc(changes, costChange.compare)
	layer := sumChanges(changes, nil)
	for ; s != nil && 2*len(layer) >= len(s.changes); s = s.older {
		layer = sumChanges(layer, s.changes)
	}
	return &spending{layer, s}
}

// sumChanges merges two sorted lists into a new one, which has one change for each account.
func sumChanges(a, b []costChange) []costChange {
	sums := make([]costChange, 0, len(a)+len(b))
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].compare(a[0]) < 0 {
			a, b = b, a
		}
		if len(sums) == 0 || sums[len(sums)-1].accountKey != a[0].accountKey {
			sums = append(sums, costChange{accountKey: a[0].accountKey})
		}
		for counter, cost := range a[0].live {
			sums[len(sums)-1].live[counter] += cost
		}
		a = a[1:]
	}
	return sums
}

// under lists the live cost of each of a grant's accounts.
func (s *spending) under(g GrantID) (costs []costChange) {
	for ; s != nil; s = s.older {
		from, _ := slices.BinarySearchFunc(s.changes, costChange{accountKey: accountKey{grant: g}}, costChange.compare)
		to := from
		for to < len(s.changes) && s.changes[to].grant == g {
			to++
		}
		costs = sumChanges(costs, s.changes[from:to])
	}
	return costs
}

// noteCost is told of each change to an Account's Live.
func (a *accounts) noteCost(key accountKey, counter Counter, cost uint64) {
	const mostRecent = 1024
	change := costChange{accountKey: key}
	change.live[counter] = cost
	if a.recent = append(a.recent, change); len(a.recent) == mostRecent {
		a.freeze()
	}
}

// freeze returns the present spending.
func (a *accounts) freeze() *spending {
	a.frozen, a.recent = a.frozen.plus(a.recent), a.recent[:0]
	return a.frozen
}
