package conflict

import (
	"slices"
	"sort"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A counter has the writes that make up one counter of a row that shows: its last recount, and the additions after that.
type counter struct {
	writes []*Write
	places []int   // in Row.Writes, ascending
	totals []int64 // after each of those writes
	// recounted is the place of the recount, or -1 if there is none.
	recounted int
}

// counterOf is the counter in a present column.
func (f *finder) counterOf(column int) *counter {
	if c := f.counters[column]; c != nil {
		return c
	}
	c := &counter{recounted: -1}
	for place, w := range f.row.Writes {
		for _, set := range w.Sets {
			if !w.Counts(set) || f.row.ColumnOf(&w.Change, set) != column {
				continue
			}
			if !set.Add {
				c = &counter{recounted: place}
			}
			c.totals = append(c.totals, c.totalOf(len(c.places))+set.Value.Int())
			c.writes, c.places = append(c.writes, w), append(c.places, place)
		}
	}
	if f.counters == nil {
		f.counters = map[int]*counter{}
	}
	f.counters[column] = c
	return c
}

// totalOf is the total after the first few writes.
func (c *counter) totalOf(few int) int64 {
	if few == 0 {
		return 0
	}
	return c.totals[few-1]
}

// A doubt is a counter whose value would differ, had a write been a recount.
type doubt struct {
	earlier []*Write // the counter's writes that the recount would have replaced. Doubts share them
	recount op.Set   // what the counter would be now
	atWrite op.Set   // and what it would be at the end of the write's own millisecond
}

// doubtAt compares a counter with what the write at a place took it to be just before.
func (f *finder) doubtAt(place int, set op.Set, assumed int64) (_ doubt, differs bool) {
	column := f.row.ColumnOf(&f.row.Writes[place].Change, set)
	if column < 0 {
		return doubt{}, false
	}
	c := f.counterOf(column)
	before, _ := slices.BinarySearch(c.places, place)
	excess := c.totalOf(before) - assumed
	if c.recounted >= place || excess == 0 {
		return doubt{}, false
	}
	notLater := sort.Search(len(c.writes), func(i int) bool { return c.writes[i].OrderMs > f.row.Writes[place].OrderMs })
	after := func(few int) op.Set { return op.Set{Column: column, Value: op.Int(c.totalOf(few) - excess)} }
	return doubt{c.writes[:before:before], after(len(c.places)), after(notLater)}, true
}

func (c *Conflict) add(d doubt) {
	c.Recounts, c.doubts = append(c.Recounts, d.recount), append(c.doubts, d)
}

// RecountsAtWrite is Recounts for a recount that has the time of the conflict's write.
func (c *Conflict) RecountsAtWrite() (sets []op.Set) {
	for _, d := range c.doubts {
		sets = append(sets, d.atWrite)
	}
	return byColumn(sets)
}

// earlierCounts lists the earlier writes of all the conflict's doubts, each once.
func (c *Conflict) earlierCounts() []*Write {
	counts := c.doubts[0].earlier
	for _, d := range c.doubts[1:] {
		if slices.Equal(d.earlier, counts) { // as when only inserts have written the counters
			continue
		}
		isListed := map[*Write]bool{}
		for _, w := range counts {
			isListed[w] = true
		}
		counts = append(counts, slices.DeleteFunc(slices.Clone(d.earlier), func(w *Write) bool { return isListed[w] })...)
	}
	return counts
}

// addTotals notes each counter to which the insert at a place has added, and that another insert's row had counted already.
func (f *finder) addTotals(c *Conflict, place int) {
	isInsert := func(w *Write) bool { return w.Verb == op.Insert }
	if c.Write.Fate == Repeated || !slices.ContainsFunc(f.row.Writes[:place], isInsert) {
		return
	}
	for _, set := range c.Write.Sets {
		if !set.Add || set.Value.Int() == 0 {
			continue
		}
		if d, differs := f.doubtAt(place, set, 0); differs {
			c.add(d)
		}
	}
}

// addSavedCounts notes each counter that the write at a place has saved back, and that a write which it had not seen has changed.
func (f *finder) addSavedCounts(c *Conflict, place int) {
	for _, saved := range c.Write.Saved {
		d, _ := f.doubtAt(place, saved, saved.Value.Int())
		d.earlier = slices.DeleteFunc(slices.Clone(d.earlier), func(w *Write) bool { return f.hasSeen(c.Write, w) })
		if len(d.earlier) > 0 {
			c.add(d)
		}
	}
}
