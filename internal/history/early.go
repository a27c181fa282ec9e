package history

import (
	"errors"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file lets an operation be listed and relayed on its signature alone. It gets an Index at
// once, and is validated when all its parents have been. It is never shown before that.
//
// THIS IS FOR MEASURING, AND A LIAR CAN STALL IT. An Index cannot be taken back. So an early
// operation that proves invalid, or whose parents a relay has misnamed, stays in the window for good.

// early is the state of a waiting operation that has not been validated.
type early struct {
	absent   int        // its parents that have no Index
	blockers int        // those that are early themselves, once none is absent
	children []*waiting // that count it among their blockers
}

// errEarlyParent means that a parent has not been validated.
var errEarlyParent = errors.New("a parent has not been validated")

// Supply gives an early operation one of the parents that were absent when it was admitted.
func (h *History) Supply(child, parent Index) {
	w := h.window.at(child)
	w.parents.far = append(w.parents.far, parent)
	w.early.absent--
	h.awaitParents(w)
}

func (h *History) awaitParents(w *waiting) {
	if w.early.absent > 0 {
		return
	}
	h.indexes = w.parents.appendTo(h.indexes[:0], w.index)
	_, others := h.locate(h.indexes)
	for _, parent := range others {
		if parent.early != nil {
			parent.early.children = append(parent.early.children, w)
			w.early.blockers++
		}
	}
	if w.early.blockers == 0 {
		h.unblocked = append(h.unblocked, w)
	}
}

// Validate validates the early operations whose parents are all valid.
func (h *History) Validate() {
	var later []*waiting
	for len(h.unblocked) > 0 && !h.window.rolledBack {
		w := h.unblocked[0]
		h.unblocked = h.unblocked[1:]
		err := h.validateEarly(w)
		if errors.Is(err, ErrLater) || errors.Is(err, ledger.ErrUnfinished) {
			later = append(later, w)
		}
		if err != nil {
			continue
		}
		for _, child := range w.early.children {
			child.early.blockers--
			if child.early.blockers == 0 {
				h.unblocked = append(h.unblocked, child)
			}
		}
		w.early, w.Kind = nil, w.op.Op().Body.Kind()
		h.enqueue(w)
	}
	h.unblocked = append(h.unblocked, later...)
}

func (h *History) validateEarly(w *waiting) (err error) {
	h.earlyParents = w.parents.appendTo(h.earlyParents[:0], w.index)
	if err := h.complete(w, h.earlyParents); err != nil {
		return err
	}
	return h.check(w, h.earlyParents, true)
}

// complete replaces an outline with the whole operation.
func (h *History) complete(w *waiting, parents []Index) error {
	if !w.op.Op().IsOutline() {
		return nil
	}
	whole, err := w.op.Complete(h.sortedIDs(parents))
	if err == nil {
		w.op = whole
	}
	return err
}

func (h *History) sortedIDs(of []Index) []op.ID {
	h.ids = h.AppendIDs(h.ids[:0], of)
	h.sorted = op.AppendSorted(h.sorted[:0], h.ids)
	return h.sorted
}

// A knownHash is the hash of the parents of the operation at an Index.
type knownHash struct {
	index Index
	hash  [32]byte
}

const knownHashes = 4096

// ParentsHash is the hash of the parents of the operation at i, which Record gave.
func (h *History) ParentsHash(i Index, parents []Index) [32]byte {
	if w := h.window.at(i); w != nil {
		return w.op.Op().ParentsHash()
	}
	known := &h.hashes[i%knownHashes]
	if known.index != i {
		*known = knownHash{i, op.ParentsHash(h.sortedIDs(parents))}
	}
	return known.hash
}
