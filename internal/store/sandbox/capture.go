package sandbox

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// observe is called before SQLite changes a row.
func (s *Scratch) observe(d *sqlite3.PreUpdateData) {
	if s.running == nil || s.conn.stop.reason != nil {
		return // the change is our own, or the statement has failed and SQLite is yet to notice
	}
	if err := s.capture(d); err != nil {
		s.spoiled = true
		s.conn.fail(err)
	}
}

func (s *Scratch) capture(d *sqlite3.PreUpdateData) (err error) {
	t := s.catalog.Table(d.Table)
	if t == nil {
		return nil // it is a full-text index's own
	}
	direct := d.Depth() == 0 // not by a trigger or a foreign key's action
	if !direct && d.Op != sqlite3.AUTH_INSERT && s.conn.tally.wantsNoActions && slices.ContainsFunc(t.ForeignKeys, hasAction) {
		return fmt.Errorf("%w: foreign keys cannot be turned off, and this statement would change rows of %s through one; set PRAGMA foreign_keys = ON", schema.ErrConstraint, t.Name)
	}
	named := s.frames.setsOf(t, d.Depth())
	gaps := s.version.Unready.gapsOf(t)
	var old, values []op.Value
	if d.Op != sqlite3.AUTH_INSERT {
		if old, err = readRow(t, gaps, d.Old, d.OldRowID); err != nil {
			return err
		}
	}
	if d.Op != sqlite3.AUTH_DELETE {
		if values, err = readRow(t, gaps, d.New, d.NewRowID); err != nil {
			return err
		}
	}
	if err := s.frames.checkAwaited(t, d.Depth(), old, values); err != nil {
		return err
	}
	if d.Op == sqlite3.AUTH_DELETE {
		frame := s.frames.top()
		cause := frame.removalOf(t, d.Depth())
		if err := s.reconciling.checkRemoval(t, s.running.own.table, cause); err != nil {
			return err
		}
		s.noteDeleted(t, d.OldRowID)
		return s.changes.remove(t, old, cause, frame.began)
	}
	if err = checkTypes(t, values); err != nil {
		return err
	}
	if d.Op == sqlite3.AUTH_INSERT {
		if direct {
			s.conn.noteInsert(t.GeneratesKey)
		}
		return s.changes.insert(t, values, nil, s.frames.top().began)
	}
	return s.captureUpdate(t, old, values, named, direct && s.reconciling.isOn)
}

// captureUpdate records an update. Named is what its SET clause does, or nil if it is a foreign key's action.
func (s *Scratch) captureUpdate(t *schema.Table, old, values []op.Value, named []setKind, skipsEqual bool) error {
	if slices.ContainsFunc(t.Key, func(n int) bool { return old[n] != values[n] }) {
		return s.changes.move(t, old, values, s.frames.top().began)
	}
	sets := make([]setKind, len(values))
	copy(sets, named)
	if s.version.RecountsPlainly {
		takeForRecounts(t, sets)
	}
	for n, kind := range sets {
		switch {
		case skipsEqual && old[n] == values[n] && !t.Columns[n].Counter:
			sets[n] = untouched
		case kind != untouched && kind != passed:
		case old[n] == values[n]:
			sets[n] = untouched
		case t.Columns[n].Counter:
			return errPassedCount(t, n)
		default:
			sets[n] = assigned
		}
	}
	if named == nil {
		return s.changes.act(t, old, values, sets)
	}
	return s.changes.update(t, old, values, sets)
}

func hasAction(fk schema.ForeignKey) bool {
	return fk.OnDelete > schema.Restrict || fk.OnUpdate > schema.Restrict
}

// readRow reads a row's values, by column, from before or after a change.
func readRow(t *schema.Table, gaps schema.Gaps, column func(int) (sqlite3.Value, error), rowID int64) ([]op.Value, error) {
	values := make([]op.Value, len(t.Columns))
	if t.GeneratesKey {
		values[t.Key[0]] = op.Int(rowID)
	}
	for field, n := range t.Fields() {
		if n < 0 || t.GeneratesKey && n == t.Key[0] {
			continue
		}
		c := t.Columns[n]
		raw, err := column(gaps.Place(field))
		if err != nil {
			return nil, fmt.Errorf("read %s.%s: %w", t.Name, c.Name, err)
		}
		values[n] = sqlvalue.Of(raw)
		if values[n].Type() == op.TypeInt && c.Type == op.TypeReal { // as SQLite stores a whole number
			values[n] = op.Real(float64(values[n].Int()))
		}
	}
	return values, nil
}

// checkTypes refuses the values that SQLite would store, and an operation cannot carry.
func checkTypes(t *schema.Table, values []op.Value) error {
	for n, c := range t.Columns {
		v := values[n]
		if v.Type() != op.TypeNull && !c.Holds(v) {
			return fmt.Errorf("%w: %s.%s is %s, and cannot hold the %v %.60v; convert it, or declare the column with no type",
				schema.ErrConstraint, t.Name, c.Name, c.TypeName(), v.Type(), v)
		}
		if err := v.Storable(); errors.Is(err, op.ErrTooLarge) {
			return err
		} else if err != nil {
			return fmt.Errorf("%w: %s.%s: %w", schema.ErrConstraint, t.Name, c.Name, err)
		}
	}
	return nil
}

