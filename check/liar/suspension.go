package liar

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// suspensions fork a key up to the limit and beyond it.
var suspensions = concerning(record.Suspension, []Attack{
	{"valid: four branches, and a merge of them", func(s *attempt) {
		s.forked = true
		branches := s.branches(wire.KeyBranches)
		s.sendValid(branches...)
		s.sendValid(s.merge(s.accomplice, branches...))
	}},
	{"a fifth branch suspends the key, until a revocation says what to keep", func(s *attempt) {
		branches := s.suspendVolunteer()
		s.pauseForClients()
		request := map[string]any{"key": s.volunteer.id.String(), "keep_through": []string{branches[0].ID().String(), branches[2].ID().String()}, "cancel_unordered": true}
		s.admin("POST /v1/revocations", request, []*wire.Op{branches[0], branches[2]}, []*wire.Op{branches[1], branches[3]})
	}},
	{"a suspended key goes on writing", func(s *attempt) {
		branches := s.suspendVolunteer()
		s.volunteer.last = branches[0]
		s.sendWithoutChild(s.report(s.volunteer), s.branches(1)[0])
	}},
	{"a revoked key goes on writing", func(s *attempt) {
		s.sendValid(s.revoke(s.coordinator, s.volunteer.grant))
		s.sendWithoutChild(s.report(s.volunteer), s.report(s.volunteer))
	}},
	{"valid: a proof from somebody else, of branches that the replica never sees", func(s *attempt) {
		s.sendValid(s.report(s.volunteer))
		s.sendValid(s.proof(s.volunteer, s.branches(wire.KeyBranches+1)))
	}},
	{"a proof with false evidence ahead of the true one", func(s *attempt) {
		proof := s.proof(s.volunteer, s.branches(wire.KeyBranches+1))
		s.declare(proof)
		s.sendAmongValid(pack(s.proof(s.volunteer, s.forgedBranches(s.coordinator.key, func(*wire.Op) {}))))
		s.sendValid(proof)
	}},
	{"a colluder names five branches as its parents", func(s *attempt) {
		s.forked = true
		branches := s.branches(wire.KeyBranches + 1)
		carrier := pack(s.merge(s.coordinator, branches...))
		s.condemn(carrier)
		s.sendAmongValid(append(s.declare(branches...), carrier)...)
	}},
	{"a cut that keeps five branches", func(s *attempt) {
		s.forked = true
		branches := s.branches(wire.KeyBranches + 1)
		var cut []wire.ID
		for _, op := range branches {
			cut = append(cut, op.ID())
		}
		revocation := pack(s.revoke(s.coordinator, s.volunteer.grant, cut...))
		s.condemn(revocation)
		s.sendAmongValid(append(s.declare(branches...), revocation)...)
	}},
	{"a revoker with an allowance names sixteen branches, and then one more", (*attempt).nameBranches},
})

// nameBranches has a revoked warden enrol a helper on each of many branches, and another warden revoke those helpers.
// The last branch is one too many under rules 2, and is valid under rules 1.
func (s *attempt) nameBranches() {
	if s.by == Ancestors {
		s.by = Named // No merge can have them all as its parents.
	}
	s.forked = true
	forker, revoker := s.warden(), s.warden()
	s.admin("POST /v1/revocations", map[string]any{"key": forker.id.String(), "keep_none": true}, nil, nil)
	if s.err != nil {
		return
	}
	name := func(branches int) (ops []*wire.Op) {
		revocation := s.draft(revoker, wire.Revocation)
		for i := range branches {
			forker.last = nil
			ops = append(ops, s.grant(forker, s.newKey().ID(), "helper", s.org))
			revocation.Revokes = append(revocation.Revokes, wire.Ref{Op: ops[i].ID()})
		}
		slices.SortFunc(revocation.Revokes, func(a, b wire.Ref) int { return wire.Compare(a.Op, b.Op) })
		return append(ops, s.sign(revoker, revocation))
	}
	s.sendValid(name(wire.NamedBranches)...)
	last := name(1)
	if s.rulesOf(revoker) < 2 {
		s.sendValid(last...)
		return
	}
	s.condemn(pack(last[1]))
	s.sendAmongValid(append(s.declare(last[0]), pack(last[1]))...)
}

// warden has the replica grant that role to a new key.
func (s *attempt) warden() *member {
	key := s.newKey()
	grants := []map[string]string{{"key": key.ID().String(), "role": "warden", "scope": s.org}}
	op := s.admin("POST /v1/grants", map[string]any{"grants": grants}, nil, nil)
	s.fetch(op)
	return s.inGroup(&member{key: key, id: key.ID(), grant: wire.Ref{Op: op}})
}

// concerning makes a failure of some attacks count against one promise.
func concerning(p record.Promise, attacks []Attack) []Attack {
	for i, attack := range attacks {
		attacks[i].play = func(s *attempt) {
			s.event.Promise = p
			attack.play(s)
		}
	}
	return attacks
}

