package node

import (
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/op"
	"tidewatch.example/tidewatch/internal/posset"
	"tidewatch.example/tidewatch/internal/replica"
)

// A Change says that an operation has become visible, at Position, or that its
// status has flipped, and then Position is that of an operation that flips it.
type Change struct {
	Position int64          `json:"position"`
	Op       op.ID          `json:"op"`
	Author   op.Key         `json:"author"`
	Status   replica.Status `json:"status"`
}

// A Cursor follows the changes. It remembers only what its reader has been told,
// and compares that with a snapshot, so a slow reader needs no queue.
type Cursor struct {
	node  *Node
	after int64 // negative for now

	to        *replica.Snapshot // what the reader is being told of; nil at first. Its tables are not held
	told      replica.Pos
	flips     []replica.Pos // earlier operations that have another status in to
	flipping  bool          // they are due now
	batch     []Change
	cancelled posset.Set // as the reader will have it, on reaching to
}

// Changes makes a cursor that starts after a position, or now if that is negative.
func (n *Node) Changes(after int64) *Cursor { return &Cursor{node: n, after: after} }

// Next waits for more changes, except at the first call. The batch is valid
// until the next call.
func (c *Cursor) Next(ctx context.Context) ([]Change, error) {
	return call(ctx, c.node, func(ctx context.Context) ([]Change, error) {
		if c.to == nil {
			if err := c.begin(ctx); err != nil {
				return nil, err
			}
		} else if c.told >= c.to.Position() && len(c.flips) == 0 {
			if err := c.node.follow(ctx, func(s *replica.Snapshot) bool { return s.Position() > c.told }); err != nil {
				return nil, err
			}
			c.aim()
		}
		c.fill()
		if err := c.to.Log().Err(); err != nil {
			return nil, err
		}
		return c.batch, nil
	})
}

func (c *Cursor) begin(ctx context.Context) (err error) {
	c.to = c.node.shown.current()
	c.to.Release()
	c.told, c.cancelled = c.to.Position(), c.to.View().Cancelled
	if c.after < 0 {
		return nil
	}
	if c.told = replica.Pos(min(c.after, int64(^replica.Pos(0)))); c.told > 0 && c.told < c.to.Position() {
		if c.cancelled, err = c.node.cancelledAsOf(ctx, c.told, c.cancelled); err != nil {
			return err
		}
	}
	c.aim()
	return nil
}

// aim moves the goal to the latest snapshot.
func (c *Cursor) aim() {
	c.to = c.node.shown.current()
	c.to.Release()
	now := c.to.View().Cancelled
	added, removed := posset.Diff(c.cancelled, now)
	c.flips = slices.DeleteFunc(append(added, removed...), func(p replica.Pos) bool { return p > c.told })
	slices.Sort(c.flips)
	c.cancelled = now
}

// fill puts the flips right after the first new operation that can cause any, so
// that a reader who resumes from before that one hears of them again.
func (c *Cursor) fill() {
	log := c.to.Log()
	c.batch = c.batch[:0]
	for len(c.batch) < limit.ChangeBatch {
		var p replica.Pos
		switch ended := c.told >= c.to.Position(); {
		case len(c.flips) > 0 && (c.flipping || ended):
			p, c.flips = c.flips[0], c.flips[1:]
		case ended:
			c.flipping = false
			return
		default:
			c.told++
			p = c.told
		}
		e := log.Entry(p)
		c.flipping = len(c.flips) > 0 && (p != c.told || isBarrier(e.Kind))
		c.batch = append(c.batch, Change{int64(c.told), e.ID, log.KeyOf(e.Author), c.to.Status(p)})
	}
}

func isBarrier(k op.Kind) bool {
	return k == op.KindRevocation || k == op.KindWithdrawal || k == op.KindSchema
}

// cancelledAsOf is what was cancelled when the log ended at p. If no barrier has
// come since, that is among what was cancelled at any later time.
func (n *Node) cancelledAsOf(ctx context.Context, p replica.Pos, later posset.Set) (posset.Set, error) {
	n.mu.Lock()
	log := n.replica.Log
	from, stale := []replica.Pos{1}, false
	for _, special := range log.Specials() {
		if barrier := isBarrier(log.Entry(special).Kind); barrier && special <= p {
			from = append(from, special)
		} else if barrier {
			stale = true
		}
	}
	if !stale {
		n.mu.Unlock()
		return later, log.Err()
	}
	past, err := n.replica.Ledger.PastView(nil, from)
	n.mu.Unlock()
	if err != nil {
		return later, err
	}
	view, err := past.View(ctx)
	return view.Cancelled, err
}
