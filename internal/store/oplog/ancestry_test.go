package oplog

import (
	"math/big"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// One Ancestry answers every question, so what it remembers of one chain's branch must not mislead it about another.
func TestAncestryAgreesWithTheParents(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h, l := newHistory(seed, 6), mustOpen(t, disktest.New(), tiny)
		defer l.Close()
		h.stage(t, l, 300)
		check(t, h.sync(l))
		pasts := make([]big.Int, h.len()+1)
		for p := Pos(1); p <= h.len(); p++ {
			pasts[p].SetBit(&pasts[p], int(p), 1)
			for _, parent := range h.at(p).parents {
				pasts[p].Or(&pasts[p], &pasts[parent])
			}
		}
		var ancestry Ancestry
		log, concurrent := l.Snapshot(), 0
		for range 3000 {
			later, earlier := 1+Pos(h.rng.IntN(int(h.len()))), 1+Pos(h.rng.IntN(int(h.len())))
			want := pasts[later].Bit(int(earlier)) == 1
			hasSeen := ancestry.HasSeen
			if later >= earlier && h.rng.IntN(8) == 0 { // The history is too short for a search to give way.
				hasSeen = ancestry.sweep
			}
			if hasSeen(log, later, earlier) != want {
				t.Fatalf("seed %d: that %d has seen %d is %v", seed, later, earlier, want)
			}
			if !want && later > earlier {
				concurrent++
			}
		}
		if concurrent == 0 {
			t.Errorf("seed %d: no two operations were concurrent", seed)
		}
	}
}
