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
	// Overwritten says that Op is this device's, and that By, the operation at Position,
	// was concurrent with it and has beaten some of what it wrote.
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
	// to, and the news of what that has overwritten. Both follow the operation at newsAt.
	rejudged []replica.Pos
	news     []Change
	newsAt   replica.Pos
	// revivals is those that lie between told and the goal, in order.
	revivals   []revival
	batch      []Change
	watch      *overwriteWatch
	conflicts  *conflictWatch
	cancelled  bitmap.Set // as the reader will have it, on reaching to
	generation uint64     // of the verdicts, when turning points were last looked for
}

// A revival is a place in the log at which some operations that had been cancelled became live. What they
// overwrite is told there, since a stream that is resumed from any later place does not look for it.
type revival struct {
	at  replica.Pos
	ops []replica.Pos
}

// NewCursor makes a cursor that starts after a bookmark.
func NewCursor(s Source, after Bookmark) *Cursor {
	return &Cursor{source: s, after: after, conflicts: newConflictWatch(s), watch: newOverwriteWatch(s.Key(), newAnchorFinder(s), insertFinder{s})}
}

// Next waits for more changes, except at the first call. The batch is valid
// until the next call.
func (c *Cursor) Next(ctx context.Context) ([]Change, error) {
	return call(ctx, c.source, func(ctx context.Context) ([]Change, error) {
		if c.to == nil {
			if err := c.begin(ctx); err != nil {
				return nil, err
			}
		} else if c.told >= c.to.Position() && len(c.rejudged)+len(c.news) == 0 {
			if err := c.source.Follow(ctx, func(s *replica.Snapshot) bool { return s.Position() > c.told }); err != nil {
				return nil, err
			}
			if err := c.aim(ctx); err != nil {
				return nil, err
			}
		}
		from := c.told + 1
		c.fill()
		if err := c.addOverwrites(from); err != nil {
			return nil, err
		}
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
	c.told, c.cancelled = replica.Pos(c.after.Position), c.to.View().Cancelled
	var rejudged []replica.Pos
	rejudged, c.revivals, err = c.rejudgedSince(ctx)
	c.noteFetched()
	if err != nil || c.told == 0 {
		return err
	}
	if err := c.conflicts.recall(c.to, c.ownTips(), c.told); err != nil {
		return err
	}
	c.watch.earlierRevivals = c.revivalsUpTo(c.told)
	if err := c.watch.recall(c.to.Log(), c.to.View(), c.ownTips(), c.told); err != nil {
		return err
	}
	return c.noteRejudged(rejudged)
}

// revivalsUpTo returns a function that gives the revivals which a replay from the start would meet up to a position.
func (c *Cursor) revivalsUpTo(last replica.Pos) func() ([]revival, error) {
	return func() (revivals []revival, err error) {
		replay := Cursor{source: c.source, to: c.to}
		_, revivals, err = replay.rejudgedSince(c.source.Life())
		return slices.DeleteFunc(revivals, func(r revival) bool { return r.at > last }), err
	}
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

// noteRejudged makes the news of some operations, up to told, that have another status in the goal.
//
// The news goes right after the first new operation that can have caused the change, so that a reader who resumes from before that
// operation hears the news again.
func (c *Cursor) noteRejudged(rejudged []replica.Pos) error {
	if len(rejudged) == 0 {
		return nil
	}
	points := turningPointsAfter(c.source, c.told)
	c.newsAt = slices.Min(append(points, c.to.Position()))
	c.rejudged = rejudged
	c.conflicts.suspectAll()

	rewound, found, err := c.watch.reconsider(c.to.Log(), c.to.View(), rejudged, c.ownTips, c.told)
	c.watch = rewound
	for _, o := range found {
		c.news = append(c.news, c.lineOf(o, c.newsAt))
	}
	return err
}

func (c *Cursor) lineOf(o overwrite, at replica.Pos) Change {
	log := c.to.Log()
	return Change{Position: int64(at), Op: log.ID(o.own), Author: c.source.Key(), Status: c.to.Status(o.own), Overwritten: true, By: log.ID(o.by)}
}

// addOverwrites puts a line for each overwritten write after that of the operation
// which beat it. The batch's new operations start at from.
func (c *Cursor) addOverwrites(from replica.Pos) error {
	log := c.to.Log()
	watch, found, err := c.watch.advance(log, c.to.View(), from, min(c.told, c.to.Position()), c.ownTips)
	c.watch = watch
	for _, o := range found {
		at := o.by
		if at < from { // An earlier insert, whose cause has just come.
			at = c.told
		}
		c.batch = append(c.batch, c.lineOf(o, at))
	}
	if err == nil {
		var recaused []overwrite
		c.watch, recaused, err = c.watch.takeAwaited(from, c.to.LastCause(), c.ownTips, min(c.told, c.to.Position()))
		for _, o := range recaused {
			c.batch = append(c.batch, c.lineOf(o, c.told))
		}
	}
	if err == nil && c.isAtRevival() && !c.owesNews() {
		var late []overwrite
		c.watch, late, err = c.watch.takeRevived(c.revivals[0].ops, c.ownTips)
		for _, o := range late {
			c.batch = append(c.batch, c.lineOf(o, c.told))
		}
		c.revivals = c.revivals[1:]
	}
	if len(found) > 0 {
		slices.SortStableFunc(c.batch, func(a, b Change) int { return cmp.Compare(a.Position, b.Position) })
	}
	return cmp.Or(err, log.Err())
}

// aim moves the goal to the latest snapshot.
func (c *Cursor) aim(ctx context.Context) (err error) {
	c.to = c.source.Latest()
	c.to.Release()
	before := c.cancelled
	c.cancelled = c.to.View().Cancelled
	rejudged := differing(before, c.cancelled, c.told)
	if slices.ContainsFunc(rejudged, before.Has) || c.wroteBeforeTurningPoint() {
		if _, c.revivals, err = c.rejudgedSince(ctx); err != nil {
			return err
		}
	}
	c.noteFetched()
	return c.noteRejudged(rejudged)
}

// wroteBeforeTurningPoint reports whether, between told and the goal, a turning point follows one of this device's
// operations. That may have been made while another was cancelled, though both ends show the other as live.
func (c *Cursor) wroteBeforeTurningPoint() bool {
	if c.to.View().Generation == c.generation {
		return false
	}
	c.generation = c.to.View().Generation
	points := c.turningPoints()
	if len(points) == 0 {
		return false
	}
	own := latestOwn(c.to.Log(), c.ownTips(), points[len(points)-1])
	return len(own) > 0 && own[len(own)-1] > c.told
}

// turningPoints lists those that lie between told and the goal.
func (c *Cursor) turningPoints() []replica.Pos {
	points := turningPointsAfter(c.source, c.told)
	return slices.DeleteFunc(points, func(p replica.Pos) bool { return p > c.to.Position() })
}

// noteFetched is for this device's writes between told and the goal that were fetched, as after a restore. Unlike a write
// that was made here, such a one need not have seen what precedes it in the log. So all of that counts as revived after the last in its partition.
func (c *Cursor) noteFetched() {
	log := c.to.Log()
	byPartition := map[string]*revival{}
	var last replica.Pos
	for p, e := range log.Entries(c.told+1, c.to.Position()) {
		isFetched := !ledger.IsWrittenHere(e.Mark) && log.KeyOf(e.Author) == c.source.Key()
		if isFetched && e.Kind.MayHaveRows() && !c.cancelled.Has(p) {
			byPartition[log.PartitionOf(e.Author)], last = &revival{at: p}, p
		}
	}
	if last == 0 {
		return
	}
	for p, e := range log.Entries(1, last) {
		if r := byPartition[log.PartitionOf(e.Author)]; r != nil && p < r.at && e.Kind.MayHaveRows() {
			r.ops = append(r.ops, p)
		}
	}
	for _, fetched := range byPartition {
		place, isTaken := slices.BinarySearchFunc(c.revivals, fetched.at, func(r revival, at replica.Pos) int { return cmp.Compare(r.at, at) })
		if isTaken {
			c.revivals[place].ops = append(c.revivals[place].ops, fetched.ops...)
		} else {
			c.revivals = slices.Insert(c.revivals, place, *fetched)
		}
	}
}

// isAtRevival reports whether the reader has been told of the place of the next revival.
func (c *Cursor) isAtRevival() bool { return len(c.revivals) > 0 && c.told >= c.revivals[0].at }

// owesNews reports whether lines with the position told are still to come from rejudged or news.
func (c *Cursor) owesNews() bool {
	return c.told >= c.newsAt && len(c.rejudged)+len(c.news) > 0
}

// fill makes the next batch, but for the overwrites among its new operations.
func (c *Cursor) fill() {
	log := c.to.Log()
	c.batch = c.batch[:0]
	for len(c.batch) < limit.ChangeBatch {
		var p replica.Pos
		switch isDue := c.told >= c.newsAt; {
		case isDue && len(c.rejudged) > 0:
			p, c.rejudged = c.rejudged[0], c.rejudged[1:]
		case isDue && len(c.news) > 0:
			c.batch, c.news = append(c.batch, c.news[0]), c.news[1:]
			continue
		case c.told >= c.to.Position() || c.isAtRevival():
			return
		default:
			c.told++
			p = c.told
		}
		e := log.Entry(p)
		c.batch = append(c.batch, Change{Position: int64(c.told), Op: e.ID, Author: log.KeyOf(e.Author), Status: c.to.Status(p)})
	}
}

// rejudgedSince gives the operations up to told that have had another status than they
// have in the goal, at any time since the log ended there. The net difference would not do:
// a reader who resumes there may have been told of a change that was undone later.
//
// It also gives the revivals of the operations that are live in the goal. A replay from the start has no earlier
// operations to tell of. It needs only the states in which this device wrote, and the revivals of what was then cancelled.
func (c *Cursor) rejudgedSince(ctx context.Context) (rejudged []replica.Pos, revivals []revival, err error) {
	points := c.turningPoints()
	if len(points) == 0 {
		return nil, nil, nil
	}
	followsOwnWrite := c.pointsAfterOwnWrites(points)
	cancelled := c.to.View().Cancelled
	var changed bitmap.Set
	var dormant []replica.Pos // These are live in the goal, and were cancelled just before the previous point.
	for i, point := range points {
		if c.told == 0 && !followsOwnWrite[point] && len(dormant) == 0 {
			continue
		}
		before, err := cancelledAt(ctx, c.source, point-1)
		if err != nil {
			return nil, nil, err
		}
		if revived := slices.DeleteFunc(dormant, before.Has); len(revived) > 0 {
			revivals = append(revivals, revival{points[i-1], revived})
		}
		differ := differing(before, cancelled, point-1)
		changed = changed.With(differ, nil)
		dormant = slices.DeleteFunc(slices.Clone(differ), cancelled.Has)
	}
	if len(dormant) > 0 {
		revivals = append(revivals, revival{points[len(points)-1], dormant})
	}
	for p := range changed.All() {
		if p <= c.told {
			rejudged = append(rejudged, p)
		}
	}
	return rejudged, revivals, c.to.Log().Err()
}

// pointsAfterOwnWrites finds the turning points that are the first after a watched write of this device's.
// Only a replay from the start needs them.
func (c *Cursor) pointsAfterOwnWrites(points []replica.Pos) map[replica.Pos]bool {
	if c.told > 0 {
		return nil
	}
	found := map[replica.Pos]bool{}
	for _, own := range latestOwn(c.to.Log(), c.ownTips(), c.to.Position()) {
		next, _ := slices.BinarySearch(points, own)
		if next < len(points) && c.to.Log().Entry(own).Kind.MayHaveRows() {
			found[points[next]] = true
		}
	}
	return found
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
