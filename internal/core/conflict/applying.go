package conflict

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// To apply a write is to do what it did, and no more. A recount and a delete also take away what others have written,
// so they must not simply be made again now. This file decides nothing that shows: it only guides the device that settles.

// A Placement is where an application goes in the order of its row's writes.
type Placement struct {
	// Behind is the write that the application just follows: the conflict's own, or a later one that the application must replace.
	Behind *Write
	// IsInTarget says that Behind is a write to the row that is applied to.
	IsInTarget bool
	// Sets is the application's. Its recounts include the later counts that cannot follow it at that place.
	Sets []op.Set
	// Awaits, unless it is nil, is an earlier write to a recounted counter that must be settled first. Another device
	// may be applying that write, and the recount can be placed behind an application only once this device has made one too.
	Awaits *Write
	// Dismissed, unless it is nil, is such a write that has been dismissed. Another device's application would outlast
	// the dismissal, and this device can no longer make one. So the recount has no safe place.
	Dismissed *Write
}

// PlaceApplication places an application to a row that shows, if it has a recount or is of a barred write to its own key. Sets are by present column.
//
// A barred write goes back to its own place, if its row is still the same. In any other row the application must follow the
// row's inserts, and the values that it is applied over. All later additions stay, whether or not this device has them.
func (c *Conflict) PlaceApplication(key []op.Value, sets []op.Set) Placement {
	w, target := c.Write, c.finder.source.Row(c.Row.Table.ID, key)
	writes := slices.DeleteFunc(slices.Clone(target.Writes), func(other *Write) bool { return !other.IsInRow() })
	isOwnKey := slices.Equal(key, c.Row.Key)
	isInPlace := c.Kind == Barred && isOwnKey && slices.ContainsFunc(writes, func(other *Write) bool {
		return other.Verb == op.Insert && other.Hosts.Meets(w.Hosts)
	})
	isReplaced := func(other *Write) bool {
		original := c.originalOf(other)
		isApplied := original != other
		return slices.ContainsFunc(target.SetsOf(other), func(theirs op.Set) bool {
			isShared := slices.ContainsFunc(sets, func(own op.Set) bool { return own.Column == theirs.Column })
			return isShared && (isApplied && w.follows(original) || !isApplied && !isInPlace && !theirs.Add)
		}) || !isInPlace && other.Verb == op.Insert && other.Entry != op.Replace
	}

	p := Placement{Behind: w, IsInTarget: isOwnKey, Sets: slices.Clone(sets)}
	if !isInPlace {
		p.Awaits, p.Dismissed = c.countsBeforeRecount(sets)
	}
	placeMs := w.TimeMs + w.Lift
	if isOwnKey {
		placeMs = w.OrderMs
	}
	for _, other := range writes {
		if other.OrderMs >= placeMs && isReplaced(other) {
			p.Behind, p.IsInTarget, placeMs = other, true, other.OrderMs
		}
	}
	writes = slices.DeleteFunc(writes, func(other *Write) bool { return other.OrderMs > placeMs })
	for i, set := range p.Sets {
		if target.Table.Columns[set.Column].Counter && !set.Add {
			p.Sets[i].Value = c.withLaterCounts(set, target, writes, isReplaced)
		}
	}
	return p
}

// countsBeforeRecount looks at the stranded or barred writes that precede the conflict's, and write a counter which some sets recount.
// It gives the first that is not settled, and the first that is dismissed.
func (c *Conflict) countsBeforeRecount(sets []op.Set) (listed, dismissed *Write) {
	isRecounted := func(theirs op.Set) bool {
		return c.Row.Table.Columns[theirs.Column].Counter && (!theirs.Add || theirs.Value.Int() != 0) &&
			slices.ContainsFunc(sets, func(own op.Set) bool { return own.Column == theirs.Column && !own.Add })
	}
	isEarlierCount := func(w *Write) bool {
		return c.Write.follows(w) && !w.IsInRow() && slices.ContainsFunc(c.Row.SetsOf(w), isRecounted)
	}
	source := c.finder.source
	dismissed = firstOf(slices.Concat(c.Row.Writes, c.Row.Barred), func(w *Write) bool {
		return isEarlierCount(w) && c.Row.settlementOf(source, w) != nil && c.Row.applicationOf(source, w) == nil
	})
	for _, other := range c.finder.In(c.Row, isEarlierCount) {
		if other.Kind == Stranded || other.Kind == Barred {
			return other.Write, dismissed
		}
	}
	return nil, dismissed
}

