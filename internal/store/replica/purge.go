package replica

import (
	"context"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// purgedRows is how many edits share an operation. Even with the longest keys they fit.
const purgedRows = limit.OpBytes / (8 * limit.KeyBytes)

// stagePurge prepares for a schema change that drops foreign keys or UNIQUE constraints.
// It deletes the rows that those hide, and writes the NULLs that they show. Otherwise every
// child that a cascade has ever removed would return. The tables must show the whole log.
func (r *Replica) stagePurge(now time.Time, next *schema.Catalog) error {
	current := r.Ledger.Catalog()
	for _, t := range current.Tables {
		dropped := t.DroppedConstraints(next)
		if len(dropped) == 0 {
			continue
		}
		byPartition, err := r.purgeEdits(t, dropped)
		if err != nil {
			return err
		}
		for _, edits := range byPartition {
			for chunk := range slices.Chunk(edits, purgedRows) {
				if _, err := r.stageRows(now, r.Log.Len(), sandbox.Step{Edits: chunk, Catalog: current}, nil); err != nil {
					r.Ledger.Abort()
					return err
				}
			}
		}
	}
	return nil
}

func (r *Replica) purgeEdits(t *schema.Table, dropped [][16]byte) (byPartition map[string][]merge.Edit, err error) {
	state, err := r.tables.Flush()
	if err != nil {
		return nil, err
	}
	defer state.Release()
	byPartition = map[string][]merge.Edit{}
	isDropped := func(id [16]byte) bool { return slices.Contains(dropped, id) }
	err = tables.Conflicts(context.Background(), state, r.Log.Snapshot(), t.ID, func(c merge.Conflict) bool {
		// Without the foreign key through which it reads NULL, a row that has lost a value would be hidden.
		wouldHide := !c.Hidden && slices.ContainsFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool {
			return isDropped(fk.ID) && readsNull(t, &fk, c)
		})
		if !wouldHide && !slices.ContainsFunc(slices.Concat(c.Broken, c.Lost), isDropped) {
			return true
		}
		change := op.Change{Table: t.Number, Verb: op.Delete, Key: c.Key}
		if !c.Hidden {
			change.Verb, change.Sets = op.Update, nulledCells(t, c)
		}
		partition, _ := t.PartitionOf(c.Key)
		byPartition[partition] = append(byPartition[partition], merge.Edit{Change: change})
		return true
	})
	return byPartition, err
}

// readsNull reports whether a foreign key gives way in a row, as its parent has gone or it has lost a UNIQUE value.
func readsNull(t *schema.Table, fk *schema.ForeignKey, c merge.Conflict) bool {
	isInLost := func(u schema.Unique) bool {
		return slices.Contains(c.Lost, u.ID) && slices.ContainsFunc(fk.Columns, func(n int) bool { return slices.Contains(u.Columns, n) })
	}
	return fk.Nulls() && (slices.Contains(c.Broken, fk.ID) || slices.ContainsFunc(t.Uniques, isInLost))
}

// nulledCells sets the cells in which a row that shows reads NULL, to what it shows.
func nulledCells(t *schema.Table, c merge.Conflict) (sets []op.Set) {
	var nulled, cells []int
	for _, fk := range t.ForeignKeys {
		if readsNull(t, &fk, c) {
			nulled, cells = append(nulled, fk.Columns...), append(cells, t.Columns[fk.Columns[0]].Cell)
		}
	}
	for n, column := range t.Columns {
		if slices.Contains(nulled, n) {
			sets = append(sets, op.Set{Column: n})
		} else if slices.Contains(cells, column.Cell) {
			sets = append(sets, op.Set{Column: n, Value: c.Values[n]})
		}
	}
	return sets
}
