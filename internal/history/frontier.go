package history

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file keeps the frontier, which is the heads that a replica shows, narrow enough for one write to name.
//
// There are as many heads as there are writes in flight. With tens of thousands of writers, a delay of
// five seconds at the peak rate makes ten thousand. Each write would then need ten merges, which
// makes more work, and so more delay, and the network would never recover.
//
// So an operation that is due is held back if showing it would take the frontier past limit.ShownHeads.
// One that names a head never does: it is shown with all its ancestors, and takes that head's place.
// When that leaves room, each replica fills it with a different part of what it holds. Writes made
// on different replicas so name different operations, and between them bring everything into view.
//
// The further a replica is behind, the fewer heads it shows, down to limit.BehindHeads. A network that
// is behind catches up only if its writes are cheaper than usual, and an old parent costs every replica
// several times as much as a recent one. There is no threshold, so a short hiccup holds nothing back.
//
// What is held may be paged out (paging.go).
//
// Nothing is held while few operations come, or for longer than limit.HoldTime. Only the root
// partition counts, since a group has few writers.

// A frontier is the heads of the root that would be shown, were the chosen operations staged.
type frontier struct {
	count int
	limit int // an operation that would take count past this is held back
	// recent has a bit for each of the last frontierSpan operations, by its distance from end.
	// Heads that are older than those are only counted.
	recent []uint64
	end    Index
}

const frontierSpan = 1 << 18

func (f *frontier) reset(end Index) {
	f.count, f.end = 0, end
	f.recent = slices.Grow(f.recent[:0], frontierSpan/64)[:min(end, frontierSpan-1)/64+1]
	clear(f.recent)
}

func (f *frontier) has(i Index) bool {
	back := f.end - i
	return back/64 < Index(len(f.recent)) && f.recent[back/64]&(1<<(back%64)) != 0
}

// add takes zero for an own write that has no Index yet.
func (f *frontier) add(i Index) {
	f.count++
	if back := f.end - i; i != 0 && back/64 < Index(len(f.recent)) {
		f.recent[back/64] |= 1 << (back % 64)
	}
}

func (f *frontier) remove(i Index) {
	if back := f.end - i; f.has(i) {
		f.recent[back/64] &^= 1 << (back % 64)
		f.count--
	}
}

// mayOverflow reports whether staging up to most of the operations that are due could make the
// frontier too wide, at a time when that matters.
func (h *History) mayOverflow(now time.Time, most int) bool {
	if !h.lag.isBusy(now) {
		return false
	}
	if h.window.holding {
		return true
	}
	due := 0
	for _, w := range h.window.unstaged {
		if w.isInRoot() && h.timing.isDue(now, w) {
			due++
		}
	}
	return due > 0 && len(h.heads)+min(due, most) > h.headLimit(now)
}

// headLimit is how wide the frontier may be. It falls with the square of the lag, since a
// replica sees only its own part of the delay when a whole network is behind.
func (h *History) headLimit(now time.Time) int {
	const usualLag = 600 * time.Millisecond           // a pull takes less, even if a packet is lost
	if now.Sub(h.timing.admitted) > limit.ShowAfter { // Whatever backlog there was has ended.
		return h.mostHeads
	}
	lateness := float64(max(h.lag.at(now), usualLag)) / float64(usualLag)
	heads := int(limit.ShownHeads / (lateness * lateness))
	return min(h.mostHeads, max(heads, limit.BehindHeads))
}

// chooseNarrowly chooses about that many of the operations that are due, and holds back those for
// which the frontier has no room. It reports whether it could have chosen more.
func (h *History) chooseNarrowly(now time.Time, most int) (more bool) {
	window, f := &h.window, &h.frontier
	f.reset(h.Len())
	f.limit = h.headLimit(now)
	for _, p := range h.ledger.HeadsIn(schema.Root) {
		f.add(h.IndexOf(p))
	}

	for _, w := range window.unstaged {
		switch {
		case w.chosen || !h.timing.isDue(now, w):
		case w.held && !h.timing.isOverdue(now, w):
		case most <= 0:
			return true
		case h.timing.isOverdue(now, w) || h.fits(w):
			most -= h.choose(w)
		default:
			h.hold(w)
		}
	}

	// The choice is scattered, so that any two replicas share some heads, and can show each other's writes.
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(h.own[:]), uint64(h.Len())))
	tips := h.heldTips()
	for n := range tips {
		if f.count >= f.limit {
			return false
		}
		if most <= 0 {
			return true
		}
		pick := n + random.IntN(len(tips)-n)
		most -= h.choose(tips[pick])
		tips[pick] = tips[n]
	}
	window.holding = false
	return false
}

// fits reports whether an operation can be shown without making the frontier too wide. Once
// others are being held, any room is theirs.
func (h *History) fits(w *waiting) bool {
	if !w.isInRoot() || !h.window.holding && h.frontier.count < h.frontier.limit {
		return true
	}
	return slices.ContainsFunc(h.parentsOf(w), h.frontier.has)
}

func (h *History) hold(w *waiting) {
	w.held, h.window.holding = true, true
	for _, i := range h.parentsOf(w) {
		if parent := h.window.at(i); parent != nil {
			parent.hasHeldChild = true
		}
	}
}

// heldTips lists the held operations that no other held one names. It is valid until the next call of locate.
func (h *History) heldTips() []*waiting {
	tips := h.unlogged[:0]
	for _, w := range h.window.unstaged {
		if w.held && !w.hasHeldChild && !w.chosen {
			tips = append(tips, w)
		}
	}
	h.unlogged = tips
	return tips
}

// choose marks an operation to be staged, with its ancestors, and returns their weight.
func (h *History) choose(w *waiting) int {
	w.chosen = true
	if w.isInRoot() {
		h.frontier.add(w.index)
	}
	return w.weight() + h.chooseAncestors(h.parentsOf(w))
}

// chooseAncestors marks some operations to be staged, with their ancestors. It returns the weight of
// those that were not marked yet.
func (h *History) chooseAncestors(ops []Index) (weight int) {
	var unvisited []*waiting
	for {
		for _, i := range ops {
			if w := h.window.at(i); w != nil && w.pos == 0 && !w.chosen {
				w.chosen = true
				unvisited = append(unvisited, w)
			}
			h.frontier.remove(i)
		}
		if len(unvisited) == 0 {
			return weight
		}
		last := len(unvisited) - 1
		weight += unvisited[last].weight()
		ops, unvisited = h.parentsOf(unvisited[last]), unvisited[:last]
	}
}

// parentsOf is valid until the next call.
func (h *History) parentsOf(w *waiting) []Index {
	h.indexes = h.parentSetOf(w).AppendTo(h.indexes[:0])
	return h.indexes
}
