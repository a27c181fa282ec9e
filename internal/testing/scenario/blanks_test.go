package scenario

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

func TestCrowdedHistoriesWithBlanks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			deliverBlanks(t, seed)
		})
	}
}

func TestAnOrphanThatFollowsOnlyAnEarlyReplaceIsInItsRow(t *testing.T) {
	t.Parallel()
	deliverBlanks(t, 91830106)
}

func deliverBlanks(t *testing.T, seed uint64) {
	rng := rand.New(rand.NewPCG(seed, 2))
	for range 5 {
		deliverQuickly(t, rng, generateCrowded(rng, schemaText("blanks"), 12+rng.IntN(30), 3), seed)
	}
}
