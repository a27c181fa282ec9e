package liar

import (
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// Theft is the attack that leads to revocations, and so is worth making often.
var Theft = Attack{"a theft", (*attempt).theft}

var sparing = Attack{"a policy spares writes that it has not seen", (*attempt).spareUnseenWrites}

// The histories use valid operations only. The replicas must agree on what comes of them.
var histories = []Attack{
	Theft,
	{"valid: two founders write", func(s *attempt) { s.sendValid(foundersWrite(s)) }},
	{"valid: the greatest time", func(s *attempt) {
		op := s.draft(s.volunteer, wire.Rows, s.shelter(wire.Update, set(app.Note, "the last word")))
		op.Time, op.Changes[0].Key[1] = math.MaxInt64, "s0"
		s.sendValid(s.sign(s.volunteer, op))
	}},
	{"valid: a counter wraps", func(s *attempt) {
		s.sendValid(s.rows(s.coordinator, s.arrivals(math.MaxInt64), s.arrivals(math.MaxInt64)))
		s.undo()
	}},
	{"valid: a row whose parent does not exist", func(s *attempt) {
		s.sendValid(s.rows(s.inGroup(s.coordinator), s.task("nowhere")))
	}},
	{"valid: a REPLACE that ends all that it may", func(s *attempt) {
		op := s.rows(s.coordinator, s.shelter(wire.Delete))
		op.Changes[0] = s.replacement(uint32(op.Depth) - 1)
		s.sendValid(s.sign(s.coordinator, op))
		s.pauseForClients()
		s.undo()
	}},
	{"valid, and cancelled: a write that descends from its revocation", func(s *attempt) {
		revocation := s.revoke(s.coordinator, s.volunteer.grant)
		op := s.draft(s.volunteer, wire.Rows, s.arrivals(1))
		op.Parents = []wire.ID{revocation.ID()}
		s.sendValid(revocation, s.sign(s.volunteer, op), s.merge(s.accomplice, op))
	}},
	{"valid: the founders add a column", func(s *attempt) { s.sendValid(s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Widening})) }},
	{"a replaced policy is still cited", (*attempt).citeOldPolicy},
	{"a fork", func(s *attempt) {
		s.forked = true
		s.sendValid(s.branches(3)...)
	}},
	{"a flood of forks, different ones to two replicas", (*attempt).equivocate},
	{"valid: a thief claims UNIQUE values, also for rows that do not exist", (*attempt).claimChannels},
}

// task inserts a task at a shelter.
func (s *attempt) task(shelter string) wire.Change {
	return wire.Change{Table: app.Tasks, Verb: wire.Insert, Key: []wire.Value{s.org, "t0"}, Sets: []wire.Set{set(2, s.org), set(3, shelter)}}
}

// claimChannels skips the triggers. Its operations descend from the grant alone, so some of the clients' claims beat them.
func (s *attempt) claimChannels() {
	radio := func(verb uint64, id string) wire.Change {
		sets := []wire.Set{set(2, app.Channel(s.Rand)), set(3, "thief")}
		return wire.Change{Table: app.Radios, Verb: verb, Key: []wire.Value{s.org, id}, Sets: sets}
	}
	s.sendValid(
		s.rows(s.coordinator, radio(wire.Insert, app.Radio(s.Rand)), radio(wire.Insert, "spare")),
		s.rows(s.coordinator, radio(wire.Update, "nowhere"), radio(wire.Update, app.Radio(s.Rand))),
	)
	s.pauseForClients()
	s.undo()
}

// undo revokes the coordinator, keeping nothing.
func (s *attempt) undo() {
	s.admin("POST /v1/revocations", map[string]any{"key": s.coordinator.id.String(), "keep_none": true}, nil, []*wire.Op{s.coordinator.last})
}

