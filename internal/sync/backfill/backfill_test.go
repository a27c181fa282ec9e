package backfill_test

import (
	"errors"
	"runtime"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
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

// A fixture is the walk for an operation that names some parents.
type fixture struct {
	*backfill.Walk
	history *syncnet.History
	loans   backfill.Loans
}

func start(parents ...op.Verified) *fixture {
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	config := backfill.Config{History: h, Verify: syncnet.Verify, Cache: backfill.NewCache(h), Aside: func(op.ID) (none backfill.Copy) { return none }}
	wanted := syncnet.NewAuthor("carrier").Next(parents...).Op()
	return &fixture{Walk: backfill.New(config, backfill.Copy{Op: wanted, Others: wanted.Parents}), history: h}
}

func (f *fixture) climb() error {
	return f.Climb(64, func(a *backfill.Ancestor, parents []dag.Index) error {
		i, err := f.history.Admit(time.Time{}, a.Verified, parents, history.Arrival{})
		if err != nil {
			return err
		}
		return f.loans.Add(f.history, backfill.Borrower{}, 1, a, i)
	})
}

// give asks for what the walk needs, and answers.
func (f *fixture) give(m *wire.Ancestors) error {
	f.climb()
	f.Cache.Request(f.Goals(wire.MaxWanted), nil, limit.AncestorsBytes)
	return f.Cache.OnAncestors(m)
}

// fetch walks down a chain, which a link gives in pieces of that many, and counts the requests.
func fetch(t *testing.T, chain []op.Verified, piece, room int) (requests int) {
	places := map[op.ID]int{}
	for i, v := range chain {
		places[v.Op().ID] = i
	}
	f := start(chain[len(chain)-1])
	for climbs := 0; !f.Done(); climbs++ {
		if id, needs := f.Needs(); needs {
			requests++
			f.Cache.Request([]op.ID{id}, nil, room)
			end := 1 + places[id]
			if err := f.Cache.OnAncestors(answer(chain[max(end-piece, 0):end]...)); err != nil || f.Cache.Bytes() > room {
				t.Fatalf("the cache takes %d bytes: %v", f.Cache.Bytes(), err)
			}
		}
		f.history.Later = climbs%3 == 0
		f.climb()
	}
	if !f.history.Has(chain...) || f.Cache.Bytes() > 0 {
		t.Errorf("it is done with %d operations of %d, and keeps %d bytes", f.history.Len()-1, len(chain), f.Cache.Bytes())
	}
	return requests
}

func TestAChainThatFitsIsFetchedOnce(t *testing.T) {
	if requests := fetch(t, chainOf(syncnet.NewAuthor("thief"), 1000), 100, limit.AncestorsBytes); requests > 10 {
		t.Errorf("it took %d requests", requests)
	}
}

func TestAChainThatDoesNotFitIsFetchedAgainOnTheWayUp(t *testing.T) {
	heavy := syncnet.NewAuthor("thief")
	heavy.Padding = 200 << 10
	const room = 8 << 20
	const count = 2 * room / (200 << 10)
	if requests := fetch(t, chainOf(heavy, count), 1, room); requests < count*5/4 || requests > 2*count {
		t.Errorf("%d operations took %d requests", count, requests)
	}
}

func TestMoreStepsThanAreRememberedAreFoundAgain(t *testing.T) {
	chain := chainOf(syncnet.NewAuthor("thief"), 2*limit.BackfillIDs+100)
	if requests := fetch(t, chain, 1, 2*wire.AncestorsBytes); requests <= len(chain) || requests > 3*len(chain) {
		t.Errorf("it took %d requests", requests)
	}
}

func TestOperationsOfManyAuthorsAreKeptWhole(t *testing.T) {
	var chain []op.Verified
	for _, author := range syncnet.Authors("puppet", 300) {
		chain = append(chain, author.Next(chain[max(len(chain)-1, 0):]...))
	}
	fetch(t, chain, 100, limit.AncestorsBytes)
}

// A replica may grow by 64 MB under attack. All else takes 33 of those, and garbage adds two fifths to the cache.
func TestALiarFillsLittleMemoryWithAncestors(t *testing.T) {
	const most = 31e6 / 1.4
	chain := syncnet.Weave(syncnet.Authors("liar", 1), 80_000)
	before := flat.LiveBytes()
	cache := backfill.NewCache(syncnet.NewHistory(syncnet.DB, syncnet.Genesis))
	for end := len(chain); end > 0; {
		request := cache.Request([]op.ID{chain[end-1].Op().ID}, nil, limit.AncestorsBytes)
		start := max(end-int(request.Bytes)/chain[end-1].Op().Size(), 0)
		if err := cache.OnAncestors(answer(chain[start:end]...)); err != nil {
			t.Fatal(err)
		}
		end = start
	}
	if grown := flat.LiveBytes() - before; float64(grown) > most {
		t.Errorf("the cache takes %d bytes", grown)
	}
	runtime.KeepAlive([]any{cache, chain})
}

// Each operation names a thousand parents that never come, and the answer never ends.
func TestAnOpenAnswerTakesLittleMoreMemoryThanItsBytes(t *testing.T) {
	liar, others := syncnet.NewAuthor("liar"), syncnet.Weave(syncnet.Authors("other", 1), 7000)
	var chain []op.Verified
	for parents := range slices.Chunk(others, 1000) {
		chain = append(chain, liar.Next(parents...))
	}
	m := answer(chain...)
	m.More = true
	caches := make([]*backfill.Cache, 30)
	history, before := syncnet.NewHistory(syncnet.DB, syncnet.Genesis), flat.LiveBytes()
	for i := range caches {
		caches[i] = backfill.NewCache(history)
		caches[i].Request([]op.ID{chain[len(chain)-1].Op().ID}, nil, limit.AncestorsBytes)
		if err := caches[i].OnAncestors(m); err != nil {
			t.Fatal(err)
		}
	}
	if each := (flat.LiveBytes() - before) / len(caches); each > 2*wire.AncestorsBytes {
		t.Errorf("an answer of %d bytes takes %d", wire.AncestorsBytes, each)
	}
	runtime.KeepAlive([]any{caches, m, chain, others})
}

func TestNothingIsAdmittedForAChildWhosePrevIsWithheld(t *testing.T) {
	thief, other := syncnet.NewAuthor("thief"), syncnet.NewAuthor("other").Next()
	thief.Next()
	child := thief.Next(other)
	f := start(child)
	if err := errors.Join(f.give(answer(other, child)), f.climb()); err != nil || f.history.Len() > 1 {
		t.Errorf("%d operations are held: %v", f.history.Len(), err)
	}
}

// Every operation names four branches and the one before, so no list of parents shows five.
func TestAFifthBranchBelowOneChildIsALie(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	var ops []op.Verified
	for range 50 {
		parents := slices.Clone(ops[max(len(ops)-1, 0):])
		for range limit.KeyBranches {
			parents = append(parents, thief.Fork().Next())
		}
		ops = append(append(ops, parents[len(parents)-limit.KeyBranches:]...), thief.Fork().Next(parents...))
	}
	f := start(ops[len(ops)-1])
	err := errors.Join(f.give(answer(ops...)), f.climb())
	if !errors.Is(err, backfill.ErrTooManyBranches) || f.history.Len() > 4*limit.KeyBranches {
		t.Errorf("%d operations are held: %v", f.history.Len(), err)
	}
}

// Another link brings every second operation of the branch.
func TestLoansOnOneBranchAreNoLie(t *testing.T) {
	thief := syncnet.NewAuthor("thief")
	h := syncnet.NewHistory(syncnet.DB, syncnet.Genesis)
	h.Add(thief.Fork().Next())
	var loans backfill.Loans
	for range 2 * limit.Loans {
		h.Add(thief.Next())
		v := thief.Next()
		a := &backfill.Ancestor{Copy: backfill.Copy{Op: v.Op()}, Child: op.ID{1}}
		refused := loans.Allow(time.Time{}, h, backfill.Borrower{}, a)
		h.Add(v)
		if err := errors.Join(refused, loans.Add(h, backfill.Borrower{}, 1, a, h.Len())); err != nil {
			t.Fatal(err)
		}
	}
}

func TestALinkCanAddNothingOfItsOwn(t *testing.T) {
	wanted, other := syncnet.NewAuthor("thief").Next(), syncnet.NewAuthor("other").Next()
	f := start(wanted)
	if err := f.give(answer(other)); f.Cache.Bytes() > 0 || err != nil {
		t.Errorf("an operation that no hash leads to takes %d bytes: %v", f.Cache.Bytes(), err)
	}

	f = start(wanted)
	spoilt := answer(wanted)
	spoilt.Ops[0][len(spoilt.Ops[0])-9]++
	if err := errors.Join(f.give(spoilt), f.climb()); !errors.Is(err, op.ErrSignature) {
		t.Error("a bad signature was taken")
	}

	foreign := syncnet.NewAuthor("thief").In("south").Next()
	f = start(foreign)
	if err := errors.Join(f.give(answer(foreign)), f.climb()); !errors.Is(err, backfill.ErrForeign) {
		t.Error("an operation of a group was taken as the ancestor of one in the root")
	}

	f = start(wanted)
	padded := answer(slices.Repeat([]op.Verified{other}, wire.AncestorsBytes/other.Op().Size()*2/3)...)
	padded.More = true
	if f.give(padded) != nil || f.Cache.OnAncestors(padded) == nil {
		t.Error("the parts of an answer may have more bytes than were asked for")
	}
}
