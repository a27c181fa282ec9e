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
