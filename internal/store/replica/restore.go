package replica

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// restore has a hidden row claim its values again, or take others. The row keeps its life, so its children come back with it.
// An insert of the row is tried first, since a claim would otherwise hide whichever row has the value now.
func (s *settler) restore(ctx context.Context, given map[int]op.Value) error {
	hidden := s.found.Hidden
	values := map[int]op.Value{}
	for number, column := range s.table.Columns {
		if column.Cell >= 0 {
			values[number] = hidden.Values[number]
		}
	}
	maps.Copy(values, given)
	row, err := s.tryRestoring(ctx, values, given)
	if err != nil {
		return fmt.Errorf("the row cannot be restored as it is; give it other values, or change the row that is in its way: %w", err)
	}
	change := op.Change{Table: s.table.Number, Verb: op.Update, Key: s.found.Row.Key, Lives: hidden.Lives}
	isRewritten := map[int]bool{} // by cell
	for column := range given {
		isRewritten[s.table.Columns[column].Cell] = true
	}
	for _, columns := range hidden.Faults {
		cell := slices.Max(mapped(columns, func(column int) int { return s.table.Columns[column].Cell }))
		isRewritten[cell] = true
		if cell < 0 { // Only an insert claims a value that is all in the key.
			change.Verb, change.Entry = op.Insert, op.Replace
		}
	}
	for number, column := range s.table.Columns {
		switch {
		case column.Cell < 0 || change.Verb == op.Update && !isRewritten[column.Cell]:
		case column.Counter:
			change.Sets = append(change.Sets, op.Set{Column: number, Add: true, Value: op.Int(0)})
		default:
			change.Sets = append(change.Sets, op.Set{Column: number, Value: row[number]})
		}
	}
	return s.stageEdits(nil, &change, nil)
}

// tryRestoring inserts the hidden row, undoes that, and gives the row as SQL stored it.
// SQL cannot judge the foreign keys, since a parent may be one of the rows that come back with this one.
func (s *settler) tryRestoring(ctx context.Context, values, given map[int]op.Value) ([]op.Value, error) {
	draft := s.group.draft
	defer draft.next()
	run := func(statement sandbox.Statement) (result sandbox.Result, err error) {
		s.replica.Aside(func() { result, err = draft.Run(ctx, statement) })
		return result, err
	}
	if _, err := run(sandbox.Statement{SQL: "PRAGMA defer_foreign_keys = ON"}); err != nil {
		return nil, err
	}
	result, err := run(sandbox.InsertRow(s.table, s.found.Row.Key, values).WithoutTriggers())
	if err != nil {
		return nil, err
	}
	row, err := s.insertedRow(result)
	if err != nil {
		return nil, err
	}
	for _, fk := range s.table.ForeignKeys {
		parent, key := draft.base.view.Catalog.TableByID(fk.Parent), mapped(fk.Columns, func(column int) op.Value { return row[column] })
		isGiven := func(column int) bool { _, is := given[column]; return is }
		mayReadNull := fk.Nulls() && !slices.ContainsFunc(fk.Columns, isGiven)
		if mayReadNull || slices.Contains(key, op.Value{}) || s.found.BringsBack(fk.Parent, key) {
			continue
		}
		found, err := run(sandbox.SelectKey(parent, key))
		if err != nil {
			return nil, err
		}
		if len(found.Rows) == 0 || !slices.Equal(found.Rows[0], key) {
			return nil, fmt.Errorf("%w: FOREIGN KEY constraint failed: %s has no row %.100v", schema.ErrConstraint, parent.Name, key)
		}
	}
	return row, nil
}
