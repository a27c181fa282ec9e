// Package rowstream tells a reader which rows appear, change and vanish, so that the reader can keep a true copy of some tables.
//
// A stream holds the snapshot that the copy equals, and sends the difference between that and a later snapshot. The fold
// says which rows to compare. Where the fold cannot say, the stream compares whole tables. So the stream knows nothing
// of merging, and keeps nothing on disk: to resume, it has the fold rewind a copy of the tables to the reader's position,
// and checks the result against the hash in the reader's bookmark. See journal/a-stream-of-rows.md.
package rowstream

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/watch"
)

// A Source is the running replica that a stream follows. The caller releases each snapshot.
type Source interface {
	watch.Source
	// Answering gives the latest snapshot and a mark that says what it covers, or says why the replica does not answer.
	Answering(ctx context.Context) (*replica.Snapshot, apitype.RowMark, error)
	// Rewound gives the tables as they were when the log had a length. It fails with ErrTooFarBack if that takes too much.
	Rewound(ctx context.Context, length replica.Pos) (*replica.Snapshot, error)
	// Query runs a SELECT under the usual time limit.
	Query(ctx context.Context, s *replica.Snapshot, st sandbox.Statement) (sandbox.Result, error)
}

// A Request chooses the tables, and where to begin.
type Request struct {
	// Tables names the tables to follow. With none, the stream has all of the app's tables, and those that are created later.
	Tables []string
	// After is the Resume of a mark from a stream of the same tables. If it is empty, the stream begins with all rows.
	After string
}

const (
	// markGap is the least time between two marks. A row that is written many times in it is sent once.
	markGap = 100 * time.Millisecond
	// coverageGap is how often a stream whose rows rest looks whether the replica still covers the same, and still answers.
	coverageGap = time.Second
)

// A stream belongs to the goroutine of Follow.
type stream struct {
	source Source
	chosen choice
	send   func(apitype.RowEvent) error

	copied *replica.Snapshot // what the reader's copy equals, or nil if the copy is empty
	marked apitype.RowMark   // the last that was sent, but for its Resume
	isOwed bool              // an event has been sent since that mark
}

// Follow sends events until that fails, the replica fails or ctx ends. It holds nothing up while send runs, and the receiver owns each event.
func Follow(ctx context.Context, source Source, request Request, send func(apitype.RowEvent) error) error {
	s := &stream{source: source, chosen: choose(request.Tables)}
	s.send = func(event apitype.RowEvent) error {
		s.isOwed = event.Kind != apitype.RowsMarked
		return send(event)
	}
	defer s.hold(nil)
	stop, err := s.listChanges(ctx)
	defer stop()
	if err != nil {
		return err
	}
	if request.After == "" {
		err = s.begin(ctx)
	} else {
		err = s.resume(ctx, request.After)
	}
	for err == nil {
		rested := time.After(markGap)
		if err = s.catchUp(ctx); err == nil {
			err = s.awaitNews(ctx, rested)
		}
	}
	return err
}

// hold takes over the reference to the snapshot that the copy now equals.
func (s *stream) hold(next *replica.Snapshot) {
	if s.copied != nil {
		s.copied.Release()
	}
	s.copied = next
}

// listChanges has the fold list the rows that change, and waits for any step of the fold that may have begun without that.
func (s *stream) listChanges(ctx context.Context) (stop func(), err error) {
	stop = func() {}
	err = s.source.Call(ctx, func(ctx context.Context) error {
		latest := s.source.Latest()
		stop = latest.ListChanges()
		latest.Release()
		var saved replica.Pos
		s.source.Inspect(func(r *replica.Replica) { saved = r.Log.Len() })
		return s.source.Reach(ctx, saved)
	})
	return stop, err
}

// latest is Source.Answering, within a call.
func (s *stream) latest(ctx context.Context) (latest *replica.Snapshot, mark apitype.RowMark, err error) {
	err = s.source.Call(ctx, func(ctx context.Context) (err error) {
		latest, mark, err = s.source.Answering(ctx)
		return err
	})
	if err != nil && latest != nil {
		latest.Release()
	}
	return latest, mark, err
}

