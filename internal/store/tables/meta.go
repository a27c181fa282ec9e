package tables

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// Format changes whenever what is stored does. An older file is rebuilt.
const Format = 29

const createInternals = `
	CREATE TABLE _tw_meta (name TEXT PRIMARY KEY, value BLOB NOT NULL) STRICT;
	CREATE TABLE _tw_sums (number INTEGER PRIMARY KEY, partition TEXT NOT NULL, sum BLOB NOT NULL);
	CREATE TABLE _tw_runs (id INTEGER PRIMARY KEY, summary BLOB NOT NULL);
	CREATE TABLE _tw_history (id INTEGER PRIMARY KEY, data BLOB NOT NULL);
	CREATE TABLE _tw_waiting (
		parent BLOB, plain INTEGER, named INTEGER, child BLOB, PRIMARY KEY (parent, plain, named, child)
	) WITHOUT ROWID;
	CREATE TABLE _tw_resting (support BLOB, child BLOB, PRIMARY KEY (support, child)) WITHOUT ROWID;
	CREATE TABLE _tw_retyped (number INTEGER PRIMARY KEY, key BLOB UNIQUE, partition TEXT);
	CREATE TABLE _tw_causes (cause INTEGER, number INTEGER, PRIMARY KEY (cause, number)) WITHOUT ROWID;
	CREATE TABLE _tw_awaited (id BLOB, number INTEGER, PRIMARY KEY (id, number)) WITHOUT ROWID;`

// A header says what the stored rows are a fold of. It is true only of a flushed
// database, and no other is ever checkpointed or forked for a past view.
type header struct {
	Format    int
	SQLite    string // the version that computed the generated columns and filled the indexes
	Position  Pos
	Digest    []byte // of the log up to Position
	Salt      keySalt
	Layouts   []*layout
	Following ledger.Following
	Withheld  int // the length of settlements.withheld
}

const (
	getMeta literal = `SELECT value FROM _tw_meta WHERE name = ?`
	getSums literal = `SELECT partition, sum FROM _tw_sums ORDER BY number`
	putSum  literal = `INSERT OR REPLACE INTO _tw_sums VALUES (?, ?, ?)`
	putMeta literal = `INSERT INTO _tw_meta VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value`
)

func digest(log *oplog.Reader, p Pos) []byte {
	d := log.Digest(p)
	return d[:]
}

func (f *fold) sqliteVersion() (version string) {
	f.db.each(literal(`SELECT sqlite_version()`), func(s *sqlite3.Stmt) { version = s.ColumnText(0) })
	return version
}

// flush writes to SQLite all that the fold holds only in memory.
func (f *fold) flush() {
	f.rows.flush(f.options.CacheBytes)
	head, err := json.Marshal(header{Format, f.sqliteVersion(), f.position, digest(f.log, f.position), f.rows.salt, f.layouts, f.following, len(f.settlements.withheld)})
	f.db.ok(err)
	f.db.exec(putMeta, op.Text("header"), op.Blob(head))
	f.saveSums()
	f.saveReferenced()
	for _, set := range f.savedSets() {
		encoded, err := set.AppendBinary(nil)
		f.db.ok(err)
		f.db.exec(putMeta, op.Text(set.name), op.Blob(encoded))
	}
}

func (f *fold) saveReferenced() {
	if f.referenced.changed {
		f.db.exec(putMeta, op.Text("referenced"), op.Blob(f.referenced.encode()))
		f.referenced.changed = false
	}
}

// saveSums writes those of the partitions' sums that have changed.
func (f *fold) saveSums() {
	total := f.hash.settle()
	for number, sum := range total {
		if number >= len(f.savedSums) || f.savedSums[number] != sum {
			f.db.exec(putSum, op.Int(int64(number)), op.Text(f.hash.partitions[number]), op.Blob(sumOf(sum)[:]))
		}
	}
	f.savedSums = total
}

func (f *fold) clearHash() {
	f.db.script(`DELETE FROM _tw_sums`)
	f.hash, f.savedSums = rowHash{}, nil
	f.changed.forget()
}

func (f *fold) loadSums() error {
	var total sums
	sound := true
	f.db.each(getSums, func(s *sqlite3.Stmt) {
		sum := new(lthash.Sum)
		sound = sound && copy(sum[:], s.ColumnRawBlob(1)) == lthash.Size && int(f.hash.number(s.ColumnText(0))) == len(total)
		total = append(total, sum)
	})
	if !sound || f.db.err != nil {
		return errors.Join(fmt.Errorf("%w: the rows' hash does not decode", ErrDamaged), f.db.err)
	}
	f.hash.total, f.savedSums = func() sums { return total }, total
	return nil
}

type savedSet struct {
	name string
	*bitmap.Set
}

func (f *fold) savedSets() []savedSet {
	sets := []savedSet{
		{"cancelled", &f.cancelled}, {"idle", &f.settlements.idle}, {"returned", &f.settlements.returned},
		{"purging", &f.purges.all}, {"unreviewed", &f.purges.unreviewed},
	}
	for slot := range f.settlements.withheld {
		sets = append(sets, savedSet{fmt.Sprint("withheld ", slot), &f.settlements.withheld[slot]})
	}
	return sets
}

// errStale means that what is stored is sound, but of no use.
var errStale = errors.New("the tables were made from another log, or by another version")

// load is the inverse of flush, but for the rows: see rowCache.open. In an empty database it starts from nothing.
func (f *fold) load(log *oplog.Reader) error {
	f.log, f.purges.vain = log, map[Pos]places{}
	empty := true
	f.db.each(literal(`SELECT 1 FROM sqlite_schema LIMIT 1`), func(*sqlite3.Stmt) { empty = false })
	if empty && f.db.err == nil {
		rand.Read(f.rows.salt[:])
		f.referenced.salt = f.rows.salt
		f.db.script(createInternals + createAuthority + createConflictIndexes + createPurges)
		return f.db.err
	}
	meta := func(name string) []byte { return f.db.blob(nil, getMeta, op.Text(name)) }
	head := meta("header")
	if f.db.err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, f.db.err)
	}
	var h header
	if json.Unmarshal(head, &h) != nil || h.Format != Format || h.SQLite != f.sqliteVersion() ||
		h.Position > log.Len() || !bytes.Equal(h.Digest, digest(log, h.Position)) {
		return errStale
	}
	f.settlements.withheld = make([]bitmap.Set, h.Withheld)
	for _, set := range f.savedSets() {
		var err error
		*set.Set, err = bitmap.Decode(meta(set.name), log.Len())
		if err != nil {
			return fmt.Errorf("%w: the set of %s operations: %w", ErrDamaged, set.name, err)
		}
	}
	f.position, f.rows.salt, f.layouts = h.Position, h.Salt, h.Layouts
	f.referenced.salt, f.following = h.Salt, h.Following
	f.referenced.decode(meta("referenced"))
	f.hasResting = exists(f.db, anyResting)
	f.purges.load(f.db)
	f.loadAwaits()
	return f.loadSums()
}
