package node

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"sync/atomic"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/values"
)

// A querier runs each query on the version of the tables that it asks for. Only a past view
// or a question about the merge state takes the locks.
type querier struct {
	locks      locks
	replica    *replica.Replica
	shown      *shown
	projector  *save.Projector
	coverage   func() Coverage
	catchingUp func() error
	contacts   func() sandbox.Contacts
	past       *pastViews
	lanes      liveLanes
	// keeper is nil until the node keeps erasable values.
	keeper atomic.Pointer[values.Keeper]
}

// run answers q, and says which later snapshots might answer otherwise.
func (r *querier) run(ctx context.Context, q *Query) (apitype.Rows, func(*replica.Snapshot) bool, error) {
	wasBehind := q.Stale && r.catchingUp() != nil
	rows, outdated, err := r.runOn(ctx, q, func() (*replica.Snapshot, error) { return r.shown.Current(), nil })
	switch {
	case wasBehind && mayNeedLaterSchema(q.Statement, err):
		return apitype.Rows{}, nil, fmt.Errorf("%w: what has arrived so far does not fit this query (%v); try again", ErrCatchingUp, err)
	case !errors.Is(err, tables.ErrUnflushed):
		return rows, outdated, err
	case q.past():
		return apitype.Rows{}, nil, fmt.Errorf("%w: a past view cannot say who wrote a row or which are hidden; ask for the row's history", replica.ErrBadRequest)
	}
	// It has asked for the merge state, which takes a flush to read.
	return r.runOn(ctx, q, r.projector.Flushed)
}

// misfit matches SQLite's words for a statement that does not fit the schema, and captures any unknown name. SQLite gives those no code of their own.
var misfit = regexp.MustCompile(`(?:no such (?:table|column|index):|has no column named) "?(?:\w+\.)*(\w{0,256})|values were supplied|ON CONFLICT clause does not match`)

// mayNeedLaterSchema reports whether a statement has failed as one does that was written for a later schema. If the
// statement lacks the unknown name, then the fault is in a view or a trigger that the replica holds.
func mayNeedLaterSchema(st sandbox.Statement, err error) bool {
	if !errors.Is(err, sandbox.ErrSyntax) {
		return false
	}
	found := misfit.FindStringSubmatch(err.Error())
	return found != nil && regexp.MustCompile(`(?i)\b`+found[1]+`\b`).MatchString(st.SQL)
}

// runOn is run with the latest snapshot, as take gives it.
func (r *querier) runOn(ctx context.Context, q *Query, take func() (*replica.Snapshot, error)) (apitype.Rows, func(*replica.Snapshot) bool, error) {
	covered := r.coverage() // before the snapshot is taken, so that it holds for it
	valueChanges := r.shown.valueChanges.Load()
	latest, err := take()
	snapshot := latest
	if err == nil && q.past() {
		latest.Release()
		err = whileAwake(ctx, limit.PastViewTime, func(ctx context.Context) (err error) {
			snapshot, err = r.past.snapshotFor(ctx, q, latest, r.beginPast)
			return err
		})
	}
	if err != nil {
		return apitype.Rows{}, nil, err
	}
	defer snapshot.Release()
	if !q.Stale && !q.past() {
		if err := snapshot.CheckFence(q.Statement); err != nil {
			return apitype.Rows{}, nil, err
		}
	}
	identity := snapshot.Identity()
	result, reads, err := q.timedOn(ctx, snapshot)
	hasContacts := errors.Is(err, sandbox.ErrNeedsContacts)
	if hasContacts {
		ctx = sandbox.WithContacts(ctx, r.contacts())
		result, reads, err = q.timedOn(ctx, snapshot)
	}
	if mayLackValues := err == nil && reads.HasValues && reads.Unsynced; mayLackValues && !q.isLive {
		keeper := r.keeper.Load()
		if keeper != nil && keeper.AwaitSmall(ctx) || r.shown.valueChanges.Load() != valueChanges {
			result, reads, err = q.timedOn(ctx, snapshot)
		}
	}
	if err != nil {
		return apitype.Rows{}, nil, err
	}
	position := max(latest.Position(), snapshot.Position())
	covered = covered.of(snapshot.View().Following).upTo(q.At, snapshot.Log())
	covered.Synced = covered.Synced && !reads.Unsynced
	basis := basisOf(latest)
	return newRows(result, position, covered), func(s *replica.Snapshot) bool {
		if reads.HasValues && r.shown.valueChanges.Load() != valueChanges || s.Identity() != identity {
			return true
		}
		if q.past() {
			return basis.isOutdatedFor(q, s)
		}
		return s.Position() > position && (hasContacts || s.Affects(reads))
	}, nil
}

// timedOn runs q under its time limit. A live query has waited for its turn already.
func (q *Query) timedOn(ctx context.Context, snapshot *replica.Snapshot) (result sandbox.Result, reads sandbox.Reads, err error) {
	query := snapshot.Query
	if q.isLive {
		query = snapshot.QueryAtOnce
	}
	err = whileAwake(ctx, limit.StatementTime, func(ctx context.Context) (err error) {
		result, reads, err = query(ctx, q.Statement)
		return err
	})
	return result, reads, err
}

// beginPast begins the view that q asks for.
func (r *querier) beginPast(ctx context.Context, q *Query) (*replica.PastView, error) {
	latest, past, err := r.beginView(func() (*ledger.Past, error) {
		named, err := r.replica.Positions(slices.Concat(q.At, q.From))
		if err != nil {
			return nil, err
		}
		return r.replica.Ledger.PastView(named[:len(q.At):len(q.At)], named[len(q.At):])
	})
	if err != nil {
		return nil, err
	}
	defer latest.Release()
	return latest.Past(ctx, past)
}

// beginView runs begin between saves, and also gives the flushed snapshot of that moment, which the caller releases.
func (r *querier) beginView(begin func() (*ledger.Past, error)) (latest *replica.Snapshot, past *ledger.Past, err error) {
	latest, err = onceShown(r.locks, r.projector, func() (_ *replica.Snapshot, err error) {
		if past, err = begin(); err != nil {
			return nil, err
		}
		r.locks.step.Unlock()
		defer r.locks.step.Lock()
		return r.projector.Flush()
	})
	return latest, past, err
}