// checkParents refuses a change that leaves its row pointing at a missing parent. SQLite makes the same check, but accepts a parent
// whose key only compares equal, as 'a' may to 'A'. See also checkNullable.
func (s *Scratch) checkParents(c rowChange) error {
	t := c.row.table
	for i, ref := range c.references {
		if !c.isCurrent(i) {
			continue
		}
		if err := s.checkParent(t, &t.ForeignKeys[i], ref); err != nil {
			return err
		}
	}
	return nil
}

// checkChildren refuses to leave children under a row that has gone. SQLite is content with
// a parent whose key compares equal, as after changing it from 'a' to 'A', and with a new
// row under the same key, if a trigger has skipped the ON DELETE action. It also only counts
// broken keys, and can miscount when one statement moves rows that point at each other.
func (s *Scratch) checkChildren() error {
	for _, r := range s.changes.history {
		hasLeft := !r.shows && (!r.isCascaded() || r.table.HasCollatedKey())
		isReplaced := r.shows && r.existed && r.deletedAt != 0 && len(s.catalog.Triggers) > 0
		if !hasLeft && !isReplaced || s.changes.latest[r.id] != r {
			continue
		}
		for _, child := range s.catalog.Tables {
			for i, fk := range child.ForeignKeys {
				if fk.Parent != r.table.ID || isReplaced && fk.OnDelete != schema.Cascade && !fk.Nulls() {
					continue
				}
				if err := s.checkChildrenOf(r, child, i); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// checkChildrenOf refuses any child of a deleted row, and those of a new row that have not been pointed at it.
func (s *Scratch) checkChildrenOf(parent *row, child *schema.Table, fk int) error {
	hasAny, hasStayed, err := s.findChildren(parent, child, fk)
	switch {
	case !parent.shows && hasAny:
		return errInexactParent(child, parent.table, parent.id.key())
	case hasStayed:
		return fmt.Errorf("%w: %w: a trigger has kept a row of %s from following its deleted parent, %s %.100v; update the parent instead of replacing it",
			schema.ErrConstraint, errForeignKey, child.Name, parent.table.Name, parent.id.key())
	}
	return err
}

// hasStayedChild reports whether a change fills a vacancy, under which a child of the old row has stayed.
func (s *Scratch) hasStayedChild(c rowChange) (bool, error) {
	if !c.fillsVacancy() || !c.row.existed {
		return false, nil
	}
	for _, child := range s.catalog.Tables {
		for i := range child.ForeignKeys {
			if child.ForeignKeys[i].Parent != c.row.table.ID {
				continue
			}
			_, hasStayed, err := s.findChildren(c.row, child, i)
			if err != nil || hasStayed {
				return hasStayed, err
			}
		}
	}
	return false, nil
}

// findChildren reports whether any row points at a key, and whether one does that the transaction has not pointed there.
func (s *Scratch) findChildren(parent *row, child *schema.Table, number int) (hasAny, hasStayed bool, err error) {
	fk := &child.ForeignKeys[number]
	var found Result
	// The first comparison can use the foreign key's index, and the second is exact.
	query := fmt.Sprintf("SELECT %s FROM main.%s WHERE %s AND %s", joinColumns(child, child.Key, "", ", "), Quote(child.Name),
		joinColumns(child, fk.Columns, " = ?", " AND "), joinColumns(child, fk.Columns, " = ? COLLATE BINARY", " AND "))
	if err := s.conn.runOwn(&found, query, slices.Repeat(parent.id.key(), 2)...); err != nil {
		return false, false, err
	}
	values := make([]op.Value, len(child.Columns))
	for _, key := range found.Rows {
		for i, n := range child.Key {
			values[n] = key[i]
		}
		r := s.changes.latest[idOf(child, values, child.Key)]
		if r == nil || r.references[number].setAt == 0 {
			return true, true, nil
		}
	}
	return len(found.Rows) > 0, false, nil
}

// checkNullable makes a statement fail at once where SQLite's check may have missed a broken
// key. It skips a key that has SET NULL in any statement that might also set off that action,
// as a REPLACE in a cycle of tables might. It is too late to take back only that statement.
func (s *Scratch) checkNullable(since mark) error {
	for _, r := range s.changes.history[since.states:] {
		for i := range r.table.ForeignKeys {
			fk := &r.table.ForeignKeys[i]
			isMissed := !fk.Deferred && (fk.Nulls() || fk.OnUpdate == schema.SetNull)
			if !isMissed || !r.shows || s.changes.latest[r.id] != r || s.defersKeys {
				continue
			}
			if err := s.checkParent(r.table, fk, r.references[i]); err != nil {
				s.spoiled = true
				return err
			}
		}
	}
	return nil
}

// checkParent looks for the row that a reference points at, if the transaction has set that.
func (s *Scratch) checkParent(t *schema.Table, fk *schema.ForeignKey, ref reference) error {
	if ref.parent == "" || ref.setAt == 0 {
		return nil
	}
	var found Result
	parent, key := s.catalog.TableByID(fk.Parent), ref.parent.key()
	query := "SELECT " + joinColumns(parent, parent.Key, "", ", ") + " FROM main." + Quote(parent.Name) + " WHERE " + joinColumns(parent, parent.Key, " = ?", " AND ")
	if err := s.conn.runOwn(&found, query, key...); err != nil {
		return err
	}
	if len(found.Rows) == 0 || !slices.Equal(found.Rows[0], key) {
		return errInexactParent(t, parent, key)
	}
	return nil
}

func errInexactParent(child, parent *schema.Table, key []op.Value) error {
	return fmt.Errorf("%w: %w: a row of %s points at %s %.100v, and no row has exactly that key",
		schema.ErrConstraint, errForeignKey, child.Name, parent.Name, key)
}
