package sandbox

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A transaction is one operation, even if it changes the schema, and all its rows are numbered by the schema that it ends with.
// So at each schema change, what it has written so far is carried over as if it had been written under the new schema.

// Whole joins the steps of a transaction that has changed the schema. Only the last may have edits.
func Whole(steps []Step) Step {
	var stages []string
	for _, step := range joinStages(steps) {
		if step.Schema != "" {
			stages = append(stages, step.Schema)
		}
	}
	whole := steps[len(steps)-1]
	whole.Schema = schema.JoinStages(stages)
	return whole
}

// A carrier copies a changeSet to the next catalog. A savepoint may still hold the original.
type carrier struct {
	scratch  *Scratch
	from, to *schema.Catalog
	err      error
}

// carry gives the transaction's changes under the next catalog. It keeps the latest state of each row.
func (s *Scratch) carry(next *schema.Catalog) (*changeSet, error) {
	c := carrier{scratch: s, from: s.catalog, to: next}
	old, carried := s.changes, newChangeSet(next)
	carried.bytes, carried.now, carried.began = old.bytes, old.now, old.now
	for id := range old.referenced {
		carried.referenced[c.id(id)] = true
	}
	for _, first := range old.history {
		if t := next.TableByID(first.table.ID); t != nil && first.isFirstWritten() {
			r := c.row(old.latest[first.id], t)
			carried.latest[r.id], carried.history = r, append(carried.history, r)
		}
	}
	return carried, c.err
}

// id is empty for a row of a table that is dropped.
func (c *carrier) id(old rowID) rowID {
	if old == "" {
		return ""
	}
	r := codec.NewReader([]byte(old))
	t := c.to.TableByID(c.from.TableByNumber(int(r.AtMost(limit.Tables, "a table's number"))).ID)
	if t == nil {
		return ""
	}
	return rowID(codec.AppendInt(nil, t.Number)) + old[len(old)-r.Len():]
}

func (c *carrier) row(old *row, t *schema.Table) *row {
	r := *old
	r.id, r.table, r.basis = c.id(old.id), t, nil
	r.references = c.references(old.references, old.table, t)
	r.last = c.change(old.last, old, t)
	r.previous = &row{} // It stands for all earlier states.
	if old.previous.last == old.last {
		r.previous.last = r.last
	}
	if old.counters != nil || !old.shows {
		r.counters = countersOf(t, byColumn(old.counters, old.table, t, func(*schema.Column) op.Value { return op.Int(0) }))
	}
	return &r
}

// byColumn renumbers a list, which may stop short of the table's last column. Fresh gives the entry of a new column.
func byColumn[T any](list []T, from, to *schema.Table, fresh func(*schema.Column) T) []T {
	renumbered := make([]T, len(to.Columns))
	for n, column := range to.Columns {
		if was := from.ColumnByID(column.ID); was < 0 {
			renumbered[n] = fresh(column)
		} else if was < len(list) {
			renumbered[n] = list[was]
		}
	}
	return renumbered
}

// references leaves a new foreign key unset, since its column is new and NULL.
func (c *carrier) references(old []reference, from, to *schema.Table) []reference {
	references := make([]reference, len(to.ForeignKeys))
	for i, fk := range to.ForeignKeys {
		was := slices.IndexFunc(from.ForeignKeys, func(each schema.ForeignKey) bool { return each.ID == fk.ID })
		if was >= 0 && was < len(old) {
			references[i] = reference{c.id(old[was].parent), old[was].setAt}
		}
	}
	return references
}

// change copies a change of a row, with those before it. An insert gives a new column its default.
func (c *carrier) change(old *change, of *row, t *schema.Table) *change {
	if old == nil {
		return nil
	}
	carried := *old
	carried.earlier = c.change(old.earlier, of, t)
	if old.verb == op.Delete {
		return &carried
	}
	carried.references = c.references(old.references, of.table, t)
	carried.values = byColumn(old.values, of.table, t, func(column *schema.Column) op.Value { return column.Default })
	carried.kinds = byColumn(old.kinds, of.table, t, func(column *schema.Column) setKind {
		switch {
		case old.verb == op.Update:
			return untouched
		case column.Counter:
			return added
		}
		return assigned
	})
	carried.saved = nil
	for _, set := range old.saved {
		if set.Column = t.ColumnByID(of.table.Columns[set.Column].ID); set.Column >= 0 {
			carried.saved = append(carried.saved, set)
		}
	}
	c.completeCells(&carried, of, t)
	return &carried
}

// completeCells has an update write the whole of each cell that a new UNIQUE has widened.
func (c *carrier) completeCells(update *change, of *row, t *schema.Table) {
	for _, cell := range t.Cells {
		if !slices.ContainsFunc(cell.Columns, update.writes) {
			continue
		}
		for _, n := range cell.Columns {
			if !update.writes(n) {
				update.kinds[n], update.values[n] = assigned, c.present(of, t.Columns[n])
			}
		}
	}
}

// present is the value that a row has in a column, or else that column's default.
func (c *carrier) present(r *row, column *schema.Column) op.Value {
	t, n := r.table, r.table.ColumnByID(column.ID)
	if n < 0 || c.err != nil {
		return column.Default
	}
	var found Result
	query := fmt.Sprintf("SELECT %s FROM main.%s WHERE %s", Quote(t.Columns[n].Name), Quote(t.Name), joinColumns(t, t.Key, " = ?", " AND "))
	if c.err = c.scratch.conn.runOwn(&found, query, r.id.key()...); len(found.Rows) == 0 {
		return column.Default
	}
	return found.Rows[0][0]
}
