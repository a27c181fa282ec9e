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
// what hashes lead to from those, so the link can add nothing of its own. For the same reason it
// checks no signature on the way down, but each one just before its operation is admitted.
type Walk struct {
	history   dag.Reader
	verify    func([]*op.Op) []op.Verified
	partition string // every ancestor is in this partition or the root

	goals   map[op.ID]bool // the operations that it set out to fetch
	brought int            // how many missing ancestors the link has sent

	// levels has ids that are missing. Those of each level are ancestors of the level before.
	levels []level
	kept   int // the bytes of their answers

	// answered is set from when an answer is taken until Climb has gone through it.
	answered bool
	// ready has those of that answer whose ancestors are all held or ready, parents first.
	ready []*op.Op
	// checked has the next few to be admitted, which have left ready.
	checked []op.Verified
	// below has the missing parents of the others, which must be asked for next.
	below []op.ID

	// children has, for the parents of the operations that were seen last, one that names each.
	children map[op.ID]op.ID
}

type level struct {
	ids    []op.ID
	extras []op.ID // what else the last request for them named: see AskAlsoFor
	// answer is the message that answered for those, if it is kept.
	answer []byte
}

// New starts a walk for the missing parents of an operation in that partition.
func New(history dag.Reader, verify func([]*op.Op) []op.Verified, partition string, missing []op.ID) *Walk {
	w := &Walk{history: history, verify: verify, partition: partition, goals: map[op.ID]bool{}, levels: []level{{ids: missing}}}
	for _, id := range missing {
		w.goals[id] = true
	}
	return w
}

// AskAlsoFor adds to the walk's first request some operations that will be needed later. It takes
// those that the answer has room for with all their ancestors, and does not go after the rest.
func (w *Walk) AskAlsoFor(request *wire.WantAncestors, ids []op.ID) {
	extras := ids[:min(len(ids), wire.MaxWanted-len(request.IDs))]
	w.lowest().extras = extras
	request.IDs = slices.Concat(request.IDs, extras)
}

// Seeks reports whether an operation is one of those that the walk set out to fetch.
func (w *Walk) Seeks(id op.ID) bool { return w.goals[id] }

// Overlap reports whether another walk has some of this one's goals, and whether it has no others.
func (w *Walk) Overlap(other *Walk) (some, only bool) {
	shared := 0
	for id := range other.goals {
		if w.goals[id] {
			shared++
		}
	}
	return shared > 0, shared == len(other.goals)
}

// Brought is how many missing ancestors the link has sent.
func (w *Walk) Brought() int { return w.brought }

// Kept is the memory that is taken by the answers which are kept for the way up.
func (w *Walk) Kept() int { return w.kept }

