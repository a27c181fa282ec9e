package history

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

// addRandomIDs gives a history that has nothing but its latest ids so many more.
func addRandomIDs(h *History, random *rand.ChaCha8, count int) {
	for range count {
		var id op.ID
		random.Read(id[:])
		h.latest.add(id, 0)
	}
}

// scatter draws about so many of the latest operations, from between so far back and twice as far.
func scatter(parents []Index, random *rand.Rand, end Index, count, back int) []Index {
	parents = parents[:0]
	for n := back; n < min(2*back, int(end)); n += 1 + random.IntN(max(2*back/count-1, 1)) {
		parents = append(parents, end-Index(n))
	}
	return parents
}

func TestParentIDsAreThoseOfTheParentsAndMostlyAscend(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, h := rand.New(source), &History{latest: newLatest(0)}
	inOrder := 0
	for round := range 2000 {
		addRandomIDs(h, source, 1+random.IntN(1<<random.IntN(10)))
		if round%500 == 499 {
			addRandomIDs(h, source, 70_000)
		}
		parents := scatter(nil, random, h.latest.end, 1+random.IntN(400), 1+random.IntN(3000))
		if random.IntN(20) == 0 && len(parents) > 0 {
			parents = append(parents, parents[0])
		}
		got := h.AppendParentIDs([]op.ID{{1}}, parents)
		if got[0] != (op.ID{1}) || !slices.Equal(op.AppendSorted(nil, got[1:]), op.AppendSorted(nil, h.AppendIDs(nil, parents))) {
			t.Fatalf("round %d gives other ids", round)
		}
		if len(parents) >= fewestRanked && slices.IsSortedFunc(got[1:], op.ID.Compare) {
			inOrder++
		}
	}
	if inOrder < 700 {
		t.Errorf("only %d lists were in order", inOrder)
	}
}

// BenchmarkParentIDs goes from an operation's parents to its id.
func BenchmarkParentIDs(b *testing.B) {
	source := rand.NewChaCha8([32]byte{})
	random, h := rand.New(source), &History{latest: newLatest(0)}
	addRandomIDs(h, source, latestOps)
	o := sure(op.NewSigner([32]byte{}).Sign(op.Draft{DB: op.ID{1}, Seq: 1, Depth: 2, Uses: []op.GrantRef{{Op: op.ID{2}}}, Body: op.Merge{}})).Op()
	ways := map[string]func([]op.ID, []Index) []op.ID{"plain": h.AppendIDs, "ranked": h.AppendParentIDs}
	for _, count := range []int{128, 390} {
		for name, appendIDs := range ways {
			b.Run(fmt.Sprint(name, count), func(b *testing.B) {
				var skimmer op.Skimmer
				var parents []Index
				var ids []op.ID
				for b.Loop() {
					addRandomIDs(h, source, 1)
					parents = append(scatter(parents, random, h.latest.end, count, 800), h.latest.end-9000, h.latest.end-9500)
					ids = appendIDs(ids[:0], parents)
					sure(skimmer.Skim(o.Header(), ids, o.Rest()))
				}
			})
		}
	}
}
