package liar

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Population is thousands of honest writers who have no replicas of their own. They sit behind
// Gateways, each of which is linked to one real replica.
//
// A writer holds what its gateway's replica has listed, and chooses its own heads among that (writers.go). Its write
// reaches the replica over a link, like any other device's, and so its neighbours hear of the write only once the
// replica has admitted it. Keys that wrote on one replica's log would instead name each other's
// writes at once, and the network would have no more heads than it has replicas. For the same
// reason a gateway's replica must make no writes itself. Other replicas may, and gateways pull those writes.
type Population struct {
	start  uint64 // the length of the history
	heads  number // how many it has
	grants map[op.ID]wire.Name
	merges atomic.Int64

	mu      sync.RWMutex
	ops     []writtenOp            // by number
	numbers map[uint64]number      // by the first eight bytes of the id
	named   map[wire.Name][]number // by the shortest name
}

// A number counts a population's operations in the order of writing. The history's heads come first, and zero is its last operation.
type number = int32

type writtenOp struct {
	Parent
	name      wire.Name
	partition string
	parents   []number
	at        time.Time
}

func writtenOf(o *op.Op, parents []number, at time.Time) writtenOp {
	return writtenOp{Parent{o.ID, o.Depth}, shortName(o), o.Partition, parents, at}
}

// mostMerges bounds the memory of a run in which the replicas cannot keep up. A merge takes 36 KB until it is delivered.
const mostMerges = 50_000

// ErrCollapsed ends a run in which the writers' merges would fill any memory.
var ErrCollapsed = errors.New("the network has collapsed: its writers have needed over 50,000 merges")

// NewPopulation makes one that writes after a history of that length. Heads are those of all its partitions, the last operation first. Grants
// are the operations that made the writers' grants.
func NewPopulation(heads []*op.Op, length uint64, grants []*op.Op) *Population {
	t := &Population{start: length, heads: number(len(heads)), numbers: map[uint64]number{}, named: map[wire.Name][]number{}, grants: map[op.ID]wire.Name{}}
	for _, o := range grants {
		t.grants[o.ID] = shortName(o)
	}
	for _, head := range heads {
		t.add(writtenOf(head, nil, time.Time{}))
	}
	return t
}

// shortName is enough for a chain that has not forked.
func shortName(o *op.Op) wire.Name {
	name := nameOf(o)
	name.ID = nil
	return name
}

func shortest(name wire.Name) wire.Name {
	return wire.Name{Prefix: name.Prefix.Prefix(wire.MinPrefix), Seq: name.Seq}
}

// add numbers an operation, unless it has a number already.
func (t *Population) add(o writtenOp) number {
	t.mu.Lock()
	defer t.mu.Unlock()
	n, known := t.numbers[o.ID.Word()]
	if !known {
		n = number(len(t.ops))
		t.numbers[o.ID.Word()] = n
		t.named[shortest(o.name)] = append(t.named[shortest(o.name)], n)
		t.ops = append(t.ops, o)
	}
	return n
}

func (t *Population) number(id op.ID) (n number, known bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	n, known = t.numbers[id.Word()]
	return n, known
}

// matches lists the operations that a name could stand for.
func (t *Population) matches(name wire.Name) (numbers []number) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, n := range t.named[shortest(name)] {
		if name.Fits(t.ops[n].name.Prefix) {
			numbers = append(numbers, n)
		}
	}
	return numbers
}

// adopt adds a real replica's write. The population must know all the parents but those in the history.
func (t *Population) adopt(now time.Time, o *op.Op) {
	var parents []number
	for _, parent := range o.Parents {
		if n, known := t.number(parent); known {
			parents = append(parents, n)
		}
	}
	t.add(writtenOf(o, parents, now))
}

// all is the operations so far, which never change.
func (t *Population) all() []writtenOp {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.ops
}
