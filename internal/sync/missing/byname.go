package missing

import (
	"math/bits"
	"math/rand/v2"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A key is a name without an id. A liar can have thousands of Ops made, so these are kept small.
type key struct {
	prefix wire.Tag
	seq    uint32
	length uint8
}

func keyOf(name wire.Name) key { return key{name.Prefix, name.Seq, name.Length} }

// secrets keep a peer from choosing names that collide. No result depends on them.
var secrets = [2]uint64{rand.Uint64(), rand.Uint64()}

func (k key) hash() uint64 {
	const golden = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(k.prefix)^secrets[0], (uint64(k.seq)<<8|uint64(k.length))^secrets[1])
	return (high ^ low) * golden >> 32
}

// A nameIndex finds Ops by their keys. Every link looks up each entry here, and a Go map takes three times as long.
// The Ops of one bucket are linked through their own next fields. The zero nameIndex is empty.
type nameIndex struct {
	buckets []*Op // as many as a power of two, and at least twice count
	count   int
}

const (
	leastBuckets = 256
	// leastWarmed is how many Ops there must be for them to have left the processor's caches.
	leastWarmed = 512
)

// link returns the pointer to the Op with a key, or else the nil pointer that ends the key's bucket.
func (x *nameIndex) link(k key) **Op {
	link := &x.buckets[k.hash()&uint64(len(x.buckets)-1)]
	for *link != nil && (*link).key != k {
		link = &(*link).next
	}
	return link
}

func (x *nameIndex) find(k key) *Op {
	if x.count == 0 {
		return nil
	}
	return *x.link(k)
}

// warm warms what find will read for the names of some entries: see package flat.
func (x *nameIndex) warm(entries []wire.Entry) {
	if x.count < leastWarmed {
		return
	}
	mask := uint64(len(x.buckets) - 1)
	for i := range entries {
		flat.Touch(&x.buckets[keyOf(entries[i].Name).hash()&mask])
	}
	for i := range entries {
		if o := x.buckets[keyOf(entries[i].Name).hash()&mask]; o != nil {
			flat.Touch(o)
		}
	}
}

// add takes an Op whose key no other has.
func (x *nameIndex) add(o *Op) {
	x.count++
	if 2*x.count > len(x.buckets) {
		x.resize(max(2*len(x.buckets), leastBuckets))
	}
	*x.link(o.key) = o
}

// remove reports whether the index had the Op.
func (x *nameIndex) remove(o *Op) bool {
	if x.count == 0 {
		return false
	}
	link := x.link(o.key)
	if *link != o {
		return false
	}
	*link, o.next = o.next, nil
	x.count--
	if len(x.buckets) > 16*leastBuckets && x.count < len(x.buckets)/64 {
		x.resize(len(x.buckets) / 8)
	}
	return true
}

func (x *nameIndex) resize(buckets int) {
	old := x.buckets
	x.buckets = make([]*Op, buckets)
	for _, o := range old {
		for o != nil {
			moved := o
			o, moved.next = o.next, nil
			*x.link(moved.key) = moved
		}
	}
}
