package tables

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A UNIQUE value belongs to the row of its last live write. Each value that was ever
// written has a merge state of its own, a claim, which is kept among the rows' and has one
// slot: the key of its owner. A step settles the claims first, and then looks again at
// the rows that have gained or lost one.

// claimsNumber stands where a row's key has its table's number.
const claimsNumber = 0xffff

// claimKey is where a claim's state is among the rows'.
func claimKey(claim merge.Claim) string {
	return string(append([]byte{claimsNumber >> 8, claimsNumber & 0xff}, claim[:]...))
}

// claimLives stands for the lives of the writes to a claim, which has only one.
var claimLives = op.MakeLives(op.OldLife)

// A claimEdit is one write of a value, waiting for its claim's turn.
type claimEdit struct {
	key    string
	row    string
	write  merge.Stamp
	action action
}

// enqueueClaims adds the values that a change writes to the current step.
func (f *fold) enqueueClaims(own *schema.Table, c *op.RawChange, row []byte, write merge.Stamp, a action) {
	for _, claim := range merge.Claims(own, c) {
		f.claims = append(f.claims, claimEdit{claimKey(claim), string(row), merge.ClaimStamp(write), a})
	}
}

// settleClaims visits the step's claims, and then again those whose owner's write was
// cancelled, and that need the next one's row from the log.
func (f *fold) settleClaims() {
	slices.SortStableFunc(f.claims, func(a, b claimEdit) int { return strings.Compare(a.key, b.key) })
	log := claimLog{merger: f.own}
	var again [][]claimEdit
	for rest := f.claims; len(rest) > 0; {
		n := 1
		for n < len(rest) && rest[n].key == rest[0].key {
			n++
		}
		if !f.settleClaim(rest[:n], &log) {
			again = append(again, rest[:n])
		}
		rest = rest[n:]
	}
	log.rows = f.rowsWrittenBy(log.wanted)
	for _, edits := range again {
		if !f.settleClaim(edits, &log) {
			f.db.ok(fmt.Errorf("%w: a UNIQUE value has a write that the log lacks", ErrDamaged))
		}
	}
	f.unsaved += len(f.claims)
	f.claims = recycle(f.claims)
}

// settleClaim makes the edits of one claim. It does nothing and reports false if the log lacks a row.
func (f *fold) settleClaim(edits []claimEdit, log *claimLog) bool {
	defer f.rows.trim(f.options.burstBytes())
	cached, state := f.rows.get(edits[0].key)
	claim := f.own.decode(state)
	before := ownerOf(claim)
	for _, e := range edits {
		e.action.do(claim, e.write, nil, claimLives, []merge.Item{{Slot: merge.OwnerSlot, Value: blobOf(e.row)}}, log)
	}
	wanted := len(log.wanted)
	f.db.ok(asDamage(claim.Resolve(&f.own.archive, log)))
	if len(log.wanted) > wanted {
		return false
	}
	if claim.Tail() > f.options.TailBytes {
		f.db.ok(claim.Spill(&f.own.archive))
	}
	f.rows.put(cached, claim.Append(nil))
	after := ownerOf(claim)
	if after != before {
		f.evict(before, edits[0].key)
	}
	// Even a claim that wins nothing may come between those of two lives of the owner.
	if after != before || slices.ContainsFunc(edits, func(e claimEdit) bool { return e.row != after }) {
		for _, row := range []string{before, after} {
			if row != "" {
				f.revisit(touch{key: row, recheck: true})
			}
		}
	}
	return true
}

// evict takes a row out of its table, if it shows there with a value that it has just lost. The step
// may come to the new owner first. When it comes to this row, it puts it back if it still shows.
func (f *fold) evict(key, lostClaim string) {
	if key == "" {
		return
	}
	t, primary := f.splitKey(key)
	_, state := f.rows.get(key)
	row := f.own.decode(state)
	if t == nil || !row.Shown {
		return
	}
	values := t.values(nil, primary, row)
	t.null(values, row)
	for _, u := range t.uniques {
		if claim, has := merge.ClaimOf(u.Unique, values); has && claimKey(claim) == lostClaim {
			f.db.exec(deleteRow{t}, primary...)
		}
	}
}

