package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestALiveQueryRestsForItsRunsButNotForASuspension(t *testing.T) {
	var s Subscription
	now := time.Now()
	for _, run := range []struct{ took, counts time.Duration }{
		{time.Millisecond, 0},
		{time.Minute, time.Millisecond}, // the process was suspended
		{time.Second, time.Second},
		{time.Second, time.Second},
	} {
		s.noteRun(now.Add(-run.took), now)
		if rest, want := s.rested.Sub(now), limit.LiveQueryRest*run.counts; rest != want {
			t.Errorf("after a run of %v it rests for %v, want %v", run.took, rest, want)
		}
	}
}
