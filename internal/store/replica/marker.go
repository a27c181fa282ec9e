package replica

import (
	"context"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A marker must set its write's columns, and the policies judge its values. But a write may be barred for just those values, and
// nobody could then settle it. No rule compares a marker's values with its write's, so such a marker takes others.

func (s *settler) dismiss(ctx context.Context, given map[int]op.Value) error {
	marker, err := s.permitted(ctx, s.found.Dismissal(), given)
	if err != nil {
		return err
	}
	return s.stageEdits(marker, nil, nil)
}

// permitted is a marker with values that this device may write, if it finds any: the write's own, or else the given ones.
// To dismiss a barred write, it then tries the values that the row has, and then the defaults.
func (s *settler) permitted(ctx context.Context, marker *op.Change, given map[int]op.Value) (*op.Change, error) {
	if s.replica.permits(marker) {
		return marker, nil
	}
	marker = s.withValues(marker, given, anyCell)
	if s.replica.permits(marker) || s.found.Kind != conflict.Barred || !s.Dismisses {
		return marker, nil
	}
	present, defaults, err := s.neutralValues(ctx)
	if err != nil {
		return nil, err
	}
	for _, values := range []map[int]op.Value{present, defaults} {
		maps.Copy(values, given)
		candidates := []*op.Change{s.withValues(marker, values, anyCell)}
		for cell := range s.table.Cells {
			candidates = append(candidates, s.withValues(marker, values, cell))
		}
		if i := slices.IndexFunc(candidates, s.replica.permits); i >= 0 {
			return candidates[i], nil
		}
	}
	return marker, nil
}

// neutralValues gives, by column, the values of the conflict's row, if it shows, and the defaults. A counter has 0 in both.
func (s *settler) neutralValues(ctx context.Context) (present, defaults map[int]op.Value, _ error) {
	present, defaults = map[int]op.Value{}, map[int]op.Value{}
	all := make([]int, len(s.table.Columns))
	for number := range all {
		all[number] = number
	}
	row, err := s.try(ctx, sandbox.SelectColumns(s.table, s.found.Row.Key, all))
	for number, column := range s.table.Columns {
		defaults[number] = column.Default
		if column.Counter {
			present[number], defaults[number] = op.Int(0), op.Int(0)
		} else if len(row.Rows) > 0 {
			present[number] = row.Rows[0][number]
		}
	}
	return present, defaults, err
}

const anyCell = -1

// withValues is a copy of a marker that has other values in one cell, or in any.
func (s *settler) withValues(marker *op.Change, values map[int]op.Value, cell int) *op.Change {
	changed := *marker
	changed.Sets = slices.Clone(marker.Sets)
	for i, set := range changed.Sets {
		column := s.table.Columns[set.Column]
		if value, has := values[set.Column]; has && (cell == anyCell || cell == column.Cell) {
			changed.Sets[i].Value = column.Convert(value)
		}
	}
	return &changed
}
