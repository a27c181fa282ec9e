package watch

import (
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/store/oplog"
)

// The device's operations sometimes fork, and the trail sometimes misses a stretch of the log.
func TestATrailAgreesWithTheParents(t *testing.T) {
	const length, reach = 2000, 40
	answers := map[bool]int{}
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 1))
		var tr trail
		var own []oplog.Pos
		pasts := make([]big.Int, length+1)
		for p := oplog.Pos(1); p <= length; p++ {
			var parents []oplog.Pos
			for range min(int(p)-1, 2) {
				parents = append(parents, p-1-oplog.Pos(rng.IntN(min(int(p)-1, reach))))
			}
			isOwn := rng.IntN(10) == 0
			if isOwn && len(own) > 0 && rng.IntN(30) > 0 {
				parents = append(parents, own[len(own)-1])
			}
			pasts[p].SetBit(&pasts[p], int(p), 1)
			for _, parent := range parents {
				pasts[p].Or(&pasts[p], &pasts[parent])
			}
			if isOwn {
				own = append(own, p)
			}
			if rng.IntN(500) > 0 {
				slices.Sort(parents)
				best, _ := tr.bestInformed(func(highest oplog.Pos) (next oplog.Pos, _ bool) {
					parents = slices.DeleteFunc(parents, func(parent oplog.Pos) bool { return parent > highest })
					if last := len(parents) - 1; last >= 0 {
						next, parents = parents[last], parents[:last]
					}
					return next, true
				})
				tr.add(p, best, isOwn)
			}
			if len(own) > 0 { // as a search might find
				if earlier := own[rng.IntN(len(own))]; pasts[p].Bit(int(earlier)) == 1 {
					tr.note(p, earlier)
				}
			}
			if witness := tr.latestAt(p); witness != 0 && pasts[p].Bit(int(witness)) == 0 {
				t.Fatalf("seed %d: the trail says that %d has seen %d", seed, p, witness)
			}
			for _, earlier := range own {
				hasSeen, isKnown := tr.hasSeen(p, earlier)
				if !isKnown {
					continue
				}
				if answers[hasSeen]++; hasSeen != (pasts[p].Bit(int(earlier)) == 1) {
					t.Fatalf("seed %d: the trail says %v to whether %d has seen %d", seed, hasSeen, p, earlier)
				}
			}
		}
	}
	if answers[true] == 0 || answers[false] == 0 {
		t.Errorf("the trail's answers were only %v", answers)
	}
}

func TestALongTrailKeepsItsLaterHalf(t *testing.T) {
	const early, late, end = 5, longestTrail - 10, longestTrail + 100
	var tr trail
	for p := oplog.Pos(1); p <= end; p++ {
		parent := p - 1
		if p == end {
			parent = late - 1
		}
		tr.add(p, parent, p == early || p == late)
	}
	if _, isKnown := tr.hasSeen(end, early); isKnown || len(tr.latest) >= longestTrail {
		t.Errorf("the trail still covers %d operations", len(tr.latest))
	}
	for p, want := range map[oplog.Pos]bool{end - 1: true, end: false} {
		if hasSeen, isKnown := tr.hasSeen(p, late); !isKnown || hasSeen != want {
			t.Errorf("that %d has seen %d is %v, and the trail says %v (known: %v)", p, late, want, hasSeen, isKnown)
		}
	}
}