// insert adds a row that shows to its table. Its values are by column.
func (f *fold) insert(t *table, values []op.Value) {
	f.db.exec(insertRow{t}, f.withRowID(t, values)...)
	if !f.wroteNothing(t) {
		return
	}
	if f.refused == nil {
		f.refused = map[*table][]string{}
	}
	f.refused[t] = append(f.refused[t], string(t.layout.appendKey(nil, t.keyOf(values))))
}

// wroteNothing reports whether the last statement, on a table that has a UNIQUE, changed no row.
func (f *fold) wroteNothing(t *table) bool {
	return len(t.uniques) > 0 && f.db.err == nil && f.db.conn.Changes() == 0
}

// loosen makes room for the rows that SQLite has refused. Its idea of which values are equal
// decides nothing, so their tables are filled again, without the indexes that can disagree with ours.
func (f *fold) loosen() {
	refused := f.refused
	f.refused = nil
	f.db.forget()
	f.db.do(sandbox.DropDerived)
	for _, t := range f.tables {
		if len(refused[t]) == 0 {
			continue
		}
		if t.layout.Shape.Loose {
			f.db.ok(fmt.Errorf("%w: two rows of %s have one UNIQUE value", ErrDamaged, t.Name))
		}
		f.drop(t.layout)
		t.layout.Shape.Loose = true
		f.complete(t)
		for _, key := range refused[t] { // A cascade may have missed them meanwhile.
			f.revisit(touch{key: key, recheck: true})
		}
	}
	f.createDerived()
}

func ownerOf(claim *merge.Row) string { return claim.Value(merge.OwnerSlot, op.Value{}).Text() }

// A claimLog is the merge.Log of claims, whose values are the keys of the rows that were written.
type claimLog struct {
	*merger
	rows   map[merge.Stamp]string
	wanted []merge.Stamp // those that Value did not find in rows
}

func (l *claimLog) Value(write merge.Stamp, _ int) (op.Value, error) {
	row, found := l.rows[write]
	if !found {
		l.wanted = append(l.wanted, write)
	}
	return blobOf(row), nil
}

// rowsWrittenBy finds the key of each write's row.
func (f *fold) rowsWrittenBy(writes []merge.Stamp) map[merge.Stamp]string {
	if len(writes) == 0 {
		return nil
	}
	rows := make(map[merge.Stamp]string, len(writes))
	f.readWrites(writes, func(write merge.Stamp, b *binding, c *op.RawChange) bool {
		rows[write] = string(append(b.table.layout.appendKey(nil, nil), c.Key...))
		return true
	})
	return rows
}

// A unique is one of a table's UNIQUE constraints, as the fold uses it.
type unique struct {
	*schema.Unique
	// nulls is the SET NULL foreign key among its columns, which gives way in a row
	// that has lost its value. If there is none, such a row is hidden.
	nulls *foreignKey
}

// describeUniques sets up t.uniques, once t.parents is.
func (t *table) describeUniques() {
	for i := range t.Uniques {
		u := unique{Unique: &t.Uniques[i]}
		for _, fk := range t.parents {
			if fk.Nulls() && slices.ContainsFunc(fk.Columns, func(c int) bool { return slices.Contains(u.Columns, c) }) {
				u.nulls = cmp.Or(u.nulls, fk)
			}
		}
		t.uniques = append(t.uniques, u)
		t.noteHiding(u.Columns)
	}
}

// noteHiding records that a write to one of some columns may hide its row, or show it.
func (t *table) noteHiding(columns []int) {
	for _, c := range columns {
		if t.Columns[c].Cell >= 0 {
			t.hidingSlots = append(t.hidingSlots, t.slots[c])
		}
	}
}

// lost reports whether a row with these values has one that is not its own, and whose
// write took it. A value that no live write claims is nobody's.
func (f *fold) lost(u unique, key string, values []op.Value) (lost bool, takenBy Pos) {
	claim, has := merge.ClaimOf(u.Unique, values)
	if !has {
		return false, 0
	}
	_, state := f.rows.get(claimKey(claim))
	f.db.ok(asDamage(f.parent.Decode(state)))
	return ownerOf(&f.parent) != key, f.parent.Winner(merge.OwnerSlot).Pos
}
