package tables

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// The tree of merge states is small here, so that runs are merged, shards are split and
// blocks are used again between any two checkpoints.
func TestPowerLossAtEveryCallKeepsTheMergeStates(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const rows, rounds = 120, 12
	type crash struct {
		folder *disktest.FS
		call   disktest.Call
		saved  Pos // by the last checkpoint that had returned
	}
	var crashes []crash
	var saved Pos

	r, folder, rng := founded(t, stockSchema), disktest.New(), rand.New(rand.NewPCG(1, 2))
	r.options = Options{CacheBytes: 2000, BlockBytes: 300, ShardBytes: 3000, WarmBytes: 1, AlwaysPatch: true}
	r.reopen(folder)
	r.commit()
	folder.SetHook(func(call disktest.Call) error {
		if call.Kind != disktest.Read {
			for _, left := range []*disktest.FS{folder.Crash(nil), folder.Crash(rng), folder.Kill()} {
				crashes = append(crashes, crash{left, call, saved})
			}
		}
		return nil
	})
	addToEvery := func(stride int) {
		var changes op.Rows
		for i := 0; i < rows; i += stride {
			changes = append(changes, stock(op.Update, fmt.Sprint(i), add(1))...)
		}
		r.write(founder, 1, changes)
	}
	r.fill(rows)
	for round := range rounds {
		addToEvery(1 + rng.IntN(9))
		if round%3 == 2 {
			check(t, r.tables.Checkpoint()())
			saved = r.tables.Position()
		}
	}
	folder.SetHook(nil)
	addToEvery(1) // so that every replay reads every row's state
	want := r.state.Hash()

	for _, c := range crashes {
		r.reopen(c.folder)
		if opened := r.tables.Position(); opened < c.saved {
			t.Fatalf("after a crash at %v the tables opened at %d, before their checkpoint at %d", c.call, opened, c.saved)
		}
		r.advance(r.ledger.View(), ledger.Batch{})
		if r.state.Hash() != want {
			t.Fatalf("a crash at %v changed the hash", c.call)
		}
		check(t, r.state.Audit(context.Background()))
	}
	t.Log(len(crashes), "crashes")
}