// withLaterCounts is a recount's value after those of some writes to its counter that came later than the conflict's write, and are to stay.
func (c *Conflict) withLaterCounts(recount op.Set, target *Row, writes []*Write, isReplaced func(*Write) bool) op.Value {
	type count struct {
		op.Set
		original *Write
	}
	var later []count
	for _, other := range writes {
		for _, set := range other.Sets {
			if !other.Counts(set) || target.ColumnOf(&other.Change, set) != recount.Column {
				continue
			}
			original := c.originalOf(other)
			switch {
			case !isReplaced(other) && original.follows(c.Write):
				later = append(later, count{set, original})
			case !set.Add && original == other:
				later = nil // A person's recount has replaced them already.
			}
		}
	}
	slices.SortFunc(later, func(a, b count) int { return a.original.compare(b.original) })
	total := recount.Value.Int()
	for _, next := range later {
		if !next.Add {
			total = 0
		}
		total += next.Value.Int()
	}
	return op.Int(total)
}

// originalOf is the write of the conflict's row that an application applies. It gives any other write back.
func (c *Conflict) originalOf(w *Write) *Write {
	i := slices.IndexFunc(c.Row.Settlements, func(s *Settlement) bool { return s.Marker.Pos == w.Pos })
	if i < 0 {
		return w
	}
	isSettled := func(other *Write) bool { return other.ID.Name() == c.Row.Settlements[i].Marker.Settles }
	return cmp.Or(firstOf(c.Row.Writes, isSettled), firstOf(c.Row.Barred, isSettled), w)
}

func firstOf(writes []*Write, matches func(*Write) bool) *Write {
	if i := slices.IndexFunc(writes, matches); i >= 0 {
		return writes[i]
	}
	return nil
}

// HasLaterEntry is for a barred delete. It reports whether the row has been entered again since, which the delete would have left alone.
// A barred insert counts once anything has reached the row that the delete had not seen, since that may be its application.
func (c *Conflict) HasLaterEntry() bool {
	isLaterInsert := func(w *Write) bool { return w.Verb == op.Insert && w.follows(c.Write) }
	isShown := func(w *Write) bool { return w.IsInRow() && isLaterInsert(w) }
	return slices.ContainsFunc(c.Row.Writes, isShown) || slices.ContainsFunc(c.Row.Barred, isLaterInsert) && c.hasUnseenWrite(c.Row)
}

// MayHaveSpared is for a barred delete, and a row that its cascade would remove now. It reports whether the delete may not have removed that
// row as it is: the row has a write that the delete's writer lacked, or a barred write had pointed the row elsewhere.
func (c *Conflict) MayHaveSpared(table *schema.Table, key []op.Value) bool {
	row := c.finder.source.Row(table.ID, key)
	moves := func(w *Write) bool {
		return w.Verb != op.Delete && slices.ContainsFunc(row.SetsOf(w), func(set op.Set) bool {
			return slices.ContainsFunc(row.Table.ForeignKeys, func(fk schema.ForeignKey) bool { return slices.Contains(fk.Columns, set.Column) })
		})
	}
	return c.hasUnseenWrite(row) || slices.ContainsFunc(row.Barred, moves)
}

// hasUnseenWrite reports whether a row shows a person's write that the conflict's writer did not know.
func (c *Conflict) hasUnseenWrite(row *Row) bool {
	known := c.finder.removerAt(c.Write.Pos).before
	return slices.ContainsFunc(row.Writes, func(w *Write) bool { return w.IsInRow() && !w.isAdjustment() && !known.has(w) })
}
