package tables

import (
	"tidewatch.example/tidewatch/internal/core/op"
)

// An output holds the changes that a step has yet to make in tables, in order. They are made
// many at a time, because SQLite must commit and empty its cache whenever package btree takes over from it.
type output struct {
	rows   []outputRow
	values []op.Value // by column: for each row those that it showed, if any, and then those that it shows
	bytes  int        // of those values
}

type outputRow struct {
	table             outputTable
	from, between, to int // where its two sets of values are
}

// An outputTable is one whose rows go through the output.
type outputTable interface {
	write(f *fold, before, after []op.Value)
}

// emit adds a change to the output, with copies of the row's values. Before is nil if the row did not show, and after if it does not.
func (f *fold) emit(t outputTable, before, after []op.Value) {
	out := &f.output
	from := len(out.values)
	out.rows = append(out.rows, outputRow{t, from, from + len(before), from + len(before) + len(after)})
	out.values = append(append(out.values, before...), after...)
	for i := from; i < len(out.values); i++ {
		const valueBytes = 32
		out.bytes += valueBytes + len(out.values[i].Text())
	}
	if out.bytes > mostOutputBytes {
		f.writeOutput()
	}
}

const mostOutputBytes = 256 << 10

// span is some of the values, or nil for none.
func (out *output) span(from, to int) []op.Value {
	if from == to {
		return nil
	}
	return out.values[from:to:to]
}

// writeOutput brings the tables up to date.
func (f *fold) writeOutput() {
	out := &f.output
	// The rows of the engine's tables come last, or they could alternate with rows that only SQLite can write.
	for _, wantsOwn := range []bool{false, true} {
		for _, row := range out.rows {
			if _, isOwn := row.table.(*ownTable); isOwn == wantsOwn {
				row.table.write(f, out.span(row.from, row.between), out.span(row.between, row.to))
			}
		}
	}
	clear(out.values)
	out.rows, out.values, out.bytes = out.rows[:0], out.values[:0], 0
}

// write changes a row through package btree or, where that cannot, through SQL.
func (t *table) write(f *fold, before, after []op.Value) {
	if !t.areTreesKnown {
		t.trees, t.areTreesKnown = t.findTrees(f.db), true
	}
	switch {
	case f.db.edit(t.trees, before, after):
	case before == nil:
		f.insert(t, after)
	case after == nil:
		f.db.exec(deleteRow{t}, t.keyOf(before)...)
	default:
		f.update(t, before, after)
	}
}

func (f *fold) update(t *table, before, after []op.Value) {
	changed := t.differences(before, after)
	f.args = f.args[:0]
	for _, c := range t.hashOrder {
		if changed&maskOf(c) != 0 {
			f.args = append(f.args, after[c])
		}
	}
	for _, c := range t.Key {
		f.args = append(f.args, after[c])
	}
	f.db.exec(updateRow{t, changed}, f.args...)
	if f.wroteNothing(t) { // see evict
		f.insert(t, after)
	}
}

// An ownTable is one of the engine's own tables, to which very many rows may be added at once.
type ownTable struct {
	name   string
	insert literal // takes the values of all columns
}

func (t *ownTable) write(f *fold, _, row []op.Value) { t.add(f.db, row, len(f.output.rows)) }

// add adds a row, which is among so many that are written together. Only the very same row may already have its key.
func (t *ownTable) add(d *db, row []op.Value, among int) {
	const few = 16 // These do not repay taking the pages from SQLite.
	if d.isBegunInSQLite && among < few || !d.edit(t.treesIn(d), nil, row) {
		d.exec(t.insert, row...)
	}
}
