package tables

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// A fuse blows at a chosen one of the events that it is told of. It is also a context that ends then.
type fuse struct {
	context.Context
	left atomic.Int64
}

func (f *fuse) Err() error {
	if f.left.Add(-1) <= 0 {
		return context.Canceled
	}
	return nil
}

func (f *fuse) failRead(c disktest.Call) error {
	if c.Kind == disktest.Read && f.left.Add(-1) == 0 {
		return errInjected
	}
	return nil
}

// A readingJob does some work on freshly opened tables, and spells its answer. The view has other verdicts than the tables.
type readingJob func(ctx context.Context, r *replica, other ledger.View) (string, error)

func spellHash(s *State, err error) (string, error) {
	if err != nil {
		return "", err
	}
	defer s.Release()
	return fmt.Sprint(s.Hash()), nil
}

var readingJobs = map[string]readingJob{
	"advance": func(_ context.Context, r *replica, other ledger.View) (string, error) {
		return spellHash(r.tables.Advance(r.log(), other, ledger.Batch{}))
	},
	"speculate": func(ctx context.Context, r *replica, other ledger.View) (string, error) {
		guess, err := r.tables.Speculate(other.Cancelled)
		if err != nil {
			return "", err
		}
		defer guess.Close()
		if err := errors.Join(guess.Advance(ctx, r.log(), other), guess.WriteOut(ctx)); err != nil {
			return "", err
		}
		return spellHash(r.tables.AdvanceFrom(guess, r.log(), other, ledger.Batch{}))
	},
	"past": func(ctx context.Context, r *replica, other ledger.View) (string, error) {
		return spellHash(Past(ctx, r.flushes[0], r.log(), other))
	},
	"conflicts": func(ctx context.Context, r *replica, _ ledger.View) (_ string, err error) {
		var list strings.Builder
		s := r.flushes[0]
		for _, t := range s.Catalog.Tables {
			err = errors.Join(err, Conflicts(ctx, s, r.log(), []*schema.Table{t}, func(_ *schema.Table, c merge.Conflict) bool {
				fmt.Fprintln(&list, c.Values, c.Hidden)
				return true
			}), Unsettled(ctx, s, r.log(), []*schema.Table{t}, func(c conflict.Conflict) bool {
				fmt.Fprintln(&list, c.Kind, c.Write.ID)
				return true
			}))
			if err != nil {
				break
			}
		}
		return list.String(), err
	},
}

// A job whose read fails, or which is cancelled, reports that or gives the right answer. It never panics.
func TestEachReadOfAFoldMayFailOrBeCancelled(t *testing.T) {
	t.Parallel()
	for seed := range long.Count[uint64](2, 1) {
		rng := rand.New(rand.NewPCG(seed, 2))
		raises := slices.Repeat([]string{schema.RaiseText(2)}, int(1-seed%2)*20)
		h := randomHistory(rng, 100, randomSchema, slices.Concat(randomMigrations, raises))
		options := Options{TailBytes: 30, BlockBytes: 200, ParallelRows: 1}
		logFS := disktest.New()
		r := &run{newReplicaOn(t, logFS, disktest.New(), options), t, rng, h, map[int]bool{}, map[int]bool{}}
		for len(r.held) < len(h) {
			r.deliver()
		}
		must(r.ledger.Commit(0))
		var views [2]ledger.View
		for i := range views {
			for range 40 {
				r.toggle()
			}
			views[i] = r.view(r.held)
		}
		r.advance(views[0], ledger.Batch{})
		check(t, r.tables.Checkpoint()())
		folders := coldFolders{logFS.Kill(), r.fs.(*disktest.FS).Kill(), options, views}
		check(t, must(oplog.Open(folders.log, coldLog)).Close()) // which indexes it all
		for name, job := range readingJobs {
			for _, fault := range []string{"log", "tables", "cancel"} {
				t.Run(fmt.Sprint(seed, "/", name, "/", fault), func(t *testing.T) { folders.failInTurn(t, job, fault) })
			}
		}
	}
}

var coldLog = oplog.Options{Inline: true, RecentOps: 16, RecentBytes: 1, CachedEntries: 1, CheckpointOps: 16}

// coldFolders is a log and its tables, from which each trial starts with empty caches.
type coldFolders struct {
	log, tables *disktest.FS
	options     Options
	views       [2]ledger.View // that of the tables, and another
}

func (c coldFolders) failInTurn(t *testing.T, job readingJob, fault string) {
	const never = 1 << 60
	want, events, err := c.try(t, job, fault, never)
	check(t, err)
	trials := int64(long.Count(60, 10))
	for at := int64(1); at <= events; at += 1 + events/trials {
		if got, _, err := c.try(t, job, fault, at); err == nil && got != want {
			t.Fatalf("with event %d of %d failed, the answer is\n%s\nand not\n%s", at, events, got, want)
		}
	}
}

// try runs a job with a fault at one event, and also says how many events there were.
func (c coldFolders) try(t *testing.T, job readingJob, fault string, at int64) (answer string, events int64, err error) {
	folders := map[string]*disktest.FS{"log": c.log.Kill(), "tables": c.tables.Kill()}
	log := must(oplog.Open(folders["log"], coldLog))
	defer log.Close()
	r := &replica{t: t, ledger: must(ledger.Open(log, op.ID{})), options: c.options}
	r.reopen(folders["tables"])
	defer r.tables.Close()
	views := [2]ledger.View{r.ledger.View(), r.ledger.View()}
	views[0].Cancelled, views[1].Cancelled = c.views[0].Cancelled, c.views[1].Cancelled
	r.advance(views[0], ledger.Batch{})
	r.state.Release()
	r.flushed()
	defer r.releaseFlushes()

	f, ctx := &fuse{Context: t.Context()}, t.Context()
	f.left.Store(at)
	if folders[fault] != nil {
		folders[fault].SetHook(f.failRead)
	} else {
		ctx = f
	}
	answer, err = job(ctx, r, views[1])
	return answer, at - f.left.Load(), err
}
