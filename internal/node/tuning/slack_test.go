package tuning

import (
	"testing"
	"time"
)

func TestOnlyAQuietLastHopOnACrowdedMachineTakesTheLongSlack(t *testing.T) {
	var c slackChooser
	for _, step := range []struct {
		what               string
		isLastHop, isQuiet bool
		load               float64
		want               time.Duration
	}{
		{"a phone on a machine with room", true, true, 0.5, usualSlack},
		{"the machine fills", true, true, 0.9, crowdedSlack},
		{"the load dips", true, true, 0.5, crowdedSlack},
		{"the phone is busy with its own work", true, false, 0.9, usualSlack},
		{"the phone relays", false, true, 0.9, usualSlack},
		{"the machine empties", true, true, 0.2, usualSlack},
	} {
		c.isLastHop, c.isQuiet = step.isLastHop, step.isQuiet
		if got := c.choose(step.load); got != step.want {
			t.Errorf("%s: the slack is %v, want %v", step.what, got, step.want)
		}
	}
}
