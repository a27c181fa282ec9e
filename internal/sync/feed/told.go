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
}

type run struct {
	entry uint64
	index dag.Index
	count uint64
}

// add lists an operation that comes after all that were added before.
func (t *told) add(i dag.Index) {
	if t.runs.Len() > 0 {
		if last := t.runs.Back(); last.entry+last.count == t.end && last.index+dag.Index(last.count) == i {
			last.count++
			t.end++
			return
		}
	}
	t.runs.Push(run{t.end, i, 1})
	t.end++
}

// addStray lists an operation out of order. It will not be found by entryOf.
func (t *told) addStray(i dag.Index) {
	t.strays.Push(run{t.end, i, 1})
	t.end++
}

// indexOf is the operation of an entry, or zero if that has been forgotten.
func (t *told) indexOf(entry uint64) dag.Index {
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

// forgetBefore may forget the entries before that one.
func (t *told) forgetBefore(entry uint64) {
	for _, runs := range [...]*ring.Ring[run]{&t.runs, &t.strays} {
		for runs.Len() > 0 && runs.Front().entry+runs.Front().count <= entry {
			runs.Pop()
		}
	}
}
