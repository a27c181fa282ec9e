package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
)

func TestAHeadStaysOneHoweverOldItIs(t *testing.T) {
	const start, end = 1000, 3 * 64 * recentHeadWords
	h := newHeadSet([]Pos{5, start}, start)
	for p := Pos(start + 1); p <= end; p++ {
		if p != start+100 {
			h.cover(bitmap.Only(p - 1))
		}
		h.addLast(p)
		if p == start+200 {
			h.commit()
		}
	}
	equalLists(t, "heads", end, h.all(), []Pos{5, start + 99, end})
	h.cover(bitmap.Only[Pos](start + 99))
	equalLists(t, "heads", end, h.all(), []Pos{5, end})
	h.rollback(start + 200)
	h.addLast(start + 201)
	equalLists(t, "heads", end, h.all(), []Pos{5, start + 99, start + 200, start + 201})
}
