package tables

import (
	"bytes"
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/store/lsm"
)

// A rowCache is a write-back cache of the rows' merge states, so that a hot row's reaches
// the tree once a checkpoint and not once a write.
//
// It has two segments. A row that is used is copied to the young one. When that
// is full, the old one is written out and dropped.
type rowCache struct {
	db         *db
	salt       keySalt
	tree       *lsm.Tree
	young, old segment
	early      float64 // the part of its room that the young segment will leave unused

	// While notesDrops is set, dropped has the keys of all segments that are dropped. It is nil until there is one.
	notesDrops bool
	dropped    *keyFilter

	// These hold the rows that writeAhead and writeSome have yet to write. Each is nil until it is first needed.
	leaving, flushing *writeQueue
	entries           []lsm.Entry // scratch space
}

// open empties the cache, and puts it in front of the states that an index describes.
func (c *rowCache) open(index lsm.Index, o Options) {
	tree := lsm.NewTree(stateStorage{c.db}, index, lsm.Options{BlockBytes: o.BlockBytes, ShardBytes: o.ShardBytes})
	*c = rowCache{db: c.db, salt: c.salt, tree: tree}
}

// find returns a row if it is cached. It may be passed to put until the next
// trim, and its state may be read on any goroutine until then.
func (c *rowCache) find(key string) (_ *cachedRow, state []byte) {
	r := c.young.find(key)
	if r == nil {
		old := c.old.find(key)
		if old == nil {
			return nil, nil
		}
		r = c.young.add(key, old.hash, c.old.read(old.state))
		r.frees, r.dirty, old.dirty = old.frees, old.dirty, false
	}
	return r, c.young.read(r.state)
}

// get reads a row's state, and caches it.
func (c *rowCache) get(key string) (*cachedRow, []byte) {
	r, _ := c.find(key)
	if r == nil {
		hash, state := c.load(c.db, c.tree.Index(), key)
		r = c.young.add(key, hash, state)
	}
	return r, c.young.read(r.state)
}

// peek reads a row's state and leaves the cache as it is.
func (c *rowCache) peek(key string) []byte {
	for _, g := range []*segment{&c.young, &c.old} {
		if r := g.find(key); r != nil {
			return g.read(r.state)
		}
	}
	_, state := c.load(c.db, c.tree.Index(), key)
	return bytes.Clone(state)
}

// copyOf is peek for a caller that keeps the state.
func (c *rowCache) copyOf(key string) []byte {
	if c.young.find(key) != nil || c.old.find(key) != nil {
		return bytes.Clone(c.peek(key))
	}
	return c.peek(key)
}

// load reads a row's state from d, which index must describe. The state is good until the next load from d, and is
// empty if the row was never written. Load is safe on several goroutines.
func (c *rowCache) load(d *db, index lsm.Index, key string) (lsm.Hash, []byte) {
	hash := c.salt.hash([]byte(key))
	state, err := index.Get(stateStorage{d}, &d.block, hash, key)
	d.ok(asDamage(err))
	return hash, state
}

func (c *rowCache) put(r *cachedRow, state []byte) {
	const large = 256 // Smaller losses are made up by growth, as when history is archived.
	if lost := int(r.state.size) - len(state); lost > large {
		r.frees = max(r.frees, uint32(lost))
	}
	c.young.set(r, state)
	r.dirty = true
}

// trim starts a new segment if the young one is full. It may hold up to most bytes.
// How many is random, since replicas hold the same rows, and should not all write at once.
func (c *rowCache) trim(most int) {
	if float64(c.young.bytes) <= (1-c.early)*float64(most) {
		return
	}
	c.writeAll(&c.old)
	c.noteDrop()
	c.young, c.old = c.old.emptied(), c.young
	c.early = rand.Float64() / 4
}

// noteDrop precedes the dropping of the old segment.
func (c *rowCache) noteDrop() {
	if !c.notesDrops {
		return
	}
	if c.dropped == nil {
		c.dropped = new(keyFilter)
	}
	c.dropped.addKeysOf(&c.old)
}

