package tables

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// ErrOvertaken marks a transaction that cannot be saved as it ran, because of what arrived meanwhile.
var ErrOvertaken = errors.New("database is locked")

// CheckOvertaken fails if the operations of a transaction's steps would not mean what its SQL did.
// Those have one Basis, and cancelled and following are what was cancelled and what showed at that. Showed asks about one row then.
//
// The operation descends from all that has arrived since, as if its author had seen that.
// Mostly it merges with that just as a concurrent write would. It does not if it would
// replace a value, for then neither writer would be told, or if it would name another
// row under a parent's key than the one that it read, or rest on a row that no longer shows.
// Nor does it if it removes a row with a write below that has arrived or come back, which would not be listed as stranded,
// or if a group that it read as empty has been regained since, for a statement that matched nothing has left no edit to check.
func (t *Tables) CheckOvertaken(steps []Transaction, cancelled bitmap.Set, following ledger.Following, showed func(*schema.Table, []op.Value) bool) error {
	if len(steps) > 0 && hasGained(following, t.fold.following) {
		return fmt.Errorf("%w: this device has come to follow another group during the transaction; run it again", ErrOvertaken)
	}
	if len(steps) == 0 || steps[0].Basis == t.Position() {
		return nil
	}
	basis := steps[0].Basis
	m := meanwhile{fold: t.fold, basis: basis, cancelled: cancelled, from: basis, own: insertedOrDeletedBy(steps), below: map[string]bool{}}
	removed := sync.OnceValue(func() map[merge.RowKey]bool { return removedBy(steps) })
	m.showed = func(t *table, key []op.Value) bool { return removed()[merge.KeyOf(t.ID, key)] || showed(t.Table, key) }
	if !bitmap.Same(cancelled, t.fold.cancelled) {
		added, removed := bitmap.Diff(cancelled, t.fold.cancelled)
		for _, p := range slices.Concat(added, removed) {
			m.from = min(m.from, p-1)
		}
	}
	var overtaken error
	for _, tx := range steps {
		for i := 0; i < len(tx.Edits) && overtaken == nil; i++ {
			overtaken = m.check(tx.Catalog, &tx.Edits[i])
		}
	}
	if err := cmp.Or(t.store.Err(), t.fold.db.err); err != nil {
		return fmt.Errorf("read the tables: %w", err)
	}
	return overtaken
}

// hasGained reports whether a group shows now that did not.
func hasGained(was, now ledger.Following) bool {
	return was.Limited && (!now.Limited || slices.ContainsFunc(now.Groups, func(group string) bool { return !was.Has(group) }))
}

func insertedOrDeletedBy(steps []Transaction) map[merge.RowKey]bool {
	rows := map[merge.RowKey]bool{}
	for _, tx := range steps {
		for _, e := range tx.Edits {
			if table := tx.Catalog.TableByNumber(e.Table); table != nil && e.Verb != op.Update {
				rows[merge.KeyOf(table.ID, e.Key)] = true
			}
		}
	}
	return rows
}

func removedBy(steps []Transaction) map[merge.RowKey]bool {
	rows := map[merge.RowKey]bool{}
	for _, tx := range steps {
		for table, key := range tx.Removed {
			rows[merge.KeyOf(table.ID, key)] = true
		}
	}
	return rows
}

// A meanwhile is what has happened to the rows since a transaction began.
type meanwhile struct {
	fold      *fold
	basis     Pos
	cancelled bitmap.Set                    // as of basis
	from      Pos                           // no operation up to here has another verdict now
	showed    func(*table, []op.Value) bool // as of basis

	own   map[merge.RowKey]bool // the rows that the transaction inserts or deletes, and so may not have read
	below map[string]bool       // the rows that checkBelow has met
}

