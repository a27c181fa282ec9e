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
	// Each Put has a number, from 1, and uses the slot at that number modulo the length. Numbers may wrap around.
	slots   flat.Array[slot] // as many as a power of two
	newest  []uint32         // for each hash, the number of the last Put that had it
	puts    uint32           // since the length last changed
	most    int
	refills int // the Puts of this lap that came through Refill
}

type slot struct {
	prefix  wire.Tag
	index   dag.Index
	id      op.ID
	seq     uint32
	earlier uint32 // the number of the Put before this one with the same hash
	length  uint8
}

const (
	// longestChain is how many slots a lookup tries.
	longestChain = 4
	// With so many hashes for each slot, most lookups of a name that is not cached read no slot.
	hashesPerSlot = 4
	// mostStretched is how many slots refills can earn a cache: half a minute at the peak rate, in 5 MB.
	mostStretched = 1 << 16
)

// NewCache makes a cache that grows with use, up to that power of two.
func NewCache(most int) Cache { return cacheOf(16, most) }

func cacheOf(length, most int) Cache {
	return Cache{slots: flat.Make[slot](length), newest: make([]uint32, hashesPerSlot*length), most: most}
}

func (c *Cache) newestLike(name *wire.Name) *uint32 {
	const golden = 0x9e3779b97f4a7c15
	hash := (uint64(name.Prefix>>32) + uint64(name.Seq)<<32) * golden
	return &c.newest[int(hash>>40)&(len(c.newest)-1)]
}

func (c *Cache) slot(put uint32) *slot { return c.slots.At(int(put) & (c.slots.Len() - 1)) }

func (c *Cache) find(name *wire.Name) *slot {
	if name.ID != nil {
		return nil
	}
	put := *c.newestLike(name)
	for tried := 0; tried < longestChain && c.puts-put < uint32(c.slots.Len()); tried++ {
		s := c.slot(put)
		if s.prefix == name.Prefix && s.seq == name.Seq && s.length == name.Length {
			return s
		}
		put = s.earlier
	}
	return nil
}

// Warm warms what Get will read for the names of some entries: see package flat.
func (c *Cache) Warm(entries []wire.Entry) {
	for i := range entries {
		flat.Touch(c.newestLike(&entries[i].Name))
	}
	for i := range entries {
		flat.Touch(c.slot(*c.newestLike(&entries[i].Name)))
	}
}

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
	if c.puts > 0 && int(c.puts)&(c.slots.Len()-1) == 0 {
		c.endLap()
	}
	c.puts++
	newest := c.newestLike(name)
	*c.slot(c.puts) = slot{prefix: name.Prefix, seq: name.Seq, length: name.Length, earlier: *newest, index: i, id: *id}
	*newest = c.puts
}

// Refill is Put for a name that a longer cache might still have had.
func (c *Cache) Refill(name *wire.Name, i dag.Index, id *op.ID) {
	if name.ID == nil {
		c.refills++
	}
	c.Put(name, i, id)
}

// endLap may change the length, which empties the cache. While lists run seconds apart, as after a
// partition, each would look up every name again. So a cache that is mostly refilled grows beyond its usual length.
func (c *Cache) endLap() {
	switch length := c.slots.Len(); {
	case length < c.most:
		*c = cacheOf(min(4*length, c.most), c.most)
	case length < mostStretched && c.refills > length/2:
		*c = cacheOf(4*length, c.most)
	case length > c.most && c.refills < length/16:
		*c = cacheOf(length/4, c.most)
	}
	c.refills = 0
}

// Forget is for a name that has proved to mean something else to some link.
func (c *Cache) Forget(name *wire.Name) {
	if s := c.find(name); s != nil {
		s.index = 0
	}
}
