package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

const changesRows = "the schema change would alter rows that several inserts or a settlement have made"

// stagePurge prepares for a schema change that this device makes as the sole founder.
func (r *Replica) stagePurge(next *schema.Catalog) error {
	planned, err := r.planPurge(next, byThisDevice)
	if err != nil {
		return err
	}
	if len(planned.Obstacles) > 0 {
		return fmt.Errorf("%w: %s: %s", schema.ErrConstraint, changesRows, describeObstacles(planned))
	}
	return r.stageAllAdjustments(planned.Changes)
}

// stageProposedPurge prepares for a schema change that the founders have signed. This device makes the adjustments with its
// own grants. If it cannot make them all it refuses, or with force it makes what it can and returns a warning.
func (r *Replica) stageProposedPurge(next *schema.Catalog, force bool) (warning string, err error) {
	planned, err := r.planPurge(next, byFounders)
	if errors.Is(err, sandbox.ErrUnseenRows) {
		warning = "removed rows may come back into rows that reuse their keys, in groups that this device does not follow (use a device that follows every group)"
	} else if err != nil {
		return "", err
	}
	if planned = r.permitted(planned); len(planned.Obstacles) > 0 {
		warning = changesRows + ": " + describeObstacles(planned)
	}
	if warning != "" && !force {
		return "", fmt.Errorf("%w: nothing was submitted, since %s; do that, or force it", schema.ErrConstraint, warning)
	}
	return warning, r.stageAllAdjustments(planned.Changes)
}

// planPurge lists the adjustments that must come before a schema change. The tables must show the whole log.
// With sandbox.ErrUnseenRows, it also gives those for the groups that the device follows.
func (r *Replica) planPurge(next *schema.Catalog, by actor) (planned tables.Adjustments, _ error) {
	if r.tables.IsStandIn() {
		return planned, sandbox.ErrRebuilding
	}
	p := newPurge(r.Ledger.Catalog(), next, by)
	if p.needsRehearsal() {
		state, err := r.tables.Flush()
		if err != nil {
			return planned, err
		}
		defer state.Release()
		if err := tables.Rejoining(context.Background(), state, r.Log.Snapshot(), next, p.keepOut); err != nil {
			return planned, err
		}
	}
	err := r.visitConflicts(p.due, func(t *schema.Table, c merge.Conflict) bool {
		p.visit(t, c)
		return true
	})
	if err != nil {
		return planned, err
	}
	adjuster := r.tables.NewAdjuster(r.permits)
	planned = adjuster.TiesBefore(next)
	for _, row := range p.order {
		row.firstWrite = adjuster.FirstWrite(row.table, row.key)
	}
	// Every replica judges the changes in this order too.
	slices.SortStableFunc(p.order, func(a, b *purgedRow) int { return cmp.Compare(a.firstWrite, b.firstWrite) })
	for _, row := range p.order {
		if row.lives != nil {
			planned.Add(adjuster.KeepOut(row.table, row.key, row.lives))
		}
		planned.Add(adjuster.Clear(row.table, row.key, row.cleared))
	}
	followsAll := !r.Ledger.View().Following.Limited && !r.box.lacksGroup.Load()
	if err := adjuster.Err(); err != nil || followsAll || !p.reachesGroups() {
		return planned, err
	}
	return planned, fmt.Errorf("%w: %w; make it on a device that follows them all, and has caught up", schema.ErrForbidden, sandbox.ErrUnseenRows)
}

// stageAllAdjustments leaves nothing staged if it fails.
func (r *Replica) stageAllAdjustments(changes []op.Change) error {
	err := r.stageAdjustments(changes)
	if err != nil {
		r.Ledger.Abort()
	}
	return err
}

// returnCheck is for a change of the present schema. The tables must show the whole log.
func (r *Replica) returnCheck() sandbox.ReturnCheck {
	return sandbox.ReturnCheck{Base: r.Ledger.Catalog(), Conflicts: r.visitConflicts}
}

// visitConflicts visits the conflicts of some tables' rows, and then those of their hidden lives.
func (r *Replica) visitConflicts(listed []*schema.Table, visit func(*schema.Table, merge.Conflict) bool) error {
	if len(listed) == 0 {
		return nil
	}
	state, err := r.tables.Flush()
	if err != nil {
		return err
	}
	defer state.Release()
	more := true
	err = tables.Conflicts(context.Background(), state, r.Log.Snapshot(), listed, func(t *schema.Table, c merge.Conflict) bool {
		more = visit(t, c)
		return more
	})
	if err != nil || !more {
		return err
	}
	return tables.HiddenLives(context.Background(), state, r.Log.Snapshot(), listed, visit)
}

// A breach is a row that some constraints hide or clear, in a table that is about to lose some.
type breach struct {
	merge.Conflict
	table   *schema.Table
	dropped [][16]byte
}

// purge gives the change that does for good what the dropped constraints do to the row. What the
// others do is left to them, since a revocation may yet undo it.
func (c breach) purge() (_ op.Change, needed bool) {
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

func (c breach) effects() (effects []effect) {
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
func (c breach) cellOf(columns []int) int {
	cell := -1
	for _, n := range columns {
		cell = max(cell, c.table.Columns[n].Cell)
	}
	return cell
}