func (m *meanwhile) check(c *schema.Catalog, e *merge.Edit) error {
	table := c.TableByNumber(e.Table)
	if table == nil {
		return nil // Stamp refuses it.
	}
	if l := m.fold.layoutOf(table.ID); l != nil {
		hasClash := m.touched(string(l.appendKey(nil, e.Key)), func(it merge.Item) bool { return clashes(e, table, l, it) })
		if hasClash || e.Verb == op.Update && m.isGone(table.ID, e.Key) {
			return errOvertaken("%s %.100v", table.Name, e.Key)
		}
	}
	if current := m.fold.catalog.TableByID(table.ID); current != nil && (e.Verb == op.Delete || e.Prior == merge.Replaced) {
		if err := m.checkBelow(m.fold.tableOf(current), e); err != nil {
			return err
		}
	}
	for i := range table.ForeignKeys {
		fk := &table.ForeignKeys[i]
		key, sets := parentSetBy(&e.Change, table, fk)
		l := m.fold.layoutOf(fk.Parent)
		if !sets || l == nil {
			continue
		}
		hasLostParent := !slices.Contains(e.Outdated, i) && m.isGone(fk.Parent, key)
		if hasLostParent || m.touched(string(l.appendKey(nil, key)), merge.Item.StartsAfresh) {
			return errOvertaken("%s %.100v", c.TableByID(fk.Parent).Name, key)
		}
	}
	for _, claim := range merge.ClaimsOf(table, &e.Change) {
		if m.touched(claimKey(claim), func(merge.Item) bool { return true }) {
			return errOvertaken("a UNIQUE value of %s %.100v", table.Name, e.Key)
		}
	}
	return nil
}

// checkBelow fails if a write has arrived to a row that would go with the row which an edit deletes or replaces,
// or has set a reference that would then read NULL. It also fails if any such row did not show at the basis.
func (m *meanwhile) checkBelow(t *table, e *merge.Edit) error {
	type row struct {
		table *table
		key   []op.Value
	}
	rows := []row{{t, e.Key}}
	for i := 0; i < len(rows); i++ {
		r := rows[i]
		if i > 0 && m.touched(string(r.table.layout.appendKey(nil, r.key)), func(merge.Item) bool { return true }) {
			return errOvertaken("%s %.100v", r.table.Name, r.key)
		}
		for _, fk := range r.table.children {
			if outlastsReplace := i == 0 && e.Verb != op.Delete && fk.Plain(); outlastsReplace {
				continue
			}
			var children []row
			m.fold.db.each(selectChildren{fk}, func(s *sqlite3.Stmt) { children = append(children, row{fk.child, readColumns(nil, s)}) }, r.key...)
			for _, child := range children {
				key := string(child.table.layout.appendKey(nil, child.key))
				if fk.Nulls() && m.touched(key, func(it merge.Item) bool { return it.Slot == fk.slot }) || !m.showed(child.table, child.key) {
					return errOvertaken("%s %.100v", child.table.Name, child.key)
				}
				if !fk.Nulls() && !m.below[key] {
					m.below[key], rows = true, append(rows, child)
				}
			}
		}
	}
	return nil
}

// isGone reports whether a row that the transaction has read no longer shows. A cascade does that without writing to it.
func (m *meanwhile) isGone(table schema.TableID, key []op.Value) bool {
	if m.own[merge.KeyOf(table, key)] {
		return false
	}
	f := m.fold
	return !f.own.decode(f.rows.peek(string(f.layoutOf(table).appendKey(nil, key)))).Shown
}

func errOvertaken(format string, args ...any) error {
	return fmt.Errorf("%w: another device's change to %s arrived during the transaction; run it again", ErrOvertaken, fmt.Sprintf(format, args...))
}

// touched reports whether an item that matters has come into effect in a row or a claim, or gone out of it.
func (m *meanwhile) touched(key string, matters func(merge.Item) bool) (found bool) {
	own := m.fold.own
	row := own.decode(m.fold.rows.peek(key))
	err := row.Since(&own.archive, m.from, func(write merge.Stamp, it merge.Item) {
		wasLive := write.Pos <= m.basis && !m.cancelled.Has(write.Pos)
		found = found || wasLive != own.IsJudgedLive(write.Pos) && matters(it)
	})
	m.fold.db.ok(asDamage(err))
	return found
}

// clashes reports whether an edit and another write's item to the same row can replace one another.
func clashes(e *merge.Edit, table *schema.Table, l *layout, it merge.Item) bool {
	isOf := func(column int) bool {
		return it.Slot >= merge.FirstSlot && it.Slot == l.knownSlot(table.Columns[column].ID)
	}
	replaces := func(s op.Set) bool { return !s.Add && isOf(s.Column) }
	switch {
	case e.Verb == op.Insert && e.Prior == merge.Absent && it.Effect == merge.Add:
		// Two inserts of a new key add their counters up, unless this one recounts.
		return slices.ContainsFunc(e.Sets, replaces)
	case e.Verb == op.Insert && e.Prior == merge.Absent:
		return it.Ends() || it.Effect == merge.Recount || it.Effect == merge.Set && it.Slot != merge.Existence
	case e.Verb != op.Update || it.Slot == merge.Existence:
		return true
	}
	return slices.ContainsFunc(e.Unchanged, isOf) || slices.ContainsFunc(e.Sets, replaces)
}
