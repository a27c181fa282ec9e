package values

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This file lets whoever has revoked a device ask it to hand over its values. The device deletes nothing, and only says how far it has come.
// It is revoked and vouches for nothing, so once all its copies are confirmed, it may be wiped at any later time.

// A Stage is how far a revoked device has come with a hand-over. These are also the lengths of a kindLeft.
type Stage int

const (
	Silent      Stage = iota // The device is not linked, or does not answer.
	StillMember              // The device still has a grant, as far as it knows.
	Offering                 // The device is still offering its values.
	Ended                    // The device has stopped, with or without values left.
)

const (
	// askGap is the pause between two questions to a revoked device.
	askGap = 200 * time.Millisecond
	// leaverTime is how long that device may go on without getting another value confirmed. The largest takes six minutes on a phone's link.
	leaverTime = 10 * time.Minute
	// MostKeepers is how many keys a kindLeave may name.
	MostKeepers = 64
)

// A leaving is a session's part in that, at either end.
type leaving struct {
	// heard is the peer's latest kindLeft.
	heard atomic.Pointer[message]
	// number is that of the peer's kindLeave on which this device last began to work, and stop ends that work. Only the session's answer uses them.
	number uint64
	stop   context.CancelFunc
	// state is the next kindLeft for that number.
	state *atomic.Pointer[message]
}

// AskToLeave has a revoked device offer all its values to some keepers, and waits while that gets anywhere.
// The device may be wiped if the stage is Ended and no value is left.
func (k *Keeper) AskToLeave(ctx context.Context, leaver op.Key, keepers []op.Key) (stage Stage, left int, err error) {
	ask := message{kind: kindLeave, number: 1 + rand.Uint64N(1<<62)}
	for _, key := range keepers {
		ask.data = append(ask.data, key[:]...)
	}
	var last *message
	heardAt, movedAt := time.Now(), time.Now()
	for {
		for _, s := range *k.sessions.Load() {
			if s.currentPeer().Key != leaver {
				continue
			}
			s.send(ask)
			if m := s.leaving.heard.Load(); m != nil && m != last && m.number == ask.number && m.length <= int(Ended) {
				if Stage(m.length) > stage || m.offset < left {
					movedAt = time.Now()
				}
				last, heardAt = m, time.Now()
				stage, left = max(stage, Stage(m.length)), m.offset
			}
		}
		patience := linkTime
		if stage == Offering {
			patience = leaverTime
		}
		isOver := last != nil && Stage(last.length) == Ended
		if isOver || time.Since(movedAt) > patience || time.Since(heardAt) > stallTime {
			return stage, left, nil
		}
		if !sleep(ctx, askGap) {
			return stage, left, ctx.Err()
		}
	}
}

// answerLeave begins the hand-over that a member asks for, unless that has been done, and says how far it has come.
func (s *session) answerLeave(m message) {
	k, l := s.keeper, &s.leaving
	if !k.host.IsRevoked(k.self) {
		s.send(message{kind: kindLeft, number: m.number, length: int(StillMember)})
		return
	}
	if l.state == nil || l.number != m.number {
		if l.stop != nil {
			l.stop()
		}
		var ctx context.Context
		ctx, l.stop = context.WithCancel(s.life)
		l.number, l.state = m.number, new(atomic.Pointer[message])
		k.beginLeave(ctx, m, l.state)
	}
	s.send(*l.state.Load())
}

// beginLeave starts the hand-over of a kindLeave, which keeps its next kindLeft in state.
func (k *Keeper) beginLeave(ctx context.Context, m message, state *atomic.Pointer[message]) {
	var terms Terms
	for key := range slices.Chunk(m.data, len(op.Key{})) {
		if len(key) == len(op.Key{}) && len(terms.Keepers) < MostKeepers {
			terms.Keepers = append(terms.Keepers, op.Key(key))
		}
	}
	report := func(stage Stage, left int) {
		state.Store(&message{kind: kindLeft, number: m.number, offset: left, length: int(stage)})
	}
	held := slices.Collect(maps.Keys(k.vault.Entries()))
	report(Offering, len(held))
	k.helpers.Go(func() {
		unconfirmed, err := k.handOver(ctx, held, terms, func(left int) { report(Offering, left) })
		if err != nil || !k.host.IsRevoked(k.self) { // A device that is let back in vouches again.
			report(Ended, max(len(held), 1))
		} else {
			report(Ended, len(unconfirmed))
		}
	})
}
