package tables

import (
	"bytes"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A layout is how one table is stored on this replica. It is saved with each
// checkpoint. Number and Slots follow the order of arrival and never change, so
// that no schema change touches the merge state.
type layout struct {
	ID      schema.TableID
	Number  uint16
	Slots   [][16]byte  // the ids of columns and foreign keys, by slot from merge.FirstSlot on
	Written bool        // some operation has written to it
	Grounds []op.Ground `json:",omitempty"` // those of its partings, live or not

	// These are of the catalog that the rows are shown under, and nil if that lacks the table.
	Columns, Constraints [][16]byte
	Shape                sandbox.Shape // what SQLite has
}

// describe sets up f's tables in memory.
func (f *fold) describe(c *schema.Catalog) {
	f.catalog, f.tables, f.parents = c, nil, map[schema.TableID]*table{}
	f.grounds = c.Grounds()
	f.parted.isDue = slices.ContainsFunc(f.layouts, f.hasLostGround)
	f.numbered, f.bindings = map[uint16]*table{}, map[*schema.Table]*binding{}
	for _, st := range c.Stored() {
		l := f.layoutFor(st.ID)
		t := &table{Table: st, layout: l, slots: bind(st, l.slot).slots, hashOrder: columnsByID(st), dropped: f.standIn.closes(st.ID)}
		f.tables, f.numbered[l.Number] = append(f.tables, t), t
	}
	for _, t := range f.tables {
		for i := range t.ForeignKeys {
			declared := &t.ForeignKeys[i]
			parent := f.tables[c.TableByID(declared.Parent).Number]
			fk := &foreignKey{ForeignKey: declared, child: t, parent: parent, slot: t.layout.knownSlot(declared.ID)}
			t.parents, parent.children = append(t.parents, fk), append(parent.children, fk)
			f.parents[parent.ID] = parent
		}
		t.describeUniques()
		for _, filter := range t.Filters {
			t.noteHiding(filter.Columns)
		}
		t.constrained = slices.DeleteFunc(slices.Clone(t.hashOrder), func(c int) bool { return !t.CanHideItself(c) })
	}
	f.strata, f.dropped = nil, map[schema.TableID]*table{}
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

// droppedTable stands for one that an operation writes to and the current catalog
// lacks. Its rows are merged all the same, since a past view may show them.
func (f *fold) droppedTable(own *schema.Table) *table {
	if f.dropped[own.ID] == nil {
		t := &table{Table: own, layout: f.layoutFor(own.ID), dropped: true}
		t.stratum = &stratum{tables: []*table{t}}
		f.dropped[own.ID], f.strata = t, append(f.strata, t.stratum)
	}
	return f.dropped[own.ID]
}

// layoutFor is layoutOf, but makes one if need be.
func (f *fold) layoutFor(id schema.TableID) *layout {
	if l := f.layoutOf(id); l != nil {
		return l
	}
	if len(f.layouts) >= claimsNumber {
		f.db.ok(fmt.Errorf("the schema has had more than %d tables", len(f.layouts)))
	}
	l := &layout{ID: id, Number: uint16(len(f.layouts))}
	f.layouts = append(f.layouts, l)
	return l
}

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
