package node

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

type encodable interface{ Append([]byte) []byte }

// deposits is what members have left here, to be handed back to them. It is one fact of the folder's journal. The step's lock guards it.
type deposits[T encodable] struct {
	node *Node
	fact string
	// pause says how long a deposit that comes now goes unsaved. Only keepSaved calls it.
	pause func() time.Duration

	// mostAtHub is how many members' deposits a hub keeps. Any other replica keeps limit.AwaitedPeers, and none saves more than that.
	// A hub's peers leave theirs again when it has restarted.
	mostAtHub int

	kept       map[op.Key]deposit[T] // each member's latest
	count      uint64                // of all that have been left
	savedCount uint64                // what count was at the last save that succeeded; only keepSaved uses it
	isDue      chan struct{}         // wakes keepSaved
}

type deposit[T any] struct {
	left   T
	number uint64 // in the order of leaving
}

func openDeposits[T encodable](n *Node, fact string, mostAtHub int, pause func() time.Duration, read func(*codec.Reader) T) *deposits[T] {
	d := &deposits[T]{node: n, fact: fact, pause: pause, mostAtHub: mostAtHub, kept: map[op.Key]deposit[T]{}, isDue: make(chan struct{}, 1)}
	for r := codec.NewReader(n.replica.Log.Journal().Get(fact)); r.Len() > 0 && r.Err() == nil; {
		var member op.Key
		r.Fill(member[:])
		d.count++
		d.kept[member] = deposit[T]{read(&r), d.count}
	}
	d.savedCount = d.count
	return d
}

// members lists them by when they last left a deposit, the latest last.
func (d *deposits[T]) members() []op.Key {
	type numbered struct {
		member op.Key
		number uint64
	}
	all := make([]numbered, 0, len(d.kept))
	for member, kept := range d.kept {
		all = append(all, numbered{member, kept.number})
	}
	slices.SortFunc(all, func(a, b numbered) int { return cmp.Compare(a.number, b.number) })
	members := make([]op.Key, len(all))
	for i := range all {
		members[i] = all[i].member
	}
	return members
}

// Kept is the latest that a key has left.
func (d *deposits[T]) Kept(k op.Key) (left T, found bool) {
	kept, found := d.kept[k]
	return kept.left, found
}

func (d *deposits[T]) put(member op.Key, left T) {
	d.count++
	d.kept[member] = deposit[T]{left, d.count}
	nudge(d.isDue)
	most := limit.AwaitedPeers
	if d.node.following.Load().All {
		most = d.mostAtHub
	}
	if excess := len(d.kept) - most; excess > 0 {
		spare := (most - limit.AwaitedPeers) / 8 // A hub forgets many at once, since it must sort them.
		for _, oldest := range d.members()[:excess+spare] {
			delete(d.kept, oldest)
		}
	}
}

// keepSaved saves the deposits now and then, and when the node stops.
func (d *deposits[T]) keepSaved() {
	n := d.node
	for isRunning := true; isRunning; {
		select {
		case <-d.isDue:
			isRunning = sleep(n.life, d.pause())
		case <-n.life.Done():
			isRunning = false
		}
		for d.save() != nil && isRunning {
			isRunning = sleep(n.life, limit.FailureGap)
		}
	}
}

// save makes the deposits durable, if any has come since the last save that succeeded.
func (d *deposits[T]) save() error {
	n := d.node
	var encoded []byte
	n.mu.Lock()
	count, members := d.count, d.members()
	for _, member := range members[max(len(members)-limit.AwaitedPeers, 0):] {
		encoded = d.kept[member].left.Append(append(encoded, member[:]...))
	}
	n.mu.Unlock()
	if count == d.savedCount {
		return nil
	}
	err := n.replica.Log.Journal().Put(d.fact, encoded)
	if err == nil {
		d.savedCount = count
	}
	return err
}
