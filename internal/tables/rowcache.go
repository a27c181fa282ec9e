package tables

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/merge"
	"tidewatch.example/tidewatch/internal/op"
)

// Rows' states lie in the order of their first write, and _tw_keys finds them.
// New rows then fill one page between them, and only the small index entry goes
// to a random place.
const (
	getRow    literal = `SELECT id, state FROM _tw_keys JOIN _tw_rows USING (id) WHERE key = ?`
	addKey    literal = `INSERT INTO _tw_keys VALUES (?, ?)`
	addRow    literal = `INSERT INTO _tw_rows (state) VALUES (?)`
	changeRow literal = `UPDATE _tw_rows SET state = ? WHERE id = ?`
)

// A rowCache is a write-back cache of _tw_rows, so that a hot row's merge state
// reaches SQLite once a checkpoint and not once a write.
//
// It has two generations. A row that is used moves to the young one; when that
// is full, the old one is written out, in order, and dropped.
type rowCache struct {
	db         *db
	young, old generation
	dirty      int // bytes
	drops      int // how many generations have been dropped, ever
}

type generation struct {
	rows  map[string]*cachedRow
	bytes int
}

type cachedRow struct {
	key   string
	id    int64  // in _tw_rows; zero if it is not there yet
	state []byte // an encoded merge.Row; empty if the row was never written
	dirty bool
}

func (r *cachedRow) bytes() int {
	const overhead = 100 // the struct and its place in the map
	return overhead + len(r.key) + cap(r.state)
}

// find returns a row if it is cached. It may be passed to put until the next trim.
func (c *rowCache) find(key string) *cachedRow {
	if r := c.young.rows[key]; r != nil {
		return r
	}
	r := c.old.rows[key]
	if r != nil {
		delete(c.old.rows, key)
		c.old.bytes -= r.bytes()
		c.add(r)
	}
	return r
}

// add caches a row that find lacked.
func (c *rowCache) add(r *cachedRow) {
	if c.young.rows == nil {
		c.young.rows = map[string]*cachedRow{}
	}
	c.young.rows[r.key] = r
	c.young.bytes += r.bytes()
}

func (c *rowCache) get(key string) *cachedRow {
	r := c.find(key)
	if r == nil {
		r = loadRow(c.db, key)
		c.add(r)
	}
	return r
}

// peek reads a row's state and leaves the cache as it is.
func (c *rowCache) peek(key string) []byte {
	if r := c.young.rows[key]; r != nil {
		return r.state
	}
	if r := c.old.rows[key]; r != nil {
		return r.state
	}
	return loadRow(c.db, key).state
}

func loadRow(d *db, key string) *cachedRow {
	r := &cachedRow{key: key}
	d.each(getRow, func(s *sqlite3.Stmt) { r.id, r.state = s.ColumnInt64(0), s.ColumnBlob(1, nil) }, blobOf(key))
	return r
}

func (c *rowCache) put(r *cachedRow, state []byte) {
	if r.dirty {
		c.dirty -= r.bytes()
	}
	c.young.bytes -= r.bytes()
	r.state, r.dirty = append(r.state[:0], state...), true
	c.young.bytes += r.bytes()
	c.dirty += r.bytes()
}

// trim starts a new generation if the young one has more than most bytes.
func (c *rowCache) trim(most int) {
	if c.young.bytes > most {
		c.write(c.old)
		clear(c.old.rows)
		c.young, c.old = generation{rows: c.old.rows}, c.young
		c.drops++
	}
}

// flush writes every changed row, and drops the old generation if a burst of
// work has left it with more than most bytes.
func (c *rowCache) flush(most int) {
	c.write(c.young, c.old)
	if c.old.bytes > most {
		c.old = generation{}
		c.drops++
	}
}

func (c *rowCache) write(generations ...generation) {
	var rows []*cachedRow
	for _, g := range generations {
		for _, r := range g.rows {
			if r.dirty {
				rows = append(rows, r)
			}
		}
	}
	slices.SortFunc(rows, func(a, b *cachedRow) int {
		if a.id != b.id {
			return cmp.Compare(a.id, b.id)
		}
		return strings.Compare(a.key, b.key)
	})
	for _, r := range rows {
		c.save(r)
	}
}

func (c *rowCache) save(r *cachedRow) {
	if r.id != 0 {
		c.db.exec(changeRow, op.Blob(r.state), op.Int(r.id))
	} else {
		c.db.exec(addRow, op.Blob(r.state))
		r.id = c.db.conn.LastInsertRowID()
		c.db.exec(addKey, blobOf(r.key), op.Int(r.id))
	}
	r.dirty = false
	c.dirty -= r.bytes()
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
	a.db.exec(putChunk, op.Blob(data))
	return merge.Chunk(a.db.conn.LastInsertRowID()), a.db.err
}

func (a *archive) Get(c merge.Chunk) ([]byte, error) {
	if a.buf = a.db.blob(a.buf[:0], getChunk, op.Int(int64(c))); len(a.buf) == 0 {
		a.db.ok(fmt.Errorf("%w: history chunk %d is missing", ErrDamaged, c))
	}
	return a.buf, a.db.err
}
