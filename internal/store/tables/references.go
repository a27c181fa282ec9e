package tables

import (
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/conflict"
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

var waitingTable = &ownTable{"_tw_waiting", addWaiting}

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
	if !s.cyclic {
		f.drain(s)
		return
	}
	f.kept = new(keptOps) // A cascade goes level by level, and all the levels may need the same operations.
	defer func() { f.kept = nil }()
	s.presuming = true
	f.drain(s)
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

// A subject is what constraints judge: a row, or one life of a divided row.
type subject struct {
	key   string
	row   *merge.Row
	child child
	// values has nothing nulled.
	values []op.Value
	// yielded has, by the id of a constraint, the ties that may excuse the subject from it.
	yielded map[[16]byte]merge.Reliance
	// reliances, unless it is nil, gathers those that the subject turns out to need.
	reliances *[]merge.Reliance
}

// mayBeExcused is for a constraint that the subject breaks.
func (s subject) mayBeExcused(constraint [16]byte) bool {
	reliance := s.yielded[constraint]
	if reliance != nil && s.reliances != nil {
		*s.reliances = append(*s.reliances, reliance)
	}
	return reliance != nil
}

func (s subject) fails(filter schema.Filter) bool {
	return !filter.Admits(s.values) && !s.mayBeExcused(filter.ID)
}

// A child is the references of a subject.
type child interface {
	NamesAny(slot int, admits func(op.Seen) bool, a merge.Archive, log merge.Log) (bool, error)
	SetNulled(slot int, nulled bool)
}

// relink decides whether a row shows and which of its references read NULL, and
// changes the row to say so. Its values are in o.values, with nothing nulled.
func (f *fold) relink(t *table, o *outcome, row *merge.Row) {
	if row.IsDivided() && !(row.IsOneLife() && f.hasMadeLastClaims(t, o, row)) {
		f.relinkLives(t, o, row)
		return
	}
	row.Shown = row.Exists() && f.judgeRow(t, subject{key: o.key, row: row, child: row, values: o.values}, func(u unique) bool {
		lost, _ := f.lost(u, o.key, o.values)
		return lost
	})
}

// judgeRow reports whether a subject shows, and sets which of its references read NULL.
func (f *fold) judgeRow(t *table, s subject, isLost func(unique) bool) bool {
	if slices.ContainsFunc(t.Filters, s.fails) {
		return false
	}
	for _, fk := range t.parents {
		switch holds := f.follow(fk, s) || s.mayBeExcused(fk.ID); {
		case fk.Nulls():
			s.child.SetNulled(fk.slot, !holds)
		case !holds:
			return false
		}
	}
	for _, u := range t.uniques {
		switch lost := isLost(u) && !s.mayBeExcused(u.ID); {
		case lost && u.nulls != nil:
			s.child.SetNulled(u.nulls.slot, true)
		case lost:
			return false
		}
	}
	return true
}

// follow reports whether one of a subject's foreign keys holds or points at nothing. If
// not, it leaves the row waiting for its parent.
//
// Rows in a cycle hold each other up, so none would ever be the first to show. The fold therefore
// first shows every row whose references are admitted, and then takes away those whose parents do not show.
func (f *fold) follow(fk *foreignKey, s subject) bool {
	key, points := fk.parentKey(f.buf[:0], s.values)
	f.buf = key
	if !points {
		return true
	}
	f.referenced.add(key)
	parent := s.row
	if string(key) != s.key {
		if _, state := f.rows.get(string(key)); merge.AdmitsAll(state, fk.Plain()) {
			return true
		}
		parent = f.parentRow(string(key))
	}
	t, asked := fk.child, standingKey{row: string(key), plain: fk.Plain()}
	if parent.Shown && f.admits(parent, asked, fk, s) {
		return true
	}
	mayPresume := t.stratum.presuming && fk.parent.stratum == t.stratum && !fk.Nulls()
	if asked.ofAllLives = true; mayPresume && f.admits(parent, asked, fk, s) {
		t.presumed = append(t.presumed, touch{key: s.key, recheck: true})
		return true
	}
	f.emit(waitingTable, nil, []op.Value{op.Blob(key), boolValue(fk.Plain()), op.Int(int64(f.reach(fk, s.child))), blobOf(s.key)})
	return false
}

// admits reports whether a child's reference holds if the lives of its parent show that are asked about.
func (f *fold) admits(parent *merge.Row, asked standingKey, fk *foreignKey, s subject) bool {
	if !parent.Exists() {
		return false
	}
	namesAny := func(test func(op.Seen) bool) bool {
		found, err := s.child.NamesAny(fk.slot, test, &f.own.archive, f.own)
		f.db.ok(asDamage(err))
		return found
	}
	var lastResort op.Seen // the deepest
	if namesAny(func(named op.Seen) bool {
		lastResort = max(lastResort, named.LastResort())
		// A reference inside the primary key is first asked about with nothing named, which needs no history.
		return parent.SurelyAdmits(named, asked.plain, f.own) || named != "" && f.standingOf(parent, asked).Admits(named)
	}) {
		return true
	}
	standing := f.standingOf(parent, asked)
	if standing.AdmitsStrays() {
		return !namesAny(standing.NamesLive)
	}
	if !standing.Admits(lastResort) {
		return false
	}
	f.rest(s.key, asLastResort(asked.row))
	asked.withLive = true
	return !namesAny(f.standingOf(parent, asked).NamesLive)
}

// asLastResort is the support of the children that may hold by their last resorts. Any insert of the parent can end that.
func asLastResort(parent string) string { return parent + "\xff" }

// reach is the greatest depth of an insert that a child names.
func (f *fold) reach(fk *foreignKey, c child) (reach uint32) {
	_, err := c.NamesAny(fk.slot, func(named op.Seen) bool {
		reach = max(reach, named.Reach())
		return false
	}, &f.own.archive, f.own)
	f.db.ok(asDamage(err))
	return reach
}

// A standingKey is a row and the arguments of its Standing.
type standingKey struct {
	row                         string
	plain, ofAllLives, withLive bool
}

// standingOf is a row's Standing. It is kept until the row changes or the step ends, since many children may ask.
func (f *fold) standingOf(row *merge.Row, asked standingKey) merge.Standing {
	const mostKept = 1024
	standing, found := f.standings[asked]
	if found {
		return standing
	}
	standing, err := row.Standing(asked.plain, asked.ofAllLives, &f.own.archive, f.own)
	if f.db.ok(asDamage(err)) && asked.withLive {
		f.db.ok(asDamage(standing.FindLive(row, &f.own.archive, f.own)))
	}
	if f.standings == nil || len(f.standings) == mostKept {
		f.standings = map[standingKey]merge.Standing{}
	}
	f.standings[asked] = standing
	return standing
}

func (f *fold) forgetStanding(key string) {
	for kinds := 0; kinds < 8 && len(f.standings) > 0; kinds++ {
		delete(f.standings, standingKey{key, kinds&1 != 0, kinds&2 != 0, kinds&4 != 0})
	}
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
	if len(t.children) == 0 || !f.referenced.mayHave([]byte(o.key)) {
		return
	}
	if t.stratum.cyclic { // Otherwise the children are in later strata, which have no output yet.
		f.writeOutput()
	}
	for _, fk := range t.children {
		if o.showed && (!row.Shown || o.shift.Lost.For(fk.Plain())) {
			f.recheckChildren(fk, o.primary)
		}
	}
	if o.showed && (!row.Shown || o.shift.Lost != merge.Kinds{}) {
		f.recheckResting(o.key)
	}
	if !row.Shown || o.showed && !o.shift.Gained {
		return
	}
	f.recheckResting(asLastResort(o.key))
	for _, plain := range []bool{false, true} {
		if slices.ContainsFunc(t.children, func(fk *foreignKey) bool { return fk.Plain() == plain }) {
			f.wake(o.key, plain, f.standingOf(row, standingKey{row: o.key, plain: plain}).Floor())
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
	if row.reconsider && f.parted.isDue {
		f.parted.shake(conflict.RowSupport(f.layouts[tableNumber([]byte(row.key[:keyPrefix]))].ID, row.key[keyPrefix:]))
	}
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
