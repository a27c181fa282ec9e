package oplog

import (
	"slices"
	"sync"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestEveryLookupMatchesTheModel(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		h, folder, options := newHistory(seed, 2+5*int(seed)), disktest.New(), tiny
		options.Inline = seed%3 != 0
		if seed == 5 {
			options = Options{}
		}
		l := mustOpen(t, folder, options)
		digests := map[Pos]Digest{0: {}}
		for step := range 70 {
			h.stage(t, l, h.rng.IntN(25))
			if step%10 == 0 {
				h.compare(t, l)
			}
			switch h.rng.IntN(10) {
			case 0, 1:
				l.Rollback()
			case 2:
				check(t, l.Close())
				l = mustOpen(t, folder, options)
			case 3:
				l.awaitCheckpoint()
				folder = folder.Kill()
				l = mustOpen(t, folder, options)
			default:
				digests[l.Len()] = l.Digest(l.Len())
				check(t, h.sync(l))
			}
			equal(t, "Damage", step, l.Damage(), nil)
			h.items = h.items[:l.Saved()]
			if step%10 == 5 {
				h.compare(t, l)
			}
		}
		for p, want := range digests {
			equal(t, "Digest", p, l.Digest(p), want)
		}
		check(t, l.Close())
	}
}

func TestSnapshotsHoldStillWhileTheLogGoesOn(t *testing.T) {
	t.Parallel()
	h, options := newHistory(1, 6), tiny
	options.Inline = false
	l := mustOpen(t, disktest.New(), options)
	var wg sync.WaitGroup
	for range 30 {
		h.grow(t, l, 1)
		h.stage(t, l, 5)
		snapshot, model := l.Snapshot(), h.prefix(l.Saved())
		for range 2 {
			wg.Go(func() { model.compareReader(t, snapshot) })
		}
		l.Rollback()
		h.items = h.items[:l.Saved()]
		l.Find(h.op(1).ID)
	}
	wg.Wait()
	check(t, l.Close())
}

func TestWhatALookupReturnedNeverChanges(t *testing.T) {
	t.Parallel()
	h, l := newHistory(1, 1), mustOpen(t, disktest.New(), tiny)
	var held, copies [][]Pos
	var rests [][]byte
	var ops []*op.Op
	for range 300 {
		h.stage(t, l, 1)
		record, err := l.Read(l.Len())
		check(t, err)
		rests, ops = append(rests, record.Rest), append(ops, h.op(h.len()))
		for _, list := range [][]Pos{l.Tips(0), l.Heads(), l.ControlOps()} {
			held, copies = append(held, list), append(copies, slices.Clone(list))
		}
		switch h.rng.IntN(6) {
		case 0:
			l.Rollback()
			h.items = h.items[:l.Saved()]
		case 1:
			check(t, h.sync(l))
		}
	}
	for i := range held {
		equalLists(t, "list", i, held[i], copies[i])
	}
	for i := range rests {
		equal(t, "Rest", i, rests[i], ops[i].Rest())
	}
}

func TestDigestsTellPrefixesApart(t *testing.T) {
	t.Parallel()
	h := newHistory(1, 1)
	h.add(signer(0), 0, nil, nil)
	for n := range 40 {
		h.add(signer(1+n), 0, nil, op.Merge{})
	}
	a, b := mustOpen(t, disktest.New(), tiny), mustOpen(t, disktest.New(), Options{})
	for _, it := range h.items {
		a.Append(it.v, it.parents, Mark{}, nil)
	}
	h.items[4], h.items[5] = h.items[5], h.items[4]
	for _, it := range h.items {
		b.Append(it.v, it.parents, Mark{Flags: 7}, nil)
	}
	for p := Pos(1); p <= h.len(); p++ {
		equal(t, "sameness", p, a.Digest(p) == b.Digest(p), p <= 4)
		equal(t, "novelty", p, a.Digest(p) != a.Digest(p-1), true)
	}
}

func TestAnOperationThatDoesNotFitIsNeverSaved(t *testing.T) {
	t.Parallel()
	h, l := newHistory(1, 3), mustOpen(t, disktest.New(), tiny)
	h.grow(t, l, 3)
	foreign := newHistory(2, 1)
	foreign.clock = 1e6
	foreign.random()
	othersPrev := h.where(func(p Pos) bool { return h.op(p).Author != signer(0).Key() })[0]
	good := h.prefix(h.len()).add(signer(9), 0, []Pos{5}, op.Merge{})
	for _, it := range []*item{
		foreign.at(1), foreign.random(),
		{v: good.v, parents: []Pos{1}}, {v: good.v, parents: []Pos{1, 6}}, {v: good.v, parents: []Pos{1, 9999}},
		h.prefix(h.len()).add(signer(0), othersPrev, nil, op.Merge{}),
	} {
		h.stage(t, l, 1)
		if l.Append(it.v, it.parents, Mark{}, nil) != 0 || h.sync(l) == nil {
			t.Fatalf("the log took %+v", it)
		}
	}
	h.grow(t, l, 1)
	h.compare(t, l)
}

