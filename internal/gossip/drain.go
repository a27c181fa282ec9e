package gossip

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A drain keeps a slow link's queue to about what leaves it in drainStretch.
// Requests, pleas and their answers wait behind that queue, and limit.QueueBytes
// would make every round trip on a slow uplink take five seconds.
type drain struct {
	halvings int       // of limit.QueueBytes
	began    time.Time // the present stretch
	waiting  int       // bytes that were unsent then,
	added    int       // and those queued since
	filled   time.Time // when the queue went over its allowance, if it has not emptied since
}

const (
	drainStretch = time.Second
	mostHalvings = 4 // to 32 KiB, at which a link starts
)

func (d *drain) allowance() int { return limit.QueueBytes >> d.halvings }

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
	if d.filled.IsZero() && unsent+added >= d.allowance() {
		d.filled = now
	}
}
