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
	want := func(when string, wanted, save time.Duration) {
		t.Helper()
		got := measured.cadence(links, longest, false)
		if got.Step.Round(time.Millisecond) != wanted || got.Save != save {
			t.Errorf("%s, the cadence is %+v, want steps %v apart and saves %v", when, got, wanted, save)
		}
	}

	run(10*time.Second, 0, 0)
	want("with no operations", limit.QuietStep, limit.UnhurriedShowEvery)
	run(3*time.Second, 200, 0)
	want("three seconds into the peak", limit.Step, limit.ShowEvery)
	if hub := measured.cadence(4*limit.StepLinks, longest, false).Step; hub.Round(10*time.Millisecond) != 2*limit.Step {
		t.Errorf("a hub's steps are %v apart at the peak", hub)
	}
	run(20*time.Second, limit.StepRate/90, 5)
	want("at a ninth of limit.StepRate", 3*limit.Step, limit.UnhurriedShowEvery)
	run(time.Second, 0, 1000)
	want("while a backlog is sent", limit.Step, limit.ShowEvery)
	run(20*time.Second, 1, 1)
	want("at 10 a second", limit.QuietStep, limit.UnhurriedShowEvery)

	longest = limit.FetchingStep
	want("while an operation is fetched", limit.FetchingStep, limit.UnhurriedShowEvery)
	if many, few := measured.cadence(16, longest, false).List, measured.cadence(2, longest, false).List; many != limit.LazyListDelay || few != limit.ListDelay {
		t.Errorf("bare entries wait for %v with 16 links, and %v with 2", many, few)
	}
	links, longest = 1, limit.QuietStep
	want("with one link", 2*limit.Step, 2*limit.ShowEvery)
	measured.bytes = 4 << 20
	run(step, 4, 0)
	want("while large operations come", limit.Step, limit.ShowEvery)
}
