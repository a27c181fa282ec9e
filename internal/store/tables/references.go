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
// outlive its reason, which costs only a needless look. Its named is the greatest depth
// of an insert that the reference can name, so a key that is used again wakes no old children.
const (
	addWaiting  literal = `INSERT OR IGNORE INTO _tw_waiting VALUES (?, ?, ?, ?)`
	takeWaiting literal = `SELECT child FROM _tw_waiting WHERE parent = ? AND plain = ? AND named >= ?`
	dropWaiting literal = `DELETE FROM _tw_waiting WHERE parent = ? AND plain = ? AND named >= ?`
)

// A foreignKey is one of a table's, as the fold uses it.
type foreignKey struct {
	*schema.ForeignKey
	child, parent *table
	slot          int // holds the inserts of the parent that a row names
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
	parent := row
	if string(key) != o.key {
		parent = f.parentRow(string(key))
	}
	t := fk.child
	mayPresume := t.stratum.presuming && fk.parent.stratum == t.stratum && !fk.Nulls()
	admitted := (parent.Shown || mayPresume) && f.admits(parent, string(key), fk, row)
	switch {
	case admitted && parent.Shown:
		return true
	case admitted:
		t.presumed = append(t.presumed, touch{key: o.key, recheck: true})
		return true
	}
	f.db.exec(addWaiting, op.Blob(key), boolValue(fk.Plain()), op.Int(int64(f.reach(fk, row))), blobOf(o.key))
	return false
}

// admits reports whether a child's reference holds if its parent shows.
//
// Rows in a cycle hold each other up, so none would ever be the first to show. The fold therefore
// first shows every row whose references are admitted, and then takes away those whose parents do not show.
func (f *fold) admits(parent *merge.Row, key string, fk *foreignKey, child *merge.Row) bool {
	admitted, err := child.NamesAny(fk.slot, func(named op.Seen) bool {
		if parent.SurelyAdmits(named, fk.Plain(), f.own) {
			return true
		}
		return parent.Exists() && f.lifeOf(parent, key, fk.Plain()).Admits(named)
	}, &f.own.archive, f.own)
	f.db.ok(asDamage(err))
	return admitted
}

// reach is the greatest depth of an insert that a child names.
func (f *fold) reach(fk *foreignKey, child *merge.Row) (reach uint32) {
	_, err := child.NamesAny(fk.slot, func(named op.Seen) bool {
		reach = max(reach, named.Reach())
		return false
	}, &f.own.archive, f.own)
	f.db.ok(asDamage(err))
	return reach
}

type lifeKey struct {
	row   string
	plain bool
}

// lifeOf is a row's Life. It is kept until the row changes or the step ends, since many children may ask.
func (f *fold) lifeOf(row *merge.Row, key string, plain bool) merge.Life {
	const mostLives = 1024
	life, found := f.lives[lifeKey{key, plain}]
	if found {
		return life
	}
	life, err := row.Life(plain, &f.own.archive, f.own)
	f.db.ok(asDamage(err))
	if f.lives == nil || len(f.lives) == mostLives {
		f.lives = map[lifeKey]merge.Life{}
	}
	f.lives[lifeKey{key, plain}] = life
	return life
}

func (f *fold) forgetLives(key string) {
	delete(f.lives, lifeKey{key, false})
	delete(f.lives, lifeKey{key, true})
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

// parentRow's result is good until the next call.
func (f *fold) parentRow(key string) *merge.Row {
	_, state := f.rows.get(key)
	f.db.ok(asDamage(f.parent.Decode(state)))
	return &f.parent
}

// notify has the current step look again at the children whose references may start or
// stop holding, now that their parent has changed.
func (f *fold) notify(t *table, o *outcome, row *merge.Row) {
	for _, fk := range t.children {
		if o.showed && (!row.Shown || o.shift.Lost.For(fk.Plain())) {
			f.recheckChildren(fk, o.primary)
		}
	}
	if !row.Shown || o.showed && !o.shift.Gained {
		return
	}
	for _, plain := range []bool{false, true} {
		if slices.ContainsFunc(t.children, func(fk *foreignKey) bool { return fk.Plain() == plain }) {
			f.wake(o.key, plain, f.lifeOf(row, o.key, plain).Floor())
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

// wake rechecks the rows that waited for a parent, and that may name an insert which stands.
func (f *fold) wake(parent string, plain bool, floor uint32) {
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
