package history

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
)

const batchOps = 4096

// A batch is operations on their way from the generator to the log.
type batch struct {
	unsigned []op.Unsigned
	parents  [][]oplog.Pos
	signed   []op.Verified
	signing  sync.WaitGroup
}

// A builder is a sink that signs on every core. The ledger then judges each
// operation as it would a peer's, and the tables follow, each on a goroutine.
type builder struct {
	open    *batch
	batches chan *batch
	stop    context.CancelCauseFunc
}

func (b *builder) fail(err error) { b.stop(err) }

func (b *builder) add(u op.Unsigned, parents []oplog.Pos) {
	b.open.unsigned, b.open.parents = append(b.open.unsigned, u), append(b.open.parents, parents)
	if len(b.open.unsigned) == batchOps {
		b.flush()
	}
}

func (b *builder) flush() {
	full := b.open
	b.open = new(batch)
	full.signed = make([]op.Verified, len(full.unsigned))
	cores := runtime.GOMAXPROCS(0)
	for core := range cores {
		full.signing.Go(func() {
			for i := core; i < len(full.signed); i += cores {
				full.signed[i] = full.unsigned[i].Sign()
			}
		})
	}
	b.batches <- full
}

// build adds what generate writes to the replica in dir, which may be new. The
// context that generate gets ends at the first failure.
func build(ctx context.Context, dir string, generate func(context.Context, sink)) error {
	s, err := openStore(dir)
	if err != nil {
		return err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	b := &builder{open: new(batch), batches: make(chan *batch, 4), stop: stop}
	saved := make(chan step, 4)
	go func() {
		generate(ctx, b)
		b.flush()
		close(b.batches)
	}()
	go func() {
		for full := range b.batches {
			full.signing.Wait()
			if ctx.Err() != nil {
				continue
			}
			if next, err := s.save(full); err != nil {
				stop(err)
			} else {
				saved <- next
			}
		}
		close(saved)
	}()
	for next := range saved {
		if err := s.fold(next); err != nil {
			stop(err)
		}
	}
	return errors.Join(context.Cause(ctx), s.tables.Checkpoint()(), s.close())
}

// A store is a replica's folder, opened with the engine's own packages.
type store struct {
	log    *oplog.Log
	ledger *ledger.Ledger
	tables *tables.Tables
}

// A step is what the tables need of one commit.
type step struct {
	log   *oplog.Reader
	view  ledger.View
	fresh ledger.Batch
}

func openStore(dir string) (*store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := disk.Dir(dir)
	if err != nil {
		return nil, err
	}
	s := new(store)
	if s.log, err = oplog.Open(folder, oplog.Options{}); err != nil {
		return nil, err
	}
	if s.ledger, err = ledger.Open(s.log, op.ID{}); err == nil {
		s.tables, err = tables.Open(folder, s.log.Snapshot(), tables.Options{})
	}
	if err != nil {
		return nil, errors.Join(err, s.log.Close())
	}
	return s, nil
}

func (s *store) close() error { return errors.Join(s.tables.Close(), s.log.Close()) }

func (s *store) save(b *batch) (step, error) {
	for i, v := range b.signed {
		valid, err := s.ledger.Check(v, b.parents[i])
		if err != nil {
			return step{}, fmt.Errorf("the engine refuses operation %d: %w", s.log.Len()+1, err)
		}
		if pos := s.ledger.Append(valid); pos%1_000_000 == 0 {
			slog.Info("making a history", "done", pos)
		}
	}
	return s.commit()
}

func (s *store) commit() (step, error) {
	fresh, err := s.ledger.Commit(time.Now().UnixMilli())
	return step{s.log.Snapshot(), s.ledger.View(), fresh}, err
}

func (s *store) fold(next step) error {
	state, err := s.tables.Advance(next.log, next.view, next.fresh)
	if err == nil {
		state.Release()
	}
	return err
}

// probe checks that the engine finds the log and the tables in dir complete.
func probe(dir string, head ref) error {
	s, err := openStore(dir)
	if err != nil {
		return err
	}
	if s.log.Len() != head.Pos || s.log.ID(head.Pos) != head.ID || s.tables.Position() != head.Pos {
		err = fmt.Errorf("the log has %d operations and the tables %d, of %d", s.log.Len(), s.tables.Position(), head.Pos)
	}
	return errors.Join(err, s.close())
}
