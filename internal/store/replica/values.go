package replica

import (
	"bytes"
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/core/value"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A Naming says that a row names an erasable value.
type Naming struct {
	Group string
	// Written is the position of the earliest write that has put the handle in such a row.
	Written Pos
}

// Namings has the values that some rows name.
type Namings map[value.Handle]Naming

func (n Namings) add(t *schema.Table, key []op.Value, cell op.Value, written Pos) {
	group, _ := t.PartitionOf(key)
	if h, isHandle := value.Of(cell); isHandle && h.IsOf(group) {
		if was, isNamed := n[h]; !isNamed || written != 0 && (was.Written == 0 || written < was.Written) {
			n[h] = Naming{group, written}
		}
	}
}

// ShownValues lists the values that the rows which show name. S must come from Flush.
func (s *Snapshot) ShownValues(ctx context.Context) (_ Namings, err error) {
	named := Namings{}
	for _, t := range s.view.Catalog.Tables {
		if err == nil && value.HasColumn(t) {
			err = tables.Cells(ctx, s.state, s.log, t.ID, value.IsErasable, func(key []op.Value, cell op.Value, written Pos) {
				named.add(t, key, cell, written)
			})
		}
	}
	return named, err
}

// ConflictValues lists the values that settling a listed conflict could show: those of the conflict's write,
// and for a hidden row those of the row and its descendants. It reads every row. S must come from Flush.
func (s *Snapshot) ConflictValues(ctx context.Context) (Namings, error) {
	type hiddenRow struct {
		table *schema.Table
		merge.Conflict
	}
	var hidden []hiddenRow
	named, isRestorable := Namings{}, map[merge.RowKey]bool{}
	for _, t := range s.view.Catalog.Tables {
		err := tables.Unsettled(ctx, s.state, s.log, t.ID, func(c conflict.Conflict) bool {
			for _, set := range c.Write.Sets {
				if n := c.Row.ColumnOf(&c.Write.Change, set); n >= 0 && value.IsErasable(t.Columns[n]) {
					named.add(t, c.Row.Key, set.Value, c.Write.Pos)
				}
			}
			if c.Kind == conflict.Hidden {
				isRestorable[merge.KeyOf(t.ID, c.Row.Key)] = true
			}
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	for _, t := range s.view.Catalog.Tables {
		if len(isRestorable) == 0 || !t.MayHideRows() {
			continue
		}
		err := tables.Conflicts(ctx, s.state, s.log, t.ID, func(c merge.Conflict) bool {
			hidden = append(hidden, hiddenRow{t, c})
			return true
		})
		if err != nil {
			return nil, err
		}
	}
	for before := -1; before != len(hidden); { // Each pass finds at least one more generation.
		before = len(hidden)
		hidden = slices.DeleteFunc(hidden, func(row hiddenRow) bool {
			name := merge.KeyOf(row.table.ID, row.Key)
			for _, fk := range row.table.ForeignKeys {
				parent := merge.KeyOf(fk.Parent, mapped(fk.Columns, func(n int) op.Value { return row.Values[n] }))
				isRestorable[name] = isRestorable[name] || isRestorable[parent]
			}
			for n, column := range row.table.Columns {
				if isRestorable[name] && value.IsErasable(column) {
					named.add(row.table, row.Key, row.Values[n], 0)
				}
			}
			return isRestorable[name]
		})
	}
	return named, nil
}

// MayNameMore reports whether s may name a value that an earlier snapshot did not. It may be called after Release.
func (s *Snapshot) MayNameMore(earlier *Snapshot) bool {
	if s.view.Generation != earlier.view.Generation || !s.view.Following.HasSameGroups(earlier.view.Following) {
		return true
	}
	for _, record := range s.log.Skim(earlier.Position()+1, s.Position()) {
		if bytes.Contains(record.Rest, []byte(value.Prefix)) {
			return true
		}
	}
	return false
}

// SetValueReader says how the SQL function contents reads a small value. The reader gives nil for a value that is not here.
// It must be set before the first query.
func (r *Replica) SetValueReader(read func(value.Handle) []byte) { r.box.readValue = read }

func (d *sqlDevice) Contents(h value.Handle) []byte {
	d.readValues = true
	if d.snapshot.box.readValue == nil {
		return nil
	}
	return d.snapshot.box.readValue(h)
}
