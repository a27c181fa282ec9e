package feed

import (
	"maps"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/names"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// readsPerFind is what searching the history for an id costs.
const readsPerFind = 8

// Ancestors answers a request for some operations and their ancestors, for a reader who may have
// what is in the view, up to until. An error is a failure to read the history.
//
// It serves the earliest of them, since the reader can admit those at once and pass them on. But
// nothing shows where the reader's part of the very earliest's chain ends, so that one could fill
// the answer with what the reader holds. Those that follow it therefore go first, while they fit whole.
func (f *Feed) Ancestors(ids []op.ID, view *names.View, until dag.Index) (*wire.Ancestors, error) {
	history := f.source.History
	var goals []dag.Index
	f.reads += readsPerFind * len(ids)
	for _, id := range ids {
		// An operation's ancestors are earlier, and in its partition or the root, so they may be read too.
		if i := history.Find(id); i != 0 && i <= until && view.Has(history.Entry(i).Author) {
			goals = append(goals, i)
		}
	}
	answer := new(wire.Ancestors)
	if len(goals) == 0 {
		return answer, nil
	}
	slices.Sort(goals)

	d := descent{history: history, taken: map[dag.Index][]byte{}}
	earliest, later := goals[0], goals[1:]
	for len(later) > 0 && d.takeWhole(later[0], earliest, wire.AncestorsBytes*2/3) {
		later = later[1:]
	}
	for _, goal := range slices.Concat(goals[:1], later) {
		d.visit(goal)
		if !d.take(0, wire.AncestorsBytes) {
			break
		}
	}

	for _, i := range slices.Backward(slices.Sorted(maps.Keys(d.taken))) {
		answer.Ops = append(answer.Ops, d.taken[i])
	}
	f.reads += d.reads
	return answer, d.err
}

// A descent gathers ancestors for an answer. It goes on to prevs and to cancelled parents, as the
// reader most likely holds the others.
type descent struct {
	history  dag.Reader
	frontier []dag.Index          // the operations that are next, ascending
	taken    map[dag.Index][]byte // the full forms so far
	order    []dag.Index          // their indexes, as they were taken
	bytes    int                  // their size
	reads    int                  // the work on the log
	err      error                // the first failure to read the history
}

func (d *descent) visit(i dag.Index) {
	at, found := slices.BinarySearch(d.frontier, i)
	if !found && d.taken[i] == nil {
		d.frontier = slices.Insert(d.frontier, at, i)
	}
}

// takeWhole takes a goal and all its ancestors after floor, if the total then fits in that many
// bytes. Otherwise it takes nothing, and reports false.
func (d *descent) takeWhole(goal, floor dag.Index, bytes int) bool {
	count, size := len(d.order), d.bytes
	d.visit(goal)
	fitted := d.take(floor, bytes) && d.bytes <= bytes
	if !fitted {
		for _, i := range d.order[count:] {
			delete(d.taken, i)
		}
		d.order, d.bytes = d.order[:count], size
		d.frontier = slices.DeleteFunc(d.frontier, func(i dag.Index) bool { return i > floor })
	}
	return fitted
}

// take takes the frontier and its ancestors after floor, latest first. It reports whether they
// all fitted in a total of that many bytes. The answer's first operation always does.
func (d *descent) take(floor dag.Index, bytes int) (fitted bool) {
	for len(d.frontier) > 0 && d.err == nil {
		last := len(d.frontier) - 1
		latest := d.frontier[last]
		if latest <= floor {
			break
		}
		var o *op.Op
		if o, d.err = d.history.Op(latest); d.err != nil {
			break
		}
		d.reads += 1 + o.Size()/bytesPerRead
		isFull := d.bytes+o.Size() > bytes || len(d.taken) == wire.MaxAncestors
		if isFull && len(d.taken) > 0 {
			return false
		}
		d.frontier = d.frontier[:last]
		d.taken[latest] = o.Encode()
		d.order = append(d.order, latest)
		d.bytes += o.Size()
		d.visitParents(latest)
	}
	return d.err == nil
}

func (d *descent) visitParents(i dag.Index) {
	stored, err := d.history.Record(nil, i)
	if err != nil {
		d.err = err
		return
	}
	for _, parent := range stored.Parents {
		if parent == stored.Prev || !d.history.Live(parent) {
			d.visit(parent)
		}
	}
}