func (s *stream) begin(ctx context.Context) error {
	latest, _, err := s.latest(ctx)
	if err != nil {
		return err
	}
	latest.Release()
	if err := s.chosen.check(latest.View().Catalog); err != nil {
		return err
	}
	return s.send(apitype.RowEvent{Kind: apitype.RowsReset})
}

// catchUp brings the copy to the latest snapshot, and marks that unless nothing has changed.
func (s *stream) catchUp(ctx context.Context) error {
	latest, mark, err := s.latest(ctx)
	if err != nil {
		return err
	}
	err = s.sendDifference(ctx, latest)
	s.hold(latest)
	if err != nil || !s.isOwed && reflect.DeepEqual(mark, s.marked) {
		return err
	}
	s.marked = mark
	mark.Groups, mark.UnsyncedGroups = slices.Clone(mark.Groups), slices.Clone(mark.UnsyncedGroups)
	mark.Resume = bookmarkOf(latest, s.chosen).String()
	return s.send(apitype.RowEvent{Kind: apitype.RowsMarked, Mark: &mark})
}

// awaitNews waits until the stream has rested, and there is another snapshot or it is time to look at the coverage.
func (s *stream) awaitNews(ctx context.Context, rested <-chan time.Time) error {
	return s.source.Call(ctx, func(ctx context.Context) error {
		brief, cancel := context.WithTimeout(ctx, coverageGap)
		defer cancel()
		copied := s.copied
		err := s.source.Follow(brief, func(next *replica.Snapshot) bool { return next != copied })
		if err != nil && !errors.Is(err, context.DeadlineExceeded) {
			return err
		}
		select {
		case <-rested:
		case <-ctx.Done():
		}
		return context.Cause(ctx)
	})
}

// A choice is the names of the tables to follow, folded as SQL folds them, sorted and distinct. An empty choice takes all tables.
type choice []string

func choose(names []string) choice {
	var c choice
	for _, name := range names {
		c = append(c, strings.Map(foldASCII, name))
	}
	slices.Sort(c)
	return slices.Compact(c)
}

func foldASCII(r rune) rune {
	if 'A' <= r && r <= 'Z' {
		return r + 'a' - 'A'
	}
	return r
}

// in gives the chosen tables that a catalog has.
func (c choice) in(catalog *schema.Catalog) []*schema.Table {
	return slices.DeleteFunc(slices.Clone(catalog.Tables), func(t *schema.Table) bool {
		return len(c) > 0 && !slices.Contains(c, strings.Map(foldASCII, t.Name))
	})
}

// check fails if a name is not that of a table.
func (c choice) check(catalog *schema.Catalog) error {
	for _, name := range c {
		switch {
		case len(choice{name}.in(catalog)) > 0:
		case catalog.View(name) != nil || strings.HasPrefix(name, "tidewatch_"):
			return fmt.Errorf("%w: %.80q is not one of the app's tables; to follow a view, use a live query", replica.ErrBadRequest, name)
		default:
			return fmt.Errorf("%w: there is no table %.80q", replica.ErrNotFound, name)
		}
	}
	return nil
}

// checkRenames fails if a chosen table lives on under a name that is not chosen, and no other has taken its place.
// A drop would have the reader delete rows that still exist, and wait for ever for more.
func (c choice) checkRenames(old, next *schema.Catalog) error {
	if len(c) == 0 || old == next {
		return nil
	}
	chosen := c.in(next)
	for _, was := range c.in(old) {
		if now := next.TableByID(was.ID); slices.Contains(next.Tables, now) && !slices.Contains(chosen, now) && next.Table(was.Name) == nil {
			return fmt.Errorf("%w: the table %.80q is now called %.80q; begin again under that name", replica.ErrNotFound, was.Name, now.Name)
		}
	}
	return nil
}
