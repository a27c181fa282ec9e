package peering

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A replica that does not hold the database yet knows no members. On its local network it first finds some
// keys with no grant, which take its calls and bring nothing. Then it finds an honest peer, which it must dial.
func TestBugUselessStrangersMakeRoomForAnotherCandidate(t *testing.T) {
	knownbug.Expect(t, "own-strangers-never-go")
	for name, strangers := range map[string]byte{"control": 2, "three strangers": 3} {
		t.Run(name, func(t *testing.T) {
			book := NewBook[string](op.Key{1}, func(op.Key) (string, bool) { return "", false }, rand.New(rand.NewPCG(1, 2)))
			for n := range strangers {
				book.Learn(Candidate[string]{op.Key{2, n}, []string{"liar"}, "lan"})
			}
			honest, start := op.Key{3}, time.Unix(1e9, 0)
			var links []Peer
			for now := start; now.Sub(start) < 24*time.Hour; now = now.Add(5 * time.Second) {
				plan := book.Plan(now, Interest{}, links)
				links = slices.DeleteFunc(links, func(p Peer) bool {
					if slices.Contains(plan.Drop, p.Key) {
						book.Ended(now, p, Unwanted)
						return true
					}
					return false
				})
				for _, c := range plan.Dial {
					if c.Key == honest {
						return
					}
					book.Dialled(now, c, true)
					links = append(links, Peer{Key: c.Key, Outbound: true, Useless: true, Source: c.Source, Since: now})
				}
				book.Learn(Candidate[string]{honest, []string{"honest"}, "lan"})
			}
			t.Fatalf("after a day the honest peer has not been dialled, and the replica's only links are to %d useless strangers", len(links))
		})
	}
}
