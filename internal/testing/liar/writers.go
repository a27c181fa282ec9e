package liar

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/history"
)

// This file works out which heads one of a gateway's writers would show, had it a replica.
//
// Under the rule of history/frontier.go, each save replaces a head by the first operation to name it, and then fills any
// room with random tips. So the frontiers of two devices that admit in one order differ only by their random choices.
// It would cost too much to keep thousands of them. A writer's frontier is instead replayed when the writer needs it,
// from the tips that there were at some earlier saves. The room that the product adds against liars' chains is left out.

// A holding is what all the writers behind a gateway have admitted.
type holding struct {
	gauge history.Gauge
	ops   []heldOp   // by number
	count int32      // of those that are admitted
	tips  []number   // as of the last save, and all that have been admitted since
	saves []pastSave // the oldest first
	mark  uint32     // see heldOp
}

type heldOp struct {
	place      int32  // in the order of admitting, from 1; zero until it is admitted
	firstChild number // zero while it is a tip
	mark       uint32 // equal to the holding's once the save that is being replayed has come by it
}

type pastSave struct {
	at    time.Time
	count int32 // the operations that had been admitted
	tips  []number
	limit int
}

// mostSaves is how many are kept. They are the further apart the older they are.
const mostSaves = 24

func newHolding() holding { return holding{gauge: history.NewGauge()} }

func (h *holding) has(n number) bool { return int(n) < len(h.ops) && h.ops[n].place != 0 }

// admit takes an operation whose parents are admitted.
func (h *holding) admit(now time.Time, n number, o *writtenOp) {
	h.ops = append(h.ops, make([]heldOp, max(int(n)+1-len(h.ops), 0))...)
	h.count++
	h.ops[n].place = h.count
	h.tips = append(h.tips, n)
	for _, parent := range o.parents {
		if h.ops[parent].firstChild == 0 {
			h.ops[parent].firstChild = n
		}
	}
	h.gauge.Observe(now, now.Sub(o.at))
}

// saveIfDue notes the tips, and how many of them a writer may show.
func (h *holding) saveIfDue(now time.Time) {
	if len(h.saves) > 0 && now.Sub(h.saves[len(h.saves)-1].at) < max(limit.ShowEvery, h.gauge.Rest(now)) {
		return
	}
	h.tips = slices.DeleteFunc(h.tips, func(n number) bool { return h.ops[n].firstChild != 0 })
	h.saves = append(h.saves, pastSave{now, h.count, slices.Clone(h.tips), h.gauge.HeadLimit(now, len(h.tips))})
	if len(h.saves) <= mostSaves {
		return
	}
	gapForAge := func(i int) float64 {
		return float64(h.saves[i+1].at.Sub(h.saves[i-1].at)) / float64(now.Sub(h.saves[i].at))
	}
	densest := 1
	for i := 2; i < mostSaves; i++ {
		if gapForAge(i) < gapForAge(densest) {
			densest = i
		}
	}
	h.saves = slices.Delete(h.saves, densest, densest+1)
}

// frontier is the heads of a writer who has made those random choices since it last wrote, but for that write.
func (h *holding) frontier(wrote time.Time, random *rand.Rand) (heads []number) {
	for i, s := range h.saves {
		if s.at.Before(wrote) && i < len(h.saves)-1 {
			continue
		}
		h.mark++
		kept := heads[:0]
		for _, head := range heads {
			if tip, isNew := h.follow(head, s.count); isNew {
				kept = append(kept, tip)
			}
		}
		heads = kept
		if len(s.tips) <= s.limit {
			heads = append(heads[:0], s.tips...)
		}
		for len(heads) < min(s.limit, len(s.tips)) {
			if tip, isNew := h.follow(s.tips[random.IntN(len(s.tips))], s.count); isNew {
				heads = append(heads, tip)
			}
		}
	}
	return heads
}

// follow finds what has taken a head's place among the first count operations, unless that has taken another's too.
func (h *holding) follow(head number, count int32) (tip number, isNew bool) {
	for h.ops[head].mark != h.mark {
		h.ops[head].mark = h.mark
		child := h.ops[head].firstChild
		if child == 0 || h.ops[child].place > count {
			return head, true
		}
		head = child
	}
	return 0, false
}
