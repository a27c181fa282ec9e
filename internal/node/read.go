package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/watch"
)

// A Query is a SELECT, and the version to run it on.
type Query struct {
	sandbox.Statement
	After    []op.ID
	Stale    bool
	At, From []op.ID

	isLive bool // It is a Subscription's.
}

func (q *Query) past() bool { return len(q.At)+len(q.From) > 0 }

// Rows is a query's answer.
type Rows struct {
	Columns []string     `json:"columns"`
	Types   []string     `json:"-"` // each column's declared type, or ""
	Rows    [][]op.Value `json:"rows"`
	// Position counts the operations that were visible.
	Position int64 `json:"position"`
	// Synced is true while the replica has a link to a member that it has caught up with.
	Synced bool `json:"synced"`
	// Groups and UnsyncedGroups are those of a Coverage.
	Groups         []string `json:"groups,omitzero"`
	UnsyncedGroups []string `json:"unsynced_groups,omitempty"`
}

func newRows(r sandbox.Result, position replica.Pos, c Coverage) Rows {
	if r.Rows == nil {
		r.Rows = [][]op.Value{}
	}
	return Rows{r.Columns, r.Types, r.Rows, int64(position), c.Synced, c.Groups, c.Unsynced}
}

// Query runs a SELECT.
func (n *Node) Query(ctx context.Context, q Query) (Rows, error) {
	return call(ctx, n, func(ctx context.Context) (Rows, error) {
		if err := n.prepare(ctx, q.After, q.Stale); err != nil {
			return Rows{}, err
		}
		rows, _, err := n.run(ctx, &q)
		return rows, err
	})
}

// run answers q, and says which later snapshots might answer otherwise.
func (n *Node) run(ctx context.Context, q *Query) (Rows, func(*replica.Snapshot) bool, error) {
	rows, outdated, err := n.runOn(ctx, q, func() (*replica.Snapshot, error) { return n.version(ctx, q) })
	switch {
	case !errors.Is(err, tables.ErrUnflushed):
		return rows, outdated, err
	case q.past():
		return Rows{}, nil, fmt.Errorf("%w: a past view cannot say who wrote a row or which are hidden; ask for the row's history", replica.ErrBadRequest)
	}
	// It has asked for the merge state, which takes a flush to read.
	return n.runOn(ctx, q, func() (*replica.Snapshot, error) { return locked(n, n.projector.flushed) })
}

// runOn is run on the snapshot that take gives.
func (n *Node) runOn(ctx context.Context, q *Query, take func() (*replica.Snapshot, error)) (Rows, func(*replica.Snapshot) bool, error) {
	covered := n.coverage() // before the snapshot is taken, so that it holds for it
	snapshot, err := take()
	if err != nil {
		return Rows{}, nil, err
	}
	defer snapshot.Release()
	result, reads, err := q.timedOn(ctx, snapshot)
	if err != nil {
		return Rows{}, nil, err
	}
	position, generation := snapshot.Position(), snapshot.View().Generation
	following := snapshot.View().Following
	covered = covered.of(following).upTo(q.At, snapshot.Log())
	covered.Synced = covered.Synced && !reads.Unsynced
	return newRows(result, position, covered), func(s *replica.Snapshot) bool {
		switch {
		case s.Position() <= position:
			return false
		case len(q.At) > 0 && !s.View().Following.HasSameGroups(following):
			return true
		case len(q.At) > 0:
			return len(q.From) == 0 && s.View().Generation != generation
		}
		return q.past() || s.Affects(reads)
	}, nil
}

// timedOn runs q under its time limit. A live query's time starts with its turn, so that a wait for
// other queries cannot end it. That wait has a limit of its own, since it holds the snapshot.
func (q *Query) timedOn(ctx context.Context, snapshot *replica.Snapshot) (result sandbox.Result, reads sandbox.Reads, err error) {
	query := snapshot.Query
	if q.isLive {
		var endTurn func()
		err = whileAwake(ctx, limit.StatementTime, func(ctx context.Context) (err error) {
			endTurn, err = snapshot.AwaitTurn(ctx)
			return err
		})
		if err != nil {
			return result, reads, err
		}
		defer endTurn()
		query = snapshot.QueryInTurn
	}
	err = whileAwake(ctx, limit.StatementTime, func(ctx context.Context) (err error) {
		result, reads, err = query(ctx, q.Statement)
		return err
	})
	return result, reads, err
}

func (n *Node) synced() bool { return n.coverage().Synced }

// rootSynced is synced for the root alone, which is all of a database without groups.
func (n *Node) rootSynced() bool {
	s := n.readiness.get()
	return s.inTouch && s.waited && !n.shown.upgradeNeeded()
}

// version returns the snapshot that q asks for.
func (n *Node) version(ctx context.Context, q *Query) (*replica.Snapshot, error) {
	if !q.past() {
		return n.shown.current(), nil
	}
	var past *ledger.Past
	latest, err := settled(n, func() (*replica.Snapshot, error) {
		named, err := n.replica.Positions(slices.Concat(q.At, q.From))
		if err != nil {
			return nil, err
		}
		if past, err = n.replica.Ledger.PastView(named[:len(q.At):len(q.At)], named[len(q.At):]); err != nil {
			return nil, err
		}
		return n.projector.flushed()
	})
	if err != nil {
		return nil, err
	}
	defer latest.Release()
	var snapshot *replica.Snapshot
	err = whileAwake(ctx, limit.PastViewTime, func(ctx context.Context) (err error) {
		snapshot, err = latest.Past(ctx, past)
		return err
	})
	return snapshot, err
}

