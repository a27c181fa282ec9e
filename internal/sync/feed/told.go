package feed

import (
	"sort"

	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/ring"
)

// told remembers which operation each entry of a list stands for. A list that skips nothing
// takes one run, however long it is.
type told struct {
	// runs has the entries that were listed in the history's order, so both fields ascend.
	runs ring.Ring[run]
	// strays has the heads that were listed out of that order.
	strays ring.Ring[run]
	end    uint64 // the number of the next entry
	found  uint64 // the place in runs at which runOf last ended

	// The entries that were listed in order after those in runs may be a span of a lane.
	lane *lane
	span span
	done uint64 // the reader needs nothing before this entry
}

// A span is some entries that stand for consecutive places of a lane.
type span struct{ entry, place, count uint64 }

type run struct {
	entry uint64
	index dag.Index
	count uint64
}

// add lists an operation that comes after all that were added before.
func (t *told) add(i dag.Index) {
	t.spillBefore(t.span.place + t.span.count)
	t.addRun(t.end, i)
	t.end++
}

func (t *told) addRun(entry uint64, i dag.Index) {
	if t.runs.Len() > 0 {
		if last := t.runs.Back(); last.entry+last.count == entry && last.index+dag.Index(last.count) == i {
			last.count++
			return
		}
	}
	t.runs.Push(run{entry, i, 1})
}

// addPlace is add for the operation at a place of the lane.
func (t *told) addPlace(place uint64) {
	if s := &t.span; s.entry+s.count != t.end || s.place+s.count != place {
		t.spillBefore(s.place + s.count)
		*s = span{t.end, place, 0}
	}
	t.span.count++
	t.end++
}

// spilledEntries is how many entries that are done stay when they leave a span. A record names an older parent in full.
const spilledEntries = 256

// spillBefore moves the span's entries before some place to runs, or forgets them.
func (t *told) spillBefore(place uint64) {
	s := &t.span
	count := min(max(place, s.place)-s.place, s.count)
	kept := t.done - min(t.done, spilledEntries)
	if count > 0 && s.entry < kept {
		t.forgetBefore(kept)
	}
	for n := max(kept, s.entry) - s.entry; n < count; n++ {
		t.addRun(s.entry+n, *t.lane.indexes.At(s.place + n))
	}
	*s = span{s.entry + count, s.place + count, s.count - count}
}

// addStray lists an operation out of order. It will not be found by entryOf.
func (t *told) addStray(i dag.Index) {
	t.strays.Push(run{t.end, i, 1})
	t.end++
}

// indexOf is the operation of an entry, or zero if that has been forgotten.
func (t *told) indexOf(entry uint64) dag.Index {
	if s := t.span; entry-s.entry < s.count {
		return *t.lane.indexes.At(s.place + entry - s.entry)
	}
	for _, runs := range [...]*ring.Ring[run]{&t.runs, &t.strays} {
		r := lastRun(runs, func(r *run) bool { return r.entry <= entry })
		if r != nil && entry < r.entry+r.count {
			return r.index + dag.Index(entry-r.entry)
		}
	}
	return 0
}

// runOf is the run that has an operation. It is empty if there is none.
func (t *told) runOf(i dag.Index) run {
	if s := t.span; s.count > 0 && i >= *t.lane.indexes.At(s.place) {
		if place := t.lane.placeFrom(i); place-s.place < s.count && *t.lane.indexes.At(place) == i {
			return run{s.entry + place - s.place, i, 1}
		}
		return run{}
	}
	first, end := t.runs.First(), t.runs.End()
	if first == end || i < t.runs.Front().index {
		return run{}
	}
	// A hub's list of one group has a run for nearly every entry. Parents are sought in descending
	// order, so the search goes back from the last answer, in strides that double.
	if t.runs.Has(t.found) && i < t.runs.At(t.found).index {
		end = t.found
	}
	low := end - 1
	for stride := uint64(1); t.runs.At(low).index > i; stride *= 2 {
		low, end = low-min(stride, low-first), low
	}
	t.found = low + uint64(sort.Search(int(end-low-1), func(n int) bool { return t.runs.At(low+1+uint64(n)).index > i }))
	if r := t.runs.At(t.found); r.has(i) {
		return *r
	}
	return run{}
}

func (r *run) has(i dag.Index) bool { return uint64(i-r.index) < r.count }

func (r *run) entryOf(i dag.Index) uint64 { return r.entry + uint64(i-r.index) }

// lastRun is the last run that starts early enough, or nil.
func lastRun(runs *ring.Ring[run], early func(*run) bool) *run {
	if runs.Len() > 0 && early(runs.Back()) {
		return runs.Back()
	}
	first := runs.First()
	count := sort.Search(runs.Len(), func(n int) bool { return !early(runs.At(first + uint64(n))) })
	if count == 0 {
		return nil
	}
	return runs.At(first + uint64(count) - 1)
}

// sparseReach is how many entries that are done a list remembers outside its lane, in about 100 KB.
const sparseReach = 4096

// noteDone takes in that the reader needs nothing before an entry, though a record may yet give a parent as a distance, of up to reach.
func (t *told) noteDone(entry, reach uint64) {
	t.done = entry
	if t.lane != nil { // Nearly every entry of its backlog takes a run.
		reach = min(reach, max(sparseReach, t.span.count))
	}
	if t.lane != nil && t.span.count > spilledEntries { // The runs of a long backlog would otherwise stay for hours.
		reach = min(reach, t.span.count)
	}
	t.forgetBefore(entry - min(entry, reach))
}

// forgetBefore may forget the entries before that one.
func (t *told) forgetBefore(entry uint64) {
	for _, runs := range [...]*ring.Ring[run]{&t.runs, &t.strays} {
		for runs.Len() > 0 && runs.Front().entry+runs.Front().count <= entry {
			runs.Pop()
		}
	}
}
