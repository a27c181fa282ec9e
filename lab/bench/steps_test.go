//go:build linux

package bench

import (
	"testing"
	"time"
)

func TestAHubThatGaveNoMetricsIsLeftOutOfTheMeanSteps(t *testing.T) {
	reading := func(times float64) StepCosts {
		return stepCosts(map[string]float64{
			"steps_total": 100 * times, "step_seconds_total": times, "step_receive_seconds_total": times / 8,
			"step_admit_seconds_total": times / 4, "step_send_seconds_total": times / 2, "step_late_seconds_total": times / 10,
		})
	}
	over := func(steps StepCosts) attached {
		return attached{ReplicaRecord: &ReplicaRecord{Costs: Costs{Steps: steps, Span: 4 * time.Second}}}
	}
	got := meanStepSpending([]attached{
		over(reading(5).since(reading(1))), over(reading(5).since(stepCosts(nil))), over(stepCosts(nil).since(reading(1))),
	})
	if want := (stepSpending{Steps: 100, Whole: 1000, Receiving: 125, Admitting: 250, Sending: 500, Late: 100}); got != want {
		t.Errorf("the mean is %+v, want %+v", got, want)
	}
}
