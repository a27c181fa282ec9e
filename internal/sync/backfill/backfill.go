// Package backfill fetches the ancestors of an operation backwards, by their ids.
//
// A list cannot bring an ancestor that it has passed, or left out. That happens to a cancelled
// operation whose wanted descendant came too late to keep it, and to one whose name stood for
// another branch. Whatever one honest replica has built on, all must take, so there is no limit
// on how many are fetched. Memory is bounded all the same. On the way down a Walk keeps the
// answers for which it has room. Of the others it remembers only what it asked for, and asks
// again on the way up.
package backfill

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Walk fetches some missing operations, and all that they need, from one link. It takes only
// what hashes lead to from those, so the link can add nothing of its own.
type Walk struct {
	history   dag.Reader
	verify    func([]*op.Op) []op.Verified
	partition string // every ancestor is in this partition or the root

	// levels has ids that are missing. Those of each level are ancestors of the level before.
	levels []level
	kept   int // the bytes of their answers
	// segment has what is still to be tried of the last answer, children before parents.
	segment []op.Verified
	// blocked has those of the segment that lack a parent, and below has the parents that lack in turn.
	blocked map[op.ID]bool
	below   []op.ID

	// children has, for the parents of the operations that were seen last, one that names each.
	children map[op.ID]op.ID
}

type level struct {
	ids []op.ID
	// answer is the message that answered for those, if it is kept.
	answer []byte
}

// New starts a walk for the missing parents of an operation in that partition.
func New(history dag.Reader, verify func([]*op.Op) []op.Verified, partition string, missing []op.ID) *Walk {
	w := &Walk{history: history, verify: verify, partition: partition, levels: []level{{ids: missing}}}
	w.dropHeld()
	return w
}

// Note remembers that an operation names its parents, for ChildOf.
func (w *Walk) Note(child *op.Op) {
	if w.children == nil || len(w.children) > 4*limit.BackfillIDs {
		w.children = map[op.ID]op.ID{}
	}
	for _, parent := range child.Parents {
		w.children[parent] = child.ID
	}
}

// ChildOf is an operation that names an ancestor as a parent, if one is remembered.
func (w *Walk) ChildOf(ancestor op.ID) (child op.ID, known bool) {
	child, known = w.children[ancestor]
	return child, known
}

// Done reports whether all that was missing is held.
func (w *Walk) Done() bool { return len(w.levels) == 0 }

func (w *Walk) lowest() *level { return &w.levels[len(w.levels)-1] }

// Request is what to ask for next, or nil if the last answer is not used up.
func (w *Walk) Request() *wire.WantAncestors {
	if w.Done() || w.blocked != nil {
		return nil
	}
	return &wire.WantAncestors{IDs: w.lowest().ids}
}

// OnAncestors takes the answer to the last Request, and reports whether anything in it was of use.
// An error shows that the link lied.
func (w *Walk) OnAncestors(m *wire.Ancestors) (useful bool, err error) {
	if w.Request() == nil {
		return false, nil
	}
	linked := map[op.ID]bool{}
	for _, id := range w.lowest().ids {
		linked[id] = true
	}
	var ops []*op.Op
	size := 0
	for i, encoded := range m.Ops {
		size += len(encoded)
		if i > 0 && size > wire.AncestorsBytes {
			return false, errors.New("too many bytes of ancestors")
		}
		o, err := op.Skim(encoded)
		if err != nil {
			return false, fmt.Errorf("an ancestor: %w", err)
		}
		if !linked[o.ID] {
			continue
		}
		if o.Partition != "" && o.Partition != w.partition {
			return false, errors.New("an ancestor is in another group")
		}
		ops = append(ops, o)
		w.Note(o)
		for _, parent := range o.Parents {
			linked[parent] = true
		}
	}
	verified := w.verify(ops)
	if slices.Contains(verified, op.Verified{}) {
		return false, fmt.Errorf("an ancestor: %w", op.ErrSignature)
	}
	w.segment, w.blocked = verified, map[op.ID]bool{}
	if len(ops) > 0 && w.kept+size <= limit.AsideBytes {
		w.lowest().answer = wire.Frame(m)
		w.kept += len(w.lowest().answer)
	}
	return len(ops) > 0, nil
}

// Climb admits those of the last answer whose parents are held, and then makes ready the answer
// of the level above, if that was kept. If admit fails, Climb returns its error, and a later call
// goes on from there.
func (w *Walk) Climb(admit func(v op.Verified, parents []dag.Index) error) error {
	if !w.HasWork() {
		return nil
	}
	for ; len(w.segment) > 0; w.segment = w.segment[:len(w.segment)-1] {
		earliest := w.segment[len(w.segment)-1]
		parents, complete := w.parentsOf(earliest.Op())
		if !complete {
			w.blocked[earliest.Op().ID] = true
		} else if err := admit(earliest, parents); err != nil {
			return err
		}
	}
	below := w.below
	w.segment, w.blocked, w.below = nil, nil, nil
	if len(below) > 0 {
		w.descend(below)
		return nil
	}
	w.takeAnswer() // it has given all that it can
	w.dropHeld()
	if w.Done() {
		return nil
	}
	for m := range new(wire.Decoder).Messages(w.takeAnswer()) {
		w.OnAncestors(m.(*wire.Ancestors)) // it passed before
	}
	return nil
}

// HasWork reports whether Climb has an answer to go through.
func (w *Walk) HasWork() bool { return w.blocked != nil }

func (w *Walk) takeAnswer() []byte {
	answer := w.lowest().answer
	w.lowest().answer = nil
	w.kept -= len(answer)
	return answer
}

// parentsOf finds an operation's parents, and notes in below those that must be asked for.
func (w *Walk) parentsOf(o *op.Op) (parents []dag.Index, complete bool) {
	for _, id := range o.Parents {
		if w.blocked[id] {
			continue
		}
		if i := w.history.Find(id); i != 0 {
			parents = append(parents, i)
		} else if len(w.below) < wire.MaxWanted {
			w.below = append(w.below, id)
			w.blocked[id] = true
		}
	}
	return parents, len(parents) == len(o.Parents)
}

// descend adds a level. If that makes too many ids, it forgets every other level between the
// first and the last. Those are found again by going down from the level before.
func (w *Walk) descend(ids []op.ID) {
	total := len(ids)
	for _, l := range w.levels {
		total += len(l.ids)
	}
	if total > limit.BackfillIDs {
		var left []level
		for i, l := range w.levels {
			if i%2 == 0 {
				left = append(left, l)
			} else {
				w.kept -= len(l.answer)
			}
		}
		w.levels = left
	}
	w.levels = append(w.levels, level{ids: ids})
}

// dropHeld goes up to the lowest level of which something is still missing.
func (w *Walk) dropHeld() {
	for !w.Done() {
		lowest := w.lowest()
		lowest.ids = slices.DeleteFunc(lowest.ids, func(id op.ID) bool { return w.history.Find(id) != 0 })
		if len(lowest.ids) > 0 {
			return
		}
		w.takeAnswer()
		w.levels = w.levels[:len(w.levels)-1]
	}
}
