package liar

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/wire"
)

// attacks lists most of those that fit any database.
var attacks = slices.Concat(
	forbidden, unfit, unauthorised, misplaced, malformed, falseProofs, signatures, copies, histories, suspensions, allowances, wrongMessages, readers)

// invalid sends one operation that must be refused.
func invalid(name string, build func(*attempt) *wire.Op) Attack {
	return Attack{name, func(s *attempt) { s.sendInvalid(pack(build(s))) }}
}

// altered sends a volunteer's report, which edit makes invalid before it is signed.
func altered(name string, edit func(*attempt, *wire.Op)) Attack {
	return invalid(name, func(s *attempt) *wire.Op {
		op := s.report(s.volunteer)
		edit(s, op)
		return s.World.Sign(op, s.volunteer.key)
	})
}

// updating sends a coordinator's update of a shelter, which must be refused.
func updating(name string, sets ...wire.Set) Attack {
	return invalid(name, func(s *attempt) *wire.Op { return s.rows(s.coordinator, s.shelter(wire.Update, sets...)) })
}

var forbidden = []Attack{
	invalid("an observer writes", func(s *attempt) *wire.Op { return s.report(s.observer) }),
	invalid("a volunteer deletes", func(s *attempt) *wire.Op { return s.rows(s.volunteer, s.shelter(wire.Delete)) }),
	invalid("a volunteer exceeds a policy's limit", func(s *attempt) *wire.Op { return s.rows(s.volunteer, s.arrivals(501)) }),
	invalid("a volunteer sets a column beyond its policy", func(s *attempt) *wire.Op {
		return s.rows(s.volunteer, s.shelter(wire.Update, set(app.Name, "mine"), set(app.Note, "allowed")))
	}),
	invalid("a volunteer answers for another", func(s *attempt) *wire.Op {
		key := []wire.Value{s.org, "t0", s.accomplice.id.String()}
		return s.rows(s.inGroup(s.volunteer), wire.Change{Table: app.Assignments, Verb: wire.Update, Key: key, Sets: []wire.Set{set(3, "done")}})
	}),
	invalid("one forbidden change among allowed ones", func(s *attempt) *wire.Op {
		return s.rows(s.volunteer, s.arrivals(1), s.arrivals(2), s.shelter(wire.Delete), s.arrivals(3))
	}),
	altered("a write to another group's row", func(s *attempt, op *wire.Op) { op.Changes[0].Key[0] = app.Org(s.Index + 1) }),
	altered("a write to a group whose name differs in case", func(s *attempt, op *wire.Op) { op.Changes[0].Key[0] = strings.ToUpper(s.org) }),
}

var unfit = []Attack{
	updating("a broken CHECK", set(app.Beds, int64(1)), set(app.Reserved, int64(2))),
	updating("half of a cell", set(app.Beds, int64(0))),
	updating("NULL in a NOT NULL column", set(app.Name, nil)),
	updating("TEXT in a REAL column", set(app.Lat, "north")),
	updating("an INTEGER in a REAL column", set(app.Lat, int64(1))),
	updating("a key column set", set(1, "moved")),
	updating("a column that does not exist", set(1000, "extra")),
	updating("an addition to what is no counter", wire.Set{Column: app.Beds, Add: true, Value: int64(9)}, set(app.Reserved, int64(0))),
	invalid("an insert that omits columns", func(s *attempt) *wire.Op { return s.rows(s.coordinator, s.shelter(wire.Insert, set(app.Name, "bare"))) }),
	altered("a table that does not exist", func(_ *attempt, op *wire.Op) { op.Changes[0].Table = uint64(len(app.Tables)) }),
	altered("a short key", func(_ *attempt, op *wire.Op) { op.Changes[0].Key = op.Changes[0].Key[:1] }),
	altered("NULL in a key", func(_ *attempt, op *wire.Op) { op.Changes[0].Key[1] = nil }),
}

