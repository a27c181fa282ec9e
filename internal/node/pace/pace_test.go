package pace

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

var (
	peak  = engine.Cadence{Step: limit.Step, Save: limit.ShowEvery}
	quiet = engine.Cadence{Step: limit.QuietStep, Save: limit.UnhurriedShowEvery}
)

// A replica takes steps back to back, as far apart as its Pacer says.
type replica struct {
	Pacer
	now time.Time
}

// run takes steps for ten seconds. Each takes a fixed time, and a part of the time since the last.
func (r *replica) run(c Conditions, fixed time.Duration, part float64) Gaps {
	for end := r.now.Add(10 * time.Second); r.now.Before(end); {
		gap := r.Gaps(c).News
		took := fixed + scale(gap, part)
		r.NoteStep(r.now, r.now.Add(took))
		r.now = r.now.Add(max(gap, took))
	}
	return r.Gaps(c)
}

func TestGapsFollowWhatTheReplicaReallyGets(t *testing.T) {
	r, c := replica{now: time.Unix(1, 0)}, Conditions{Cadence: peak}
	const fixed = 200 * time.Microsecond
	light := r.run(c, fixed, 0.01)
	if light.News > limit.Step/4 || light.Save > light.News || light.Delay != 0 {
		t.Errorf("with time to spare: %+v", light)
	}
	busy := r.run(c, 4*fixed, 0.3)
	if busy.News < limit.Step || busy.News >= limit.LongestStep || busy.Save < busy.News || r.Strain(r.now, false) != engine.Easy {
		t.Errorf("with a third of its time in steps: %+v", busy)
	}
	starved := r.run(c, 20*fixed, 0.7)
	if starved.News != limit.LongestStep || starved.Delay < 2*limit.LongestStep || starved.Save != limit.LongestShowEvery || r.Strain(r.now, false) != engine.Short {
		t.Errorf("starved: %+v", starved)
	}
	if again := r.run(c, fixed, 0.01); again.News > limit.Step/4 || r.Strain(r.now, false) != engine.Easy {
		t.Errorf("with time to spare again: %+v", again)
	}
}

func TestTimeThatIsDearIsNotSpare(t *testing.T) {
	thrifty := quiet
	thrifty.IsThrifty = true
	var p Pacer
	for name, c := range map[string]Conditions{"a crowded machine": {Cadence: quiet, MachineLoad: 0.9}, "a leaf": {Cadence: thrifty}} {
		if got := p.Gaps(c); got.News != quiet.Step || got.Save != quiet.Save || got.Write > limit.Step {
			t.Errorf("%s: %+v", name, got)
		}
	}
	full, crowded := p.Gaps(Conditions{Cadence: peak, MachineLoad: 1}), p.Gaps(Conditions{Cadence: peak, MachineLoad: crowdedLoad})
	if crowded.News != limit.Step || full.News <= crowded.News || full.Save <= crowded.Save {
		t.Errorf("at peak, a crowded machine has %+v, and a full one %+v", crowded, full)
	}
}

func TestALastHopSavesAtEachStepAndTakesFewerAsItsMachineFills(t *testing.T) {
	c := Conditions{Cadence: engine.Cadence{Step: 2 * limit.Step, Save: 4 * limit.Step, IsThrifty: true, IsLastHop: true}}
	r := replica{now: time.Unix(1, 0)}
	easy := r.run(c, 100*time.Microsecond, 0)
	if easy.News.Round(10*time.Millisecond) != c.Cadence.Save || easy.Upkeep != easy.News || easy.Save >= easy.News || easy.Write > limit.Step {
		t.Errorf("with time to spare: %+v", easy)
	}
	if waiting := r.run(c, 30*time.Millisecond, 0); waiting.News < easy.News*3/2 || waiting.Write > limit.Step {
		t.Errorf("when each step waits 30 ms for a processor: %+v", waiting)
	}
	c.MachineLoad = 0.85
	if crowded := r.run(c, 100*time.Microsecond, 0); crowded.News < 2*easy.News {
		t.Errorf("on a machine that is nearly full: %+v", crowded)
	}
	c.MachineLoad, c.DiskTakes = 0, time.Second
	if slow := r.run(c, 100*time.Microsecond, 0); slow.News != limit.LongestLastStep {
		t.Errorf("on a slow disk: %+v", slow)
	}
}

