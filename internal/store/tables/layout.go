package tables

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A layout is how one table is stored on this replica. It is saved with each
// checkpoint. Number and Slots follow the order of arrival and never change, so
// that no schema change touches the merge state.
type layout struct {
	ID     schema.TableID
	Number uint16
	Slots  [][16]byte // the ids of columns and foreign keys, by slot from merge.FirstSlot on

	Shape sandbox.Shape // what SQLite has now
}

// adopt makes c the current catalog, and the SQLite schema what c describes. It
// must be called between steps.
//
// Adding and renaming rewrite no rows. But a column can be dropped, a concurrent
// schema change can put one in the middle, and a past view has fewer. Such a table
// is made again from the merge state.
func (f *fold) adopt(c *schema.Catalog) {
	if f.catalog != nil && f.catalog.Hash() == c.Hash() {
		return
	}
	f.db.forget()
	f.describe(c)
	for _, l := range f.layouts { // first, as this may free a name
		if t := f.numbered[l.Number]; t == nil {
			f.drop(l)
		} else if f.db.err == nil {
			f.db.ok(l.Shape.Shed(f.db.conn, c, t.Table))
		}
	}
	for _, t := range f.tables {
		if f.db.err == nil {
			f.db.ok(t.layout.Shape.Complete(f.db.conn, c, t.Table, func() { f.refill(t) }))
		}
	}
}

// drop removes a table from SQLite.
func (f *fold) drop(l *layout) {
	if f.db.err == nil {
		f.db.ok(l.Shape.Drop(f.db.conn))
	}
}

// describe sets up f's tables in memory.
func (f *fold) describe(c *schema.Catalog) {
	f.catalog, f.tables = c, nil
	f.numbered, f.bindings = map[uint16]*table{}, map[*schema.Table]*binding{}
	for _, st := range c.Stored() {
		l := f.layoutOf(st.ID)
		if l == nil {
			if len(f.layouts) >= math.MaxUint16 {
				f.db.ok(fmt.Errorf("the schema has more than %d tables", len(f.layouts)))
			}
			l = &layout{ID: st.ID, Number: uint16(len(f.layouts))}
			f.layouts = append(f.layouts, l)
		}
		t := &table{Table: st, layout: l, slots: bind(st, l.slot).slots, hashOrder: columnsByID(st)}
		f.tables, f.numbered[l.Number] = append(f.tables, t), t
	}
	for _, t := range f.tables {
		for i := range t.ForeignKeys {
			declared := &t.ForeignKeys[i]
			parent := f.tables[c.TableByID(declared.Parent).Number]
			fk := &foreignKey{ForeignKey: declared, child: t, parent: parent, slot: t.layout.knownSlot(declared.ID)}
			t.parents, parent.children = append(t.parents, fk), append(parent.children, fk)
		}
	}
	f.strata = nil
	for _, found := range merge.Strata(c) {
		s := &stratum{cyclic: found.Cyclic}
		for _, st := range found.Tables {
			t := f.tableOf(st)
			t.stratum, s.tables = s, append(s.tables, t)
		}
		f.strata = append(f.strata, s)
	}
}

// tableOf finds one of the current catalog's tables. The table of names comes last,
// whatever its number.
func (f *fold) tableOf(t *schema.Table) *table { return f.tables[min(t.Number, len(f.tables)-1)] }

func (f *fold) layoutOf(id schema.TableID) *layout {
	if i := slices.IndexFunc(f.layouts, func(l *layout) bool { return l.ID == id }); i >= 0 {
		return f.layouts[i]
	}
	return nil
}

func columnsByID(t *schema.Table) []int {
	var columns []int
	for _, cell := range t.Cells {
		columns = append(columns, cell.Columns...)
	}
	slices.SortFunc(columns, func(a, b int) int { return bytes.Compare(t.Columns[a].ID[:], t.Columns[b].ID[:]) })
	return columns
}

// refill puts the rows that show into an empty table.
func (f *fold) refill(t *table) {
	f.rows.flush(f.options.CacheBytes)
	from, to := t.layout.appendKey(nil, nil), (&layout{Number: t.layout.Number + 1}).appendKey(nil, nil)
	var key, values []op.Value
	f.db.scan(`SELECT key, state FROM _tw_rows WHERE key >= ? AND key < ?`, func(s *sqlite3.Stmt) {
		if row := f.own.decode(unpad(f.db, s.ColumnRawBlob(1))); row.Shown {
			key = decodeKey(key[:0], s.ColumnRawBlob(0))
			values = t.values(values, key, row)
			t.null(values, row)
			f.db.exec(insertRow{t}, values...)
		}
	}, op.Blob(from), op.Blob(to))
}
