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
	want := func(when string, wanted Cadence) {
		t.Helper()
		got := measured.cadence()
		got = Cadence{got.Step.Round(time.Millisecond), got.Save.Round(time.Millisecond)}
		if got != wanted {
			t.Errorf("%s, the cadence is %+v, want %+v", when, got, wanted)
		}
	}
	brisk, light := Cadence{limit.Step, limit.ShowEvery}, Cadence{limit.LightStep, limit.LightShowEvery}

	run(10*time.Second, 0, 0)
	want("with no operations", light)
	run(time.Second, 200, 0)
	want("a second into the peak", brisk)
	run(10*time.Second, 50, 40)
	want("at 500 a second", Cadence{limit.StepOps * 2 * time.Millisecond, limit.ShowOps * 2 * time.Millisecond})
	run(time.Second, 0, 1000)
	want("while a backlog is sent", brisk)
	run(10*time.Second, 1, 1)
	want("at 10 a second", light)

	measured.linkedAt = now
	run(time.Second, 1, 1)
	want("while a link opens", brisk)
	run(openingTime, 1, 1)
	want("once it is open", light)
}
