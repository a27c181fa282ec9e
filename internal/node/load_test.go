package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestStepsThatWaitForAProcessorAreStarved(t *testing.T) {
	for wait, want := range map[time.Duration]bool{time.Millisecond: false, 190 * time.Millisecond: true} {
		var p pacer
		now := time.Now()
		for range 50 {
			due := now.Add(limit.Step)
			now = due.Add(wait)
			p.noteStep(due, now)
		}
		if p.isStarved() != want {
			t.Errorf("with waits of %s, starved is %t", wait, !want)
		}
	}
}

func TestSlowTablesAreBlamedOnTheProcessor(t *testing.T) {
	h := foundHost(t)
	h.projector.foldingSince.Store(new(time.Now().Add(-3 * time.Second)))
	if s := must(h.Status()); s.LimitedBy != Processor || s.LagMs < 3000 {
		t.Errorf("it is limited by %q, and %d ms behind", s.LimitedBy, s.LagMs)
	}
}

func TestTheStatusAnswersWhileTheTablesAreBehind(t *testing.T) {
	h := foundHost(t)
	shown := h.shown.position()
	snapshot := must(h.soonOrCurrent(h.ctx(), h.shown.watch(reaches(shown+1))))
	defer snapshot.Release()
	if snapshot.Position() != shown {
		t.Errorf("the snapshot is at %d, want %d", snapshot.Position(), shown)
	}
}
