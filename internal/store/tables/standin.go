package tables

import (
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A change of the schema can take work on every row of a table, and every later operation descends from the change. So it
// is shown at once, by a stand-in: tables that skip the work, and are right for every statement that sandbox.Unready lets through. The work
// is done on a branch from just before the change, which then follows the log and takes the stand-in's place: see rebuild.go.
//
// A stand-in is thrown away, and no checkpoint holds it. Where it can, it keeps a table's rows in a sandbox.Makeshift.
// It closes any other table that has work due, with all the tables below, whose rows depend on that one's.
// The writes to a closed table are merged as those to a dropped table are. See journal/migrations-that-do-not-stall.md.

// A standIn says what a fold has skipped. It is immutable, and nil if that is nothing.
type standIn struct {
	closed    map[schema.TableID]bool
	lacksHash bool
	unready   *sandbox.Unready
}

func (s *standIn) closes(id schema.TableID) bool { return s != nil && s.closed[id] }

// refuseIfClosed is for work that reads the merge state of any table.
func (s *standIn) refuseIfClosed() error {
	if s != nil && len(s.closed) > 0 {
		return sandbox.ErrRebuilding
	}
	return nil
}

// Unready is nil unless the state is a stand-in's.
func (s *State) Unready() *sandbox.Unready {
	if s.standIn == nil {
		return nil
	}
	return s.standIn.unready
}

// HasClosedTables reports whether the state cannot answer questions about the merge state.
func (s *State) HasClosedTables() bool { return s.standIn.refuseIfClosed() != nil }

// LacksHash reports whether the state hash is not known yet. Hash and HashOf then give zeros, which stand for none.
func (s *State) LacksHash() bool { return s.standIn != nil && s.standIn.lacksHash }

// needsStandIn reports whether adopting a catalog could take long, and the fold may put that off.
func (f *fold) needsStandIn(c *schema.Catalog) bool {
	if f.options.StandInBytes == 0 || f.standIn != nil || c == nil || f.catalog != nil && f.catalog.Hash() == c.Hash() {
		return false
	}
	var bytes int64
	f.db.each(literal(`PRAGMA page_count`), func(row *sqlite3.Stmt) { bytes = row.ColumnInt64(0) * pages.Size })
	if bytes < int64(f.options.StandInBytes) {
		return false
	}
	m := f.planMigration(c, forwards)
	return slices.ContainsFunc(f.layouts, func(l *layout) bool {
		t := c.TableByID(l.ID)
		return m.rejudged[l] || m.refilled[l] || l.Written && l.Shape.Name != "" && (t == nil || !l.Shape.Fits(t))
	})
}

// improvise is adopt for a stand-in. It takes time in proportion to the schema.
func (f *fold) improvise(c *schema.Catalog) {
	f.db.forget()
	m := f.planMigration(c, forwards)
	f.describe(c)
	next := &standIn{closed: map[schema.TableID]bool{}}
	maps.Copy(next.closed, f.standIn.closed)
	makeshifts := map[*layout]*sandbox.Makeshift{}
	for _, t := range f.tables {
		l := t.layout
		isKept := l.Written && l.Shape.Name != "" && !m.rejudged[l] && !m.refilled[l] && !t.dropped
		if isKept {
			f.db.do(func(conn *sqlite3.Conn) (err error) {
				makeshifts[l], err = l.Shape.Makeshift(conn, t.Table)
				return err
			})
		}
		if t.dropped || l.Written && (makeshifts[l] == nil || !makeshifts[l].IsUsable) {
			next.close(t)
		}
	}
	next.lacksHash = f.standIn.lacksHash || m.rehash || len(next.closed) > 0
	f.standIn = next

	f.db.do(sandbox.DropDerived)
	for _, l := range f.layouts { // first, as this may free a name
		if t := f.numbered[l.Number]; t == nil || t.dropped || makeshifts[l] == nil {
			delete(makeshifts, l)
			f.db.do(l.Shape.Abandon)
		} else {
			f.db.do(makeshifts[l].Shed)
		}
		l.Columns, l.Constraints = nil, nil
	}
	for _, t := range f.tables {
		if makeshift := makeshifts[t.layout]; makeshift != nil {
			f.db.do(makeshift.Complete)
		} else {
			f.db.do(func(conn *sqlite3.Conn) error { return t.layout.Shape.Complete(conn, t.Table, func() {}) })
		}
		t.layout.Columns, t.layout.Constraints = columnIDs(t.Table), constraintIDs(t.Table)
	}
	f.createDerived()
}

// close closes a table and all below it. The stand-in must not be in use yet.
func (s *standIn) close(t *table) {
	t.dropped, s.closed[t.ID] = true, true
	for _, fk := range t.children {
		if !fk.child.dropped {
			s.close(fk.child)
		}
	}
}

// describeUnready follows each change of a stand-in's SQLite schema.
func (f *fold) describeUnready() {
	next := *f.standIn
	next.unready = &sandbox.Unready{Closed: next.closed, Gaps: map[schema.TableID]schema.Gaps{}}
	for _, t := range f.tables {
		next.unready.Note(t.Table, &t.layout.Shape)
	}
	f.standIn = &next
}
