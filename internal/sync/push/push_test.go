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
	for writers, want := range map[int][4]int{100: {100}, 300: {100, 58}, 1000: {100, 100, 6}, 40_000: {100, 100, 100, 26}} {
		var tracker Tracker
		var i dag.Index
		add := func(hops uint8) {
			i++
			tracker.Add(now, i, hops, missing.Links{}, 16)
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
					switch next := tracker.Decide(now, i, link); {
					case next == 0:
					case next == hops+1 && want[hops] == 100, next == lastHop && want[hops] < 100:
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
	tracker.Add(now, 1, 0, missing.Links{}, 16)
	tracker.Listed(1, 5)
	if tracker.Decide(now, 1, 4) != 1 || tracker.Decide(now, 1, 5) != 0 || tracker.Decide(now.Add(2*limit.PushAge), 1, 4) != 0 {
		t.Error("a wrong decision")
	}
	tracker.Confirm(1, 5)
	tracker.Forget(5)
	if tracker.Decide(now, 1, 5) != 1 || tracker.IsConfirmed(1, 5) {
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

func TestAnOperationIsWidespreadOnceTwoThirdsOfTheLinksListIt(t *testing.T) {
	for links, want := range map[int]int{1: 1, 2: 1, 3: 2, 8: 5, 30: 20} {
		var tracker Tracker
		tracker.Add(now, 1, Pulled, missing.Links{}, links)
		for link := range links {
			if widespread := tracker.Listed(1, missing.Link(link)); widespread != (link+1 == want) {
				t.Errorf("when %d of %d links have listed it, it becomes widespread: %t", link+1, links, widespread)
			}
		}
	}
}
