package replica

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A purge cannot delete one hidden life of a key whose other lives show. So it writes over that life with what the
// row shows, and recounts. The life then rejoins its row and adds nothing. Its children would return with it, so
// their references to it are purged as if they were dropped.

// A purge gathers the edits that must come before a schema change.
type purge struct {
	current, next *schema.Catalog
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

// visit notes what a conflict in a table needs.
func (p *purge) visit(t *schema.Table, dropped [][16]byte, c merge.Conflict) {
	for _, fk := range t.ForeignKeys {
		var parent []op.Value
		for _, n := range fk.Columns {
			parent = append(parent, c.Values[n])
		}
		if p.rejoined[merge.KeyOf(fk.Parent, parent)] {
			dropped = append(slices.Clip(dropped), fk.ID)
		}
	}
	row := merge.KeyOf(t.ID, c.Key)
	change, isNeeded := breach{c, t, dropped}.purge()
	switch {
	case !isNeeded || c.Life != "" && change.Verb != op.Delete:
	case c.Shown == nil:
		p.add(purged{row: row}, change)
	default:
		p.add(purged{row, c.Life}, overwriting(t, c))
		p.rejoin(row)
	}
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
	for _, t := range p.current.Tables {
		isChild := slices.ContainsFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Parent == row.Table })
		if isChild && p.next.TableByID(t.ID) != nil && !slices.Contains(p.due, t) {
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

// operations divides the edits into lists that each fit one operation.
func (p *purge) operations() (lists [][]merge.Edit) {
	open, used := map[string]int{}, map[string]int{} // by partition: the last list, and the room that is taken in it
	for _, target := range p.order {
		edit := p.edits[target]
		partition, _ := p.current.TableByNumber(edit.Table).PartitionOf(edit.Key)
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