// Note remembers that an operation names some parents, for ChildOf.
func (w *Walk) Note(child op.ID, parents ...op.ID) {
	if w.children == nil || len(w.children) > 4*limit.BackfillIDs {
		w.children = map[op.ID]op.ID{}
	}
	for _, parent := range parents {
		w.children[parent] = child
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

// Request is what to ask for next, or nil if there is nothing, or the last answer is not used up.
// It looks whether each id has come meanwhile, so it is called only in order to ask.
func (w *Walk) Request() *wire.WantAncestors {
	if w.answered {
		return nil
	}
	w.dropHeld()
	if w.Done() {
		return nil
	}
	w.lowest().extras = nil // A liar could otherwise seem to deliver for ever, by repeating one of its own.
	return &wire.WantAncestors{IDs: w.lowest().ids}
}

// OnAncestors takes the answer to the last Request, and keeps it for the way up if it fits in
// room. It returns how many of its bytes were of use. An error shows that the link lied.
func (w *Walk) OnAncestors(m *wire.Ancestors, room int) (useful int, err error) {
	if w.Done() || w.answered {
		return 0, nil
	}
	count, useful, err := w.sortAnswer(m)
	w.brought += count
	if len(w.below) > 0 && useful > 0 {
		if answer := wire.Frame(m); len(answer) <= room {
			w.dropAnswer()
			w.lowest().answer = answer
			w.kept += len(answer)
		}
	}
	return useful, err
}

// A standing says how near an operation is to being admitted. One is no nearer than its parents.
type standing uint8

const (
	held standing = iota
	ready
	blocked // it has an ancestor that is absent
	absent  // it is neither held nor in the answer
)

// sortAnswer finds which operations of an answer for the lowest level are ready, and what is below the others.
// It returns the number of those that are missing, and their bytes.
func (w *Walk) sortAnswer(m *wire.Ancestors) (count, bytes int, err error) {
	ops, err := w.linked(m)
	if err != nil {
		return 0, 0, err
	}
	w.answered = true
	standings := make(map[op.ID]standing, len(ops))
	for _, o := range slices.Backward(ops) {
		worst := held
		for _, id := range o.Parents {
			if _, met := standings[id]; !met && w.history.Find(id) == 0 {
				standings[id] = absent
			} else if !met {
				standings[id] = held
			}
			worst = max(worst, min(standings[id], blocked))
		}
		if worst == held && w.history.Find(o.ID) == 0 {
			worst = ready
		}
		standings[o.ID] = worst
		if worst == ready {
			w.ready = append(w.ready, o)
		}
		if worst != held {
			count++
			bytes += o.Size()
		}
	}
	w.findBelow(ops, standings)
	return count, bytes, nil
}

// findBelow notes the absent parents to which an answer leads from the lowest level, leaving the extras aside.
func (w *Walk) findBelow(ops []*op.Op, standings map[op.ID]standing) {
	isNeeded := map[op.ID]bool{}
	for _, id := range w.lowest().ids {
		isNeeded[id] = true
	}
	for _, o := range ops {
		if !isNeeded[o.ID] {
			continue
		}
		for _, id := range o.Parents {
			isNeeded[id] = true
			if standings[id] == absent && len(w.below) < wire.MaxWanted {
				w.below = append(w.below, id)
				standings[id] = blocked // so that it is noted once
			}
		}
	}
}

// linked lists the operations in an answer to which hashes lead from the lowest level, children first.
func (w *Walk) linked(m *wire.Ancestors) (ops []*op.Op, err error) {
	isLinked := map[op.ID]bool{} // false once the operation has been met
	for _, id := range slices.Concat(w.lowest().ids, w.lowest().extras) {
		isLinked[id] = true
	}
	size := 0
	for i, encoded := range m.Ops {
		size += len(encoded)
		if i > 0 && size > wire.AncestorsBytes {
			return nil, errors.New("too many bytes of ancestors")
		}
		o, err := op.Skim(encoded)
		if err != nil {
			return nil, fmt.Errorf("an ancestor: %w", err)
		}
		if !isLinked[o.ID] {
			continue
		}
		if o.Partition != "" && o.Partition != w.partition {
			return nil, errors.New("an ancestor is in another group")
		}
		ops = append(ops, o)
		w.Note(o.ID, o.Parents...)
		isLinked[o.ID] = false
		for _, parent := range o.Parents {
			if _, met := isLinked[parent]; !met {
				isLinked[parent] = true
			}
		}
	}
	return ops, nil
}

// ErrBadSignature shows that the link has sent an ancestor that is badly signed.
var ErrBadSignature = fmt.Errorf("an ancestor: %w", op.ErrSignature)

// Climb admits some of the last answer that are ready, and no more than most. After the last, it
// makes ready the answer of the level above, if that was kept. If admit fails, Climb returns its
// error, and a later call goes on from there.
func (w *Walk) Climb(most int, admit func(v op.Verified, parents []dag.Index) error) error {
	if !w.answered {
		return nil
	}
	if len(w.checked) == 0 {
		w.check(most)
	}
	var parents []dag.Index
	for ; len(w.checked) > 0; w.checked = w.checked[1:] {
		next := w.checked[0]
		if next.Op() == nil {
			return ErrBadSignature
		}
		parents = parents[:0]
		for _, id := range next.Op().Parents {
			parents = append(parents, w.history.Find(id))
		}
		if slices.Contains(parents, 0) {
			return errors.New("the history cannot find an operation that it has admitted")
		}
		if err := admit(next, parents); err != nil {
			return err
		}
	}
	if len(w.ready) == 0 {
		w.leaveAnswer()
	}
	return nil
}

// check checks the signatures of the next that are ready, but for any that another link has brought meanwhile.
func (w *Walk) check(most int) {
	var ops []*op.Op
	lacking := map[op.ID]bool{}
	for ; len(w.ready) > 0 && len(ops) < most; w.ready = w.ready[1:] {
		o := w.ready[0]
		if lacking[o.Prev] || w.history.Find(o.ID) == 0 {
			lacking[o.ID] = true
			ops = append(ops, o)
		}
	}
	if len(ops) > 0 {
		w.checked = w.verify(ops)
	}
}

// leaveAnswer goes down from an answer that is used up, or else up.
func (w *Walk) leaveAnswer() {
	below := w.below
	w.answered, w.ready, w.checked, w.below = false, nil, nil, nil
	if len(below) > 0 {
		w.descend(below)
		return
	}
	w.dropAnswer()
	w.dropHeld()
	if w.Done() {
		return
	}
	for m := range new(wire.Decoder).Messages(w.lowest().answer) {
		w.sortAnswer(m.(*wire.Ancestors)) // it passed before
	}
}

// HasWork reports whether Climb has an answer to go through.
func (w *Walk) HasWork() bool { return w.answered }

func (w *Walk) dropAnswer() {
	w.kept -= len(w.lowest().answer)
	w.lowest().answer = nil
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
		w.dropAnswer()
		w.levels = w.levels[:len(w.levels)-1]
	}
}
