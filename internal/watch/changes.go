package watch

import (
	"cmp"
	"context"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Change says that an operation has become visible, at Position, or that its
// status has changed, and then Position is that of an operation that changes it.
type Change struct {
	Position int64            `json:"position"`
	Op       op.ID            `json:"op"`
	Author   op.Key           `json:"author"`
	Status   apitype.OpStatus `json:"status"`
	// Overwritten says that Op is this device's, and that By, whose writer
	// had not seen Op, has beaten some of what Op wrote.
	Overwritten bool  `json:"overwritten,omitempty"`
	By          op.ID `json:"by,omitzero"`
	// Conflict is the id of a conflict of that Kind, which a change of Op, this device's, has become.
	Conflict string `json:"conflict,omitempty"`
	Kind     string `json:"kind,omitempty"`
	// Resume is where a reader who has had this line goes on from.
	Resume Bookmark `json:"resume"`
}

// A Cursor follows the changes. It remembers only what its reader has been told,
// and compares that with a snapshot, so a slow reader needs no queue.
type Cursor struct {
	source Source
	after  Bookmark

	to   *replica.Snapshot // what the reader is being told of; nil at first. Its tables are not held
	told replica.Pos
	// The reader has yet to hear that the earlier operations in rejudged have another status in
	// to. Their lines follow the operation at newsAt.
	rejudged []replica.Pos
	newsAt   replica.Pos
	// overwrites has those that the reader has yet to hear of, in order.
	overwrites []overwrite
	batch      []Change
	watch      *overwriteWatch
	conflicts  *conflictWatch
}

// NewCursor makes a cursor that starts after a bookmark.
func NewCursor(s Source, after Bookmark) *Cursor {
	return &Cursor{source: s, after: after, conflicts: newConflictWatch(s), watch: newOverwriteWatch(s.Key())}
}

// Next waits for more changes, except at the first call. The batch is valid
// until the next call.
func (c *Cursor) Next(ctx context.Context) ([]Change, error) {
	return call(ctx, c.source, func(ctx context.Context) ([]Change, error) {
		if c.to == nil {
			if err := c.begin(ctx); err != nil {
				return nil, err
			}
		} else if c.told >= c.to.Position() && !c.owesNews() {
			if err := c.source.Follow(ctx, func(s *replica.Snapshot) bool { return s.Position() > c.told }); err != nil {
				return nil, err
			}
			if err := c.aim(ctx); err != nil {
				return nil, err
			}
		}
		c.fill()
		lines, err := c.conflicts.advance(ctx, c.to, min(c.told, c.to.Position()))
		if err != nil {
			return nil, err
		}
		c.batch = append(c.batch, lines...)
		return c.batch, c.addBookmarks()
	})
}

func (c *Cursor) begin(ctx context.Context) error {
	present, err := bookmarkAt(ctx, c.source, c.after.Position)
	if err != nil {
		return err
	}
	if present != c.after {
		return errOtherLog(c.after.Position)
	}
	c.to = c.source.Latest()
	c.to.Release()
	c.told = replica.Pos(c.after.Position)
	rejudged, err := c.rejudgedSince(ctx)
	if err != nil {
		return err
	}
	if c.told > 0 {
		if err := c.conflicts.recall(c.to, c.ownTips(), c.told); err != nil {
			return err
		}
	}
	if err := c.watch.recall(c.to, c.ownTips()); err != nil {
		return err
	}
	if c.told < c.to.Position() {
		c.watch.suspectAll()
	}
	c.rejudged = rejudged
	return c.prepareNews(ctx)
}

// ownTips is the last operation of the goal's on each of this device's branches, in every partition.
func (c *Cursor) ownTips() []replica.Pos {
	var chains []oplog.Author
	for log, chain := c.to.Log(), oplog.Author(0); int(chain) < log.Authors(); chain++ {
		if log.KeyOf(chain) == c.source.Key() {
			chains = append(chains, chain)
		}
	}
	return inspect(c.source, func(r *replica.Replica) (tips []replica.Pos) {
		log := r.Log
		for _, chain := range chains {
			for _, p := range log.Tips(chain) {
				for p > c.to.Position() {
					p = log.Entry(p).Prev
				}
				tips = append(tips, p)
			}
		}
		return tips
	})
}

// aim moves the goal to the latest snapshot.
func (c *Cursor) aim(ctx context.Context) error {
	latest := c.source.Latest()
	latest.Release()
	if err := c.moveGoal(latest); err != nil {
		return err
	}
	return c.prepareNews(ctx)
}

// moveGoal adds what a later snapshot changes to what the reader has yet to hear.
func (c *Cursor) moveGoal(to *replica.Snapshot) error {
	before, generation := c.to.View().Cancelled, c.to.View().Generation
	c.to = to
	if differ := differing(before, to.View().Cancelled, c.told); len(differ) > 0 {
		c.rejudged = slices.Compact(slices.Sorted(slices.Values(append(c.rejudged, differ...))))
	}
	err := c.watch.scan(to, c.ownTips)
	if to.View().Generation != generation { // A new change may have been made under verdicts that neither snapshot has.
		c.watch.suspectAll()
	}
	return err
}

// prepareNews finds the overwrites up to the goal, which it moves to a flushed snapshot if it has to ask the tables.
//
// The news of changed verdicts goes right after the first new operation that can have caused the change, so that a reader
// who resumes from before that operation hears the news again.
func (c *Cursor) prepareNews(ctx context.Context) (err error) {
	if len(c.rejudged) > 0 {
		c.watch.suspectAll()
	}
	mustAsk := c.watch.hasSuspects
	if mustAsk {
		flushed, err := c.source.Flushed()
		if err != nil {
			return err
		}
		defer flushed.Release()
		if err := c.moveGoal(flushed); err != nil {
			return err
		}
	}
	if len(c.rejudged) > 0 {
		c.newsAt = slices.Min(append(c.turningPoints(), c.to.Position()))
		c.conflicts.suspectAll()
		c.watch.suspectAll()
	}
	if mustAsk {
		c.overwrites, err = c.watch.examine(ctx, c.to, c.told, c.rejudged, c.newsAt)
	}
	return err
}

// turningPoints lists those that lie between told and the goal.
func (c *Cursor) turningPoints() []replica.Pos {
	points := turningPointsAfter(c.source, c.told)
	return slices.DeleteFunc(points, func(p replica.Pos) bool { return p > c.to.Position() })
}

// owesNews reports whether lines with the position told are still to come from rejudged or overwrites.
func (c *Cursor) owesNews() bool { return c.owesStatus() || c.owesOverwrite() }

func (c *Cursor) owesStatus() bool { return len(c.rejudged) > 0 && c.told >= c.newsAt }

func (c *Cursor) owesOverwrite() bool {
	return len(c.overwrites) > 0 && c.told >= c.overwrites[0].since
}

// fill makes the next batch, but for the lines of conflicts.
func (c *Cursor) fill() {
	log := c.to.Log()
	c.batch = c.batch[:0]
	for len(c.batch) < limit.ChangeBatch {
		var p replica.Pos
		var by op.ID
		switch {
		case c.owesStatus():
			p, c.rejudged = c.rejudged[0], c.rejudged[1:]
		case c.owesOverwrite():
			p, by, c.overwrites = c.overwrites[0].own, log.ID(c.overwrites[0].by), c.overwrites[1:]
		case c.told >= c.to.Position():
			return
		default:
			c.told++
			p = c.told
		}
		e := log.Entry(p)
		line := Change{Position: int64(c.told), Op: e.ID, Author: log.KeyOf(e.Author), Status: c.to.Status(p)}
		line.Overwritten, line.By = by != op.ID{}, by
		c.batch = append(c.batch, line)
	}
}

// rejudgedSince gives the operations up to told that have had another status than they
// have in the goal, at any time since the log ended there. The net difference would not do:
// a reader who resumes there may have been told of a change that was undone later.
func (c *Cursor) rejudgedSince(ctx context.Context) ([]replica.Pos, error) {
	if c.told == 0 {
		return nil, nil
	}
	var changed bitmap.Set
	for _, point := range c.turningPoints() {
		before, err := cancelledAt(ctx, c.source, point-1)
		if err != nil {
			return nil, err
		}
		changed = changed.With(differing(before, c.to.View().Cancelled, c.told), nil)
	}
	return slices.Collect(changed.All()), c.to.Log().Err()
}

// cancelledAt is what was cancelled, of the operations that it then had, when the log had a length.
func cancelledAt(ctx context.Context, s Source, length replica.Pos) (bitmap.Set, error) {
	var past *ledger.Past
	var err error
	s.Inspect(func(r *replica.Replica) { past, err = r.Ledger.PrefixView(length) })
	if err != nil {
		return bitmap.Set{}, err
	}
	view, err := past.View(ctx)
	return view.Cancelled, cmp.Or(err, ctx.Err())
}

// differing is the positions up to last that are in just one of the sets, ascending.
func differing(a, b bitmap.Set, last replica.Pos) []replica.Pos {
	added, removed := bitmap.Diff(a, b)
	both := slices.DeleteFunc(append(added, removed...), func(p replica.Pos) bool { return p > last })
	slices.Sort(both)
	return both
}
