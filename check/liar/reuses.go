package liar

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// reuses are the attacks on the fields that order a row's writes, and that end a row whose key is used again.
var reuses = []Attack{
	altered("129 anchors", func(_ *attempt, op *wire.Op) { op.Changes[0].Anchors = make([]wire.Anchor, 129) }),
	altered("an anchor beyond the greatest time", func(_ *attempt, op *wire.Op) {
		op.Changes[0].Anchors = []wire.Anchor{{Time: math.MaxInt64, Excess: 1}}
	}),
	reentered("an entry of 3", func(c *wire.Change) { c.Entry, c.Cause = 3, nil }),
	reentered("dots out of order", func(c *wire.Change) { c.Ends = []wire.Dot{{Tag: [8]byte{2}, Depth: 1}, {Tag: [8]byte{1}, Depth: 1}} }),
	reentered("a cause of 17 alternatives", func(c *wire.Change) { c.Cause = slices.Repeat(c.Cause, 17) }),
	reentered("an alternative of 257 terms", func(c *wire.Change) { c.Cause[0] = slices.Repeat(c.Cause[0], 257) }),
	{"valid: a thief makes up anchors, ends, and causes or lives", (*attempt).craftReuses},
}

// reentered sends an insert with a cause, which edit makes malformed.
func reentered(name string, edit func(*wire.Change)) Attack {
	return invalid(name, func(s *attempt) *wire.Op {
		c := s.replacement(1)
		c.Entry, c.Cause = wire.Again, [][]wire.Term{{{Op: s.World.DB}}}
		edit(&c)
		return s.rows(s.coordinator, c)
	})
}

// craftReuses has two stolen keys write one shelter at random. Their fields name each other's writes, which are not in their past.
// One key is then revoked, and perhaps reinstated, which changes the anchors, causes and lives that hold in what the other wrote.
func (s *attempt) craftReuses() {
	const writes = 10
	key := s.newKey()
	enrolment := s.byFounders(&wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: key.ID(), Role: "coordinator", Scope: s.org}}}, s.coordinator.grant.Op)
	thieves := []*member{s.coordinator, {key: key, id: key.ID(), grant: wire.Ref{Op: enrolment.ID()}}}
	s.sendValid(enrolment)
	shelter := app.Shelter(s.Rand)
	var ops []*wire.Op
	for i := range writes {
		thief := thieves[i%2]
		op := s.rows(thief, s.arrivals(1)) // This works out the depth, which bounds the dots.
		op.Changes = []wire.Change{s.craftChange(ops, uint32(op.Depth))}
		op.Changes[0].Key[1] = shelter
		if s.World.History.Rules(op.Parents) > 1 {
			s.useLives(&op.Changes[0])
		}
		ops = append(ops, s.sign(thief, op))
	}
	// Neither key's chain descends from the other's, so either may come first.
	for _, thief := range s.Rand.Perm(2) {
		s.sendValid(slices.DeleteFunc(slices.Clone(ops), func(op *wire.Op) bool { return op.Author != thieves[thief].id })...)
		s.pauseForClients()
	}
	request := map[string]any{"key": s.coordinator.id.String(), "keep_none": true}
	revocation := s.admin("POST /v1/revocations", request, nil, ops[:1])
	if s.Rand.IntN(2) == 0 {
		s.pauseForClients()
		s.admin("DELETE /v1/revocations/"+revocation.String(), nil, ops[:1], nil)
	}
}

// craftChange makes up a valid change to a shelter, for an operation of some depth.
func (s *attempt) craftChange(earlier []*wire.Op, depth uint32) wire.Change {
	c := s.replacement(depth - 1)
	c.Sets[app.Occupancy-app.Name] = wire.Set{Column: app.Occupancy, Add: s.Rand.IntN(3) > 0, Value: s.Rand.Int64N(100)}
	if len(earlier) == 0 {
		return c
	}
	some := func() *wire.Op { return earlier[s.Rand.IntN(len(earlier))] }
	switch s.Rand.IntN(6) {
	case 0:
		c = s.shelter(wire.Delete)
	case 1:
		c = s.arrivals(1 + s.Rand.Int64N(100))
	case 2:
		c.Ends = s.craftDots(some(), depth)
	default:
		c.Entry, c.Ends = wire.Again, s.craftDots(some(), depth)
		for range 1 + s.Rand.IntN(2) {
			var terms []wire.Term
			for range s.Rand.IntN(3) {
				terms = append(terms, wire.Term{Op: some().ID(), Cancelled: s.Rand.IntN(2) == 0})
			}
			c.Cause = append(c.Cause, terms)
		}
	}
	if s.Rand.IntN(2) == 0 {
		anchored := some()
		c.Anchors = []wire.Anchor{{Time: anchored.Time, Op: anchored.ID(), Excess: s.Rand.Uint64N(3000)}}
	}
	return c
}

// craftDots covers some of these: an operation by its id, its author's writes, the replica's own, and anyone's.
func (s *attempt) craftDots(op *wire.Op, depth uint32) []wire.Dot {
	id := op.ID()
	dots := []wire.Dot{{Tag: [8]byte(id[:])}}
	for _, author := range []wire.ID{op.Author, s.target.Key, {}} {
		dots = append(dots, wire.Dot{Tag: [8]byte(author[:]), Depth: depth - 1 - s.Rand.Uint32N(min(depth-1, 4))})
	}
	s.Rand.Shuffle(len(dots), func(a, b int) { dots[a], dots[b] = dots[b], dots[a] })
	dots = dots[:1+s.Rand.IntN(len(dots))]
	slices.SortFunc(dots, func(a, b wire.Dot) int {
		return cmp.Or(bytes.Compare(a.Tag[:], b.Tag[:]), cmp.Compare(a.Depth, b.Depth))
	})
	return dots
}