func TestFiftyThousandSiblings(t *testing.T) {
	t.Parallel()
	const siblings = 50_000
	h, folder := newHistory(1, 1), disktest.New()
	l := mustOpen(t, folder, Options{})
	appendLast := func() { l.Append(h.at(h.len()).v, h.at(h.len()).parents, Mark{}, nil) }
	h.add(signer(0), 0, nil, nil)
	appendLast()
	for i := range siblings + 1000 {
		h.add(h.signers[0], max(1, Pos(max(i-siblings+1, 0)*37)), nil, op.Merge{})
		appendLast()
		if i%100 == 99 {
			check(t, h.sync(l))
		}
	}
	want := h.where(func(p Pos) bool { return p > 1 && (p%37 != 0 || p > 37_000) })
	check(t, l.Close())
	for _, l := range []*Log{l, mustOpen(t, folder, Options{})} {
		if !slices.Equal(l.Tips(0), want) || !slices.Equal(l.Heads(), want) {
			t.Fatalf("%d tips and %d heads, want %d", len(l.Tips(0)), len(l.Heads()), len(want))
		}
		equalLists(t, "At", "", []Pos{l.At(0, 1), l.At(0, 2), l.At(0, 3)}, []Pos{1, 2, siblings + 2})
	}
}

// A liar can grind ids that share their first bytes, and chance makes some too.
func TestIDsThatShareAPrefix(t *testing.T) {
	t.Parallel()
	l := mustOpen(t, disktest.New(), tiny)
	id := func(p Pos) op.ID { return op.ID{0: byte(p % 2), 20: byte(p), 21: byte(p >> 8)} }
	for p := Pos(1); p <= 3*pageKeys; p++ {
		for _, keep := range []bool{false, true} {
			l.Rollback()
			equal(t, "Find", p, l.Find(id(p)), 0)
			e := entry{Entry: Entry{ID: id(p), Seq: 1}, frame: l.stageRecord(nil, false)}
			l.stageEntry(&tipEntry{entry: e}, &op.Op{Draft: op.Draft{Author: op.Key{1}}}, nil)
			if keep {
				check(t, l.Sync(0))
			}
		}
	}
	for p := Pos(1); p <= l.Len(); p++ {
		equal(t, "Find", p, l.Find(id(p)), p)
		equalLists(t, "FindPrefix", p, l.FindPrefix(id(p).String()[:50]), []Pos{p})
	}
}

func TestTipsOutliveARollback(t *testing.T) {
	t.Parallel()
	h, l := newHistory(1, 1), mustOpen(t, disktest.New(), tiny)
	stageRoot := func(author int) {
		it := h.add(signer(author), 0, nil, op.Merge{})
		l.Append(it.v, it.parents, Mark{}, nil)
	}
	for range 5 {
		stageRoot(0)
	}
	check(t, h.sync(l))
	stageRoot(0)
	tips := l.Tips(0)
	l.Rollback()
	h.items = h.items[:l.Saved()]
	stageRoot(1)
	stageRoot(0)
	equalLists(t, "the earlier Tips", 0, tips, []Pos{1, 2, 3, 4, 5, 6})
}

func TestFindingOperationsInTheOrderOfTheLogReadsEachBlockOnce(t *testing.T) {
	const ops, authors = 2000, 50
	h, folder := newHistory(1, authors), disktest.New()
	l := mustOpen(t, folder, tiny)
	for p := Pos(1); p <= ops; p++ {
		it := h.add(h.signers[p%authors], max(p, authors)-authors, nil, row(1))
		l.Append(it.v, it.parents, it.mark, nil)
	}
	check(t, h.sync(l))

	reads := 0
	folder.SetHook(func(disktest.Call) error {
		reads++
		return nil
	})
	for p := Pos(2); p <= ops; p++ {
		author, _ := l.AuthorOf(h.op(p).Author)
		equal(t, "At", p, l.At(author, h.op(p).Seq), p)
	}
	if reads > 2*ops/blockEntries {
		t.Errorf("finding %d operations took %d reads", ops, reads)
	}
}