// writeAhead writes a part of the old segment once the young one is half full, so that
// little is left for trim to write at once. By then, the rows that are still in use
// have moved on. It should have written all when the young one is three quarters full.
func (c *rowCache) writeAhead(most int) {
	due := 4*float64(c.young.bytes)/float64(most) - 2
	if due <= 0 {
		return
	}
	if c.leaving == nil {
		c.leaving = newWriteQueue(&c.old)
	}
	if n := int(min(due, 1)*float64(len(c.leaving.rows))) - c.leaving.done; n > 0 {
		c.write(c.leaving, n)
	}
}

// flush writes every changed row, and drops the old segment if a burst of
// work has left it with more than most bytes.
func (c *rowCache) flush(most int) {
	c.writeAll(&c.young, &c.old)
	if c.old.bytes > most {
		c.noteDrop()
		c.old = segment{}
	}
}

// writeSome writes about n of the rows that were dirty when it was first called, and
// reports whether any are left. Once none are, or after a flush or a trim, it starts again.
func (c *rowCache) writeSome(n int) (more bool) {
	if c.flushing == nil {
		c.flushing = newWriteQueue(&c.young, &c.old)
	}
	c.write(c.flushing, n)
	if c.flushing.left() == 0 {
		c.flushing = nil
	}
	return c.flushing != nil
}

func (c *rowCache) writeAll(segments ...*segment) {
	c.leaving, c.flushing = nil, nil
	q := newWriteQueue(segments...)
	c.write(q, q.left())
}

// write takes at least n rows from a queue, or all that it has. It takes whole shards of the tree.
func (c *rowCache) write(q *writeQueue, n int) {
	for goal := q.done + min(n, q.left()); q.done < goal && c.db.err == nil; {
		end := c.tree.Index().ShardEnd(q.rows[q.done].hash)
		entries := c.entries[:0]
		for ; q.left() > 0 && q.rows[q.done].hash <= end; q.done++ {
			r := q.rows[q.done]
			if r.dirty { // or else it has been written, or has moved to the young segment
				entries = append(withRoom(entries, 1), lsm.Entry{Hash: r.hash, Key: r.in.read(r.key), Value: r.in.read(r.state), Frees: int(r.frees)})
				r.dirty, r.frees = false, 0
			}
		}
		c.db.ok(asDamage(c.tree.Put(entries)))
		clear(entries) // They would keep the chunks of a dropped segment.
		c.entries = entries
	}
	c.entries = recycle(c.entries)
}

// A writeQueue is dirty rows in the order of the tree. It is good until the cache drops a segment.
type writeQueue struct {
	rows []queuedRow
	done int // how many of them have been taken
}

type queuedRow struct {
	*cachedRow
	in   *segment
	hash lsm.Hash // the row's, which is here so that sorting need not follow the pointer
}

func newWriteQueue(segments ...*segment) *writeQueue {
	var rows []queuedRow
	for _, g := range segments {
		rows = slices.Grow(rows, int(g.count))
		for r := range g.all() {
			if r.dirty {
				rows = append(rows, queuedRow{r, g, r.hash})
			}
		}
	}
	slices.SortFunc(rows, func(a, b queuedRow) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return bytes.Compare(a.in.read(a.key), b.in.read(b.key))
	})
	return &writeQueue{rows: rows}
}

func (q *writeQueue) left() int { return len(q.rows) - q.done }

// eachShard flushes, and then visits every row that has a state, one shard of the tree at a
// time. Visit may change rows that exist, and may or may not be shown those changes later.
func (c *rowCache) eachShard(cacheBytes int, visit func([]lsm.Entry)) {
	c.flush(cacheBytes)
	for from := int64(0); from <= math.MaxUint32; {
		index := c.tree.Index()
		entries, err := index.Scan(stateStorage{c.db}, lsm.Hash(from))
		if !c.db.ok(asDamage(err)) {
			return
		}
		visit(entries)
		from = int64(index.ShardEnd(lsm.Hash(from))) + 1
	}
}