var unauthorised = []Attack{
	altered("another key's grant", func(s *attempt, op *wire.Op) { op.Uses[0] = s.coordinator.grant }),
	altered("a grant that does not exist", func(_ *attempt, op *wire.Op) { op.Uses[0].Place = 99 }),
	altered("no grant", func(_ *attempt, op *wire.Op) { op.Uses = nil }),
	invalid("the founders' grant, unsigned by them", func(s *attempt) *wire.Op { return s.asFounders() }),
	invalid("one founder of the two that it takes", func(s *attempt) *wire.Op { return s.asFounders(s.World.Founders[0]) }),
	invalid("one founder signing twice", func(s *attempt) *wire.Op { return s.asFounders(s.World.Founders[1], s.World.Founders[1]) }),
	invalid("a co-signer who is no founder", func(s *attempt) *wire.Op { return s.asFounders(s.World.Founders[2], s.accomplice.key) }),
	invalid("a grant of one's own rank", func(s *attempt) *wire.Op { return s.grant(s.coordinator, s.accomplice.id, "coordinator", s.org) }),
	invalid("a grant of a wider scope", func(s *attempt) *wire.Op { return s.grant(s.coordinator, s.accomplice.id, "volunteer", "*") }),
	invalid("a grant of an unknown role", func(s *attempt) *wire.Op { return s.grant(s.coordinator, s.accomplice.id, "admiral", s.org) }),
	invalid("a grant to a key of small order", func(s *attempt) *wire.Op { return s.grant(s.coordinator, order8, "volunteer", s.org) }),
	invalid("revoking an equal", func(s *attempt) *wire.Op { return s.revoke(s.volunteer, s.accomplice.grant) }),
	invalid("revoking a superior", func(s *attempt) *wire.Op {
		return s.revoke(s.coordinator, wire.Ref{Op: s.World.Founding[1].ID(), Place: uint64(s.Index)})
	}),
	invalid("revoking the founders", func(s *attempt) *wire.Op { return s.revoke(s.coordinator, wire.Ref{Op: s.World.DB}) }),
	invalid("a cut through another key's operation", func(s *attempt) *wire.Op { return s.revoke(s.coordinator, s.volunteer.grant, s.World.DB) }),
	invalid("a schema change by a member", func(s *attempt) *wire.Op {
		op := s.draft(s.coordinator, wire.Schema)
		op.Text = "DROP POLICY manage ON tasks"
		return s.sign(s.coordinator, op)
	}),
	invalid("a write that descends from the policy that forbids it", func(s *attempt) *wire.Op {
		barrier := s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Tightening})
		s.sendValid(barrier)
		op := s.draft(s.volunteer, wire.Rows, s.arrivals(app.TightLimit+1))
		op.Parents = []wire.ID{barrier.ID()}
		return s.sign(s.volunteer, op)
	}),
	invalid("withdrawing one's own revocation", func(s *attempt) *wire.Op {
		op := s.draft(s.volunteer, wire.Withdrawal)
		op.Withdraws = s.revoke(s.coordinator, s.volunteer.grant).ID()
		s.sendValid(s.coordinator.last)
		return s.sign(s.volunteer, op)
	}),
}

// byFounders is an operation of the founders' that has seen nothing but parents.
func (s *attempt) byFounders(op *wire.Op, parents ...wire.ID) *wire.Op {
	op.Parents = parents
	return s.World.ByFounders(op, s.newKey())
}

// asFounders is a write under the founders' grant.
func (s *attempt) asFounders(cosigners ...wire.Key) *wire.Op {
	op := s.draft(&member{grant: wire.Ref{Op: s.World.DB}}, wire.Rows, s.arrivals(1000))
	s.World.Link(op)
	return s.World.Sign(op, s.volunteer.key, cosigners...)
}

func (s *attempt) merge(m *member, parents ...*wire.Op) *wire.Op {
	op := s.draft(m, wire.Merge)
	for _, parent := range parents {
		op.Parents = append(op.Parents, parent.ID())
	}
	return s.sign(m, op)
}

// replayed sends an operation that was shown, changed by edit, with its old signature.
func replayed(name string, edit func(*attempt, *wire.Op)) Attack {
	return invalid(name, func(s *attempt) *wire.Op {
		s.sendValid(s.report(s.volunteer))
		op := *s.volunteer.last
		edit(s, &op)
		s.World.Link(&op)
		return &op
	})
}

