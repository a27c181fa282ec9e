package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/watch"
)

// A Subscription is a live query. Between calls it holds only its last answer.
type Subscription struct {
	node     *Node
	query    Query
	last     apitype.Rows
	share    budget.Share                 // for the query and that answer
	outdated func(*replica.Snapshot) bool // nil before the first answer
	covered  Coverage                     // the replica's, from just before the last run
	rested   time.Time                    // it does not run again before this
	lastTook time.Duration                // the length of its last run
	isSlow   bool                         // neither of its last two runs was quick
}

// Subscribe makes a live query. The caller must Close it.
func (n *Node) Subscribe(q Query) *Subscription {
	q.isLive = true
	return &Subscription{node: n, query: q, share: n.liveAnswers.Share()}
}

// Close lets go of the last answer.
func (s *Subscription) Close() {
	s.last = apitype.Rows{}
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

// Next returns the first answer, or waits for one that differs from the last in its rows or in what it covers. The caller owns the update.
func (s *Subscription) Next(ctx context.Context) (apitype.Update, error) {
	n := s.node
	if s.outdated != nil {
		ctx = receipt.WithoutCheck(ctx) // A stream checks the token when it opens.
	}
	return call(s.query.contextFor(ctx), n, func(ctx context.Context) (apitype.Update, error) {
		for {
			first := s.outdated == nil
			var err error
			if first {
				err = s.query.prepare(ctx, n)
			} else if err = s.awaitChange(ctx); err == nil {
				err = s.query.gate(n)() // A peer may have shown meanwhile that the disk is old.
			}
			if err != nil {
				return apitype.Update{}, err
			}
			last := s.last
			if err := s.run(ctx); err != nil {
				return apitype.Update{}, err
			}
			if first || !slices.Equal(last.Columns, s.last.Columns) {
				return apitype.Update{Answer: copyOf(s.last), Reset: true}, nil
			}
			if !slices.EqualFunc(last.Rows, s.last.Rows, slices.Equal) || !coverageOf(last).equal(coverageOf(s.last)) {
				answer := copyOf(s.last)
				d := watch.Diff(last.Rows, answer.Rows)
				return apitype.Update{Answer: answer, Added: d.Added, Removed: d.Removed, Order: d.Order}, nil
			}
		}
	})
}

// copyOf lets a caller sort or change an answer without spoiling the one that the next is compared with.
func copyOf(answer apitype.Rows) apitype.Rows {
	answer.Columns, answer.Types = slices.Clone(answer.Columns), slices.Clone(answer.Types)
	answer.Groups, answer.UnsyncedGroups = slices.Clone(answer.Groups), slices.Clone(answer.UnsyncedGroups)
	answer.Rows = slices.Clone(answer.Rows)
	values := slices.Concat(answer.Rows...)
	for i, row := range answer.Rows {
		answer.Rows[i], values = values[:len(row):len(row)], values[len(row):]
	}
	return answer
}

func coverageOf(answer apitype.Rows) Coverage {
	return Coverage{Groups: answer.Groups, Unsynced: answer.UnsyncedGroups, Synced: answer.Synced}
}

func (c Coverage) equal(other Coverage) bool {
	return c.Synced == other.Synced && slices.Equal(c.Groups, other.Groups) && slices.Equal(c.Unsynced, other.Unsynced)
}

// run answers the query, after any rebuild that it needs, however long that takes.
func (s *Subscription) run(ctx context.Context) error {
	for {
		if err := s.runInLane(ctx); !errors.Is(err, sandbox.ErrRebuilding) {
			return err
		}
		if err := s.node.shown.Await(ctx, isRebuilt); err != nil {
			return err
		}
	}
}

// runInLane waits for the query's turn, and then answers it. The wait holds no snapshot, and is no part of the query's time.
func (s *Subscription) runInLane(ctx context.Context) error {
	lane, err := s.node.querier.lanes.enter(ctx, s.isSlow)
	if err != nil {
		return err
	}
	defer func() { <-lane }()
	began := time.Now()
	s.covered = s.node.coverage()
	if s.last, s.outdated, err = s.node.querier.run(ctx, &s.query); err != nil {
		return err
	}
	s.noteRun(began, time.Now())
	return s.holdLast()
}

// liveLanes bounds how many live queries run at once. Each channel holds a token for each query that is running in it.
// Other queries have turns of their own, and so never wait for a live one.
type liveLanes struct {
	any   chan struct{} // leaves a core free, if there are two
	quick chan struct{} // is closed to a query that is known to be slow
}

func newLiveLanes() liveLanes {
	width := max(1, min(runtime.NumCPU()-1, limit.Queries-limit.QuickLiveQueries))
	return liveLanes{make(chan struct{}, width), make(chan struct{}, limit.QuickLiveQueries)}
}

// enter waits for room in a lane. The caller must take its token out of the lane that is returned.
func (l liveLanes) enter(ctx context.Context, isSlow bool) (<-chan struct{}, error) {
	if isSlow {
		l.quick = nil
	}
	select {
	case l.any <- struct{}{}:
		return l.any, nil
	case l.quick <- struct{}{}:
		return l.quick, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// noteRun sets how long the query rests. The shorter of its last two runs counts, since the process
// may have been suspended during one, and an app that wakes must not show stale rows for four times as long.
func (s *Subscription) noteRun(began, ended time.Time) {
	took := ended.Sub(began)
	s.rested = ended.Add(limit.LiveQueryRest * min(took, s.lastTook))
	s.isSlow = min(took, cmp.Or(s.lastTook, took)) > limit.QuickLiveTime
	s.lastTook = took
}

// coverageGap is how often a live query whose rows rest looks whether the replica still covers the same, and still answers.
// So a link that flaps costs the query one run in this time at most.
const coverageGap = time.Second

// awaitNews waits until the rows may have changed, or until they can no longer be relied on as they were.
func (s *Subscription) awaitNews(ctx context.Context) error {
	for {
		brief, cancel := context.WithTimeout(ctx, coverageGap)
		err := s.node.shown.Await(brief, s.outdated)
		cancel()
		switch {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case err == nil || !s.node.coverage().equal(s.covered):
			return nil
		}
		if err := s.query.gate(s.node)(); err != nil {
			return err
		}
	}
}

// awaitChange waits until the answer may have changed, and the query has rested.
func (s *Subscription) awaitChange(ctx context.Context) error {
	if err := s.awaitNews(ctx); err != nil {
		return err
	}
	if rest := time.Until(s.rested); rest <= 0 || sleep(ctx, rest) {
		return nil
	}
	return context.Cause(ctx)
}
