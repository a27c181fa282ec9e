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
				if _, err := r.stageRows(now, r.Log.Len(), sandbox.Step{Edits: chunk, Catalog: current}, op.Receipt{}); err != nil {
					r.Ledger.Abort()
					return err
				}
			}
		}
	}
	return nil
}

func (r *Replica) purgeEdits(t *schema.Table, dropped [][16]byte) (byPartition map[string][]merge.Edit, err error) {
	byPartition = map[string][]merge.Edit{}
	err = r.visitConflicts(t.ID, func(c merge.Conflict) bool {
		if change, needed := (conflict{c, t, dropped}).purge(); needed {
			partition, _ := t.PartitionOf(c.Key)
			byPartition[partition] = append(byPartition[partition], merge.Edit{Change: change})
		}
		return true
	})
	return byPartition, err
}

// returnCheck is for a change of the present schema. The tables must show the whole log.
func (r *Replica) returnCheck() sandbox.ReturnCheck {
	return sandbox.ReturnCheck{Base: r.Ledger.Catalog(), Conflicts: r.visitConflicts}
}

func (r *Replica) visitConflicts(table schema.TableID, visit func(merge.Conflict) bool) error {
	state, err := r.tables.Flush()
	if err != nil {
		return err
	}
	defer state.Release()
	return tables.Conflicts(context.Background(), state, r.Log.Snapshot(), table, visit)
}

// A conflict is a row that some constraints hide or clear, in a table that is about to lose some.
type conflict struct {
	merge.Conflict
	table   *schema.Table
	dropped [][16]byte
}

// purge gives the change that does for good what the dropped constraints do to the row. What the
// others do is left to them, since a revocation may yet undo it.
func (c conflict) purge() (_ op.Change, needed bool) {
	change := op.Change{Table: c.table.Number, Verb: op.Delete, Key: c.Key}
	var hiddenCells, clearedCells, cleared []int
	for _, e := range c.effects() {
		switch {
		case e.hides && e.ends:
			return change, true
		case e.hides:
			hiddenCells = append(hiddenCells, c.cellOf(e.columns))
		case e.ends:
			clearedCells = append(clearedCells, c.cellOf(e.columns))
			cleared = append(cleared, e.columns...)
		default:
			cleared = append(cleared, e.columns...)
		}
	}
	change.Verb = op.Update
	for n, column := range c.table.Columns {
		// To write a cell that hides the row would take its value back, or point it at a new parent.
		if !slices.Contains(clearedCells, column.Cell) || slices.Contains(hiddenCells, column.Cell) {
			continue
		}
		set := op.Set{Column: n}
		if !slices.Contains(cleared, n) {
			set.Value = c.Values[n]
		}
		change.Sets = append(change.Sets, set)
	}
	return change, len(change.Sets) > 0
}

// An effect is what one constraint does to a row that breaks it.
type effect struct {
	hides   bool  // Otherwise the columns read NULL.
	columns []int // They are the constraint's, or those of the foreign key that gives way for it.
	ends    bool  // The schema change would end it, or turn the NULLs into a hidden row.
}

func (c conflict) effects() (effects []effect) {
	isDropped := func(id [16]byte) bool { return slices.Contains(c.dropped, id) }
	for _, fk := range c.table.ForeignKeys {
		if slices.Contains(c.Broken, fk.ID) {
			effects = append(effects, effect{hides: !fk.Nulls(), columns: fk.Columns, ends: isDropped(fk.ID)})
		}
	}
	for _, u := range c.table.Uniques {
		if !slices.Contains(c.Lost, u.ID) {
			continue
		}
		e := effect{hides: true, columns: u.Columns, ends: isDropped(u.ID)}
		for _, fk := range c.table.ForeignKeys {
			if fk.Nulls() && slices.ContainsFunc(fk.Columns, func(n int) bool { return slices.Contains(u.Columns, n) }) {
				e = effect{columns: fk.Columns, ends: e.ends || isDropped(fk.ID)}
				break
			}
		}
		effects = append(effects, e)
	}
	return effects
}

// cellOf is the cell of a constraint's columns, or -1 if they are all in the key.
func (c conflict) cellOf(columns []int) int {
	cell := -1
	for _, n := range columns {
		cell = max(cell, c.table.Columns[n].Cell)
	}
	return cell
}
