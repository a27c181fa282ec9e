package liar

import (
	"bytes"
	"slices"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// AttacksOn lists the attacks that fit a database.
func AttacksOn(world *app.World) []Attack {
	if world.Partitioned {
		return slices.Concat(attacks, groups, withholding, reuses, []Attack{sparing}, promotions, lives)
	}
	return slices.Concat(attacks, withholding, reuses, []Attack{sparing}, promotions, lives)
}

// groups are the attacks on a partitioned database.
var groups = concerning(record.Groups, []Attack{
	invalid("a parent in a group, of an operation in the root", func(s *attempt) *wire.Op {
		entry := s.entry(s.inGroup(s.coordinator))
		s.sendValid(entry)
		return s.merge(s.volunteer, entry)
	}),
	invalid("a prev in another partition", func(s *attempt) *wire.Op {
		s.sendValid(s.report(s.volunteer))
		m := s.inGroup(s.volunteer)
		m.last = s.volunteer.last
		return s.entry(m)
	}),
	invalid("a row of the root, written in a group", func(s *attempt) *wire.Op { return s.report(s.inGroup(s.volunteer)) }),
	altered("a row of a group, written in the root", func(s *attempt, op *wire.Op) { op.Changes[0] = app.Entry(s.org, "liar", "in the root") }),
	invalid("the founders write one group's row in another", func(s *attempt) *wire.Op {
		op := &wire.Op{Kind: wire.Rows, Changes: []wire.Change{app.Entry(app.Org(s.Index+1), "liar", "misplaced")}}
		op.Partition = s.org
		return s.byFounders(op)
	}),
	invalid("a grant of a group, used in the root", func(s *attempt) *wire.Op {
		m := s.enrolUnder(s.inGroup(s.coordinator), "volunteer")
		m.partition = ""
		return s.report(m)
	}),
	invalid("the founders grant a wider scope in a group", func(s *attempt) *wire.Op {
		op := &wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: s.newKey().ID(), Role: "volunteer", Scope: "*"}}}
		op.Partition = s.org
		return s.byFounders(op)
	}),
	invalid("a grant of the root, revoked in a group", func(s *attempt) *wire.Op { return s.revoke(s.inGroup(s.coordinator), s.volunteer.grant) }),
	invalid("a role with no allowance in the root spends there", func(s *attempt) *wire.Op { return s.merge(s.enrolUnder(s.coordinator, "trainee")) }),
	invalid("a mark of another key's operation", func(s *attempt) *wire.Op {
		return s.revokeWithMarks(s.volunteer, s.entry(s.inGroup(s.accomplice)))
	}),
	{"valid, and not for this replica: an operation of another group", func(s *attempt) {
		if s.by == Ancestors {
			s.by = Named // No operation can have parents in two groups.
		}
		op := &wire.Op{Kind: wire.Rows, Changes: []wire.Change{app.Entry(app.Org(s.Index+1), "liar", "not yours")}}
		op.Partition = app.Org(s.Index + 1)
		s.byFounders(op)
		if s.by == File {
			// An import keeps every group, so that a backup gives back all that it holds.
			s.Record.Add(record.Event{Kind: record.Foreign, Op: record.Short(op.ID().String())})
			s.World.Foreign.Store(op.ID().String(), true)
			s.sendValid(op)
		} else {
			s.send(s.declare(op)...)
		}
		s.pauseForClients()
		s.hangUp()
		s.sendValid(s.report(s.accomplice))
	}},
	{"a false grant in another group, to have the replica take that group", func(s *attempt) {
		s.by = Named
		other := app.Org(s.Index + 1)
		forger := s.inGroup(s.coordinator)
		forger.partition = other
		grant := s.grant(forger, s.target.Key, "volunteer", other)
		s.condemn(pack(grant))
		op := &wire.Op{Kind: wire.Rows, Changes: []wire.Change{app.Entry(other, "liar", "not yours")}}
		op.Partition = other
		s.connect()
		if s.err == nil {
			s.link.locked(func() { s.link.send(wire.Buffer{tagGranted}.Count(1).Bytes(grant.Bytes())) })
		}
		s.send(s.declare(s.byFounders(op))...)
		s.pauseForClients()
		s.hangUp()
		s.sendValid(s.report(s.accomplice))
	}},
	{"a theft in a group, revoked from the root", func(s *attempt) {
		thief := s.inGroup(s.volunteer)
		kept, stolen := s.entry(thief), s.entry(thief)
		s.sendValid(kept, stolen)
		s.pauseForClients()
		request := map[string]any{"key": thief.id.String(), "keep_through": kept.ID().String()}
		s.admin("POST /v1/revocations", request, []*wire.Op{kept}, []*wire.Op{stolen})
	}},
	{"a revocation arrives before the operation that it marks", func(s *attempt) {
		s.forked = true
		thief := s.inGroup(s.volunteer)
		trunk := s.entry(thief)
		twin := *thief
		marked, otherBranch := s.entry(thief), s.entry(&twin)
		s.sendValid(s.revokeWithMarks(s.volunteer, marked))
		s.sendValid(trunk, otherBranch) // These are live until the mark comes.
		s.pauseForClients()
		s.sendValid(marked)
	}},
	{"a fifth branch in a group suspends the key only there", func(s *attempt) {
		inRoot := s.volunteer
		s.volunteer = s.inGroup(inRoot)
		s.suspendVolunteer()
		s.sendValid(s.report(inRoot))
	}},
	{"a member of another group asks to read this one", (*attempt).readAnotherGroup},
})

