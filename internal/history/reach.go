package history

import (
	"math/bits"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// This file sizes the tables of recent operations.
//
// A parent costs a few nanoseconds in such a table, and a read of the disk beyond it. When a network is behind, its writes
// name parents that are as far back as the backlog is long. With tables of a fixed size, a backlog that outgrew one would
// make every operation dearer, and so grow for ever. So all the tables follow how far back parents are being named.

// A reachMeter tells how far back the operations that are being admitted name their parents.
type reachMeter struct {
	// byLength counts the operations of this period by the length in bits of the distance to their middle parent.
	byLength [64 + 1]uint16
	count    int
	named    span
}

// A span is a number of operations, which is a power of two or zero. It grows at once, and shrinks when it has not been needed for as many operations.
type span struct{ ops, until Index }

func (s *span) need(ops, now Index) {
	if ops != 0 {
		ops = min(Index(1)<<bits.Len64(uint64(ops-1)), limit.ReachOps)
	}
	if ops >= s.ops || now > s.until {
		s.ops, s.until = ops, now+ops
	}
}

const (
	// reachPeriod is how many operations are judged together, and reachShare of them may name parents beyond the reach.
	reachPeriod, reachShare = 1024, 16
	// scatteredWords is the fewest words of parents by which an operation counts. Any has a few old ones, such as its prev and its grant.
	scatteredWords = 16
)

// observe takes the operation that has just been admitted, and reports whether that has ended a period.
func (m *reachMeter) observe(i Index, parents bitmap.Sparse[Index]) bool {
	if len(parents) >= scatteredWords {
		m.byLength[bits.Len64(uint64(i-parents[len(parents)/2].First))]++
	}
	if m.count++; m.count < reachPeriod {
		return false
	}
	length, further := bits.Len(limit.ReachOps), 0 // No table could help with greater distances.
	for ; length > 0; length-- {
		if further += int(m.byLength[length]); further > reachPeriod/reachShare {
			break
		}
	}
	m.named.need(2<<length, i) // A table cannot be filled in afterwards, so it must be ahead of the need.
	*m = reachMeter{named: m.named}
	return true
}

// Reach is how far back the operations that are being admitted name most of their parents, with room to spare.
func (h *History) Reach() Index { return h.reach.named.ops }

// fitTables sizes the tables. Staging looks further back than admitting, by as much as is held.
func (h *History) fitTables() {
	named := h.Reach()
	if h.log.HasLaggingWriter() {
		named = max(named, laggingOps)
	}
	h.latest.resize(max(named, latestOps))

	held := Index(0)
	if h.window.holding || h.window.paged.count > 0 {
		held = h.Len() - h.window.base
	}
	h.staged.need(h.Reach()+2*held, h.Len())
	h.locator.resize(max(h.staged.ops, locatedOps))
	h.order.pages = max(int(h.staged.ops/pageOps), limit.OrderPages)
	h.log.ExpectParentsWithin(int(h.staged.ops))
}
