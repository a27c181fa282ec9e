package stories

import (
	"testing"
	"time"
)

// Each of these stories has broken a promise.
func TestScriptedStories(t *testing.T) {
	b := newBeginning(t)
	for name, s := range map[string]story{
		"a newcomer's file is cut off in a group that is not its own": {
			cast: 1<<founder | 1<<ana | 1<<cara, newcomers: 1 << ana,
			events: []event{{verb: "imports all of", a: ana, b: founder, cutAfter: 7}},
		},
		"an old folder gives up a write, of whose loss it has told a newcomer": {
			cast: 1<<founder | 1<<ana | 1<<sam, newcomers: 1<<ana | 1<<sam,
			events: []event{
				{verb: "imports all of", a: ana, b: founder, cutAfter: 7}, {verb: "is wiped", a: founder},
				{verb: "backs up", a: ana}, {verb: "is restored", a: ana},
			},
		},
		"three restart together, one of them restored, and all remember a peer that has left": {
			cast: 1<<founder | 1<<hub | 1<<cara | 1<<liar,
			events: []event{
				{verb: "links to", a: liar, b: founder}, {verb: "links to", a: liar, b: hub}, {verb: "links to", a: liar, b: cara},
				{verb: "writes", a: hub, pause: 12 * time.Second}, {verb: "is cut off", a: liar}, {verb: "backs up", a: cara},
				{verb: "restarts with all others"}, {verb: "is restored", a: cara},
			},
		},
		"a folder is rolled back, forks, and meets a peer who has the other branch": draw(248754),
		"an empty folder is given the address of a peer that has left":              draw(119),
		"a damaged peer with no list of peers has dropped nothing":                  draw(1673),
		"a liar's word uses up the owner's on a hub with a stalled group":           draw(821),
	} {
		for _, f := range playIn(t, b, s, *narrates).findings {
			t.Errorf("%s: %v", name, f)
		}
	}
}