// entry is a valid operation of a volunteer's, in its group.
func (s *attempt) entry(m *member) *wire.Op {
	return s.rows(m, app.Entry(s.org, "liar", s.newKey().ID().String()))
}

// revokeWithMarks has the coordinator revoke a grant of the root, and keep one operation in a group.
func (s *attempt) revokeWithMarks(m *member, kept *wire.Op) *wire.Op {
	op := s.draft(s.coordinator, wire.Revocation)
	op.Revokes = []wire.Ref{m.grant}
	op.Marks = []wire.Mark{{Partition: kept.Partition, Author: kept.Author, Seq: kept.Seq, ID: kept.ID()}}
	return s.sign(s.coordinator, op)
}

// readAnotherGroup follows everything under a key of the other group, reads to the end of the list, and asks for an operation of this group by its id.
func (s *attempt) readAnotherGroup() {
	key := s.newKey()
	secret := s.entry(s.inGroup(s.volunteer))
	s.sendValid(s.byFounders(&wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: key.ID(), Role: "observer", Scope: app.Org(s.Index + 1)}}}))
	s.sendValid(secret)
	s.hangUp()
	if s.err != nil {
		return
	}
	// Both the replica's own chain in its group and the secret's must go unnamed.
	own := wire.Header{Author: s.target.Key, Partition: s.org}
	reader := &curiousReader{secrets: []wire.Name{secret.Name(), own.Name()}}
	s.link, s.err = dial(s.ctx, key, s.World, s.target, reader)
	if s.err != nil {
		return
	}
	l := s.link
	s.wait(s.patience, func() bool { return l.count(tagLevel) > 0 || l.hungUp() })
	l.send(wantAncestors([]wire.ID{secret.ID()}), wire.Buffer{tagLocate, 0})
	s.wait(s.patience, func() bool { return l.count(tagAncestors, tagCheckpoints) > 1 || l.hungUp() })
	l.locked(func() {
		told := reader.sawSecret || l.received.ancestors[secret.ID()]
		s.Record.Add(record.Event{Kind: record.Stranger, Name: s.event.Name, Promise: s.event.Promise, Heard: told})
	})
}

// A curiousReader lets the replica list all that it will, and looks at every name in every message.
type curiousReader struct {
	promptSender
	secrets   []wire.Name
	sawSecret bool
	announced uint64
}

func (r *curiousReader) react(l *link, tag byte, fields wire.Reader) {
	r.promptSender.react(l, tag, fields)
	names := fields
	walk(&names, layoutOf(tag), func(name ShortName) {
		isSecret := func(secret wire.Name) bool { return bytes.HasPrefix(secret.Tag[:], name.Prefix) }
		r.sawSecret = r.sawSecret || slices.ContainsFunc(r.secrets, isSecret)
	})
	if tag == tagEntries {
		fields.Uint() // the backlog
		r.announced += fields.Uint()
		l.send(wire.Buffer{tagCredit}.Uint(r.announced).Uint(r.announced).Uint(largestWindow).Uint(0).Uint(everyPush).Uint(0))
	}
}
