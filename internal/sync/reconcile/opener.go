package reconcile

import (
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/score"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// An Opener asks for the list of one link. It has one request open at a time.
// The zero Opener has nothing to ask.
type Opener struct {
	wanted  bool         // a new round of requests is due
	exactly bool         // and it must not guess
	strict  bool         // nor let the sender take the reader to be ahead on any chain
	awaits  answer       // to the request that is open
	next    wire.Message // the request that goes on with this round, if it has not been sent
	locates int          // the Locates in this round
	guessed bool         // this round ends with a guess
	rounds  score.Bucket
}

type answer uint8

const (
	nothing answer = iota
	checkpoints
	start
)

// mostLocates bounds a round, since a sender could give useless checkpoints for ever.
const mostLocates = 3

var errUnasked = errors.New("an answer to a request for a list that was not made")

// Open asks for the list to be opened, unless that is under way.
func (o *Opener) Open() { o.wanted = o.wanted || !o.Busy() }

// OpenExactly asks for the list to be opened without a guess, unless some opening is under way.
func (o *Opener) OpenExactly() {
	if !o.Busy() {
		o.wanted, o.exactly = true, true
	}
}

// OpenStrictly is OpenExactly for a list that may have left something out. Tips too can cause that,
// where the reader seems to be ahead on a chain and is really on another branch.
func (o *Opener) OpenStrictly() {
	if !o.Busy() {
		o.wanted, o.exactly, o.strict = true, true, true
	}
}

// Refund takes a round off the count that paces them. It is for one that the sender could not have caused at will.
func (o *Opener) Refund(now time.Time) { o.rounds.Spend(now, limit.Openings, -1) }

// Busy reports whether a round of requests is under way.
func (o *Opener) Busy() bool { return o.awaits != nothing }

// Opening reports whether a round is under way or due.
func (o *Opener) Opening() bool { return o.wanted || o.Busy() }

// DueAt says when Append will next have a request, and is false if it will have none.
func (o *Opener) DueAt() (time.Time, bool) { return o.rounds.PaidAt(limit.Openings), o.wanted }

// Append appends the request that is due, if any. The sampler's view is what the sender may
// read, and is nil if it may read nothing.
func (o *Opener) Append(frame []byte, now time.Time, s Sampler) []byte {
	if o.next != nil {
		frame = o.next.Append(frame)
		o.next = nil
		return frame
	}
	if at, due := o.DueAt(); !due || at.After(now) {
		return frame
	}
	o.rounds.Spend(now, limit.Openings, 1)
	exactly, strict := o.exactly || s.History.Len() == 0, o.strict
	*o = Opener{awaits: start, rounds: o.rounds}
	switch {
	case s.View == nil && exactly:
		return (&wire.Tips{Last: true}).Append(frame)
	case s.View != nil && (exactly || s.hasFewChains()):
		return s.appendTips(frame, strict)
	}
	o.awaits, o.guessed, o.locates = checkpoints, true, 1
	if s.View == nil {
		return new(wire.Locate).Append(frame)
	}
	return s.locate().Append(frame)
}

// OnCheckpoints takes the answer to a Locate. The sampler's view is all that the reader holds.
func (o *Opener) OnCheckpoints(s Sampler, m *wire.Checkpoints) error {
	if o.awaits != checkpoints || o.next != nil {
		return errUnasked
	}
	held, gap := s.lastHeld(m.Samples)
	if held.Number != 0 && gap > limit.LocateGap && o.locates < mostLocates {
		o.locates++
		held.Number = gap
		o.next = &wire.Locate{Samples: []wire.Sample{held}}
		return nil
	}
	o.awaits, o.next = start, &wire.Open{Position: held.Number}
	return nil
}

// OnStart ends the round, and reports whether the list starts at a guess.
func (o *Opener) OnStart() (guessed bool, err error) {
	if o.awaits != start || o.next != nil {
		return false, errUnasked
	}
	o.awaits = nothing
	return o.guessed, nil
}

// OnRefuse ends the round with no list.
func (o *Opener) OnRefuse() error {
	if !o.Busy() || o.next != nil {
		return errUnasked
	}
	o.awaits = nothing
	return nil
}
