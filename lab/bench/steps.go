//go:build linux

package bench

import "time"

// StepCosts are what a replica's metrics say of its steps.
type StepCosts struct {
	Count                                      float64
	Whole, Receiving, Admitting, Sending, Late time.Duration
}

func secondsOf(metrics map[string]float64, name string) time.Duration {
	return time.Duration(metrics[name+"_seconds_total"] * float64(time.Second))
}

func stepCosts(m map[string]float64) StepCosts {
	return StepCosts{m["steps_total"], secondsOf(m, "step"), secondsOf(m, "step_receive"), secondsOf(m, "step_admit"),
		secondsOf(m, "step_send"), secondsOf(m, "step_late")}
}

// since is zero if either reading is missing, or the replica has started again between them.
func (c StepCosts) since(before StepCosts) StepCosts {
	if before.Count == 0 || c.Count < before.Count {
		return StepCosts{}
	}
	return StepCosts{c.Count - before.Count, c.Whole - before.Whole, c.Receiving - before.Receiving,
		c.Admitting - before.Admitting, c.Sending - before.Sending, c.Late - before.Late}
}

// A stepSpending is how many steps the mean replica of some took in a second, and for how many milliseconds of it.
type stepSpending struct {
	Steps     figure `json:"steps"`
	Whole     figure `json:"in_steps"`
	Receiving figure `json:"receiving"`
	Admitting figure `json:"admitting"`
	Sending   figure `json:"sending"`
	Late      figure `json:"late"`
}

// meanStepSpending leaves out the replicas that gave no metrics.
func meanStepSpending(replicas []attached) stepSpending {
	perSecond := func(of func(StepCosts) float64) figure {
		var sum, seconds float64
		for _, r := range replicas {
			if r.Costs.Steps.Count > 0 {
				sum, seconds = sum+of(r.Costs.Steps), seconds+r.Costs.Span.Seconds()
			}
		}
		if seconds == 0 {
			return 0
		}
		return rounded(sum / seconds)
	}
	ms := func(d time.Duration) float64 { return 1000 * d.Seconds() }
	return stepSpending{
		Steps:     perSecond(func(c StepCosts) float64 { return c.Count }),
		Whole:     perSecond(func(c StepCosts) float64 { return ms(c.Whole) }),
		Receiving: perSecond(func(c StepCosts) float64 { return ms(c.Receiving) }),
		Admitting: perSecond(func(c StepCosts) float64 { return ms(c.Admitting) }),
		Sending:   perSecond(func(c StepCosts) float64 { return ms(c.Sending) }),
		Late:      perSecond(func(c StepCosts) float64 { return ms(c.Late) }),
	}
}
