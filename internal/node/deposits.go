package node

import (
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

	// kept has the latest deposit of each of at most limit.AwaitedPeers members. The member that has left one most lately is last.
	kept      []deposit[T]
	isUnsaved bool
	isDue     chan struct{} // wakes keepSaved
}

type deposit[T any] struct {
	member op.Key
	left   T
}

func openDeposits[T encodable](n *Node, fact string, pause func() time.Duration, read func(*codec.Reader) T) *deposits[T] {
	d := &deposits[T]{node: n, fact: fact, pause: pause, isDue: make(chan struct{}, 1)}
	for r := codec.NewReader(n.replica.Log.Journal().Get(fact)); r.Len() > 0 && r.Err() == nil; {
		var member op.Key
		r.Fill(member[:])
		d.kept = append(d.kept, deposit[T]{member, read(&r)})
	}
	return d
}

func (d *deposits[T]) index(member op.Key) int {
	return slices.IndexFunc(d.kept, func(k deposit[T]) bool { return k.member == member })
}

// Kept is the latest that a key has left.
func (d *deposits[T]) Kept(k op.Key) (left T, found bool) {
	if at := d.index(k); at >= 0 {
		return d.kept[at].left, true
	}
	return left, false
}

func (d *deposits[T]) put(member op.Key, left T) {
	if at := d.index(member); at >= 0 {
		d.kept = slices.Delete(d.kept, at, at+1)
	} else if len(d.kept) == limit.AwaitedPeers {
		d.kept = slices.Delete(d.kept, 0, 1)
	}
	d.kept, d.isUnsaved = append(d.kept, deposit[T]{member, left}), true
	nudge(d.isDue)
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
		var encoded []byte
		n.mu.Lock()
		for _, k := range d.kept {
			encoded = k.left.Append(append(encoded, k.member[:]...))
		}
		isUnsaved := d.isUnsaved
		d.isUnsaved = false
		n.mu.Unlock()
		if isUnsaved {
			_ = n.replica.Log.Journal().Put(d.fact, encoded) // The next deposit brings another try.
		}
	}
}
