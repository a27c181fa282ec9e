package liar

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A Dealer deals operations out to its links, a different hand to each. It reads nothing.
// It plays a forked key, a colluder or a forger.
type Dealer struct {
	store Store
	hands [][]*op.Op
	// every is the pause between two hands, which go to the links in turn. If it is
	// zero, each link gets one hand, at once.
	every time.Duration

	next  time.Time
	dealt int
	links []dealerLink
}

type dealerLink struct {
	id engine.LinkID
	*feeder
	served bool // it has had a hand
}

// NewDealer makes one with no hands yet, which deals them at least so long apart. The
// store should have all that their operations name.
func NewDealer(store Store, every time.Duration) *Dealer { return &Dealer{store: store, every: every} }

// Deal adds a hand, whose operations are listed in this order.
func (d *Dealer) Deal(hand ...*op.Op) { d.hands = append(d.hands, d.store.Add(hand...)) }

// Connect adds a link, which is last in turn for a hand.
func (d *Dealer) Connect(_ time.Time, id engine.LinkID, _ engine.Peer) {
	d.links = append(d.links, dealerLink{id: id, feeder: newFeeder(d.store)})
}

// Receive answers the reader on a link.
func (d *Dealer) Receive(_ time.Time, id engine.LinkID, frame []byte) {
	for _, l := range d.links {
		if l.id == id {
			l.receive(frame, nil)
		}
	}
}

// Disconnect takes back what the link had yet to list.
func (d *Dealer) Disconnect(_ time.Time, id engine.LinkID) {
	i := slices.IndexFunc(d.links, func(l dealerLink) bool { return l.id == id })
	if i < 0 {
		return
	}
	var hand []*op.Op
	for _, left := range d.links[i].waiting {
		hand = append(hand, left.op)
	}
	if len(hand) > 0 {
		d.hands = append(d.hands, hand)
	}
	d.links = slices.Delete(d.links, i, i+1)
}

// Step deals what is due, and lists it.
func (d *Dealer) Step(now time.Time, queued func(engine.LinkID) int) (out []engine.Output, _ error) {
	for len(d.hands) > 0 && !now.Before(d.next) {
		l := d.turn()
		if l == nil {
			break
		}
		l.add(d.hands[0]...)
		l.served = true
		d.hands = d.hands[1:]
		d.dealt++
		d.next = now.Add(d.every)
	}
	for _, l := range d.links {
		if queued(l.id) < backedUp {
			l.announce()
		}
		out = l.flush(out, l.id)
	}
	return out, nil
}

// turn is the link that gets the next hand, or nil.
func (d *Dealer) turn() *dealerLink {
	for i := range d.links {
		l := &d.links[(d.dealt+i)%len(d.links)]
		if d.every > 0 || !l.served {
			return l
		}
	}
	return nil
}

// Unsent counts the operations that have yet to be listed.
func (d *Dealer) Unsent() (n int) {
	for _, hand := range d.hands {
		n += len(hand)
	}
	for _, l := range d.links {
		n += len(l.waiting)
	}
	return n
}
