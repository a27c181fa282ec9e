package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
)

func TestHearsayIsSoughtOnceTheListsPauseOrItHasLongBeenMissing(t *testing.T) {
	var w hearsayWait
	began, old, young := time.Unix(1, 0), op.ID{1}, op.ID{2}
	for _, round := range []struct {
		after  time.Duration
		length history.Index
		told   []op.ID
		sought int
	}{
		{0, 10, []op.ID{old}, 0},
		{hearsayPatience / 2, 20, []op.ID{old, young}, 0},
		{hearsayPatience, 30, []op.ID{old, young}, 1},
		{hearsayPatience + limit.BehindAfter, 30, []op.ID{old, young}, 2},
	} {
		told := map[op.ID]string{}
		for _, id := range round.told {
			told[id] = ""
		}
		w.putOff(began.Add(round.after), round.length, told)
		if _, hasOld := told[old]; len(told) != round.sought || hasOld != (round.sought > 0) {
			t.Errorf("after %v, it seeks %v", round.after, told)
		}
	}
}
