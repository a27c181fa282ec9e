package replica

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A cascade is recorded nowhere, so a schema change that drops a constraint or a filter lets go of what that hid.
// A purge is the adjustments that come before such a change. Its rule is that no removed row may come back as a part of another.
//
// tables.Adjuster.KeepOut ends such a life, and its children stay hidden.
// A sole founder also enforces the dropped constraints for good, so that nothing returns.

// A purge gathers those adjustments.
type purge struct {
	current, next *schema.Catalog
	enforced      [][16]byte // the dropped constraints that are enforced for good
	rows          map[merge.RowKey]*purgedRow
	order         []*purgedRow    // as they were first found
	due           []*schema.Table // those whose rows must be looked at
}

// A purgedRow is a key that needs adjustments.
type purgedRow struct {
	table   *schema.Table
	key     []op.Value
	lives   map[op.Life]bool // the hidden ones that must be kept out; empty for the whole row, and nil for none
	cleared []op.Set
	// firstWrite is set once all the rows have been found.
	firstWrite Pos
}

func newPurge(current, next *schema.Catalog, by actor) *purge {
	p := &purge{current: current, next: next, rows: map[merge.RowKey]*purgedRow{}}
	for _, t := range current.Tables {
		if dropped := t.DroppedConstraints(next); len(dropped) > 0 && by == byThisDevice {
			p.enforced, p.due = append(p.enforced, dropped...), append(p.due, t)
		}
	}
	return p
}

// letsGo reports whether hidden rows of a table may return by the change to that table itself.
// ReturnCheck refuses a change that both drops a constraint and lets go of a filtered row.
func (p *purge) letsGo(t *schema.Table) bool {
	kept := p.next.TableByID(t.ID)
	return len(p.enforced) == 0 && kept != nil && (t.LosesFilter(kept) || len(t.DroppedConstraints(p.next)) > 0)
}

// needsRehearsal reports whether lives may return.
func (p *purge) needsRehearsal() bool {
	return slices.ContainsFunc(p.current.Tables, p.letsGo)
}

// reachesGroups reports whether the adjustments depend on the rows of a partitioned table, through lives that return.
func (p *purge) reachesGroups() bool {
	reached := map[schema.TableID]bool{}
	var reach func(schema.TableID)
	reach = func(id schema.TableID) {
		if !reached[id] {
			reached[id] = true
			for _, child := range p.childrenOf(id) {
				reach(child.ID)
			}
		}
	}
	for _, t := range p.current.Tables {
		if p.letsGo(t) {
			reach(t.ID)
		}
	}
	return slices.ContainsFunc(p.current.Tables, func(t *schema.Table) bool { return reached[t.ID] && t.PartitionColumn() >= 0 })
}

// childrenOf lists the tables that point at a table, and that the change keeps.
func (p *purge) childrenOf(parent schema.TableID) (children []*schema.Table) {
	for _, t := range p.current.Tables {
		isChild := slices.ContainsFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Parent == parent })
		if isChild && p.next.TableByID(t.ID) != nil {
			children = append(children, t)
		}
	}
	return children
}

// visit notes what a conflict in a table needs.
func (p *purge) visit(t *schema.Table, c merge.Conflict) {
	switch change, isNeeded := (breach{c, t, p.enforced}).purge(); {
	case change.Verb == op.Delete:
		p.keepOut(t, c)
	case isNeeded && c.Life == "":
		p.row(t, c.Key).cleared = change.Sets
	}
}

// keepOut sees to it that a hidden row or life gives nothing to any row that shows.
func (p *purge) keepOut(t *schema.Table, c merge.Conflict) {
	row := p.row(t, c.Key)
	if row.lives == nil {
		row.lives = map[op.Life]bool{}
	}
	for life := range c.Life.All() {
		row.lives[life] = true
	}
}

func (p *purge) row(t *schema.Table, key []op.Value) *purgedRow {
	k := merge.KeyOf(t.ID, key)
	if p.rows[k] == nil {
		p.rows[k] = &purgedRow{table: t, key: key}
		p.order = append(p.order, p.rows[k])
	}
	return p.rows[k]
}
