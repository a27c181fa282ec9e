package liar

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

func TestAPopulationsWritersHoldOnlyWhatTheirReplicaLists(t *testing.T) {
	const writers = 4
	w := newWorld(t, 2+writers)
	replica := w.honest(0)
	var grants []*op.Op
	var pens []Pen
	for i := range writers {
		pens = append(pens, w.pen(2+i))
		grants = append(grants, pens[i].Past...)
	}
	length := replica.Log().Len()
	gateway := NewPopulation([]*op.Op{replica.Get(length).Op()}, uint64(length), grants).NewGateway()
	w.link(0, w.add(1, gateway))
	write := func(writer int) op.ID {
		id, err := gateway.Write(w.now, &pens[writer], op.Merge{})
		if err != nil {
			t.Fatal(err)
		}
		return id
	}
	parents := func(id op.ID) []op.ID {
		w.run(time.Second)
		p := replica.Log().Find(id)
		if p == 0 {
			t.Fatalf("a write did not arrive; closed: %v", w.closed)
		}
		return replica.Get(p).Op().Parents
	}

	first, second := write(0), write(1)
	if slices.Contains(parents(second), first) {
		t.Error("a writer named its neighbour's write before that was listed")
	}
	third := write(0)
	if got := parents(third); !slices.Contains(got, first) || !slices.Contains(got, second) {
		t.Error("a writer did not name every head")
	}
	fourth := write(2)
	if got := parents(fourth); len(got) != 2 || !slices.Contains(got, third) {
		t.Errorf("a writer named %d parents, and not just the one head and its grant", len(got))
	}

	// A write that the population has not made covers heads too.
	other := NewPopulation([]*op.Op{replica.Get(replica.Log().Len()).Op()}, uint64(replica.Log().Len()), grants).NewGateway()
	w.link(0, w.add(2+writers-1, other))
	outside, _ := other.Write(w.now, &pens[writers-1], op.Merge{})
	parents(outside)
	if got := parents(write(1)); !slices.Contains(got, outside) || slices.Contains(got, fourth) {
		t.Error("a writer did not name another device's write in place of that write's parent")
	}
}

func TestEachWriterChoosesItsOwnHeads(t *testing.T) {
	const concurrent = 4000
	h, now := newHolding(), time.Unix(1, 0)
	var all []writtenOp
	admit := func(parents ...number) {
		all = append(all, writtenOp{parents: parents, at: now})
		h.admit(now, number(len(all)-1), all)
	}
	admit()
	for range concurrent {
		admit(0)
	}
	h.saveIfDue(now)
	frontier := func(writer uint64) []number { return h.frontier("", time.Time{}, rand.New(rand.NewPCG(writer, 0))) }
	before := frontier(1)
	if len(before) != limit.ShownHeads || slices.Equal(before, frontier(2)) {
		t.Fatalf("two writers show %v and %v", before, frontier(2))
	}

	const child = concurrent + 1
	admit(before[:10]...)
	h.saveIfDue(now.Add(limit.ShowEvery))
	want := append([]number{child}, before[10:]...)
	if after := frontier(1); len(after) != limit.ShownHeads || !slices.Equal(after[:len(want)], want) {
		t.Errorf("after a child of its first ten heads a writer shows %v, want %v and nine more", after, want)
	}
}
