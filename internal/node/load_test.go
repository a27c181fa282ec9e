package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/node/save"
)

func TestSlowTablesAreBlamedOnTheProcessor(t *testing.T) {
	h := foundHost(t)
	h.projector.FoldingSince.Store(new(time.Now().Add(-3 * time.Second)))
	if s := must(h.Status()); s.LimitedBy != Processor || s.LagMs < 3000 {
		t.Errorf("it is limited by %q, and %d ms behind", s.LimitedBy, s.LagMs)
	}
}

func TestTheStatusAnswersWhileTheTablesAreBehind(t *testing.T) {
	h := foundHost(t)
	shown := h.shown.Position()
	snapshot := must(h.soonOrCurrent(h.ctx(), h.shown.Watch(save.Reaches(shown+1))))
	defer snapshot.Release()
	if snapshot.Position() != shown {
		t.Errorf("the snapshot is at %d, want %d", snapshot.Position(), shown)
	}
}

func TestTheMetricsTellHowLongEachPartOfTheStepsTook(t *testing.T) {
	_, middle, _ := line(t)
	seconds := map[string]float64{}
	for _, m := range middle.Metrics() {
		seconds[m.Name] = m.Value
	}
	for _, part := range []string{"step", "step_receive", "step_admit", "step_send"} {
		if seconds[part+"_seconds_total"] <= 0 {
			t.Errorf("a replica that has relayed has no time under %s", part)
		}
	}
}