// An Update is a live query's whole answer, and how it differs from the last.
type Update struct {
	Answer Rows
	// Reset marks the first answer, and one whose columns have changed.
	Reset bool
	// Difference leads from the last answer to this one, unless Reset.
	watch.Difference
}

// A Subscription is a live query. Between calls it holds only its last answer.
type Subscription struct {
	node     *Node
	query    Query
	last     Rows
	share    budget.Share                 // for the query and that answer
	outdated func(*replica.Snapshot) bool // nil before the first answer
	rested   time.Time                    // it does not run again before this
	lastTook time.Duration                // the length of its last run
}

// Subscribe makes a live query. The caller must Close it.
func (n *Node) Subscribe(q Query) *Subscription {
	q.isLive = true
	return &Subscription{node: n, query: q, share: n.liveAnswers.Share()}
}

// Close lets go of the last answer.
func (s *Subscription) Close() {
	s.last = Rows{}
	s.share.Release()
}

var errLiveAnswers = fmt.Errorf("%w: live queries may keep %d MB of answers together; close some, or ask for fewer rows", ErrOverloaded, limit.HeldBytes>>20)

// holdLast charges the subscription for what it keeps.
func (s *Subscription) holdLast() error {
	arguments := [][]op.Value{s.query.Params, slices.Collect(maps.Values(s.query.Named))}
	answer := budget.SizeOf(s.last.Columns, s.last.Rows) + budget.EscapesIn(s.last.Rows) // A client may never read its JSON.
	if !s.share.Hold(len(s.query.SQL) + budget.SizeOf(nil, arguments) + answer) {
		s.Close()
		return errLiveAnswers
	}
	return nil
}

// Next returns the first answer, or waits for one that differs from the last.
func (s *Subscription) Next(ctx context.Context) (Update, error) {
	n := s.node
	return call(ctx, n, func(ctx context.Context) (Update, error) {
		for {
			first := s.outdated == nil
			var err error
			if first {
				err = n.prepare(ctx, s.query.After, s.query.Stale)
			} else {
				err = s.awaitChange(ctx)
			}
			if err != nil {
				return Update{}, err
			}
			last, began := s.last, time.Now()
			s.last, s.outdated, err = n.run(ctx, &s.query)
			for errors.Is(err, sandbox.ErrCrowded) && ctx.Err() == nil { // It has not run yet.
				began = time.Now()
				s.last, s.outdated, err = n.run(ctx, &s.query)
			}
			if err != nil {
				return Update{}, err
			}
			if err := s.holdLast(); err != nil {
				return Update{}, err
			}
			s.noteRun(began, time.Now())
			if first || !slices.Equal(last.Columns, s.last.Columns) {
				return Update{Answer: s.last, Reset: true}, nil
			}
			if !slices.EqualFunc(last.Rows, s.last.Rows, slices.Equal) {
				return Update{Answer: s.last, Difference: watch.Diff(last.Rows, s.last.Rows)}, nil
			}
		}
	})
}

// noteRun sets how long the query rests. The shorter of its last two runs counts, since the process
// may have been suspended during one, and an app that wakes must not show stale rows for four times as long.
func (s *Subscription) noteRun(began, ended time.Time) {
	took := ended.Sub(began)
	s.rested = ended.Add(limit.LiveQueryRest * min(took, s.lastTook))
	s.lastTook = took
}

// awaitChange waits until the answer may have changed, and the query has rested.
func (s *Subscription) awaitChange(ctx context.Context) error {
	if err := s.node.follow(ctx, s.outdated); err != nil {
		return err
	}
	rest := time.Until(s.rested)
	if rest <= 0 {
		return nil
	}
	select {
	case <-time.After(rest):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// follow is how a stream waits for a snapshot that concerns it.
func (n *Node) follow(ctx context.Context, wants func(*replica.Snapshot) bool) error {
	defer n.streams.Add(-1)
	if n.streams.Add(1) > limit.Streams {
		return fmt.Errorf("%w: %d streams are open", ErrOverloaded, limit.Streams)
	}
	return n.shown.await(ctx, wants)
}

// Schema is the schema's text.
func (n *Node) Schema(ctx context.Context) (string, error) {
	return reading(ctx, n, func(_ context.Context, s *replica.Snapshot) (string, error) { return s.View().Catalog.SQL(), nil })
}

// Catalog outlines the schema.
func (n *Node) Catalog(ctx context.Context) (replica.Catalog, error) {
	return reading(ctx, n, func(_ context.Context, s *replica.Snapshot) (replica.Catalog, error) { return s.Catalog(), nil })
}

// reading is call for an f that reads the latest snapshot of a ready replica.
func reading[T any](ctx context.Context, n *Node, f func(context.Context, *replica.Snapshot) (T, error)) (T, error) {
	return ready(ctx, n, nil, func(ctx context.Context) (T, error) {
		latest := n.shown.current()
		defer latest.Release()
		return f(ctx, latest)
	})
}
