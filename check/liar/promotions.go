package liar

import (
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// promotions are the histories in which a policy barrier judges a write by grants that it does not use.
var promotions = []Attack{
	{"a policy meets the writes of promoted volunteers", (*attempt).promoteAroundAPolicy},
	{"two policies together meet the writes of promoted volunteers", (*attempt).promoteAroundTwoDrops},
}

// A promotionHistory has volunteers who each write once, and then get a second grant.
type promotionHistory struct {
	*attempt
	scope  string    // of their first grants
	amount int64     // what each adds
	past   []wire.ID // of each write, beside its grant
	writes []*wire.Op
}

// volunteer enrols one, and has it write. A merge keeps the write in the history, whatever its verdict.
func (h *promotionHistory) volunteer() *member {
	m, enrolment := h.newMember("volunteer", h.scope)
	op := h.draft(m, wire.Rows, h.arrivals(h.amount))
	op.Parents = slices.Clone(h.past)
	h.writes = append(h.writes, enrolment, h.sign(m, op), h.merge(h.accomplice, op))
	return m
}

// newMember has the founders grant a role to a new key, in a past of its own.
func (s *attempt) newMember(role, scope string) (*member, *wire.Op) {
	key := s.newKey()
	m := &member{key: key, id: key.ID()}
	enrolment := s.promote(m, role, scope)
	m.grant.Op = enrolment.ID()
	return m, enrolment
}

// promote has the founders make a grant to m, having seen some operations.
func (s *attempt) promote(m *member, role, scope string, seen ...wire.ID) *wire.Op {
	return s.byFounders(&wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: m.id, Role: role, Scope: scope}}}, seen...)
}

// takeBack has the founders revoke the one grant that an operation made.
func (s *attempt) takeBack(grant *wire.Op, cut ...wire.ID) *wire.Op {
	return s.byFounders(&wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{{Op: grant.ID()}}, Cut: cut})
}

// sendInAnyOrder sends batches of valid operations, of which none has a parent in another.
func (s *attempt) sendInAnyOrder(batches ...[]*wire.Op) {
	for _, i := range s.Rand.Perm(len(batches)) {
		s.sendValid(batches[i]...)
		s.pauseForClients()
	}
}

// promoteAroundAPolicy has volunteers write what, after app.Tightening, only a coordinator may.
func (s *attempt) promoteAroundAPolicy() {
	h := &promotionHistory{attempt: s, scope: s.org, amount: app.TightLimit + 1}
	seen := s.promote(h.volunteer(), "coordinator", s.org)
	tightening := s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Tightening}, seen.ID())
	tooLate := s.promote(h.volunteer(), "coordinator", s.org, tightening.ID())

	leaver := h.volunteer()
	lead, appointment := s.newMember("lead", s.org)
	revoked := s.promote(h.volunteer(), "coordinator", s.org)
	reinstated := s.promote(h.volunteer(), "coordinator", s.org)
	retired := s.promote(leaver, "coordinator", s.org)
	concurrent := []*wire.Op{
		revoked, reinstated, retired, appointment,
		s.grant(lead, h.volunteer().id, "coordinator", s.org),
		s.promote(h.volunteer(), "lead", "*"),
		s.promote(h.volunteer(), "coordinator", app.Org(s.Index+1)),
		s.promote(h.volunteer(), "warden", s.org),
	}
	if s.World.Partitioned {
		// A grant that is made in a group does not work in the root, where the shelters are.
		inGroup := &wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: h.volunteer().id, Role: "coordinator", Scope: s.org}}}
		inGroup.Partition = s.org
		concurrent = append(concurrent, s.byFounders(inGroup))
	}
	s.sendInAnyOrder(h.writes, []*wire.Op{seen, tightening, tooLate}, concurrent)

	mistake := s.takeBack(reinstated)
	s.sendValid(mistake, s.takeBack(revoked), s.takeBack(retired, leaver.last.ID()), s.takeBack(appointment))
	s.pauseForClients()
	s.sendValid(s.byFounders(&wire.Op{Kind: wire.Withdrawal, Withdraws: mistake.ID()}))
}

// promoteAroundTwoDrops has volunteers write what either of two policies allows. Founders who are apart each drop one.
// A promotion that has seen both drops counts only once some other barrier is concurrent with it and with the write.
func (s *attempt) promoteAroundTwoDrops() {
	scope := app.PolicyScope + s.newKey().ID().String()[:8]
	change := func(verb string, policy int, seen ...wire.ID) *wire.Op {
		rule := app.Rule{Verb: verb, Scope: scope, Policy: policy, Low: 1, High: 9}
		return s.byFounders(&wire.Op{Kind: wire.Schema, Text: rule.String()}, seen...)
	}
	first := change(app.Create, 0)
	second := change(app.Create, 1, first.ID())
	s.sendValid(first, second)

	h := &promotionHistory{attempt: s, scope: scope, amount: 1, past: []wire.ID{second.ID()}}
	one, other := change(app.Drop, 0, second.ID()), change(app.Drop, 1, second.ID())
	drops := []*wire.Op{
		one, other,
		s.promote(h.volunteer(), "volunteer", s.org, one.ID()),
		s.promote(h.volunteer(), "coordinator", s.org, one.ID(), other.ID()),
		s.promote(h.volunteer(), "observer", s.org),
	}
	s.sendInAnyOrder(h.writes, drops)
	s.sendValid(s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Tightening}))
}
