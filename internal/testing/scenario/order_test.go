package scenario

import (
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An arrival builds a causal order of some operations, one at a time.
type arrival struct {
	ops      []op.Verified
	children [][]int
	waiting  []int // for how many parents
	ready    []int
	order    []op.Verified
}

// newArrival takes operations in a causal order. A copy with spoilt
// co-signatures may follow the good one.
func newArrival(ops []op.Verified) *arrival {
	a := &arrival{ops: ops, children: make([][]int, len(ops)), waiting: make([]int, len(ops))}
	place := map[op.ID]int{}
	for i, v := range ops {
		for _, parent := range v.Op().Parents {
			a.children[place[parent]] = append(a.children[place[parent]], i)
		}
		if _, copied := place[v.Op().ID]; !copied {
			place[v.Op().ID] = i
		}
		a.waiting[i] = len(v.Op().Parents)
		if a.waiting[i] == 0 {
			a.ready = append(a.ready, i)
		}
	}
	return a
}

// take makes the nth of the ready operations the next to arrive.
func (a *arrival) take(n int) {
	i := a.ready[n]
	a.ready, a.order = slices.Delete(a.ready, n, n+1), append(a.order, a.ops[i])
	for _, child := range a.children[i] {
		a.waiting[child]--
		if a.waiting[child] == 0 {
			a.ready = append(a.ready, child)
		}
	}
}

// randomOrder is a causal order. Some orders follow one branch as far as it
// goes, as a rejoin does, which makes the rest arrive very late.
func randomOrder(rng *rand.Rand, ops []op.Verified) []op.Verified {
	a, persistence := newArrival(ops), rng.Float64()
	for len(a.ready) > 0 {
		if rng.Float64() < persistence {
			a.take(len(a.ready) - 1)
		} else {
			a.take(rng.IntN(len(a.ready)))
		}
	}
	return a.order
}

// everyOrder lists the causal orders, unless there are more than most.
func everyOrder(ops []op.Verified, most int) (orders [][]op.Verified, all bool) {
	choices := make([]int, len(ops)) // counts like an odometer
	for len(orders) < most {
		a, last := newArrival(ops), -1
		for step, choice := range choices {
			if choice+1 < len(a.ready) {
				last = step
			}
			a.take(choice)
		}
		orders = append(orders, a.order)
		if last < 0 {
			return orders, true
		}
		choices[last]++
		clear(choices[last+1:])
	}
	return nil, false
}
