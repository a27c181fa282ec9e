package liar

import (
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/schema"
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
	gauge     history.Gauge
	ops       []heldOp         // by number
	count     int32            // of those that are admitted
	lanes     map[string]*lane // by partition
	unsettled []*lane          // those that the next save must look at
	savedAt   time.Time
	mark      uint32 // see heldOp
}

// A lane is a holding's part of one partition.
type lane struct {
	partition   string
	tips        []number   // as of the last save, and all that have been admitted since
	saves       []pastSave // the oldest first
	isUnsettled bool
}

type heldOp struct {
	place      int32  // in the order of admitting, from 1; zero until it is admitted
	firstChild number // in its own partition; zero while it is a tip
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

func newHolding() holding { return holding{gauge: history.NewGauge(), lanes: map[string]*lane{}} }

func (h *holding) has(n number) bool { return int(n) < len(h.ops) && h.ops[n].place != 0 }

// admit takes an operation whose parents are admitted.
func (h *holding) admit(now time.Time, n number, all []writtenOp) {
	o := &all[n]
	h.ops = append(h.ops, make([]heldOp, max(int(n)+1-len(h.ops), 0))...)
	h.count++
	h.ops[n].place = h.count
	l := h.lanes[o.partition]
	if l == nil {
		l = &lane{partition: o.partition}
		h.lanes[o.partition] = l
	}
	if !l.isUnsettled {
		l.isUnsettled, h.unsettled = true, append(h.unsettled, l)
	}
	l.tips = append(l.tips, n)
	for _, parent := range o.parents {
		if h.ops[parent].firstChild == 0 && all[parent].partition == o.partition {
			h.ops[parent].firstChild = n
		}
	}
	h.gauge.Observe(now, now.Sub(o.at))
}

// saveIfDue notes the tips, and how many of them a writer may show.
func (h *holding) saveIfDue(now time.Time) {
	if !h.savedAt.IsZero() && now.Sub(h.savedAt) < max(limit.ShowEvery, h.gauge.Rest(now)) {
		return
	}
	h.savedAt = now
	h.unsettled = slices.DeleteFunc(h.unsettled, func(l *lane) bool {
		l.tips = slices.DeleteFunc(l.tips, func(n number) bool { return h.ops[n].firstChild != 0 })
		most := h.gauge.HeadLimitIn(l.partition, now, len(l.tips))
		l.add(pastSave{now, h.count, slices.Clone(l.tips), most})
		l.isUnsettled = len(l.tips) > most || l.partition == schema.Root
		return !l.isUnsettled
	})
}

// add takes the latest save, and may forget an earlier one.
func (l *lane) add(latest pastSave) {
	l.saves = append(l.saves, latest)
	if len(l.saves) <= mostSaves {
		return
	}
	gapForAge := func(i int) float64 {
		return float64(l.saves[i+1].at.Sub(l.saves[i-1].at)) / float64(latest.at.Sub(l.saves[i].at))
	}
	densest := 1
	for i := 2; i < mostSaves; i++ {
		if gapForAge(i) < gapForAge(densest) {
			densest = i
		}
	}
	l.saves = slices.Delete(l.saves, densest, densest+1)
}

// frontier is the heads in a partition of a writer who has made those random choices since it last wrote, but for that write.
func (h *holding) frontier(partition string, wrote time.Time, random *rand.Rand) (heads []number) {
	saves := h.lanes[partition].saves
	for i, s := range saves {
		if s.at.Before(wrote) && i < len(saves)-1 {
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
