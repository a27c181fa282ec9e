package node

import (
	"time"

	"tidewatch.example/tidewatch/apitype"
)

// stepTimes adds up how long the steps and their parts have taken, by the clock. A hub relays only in
// a step, so one whose steps fill the time is late for all its readers. The step's lock guards it.
type stepTimes struct {
	late, whole, receiving, admitting, sending time.Duration
}

// lap adds the time since a moment to a sum, and returns the present.
func lap(sum *time.Duration, since time.Time) time.Time {
	now := time.Now()
	*sum += now.Sub(since)
	return now
}

func (t *stepTimes) metrics() []apitype.Metric {
	seconds := func(name string, sum time.Duration, help string) apitype.Metric {
		return apitype.Metric{Name: name + "_seconds_total", Help: help, Counter: true, Value: sum.Seconds()}
	}
	return []apitype.Metric{
		seconds("step", t.whole, "Time spent in steps, each of which receives, admits and sends."),
		seconds("step_receive", t.receiving, "The part of that spent taking in frames."),
		seconds("step_admit", t.admitting, "The part of that spent verifying and validating operations."),
		seconds("step_send", t.sending, "The part of that spent making frames and handing them to the links."),
		seconds("step_late", t.late, "Time for which a step was due and had not begun."),
	}
}
