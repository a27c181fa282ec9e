package stories

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// In these stories owners run the real wipe, with no flag but the keepers that they trust. No disk fails, so all the disks together
// must never have less than they had. The stories of package values do the same for erasable values.
func TestNoStoryOfWipesShrinksWhatTheDisksHold(t *testing.T) {
	b, wipes := newBeginning(t), 0
	for seed := *firstStory; seed < *firstStory+min(*stories, long.Count[uint64](1000, 10)); seed++ {
		synctest.Test(t, func(t *testing.T) {
			s := drawWipes(seed)
			w := begin(b, s, *narrates)
			defer w.end()
			w.network.liar.confirmAll()
			for _, e := range s.events {
				if loss := w.playAmongWipes(e); loss != "" {
					t.Fatalf("a wipe has deleted %s, in the story with %v", loss, s)
				}
			}
			wipes += w.tallies[runsWipe]
		})
	}
	if t.Logf("%d devices were wiped", wipes); wipes == 0 && *stories > 1 {
		t.Error("no story has wiped a device")
	}
}

const runsWipe = "runs wipe"

func drawWipes(seed uint64) story {
	dice := rand.New(rand.NewPCG(seed, 3))
	s := story{seed: seed, cast: 1<<founder | 1<<ana | 1<<ben | 1<<pick(dice, hub, cara, liar)}
	actors := slices.Collect(s.cast.all())
	for range 20 {
		e := event{a: pick(dice, actors...), b: pick(dice, actors...), partition: pick(dice, root, north, north), pause: time.Second}
		e.verb = pick(dice, "writes", "writes", "writes", "meets", "meets", "imports all of", "revokes", "revokes all work of", "crashes", "is cut off", runsWipe, runsWipe)
		switch e.verb {
		case "revokes", "revokes all work of":
			e.a = founder
		case runsWipe:
			s.events = append(s.events, event{verb: "links to", a: e.a, b: e.b, seed: dice.Uint64(), pause: pick(dice, 0, linkTime)})
		}
		e.seed = dice.Uint64()
		s.events = append(s.events, e)
	}
	return s
}

// playAmongWipes plays an event unless one of its devices is gone. It says what the event has lost, if anything.
func (w *world) playAmongWipes(e event) (loss string) {
	d := &w.devices[e.a]
	if !slices.Contains(w.cast, d) || !slices.Contains(w.cast, &w.devices[e.b]) {
		return ""
	}
	w.narrate("== %v", e)
	w.dice = rand.New(rand.NewPCG(e.seed, 0))
	if e.verb != runsWipe {
		w.act(e)
		w.pass(e.pause)
		w.reviveCrashed()
		return ""
	}
	var terms apitype.Wipe
	for _, other := range w.cast {
		if other != d && other.id != liar && w.dice.IntN(4) > 0 {
			terms.To = append(terms.To, signers[other.id].Key())
		}
	}
	last := w.inspect(d).has
	err := node.StopToWipe(context.Background(), d.node, terms)
	if w.narrate("the answer is %v", err); !w.tally(runsWipe, err == nil) {
		return ""
	}
	w.stop(d)
	d.run = new(run) // The judge of the other stories may still look at a source, and takes this one for crashed.
	d.wreck.Store(d.disk)
	w.cast = slices.DeleteFunc(w.cast, func(other *device) bool { return other == d })
	for _, other := range w.cast {
		if other.id != liar {
			last &^= w.inspect(other).has
		}
	}
	switch {
	case d.id == founder:
		return "the founder's key"
	case last != 0:
		return "the last honest copies of the operations " + last.String()
	}
	return ""
}
