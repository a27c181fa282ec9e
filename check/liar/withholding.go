package liar

import (
	"tidewatch.example/tidewatch/check/wire"
)

// In these attacks the liar withholds valid operations that another link then offers, or repeats itself.
var withholding = []Attack{
	{"withheld: an operation is listed, and another link has it", func(s *attempt) {
		op := s.report(s.volunteer)
		defer s.withhold(s.declare(op), false)()
		s.sendValid(op)
	}},
	{"withheld: a child is pushed, and another link has its parent", func(s *attempt) {
		parent, child := s.report(s.volunteer), s.report(s.volunteer)
		defer s.withhold(s.declare(child), true)()
		s.sendValid(parent, child)
	}},
	{"withheld: a revocation is listed, while the thief's work is given", func(s *attempt) {
		kept, stolen := s.report(s.volunteer), s.report(s.volunteer)
		revocation := s.revoke(s.coordinator, s.volunteer.grant, kept.ID())
		s.sendValid(kept, stolen)
		defer s.withhold(s.declare(revocation), false)()
		s.sendValid(revocation)
	}},
	{"repeated: additions, by every delivery", func(s *attempt) {
		ops := []*wire.Op{s.report(s.volunteer), s.report(s.volunteer)}
		s.sendValid(ops...)
		s.repeat(ops...)
	}},
	{"repeated: an addition, twice on one list", func(s *attempt) {
		op := s.report(s.volunteer)
		s.sendAmongValid(s.declare(op, op)...)
		s.sendValid(op)
	}},
	{"repeated: a revocation that has been withdrawn", func(s *attempt) {
		work := s.report(s.volunteer)
		revocation := s.revoke(s.coordinator, s.volunteer.grant)
		withdrawal := s.draft(s.coordinator, wire.Withdrawal)
		withdrawal.Withdraws = revocation.ID()
		s.sendValid(work)
		s.sendValid(revocation, s.sign(s.coordinator, withdrawal))
		s.repeat(revocation)
		s.sendValid(s.report(s.volunteer))
	}},
	{"repeated: a write that has been cancelled", func(s *attempt) {
		stolen := s.rows(s.coordinator, s.arrivals(100_000))
		s.sendValid(stolen)
		s.undo()
		s.repeat(stolen)
	}},
	{"repeated: a key that has lied comes back", (*attempt).lieAndReturn},
}

// withhold lists some payloads on a link of their own, which answers no pull and knows no ancestor, and stays open until it is released.
func (s *attempt) withhold(payloads []payload, push bool) (release func()) {
	s.connectAs(s.newKey())
	if s.err != nil {
		return func() {}
	}
	stalled := s.link
	stalled.locked(func() { s.prompt.silent = true })
	s.prompt.deliver(stalled, payloads, nil, style{withIDs: s.Rand.IntN(2) == 0}, push)
	s.pauseForClients()
	s.link = nil
	return stalled.close
}

// repeat sends operations that have been shown again, by each delivery and on a new link.
func (s *attempt) repeat(ops ...*wire.Op) {
	first := s.by
	for _, by := range Deliveries {
		s.by = by
		s.hangUp()
		s.send(s.declare(ops...)...)
	}
	s.pauseForClients()
	s.hangUp()
	s.by = first
	s.sendValid(s.report(s.accomplice))
}
