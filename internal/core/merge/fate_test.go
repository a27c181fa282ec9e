package merge

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestWritesThatAreFilteredOutTakeNoMemory(t *testing.T) {
	const writes, rareSlot = 5000, FirstSlot + 1
	w, r := &world{cancelled: map[bitmap.Pos]bool{}}, new(Row)
	for p := bitmap.Pos(1); p <= writes; p++ {
		slot := FirstSlot
		if p%1000 == 0 {
			slot = rareSlot
		}
		w.write(r, Stamp{Time: int64(p), Pos: p}, Item{Slot: slot, Value: op.Int(1)})
	}
	var rare []Write
	allocations := testing.AllocsPerRun(1, func() {
		var err error
		rare, err = r.Writes(w, w, func(_ op.Verb, items []Item) bool { return items[0].Slot == rareSlot })
		must(t, err)
	})
	if len(rare) != 5 || rare[0].Pos != 1000 || rare[4].Pos != writes || rare[0].Items[0].Slot != rareSlot {
		t.Errorf("the writes are %v", rare)
	}
	if allocations > writes/10 {
		t.Errorf("%d writes took %v allocations", writes, allocations)
	}
}
