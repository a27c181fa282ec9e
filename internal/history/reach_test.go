package history

import (
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// signLagging makes writes that each name scattered operations, from between one and two backlogs ago.
func (n *network) signLagging(count, backlog int) {
	for range count {
		var parents []Index
		for range scatteredWords + 4 {
			parents = append(parents, Index(len(n.signed)-backlog-n.random.IntN(backlog)))
		}
		parents = append(parents, Index(len(n.signed)))
		n.signAfter(n.volunteers[n.random.IntN(len(n.volunteers))], op.Merge{}, parents)
	}
}

func TestParentsCostNoReadsHoweverLongTheBacklogGrows(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const period, total = 4000, 240_000
	n := newNetwork(t, 200, oplog.Options{})
	for len(n.signed) < total {
		n.signLagging(period, len(n.signed)*2/5)
		n.reads.Store(0)
		for _, o := range n.signed[n.Len():] {
			n.AppendIDs(nil, slices.DeleteFunc(slices.Clone(o.parents), func(i Index) bool { return i > n.Len() }))
		}
		n.admitAll(1000)
		if reads := n.reads.Load(); reads > period {
			t.Fatalf("%d writes after %d others took %d reads", period, len(n.signed)-period, reads)
		}
	}
	if n.Reach() != limit.ReachOps {
		t.Errorf("the reach is %d", n.Reach())
	}
}

func TestASpanShrinksOnlyOnceItHasLongBeenNeedless(t *testing.T) {
	var s span
	for _, c := range []struct{ need, now, want Index }{{100_000, 1, 1 << 17}, {0, 1 << 17, 1 << 17}, {5000, 1 << 18, 1 << 13}, {1 << 30, 1 << 18, limit.ReachOps}} {
		if s.need(c.need, c.now); s.ops != c.want {
			t.Errorf("after %+v the span is %d", c, s.ops)
		}
	}
}

func TestAnIDThatIsSoughtAgainCostsNoRead(t *testing.T) {
	n := newNetwork(t, 20, oplog.Options{RecentOps: 16, CheckpointOps: 64, CachedEntries: -1, Inline: true})
	n.signWrites(1000, 2)
	n.admitAll(100)
	n.signWrites(2, 2)
	saved, coming := n.signed[100].id, n.signed[len(n.signed)-1].id
	for round := range 2 {
		n.reads.Store(0)
		if n.Find(saved) != 101 || n.Find(coming) != 0 || (n.reads.Load() > 0) != (round == 0) {
			t.Fatalf("round %d took %d reads, and found %d and %d", round, n.reads.Load(), n.Find(saved), n.Find(coming))
		}
	}
	n.admitAll(100)
	if got := n.Find(coming); got != n.Len() {
		t.Errorf("the operation that has come is at %d, and is found at %d", n.Len(), got)
	}
}
