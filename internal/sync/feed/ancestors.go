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

// partBytes is about the size of each part of an answer.
const partBytes = 32 << 10

// OnWantAncestors chooses the answer to a request for some operations and their ancestors, for a
// reader who may have what is in the view, up to until. An error is a failure to read the history.
//
// It serves the earliest of them, since the reader can admit those at once and pass them on. But
// nothing may show where the reader's part of the very earliest's chain ends, so that one could fill
// the answer with what the reader holds. Those that follow it therefore go first, while they fit whole.
func (f *Feed) OnWantAncestors(m *wire.WantAncestors, view *names.View, until dag.Index) (err error) {
	f.unwanted = nil // The reader has come to a descendant. What follows may be interleaved with live operations, and is best listed.
	f.ancestors, err = f.chooseAncestors(m, view, until)
	return err
}

// Lost is the answer to a request for some operations and their ancestors, in one part.
func (f *Feed) Lost(ids []op.ID, view *names.View, until dag.Index) (*wire.Lost, error) {
	chosen, err := f.chooseAncestors(&wire.WantAncestors{IDs: ids}, view, until)
	if err != nil {
		return nil, err
	}
	answer := new(wire.Lost)
	for _, i := range slices.Backward(chosen) {
		o, err := f.source.History.Op(i)
		if err != nil {
			return nil, err
		}
		answer.Ops = append(answer.Ops, o.Encode())
	}
	return answer, nil
}

func (f *Feed) chooseAncestors(m *wire.WantAncestors, view *names.View, until dag.Index) ([]dag.Index, error) {
	goals := f.findReadable(m.IDs, view, until)
	if len(goals) == 0 {
		return nil, nil
	}
	d := descent{history: f.source.History, taken: map[dag.Index]bool{}, held: map[dag.Chain]dag.Index{}}
	for _, i := range f.findReadable(m.Held, view, until) {
		d.held[d.history.Entry(i).Author] = i
	}

	bytes := max(int(m.Bytes), wire.AncestorsBytes)
	earliest, later := goals[0], goals[1:]
	for len(later) > 0 && d.takeWhole(later[0], earliest, bytes-wire.AncestorsBytes/3) {
		later = later[1:]
	}
	for _, goal := range slices.Concat(goals[:1], later) {
		d.visit(goal)
		if !d.take(0, bytes) {
			break
		}
	}
	f.reads += d.reads
	return slices.Sorted(maps.Keys(d.taken)), d.err
}

// findReadable finds those of some operations that the reader may have, in order. An operation's
// ancestors are earlier, and in its partition or the root, so they may be read too.
func (f *Feed) findReadable(ids []op.ID, view *names.View, until dag.Index) (found []dag.Index) {
	history := f.source.History
	f.reads += readsPerFind * len(ids)
	for _, id := range ids {
		if i := history.Find(id); i != 0 && i <= until && view.Covers(i, history.Entry(i).Author) {
			found = append(found, i)
		}
	}
	slices.Sort(found)
	return found
}

// OwesAncestors reports whether an answer has been chosen, and has not all been sent.
func (f *Feed) OwesAncestors() bool { return len(f.ancestors) > 0 }

// Ancestors is the next part of that answer. It leaves out what the reader may no longer have.
// An error is a failure to read the history.
func (f *Feed) Ancestors(view *names.View, until dag.Index) (*wire.Ancestors, error) {
	history, part := f.source.History, new(wire.Ancestors)
	for bytes := 0; len(f.ancestors) > 0 && bytes < partBytes; {
		last := len(f.ancestors) - 1
		i := f.ancestors[last]
		f.ancestors = f.ancestors[:last]
		if i > until || !view.Covers(i, history.Entry(i).Author) {
			continue
		}
		o, err := history.Op(i)
		if err != nil {
			return nil, err
		}
		part.Ops = append(part.Ops, o.Encode())
		bytes += o.Size()
	}
	part.More = f.OwesAncestors()
	if !part.More {
		f.ancestors = nil
	}
	return part, nil
}

// A descent gathers ancestors for an answer. It goes on to prevs and to cancelled parents, as the
// reader most likely holds the others.
type descent struct {
	history  dag.Reader
	frontier []dag.Index             // the operations that are next, ascending
	held     map[dag.Chain]dag.Index // an operation that the reader holds, of each of some chains
	taken    map[dag.Index]bool      // the operations so far
	order    []dag.Index             // the same, as they were taken
	bytes    int                     // at least the size of their full forms
	parents  []dag.Index             // scratch space
	reads    int                     // the work on the log
	err      error                   // the first failure to read the history
}

func (d *descent) visit(i dag.Index) {
	at, found := slices.BinarySearch(d.frontier, i)
	if !found && !d.taken[i] && !d.isHeld(i) {
		d.frontier = slices.Insert(d.frontier, at, i)
	}
}

// isHeld reports whether the reader has said that it holds an operation, or a later one of its branch.
func (d *descent) isHeld(i dag.Index) bool {
	if len(d.held) == 0 {
		return false
	}
	e := d.history.Entry(i)
	tip := d.held[e.Author]
	return i <= tip && (!d.history.Forked(e.Author) || d.history.Ancestor(tip, e.Seq) == i)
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
		var stored dag.Record
		if stored, d.err = d.history.Record(latest); d.err != nil {
			break
		}
		d.parents = stored.Parents.AppendTo(d.parents[:0])
		size := d.sizeOf(&stored)
		d.reads += 1 + size/bytesPerRead
		if d.bytes+size > bytes && len(d.taken) > 0 {
			return false
		}
		d.frontier = d.frontier[:last]
		d.taken[latest] = true
		d.order = append(d.order, latest)
		d.bytes += size
		for _, parent := range d.parents {
			if parent == stored.Prev || !d.history.Live(parent) {
				d.visit(parent)
			}
		}
	}
	return d.err == nil
}

// sizeOf is at least the size of an operation's full form.
func (d *descent) sizeOf(stored *dag.Record) int {
	const headerBytes = 4*len(op.ID{}) + 24 // the database, the author, prev and the catalog, and some numbers
	return headerBytes + len(d.history.PartitionOf(stored.Author)) + len(op.ID{})*stored.Parents.Count() + len(stored.Rest)
}
