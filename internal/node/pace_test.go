package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestStepsLengthenAsTheyTakeMoreOfTheTime(t *testing.T) {
	var p pacer
	due := time.Unix(1, 0)
	settleAt := func(took time.Duration) time.Duration {
		for range 500 {
			p.noteStep(due, due.Add(took))
			due = due.Add(p.interval())
		}
		return p.interval()
	}
	if got := settleAt(time.Millisecond / 2); got != limit.Step {
		t.Errorf("brief steps come every %v", got)
	}
	if got := settleAt(2 * time.Millisecond); got <= limit.Step || got >= limit.LongestStep {
		t.Errorf("middling steps come every %v", got)
	}
	if got := settleAt(70 * time.Millisecond); got != limit.LongestStep {
		t.Errorf("slow steps come every %v", got)
	}
	if got := settleAt(time.Millisecond / 2); got != limit.Step {
		t.Errorf("once they are brief again, steps come every %v", got)
	}
}

func TestAStarvedReplicaAllowsItsWritesLonger(t *testing.T) {
	var p pacer
	began := time.Unix(1, 0)
	p.skip(began, began.Add(time.Second))
	if got := p.quickWriteTime(); got != time.Second {
		t.Errorf("after a step of a second, writes may take %v", got)
	}
	began = began.Add(time.Second)
	p.noteStep(began, began.Add(time.Millisecond))
	if got := p.quickWriteTime(); got != limit.QuickWriteTime {
		t.Errorf("after a brief step, writes may take %v", got)
	}
}

func TestAStrainFollowsTheShareAndTheLag(t *testing.T) {
	var p pacer
	now := time.Unix(1, 0)
	for _, phase := range []struct {
		share  float64
		behind bool
		want   engine.Strain
	}{
		{0.4, false, engine.Easy}, {0.7, false, engine.Short}, {0.1, true, engine.Behind}, {0.7, false, engine.Short}, {0.5, false, engine.Easy},
	} {
		p.share = phase.share
		var strained engine.Strain
		for range 2 * strainMemory / time.Second {
			now = now.Add(time.Second)
			strained = p.strain(now, phase.behind)
		}
		if strained != phase.want {
			t.Errorf("after %+v, strained is %v", phase, strained)
		}
	}
}
