package gossip

import (
	"time"

	"tidewatch.example/tidewatch/internal/limit"
)

// A drain keeps a slow link's queue to about what leaves it in drainStretch.
// Requests, pleas and their answers wait behind that queue, and a dozen links with
// limit.QueueBytes each would make every round trip on a slow uplink take ten seconds.
// Each link is judged alone, so a peer that does not read slows nobody else.
type drain struct {
	halvings int       // of limit.QueueBytes; none until a queue has stood for a whole stretch
	began    time.Time // the present stretch
	waiting  int       // bytes that were unsent then,
	added    int       // and those queued since
	filled   time.Time // when the queue went over its allowance, if it has not emptied since
	suspect  bool      // the peer is no member, or its key has forked, so it gets less of a slow uplink
}

const (
	drainStretch = time.Second
	mostHalvings = 7 // to 4 KiB
)

func (d *drain) allowance() int {
	if d.suspect && d.halvings > 0 {
		return limit.QueueBytes >> d.halvings / 4
	}
	return limit.QueueBytes >> d.halvings
}

// review adjusts the allowance, given the bytes that are unsent now. It doubles as often
// as a full queue empties quickly, so a fast link that stalled is soon itself again.
func (d *drain) review(now time.Time, unsent int) {
	if unsent == 0 && !d.filled.IsZero() {
		if d.halvings > 0 && now.Sub(d.filled) < drainStretch/2 {
			d.halvings--
		}
		d.filled = time.Time{}
	}
	if unsent > 0 && now.Sub(d.began) < drainStretch {
		return
	}
	if left := d.waiting + d.added - unsent; left < d.waiting {
		for d.halvings < mostHalvings && d.allowance() > left {
			d.halvings++
		}
	} else if d.halvings > 0 && unsent > 0 && left > 4*d.allowance() {
		d.halvings-- // it keeps up, though it is never seen empty
	}
	d.began, d.waiting, d.added = now, unsent, 0
}

// queue notes the bytes that a step has added to those unsent.
func (d *drain) queue(now time.Time, unsent, added int) {
	if unsent == 0 {
		d.waiting = added
	} else {
		d.added += added
	}
	if d.filled.IsZero() && unsent+added > d.allowance() {
		d.filled = now
	}
}

// backedUp reports whether announcements and operations should wait for the queue to shorten.
func (l *link) backedUp() bool { return l.queued > l.drain.allowance() }
