package liar

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
)

// Branches signs count operations that all follow the pen's last.
func Branches(pen Pen, count int, body op.Body) []*op.Op {
	ops := make([]*op.Op, count)
	for i := range ops {
		fork := pen
		fork.Time += int64(i)
		ops[i] = fork.Next(body)
	}
	return ops
}

// A Forker deals operations out to its links in turn, a different hand to each.
// It plays a forked key, or a colluder who vouches for one.
type Forker struct {
	store Store
	hands [][]*op.Op
	every time.Duration // between hands

	next  time.Time
	dealt int
	links []forkerLink
}

type forkerLink struct {
	id gossip.LinkID
	*feeder
}

// Equivocate gives an equal share of branches to each of so many links.
func Equivocate(branches []*op.Op, links int) *Forker {
	share := max(1, (len(branches)+links-1)/links)
	return &Forker{hands: slices.Collect(slices.Chunk(branches, share))}
}

// VouchDirectly names branches as parents, as many at a time as a replica will
// take from one key. Each voucher goes to another replica, whose allowance is
// unspent, once the last has had time to get there through honest ones. The
// branches must be in the store.
func VouchDirectly(store Store, pen Pen, branches []*op.Op) *Forker {
	f := &Forker{store: store, every: 500 * time.Millisecond}
	for some := range slices.Chunk(branches, int(limit.VouchedBranches.Burst)) {
		f.hands = append(f.hands, store.Add(pen.Next(op.Merge{}, Parents(some...)...)))
	}
	return f
}

// VouchHidden has one key name as many branches as it can, and another descend
// from that. The second is all that a replica is offered, and looks like an
// honest device that took the first one's word.
func VouchHidden(store Store, inner, outer Pen, branches []*op.Op) *Forker {
	f := &Forker{store: store, every: 500 * time.Millisecond}
	for some := range slices.Chunk(branches, limit.Parents-2) {
		hidden := store.Add(inner.Next(op.Merge{}, Parents(some...)...))
		f.hands = append(f.hands, store.Add(outer.Next(op.Merge{}, Parents(hidden...)...)))
	}
	return f
}

// A Style is how colluders vouch.
type Style string

// The styles.
const (
	Direct Style = "direct" // see VouchDirectly
	Hidden Style = "hidden" // see VouchHidden
)

// Conspire has the first pen sign so many branches, and the others vouch for them.
// It returns an actor for each pen, or nil for one that only signs.
func Conspire(style Style, pens []Pen, count int, body op.Body, links int) []*Forker {
	store, actors := Store{}, make([]*Forker, len(pens))
	branches := store.Add(Branches(pens[0], count, body)...)
	actors[0] = Equivocate(branches, links)
	keys := 1
	if style == Hidden {
		keys = 2
	}
	for i, teams := 0, (len(pens)-1)/keys; i < teams; i++ {
		first, share := 1+keys*i, branches[i*count/teams:(i+1)*count/teams]
		if style == Hidden {
			actors[first+1] = VouchHidden(store, pens[first], pens[first+1], share)
		} else {
			actors[first] = VouchDirectly(store, pens[first], share)
		}
	}
	return actors
}

// Connect adds a link, which is next in turn for a hand.
func (f *Forker) Connect(_ time.Time, id gossip.LinkID, _ op.Key) {
	f.links = append(f.links, forkerLink{id, &feeder{store: f.store}})
}

// Receive answers the reader on a link.
func (f *Forker) Receive(_ time.Time, id gossip.LinkID, frame []byte) {
	for _, l := range f.links {
		if l.id == id {
			for _, m := range messages(frame) {
				l.handle(m)
			}
		}
	}
}

// Disconnect takes back what the link had yet to announce.
func (f *Forker) Disconnect(_ time.Time, id gossip.LinkID) {
	f.links = slices.DeleteFunc(f.links, func(l forkerLink) bool {
		if l.id == id && len(l.waiting) > 0 {
			f.hands = append(f.hands, l.waiting)
		}
		return l.id == id
	})
}

// Step deals what is due, and sends it.
func (f *Forker) Step(now time.Time, queued func(gossip.LinkID) int) (out []gossip.Output, _ error) {
	// Without a pause between hands, a link gets only one.
	for len(f.hands) > 0 && len(f.links) > 0 && !now.Before(f.next) {
		turn := f.dealt % len(f.links)
		if f.every == 0 {
			if turn = slices.IndexFunc(f.links, func(l forkerLink) bool { return len(l.told)+len(l.waiting) == 0 }); turn < 0 {
				break
			}
		}
		f.links[turn].waiting = append(f.links[turn].waiting, f.hands[0]...)
		f.hands, f.dealt, f.next = f.hands[1:], f.dealt+1, now.Add(f.every)
	}
	for _, l := range f.links {
		if queued(l.id) < backedUp {
			l.announce()
		}
		out = l.flush(out, l.id)
	}
	return out, nil
}

// Unsent counts the operations that have yet to be announced.
func (f *Forker) Unsent() (n int) {
	for _, hand := range f.hands {
		n += len(hand)
	}
	for _, l := range f.links {
		n += len(l.waiting)
	}
	return n
}
