package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Where the owner is outside the primary key, a replacement hands a row over by an update: a rewrite. That sets the owner's whole
// cell, so it copies the cell's other values. The rewrite and its corrections are listed whenever they differ from the cell's
// last other live write, with the new owner in place of the old.

// valueIn is what a write sets a present column to.
func (r *Row) valueIn(w *Write, column int) (_ op.Value, isSet bool) {
	for _, set := range w.Sets {
		if r.ColumnOf(&w.Change, set) == column {
			return set.Value, true
		}
	}
	return op.Value{}, false
}

// settersOf keeps those of some writes that set a present column.
func (r *Row) settersOf(writes []*Write, column int) []*Write {
	return slices.DeleteFunc(slices.Clone(writes), func(w *Write) bool {
		_, isSet := r.valueIn(w, column)
		return !isSet || w.Fate == InNoRow
	})
}

func (f *finder) wholeHistory() []*Write {
	if f.history == nil {
		f.history = f.source.History(f.row.Writes[0])
	}
	return f.history
}

// seenBy is the value that a present column had for a write's writer.
func (f *finder) seenBy(w *Write, column int) op.Value {
	known := f.source.KnownTo(w.Pos)
	for _, earlier := range slices.Backward(f.wholeHistory()) {
		if value, isSet := f.row.valueIn(earlier, column); isSet && earlier.Pos < w.Pos && known.Has(earlier.Pos) {
			return value
		}
	}
	return f.row.Table.Columns[column].Default
}

// replacesOwner reports whether an update has put another key in place of a revoked owner, in a present column.
func (f *finder) replacesOwner(w *Write, column int) bool {
	isKeyHere := func(set op.Set) bool {
		_, err := op.ParseKey(set.Value.Text())
		return err == nil && f.row.ColumnOf(&w.Change, set) == column
	}
	if w.Verb != op.Update || !slices.ContainsFunc(f.source.OwnersSetBy(w), isKeyHere) {
		return false
	}
	seen := f.seenBy(w, column)
	lost, err := op.ParseKey(seen.Text())
	return err == nil && seen != f.valueOrDefault(w, column) && f.source.KnewRevoked(w.Pos, lost)
}

// rewrites reports whether a write is a rewrite of a present cell.
func (f *finder) rewrites(w *Write, cell int) bool {
	for number, column := range f.row.Table.Columns {
		if column.Cell == cell && f.replacesOwner(w, number) {
			return true
		}
	}
	return false
}

// lastRewrites divides the writes to a cell. It gives the rewrites at their end, latest first, and the last write that
// is neither a rewrite nor a correction of one. That is nil if there is none, or it lies too far back.
func (f *finder) lastRewrites(writes []*Write, cell int) (rewrites []*Write, original *Write) {
	const mostWrites = 8 * mostHandovers
	writes = writes[max(len(writes)-mostWrites, 0):]
	known := map[*Write]bool{}
	isRewrite := func(w *Write) bool {
		if _, isKnown := known[w]; !isKnown {
			known[w] = f.rewrites(w, cell)
		}
		return known[w]
	}
	for i, w := range slices.Backward(writes) {
		isCorrected := func(earlier *Write) bool { return earlier.mayBeCorrectedBy(w) && isRewrite(earlier) }
		switch {
		case slices.ContainsFunc(writes[:i], isCorrected):
		case isRewrite(w):
			rewrites = append(rewrites, w)
		default:
			return rewrites, w
		}
	}
	return rewrites, nil
}

// asRewrite is asCopy for an update.
func (f *finder) asRewrite(c *Conflict) bool {
	var cells []int
	for _, set := range f.source.OwnersSetBy(c.Write) {
		owner := f.row.ColumnOf(&c.Write.Change, set)
		if owner < 0 || slices.Contains(cells, f.row.Table.Columns[owner].Cell) {
			continue
		}
		cells = append(cells, f.row.Table.Columns[owner].Cell)
		if stale := f.staleCellOf(owner); stale.rewrite == c.Write {
			for _, set := range stale.sets {
				c.add(doubt{recount: set, atWrite: set})
			}
			c.copied = append(c.copied, stale.original)
		}
	}
	return len(c.Recounts) > 0
}

// A staleCell is one whose last rewrite differs from the original.
type staleCell struct {
	rewrite, original *Write
	sets              []op.Set // what the rewrite would have set, by the present verdicts
}

// staleCellOf is zero if the cell of an owner's column is not stale.
func (f *finder) staleCellOf(owner int) staleCell {
	stale, isKnown := f.staleCells[owner]
	if !isKnown {
		if f.staleCells == nil {
			f.staleCells = map[int]staleCell{}
		}
		stale = f.findStaleCell(owner)
		f.staleCells[owner] = stale
	}
	return stale
}

func (f *finder) findStaleCell(owner int) staleCell {
	cell, writes := f.row.Table.Columns[owner].Cell, f.row.settersOf(f.row.Writes, owner)
	rewrites, original := f.lastRewrites(writes, cell)
	if len(rewrites) == 0 || original == nil {
		return staleCell{}
	}
	stale, differs := staleCell{rewrite: rewrites[0], original: original}, false
	for number, column := range f.row.Table.Columns {
		if column.Cell != cell {
			continue
		}
		value := f.valueOrDefault(original, number)
		for _, rewrite := range slices.Backward(rewrites) {
			value = f.afterRewrite(rewrite, number, value)
		}
		stale.sets = append(stale.sets, op.Set{Column: number, Value: value})
		differs = differs || value != f.valueOrDefault(writes[len(writes)-1], number)
	}
	if !differs {
		return staleCell{}
	}
	return stale
}

func (f *finder) valueOrDefault(w *Write, column int) op.Value {
	if value, isSet := f.row.valueIn(w, column); isSet {
		return value
	}
	return f.row.Table.Columns[column].Default
}

// afterRewrite is what a rewrite would have set a column to, had it seen that value there. What its writer changed of its own accord stays.
func (f *finder) afterRewrite(rewrite *Write, column int, value op.Value) op.Value {
	set, seen := f.valueOrDefault(rewrite, column), f.seenBy(rewrite, column)
	isCopied := set == seen || f.hasCopiedLapsedNull(rewrite, rewrite.Key, f.row.Table.Columns[column])
	if isCopied || f.replacesOwner(rewrite, column) && value != seen {
		return value
	}
	return set
}

// writesBehind lists the writes, cancelled or not, to the cells of a rewrite's conflict.
func (f *finder) writesBehind(c *Conflict) (writes []*Write) {
	for _, set := range c.Recounts {
		writes = append(writes, f.row.settersOf(f.wholeHistory(), set.Column)...)
	}
	return writes
}
