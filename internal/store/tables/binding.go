package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A binding relates a table as some operation's own catalog has it to the slots of
// its rows' merge state. It is immutable.
type binding struct {
	table      *table // as the current catalog has it
	own        *schema.Table
	slots      []int  // by column; unused in the key
	isCounter  []bool // by column
	references []boundReference
}

// A boundReference is one of the table's foreign keys.
type boundReference struct {
	slot int
	// column is one of its columns outside the primary key, or -1 if it has none. They
	// are one cell, so a change that sets this one sets the foreign key.
	column int
}

// bind makes a binding, but for its table. SlotOf gives a column's or a foreign key's slot.
func bind(own *schema.Table, slotOf func(id [16]byte) int) *binding {
	b := &binding{own: own, slots: make([]int, len(own.Columns)), isCounter: make([]bool, len(own.Columns))}
	for i, c := range own.Columns {
		if c.Cell >= 0 {
			b.slots[i], b.isCounter[i] = slotOf(c.ID), c.Counter
		}
	}
	for _, fk := range own.ForeignKeys {
		reference := boundReference{slot: slotOf(fk.ID), column: -1}
		for _, c := range fk.Columns {
			if own.Columns[c].Cell >= 0 {
				reference.column = c
			}
		}
		b.references = append(b.references, reference)
	}
	return b
}

// slot is that of a column or a foreign key, which it adds if need be.
func (l *layout) slot(id [16]byte) int {
	if !slices.Contains(l.Slots, id) {
		l.Slots = append(l.Slots, id)
	}
	return l.knownSlot(id)
}

// knownSlot is slot for one that has been added. It is safe on several goroutines.
func (l *layout) knownSlot(id [16]byte) int { return merge.FirstSlot + slices.Index(l.Slots, id) }

func (f *fold) binding(own *schema.Table) *binding {
	if b, ok := f.bindings[own]; ok {
		return b
	}
	const most = 1024 // a liar can cite many combinations of schema changes
	if len(f.bindings) >= most {
		clear(f.bindings)
	}
	var t *table
	if current := f.catalog.TableByID(own.ID); current != nil {
		t = f.tableOf(current)
	} else {
		t = f.droppedTable(own)
	}
	t.layout.Written = true
	b := bind(own, t.layout.slot)
	b.table, f.bindings[own] = t, b
	return b
}

// appendItems appends what a change does to each slot. It reports whether the change
// bears on references: whether it is an insert or a delete, is a tie, or sets a foreign key.
func (b *binding) appendItems(items []merge.Item, c *op.RawChange, cause merge.Cause) (_ []merge.Item, links bool) {
	items, links = merge.AppendBonds(items, c, b.slots), c.Verb != op.Update || c.Tie != nil
	blanks := merge.BlanksOf(b.own, c)
	if c.Verb != op.Update {
		items = merge.AppendExistence(items, c, cause, merge.IsModest(b.own, c))
	}
	for s := range c.Sets.All() {
		item := merge.Item{Slot: b.slots[s.Column], Value: s.Value, IsBlank: blanks.Has(s.Column)}
		switch {
		case s.Add:
			item.Effect = merge.Add
		case b.isCounter[s.Column]:
			item.Effect = merge.Recount
		}
		items = append(items, item)
		for i, reference := range b.references {
			if reference.column == s.Column {
				items = append(items, merge.Item{Slot: reference.slot, Value: blobOf(string(b.own.Reference(c.Named(i))))})
				links = true
			}
		}
	}
	if c.Verb == op.Insert {
		for i, reference := range b.references {
			if reference.column < 0 {
				items = append(items, merge.Item{Slot: reference.slot, Effect: merge.Note, Note: string(b.own.Reference(c.Named(i)))})
			}
		}
	}
	return items, links
}
