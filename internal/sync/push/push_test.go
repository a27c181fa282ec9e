package push

import (
	"math"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/missing"
)

var now = time.Unix(1e9, 0)

// A replica with 16 links gets about 16 writers' operations in one hop, and 16 times as many in each further one.
func TestTheLargerTheNetworkTheFurtherARelayPushes(t *testing.T) {
	// These are the percentages of its links on which it pushes what has come 0, 1, 2 and 3 hops.
	for writers, want := range map[int][4]int{100: {100, 78}, 300: {100, 100, 9}, 1000: {100, 100, 45}, 40_000: {100, 100, 100, 100}} {
		var tracker Tracker
		var i dag.Index
		add := func(hops uint8) {
			i++
			tracker.Add(now, i, hops, missing.Links{})
		}
		for n := range 80_000 {
			hops := uint8(1)
			for reached := 16; n*7919%writers >= reached; reached *= 16 {
				hops++
			}
			add(hops)
		}
		for hops := range uint8(4) {
			const ops, links = 10, 100
			pushes := 0
			for range ops {
				add(hops)
				for link := range missing.Link(links) {
					switch next := tracker.Decide(now, i, link, Wish{Young: true}); {
					case next == 0:
					case next == hops+1:
						pushes++
					}
				}
			}
			percent := float64(100*pushes) / (ops * links)
			if math.Abs(percent-float64(want[hops])) > 4 {
				t.Errorf("with %d writers, what came %d hops is pushed on %.0f%% of the links, want %d%%", writers, hops, percent, want[hops])
			}
		}
	}
}

func TestNothingIsPushedThatIsOldOrListed(t *testing.T) {
	var tracker Tracker
	tracker.Add(now, 1, 0, missing.Links{})
	tracker.Listed(1, 5)
	if tracker.Decide(now, 1, 4, Wish{Young: true}) != 1 || tracker.Decide(now, 1, 5, Wish{Young: true}) != 0 || tracker.Decide(now.Add(2*limit.PushAge), 1, 4, Wish{Young: true}) != 0 {
		t.Error("a wrong decision")
	}
	tracker.Confirm(1, 5)
	tracker.Forget(5)
	if tracker.Decide(now, 1, 5, Wish{Young: true}) != 1 || tracker.IsConfirmed(1, 5) {
		t.Error("a new link is taken for the last that had its number")
	}
}

func TestALinkCountsOnlyWhileItListsMostOperations(t *testing.T) {
	d, at := new(Promptness), now
	for _, phase := range []struct {
		listedOfTen int
		want        bool
	}{{2, false}, {9, true}, {0, false}} {
		for n := range 300 {
			at = at.Add(10 * time.Millisecond)
			d.Expect(at, n%10 < phase.listedOfTen)
		}
		if d.Prompt() != phase.want {
			t.Errorf("listing %d in ten, it counts: %t", phase.listedOfTen, d.Prompt())
		}
	}
}

func TestARelayPushesOnlyWhatItsReaderWants(t *testing.T) {
	var tracker Tracker
	for i := range dag.Index(100) {
		tracker.Add(now, i+1, Pulled, missing.Links{})
	}
	const pulled, young = 100, 101
	tracker.Add(now, young, 1, missing.Links{})
	for wish, want := range map[Wish][2]uint8{{}: {0, 0}, {Young: true}: {0, 2}, {InStripe: true}: {mostHops + 1, 2}, {InStripe: true, Young: true, Spared: true}: {mostHops + 1, 0}} {
		if got := [2]uint8{tracker.Decide(now, pulled, 0, wish), tracker.Decide(now, young, 0, wish)}; got != want {
			t.Errorf("%+v gets the hop counts %v, want %v", wish, got, want)
		}
	}
}

func TestWhatASlowStepHasAdmittedIsStillPushed(t *testing.T) {
	const slowStep = 3 * limit.PushAge
	var tracker Tracker
	tracker.Flushed(now)
	tracker.Add(now, 1, 2, missing.Links{})
	at := now.Add(slowStep)
	tracker.Flushed(at)
	if tracker.Decide(at, 1, 0, Wish{InStripe: true}) != 3 {
		t.Error("it is too old at the end of its own step")
	}
	at = at.Add(slowStep)
	tracker.Flushed(at)
	if tracker.Decide(at, 1, 0, Wish{InStripe: true}) != 0 {
		t.Error("it is still pushed a step later")
	}
}

func TestASlowReplicaPushesOnlyItsOwnWritesLate(t *testing.T) {
	const own, relayed = 1, 2
	var tracker Tracker
	tracker.Add(now, own, 0, missing.Links{})
	tracker.Add(now, relayed, 1, missing.Links{})
	late, wish := now.Add(5*limit.PushAge), Wish{InStripe: true, IsSlow: true}
	if got := [2]uint8{tracker.Decide(late, own, 0, wish), tracker.Decide(late, relayed, 0, wish)}; got != [2]uint8{1, 0} {
		t.Errorf("they get the hop counts %v", got)
	}
}