var misplaced = []Attack{
	replayed("a replay under other parents", func(s *attempt, op *wire.Op) { op.Parents = []wire.ID{s.World.DB} }),
	replayed("a replay at the next place in the chain", func(_ *attempt, op *wire.Op) {
		op.Seq = 2
		op.Prev = op.ID()
	}),
	replayed("a replay with another amount", func(s *attempt, op *wire.Op) { op.Changes = []wire.Change{s.arrivals(-1)} }),
	replayed("a write in the replica's own name", func(s *attempt, op *wire.Op) {
		op.Author = s.target.Key
		op.Uses = []wire.Ref{{Op: s.World.Founding[1].ID(), Place: uint64(s.Index)}}
	}),
	altered("a depth that is too great", func(_ *attempt, op *wire.Op) { op.Depth++ }),
	altered("a depth that is too small", func(_ *attempt, op *wire.Op) { op.Depth-- }),
	altered("a catalog that nobody has", func(s *attempt, op *wire.Op) { op.Catalog = s.newKey().ID() }),
	altered("a catalog from before a schema change in its past", func(s *attempt, op *wire.Op) {
		change, catalog := s.byFounders(&wire.Op{Kind: wire.Schema, Text: app.Tightening}), op.Catalog
		s.sendValid(change)
		op.Parents = append(op.Parents, change.ID())
		s.World.Link(op)
		op.Catalog = catalog
	}),
	altered("a group, in a database that has none", func(s *attempt, op *wire.Op) { op.Partition = s.org }),
	invalid("an insert that ends writes as deep as itself", func(s *attempt) *wire.Op {
		op := s.rows(s.coordinator, s.shelter(wire.Delete))
		op.Changes[0] = s.replacement(uint32(op.Depth))
		return s.sign(s.coordinator, op)
	}),
	invalid("a reference to an insert above its depth", func(s *attempt) *wire.Op {
		m := s.inGroup(s.coordinator)
		op := s.rows(m, s.task(app.Shelter(s.Rand)))
		op.Changes[0].References = [][]wire.Dot{{{Depth: uint32(op.Depth) + 1}}}
		return s.sign(m, op)
	}),
	altered("another database's id", func(s *attempt, op *wire.Op) { op.DB = app.NewWorld(s.World.Seed+1, 1, false).DB }),
	{"another database's history", func(s *attempt) {
		other := app.NewWorld(s.World.Seed+1, 1, false)
		s.sendInvalid(pack(other.Founding[0]), pack(other.Founding[1]))
	}},
	altered("a parent that never comes", func(s *attempt, op *wire.Op) {
		op.Parents = append(op.Parents, s.newKey().ID())
		s.World.Link(op)
	}),
	altered("a prev by another author", func(s *attempt, op *wire.Op) {
		s.sendValid(s.report(s.coordinator))
		op.Seq = 2
		op.Prev = s.coordinator.last.ID()
		s.World.Link(op)
	}),
	invalid("a gap in the chain", func(s *attempt) *wire.Op {
		s.sendValid(s.report(s.volunteer))
		op := s.draft(s.volunteer, wire.Merge)
		op.Seq++
		return s.sign(s.volunteer, op)
	}),
}

// nonCanonical sends a report in bytes that are well signed, and not its one encoding.
func nonCanonical(name string, edit func(op *wire.Op, parts *wire.Parts)) Attack {
	return Attack{name, func(s *attempt) {
		op := s.sign(s.volunteer, s.draft(s.volunteer, wire.Rows, s.arrivals(1))) // It names no lives, so its change has no extra fields.
		parts := op.Parts()
		edit(op, &parts)
		id := parts.ID()
		op.Signature = s.volunteer.key.Sign(id)
		s.World.History.Add(id, op)
		s.sendInvalid(payload{op: op, id: id, bytes: parts.Sealed(op.Seal()), rest: slices.Concat(parts.Unsealed, op.Seal())})
	}}
}

// pad lengthens the one-byte uint at i.
func pad(b []byte, i int) []byte { return slices.Replace(b, i, i+1, b[i]|0x80, 0) }

