package model

import (
	"fmt"
	"maps"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// This file follows "copied", under "Conflicts" in docs/protocol/tables.md. The app's only owner is the
// volunteer of an assignment, which is the last column of that key. An assignment's only other column is its status, so no update rewrites a cell.

const mostHandovers = 8

// Copied lists the ids of the conflicts of that kind, in order. No write under rules 4 hands a row over.
func (m *Model) Copied() (ids []string) {
	m.refresh()
	h := hindsight{m, map[*entry]*Model{}}
	for _, r := range m.tables[app.Assignments] {
		for _, w := range r.liveWrites() {
			if w.rulesNumber < 4 && m.isInRow(w) && h.isListed(w) {
				ids = append(ids, fmt.Sprint(w.ID, ".", w.place))
			}
		}
	}
	slices.Sort(ids)
	return ids
}

// A hindsight says what the writers of a model's operations knew.
type hindsight struct {
	*Model
	judged map[*entry]*Model
}

// takesForLive reports whether an operation is live by the barriers that e holds.
func (h hindsight) takesForLive(e, other *entry) bool {
	if h.judged[e] == nil {
		h.judged[e] = New(h.world)
		for _, each := range slices.SortedFunc(maps.Values(h.ops), byDepthAndID) {
			op := *each.Op.Op
			if op.IsBarrier() && !h.hasSeen(e, each) {
				op = wire.Op{Header: op.Header, Kind: wire.Merge, Uses: op.Uses}
			}
			h.judged[e].Add(&Op{Op: &op, ID: each.ID})
		}
	}
	return h.judged[e].Live(other.ID)
}

func (h hindsight) knows(w, other *write) bool {
	return w.entry != other.entry && h.hasSeen(w.entry, other.entry) && h.takesForLive(w.entry, other.entry)
}

// handedOver is the row that a write hands over, or nil.
func (w *write) handedOver() *row {
	for _, other := range w.writes {
		isFellow := other.Table == app.Assignments && slices.Equal(other.Key[:2], w.Key[:2]) && other.row != w.row
		if w.Verb == wire.Insert && other.Verb == wire.Delete && isFellow {
			return other.row
		}
	}
	return nil
}

// An assignment is what some writes to one key come to.
type assignment struct {
	exists bool
	status wire.Value
}

func (a *assignment) take(w *write) {
	if w.Verb == wire.Delete {
		*a = assignment{}
	} else if len(w.Sets) > 0 {
		*a = assignment{a.exists || w.Verb == wire.Insert, w.Sets[0].Value}
	}
}

// A handover is what an insert has copied.
type handover struct {
	insert *write
	known  []*write // the old key's writes that its operation knows
	// deletes has the live deletes of the old row that its operation does not know.
	deletes      []*write
	seen, honest assignment
}

func (h hindsight) handoverBy(insert *write, handovers int) handover {
	old, found := insert.handedOver(), handover{insert: insert}
	if old == nil || handovers == 0 {
		return found
	}
	writes := slices.SortedFunc(slices.Values(old.writes), old.comparer(func(e *entry) bool { return e.live }))
	var earlier handover
	var corrections []*write
	for _, w := range writes {
		if !h.knows(insert, w) {
			continue
		}
		found.known = append(found.known, w)
		if found.seen.take(w); !w.live || w.extent == idle || slices.Contains(corrections, w) {
			continue
		}
		if found.honest.take(w); w.Verb == wire.Insert {
			earlier = h.handoverBy(w, handovers-1)
			found.honest, corrections = earlier.original(), h.correctionsOf(earlier)
		}
	}
	for _, w := range writes {
		deletesIt := w.Verb == wire.Delete && w.live && earlier.insert != nil && h.hasSeen(w.entry, earlier.insert.entry)
		handsOverAlike := slices.ContainsFunc(w.writes, func(other *write) bool { return other.Verb == wire.Insert && other.row == insert.row })
		if deletesIt && !handsOverAlike && !h.knows(insert, w) {
			found.deletes, found.honest.exists = append(found.deletes, w), false
		}
	}
	found.known, found.deletes = append(found.known, earlier.known...), append(found.deletes, earlier.deletes...)
	return found
}

// original is what the insert would have been, by the present verdicts.
func (o handover) original() assignment {
	status := o.insert.Sets[0].Value
	if status != o.seen.status {
		return assignment{true, status}
	}
	return assignment{o.honest.exists || !o.seen.exists, o.honest.status}
}

// correctionsOf lists them in order.
func (h hindsight) correctionsOf(o handover) (corrections []*write) {
	for _, w := range o.insert.row.liveWrites() {
		isCancelledForIt := func(copied *write) bool { return !h.knows(w, copied) }
		hasForm := w.Verb == wire.Update && w.entry != o.insert.entry && w.Time == o.insert.signedTime()
		if hasForm && (len(corrections) > 0 || slices.ContainsFunc(o.known, isCancelledForIt)) {
			corrections = append(corrections, w)
		}
	}
	return corrections
}

func (h hindsight) isListed(insert *write) bool {
	if insert.handedOver() == nil {
		return false
	}
	o, writes := h.handoverBy(insert, mostHandovers), insert.row.liveWrites()
	corrections, isReplaced := h.correctionsOf(o), false
	var copied assignment
	for _, w := range writes[slices.Index(writes, insert):] {
		switch {
		case !h.isInRow(w):
		case w == insert || slices.Contains(corrections, w):
			copied.take(w)
		default:
			isReplaced = true
		}
	}
	if o.original().exists && (isReplaced || copied == o.original()) {
		return false
	}
	markers := slices.DeleteFunc(h.markersOf(insert), func(marker *write) bool { return marker.Lift != 0 && marker.application() == nil })
	if len(markers) == 0 || markers[len(markers)-1].application() != nil {
		return true
	}
	return slices.ContainsFunc(slices.Concat(o.known, o.deletes, corrections), func(w *write) bool {
		return h.knows(markers[len(markers)-1], w) != w.live
	})
}
