package replica

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A cascade is recorded nowhere, so a schema change that drops a constraint or a filter lets go of what that hid.
// A purge is the edits that come before such a change. Its rule is that no removed row may come back as a part of another.
//
// It cannot delete one hidden life of a key whose other lives show. So it writes over that life with what the
// row shows, and recounts. The life then rejoins its row and adds nothing. Its children would return with it, so
// their references to it are enforced for good: the children are deleted, or given their NULLs.
//
// A sole founder also enforces the dropped constraints for good, so that nothing returns.

// A purge gathers those edits.
type purge struct {
	current, next *schema.Catalog
	enforced      [][16]byte            // the dropped constraints that are enforced for good
	rejoined      map[merge.RowKey]bool // the rows that have a life written over
	edits         map[purged]merge.Edit // the latest for each, since more may turn out to be needed
	order         []purged              // as they were first found
	due           []*schema.Table       // those whose rows must be looked at, or looked at again
}

// purged is a row, or one of its lives.
type purged struct {
	row  merge.RowKey
	life op.Lives
}

func newPurge(current, next *schema.Catalog, by actor) *purge {
	p := &purge{current: current, next: next, rejoined: map[merge.RowKey]bool{}, edits: map[purged]merge.Edit{}}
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

// needsRehearsal reports whether lives may return. Under rules 1 a key has only one.
func (p *purge) needsRehearsal() bool {
	return p.current.HasLives() && slices.ContainsFunc(p.current.Tables, p.letsGo)
}

// reachesGroups reports whether the edits depend on the rows of a partitioned table, through lives that return or rejoin.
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
	for row := range p.rejoined {
		reach(row.Table)
	}
	for _, t := range p.current.Tables {
		if p.current.HasLives() && p.letsGo(t) {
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
	enforced := p.enforced
	for _, fk := range t.ForeignKeys {
		var parent []op.Value
		for _, n := range fk.Columns {
			parent = append(parent, c.Values[n])
		}
		if p.rejoined[merge.KeyOf(fk.Parent, parent)] {
			enforced = append(slices.Clip(enforced), fk.ID)
		}
	}
	switch change, isNeeded := (breach{c, t, enforced}).purge(); {
	case change.Verb == op.Delete:
		p.keepOut(t, c)
	case isNeeded && c.Life == "":
		p.add(purged{row: merge.KeyOf(t.ID, c.Key)}, change)
	}
}

// keepOut sees to it that a hidden row or life gives nothing to any row that shows.
func (p *purge) keepOut(t *schema.Table, c merge.Conflict) {
	row := merge.KeyOf(t.ID, c.Key)
	if c.Shown == nil {
		p.add(purged{row: row}, op.Change{Table: t.Number, Verb: op.Delete, Key: c.Key})
		return
	}
	p.add(purged{row, c.Life}, overwriting(t, c))
	p.rejoin(row)
}

func (p *purge) add(target purged, change op.Change) {
	if change.Verb == op.Update && len(change.Sets) == 0 {
		return
	}
	if _, isKnown := p.edits[target]; !isKnown {
		p.order = append(p.order, target)
	}
	p.edits[target] = merge.Edit{Change: change}
}

// rejoin has the tables looked at whose rows may point at a life that is written over.
func (p *purge) rejoin(row merge.RowKey) {
	if p.rejoined[row] {
		return
	}
	p.rejoined[row] = true
	for _, t := range p.childrenOf(row.Table) {
		if !slices.Contains(p.due, t) {
			p.due = append(p.due, t)
		}
	}
}

// overwriting is the update that gives a hidden life all the values that its row shows.
func overwriting(t *schema.Table, c merge.Conflict) op.Change {
	change := op.Change{Table: t.Number, Verb: op.Update, Key: c.Key, Lives: c.Life}
	for n, column := range t.Columns {
		if column.Cell >= 0 {
			change.Sets = append(change.Sets, op.Set{Column: n, Value: c.Shown[n]})
		}
	}
	return change
}

func (p *purge) inOrder() []merge.Edit {
	return mapped(p.order, func(target purged) merge.Edit { return p.edits[target] })
}

// intoOperations divides edits into lists that each fit one operation.
func intoOperations(c *schema.Catalog, edits []merge.Edit) (lists [][]merge.Edit) {
	open, used := map[string]int{}, map[string]int{} // by partition: the last list, and the room that is taken in it
	for _, edit := range edits {
		partition, _ := c.TableByNumber(edit.Table).PartitionOf(edit.Key)
		size := purgedRowBytes
		for _, set := range edit.Sets {
			size += len(set.Value.Text())
		}
		if used[partition] == 0 || used[partition]+size > purgedBytes {
			open[partition], used[partition], lists = len(lists), 0, append(lists, nil)
		}
		lists[open[partition]] = append(lists[open[partition]], edit)
		used[partition] += size
	}
	return lists
}