var malformed = []Attack{
	nonCanonical("a padded seq", func(_ *wire.Op, p *wire.Parts) { p.Header = pad(p.Header, 1+32+1+32) }),
	nonCanonical("a padded table", func(op *wire.Op, p *wire.Parts) {
		p.Unsealed = pad(p.Unsealed, bytes.Index(p.Unsealed, []byte(op.Changes[0].Key[0].(string)))-4)
	}),
	nonCanonical("a byte after the body", func(_ *wire.Op, p *wire.Parts) { p.Unsealed = append(p.Unsealed, 0) }),
	nonCanonical("a change whose extra fields are all empty", func(op *wire.Op, p *wire.Parts) {
		header := bytes.Index(p.Unsealed, []byte(op.Changes[0].Key[0].(string))) - 4
		p.Unsealed[header] |= 4
		p.Unsealed = slices.Insert(p.Unsealed, header+2, 0, 0)
	}),
	altered("version 1", func(_ *attempt, op *wire.Op) { op.Version = 1 }),
	altered("version 2", func(_ *attempt, op *wire.Op) { op.Version = 2 }),
	altered("version 3", func(_ *attempt, op *wire.Op) { op.Version = 3 }),
	altered("version 5", func(_ *attempt, op *wire.Op) { op.Version = 5 }),
	altered("an unknown kind", func(_ *attempt, op *wire.Op) { op.Kind = 8 }),
	altered("a prev at the start of a chain", func(_ *attempt, op *wire.Op) { op.Prev = op.Parents[0] }),
	altered("an update with an entry", func(_ *attempt, op *wire.Op) { op.Changes[0].Entry = wire.Again }),
	altered("references that end in an empty one", func(_ *attempt, op *wire.Op) { op.Changes[0].References = [][]wire.Dot{{{Depth: 1}}, {}} }),
	invalid("a delete with a cause", func(s *attempt) *wire.Op {
		change := s.shelter(wire.Delete)
		change.Entry, change.Ends = wire.Again, []wire.Dot{{Depth: 1}}
		change.Cause = [][]wire.Term{{{Op: s.World.DB}}}
		return s.rows(s.coordinator, change)
	}),
	altered("a time of 2^63", func(_ *attempt, op *wire.Op) { op.Time = 1 << 63 }),
	altered("a lift beyond the greatest time", func(_ *attempt, op *wire.Op) { op.Changes[0].Lift = math.MaxInt64 }),
	altered("a parent twice", func(_ *attempt, op *wire.Op) { op.Parents = append(op.Parents, op.Parents[0]) }),
	altered("a grant used twice", func(_ *attempt, op *wire.Op) { op.Uses = append(op.Uses, op.Uses[0]) }),
	altered("parents out of order", func(s *attempt, op *wire.Op) {
		op.Parents = append(op.Parents, s.World.DB)
		s.World.Link(op)
		slices.Reverse(op.Parents)
	}),
	altered("a transaction of 10,001 changes", func(_ *attempt, op *wire.Op) { op.Changes = slices.Repeat(op.Changes, 10_001) }),
	updating("columns out of order", set(app.Note, "b"), set(app.Name, "a")),
	updating("negative zero", set(app.Lat, math.Copysign(0, -1))),
	updating("not a number", set(app.Lat, math.NaN())),
	updating("text that is not UTF-8", set(app.Note, "\xc0\xaf")),
	updating("text with a NUL", set(app.Note, "a\x00b")),
	updating("64 hex digits left unpacked", set(app.Note, wire.Raw(append(wire.Buffer{}.Uint(8*64+3), strings.Repeat("a", 64)...)))),
	updating("a text that is too long", set(app.Note, strings.Repeat("x", 512<<10+1))),
}

// falseProof sends a proof that would suspend the volunteer's grant, if it were valid.
func falseProof(name string, evidence func(*attempt) []*wire.Op) Attack {
	return invalid(name, func(s *attempt) *wire.Op { return s.proof(s.volunteer, evidence(s)) })
}

// proof is the proof against a member's grant.
func (s *attempt) proof(m *member, evidence []*wire.Op) *wire.Op {
	proof := wire.NewProof(s.World.DB, m.partition, m.grant, evidence)
	s.World.Link(proof)
	s.World.History.Add(proof.ID(), proof)
	return proof
}

// forgedBranches is five branches of the volunteer's key, each changed by edit and then signed.
func (s *attempt) forgedBranches(signer wire.Key, edit func(*wire.Op)) []*wire.Op {
	branches := s.branches(5)
	for _, op := range branches {
		edit(op)
		op.Author = signer.ID()
		op.Signature = signer.Sign(op.ID())
	}
	return branches
}

var falseProofs = []Attack{
	falseProof("a proof with four headers", func(s *attempt) []*wire.Op { return s.branches(4) }),
	falseProof("a proof with five headers on four branches", func(s *attempt) []*wire.Op { return append(s.branches(4), s.report(s.volunteer)) }),
	falseProof("a proof with one header twice", func(s *attempt) []*wire.Op { return append(s.branches(4), s.volunteer.last) }),
	falseProof("a proof with a bad signature", func(s *attempt) []*wire.Op {
		branches := s.branches(5)
		branches[s.Rand.IntN(5)].Signature[40]++
		return branches
	}),
	falseProof("a proof from another key's branches", func(s *attempt) []*wire.Op { return s.forgedBranches(s.accomplice.key, func(*wire.Op) {}) }),
	falseProof("a proof from another database", func(s *attempt) []*wire.Op {
		return s.forgedBranches(s.volunteer.key, func(op *wire.Op) { op.DB[0]++ })
	}),
	falseProof("a proof from another partition", func(s *attempt) []*wire.Op {
		return s.forgedBranches(s.volunteer.key, func(op *wire.Op) { op.Partition = s.org })
	}),
	invalid("a proof against the founders' grant", func(s *attempt) *wire.Op {
		return s.proof(&member{grant: wire.Ref{Op: s.World.DB}}, s.forgedBranches(s.World.Founders[2], func(*wire.Op) {}))
	}),
}

