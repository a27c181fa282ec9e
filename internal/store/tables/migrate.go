package tables

import (
	"encoding/binary"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/lsm"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A direction says whether a catalog follows the current one, or is a past view's.
type direction bool

const (
	forwards  direction = false
	backwards direction = true
)

// adopt makes c the current catalog, and the SQLite schema what c describes. It must be
// called between steps. Before going backwards, cancel the operations that c has not seen.
//
// Adding and renaming rewrite no rows, and a table that loses a column is copied. But a concurrent schema
// change can put a column in the middle, and a past view may have one back. Such a table is
// filled again from the merge state, which keeps all that was ever written. If a table's
// foreign keys, UNIQUE constraints or filters differ, so may the rows that show, there and below: see also reviewed.go.
func (f *fold) adopt(c *schema.Catalog, d direction) {
	if f.catalog != nil && f.catalog.Hash() == c.Hash() {
		return
	}
	if f.standIn != nil {
		f.improvise(c)
		return
	}
	f.db.forget()
	m, former := f.planMigration(c, d), f.tables
	f.spareRows(&m, c, d)
	f.describe(c)
	for _, t := range f.tables {
		if m.rejudged[t.layout] {
			m.addDescendants(t)
		}
	}
	for _, t := range former {
		f.unhash(t, m, d)
	}
	f.db.do(sandbox.DropDerived)
	for _, l := range f.layouts { // first, as this may free a name
		if t := f.numbered[l.Number]; t == nil || m.refilled[l] || m.rejudged[l] || l.Shape.LacksIndexOf(t.Table) && f.isTooLongToSort(l) {
			f.drop(l)
		} else {
			f.db.do(func(conn *sqlite3.Conn) error { return l.Shape.Shed(conn, t.Table) })
		}
		l.Columns, l.Constraints = nil, nil
	}
	f.eachStoredRow(m.rejudged, f.unshow)
	for _, t := range f.tables {
		f.complete(t)
		t.layout.Columns, t.layout.Constraints = columnIDs(t.Table), constraintIDs(t.Table)
	}
	f.createDerived()
	if len(f.refused) > 0 {
		f.settle()
	}
	// After a restart, nothing says how the rows were hashed before.
	rehashesAll := former == nil && (m.rehash || len(m.rejudged) > 0)
	if rehashesAll {
		f.clearHash()
	}
	for _, t := range f.tables {
		if rehashesAll || m.refilled[t.layout] {
			f.hash.noteTable(f.db, t)
		}
	}
	f.eachStoredRow(m.rejudged, f.rejudge)
	for _, t := range f.tables {
		if filters, isReviewed := m.reviewed[t.layout]; isReviewed && !m.rejudged[t.layout] {
			f.review(t, filters)
		}
	}
}

// unhash takes out of the hash what a migration takes out of one of the former catalog's tables, which SQLite still has.
func (f *fold) unhash(former *table, m migration, d direction) {
	l, next, kept := former.layout, f.numbered[former.layout.Number], *former
	if !l.Written {
		return
	}
	losesRows := next == nil || m.rejudged[l] || m.refilled[l]
	if !losesRows {
		isLost := func(c int) bool { return next.ColumnByID(former.Columns[c].ID) < 0 }
		kept.hashOrder = slices.DeleteFunc(slices.Clone(former.hashOrder), isLost)
		if d == backwards || len(kept.hashOrder) == len(former.hashOrder) { // In the past, nothing has been written to a later column.
			return
		}
	}
	f.changed.forget()
	former.eachRow(f.db, func(partition string, values []op.Value) {
		was := former.element(values, &f.buf)
		if losesRows {
			f.hash.note(partition, was, false)
		} else if is := kept.element(values, &f.buf); is != was {
			f.hash.note(partition, was, false)
			f.hash.note(partition, is, true)
		}
	})
}

// isTooLongToSort reports whether a stored table has so many long values that SQLite might run out of memory in indexing it.
// Its sorter keeps one whole value for each megabyte that it sorts.
func (f *fold) isTooLongToSort(l *layout) bool {
	var long int
	f.db.scan("SELECT * FROM "+sandbox.Quote(l.Shape.Name), func(row *sqlite3.Stmt) {
		for i := range row.ColumnCount() {
			if kind := row.ColumnType(i); (kind == sqlite3.TEXT || kind == sqlite3.BLOB) && len(row.ColumnRawBlob(i)) > 4*limit.KeyBytes {
				long += len(row.ColumnRawBlob(i))
			}
		}
	})
	return long > limit.SortedLongBytes
}

// complete gives SQLite what it lacks of a table, with its rows.
func (f *fold) complete(t *table) {
	f.db.do(func(conn *sqlite3.Conn) error { return t.layout.Shape.Complete(conn, t.Table, func() { f.refill(t) }) })
}

// createDerived finishes a change of SQLite's schema.
func (f *fold) createDerived() {
	f.db.do(func(conn *sqlite3.Conn) error { return sandbox.CreateDerived(conn, f.catalog) })
	f.storeStatistics()
	if f.standIn != nil {
		f.describeUnready()
	}
}

// rejudge decides afresh whether some rows show.
func (f *fold) rejudge(keys []string) {
	for _, key := range keys {
		f.revisit(touch{key: key, recheck: true, reconsider: true})
	}
	f.settle()
}

// A migration is what a change of catalog takes, beyond changing SQLite's schema.
type migration struct {
	refilled map[*layout]bool // a column has come back
	rejudged map[*layout]bool // other rows may show
	rehash   bool             // the hash has values that it should not, or lacks some
	// reviewed has the tables of which only a few rows may show or hide, with their new filters. See spareRows.
	reviewed map[*layout][]schema.Filter
}

func (f *fold) planMigration(c *schema.Catalog, d direction) migration {
	m := migration{refilled: map[*layout]bool{}, rejudged: map[*layout]bool{}}
	grounds := c.Grounds()
	for _, l := range f.layouts {
		t := c.TableByID(l.ID)
		wasThere := l.Columns != nil
		switch {
		case !l.Written:
		case t == nil:
			m.rehash = m.rehash || wasThere && d == forwards
		case !wasThere || !l.judgesAlike(t) || f.differsInGrounds(l, grounds):
			m.rejudged[l] = true
		default:
			m.compareColumns(l, t, d)
		}
	}
	return m
}

// compareColumns notes what it takes to give the rows that show the columns of the next catalog's table.
func (m *migration) compareColumns(l *layout, t *schema.Table, d direction) {
	columns := columnIDs(t)
	isLost := func(id [16]byte) bool { return !slices.Contains(columns, id) }
	isBack := func(id [16]byte) bool { return !slices.Contains(l.Columns, id) && slices.Contains(l.Slots, id) }
	m.refilled[l] = slices.ContainsFunc(columns, isBack)
	m.rehash = m.rehash || m.refilled[l] || d == forwards && slices.ContainsFunc(l.Columns, isLost)
}

// judgesAlike reports whether a table's constraints in the next catalog treat the stored rows as they have been treated.
// A foreign key with a new column that starts as NULL points at nothing yet.
func (l *layout) judgesAlike(next *schema.Table) bool {
	keys := slices.DeleteFunc(slices.Clone(next.ForeignKeys), func(fk schema.ForeignKey) bool { return l.isUnset(next.Columns[fk.Columns[0]]) })
	return slices.Equal(l.Constraints, constraintIDsWith(next, keys))
}

// isUnset reports whether a column is new, and NULL in every stored row.
func (l *layout) isUnset(c *schema.Column) bool {
	return c.Cell >= 0 && !slices.Contains(l.Slots, [16]byte(c.ID)) && c.Default.Type() == op.TypeNull
}

// differsInGrounds reports whether the ground of one of a table's partings comes or goes, given those of the next catalog.
func (f *fold) differsInGrounds(parted *layout, next map[op.Ground]bool) bool {
	return slices.ContainsFunc(parted.Grounds, func(ground op.Ground) bool {
		has := func(l *layout) bool {
			return slices.ContainsFunc(l.Constraints, func(id [16]byte) bool { return op.GroundOf(id) == ground })
		}
		return next[ground] != slices.ContainsFunc(f.layouts, has)
	})
}

// addDescendants adds the tables whose rows depend on t's.
func (m *migration) addDescendants(t *table) {
	for _, fk := range t.children {
		if l := fk.child.layout; l.Written && !m.rejudged[l] {
			m.rejudged[l] = true
			m.addDescendants(fk.child)
		}
	}
}

func columnIDs(t *schema.Table) (ids [][16]byte) {
	for _, c := range t.Columns {
		ids = append(ids, c.ID)
	}
	return ids
}

// constraintIDs identifies what decides which of a table's rows show. A foreign key's own id is not
// enough: concurrent versions can bind a pending key differently, and the one that sorts first holds.
func constraintIDs(t *schema.Table) [][16]byte { return constraintIDsWith(t, t.ForeignKeys) }

func constraintIDsWith(t *schema.Table, foreignKeys []schema.ForeignKey) (ids [][16]byte) {
	for _, fk := range foreignKeys {
		ids = appendKeyIDs(ids, t, fk)
	}
	for _, u := range t.Uniques {
		ids = append(ids, u.ID)
	}
	for _, filter := range t.Filters {
		if ids = append(ids, filter.ID); t.HasBonds() {
			ids = append(ids, [16]byte(binary.BigEndian.AppendUint64(make([]byte, 0, 16), uint64(filter.Ground))[:16]))
		}
	}
	return ids
}

func appendKeyIDs(ids [][16]byte, t *schema.Table, fk schema.ForeignKey) [][16]byte {
	ids = append(ids, fk.ID, fk.Parent)
	for _, n := range fk.Columns {
		ids = append(ids, t.Columns[n].ID)
	}
	return ids
}

// drop removes a table from SQLite.
func (f *fold) drop(l *layout) { f.db.do(l.Shape.Drop) }

// eachStoredRow visits the keys of every row that some tables have ever had, a batch at
// a time. It reads the keys of all other tables too.
func (f *fold) eachStoredRow(tables map[*layout]bool, visit func(keys []string)) {
	if len(tables) == 0 {
		return
	}
	f.rows.eachShard(f.options.CacheBytes, func(rows []lsm.Entry) {
		var keys []string
		for _, row := range rows {
			number := tableNumber(row.Key)
			if int(number) < len(f.layouts) && tables[f.layouts[number]] {
				keys = append(keys, string(row.Key))
			}
		}
		visit(keys)
	})
}

// unshow records that rows are not in their table.
func (f *fold) unshow(keys []string) {
	for _, key := range keys {
		cached, state := f.rows.get(key)
		if row := f.own.decode(state); row.Shown {
			row.Shown = false
			f.rows.put(cached, row.Append(nil))
		}
		f.rows.trim(f.options.CacheBytes)
	}
}

// refill puts the rows that show into an empty table.
func (f *fold) refill(t *table) {
	if !t.layout.Written {
		return
	}
	var values []op.Value
	f.scanRows(t, func(key []op.Value, row *merge.Row) {
		if row.Shown && !f.hides(t, key) {
			values = t.values(values, key, row)
			t.null(values, row)
			f.insert(t, values)
		}
	})
}

// scanRows visits every row that a table has ever had. It reads those of all other tables too.
func (f *fold) scanRows(t *table, visit func(key []op.Value, row *merge.Row)) {
	var key []op.Value
	f.rows.eachShard(f.options.CacheBytes, func(rows []lsm.Entry) {
		for _, row := range rows {
			if tableNumber(row.Key) == t.layout.Number {
				key = decodeKey(key[:0], row.Key)
				visit(key, f.own.decode(row.Value))
			}
		}
	})
}
