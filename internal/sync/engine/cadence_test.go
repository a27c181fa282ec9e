package engine

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestStepsAndSavesAreSpacedOutOnlyWhileLittleComesOrGoes(t *testing.T) {
	const step = 100 * time.Millisecond
	var measured traffic
	now := time.Unix(1, 0)
	run := func(length time.Duration, admitted, served uint64) {
		for range length / step {
			now = now.Add(step)
			measured.admitted = admitted
			measured.endStep(now, measured.served+served)
		}
	}
	links, longest := 16, limit.QuietStep
	want := func(when string, wanted time.Duration) {
		t.Helper()
		got := measured.cadence(links, longest)
		if got.Step.Round(time.Millisecond) != wanted || got.Save <= got.Step || got.Save >= 2*got.Step {
			t.Errorf("%s, the cadence is %+v, want a step of %v and a save at every other", when, got, wanted)
		}
	}

	run(10*time.Second, 0, 0)
	want("with no operations", limit.QuietStep)
	run(time.Second, 200, 0)
	want("a second into the peak", limit.Step)
	run(20*time.Second, limit.StepRate/90, 5)
	want("at a ninth of limit.StepRate", 3*limit.Step)
	run(time.Second, 0, 1000)
	want("while a backlog is sent", limit.Step)
	run(20*time.Second, 1, 1)
	want("at 10 a second", limit.QuietStep)

	longest = limit.FetchingStep
	want("while an operation is fetched", limit.FetchingStep)
	if many, few := measured.cadence(16, longest).List, measured.cadence(2, longest).List; many != limit.LazyListDelay || few != limit.ListDelay {
		t.Errorf("bare entries wait for %v with 16 links, and %v with 2", many, few)
	}
	links, longest = 1, limit.QuietStep
	want("with one link", 2*limit.Step)
	measured.bytes = 4 << 20
	run(step, 4, 0)
	want("while large operations come", limit.Step)
}
