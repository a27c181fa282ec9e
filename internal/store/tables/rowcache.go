package tables

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Rows' states lie in _tw_rows in the order of their first write, so new rows fill one
// page between them. _tw_keys finds them by a hash of the key. It takes 20 bytes a row
// however long the keys are, and so has few interior pages. Keys that collide take the
// next free hash.
const (
	getRow    literal = `SELECT id, key, state FROM _tw_keys JOIN _tw_rows USING (id) WHERE hash = ?`
	addKey    literal = `INSERT OR IGNORE INTO _tw_keys VALUES (?, ?)`
	addRow    literal = `INSERT INTO _tw_rows (key, state) VALUES (?, ?)`
	changeRow literal = `UPDATE _tw_rows SET state = ? WHERE id = ?`
)

// A keySalt is a secret of one file, so that no peer can make keys collide.
type keySalt [16]byte

func (s *keySalt) hash(key []byte) int64 {
	sum := sha256.Sum256(append(append(make([]byte, 0, 256), s[:]...), key...))
	return int64(binary.LittleEndian.Uint64(sum[:]) >> 8) // which SQLite stores in 8 bytes
}

// A stored state has its length in front, and spare room behind. Each write makes a state
// a little longer, and SQLite changes a record in place only if its size stays the same.
const roomStep = 64

func appendPadded(b, state []byte, least int) []byte {
	b = codec.AppendBytes(b, state)
	size := max(len(b)+roomStep-1, min(least, 4*len(b))) / roomStep * roomStep
	return append(b, make([]byte, size-len(b))...)
}

// unpad's result aliases stored.
func unpad(d *db, stored []byte) []byte {
	r := codec.NewReader(stored)
	state := r.Take(r.Count(len(stored), 1, "the length of a row's state"))
	d.ok(asDamage(r.Err()))
	return state
}

// A rowCache is a write-back cache of _tw_rows, so that a hot row's merge state
// reaches SQLite once a checkpoint and not once a write.
//
// It has two segments. A row that is used is copied to the young one; when that
// is full, the old one is written out, in order, and dropped.
type rowCache struct {
	db         *db
	salt       keySalt
	buf        []byte
	young, old segment
	dirty      int // bytes
	drops      int // how many segments have been dropped, ever

	early  float64 // the part of its room that the young segment will leave unused
	tidied uint32  // how many of the old segment's rows tidy has looked at

	queue []placedRow // what writeSome has yet to write
}

// A storedRow is a row of _tw_rows, or nothing if it was never written.
type storedRow struct {
	id    int64
	size  int // with its padding
	state []byte
}

// find returns a row if it is cached. It may be passed to put until the next
// trim, and its state may be read on any goroutine until then.
func (c *rowCache) find(key string) (*cachedRow, storedRow) {
	r, _ := c.young.find(key)
	if r == nil {
		old, _ := c.old.find(key)
		if old == nil {
			return nil, storedRow{}
		}
		r = c.young.add(key, storedRow{old.id, int(old.size), c.old.read(old.state)})
		if old.dirty {
			c.dirty += r.bytes() - old.bytes()
			r.dirty, old.dirty = true, false
		}
	}
	return r, storedRow{r.id, int(r.size), c.young.read(r.state)}
}

// add caches a row that find lacked.
func (c *rowCache) add(key string, s storedRow) *cachedRow { return c.young.add(key, s) }

// get reads a row's state, and caches it.
func (c *rowCache) get(key string) (*cachedRow, []byte) {
	r, s := c.find(key)
	if r == nil {
		s = c.load(c.db, key, nil)
		r = c.add(key, s)
	}
	return r, s.state
}

// peek reads a row's state and leaves the cache as it is.
func (c *rowCache) peek(key string) []byte {
	for _, g := range []*segment{&c.young, &c.old} {
		if r, _ := g.find(key); r != nil {
			return g.read(r.state)
		}
	}
	return c.load(c.db, key, nil).state
}

// load reads a row from d, and overwrites buf. It is safe on several goroutines.
func (c *rowCache) load(d *db, key string, buf []byte) storedRow {
	r := storedRow{state: buf[:0]}
	for hash, collides := c.salt.hash([]byte(key)), true; collides; hash++ {
		collides = false
		d.each(getRow, func(s *sqlite3.Stmt) {
			collides = string(s.ColumnRawBlob(1)) != key
			if !collides {
				stored := s.ColumnRawBlob(2)
				r = storedRow{s.ColumnInt64(0), len(stored), append(r.state, unpad(d, stored)...)}
			}
		}, op.Int(hash))
	}
	return r
}

