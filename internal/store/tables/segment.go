package tables

import (
	"hash/maphash"
	"iter"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/lsm"
)

// A segment is a set of rows' merge states, by key. Rows are only added, and
// never move.
//
// It has no pointer for each row. A replica at the peak rate collects garbage twice
// a second, and with them, its rows were half of what each collection had to follow.
type segment struct {
	// index is a hash table with linear probing. Its length is a power of two, and it is at most half full.
	index  []indexSlot
	slabs  []*[slabRows]cachedRow
	count  uint32
	chunks [][]byte
	arena  arena
	bytes  int
}

type indexSlot struct {
	tag uint32 // a quick hash of the key
	row uint32 // counts from 1; the slot is free if this is 0
}

const (
	slabRows   = 256
	chunkBytes = 32 << 10
)

type cachedRow struct {
	key, state extent // the state is an encoded merge.Row; empty if the row was never written
	hash       lsm.Hash
	frees      uint32 // see lsm.Entry
	dirty      bool
}

// An extent is a part of a chunk, and the room that it has to grow.
type extent struct{ chunk, from, size, room uint32 }

const rowOverhead = 64 // a cachedRow and its place in the index

var keySeed = maphash.MakeSeed()

func tagOf(key string) uint32 { return uint32(maphash.String(keySeed, key)) }

func (g *segment) row(n uint32) *cachedRow { return &g.slabs[n/slabRows][n%slabRows] }

func (g *segment) read(e extent) []byte {
	if e.size == 0 {
		return nil
	}
	return g.chunks[e.chunk][e.from:][:e.size:e.size]
}

// find returns a key's row, or nil.
func (g *segment) find(key string) *cachedRow {
	if g.count == 0 {
		return nil
	}
	tag, mask := tagOf(key), uint32(len(g.index)-1)
	for i := tag & mask; g.index[i].row != 0; i = (i + 1) & mask {
		if g.index[i].tag != tag {
			continue
		}
		if r := g.row(g.index[i].row - 1); string(g.read(r.key)) == key {
			return r
		}
	}
	return nil
}

// add returns a key's row, which it makes if there is none.
func (g *segment) add(key string, hash lsm.Hash, state []byte) *cachedRow {
	if r := g.find(key); r != nil {
		return r
	}
	if int(g.count) >= len(g.index)/2 {
		g.growIndex()
	}
	if g.count%slabRows == 0 {
		g.slabs = append(g.slabs, new([slabRows]cachedRow))
	}
	r := g.row(g.count)
	g.count++
	g.bytes += rowOverhead
	g.enter(indexSlot{tagOf(key), g.count})
	r.hash = hash
	r.key = g.reserve(len(key), len(key))
	copy(g.read(r.key), key)
	g.set(r, state)
	return r
}

func (g *segment) enter(slot indexSlot) {
	mask := uint32(len(g.index) - 1)
	i := slot.tag & mask
	for g.index[i].row != 0 {
		i = (i + 1) & mask
	}
	g.index[i] = slot
}

func (g *segment) growIndex() {
	old := g.index
	g.index = make([]indexSlot, max(2*len(old), 64))
	for _, slot := range old {
		if slot.row != 0 {
			g.enter(slot)
		}
	}
}

// emptied returns an empty segment that takes over g's memory, but for what a burst has added.
func (g *segment) emptied() segment {
	next := segment{arena: arena{chunks: g.arena.chunks}}
	if len(g.index) <= 8*int(g.count) {
		clear(g.index)
		next.index = g.index
	}
	return next
}

// set copies a state into a row. One that outgrows its room leaves that unused.
func (g *segment) set(r *cachedRow, state []byte) {
	if n := len(state); n > int(r.state.room) {
		r.state = g.reserve(n, n+16+int(r.state.room)/2)
	}
	r.state.size = uint32(len(state))
	copy(g.read(r.state), state)
}

func (g *segment) reserve(size, room int) extent {
	last := len(g.chunks) - 1
	if last < 0 || cap(g.chunks[last])-len(g.chunks[last]) < room {
		g.chunks = append(g.chunks, g.arena.allocate(room))
		last++
	}
	from := len(g.chunks[last])
	g.chunks[last] = g.chunks[last][:from+room]
	g.bytes += room
	return extent{uint32(last), uint32(from), uint32(size), uint32(room)}
}

func (g *segment) all() iter.Seq[*cachedRow] {
	return func(yield func(*cachedRow) bool) {
		for n := range g.count {
			if !yield(g.row(n)) {
				return
			}
		}
	}
}

// A keyFilter is a Bloom filter with one hash. A nil filter is empty.
type keyFilter [1 << 16]uint64

func (f *keyFilter) addKeysOf(g *segment) {
	for _, slot := range g.index {
		f[slot.tag>>16] |= 1 << (slot.tag % 64)
	}
}

func (f *keyFilter) mayHave(key string) bool {
	if f == nil {
		return false
	}
	tag := tagOf(key)
	return f[tag>>16]&(1<<(tag%64)) != 0
}

// An arena gives a segment its chunks. Most lie outside the collected heap, and are used again
// by a later segment. They stay in memory for as long as the fold is reachable.
type arena struct {
	chunks flat.Array[[chunkBytes]byte]
	taken  int
}

// heapChunks is how many chunks come from the heap first, so that a small fold maps no memory.
const heapChunks = 4

// allocate returns an empty chunk with room for at least so many bytes.
func (a *arena) allocate(room int) []byte {
	if room > chunkBytes {
		return make([]byte, 0, room)
	}
	next := a.taken - heapChunks
	a.taken++
	if next == 0 && a.chunks.Len() == 0 {
		a.chunks = flat.Make[[chunkBytes]byte](limit.TableCacheBytes / 2 / chunkBytes)
	}
	if next < 0 || next >= a.chunks.Len() {
		return make([]byte, 0, chunkBytes)
	}
	return a.chunks.At(next)[:0]
}
