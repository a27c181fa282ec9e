package names

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Cache remembers what some names without ids were found to mean. Every link lists each new
// operation, and the history would have to walk back along its chain for most of them.
//
// It is direct-mapped, so a lookup reads one line of memory. A name may mean something else to
// another link, but a cached answer is no more of a guess than View.Find's.
type Cache struct {
	slots flat.Array[slot] // as many as a power of two
	most  int
	puts  int // since it last grew
}

type slot struct {
	prefix      wire.Tag
	seq, length uint32
	index       dag.Index
	id          op.ID
	_           [8]byte // makes 64
}

// NewCache makes a cache that grows with use, up to that power of two.
func NewCache(most int) Cache { return Cache{slots: flat.Make[slot](16), most: most} }

func (c *Cache) slotOf(name *wire.Name) *slot {
	const golden = 0x9e3779b97f4a7c15
	hash := (uint64(name.Prefix>>32) + uint64(name.Seq)<<32) * golden
	return c.slots.At(int(hash>>40) & (c.slots.Len() - 1))
}

// Get returns an operation's index and its id, which is valid until the next Put. The index is
// zero if the name is not cached.
func (c *Cache) Get(name *wire.Name) (dag.Index, *op.ID) {
	s := c.slotOf(name)
	if s.prefix != name.Prefix || s.seq != name.Seq || s.length != uint32(name.Length) || name.ID != nil {
		return 0, nil
	}
	return s.index, &s.id
}

// Put remembers what a name means.
func (c *Cache) Put(name *wire.Name, i dag.Index, id *op.ID) {
	if name.ID != nil {
		return
	}
	c.puts++
	if c.puts > c.slots.Len() && c.slots.Len() < c.most {
		c.slots, c.puts = flat.Make[slot](min(4*c.slots.Len(), c.most)), 0
	}
	*c.slotOf(name) = slot{prefix: name.Prefix, seq: name.Seq, length: uint32(name.Length), index: i, id: *id}
}

// Forget is for a name that has proved to mean something else to some link.
func (c *Cache) Forget(name *wire.Name) { *c.slotOf(name) = slot{} }
