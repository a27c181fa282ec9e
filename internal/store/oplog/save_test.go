package oplog

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

func TestOnlySaveWritesAndTheLogIsReadMeanwhile(t *testing.T) {
	t.Parallel()
	options := tiny
	options.CheckpointOps = 1000
	h, folder := newHistory(9, 6), disktest.New()
	l := mustOpen(t, folder, options)
	forbidWrites := func() { atEveryWrite(folder, func() { t.Error("the disk was written outside Save") }) }
	for range 12 {
		forbidWrites()
		saved := h.len()
		h.stage(t, l, 30)
		for p := saved + 1; p <= h.len(); p++ {
			h.at(p).received = h.clock
		}
		f := l.Seal(h.clock)
		folder.SetHook(nil)
		done := make(chan struct{})
		go func() {
			defer close(done)
			f.Save()
		}()
		h.compare(t, l)
		<-done
		forbidWrites()
		equal(t, "Saved", "before Finish", l.Saved(), saved)
		check(t, l.Finish(f))
		equal(t, "Saved", "after Finish", l.Saved(), h.len())
	}
}

func TestReplicasCheckpointAtDifferentLengths(t *testing.T) {
	t.Parallel()
	intervals := map[Pos]bool{}
	for replica := range 8 {
		l, h := mustOpen(t, disktest.New(), Options{}), newHistory(1, 6)
		h.stage(t, l, 5)
		check(t, l.Sync(int64(replica)))
		l.drawInterval()
		intervals[l.checkpointer.interval] = true
	}
	equal(t, "distinct intervals", "", len(intervals), 8)
}

func TestAKeyHasAChainInEachPartition(t *testing.T) {
	t.Parallel()
	h, folder := newHistory(1, 1), disktest.New()
	l := mustOpen(t, folder, tiny)
	h.stage(t, l, 1)
	check(t, h.sync(l))
	genesis, key := l.DB(), signer(0).Key()
	begin := func(partition string) {
		v, err := signer(0).Sign(op.Draft{
			DB: genesis, Partition: partition, Seq: 1, Depth: 2,
			Uses: []op.GrantRef{{Op: genesis}}, Body: op.Merge{},
		})
		check(t, err)
		l.Append(v, []Pos{1}, Mark{}, nil)
	}
	begin("west")
	l.Rollback()
	begin("north")
	begin("south")
	check(t, l.Sync(1))
	replayed := mustOpen(t, folder.Crash(nil), tiny)
	l.finalCheckpoint()
	for _, l := range []*Log{l, replayed, mustOpen(t, folder.Crash(nil), tiny)} {
		for want, partition := range []string{"", "north", "south"} {
			a, _ := l.AuthorIn(key, partition)
			equal(t, "AuthorIn", partition, a, Author(want))
			equal(t, "PartitionOf", a, l.PartitionOf(a), partition)
			equalLists(t, "Tips", a, l.Tips(a), []Pos{Pos(want + 1)})
		}
		_, known := l.AuthorIn(key, "west")
		equal(t, "AuthorIn", "west", known, false)
	}
}

func TestTheTailIsLongOnlyWhileAWriterLags(t *testing.T) {
	const recent = 1000
	l, h := mustOpen(t, disktest.New(), Options{RecentOps: recent, Inline: true}), newHistory(1, 1)
	defer l.Close()
	// inMemoryAfter appends operations, each with twenty parents that are so far back.
	inMemoryAfter := func(count int, back Pos) int {
		for range count {
			var parents []Pos
			for n := Pos(0); n < 20 && back+n < h.len(); n++ {
				parents = append(parents, h.len()-back-n)
			}
			it := h.add(h.signers[0], h.len(), parents, op.Merge{})
			l.Append(it.v, it.parents, it.mark, it.note)
			check(t, l.Sync(0))
		}
		return len(l.tail) * blockEntries
	}
	if n := inMemoryAfter(1200, 1); n > recent/2 {
		t.Errorf("%d entries are in memory, though nobody lags", n)
	}
	if n := inMemoryAfter(1200, 150); n < recent {
		t.Errorf("only %d entries are in memory, though the writer lags", n)
	}
	if n := inMemoryAfter(1200, 1); n > recent/2 {
		t.Errorf("%d entries are in memory, though the writer has caught up", n)
	}
}
