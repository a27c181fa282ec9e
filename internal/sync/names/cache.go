package names

import (
	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Cache remembers what the latest names without ids were found to mean. Every link lists each new
// operation, and the history would have to walk back along its chain for most of them.
//
// The names lie in a ring in the order in which they came, and those with one hash are chained, as
// in zlib. Links list operations in about that order, so a batch of lookups reads few and adjacent
// lines of memory. A name may mean something else to another link, but a cached answer is no more
// of a guess than View.Find's.
type Cache struct {
	slots  flat.Array[slot] // as many as a power of two
	newest []uint16         // for each hash, the slot that was last given a name with it
	most   int
	puts   int // since it last grew
}

type slot struct {
	prefix  wire.Tag
	seq     uint32
	length  uint8
	earlier uint16 // the slot before this one with the same hash, which may have been used again since
	index   dag.Index
	id      op.ID
	_       [8]byte // makes 64
}

// longestChain is how many slots a lookup tries.
const longestChain = 4

// NewCache makes a cache that grows with use, up to that power of two, which is at most 65,536.
func NewCache(most int) Cache { return cacheOf(16, most) }

func cacheOf(length, most int) Cache {
	return Cache{slots: flat.Make[slot](length), newest: make([]uint16, length), most: most}
}

func (c *Cache) newestLike(name *wire.Name) *uint16 {
	const golden = 0x9e3779b97f4a7c15
	hash := (uint64(name.Prefix>>32) + uint64(name.Seq)<<32) * golden
	return &c.newest[int(hash>>40)&(len(c.newest)-1)]
}

func (c *Cache) find(name *wire.Name) *slot {
	if name.ID != nil {
		return nil
	}
	at := *c.newestLike(name)
	for range longestChain {
		s := c.slots.At(int(at))
		if s.prefix == name.Prefix && s.seq == name.Seq && s.length == name.Length {
			return s
		}
		if c.age(s.earlier) <= c.age(at) {
			break
		}
		at = s.earlier
	}
	return nil
}

// age counts the slots that have been filled since this one was.
func (c *Cache) age(at uint16) int { return (c.puts - 1 - int(at)) & (len(c.newest) - 1) }

// Get returns an operation's index and its id, which is valid until the next Put. The index is
// zero if the name is not cached.
func (c *Cache) Get(name *wire.Name) (dag.Index, *op.ID) {
	if s := c.find(name); s != nil && s.index != 0 {
		return s.index, &s.id
	}
	return 0, nil
}

// Put remembers what a name means.
func (c *Cache) Put(name *wire.Name, i dag.Index, id *op.ID) {
	if name.ID != nil {
		return
	}
	if length := c.slots.Len(); c.puts == length && length < c.most {
		*c = cacheOf(min(4*length, c.most), c.most)
	}
	at, newest := c.puts&(c.slots.Len()-1), c.newestLike(name)
	c.slots.Set(at, slot{prefix: name.Prefix, seq: name.Seq, length: name.Length, earlier: *newest, index: i, id: *id})
	*newest = uint16(at)
	c.puts++
}

// Forget is for a name that has proved to mean something else to some link.
func (c *Cache) Forget(name *wire.Name) {
	if s := c.find(name); s != nil {
		s.index = 0
	}
}
