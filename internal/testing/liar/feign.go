package liar

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// This file has the attacks on stripes, hop counts and the frontier. See journal/recovery.md.

// lateness is by how much the trick pushLate holds back all that it sends.
const lateness = 600 * time.Millisecond

// feign may change a push, and reports whether to send it.
func (r *Relay) feign(v *victim, m *wire.Push) bool {
	const relayedOnce, neverRelayed = 2, 200
	switch v.trick {
	case pushSome:
		return r.rand.IntN(5) < 2
	case claimFewHops:
		m.Hops = relayedOnce
	case claimManyHops:
		m.Hops = neverRelayed
	}
	return r.kind == Feign
}

// KeepPlaces has each of some keys extend its own chain in turn, so many times a second in all. Each write
// takes the place of its prev in a frontier, and so makes no room for an honest write. The Dealer needs one link.
func KeepPlaces(store Store, pens []Pen, rate int, length time.Duration) *Dealer {
	const every = 2 * StepEvery
	dealer := NewDealer(store, every-StepEvery/2)
	for _, pen := range pens {
		store.Add(pen.Past...)
	}
	turn := 0
	for range length / every {
		hand := make([]*op.Op, time.Duration(rate)*every/time.Second)
		for i := range hand {
			hand[i] = pens[turn%len(pens)].Next(op.Merge{})
			turn++
		}
		dealer.Deal(hand...)
	}
	return dealer
}
