package coverage_test

import (
	"iter"
	"math/bits"
)

// A set has one bit for each operation, in the order of signing, which is a causal order.
type set uint64

const (
	genesis set = 1       // it also stands for every grant
	fake    set = 1 << 63 // an id that no operation has
	mostOps     = 60
)

func (s set) all() iter.Seq[int] {
	return func(yield func(int) bool) {
		for s &^= fake; s != 0 && yield(bits.TrailingZeros64(uint64(s))); {
			s &= s - 1
		}
	}
}

func (s set) has(i int) bool { return s>>i&1 != 0 }

func (s set) count() int { return bits.OnesCount64(uint64(s)) }

// first is the earliest n.
func (s set) first(n int) (some set) {
	for i := range s.all() {
		if some.count() < n {
			some |= 1 << i
		}
	}
	return some
}

func (s set) last() set {
	if s == 0 {
		return 0
	}
	return 1 << (bits.Len64(uint64(s)) - 1)
}

const (
	root = iota
	north
	south
	east // opened during a run, and followed only by hubs
	partitions
)

var partitionNames = [partitions]string{"root", "north", "south", "east"}

// A scope has one bit for each partition.
type scope = set

const everything scope = 1<<partitions - 1

type kind int

const (
	rows kind = iota
	opening
	revocation
	withdrawal
	policy
)

type operation struct {
	kind      kind
	author    int
	partition int
	past      set // with itself
	target    int // a device, a revocation, or the group whose policy is tightened
	keeps     set
}

type dag struct {
	ops      []operation
	in       [partitions]set
	by       [devices + 1]set
	barriers set
	openings set
}

func (g *dag) add(o operation) set {
	id := set(1) << len(g.ops)
	o.past |= id
	g.ops = append(g.ops, o)
	g.in[o.partition] |= id
	g.by[o.author] |= id
	if o.kind == opening {
		g.openings |= id
	} else if o.kind != rows {
		g.barriers |= id
	}
	return id
}

// standing is the revocations in a log that count. Only a hub's can fall with their author.
func (g *dag) standing(log set) (stands set) {
	for i := range (log & g.barriers).all() {
		switch o := g.ops[i]; o.kind {
		case revocation:
			stands |= 1 << i
		case withdrawal:
			stands &^= 1 << o.target
		}
	}
	for i := range (stands &^ g.by[hub]).all() {
		stands &^= g.by[g.ops[i].target] &^ g.ops[i].keeps
	}
	return stands
}

func (g *dag) isRevoked(log set, device int) bool {
	for i := range g.standing(log).all() {
		if g.ops[i].target == device {
			return true
		}
	}
	return false
}

// cancelled is the operations, held or not, that a log's barriers cancel.
func (g *dag) cancelled(log set) (dead set) {
	for i := range g.standing(log).all() {
		dead |= g.by[g.ops[i].target] &^ g.ops[i].keeps
	}
	for i := range (log & g.barriers).all() {
		if o := g.ops[i]; o.kind == policy {
			for j := range (g.in[o.target] &^ o.keeps).all() {
				if !g.ops[j].past.has(i) {
					dead |= 1 << j
				}
			}
		}
	}
	return dead
}

func (g *dag) pastOf(some set) (past set) {
	for i := range some.all() {
		past |= g.ops[i].past
	}
	return past
}

// history is a partition's live operations and their ancestors there. No list offers the rest.
func (g *dag) history(log set, p int) set {
	return g.pastOf(log&g.in[p]&^g.cancelled(log)) & g.in[p]
}

func (g *dag) heads(log set, p int) set {
	history := g.history(log, p)
	heads := history
	for i := range history.all() {
		heads &^= g.ops[i].past &^ (1 << i)
	}
	return heads
}

// grounded is those of some operations whose whole past is among them.
func (g *dag) grounded(some set) (log set) {
	for i := range some.all() {
		if g.ops[i].past&^some == 0 {
			log |= 1 << i
		}
	}
	return log
}