func TestOnlyNewsIsActedOnAtOnce(t *testing.T) {
	var p Pacer
	if got := p.Gaps(Conditions{Cadence: quiet}); got.News != limit.QuickestStep || got.Upkeep != quiet.Step || got.Save <= 0 {
		t.Errorf("%+v", got)
	}
}

func TestABatchIsWaitedForButALocalWriteIsNot(t *testing.T) {
	var p Pacer
	gathering := quiet
	gathering.Batch = limit.ShowEvery
	if got := p.Gaps(Conditions{Cadence: gathering}); got.News != gathering.Batch || got.Write > limit.QuickestStep || got.Save > limit.QuickestStep {
		t.Errorf("%+v", got)
	}
}

func TestASlowDiskIsMostlyLeftToLocalWrites(t *testing.T) {
	var p Pacer
	const diskTakes = 10 * time.Millisecond
	if got := p.Gaps(Conditions{Cadence: quiet, DiskTakes: diskTakes}); got.Save < 2*diskTakes || got.News != limit.QuickestStep {
		t.Errorf("%+v", got)
	}
}

func TestStepsThatWaitForAProcessorAreStarved(t *testing.T) {
	for wait, want := range map[time.Duration]bool{time.Millisecond: false, 190 * time.Millisecond: true} {
		var p Pacer
		now := time.Now()
		for range 50 {
			due := now.Add(limit.Step)
			now = due.Add(wait)
			p.NoteStep(due, now)
		}
		if p.IsStarved() != want {
			t.Errorf("with waits of %s, starved is %t", wait, !want)
		}
	}
}

func TestAStarvedReplicaAllowsItsWritesLonger(t *testing.T) {
	var p Pacer
	began := time.Unix(1, 0)
	p.Skip(began, began.Add(time.Second))
	if got := p.QuickWriteTime(); got != time.Second {
		t.Errorf("after a step of a second, writes may take %v", got)
	}
	began = began.Add(time.Second)
	p.NoteStep(began, began.Add(time.Millisecond))
	if got := p.QuickWriteTime(); got != limit.QuickWriteTime {
		t.Errorf("after a brief step, writes may take %v", got)
	}
}

func TestAStrainFollowsTheShareAndTheLag(t *testing.T) {
	var p Pacer
	now := time.Unix(1, 0)
	for _, phase := range []struct {
		share  float64
		behind bool
		want   engine.Strain
	}{
		{0.4, false, engine.Easy}, {0.7, false, engine.Short}, {0.1, true, engine.Behind}, {0.7, false, engine.Short}, {0.5, false, engine.Easy},
	} {
		p.share = phase.share
		var strained engine.Strain
		for range 2 * strainMemory / time.Second {
			now = now.Add(time.Second)
			strained = p.Strain(now, phase.behind)
		}
		if strained != phase.want {
			t.Errorf("after %+v, strained is %v", phase, strained)
		}
	}
}

func TestAHubAdmitsForHalfOfASlowStep(t *testing.T) {
	for _, c := range []struct {
		links      int
		took, want time.Duration
	}{
		{limit.StepLinks, 300 * time.Millisecond, limit.Step},
		{2000, time.Millisecond, limit.Step},
		{2000, 300 * time.Millisecond, 150 * time.Millisecond},
		{2000, time.Minute, longestAdmitTime},
	} {
		var r replica
		r.Skip(r.now, r.now.Add(c.took))
		if got := r.AdmitTime(c.links); got != c.want {
			t.Errorf("with %d links, after a step of %v: %v, want %v", c.links, c.took, got, c.want)
		}
	}
}

func TestAHubsStepsDrawApartOnlyWhenTheyNearlyFillTheTime(t *testing.T) {
	hub := peak
	hub.IsHub, hub.IsThrifty = true, true
	r, c := replica{now: time.Unix(1, 0)}, Conditions{Cadence: hub, MachineLoad: 0.9}
	if busy := r.run(c, time.Millisecond, 0.55); busy.News > limit.Step || busy.Upkeep > limit.Step || busy.Save != limit.LongestShowEvery {
		t.Errorf("with over half of its time in steps: %+v", busy)
	}
	if full := r.run(c, time.Millisecond, 0.95); full.News != limit.LongestStep {
		t.Errorf("with nearly all: %+v", full)
	}
}
