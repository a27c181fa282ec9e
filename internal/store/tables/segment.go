package tables

import (
	"hash/maphash"
	"iter"
)

// A segment is a set of rows' merge states, by key. Rows are only added, and
// never move.
//
// It has no pointer for each row. A replica at the peak rate collects garbage twice
// a second, and with them, its rows were half of what each collection had to follow.
type segment struct {
	index  map[uint64]uint32 // by the key's hash, or the next that is free
	slabs  []*[slabRows]cachedRow
	count  uint32
	chunks [][]byte
	bytes  int
}

const (
	slabRows   = 256
	chunkBytes = 32 << 10
)

type cachedRow struct {
	id         int64  // in _tw_rows; zero if it is not there yet
	key, state extent // the state is an encoded merge.Row; empty if the row was never written
	size       uint32 // of the state in _tw_rows, with its padding
	dirty      bool
}

// An extent is a part of a chunk, and the room that it has to grow.
type extent struct{ chunk, from, size, room uint32 }

const rowOverhead = 80 // a cachedRow and its place in the index

func (r *cachedRow) bytes() int { return rowOverhead + int(r.key.room+r.state.room) }

var keySeed = maphash.MakeSeed()

func (g *segment) row(n uint32) *cachedRow { return &g.slabs[n/slabRows][n%slabRows] }

func (g *segment) read(e extent) []byte {
	if e.size == 0 {
		return nil
	}
	return g.chunks[e.chunk][e.from:][:e.size:e.size]
}

// find returns a key's row, or else where in the index it would go.
func (g *segment) find(key string) (_ *cachedRow, free uint64) {
	for h := maphash.String(keySeed, key); ; h++ {
		n, ok := g.index[h]
		if !ok {
			return nil, h
		}
		if r := g.row(n); string(g.read(r.key)) == key {
			return r, 0
		}
	}
}

// add returns a key's row, which it makes from s if there is none.
func (g *segment) add(key string, s storedRow) *cachedRow {
	r, free := g.find(key)
	if r != nil {
		return r
	}
	if g.index == nil {
		g.index = map[uint64]uint32{}
	}
	if g.count%slabRows == 0 {
		g.slabs = append(g.slabs, new([slabRows]cachedRow))
	}
	r, g.index[free] = g.row(g.count), g.count
	g.count, g.bytes = g.count+1, g.bytes+rowOverhead
	r.id, r.size, r.key = s.id, uint32(s.size), g.reserve(len(key), len(key))
	copy(g.read(r.key), key)
	g.set(r, s.state)
	return r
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
		g.chunks, last = append(g.chunks, make([]byte, 0, max(room, chunkBytes))), last+1
	}
	from := len(g.chunks[last])
	g.chunks[last], g.bytes = g.chunks[last][:from+room], g.bytes+room
	return extent{uint32(last), uint32(from), uint32(size), uint32(room)}
}

func (g *segment) all() iter.Seq[*cachedRow] {
	return func(yield func(*cachedRow) bool) {
		for n := uint32(0); n < g.count && yield(g.row(n)); n++ {
		}
	}
}
