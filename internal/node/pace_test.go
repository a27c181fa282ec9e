package node

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestStepsLengthenWhileTheProcessorIsShort(t *testing.T) {
	var p pacer
	due := time.Unix(1, 0)
	settleAt := func(took time.Duration) time.Duration {
		for range 500 {
			p.noteStep(due, due.Add(took))
			due = due.Add(p.interval())
		}
		return p.interval()
	}
	if got := settleAt(2 * time.Millisecond); got != limit.Step {
		t.Errorf("brief steps come every %v", got)
	}
	if got := settleAt(6 * time.Millisecond); got <= limit.Step || got >= limit.LongestStep {
		t.Errorf("middling steps come every %v", got)
	}
	if got := settleAt(70 * time.Millisecond); got != limit.LongestStep {
		t.Errorf("slow steps come every %v", got)
	}
	if got := settleAt(2 * time.Millisecond); got != limit.Step {
		t.Errorf("once they are brief again, steps come every %v", got)
	}
}
