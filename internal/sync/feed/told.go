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
	strays map[uint64]dag.Index
	end    uint64 // the number of the next entry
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
	if t.strays == nil {
		t.strays = map[uint64]dag.Index{}
	}
	t.strays[t.end] = i
	t.end++
}

// indexOf is the operation of an entry, or zero if that has been forgotten.
func (t *told) indexOf(entry uint64) dag.Index {
	r := t.lastRun(func(r *run) bool { return r.entry <= entry })
	if r != nil && entry < r.entry+r.count {
		return r.index + dag.Index(entry-r.entry)
	}
	return t.strays[entry]
}

// runOf is the run that has an operation. It is empty if there is none.
func (t *told) runOf(i dag.Index) run {
	if r := t.lastRun(func(r *run) bool { return r.index <= i }); r != nil && r.has(i) {
		return *r
	}
	return run{}
}

func (r *run) has(i dag.Index) bool { return uint64(i-r.index) < r.count }

func (r *run) entryOf(i dag.Index) uint64 { return r.entry + uint64(i-r.index) }

// lastRun is the last run that starts early enough, or nil.
func (t *told) lastRun(early func(*run) bool) *run {
	first := t.runs.First()
	count := sort.Search(t.runs.Len(), func(n int) bool { return !early(t.runs.At(first + uint64(n))) })
	if count == 0 {
		return nil
	}
	return t.runs.At(first + uint64(count) - 1)
}

// forgetBefore may forget the entries before that one.
func (t *told) forgetBefore(entry uint64) {
	for t.runs.Len() > 0 && t.runs.Front().entry+t.runs.Front().count <= entry {
		t.runs.Pop()
	}
}
