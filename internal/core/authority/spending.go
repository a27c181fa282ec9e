package authority

import (
	"cmp"
	"runtime"
	"slices"
	"sync"

	"tidewatch.example/tidewatch/internal/core/flat"
)

// A spending is the sum of some changes to accounts' live costs. It is immutable, and nil if nothing has been spent.
//
// It is a list of layers, the newest first, each under half as large as the next. An account's cost is the sum of its
// changes in all of them. So a write's change is copied about once for each layer, and the large layers lie outside the collected heap.
type spending struct {
	changes flat.Array[costChange] // by grant and chain, at most one for each account
	older   *spending
}

// A costChange is added to an Account's Live. It wraps around to take a cost away.
type costChange struct {
	accountKey
	live [counters]uint64
}

func (c costChange) compare(d costChange) int {
	if c.grant != d.grant {
		return cmp.Compare(c.grant, d.grant)
	}
	return cmp.Compare(c.chain, d.chain)
}

// plus takes changes in any order.
func (s *spending) plus(changes []costChange) *spending {
	if len(changes) == 0 {
		return s
	}
	layer := slices.Clone(changes)
	slices.SortFunc(layer, costChange.compare)
	layer = sumChanges(layer[:0], layer, nil)
	merged := flat.Of(layer)
	for ; s != nil && 2*merged.Len() >= s.changes.Len(); s = s.older {
		sums := flat.Make[costChange](merged.Len() + s.changes.Len())
		sums.Shorten(len(sumChanges(sums.Items()[:0], merged.Items(), s.changes.Items())))
		runtime.KeepAlive(merged)
		merged = sums
	}
	return &spending{merged, s}
}

// sumChanges merges two sorted lists into an empty one, which then has one change for each account.
// If b is empty, sums may use the memory of a.
func sumChanges(sums, a, b []costChange) []costChange {
	for len(a)+len(b) > 0 {
		if len(a) == 0 || len(b) > 0 && b[0].compare(a[0]) < 0 {
			a, b = b, a
		}
		if len(sums) == 0 || sums[len(sums)-1].accountKey != a[0].accountKey {
			sums = append(sums, a[0])
		} else {
			for counter, cost := range a[0].live {
				sums[len(sums)-1].live[counter] += cost
			}
		}
		a = a[1:]
	}
	return sums
}

// under lists the live cost of each of a grant's accounts.
func (s *spending) under(g GrantID) (costs []costChange) {
	for ; s != nil; s = s.older {
		changes := s.changes.Items()
		from, _ := slices.BinarySearchFunc(changes, costChange{accountKey: accountKey{grant: g}}, costChange.compare)
		to := from
		for to < len(changes) && changes[to].grant == g {
			to++
		}
		costs = sumChanges(nil, costs, changes[from:to])
	}
	return costs
}

// A frozenSpending is the live cost of every account at one time. It is immutable.
//
// Every save freezes one, and few of those are ever read. So the latest changes are sorted only for a reader.
type frozenSpending struct {
	earlier *spending
	recent  []costChange // in the order in which they were made
	all     func() *spending
}

// under is spending.under.
func (f *frozenSpending) under(g GrantID) []costChange {
	if f.all == nil {
		return nil
	}
	return f.all().under(g)
}

// noteCost is told of each change to an Account's Live.
func (a *accounts) noteCost(key accountKey, counter Counter, cost uint64) {
	const mostRecent = 4096
	change := costChange{accountKey: key}
	change.live[counter] = cost
	if a.recent = append(a.recent, change); len(a.recent) == mostRecent {
		a.earlier, a.recent = a.earlier.plus(a.recent), make([]costChange, 0, mostRecent)
	}
}

// freeze returns the present spending.
func (a *accounts) freeze() frozenSpending {
	earlier, recent := a.earlier, slices.Clip(a.recent)
	return frozenSpending{earlier, recent, sync.OnceValue(func() *spending { return earlier.plus(recent) })}
}

// thaw returns to an earlier spending.
func (a *accounts) thaw(f frozenSpending) { a.earlier, a.recent = f.earlier, f.recent }