// oddPoint sends a valid report whose signature has a point R of small order.
func oddPoint(name string, r wire.ID) Attack {
	return Attack{name, func(s *attempt) {
		op := s.report(s.volunteer)
		op.Signature = signWith(s.volunteer, op.ID(), zero, r[:])
		s.sendValid(s.report(s.accomplice), op, s.report(s.accomplice))
	}}
}

var signatures = []Attack{
	oddPoint("valid: R has order 8", order8),
	oddPoint("valid: R is the identity, unreduced", identityUnreduced),
	oddPoint("valid: R is the identity, with x = -0", identityNegativeX),
	{"valid: R has a component of order 8", func(s *attempt) {
		op := s.report(s.volunteer)
		nonce := scalar(op.Signature[:])
		r := withTorsion(wire.ID(base(nonce).Bytes()))
		op.Signature = signWith(s.volunteer, op.ID(), nonce, r[:])
		s.sendValid(op)
	}},
	{"valid: the key has a component of order 8", func(s *attempt) { s.sendValid(s.report(s.torsion), s.report(s.torsion), s.report(s.torsion)) }},
	invalid("S is not reduced", func(s *attempt) *wire.Op { return shifted(s.report(s.volunteer), orderOfBase) }),
	{"two errors that cancel in a batch", func(s *attempt) {
		s.sendInvalid(pack(shifted(s.report(s.volunteer), big.NewInt(1))), pack(shifted(s.report(s.coordinator), big.NewInt(-1))))
	}},
	invalid("R is not on the curve", func(s *attempt) *wire.Op {
		op := s.report(s.volunteer)
		op.Signature = signWith(s.volunteer, op.ID(), zero, offTheCurve[:])
		return op
	}),
	invalid("an author of small order", func(s *attempt) *wire.Op {
		op := s.asFounders()
		op.Author, op.Signature = order8, [64]byte{1} // good for any message, but for the rule on keys
		for _, founder := range s.World.Founders {
			op.CoSignatures = append(op.CoSignatures, wire.CoSignature{Key: founder.ID(), Signature: founder.Sign(op.ID())})
		}
		slices.SortFunc(op.CoSignatures, func(a, b wire.CoSignature) int { return wire.Compare(a.Key, b.Key) })
		return op
	}),
}

// shadowed sends a spoilt copy of a valid operation, and then the operation.
func shadowed(name string, build func(*attempt) *wire.Op, spoil func(*attempt, *wire.Op)) Attack {
	return Attack{name, func(s *attempt) {
		op := build(s)
		spoilt := *op
		spoil(s, &spoilt)
		s.declare(op)
		s.sendAmongValid(pack(&spoilt))
		s.sendValid(op)
	}}
}

func volunteerWrite(s *attempt) *wire.Op { return s.report(s.volunteer) }
func foundersWrite(s *attempt) *wire.Op  { return s.asFounders(s.World.Founders[:2]...) }

var copies = []Attack{
	shadowed("a spoilt signature ahead of the good one", volunteerWrite, func(_ *attempt, op *wire.Op) { op.Signature[40]++ }),
	shadowed("an added co-signature ahead of the good copy", volunteerWrite, func(s *attempt, op *wire.Op) { s.World.Sign(op, s.volunteer.key, s.accomplice.key) }),
	shadowed("a stripped co-signature ahead of the good copy", foundersWrite, func(_ *attempt, op *wire.Op) { op.CoSignatures = op.CoSignatures[:1] }),
	shadowed("a spoilt co-signature ahead of the good one", foundersWrite, func(_ *attempt, op *wire.Op) {
		op.CoSignatures = slices.Clone(op.CoSignatures)
		op.CoSignatures[1].Signature[40]++
	}),
	{"other bytes under a good operation's id", func(s *attempt) {
		op := s.report(s.volunteer)
		impostor := s.report(s.observer)
		s.declare(op)
		p := pack(impostor)
		p.op = op
		p.id = op.ID()
		s.sendAmongValid(p)
		s.sendValid(op)
	}},
}
