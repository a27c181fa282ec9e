package missing

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestLinksBehaveAsSetsAndClonesAreIndependent(t *testing.T) {
	some := []Link{0, 63, lowLinks - 1, lowLinks, lowLinks + 64, MaxLinks - 1}
	r := rand.New(rand.NewPCG(1, 2))
	var sets [2]Links
	models := [2]map[Link]bool{{}, {}}
	for range 10_000 {
		i, l := r.IntN(2), some[r.IntN(len(some))]
		switch r.IntN(10) {
		case 0:
			sets[i], models[i] = sets[1-i].Clone(), maps.Clone(models[1-i])
		case 1:
			sets[i] = sets[i].Union(sets[1-i])
			maps.Copy(models[i], models[1-i])
		case 2, 3, 4:
			sets[i].Add(l)
			models[i][l] = true
		default:
			sets[i].Remove(l)
			delete(models[i], l)
		}
		for i, s := range sets {
			isWithin := true
			for _, l := range some {
				isWithin = isWithin && (!models[i][l] || models[1-i][l])
				if s.Has(l) != models[i][l] {
					t.Fatalf("link %d is wrong in %v", l, models[i])
				}
			}
			isSizeRight := s.Len() == len(models[i]) && s.Empty() == (len(models[i]) == 0)
			if !isSizeRight || s.Within(sets[1-i]) != isWithin || s.Equal(sets[1-i]) != maps.Equal(models[0], models[1]) {
				t.Fatalf("the sets do not behave as %v", models)
			}
		}
	}
}
