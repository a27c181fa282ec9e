package node

import (
	"cmp"
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A Change says that an operation has become visible, at Position, or that its
// status has changed, and then Position is that of an operation that changes it.
type Change struct {
	Position int64          `json:"position"`
	Op       op.ID          `json:"op"`
	Author   op.Key         `json:"author"`
	Status   replica.Status `json:"status"`
	// Overwritten says that Op is this device's, and that By, the operation at Position,
	// was concurrent with it and has beaten some of what it wrote.
	Overwritten bool  `json:"overwritten,omitempty"`
	By          op.ID `json:"by,omitzero"`
}

// A Cursor follows the changes. It remembers only what its reader has been told,
// and compares that with a snapshot, so a slow reader needs no queue.
type Cursor struct {
	node  *Node
	after int64 // negative for now

	to          *replica.Snapshot // what the reader is being told of; nil at first. Its tables are not held
	told        replica.Pos
	rejudged    []replica.Pos // earlier operations that have another status in to
	rejudgedDue bool          // the reader should be told of those now
	batch       []Change
	watch       *overwriteWatch
	cancelled   bitmap.Set // as the reader will have it, on reaching to
}

// Changes makes a cursor that starts after a position, or now if that is negative.
func (n *Node) Changes(after int64) *Cursor {
	return &Cursor{node: n, after: after, watch: newOverwriteWatch(n.key)}
}

// Next waits for more changes, except at the first call. The batch is valid
// until the next call.
func (c *Cursor) Next(ctx context.Context) ([]Change, error) {
	return call(ctx, c.node, func(ctx context.Context) ([]Change, error) {
		if c.to == nil {
			if err := c.begin(ctx); err != nil {
				return nil, err
			}
		} else if c.told >= c.to.Position() && len(c.rejudged) == 0 {
			if err := c.node.follow(ctx, func(s *replica.Snapshot) bool { return s.Position() > c.told }); err != nil {
				return nil, err
			}
			c.aim()
		}
		from := c.told + 1
		c.fill()
		if err := c.addOverwrites(from); err != nil {
			return nil, err
		}
		return c.batch, nil
	})
}

func (c *Cursor) begin(ctx context.Context) (err error) {
	c.to = c.node.shown.current()
	c.to.Release()
	c.told, c.cancelled = c.to.Position(), c.to.View().Cancelled
	if c.after >= 0 {
		c.told = replica.Pos(c.after)
		c.rejudged, err = c.node.rejudgedSince(ctx, c.told, c.to)
	}
	if err != nil || c.told == 0 {
		return err
	}
	tips, _ := locked(c.node, func() ([]replica.Pos, error) { return c.node.ownTips(c.to.Position()), nil })
	return c.watch.recall(c.to.Log(), c.to.View(), tips, c.told)
}

// ownTips is the last operation, up to a position, on each of this device's branches. It needs n.mu.
func (n *Node) ownTips(upto replica.Pos) (tips []replica.Pos) {
	log := n.replica.Log
	author, ok := log.AuthorOf(n.key)
	if !ok {
		return nil
	}
	for _, p := range log.Tips(author) {
		for p > upto {
			p = log.Entry(p).Prev
		}
		tips = append(tips, p)
	}
	return tips
}

// addOverwrites puts a line for each overwritten write after that of the operation
// which beat it. The batch's new operations start at from.
func (c *Cursor) addOverwrites(from replica.Pos) error {
	log := c.to.Log()
	found, err := c.watch.scan(log, c.to.View(), from, min(c.told, c.to.Position()))
	for _, o := range found {
		c.batch = append(c.batch, Change{int64(o.by), log.ID(o.own), c.node.key, c.to.Status(o.own), true, log.ID(o.by)})
	}
	if len(found) > 0 {
		slices.SortStableFunc(c.batch, func(a, b Change) int { return cmp.Compare(a.Position, b.Position) })
	}
	return cmp.Or(err, log.Err())
}

// aim moves the goal to the latest snapshot.
func (c *Cursor) aim() {
	c.to = c.node.shown.current()
	c.to.Release()
	now := c.to.View().Cancelled
	c.rejudged, c.cancelled = differing(c.cancelled, now, c.told), now
}

// fill puts the changes of status right after the first new operation that can cause any,
// so that a reader who resumes from before that one hears of them again.
func (c *Cursor) fill() {
	log := c.to.Log()
	c.batch = c.batch[:0]
	for len(c.batch) < limit.ChangeBatch {
		var p replica.Pos
		switch ended := c.told >= c.to.Position(); {
		case len(c.rejudged) > 0 && (c.rejudgedDue || ended):
			p, c.rejudged = c.rejudged[0], c.rejudged[1:]
		case ended:
			c.rejudgedDue = false
			return
		default:
			c.told++
			p = c.told
		}
		e := log.Entry(p)
		c.rejudgedDue = len(c.rejudged) > 0 && (p != c.told || isBarrier(e.Kind))
		c.batch = append(c.batch, Change{Position: int64(c.told), Op: e.ID, Author: log.KeyOf(e.Author), Status: c.to.Status(p)})
	}
}

func isBarrier(k op.Kind) bool {
	return k == op.KindRevocation || k == op.KindWithdrawal || k == op.KindSchema
}

// rejudgedSince is the operations up to p that have had another status than they
// have in s, at any time since the log ended at p. The net difference would not do:
// a reader who resumes at p may have been told of a change that was undone later.
func (n *Node) rejudgedSince(ctx context.Context, p replica.Pos, s *replica.Snapshot) ([]replica.Pos, error) {
	if p == 0 || p >= s.Position() {
		return nil, nil
	}
	controlOps, _ := locked(n, func() ([]replica.Pos, error) { return slices.Clone(n.replica.Log.ControlOps()), nil })
	var rejudged bitmap.Set
	from := []replica.Pos{1}
	for _, barrier := range controlOps {
		if barrier > s.Position() || !isBarrier(s.Log().Entry(barrier).Kind) {
			continue
		}
		if barrier > p {
			before, err := n.cancelledBy(ctx, from)
			if err != nil {
				return nil, err
			}
			rejudged = rejudged.With(differing(before, s.View().Cancelled, p), nil)
		}
		from = append(from, barrier)
	}
	return slices.Collect(rejudged.All()), s.Log().Err()
}

// cancelledBy is what would be cancelled if there were no barriers but these.
func (n *Node) cancelledBy(ctx context.Context, from []replica.Pos) (bitmap.Set, error) {
	past, err := locked(n, func() (*ledger.Past, error) { return n.replica.Ledger.PastView(nil, from) })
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