func (c *rowCache) put(r *cachedRow, state []byte) {
	if r.dirty {
		c.dirty -= r.bytes()
	}
	c.young.set(r, state)
	r.dirty, c.dirty = true, c.dirty+r.bytes()
}

// trim starts a new segment if the young one is full. It may hold up to most bytes.
// How many is random, since replicas hold the same rows, and should not all write at once.
func (c *rowCache) trim(most int) {
	if float64(c.young.bytes) > (1-c.early)*float64(most) {
		c.write(&c.old)
		clear(c.old.index)
		c.young, c.old = segment{index: c.old.index}, c.young
		c.drops++
		c.early, c.tidied = rand.Float64()/4, 0
	}
}

// tidy writes a part of the old segment once the young one is half full, so that
// little is left for trim to write at once. By then, the rows that are still in use
// have moved on.
func (c *rowCache) tidy(most int) {
	due := (4*float64(c.young.bytes)/float64(most) - 2) * float64(c.old.count)
	for ; c.tidied < c.old.count && float64(c.tidied) < due; c.tidied++ {
		if r := c.old.row(c.tidied); r.dirty {
			c.save(&c.old, r)
		}
	}
}

// flush writes every changed row, and drops the old segment if a burst of
// work has left it with more than most bytes.
func (c *rowCache) flush(most int) {
	c.write(&c.young, &c.old)
	if c.old.bytes > most {
		c.old = segment{}
		c.drops++
	}
}

func (c *rowCache) write(segments ...*segment) {
	c.queue = nil
	for _, r := range dirtyRows(segments...) {
		c.save(r.in, r.cachedRow)
	}
}

// writeSome writes up to n of the rows that were dirty when it was first called, and
// reports whether any are left. Once none are, or after any other write, it starts again.
func (c *rowCache) writeSome(n int) (more bool) {
	if c.queue == nil {
		c.queue = dirtyRows(&c.young, &c.old)
	}
	n = min(n, len(c.queue))
	for _, r := range c.queue[:n] {
		if r.dirty { // or else it has been saved, or has moved to the young segment
			c.save(r.in, r.cachedRow)
		}
	}
	c.queue = c.queue[n:]
	if len(c.queue) == 0 {
		c.queue = nil
	}
	return c.queue != nil
}

// A placedRow is good until the cache drops a segment.
type placedRow struct {
	*cachedRow
	in *segment
}

// dirtyRows lists them in the order that suits SQLite.
func dirtyRows(segments ...*segment) (rows []placedRow) {
	for _, g := range segments {
		for r := range g.all() {
			if r.dirty {
				rows = append(rows, placedRow{r, g})
			}
		}
	}
	slices.SortFunc(rows, func(a, b placedRow) int {
		if a.id != b.id {
			return cmp.Compare(a.id, b.id)
		}
		return bytes.Compare(a.in.read(a.key), b.in.read(b.key))
	})
	return rows
}

func (c *rowCache) save(g *segment, r *cachedRow) {
	c.buf = appendPadded(c.buf[:0], g.read(r.state), int(r.size))
	r.size = uint32(len(c.buf))
	if r.id != 0 {
		c.db.execBlobs(changeRow, r.id, c.buf)
	} else {
		r.id = c.insert(g.read(r.key), c.buf)
	}
	r.dirty = false
	c.dirty -= r.bytes()
}

func (c *rowCache) insert(key, state []byte) (id int64) {
	c.db.execBlobs(addRow, 0, key, state)
	id = c.db.conn.LastInsertRowID()
	for hash := c.salt.hash(key); c.db.err == nil; hash++ {
		c.db.exec(addKey, op.Int(hash), op.Int(id))
		if c.db.conn.Changes() > 0 {
			break
		}
	}
	return id
}

const (
	getChunk literal = `SELECT data FROM _tw_history WHERE id = ?`
	putChunk literal = `INSERT INTO _tw_history (data) VALUES (?)`
)

// An archive is _tw_history as a merge.Archive. Chunks of all rows go to its
// end, so they fill each page and dirty few.
type archive struct {
	db  *db
	buf []byte
}

func (a *archive) Put(data []byte) (merge.Chunk, error) {
	a.db.execBlobs(putChunk, 0, data)
	return merge.Chunk(a.db.conn.LastInsertRowID()), a.db.err
}

func (a *archive) Get(c merge.Chunk) ([]byte, error) {
	a.buf = a.db.blob(a.buf[:0], getChunk, op.Int(int64(c)))
	if len(a.buf) == 0 {
		a.db.ok(fmt.Errorf("%w: history chunk %d is missing", ErrDamaged, c))
	}
	return a.buf, a.db.err
}
