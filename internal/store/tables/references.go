package tables

import (
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Package merge says when a reference holds. This file finds the references that
// may have started or stopped holding, so that a change costs only those.
//
// A reference that holds is found through the child table's index. One that does not
// has an entry in _tw_waiting: every SET NULL reference that reads NULL has one, and
// so has at least one reference of each row that a reference hides. An entry may
// outlive its reason, which costs only a needless look.
const (
	addWaiting  literal = `INSERT OR IGNORE INTO _tw_waiting VALUES (?, ?, ?, ?)`
	takeWaiting literal = `SELECT child FROM _tw_waiting WHERE parent = ? AND plain = ? AND named >= ?`
	dropWaiting literal = `DELETE FROM _tw_waiting WHERE parent = ? AND plain = ? AND named >= ?`
)

// A foreignKey is one of a table's, as the fold uses it.
type foreignKey struct {
	*schema.ForeignKey
	child, parent *table
	slot          int // holds the generation that a row names
}

// A stratum is tables that are settled together: see merge.Stratum.
type stratum struct {
	tables []*table
	cyclic bool
	// presuming is set during the first of the two passes that a cyclic stratum takes.
	presuming bool
}

// settleStratum visits the touched rows of a stratum, and all there that they affect.
func (f *fold) settleStratum(s *stratum) {
	s.presuming = s.cyclic
	f.drain(s)
	if !s.cyclic {
		return
	}
	s.presuming = false
	for _, t := range s.tables {
		t.touched, t.presumed = t.presumed, nil
	}
	f.drain(s)
}

func (f *fold) drain(s *stratum) {
	for busy := true; busy && f.db.err == nil; {
		busy = false
		for _, t := range s.tables {
			if len(t.touched) > 0 {
				f.settleTable(t)
				busy = true
			}
		}
	}
}

// relink decides whether a row shows and which of its references read NULL, and
// changes the row to say so. Its values are in o.values, with nothing nulled.
func (f *fold) relink(t *table, o *outcome, row *merge.Row) {
	if !row.Exists() || !t.Admits(o.values) {
		row.Shown = false
		return
	}
	for _, fk := range t.parents {
		switch holds := f.follow(fk, o, row); {
		case fk.Nulls():
			row.SetNulled(fk.slot, !holds)
		case !holds:
			row.Shown = false
			return
		}
	}
	for _, u := range t.uniques {
		switch lost, _ := f.lost(u, o.key, o.values); {
		case lost && u.nulls != nil:
			row.SetNulled(u.nulls.slot, true)
		case lost:
			row.Shown = false
			return
		}
	}
	row.Shown = true
}

// follow reports whether one of a row's foreign keys holds or points at nothing. If
// not, it leaves the row waiting for its parent.
func (f *fold) follow(fk *foreignKey, o *outcome, row *merge.Row) bool {
	key, points := fk.parentKey(f.buf[:0], o.values)
	f.buf = key
	if !points {
		return true
	}
	f.referenced.add(key)
	named, parent := row.Named(fk.slot), row
	if string(key) == o.key {
		row.NoteReference(named)
	} else {
		parent = f.referTo(string(key), named)
	}
	if parent.Floors().For(fk.Plain()).Admits(named) {
		return true
	}
	t := fk.child
	mayPresume := t.stratum.presuming && fk.parent.stratum == t.stratum && !fk.Nulls()
	if mayPresume && parent.PresumedFloors().For(fk.Plain()).Admits(named) {
		t.presumed = append(t.presumed, touch{key: o.key, recheck: true})
		return true
	}
	f.db.exec(addWaiting, op.Blob(key), boolValue(fk.Plain()), op.Int(int64(named)), blobOf(o.key))
	return false
}

// parentKey appends the key of the row that a child with these values points at, if any.
func (fk *foreignKey) parentKey(b []byte, values []op.Value) (_ []byte, points bool) {
	b = fk.parent.layout.appendKey(b, nil)
	for _, c := range fk.Columns {
		if values[c].Type() == op.TypeNull {
			return b, false
		}
		b = op.AppendValue(b, values[c])
	}
	return b, true
}

// referTo returns a parent row, which is good until the next call, having noted that
// a child names that generation of it.
func (f *fold) referTo(key string, named uint32) *merge.Row {
	cached, state := f.rows.get(key)
	f.db.ok(asDamage(f.parent.Decode(state)))
	if f.parent.NoteReference(named) {
		f.rows.put(cached, f.parent.Append(nil))
	}
	return &f.parent
}

// notify has the current step look again at the children whose references start or
// stop holding, now that a parent's floors have changed.
func (f *fold) notify(t *table, o *outcome, now merge.Floors) {
	for _, fk := range t.children {
		if now.For(fk.Plain()) > o.floors.For(fk.Plain()) {
			f.recheckChildren(fk, o.primary)
		}
	}
	for _, plain := range []bool{false, true} {
		ofKind := func(fk *foreignKey) bool { return fk.Plain() == plain }
		if now.For(plain) < o.floors.For(plain) && slices.ContainsFunc(t.children, ofKind) {
			f.wake(o.key, plain, now.For(plain))
		}
	}
}

type selectChildren struct{ *foreignKey }

func (q selectChildren) sql() string {
	t := q.child
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s",
		t.list(t.Key, "", ", "), sandbox.Quote(t.Name), t.list(q.Columns, " = ?", " AND "))
}

// recheckChildren rechecks every row that shows and points at a parent.
func (f *fold) recheckChildren(fk *foreignKey, parentKey []op.Value) {
	var values []op.Value
	var key []byte
	f.db.each(selectChildren{fk}, func(s *sqlite3.Stmt) {
		values = readColumns(values[:0], s)
		key = fk.child.layout.appendKey(key[:0], values)
		f.recheck(key)
	}, parentKey...)
}

// wake rechecks the rows that waited for a parent, and that its floor now admits.
func (f *fold) wake(parent string, plain bool, floor merge.Floor) {
	args := []op.Value{blobOf(parent), boolValue(plain), op.Int(int64(floor))}
	found := false
	f.db.each(takeWaiting, func(s *sqlite3.Stmt) {
		found = true
		f.recheck(s.ColumnRawBlob(0))
	}, args...)
	if found {
		f.db.exec(dropWaiting, args...)
	}
}

// recheck has the current step look again at whether a row shows.
func (f *fold) recheck(key []byte) { f.revisit(touch{key: string(key), recheck: true}) }

func (f *fold) revisit(row touch) {
	if t := f.numbered[tableNumber([]byte(row.key[:keyPrefix]))]; t != nil {
		t.touched = append(t.touched, row)
	}
}

func boolValue(b bool) op.Value {
	if b {
		return op.Int(1)
	}
	return op.Int(0)
}
