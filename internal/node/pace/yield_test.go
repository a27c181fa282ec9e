package pace

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

func TestOnAFullMachineThePhonesOfSmallGroupsYieldToTheOthers(t *testing.T) {
	const queued, prompt = 20 * time.Millisecond, 2 * time.Millisecond
	for _, c := range []struct {
		what       string
		rate, load float64
		took, want time.Duration
	}{
		{"a small group", 10, 1, queued, longestYield},
		{"a middling group", heavyRate / 4, 1, queued, 2 * limit.LongestLastStep},
		{"the largest group", 2 * heavyRate, 1, queued, limit.LongestLastStep},
		{"a machine with a little time left", 10, fullLoad, queued, limit.LongestLastStep},
		{"a machine that a few long jobs have filled", 10, 1, prompt, limit.LongestLastStep},
	} {
		cadence := engine.Cadence{Rate: c.rate, Step: 4 * limit.Step, Save: 6 * limit.Step, IsThrifty: true, IsLastHop: true}
		r := replica{now: time.Unix(1, 0)}
		gaps := r.run(Conditions{Cadence: cadence, MachineLoad: c.load}, c.took, 0)
		if gaps.News.Round(time.Millisecond) != c.want {
			t.Errorf("%s: the gap is %v, want %v", c.what, gaps.News, c.want)
		}
		if gaps.Write > 2*limit.Step {
			t.Errorf("%s: a local write waits %v", c.what, gaps.Write)
		}
	}
}
