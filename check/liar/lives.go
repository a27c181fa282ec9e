package liar

import (
	"bytes"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// lives are the attacks on what rules 2 add to an operation, and on what they take away.
var lives = []Attack{
	altered("lives out of order", func(_ *attempt, op *wire.Op) { op.Changes[0].Lives = []wire.Life{{2}, {1}} }),
	altered("a life twice", func(_ *attempt, op *wire.Op) { op.Changes[0].Lives = []wire.Life{{1}, {1}} }),
	altered("129 lives", func(_ *attempt, op *wire.Op) {
		op.Changes[0].Lives = nil
		for i := range byte(129) {
			op.Changes[0].Lives = append(op.Changes[0].Lives, wire.Life{i})
		}
	}),
	altered("a life by the place of its own change", func(_ *attempt, op *wire.Op) { op.Changes[0].Place = new(uint64) }),
	invalid("a delete that names lives", func(s *attempt) *wire.Op {
		c := s.shelter(wire.Delete)
		c.Lives = []wire.Life{{1}}
		return s.rows(s.coordinator, c)
	}),
	invalid("lives under rules 1, or a cause under rules 2", func(s *attempt) *wire.Op {
		c := s.replacement(1)
		if s.rulesOf(s.coordinator) == 1 {
			c.Lives = []wire.Life{{1}}
		} else {
			c.Entry, c.Cause = wire.Again, [][]wire.Term{{{Op: s.World.DB}}}
		}
		return s.rows(s.coordinator, c)
	}),
	invalid("a saved counter under rules 1, or a source under rules 2", func(s *attempt) *wire.Op {
		c := s.replacement(1)
		if s.rulesOf(s.coordinator) == 1 {
			c.Saved = []wire.Set{set(app.Occupancy, int64(1))}
		} else {
			c.Entry, c.Ends, c.Source = wire.First, nil, [8]byte{1}
		}
		return s.rows(s.coordinator, c)
	}),
	invalid("an anchor on an author under rules 1, or a saved column that is no counter under rules 2", func(s *attempt) *wire.Op {
		c := s.arrivals(1)
		if s.rulesOf(s.coordinator) == 1 {
			c.Anchors = []wire.Anchor{{Time: 1, Author: [8]byte{1}}}
		} else {
			c.Saved = []wire.Set{set(app.Beds, int64(1))}
		}
		return s.rows(s.coordinator, c)
	}),
	invalid("a marker that is not the first change", func(s *attempt) *wire.Op {
		marker := s.arrivals(1)
		marker.Settles = [8]byte{1}
		return s.rows(s.coordinator, s.arrivals(1), marker)
	}),
	invalid("a schema change with rows, by a member", func(s *attempt) *wire.Op {
		op := s.draft(s.coordinator, wire.Schema, s.arrivals(1))
		op.Text = "-- and a write"
		return s.sign(s.coordinator, op)
	}),
	invalid("a raise with rows", func(s *attempt) *wire.Op {
		return s.byFounders(&wire.Op{Kind: wire.Schema, Text: "RULES 1", Changes: []wire.Change{s.arrivals(1)}}, s.coordinator.grant.Op)
	}),
	{"a schema change with rows, which only rules 2 allow", func(s *attempt) {
		op := &wire.Op{Kind: wire.Schema, Text: "-- and a write", Changes: []wire.Change{s.arrivals(1)}}
		s.byFounders(op, s.coordinator.grant.Op)
		if s.rulesOf(s.coordinator) == 1 {
			s.sendInvalid(pack(op))
		} else {
			s.sendValid(op)
		}
	}},
}

// someLives names some of these: the lives that the latest inserts of a change's key began, its old life, and one that nothing began.
func (s *attempt) someLives(c wire.Change) []wire.Life {
	names := append(s.World.History.Lives(c), wire.Life{}, wire.Life{1})
	names = slices.DeleteFunc(names, func(wire.Life) bool { return s.Rand.IntN(2) == 0 })
	slices.SortFunc(names, func(a, b wire.Life) int { return bytes.Compare(a[:], b[:]) })
	return slices.Compact(names)
}

// useLives makes a crafted change of rules 1 into one of rules 2.
func (s *attempt) useLives(c *wire.Change) {
	if c.Entry == wire.Again {
		c.Ends, c.Cause = nil, nil
	}
	if s.Rand.IntN(2) == 0 {
		// Its time may hold the change back, or let it follow the thieves' and the replica's writes.
		author := []wire.ID{s.coordinator.id, s.target.Key}[s.Rand.IntN(2)]
		limit := uint64(time.Now().UnixMilli()) - 1500 + s.Rand.Uint64N(3000)
		c.Anchors = append(c.Anchors, wire.Anchor{Time: limit, Author: [8]byte(author[:])})
	}
	if c.Verb == wire.Update || c.Entry == wire.Replace {
		c.Lives = s.someLives(*c)
	}
}
