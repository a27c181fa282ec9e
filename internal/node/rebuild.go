package node

import (
	"context"
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/tuning"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A change of the schema is shown at once, however many rows it concerns: see tables/standin.go. This file does
// the work on those rows beside the saves, and has the few calls wait that need that work.

func isRebuilt(s *replica.Snapshot) bool { return !s.IsRebuilding() }

// rebuildWhenDue runs each rebuild that the tables call for.
func (s *speculator) rebuildWhenDue(fail func(error)) {
	for s.shown.Await(s.life, (*replica.Snapshot).IsRebuilding) == nil && s.life.Err() == nil {
		began := time.Now()
		s.logger.Info("rebuilding tables after a change of the schema")
		if err := s.rebuild(); err == nil {
			s.logger.Info("the tables are rebuilt", "took", time.Since(began).Round(time.Millisecond))
		} else if s.life.Err() == nil {
			fail(err)
		}
	}
}

func (s *speculator) rebuild() error {
	tuning.ExpectBurst()
	rebuild, err := withTablesOf(s, s.replica.Rebuild)
	if err != nil {
		return err
	}
	defer rebuild.Close()
	if err := s.closeIn(rebuild); err != nil {
		return err
	}
	// A speculation on the stand-in would be of no use afterwards, so none may be under way.
	return s.inTurn(s.life, func() error {
		if err := s.closeIn(rebuild); err != nil {
			return err
		}
		_, err := withTablesOf(s, func() (none struct{}, _ error) {
			snapshot, err := s.replica.ShowRebuilt(rebuild, s.shown.Last())
			if err == nil {
				s.projector.ShowRebuilt(snapshot)
			}
			return none, err
		})
		return err
	})
}

// closeIn has a rebuild follow what is shown, until what comes during one round can be folded while writes wait.
func (s *speculator) closeIn(rebuild *replica.Speculation) error {
	for {
		began := time.Now()
		if err := rebuild.Follow(s.life, s.shown.Last()); err != nil {
			return err
		}
		if time.Since(began) < limit.RebuildLag {
			return nil
		}
		if err := rebuild.WriteOut(s.life); err != nil {
			return err
		}
	}
}

// withTablesOf runs f as the owner of the tables, which show the whole log.
func withTablesOf[T any](s *speculator, f func() (T, error)) (out T, err error) {
	s.locks.save.Lock()
	defer s.locks.save.Unlock()
	if err := s.projector.Settle(); err != nil {
		return out, err
	}
	return f()
}

// awaitRebuild waits until no rebuild is under way, for as long as a write would wait for a lock.
func (s *shown) awaitRebuild(ctx context.Context) error {
	patience, cancel := context.WithTimeout(ctx, limit.WriteLockWait)
	defer cancel()
	err := s.Await(patience, isRebuilt)
	if err != nil && ctx.Err() == nil {
		return sandbox.ErrRebuilding
	}
	return err
}

// despiteRebuild runs f, and runs it again after each rebuild for which it has failed. F must hold nothing once it has returned.
func despiteRebuild[T any](ctx context.Context, s *shown, f func() (T, error)) (T, error) {
	for {
		out, err := f()
		if !errors.Is(err, sandbox.ErrRebuilding) {
			return out, err
		}
		if err := s.awaitRebuild(ctx); err != nil {
			return out, err
		}
	}
}

// migrating runs a request that changes the schema. It answers once the tables are rebuilt, so that its client's next statement need not wait.
// The change is saved all the same if the client leaves earlier.
func migrating(ctx context.Context, s *shown, request func() (replica.Result, error)) (replica.Result, error) {
	result, err := request()
	if err == nil {
		_ = s.Await(ctx, isRebuilt)
	}
	return result, err
}

func (s *shown) isLarge() bool {
	latest := s.Current()
	defer latest.Release()
	return latest.IsLarge()
}

// scanAhead runs a check of a schema change against the rows, if those are many, with no lock and no limit of time. A check
// under the context that it returns reads only the rows that have changed since. The fold lists those until ctx ends.
func scanAhead(ctx context.Context, s *shown, check func(context.Context) error) (context.Context, error) {
	if !s.isLarge() {
		return ctx, nil
	}
	context.AfterFunc(ctx, s.Last().ListChanges())
	ctx = sandbox.RememberingScans(ctx)
	// Each run leaves less for the next. The second reads all again if the fold was in a step that listed no changes.
	const mostRuns = 4
	for runs := 1; ; runs++ {
		began := time.Now()
		if err := check(ctx); err != nil || runs == mostRuns || time.Since(began) < limit.RebuildLag {
			return ctx, err
		}
	}
}

// scanAheadOf is scanAhead for the changes of the schema with which a transaction begins.
func scanAheadOf(ctx context.Context, s *shown, statements []sandbox.Statement) (context.Context, error) {
	return scanAhead(ctx, s, func(ctx context.Context) error {
		draft, err := s.newDraft(sandbox.Client)
		if err != nil {
			return err
		}
		defer draft.Close()
		return draft.RunWhile(ctx, statements, changesSchema)
	})
}

// rebuilt is the latest snapshot once no rebuild is under way, for work on all the tables. The caller releases it.
func (s *shown) rebuilt(ctx context.Context) (*replica.Snapshot, error) {
	return s.Watch(isRebuilt).Wait(ctx)
}