// suspendVolunteer sends four branches and then a fifth, waits for the replica to make the proof, and returns the four.
func (s *attempt) suspendVolunteer() []*wire.Op {
	s.forked = true
	branches := s.branches(wire.KeyBranches + 1)
	s.sendValid(branches[:wire.KeyBranches]...)
	s.send(s.declare(branches[wire.KeyBranches])...)
	s.awaitShown(s.proof(s.volunteer, branches))
	return branches[:wire.KeyBranches]
}

// sendWithoutChild sends operations that are valid and cancelled. With no live descendant, they must not be taken from a peer.
// From a file they must be taken, and then go no further.
func (s *attempt) sendWithoutChild(ops ...*wire.Op) {
	if s.err != nil {
		return // The replica may not know that they are cancelled.
	}
	if s.by == File {
		s.Record.Add(record.Event{Kind: record.Leftovers, Name: s.event.Name, Cancelled: record.Shorts(ops), Required: s.event.Required})
		s.sendValid(ops...)
		return
	}
	if s.by == Ancestors {
		s.by = Named
	}
	var cancelled []payload
	for _, op := range ops {
		cancelled = append(cancelled, pack(op))
	}
	s.condemn(cancelled...)
	s.sendAmongValid(cancelled...)
}

// allowances spend a grant to its last byte, and one byte more.
var allowances = concerning(record.Allowances, []Attack{
	{"valid: a trainee spends all of its allowance", func(s *attempt) { s.sendValid(s.spend(s.trainee(), app.TraineeAllowance)...) }},
	{"a trainee spends one byte too many", func(s *attempt) {
		ops := s.spend(s.trainee(), app.TraineeAllowance+1)
		s.sendValid(ops[:len(ops)-1]...)
		s.sendInvalid(pack(ops[len(ops)-1]))
	}},
	{"a top-up works, but not together with the grant that is spent", func(s *attempt) {
		m := s.trainee()
		s.sendValid(s.spend(m, app.TraineeAllowance)...)
		spent := m.grant
		topUp := s.grant(m.granter, m.id, "trainee", s.org)
		m.grant = wire.Ref{Op: topUp.ID()}
		s.sendValid(topUp, s.rows(m, app.Entry(s.org, "trainee", "topped up")))
		op := s.draft(m, wire.Rows, app.Entry(s.org, "trainee", "under both"))
		op.Uses = append(op.Uses, spent)
		slices.SortFunc(op.Uses, func(a, b wire.Ref) int { return wire.Compare(a.Op, b.Op) })
		s.sendInvalid(pack(s.sign(m, op)))
	}},
	{"a mentor hands on more than it has", func(s *attempt) {
		mentor := s.enrolUnder(s.inGroup(s.coordinator), "mentor")
		enrol := func() *wire.Op { return s.grant(mentor, s.newKey().ID(), "trainee", s.org) }
		s.sendValid(enrol(), enrol())
		s.sendInvalid(pack(enrol()))
	}},
	{"a mentor revokes more than it can pay for", func(s *attempt) {
		mentor := s.enrolUnder(s.inGroup(s.coordinator), "mentor")
		first, second := s.enrolUnder(mentor, "trainee"), s.enrolUnder(mentor, "trainee")
		s.sendValid(s.revoke(mentor, first.grant))
		s.sendInvalid(pack(s.revoke(mentor, second.grant)))
	}},
})

// inGroup is a member's chain in the replica's group, if the database has groups. Call it once for a member.
func (s *attempt) inGroup(m *member) *member {
	if !s.World.Partitioned {
		return m
	}
	return &member{key: m.key, id: m.id, grant: m.grant, partition: s.org}
}

// enrolUnder has a member grant a role to a new key, which writes in the same partition.
func (s *attempt) enrolUnder(granter *member, role string) *member {
	key := s.newKey()
	op := s.grant(granter, key.ID(), role, s.org)
	s.sendValid(op)
	return &member{key: key, id: key.ID(), grant: wire.Ref{Op: op.ID()}, partition: granter.partition, granter: granter}
}

func (s *attempt) trainee() *member { return s.enrolUnder(s.inGroup(s.coordinator), "trainee") }

// spend writes a chain that costs exactly so many bytes, with each part of the cost in it.
func (s *attempt) spend(m *member, total int) []*wire.Op {
	const hidesRows = 2000
	cost := func(op *wire.Op) int { return 200 + op.BodySize() + len(op.Parents) + 32*len(op.Changes) }
	first := s.rows(m, s.task(app.Shelter(s.Rand)), app.Entry(s.org, "trainee", "first"))
	second := s.merge(m, s.World.Founding[1])
	left := total - cost(first) - hidesRows - cost(second)

	last := s.draft(m, wire.Rows, app.Entry(s.org, "trainee", ""))
	s.World.Link(last)
	// The length of a text takes more bytes as the text grows, so this goes down from too long a one.
	for text := slices.Repeat([]byte{'x'}, left); ; text = text[1:] {
		last.Changes[0].Sets[0].Value = string(text)
		if cost(last) <= left {
			return []*wire.Op{first, second, s.sign(m, last)}
		}
	}
}
