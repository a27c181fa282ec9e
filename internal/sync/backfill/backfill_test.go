package backfill_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/backfill"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func answer(ops ...op.Verified) *wire.Ancestors {
	m := new(wire.Ancestors)
	for _, v := range slices.Backward(ops) {
		m.Ops = append(m.Ops, v.Op().Encode())
	}
	return m
}

func chainOf(author *syncnet.Author, count int) (chain []op.Verified) {
	for range count {
		chain = append(chain, author.Next())
	}
	return chain
}

func start(wanted op.Verified) (*syncnet.History, *backfill.Walk) {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	return h, backfill.New(h, syncnet.Verify, "", []op.ID{wanted.Op().ID})
}

// fetch walks down a chain, which a link gives in pieces of that many, and counts the requests.
func fetch(t *testing.T, chain []op.Verified, piece int) (requests int) {
	h, walk := start(chain[len(chain)-1])
	for climbs := 0; !walk.Done(); climbs++ {
		if request := walk.Request(); request != nil {
			requests++
			end := 1 + slices.IndexFunc(chain, func(v op.Verified) bool { return v.Op().ID == request.IDs[0] })
			if useful, err := walk.OnAncestors(answer(chain[max(end-piece, 0):end]...), limit.AsideBytes-walk.Kept()); useful == 0 || err != nil {
				t.Fatal(useful, err)
			}
		}
		walk.Climb(64, func(v op.Verified, parents []dag.Index) error {
			h.Later = climbs%3 == 0
			_, err := h.Admit(time.Time{}, v, parents, history.Arrival{})
			return err
		})
	}
	if !h.Has(chain...) {
		t.Errorf("it is done with %d operations of %d", h.Len()-1, len(chain))
	}
	return requests
}

func TestAChainThatFitsIsFetchedOnce(t *testing.T) {
	if requests := fetch(t, chainOf(syncnet.NewAuthor("thief"), 1000), 100); requests > 10 {
		t.Errorf("it took %d requests", requests)
	}
}

func TestAChainThatDoesNotFitIsFetchedAgainOnTheWayUp(t *testing.T) {
	heavy := syncnet.NewAuthor("thief")
	heavy.Padding = 200 << 10
	const count = 2 * limit.AsideBytes / (200 << 10)
	if requests := fetch(t, chainOf(heavy, count), 1); requests < count*5/4 || requests > 2*count {
		t.Errorf("%d operations took %d requests", count, requests)
	}
}

func TestMoreLevelsThanAreRememberedAreFoundAgain(t *testing.T) {
	chain := chainOf(syncnet.NewAuthor("thief"), limit.BackfillIDs+100)
	if requests := fetch(t, chain, 1); requests <= len(chain) || requests > 3*len(chain) {
		t.Errorf("it took %d requests", requests)
	}
}

// Asking for both again would bring the same answer for ever.
func TestAGoalThatAnAnswerLeftOutIsAskedForAlone(t *testing.T) {
	chain := chainOf(syncnet.NewAuthor("thief"), 2)
	first, second := chain[0].Op().ID, chain[1].Op().ID
	walk := backfill.New(syncnet.NewHistory(syncnet.DB, syncnet.Genesis), syncnet.Verify, "", []op.ID{first, second})
	walk.OnAncestors(answer(chain[1]), 0)
	walk.Climb(1, nil)
	if ids := walk.Request().IDs; !slices.Equal(ids, []op.ID{first}) {
		t.Errorf("it asks for %v", ids)
	}
}

// A liar could otherwise keep a walk that other links count on busy with rubbish of its own.
func TestAWalkDoesNotGoAfterItsExtras(t *testing.T) {
	wanted, other := syncnet.NewAuthor("thief").Next(), chainOf(syncnet.NewAuthor("other"), 2)
	h, walk := start(wanted)
	walk.AskAlsoFor(walk.Request(), []op.ID{other[1].Op().ID})
	walk.OnAncestors(answer(wanted, other[1]), 0)
	walk.Climb(2, func(v op.Verified, _ []dag.Index) error {
		h.Add(v)
		return nil
	})
	if !walk.Done() || !h.Has(wanted) || h.Has(other[1]) {
		t.Errorf("it holds %d operations, and asks for %v", h.Len(), walk.Request())
	}
}

// Other links count on a walk for as long as its answers are of use.
func TestExtrasAreOfUseOnlyInTheAnswerThatTheyWereAskedFor(t *testing.T) {
	wanted, rubbish := syncnet.NewAuthor("thief").Next(), chainOf(syncnet.NewAuthor("other"), 2)[1]
	_, walk := start(wanted)
	walk.AskAlsoFor(walk.Request(), []op.ID{rubbish.Op().ID})
	walk.OnAncestors(answer(rubbish), 0)
	walk.Climb(1, nil)
	walk.Request()
	if useful, err := walk.OnAncestors(answer(rubbish), 0); useful > 0 || err != nil {
		t.Errorf("the same extra again: %d, %v", useful, err)
	}
}

func TestALinkCanAddNothingOfItsOwn(t *testing.T) {
	wanted, other := syncnet.NewAuthor("thief").Next(), syncnet.NewAuthor("other").Next()
	_, walk := start(wanted)
	if useful, err := walk.OnAncestors(answer(other), 0); useful > 0 || err != nil {
		t.Errorf("an operation that no hash leads to: %d, %v", useful, err)
	}

	_, walk = start(wanted)
	spoilt := answer(wanted)
	spoilt.Ops[0][len(spoilt.Ops[0])-9]++
	walk.OnAncestors(spoilt, 0)
	if err := walk.Climb(1, nil); !errors.Is(err, op.ErrSignature) {
		t.Error("a bad signature was taken")
	}

	foreign := syncnet.NewAuthor("thief").In("south").Next()
	_, walk = start(foreign)
	if _, err := walk.OnAncestors(answer(foreign), 0); err == nil {
		t.Error("an operation of a group was taken as the ancestor of one in the root")
	}
}