// theft steals a coordinator, has it revoked, and goes on writing as if it had not heard.
func (s *attempt) theft() {
	thief := s.coordinator
	key := s.newKey()
	kept := []*wire.Op{s.report(thief), s.report(s.volunteer)}
	enrolment := s.grant(thief, key.ID(), "volunteer", s.org)
	puppet := &member{key: key, id: key.ID(), grant: wire.Ref{Op: enrolment.ID()}}
	stolen := []*wire.Op{
		enrolment, s.report(puppet),
		s.rows(thief, s.arrivals(100_000), s.shelter(wire.Update, set(app.Name, "stolen")), s.shelter(wire.Delete)),
		s.revoke(thief, s.volunteer.grant),
	}
	s.sendValid(kept...)
	s.sendValid(stolen...)
	s.pauseForClients()
	backdated := s.draft(thief, wire.Rows, s.arrivals(200_000))
	backdated.Time = 1
	stolen = append(stolen, s.sign(thief, backdated))
	request := map[string]any{"key": thief.id.String(), "keep_through": kept[0].ID().String()}
	revocation := s.admin("POST /v1/revocations", request, kept, stolen)
	s.sendValid(backdated, s.merge(s.accomplice, backdated))
	if s.Rand.IntN(2) == 0 {
		s.pauseForClients()
		s.admin("DELETE /v1/revocations/"+revocation.String(), nil, stolen, kept[1:])
	}
}

// citeOldPolicy writes what only the first policy allows, in a past of its own, before and after that is tightened.
func (s *attempt) citeOldPolicy() {
	key := s.newKey()
	enrolment := s.byFounders(&wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: key.ID(), Role: "volunteer", Scope: s.org}}})
	m := &member{key: key, id: key.ID(), grant: wire.Ref{Op: enrolment.ID()}}
	loose := func() *wire.Op { return s.rows(m, s.arrivals(app.TightLimit+1)) }
	seen := loose()
	unseen := loose()
	late := loose()
	s.sendValid(enrolment, seen, unseen, s.merge(s.accomplice, unseen))
	s.pauseForClients()
	s.sendValid(s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Tightening}, seen.ID()))
	s.sendValid(late, s.merge(s.accomplice, late))
}

// spareUnseenWrites has a tighter policy spare one write itself, and one by a schema change in its past. It bars a third.
func (s *attempt) spareUnseenWrites() {
	key := s.newKey()
	enrolment := s.byFounders(&wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: key.ID(), Role: "volunteer", Scope: s.org}}})
	m := &member{key: key, id: key.ID(), grant: wire.Ref{Op: enrolment.ID()}}
	var writes []*wire.Op
	for range 3 {
		writes = append(writes, s.rows(m, s.arrivals(app.TightLimit+1)))
	}
	ahead := s.byFounders(&wire.Op{Kind: wire.Schema, Text: "-- spares", Spares: []wire.ID{writes[0].ID()}})
	tightening := s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Tightening, Spares: []wire.ID{writes[1].ID()}}, ahead.ID())
	batches := [][]*wire.Op{slices.Concat([]*wire.Op{enrolment}, writes, []*wire.Op{s.merge(s.accomplice, writes[2])}), {ahead, tightening}}
	first := s.Rand.IntN(2)
	s.sendValid(batches[first]...)
	s.pauseForClients()
	s.sendValid(batches[1-first]...)
}

// pauseForClients gives clients time to read, and to write over what they see.
func (s *attempt) pauseForClients() {
	s.wait(time.Duration(s.Rand.IntN(200))*time.Millisecond, func() bool { return false })
}

// branches forks the volunteer's chain at its start.
func (s *attempt) branches(n int) (ops []*wire.Op) {
	for range n {
		s.volunteer.last = nil
		if s.volunteer.partition != "" {
			ops = append(ops, s.entry(s.volunteer))
			continue
		}
		ops = append(ops, s.rows(s.volunteer, s.arrivals(1), s.shelter(wire.Update, set(app.Note, s.newKey().ID().String()))))
	}
	return ops
}

func (s *attempt) equivocate() {
	if s.by == Ancestors {
		s.by = Named // No valid operation can have them all as its parents.
	}
	s.forked = true
	flood := s.declare(s.branches(100)...)
	if s.Other != nil {
		if target, ok := s.Other(); ok {
			elsewhere := *s
			elsewhere.target = target
			elsewhere.link = nil
			elsewhere.by = Pushed
			defer elsewhere.hangUp()
			elsewhere.send(flood[50:]...)
		}
	}
	s.sendAmongValid(flood[:50]...)
}
