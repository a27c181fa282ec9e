// Package liar attacks a replica through its peer port and its import, with
// operations and messages that it builds from docs/protocol/README.md, on stock
// go-libp2p. Each attack has new keys, which the replica grants, and comes with
// valid operations that are built and sent in the same way: a replica that shows
// those has understood the liar, and refused the rest on its merits.
package liar

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
	"tidewatch.example/tidewatch/check/wire"
)

// A Delivery is a way to get operations to a replica.
type Delivery string

const (
	Pushed    Delivery = "pushed"    // listed by short names, and pushed
	Pulled    Delivery = "pulled"    // listed by short names, and sent when the replica asks
	Named     Delivery = "named"     // listed with their ids, and pushed
	Full      Delivery = "full"      // sent as records that fail, so that the replica pulls the full forms
	Ancestors Delivery = "ancestors" // not listed, so that the replica fetches them backwards from a child that is
	File      Delivery = "file"      // imported
)

// Deliveries lists them all.
var Deliveries = []Delivery{Pushed, Pulled, Named, Full, Ancestors, File}

// A Target is a running replica.
type Target struct {
	API    *replica.API
	Listen string
	Key    wire.ID
	// Summon is set for a replica that cannot listen. It has the replica call the liar, who has a key and a TCP address.
	Summon func(key wire.ID, addr string)
	// OnKeeping, if set, is told of each key under which a liar seems to keep a log.
	// If that is a member's, the replica waits for it after a restore, and it never comes back.
	OnKeeping func(key wire.ID)
}

// A Liar attacks one replica, one attack at a time.
type Liar struct {
	World  *app.World
	Index  int // of the replica
	Record *record.Writer
	Rand   *rand.Rand
	// Other, if set, gives some other replica, to be told another story.
	Other func() (Target, bool)

	keys int
}

// An Attack is one way to lie.
type Attack struct {
	Name string
	play func(*attempt)
}

// A payload is an operation as it is sent. In a lie, its fields may disagree with each other.
type payload struct {
	op    *wire.Op
	id    wire.ID
	bytes []byte // the full form
	rest  []byte // the end of that, which a record carries
}

func pack(op *wire.Op) payload {
	bytes := op.Bytes()
	return payload{op: op, id: op.ID(), bytes: bytes, rest: bytes[len(op.Prefix()):]}
}

// An attempt is one attack in progress. After a failure, its steps do nothing.
type attempt struct {
	*Liar
	ctx      context.Context
	target   Target
	by       Delivery
	forked   bool
	patience time.Duration
	event    record.Event
	err      error

	org                                          string
	coordinator, volunteer, observer, accomplice *member
	torsion                                      *member // a volunteer whose key has a small-order component
	link                                         *link
	prompt                                       *promptSender // the behaviour of link
	linked                                       bool          // whether there has been a link
}

// Attack makes one attack. Required says that no fault is in force, so that
// the replica has to show the valid operations.
func (l *Liar) Attack(ctx context.Context, target Target, a Attack, by Delivery, required bool) {
	s := &attempt{Liar: l, ctx: ctx, target: target, by: by, org: app.Org(l.Index), patience: 2 * time.Second}
	s.event = record.Event{Kind: record.Lie, Begin: l.Record.Now(), Name: a.Name, Delivery: string(by), Required: required}
	if required {
		s.patience = 30 * time.Second
	}
	defer s.hangUp()
	s.enrol()
	if s.err == nil {
		a.play(s)
	}
	s.event.Heard = s.err == nil
	if s.err != nil {
		s.event.Detail = s.err.Error()
	}
	l.Record.Add(s.event)
}

func (s *attempt) newKey() wire.Key {
	s.keys++
	return wire.DeriveKey(s.World.Seed, "liar", s.Index, s.Record.Boot, s.keys)
}

func (s *attempt) enrol() {
	var grants []map[string]string
	var members []*member
	add := func(role string) *member {
		key := s.newKey()
		m := &member{key: key, id: key.ID(), grant: wire.Ref{Place: uint64(len(members))}}
		if len(members) == 4 {
			m.id = withTorsion(m.id)
		}
		members = append(members, m)
		grants = append(grants, map[string]string{"key": m.id.String(), "role": role, "scope": s.org})
		return m
	}
	s.coordinator = add("coordinator")
	s.volunteer = add("volunteer")
	s.observer = add("observer")
	s.accomplice = add("volunteer")
	s.torsion = add("volunteer")
	op := s.admin("POST /v1/grants", map[string]any{"grants": grants}, nil, nil)
	s.fetch(op)
	for _, m := range members {
		m.grant.Op = op
	}
}

// fetch lets the liar name as a parent an operation that the replica wrote.
func (s *attempt) fetch(op wire.ID) {
	if s.err == nil {
		ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
		defer cancel()
		s.err = s.World.History.Fetch(ctx, s.target.API, s.target.Key, op)
	}
}

// admin has the replica write an operation, and says what that is to keep and cancel.
func (s *attempt) admin(call string, request any, kept, cancelled []*wire.Op) (id wire.ID) {
	if s.err != nil {
		return id
	}
	ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
	defer cancel()
	var answer replica.Op
	answer, s.err = replica.Call[replica.Op](ctx, s.target.API, call, request)
	if s.err == nil {
		s.Record.Add(record.Event{Kind: record.Authority, Op: record.Short(answer.Op), Kept: record.Shorts(kept), Cancelled: record.Shorts(cancelled)})
	}
	id, _ = wire.ParseID(answer.Op)
	return id
}

// connect links under a key that has no rights or, half of the first times, a member's.
func (s *attempt) connect() {
	if s.err != nil || s.link != nil && !s.link.hungUp() {
		return
	}
	key := s.newKey()
	if !s.linked && s.Rand.IntN(2) == 0 {
		key = s.observer.key
	}
	s.connectAs(key)
}

// connectAs replaces the link with one under the given key.
func (s *attempt) connectAs(key wire.Key) {
	s.hangUp()
	if s.err == nil {
		s.linked = true
		s.prompt = &promptSender{}
		s.link, s.err = dial(s.ctx, key, s.World, s.target, s.prompt)
	}
}

func (s *attempt) hangUp() {
	if s.link != nil {
		s.link.close()
		s.link = nil
	}
}

// send delivers payloads together.
func (s *attempt) send(payloads ...payload) {
	if s.by == File && s.err == nil {
		var ops [][]byte
		for _, p := range payloads {
			ops = append(ops, p.bytes)
		}
		ctx, cancel := context.WithTimeout(s.ctx, 30*time.Second)
		defer cancel()
		answer, err := s.target.API.Fetch(ctx, "POST /v1/import", wire.Export(s.World.DB, ops...))
		s.event.Refused = s.event.Refused || err != nil || !bytes.Contains(answer, []byte(`"refused":0`))
		return
	}
	s.connect()
	if s.err != nil {
		return
	}
	style := style{withIDs: s.by == Named || s.forked, wrongDepth: s.by == Full}
	if s.by != Ancestors {
		s.prompt.deliver(s.link, payloads, nil, style, s.by != Pulled)
		return
	}
	child := &wire.Op{Kind: wire.Merge}
	s.adopt(child, payloads)
	s.prompt.deliver(s.link, s.declare(s.World.ByFounders(child, s.newKey())), payloads, style, true)
}

// adopt makes some payloads the parents of an operation, and moves that to their group if they have one.
func (s *attempt) adopt(child *wire.Op, parents []payload) {
	for _, p := range parents {
		child.Parents = append(child.Parents, p.id)
		if s.World.Partitioned && p.op.Partition != "" {
			child.Partition = p.op.Partition
		}
	}
}

// condemn puts on record that these must never be stored.
func (s *attempt) condemn(bad ...payload) {
	for _, p := range bad {
		s.Record.Add(record.Event{Kind: record.Forged, Name: s.event.Name, Promise: s.event.Promise, Op: record.Short(p.id.String())})
	}
}

// declare puts on record that these may be shown.
func (s *attempt) declare(ops ...*wire.Op) (payloads []payload) {
	s.Record.Add(record.Event{Kind: record.Valid, Kept: record.Shorts(ops)})
	for _, op := range ops {
		payloads = append(payloads, pack(op))
	}
	return payloads
}

// sendValid sends valid operations, and waits until they show.
func (s *attempt) sendValid(ops ...*wire.Op) {
	s.send(s.declare(ops...)...)
	s.awaitShown(ops...)
}

func (s *attempt) awaitShown(ops ...*wire.Op) {
	for _, op := range ops {
		shown := func() bool {
			answer, err := replica.Call[replica.Op](s.ctx, s.target.API, "GET /v1/ops/"+op.ID().String(), nil)
			return err == nil && answer.Status != "waiting"
		}
		if s.err == nil && !s.wait(s.patience, shown) {
			s.err = fmt.Errorf("the valid operation %s was not shown: %s", op.ID(), s.link)
		}
	}
}

func (s *attempt) wait(patience time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(patience); s.ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

// sendAmongValid hides bad payloads between two good operations, and gives the replica
// time to judge them. The good ones then come again on a new link, since the
// replica is free to drop the first.
func (s *attempt) sendAmongValid(bad ...payload) {
	s.sendValid(s.report(s.accomplice))
	good := []*wire.Op{s.report(s.accomplice), s.report(s.accomplice)}
	cover := s.declare(good...)
	refusals := func() float64 { return s.target.API.Metric(s.ctx, "tidewatch_sync_refused_total") }
	before := refusals()
	s.send(slices.Concat(cover[:1], bad, cover[1:])...)
	if s.err == nil && s.by != File {
		s.event.Refused = s.wait(300*time.Millisecond, func() bool { return s.link.hungUp() || refusals() > before })
	}
	s.hangUp()
	s.sendValid(good...)
}

// sendInvalid sends operations that must never be stored, with a child that vouches for them.
func (s *attempt) sendInvalid(bad ...payload) {
	child := s.draft(s.torsion, wire.Merge)
	s.adopt(child, bad)
	if s.Rand.IntN(2) == 0 {
		bad = append(bad, pack(s.sign(s.torsion, child)))
	}
	s.condemn(bad...)
	s.sendAmongValid(bad...)
}

// A member is a key that the liar holds, with its grant and its chain so far.
type member struct {
	key   wire.Key
	id    wire.ID
	grant wire.Ref
	last  *wire.Op
	// partition is where the chain is.
	partition string
	// granter made the grant, if that was a member too.
	granter *member
}

// draft begins m's next operation. The liar's clock is often wrong.
func (s *attempt) draft(m *member, kind byte, changes ...wire.Change) *wire.Op {
	op := &wire.Op{Uses: []wire.Ref{m.grant}, Kind: kind, Changes: changes}
	op.Header = wire.Header{Version: wire.Version, DB: s.World.DB, Partition: m.partition, Author: m.id, Seq: 1}
	if m.last != nil {
		op.Seq = m.last.Seq + 1
		op.Prev = m.last.ID()
	}
	skews := []time.Duration{0, 0, 0, -time.Hour, -time.Second, time.Second}
	op.Time = uint64(time.Now().Add(skews[s.Rand.IntN(len(skews))]).UnixMilli())
	return op
}

// sign finishes an operation, and makes it the last of m's chain.
func (s *attempt) sign(m *member, op *wire.Op) *wire.Op {
	s.World.Link(op)
	s.widen(op)
	s.World.History.Add(op.ID(), op)
	op.Signature = m.key.Sign(op.ID())
	if m.id != m.key.ID() {
		nonce := scalar(op.Signature[:])
		op.Signature = signWith(m, op.ID(), nonce, base(nonce).Bytes())
	}
	m.last = op
	return op
}

// widen adds to each whole insert of a shelter the columns that app.Widening has made in its past, since an insert must set them all.
func (s *attempt) widen(op *wire.Op) {
	for i, c := range op.Changes {
		isWhole := len(c.Sets) > 0 && c.Sets[len(c.Sets)-1].Column == app.Note
		if c.Table != app.Shelters || c.Verb != wire.Insert || !isWhole {
			continue
		}
		for spare := range s.World.History.Versions(op.Parents, app.Widening) {
			op.Changes[i].Sets = append(op.Changes[i].Sets, set(uint64(app.Note+1+spare), nil))
		}
	}
}

// rows writes some changes. Under rules 2 its updates name lives at random, unless they name some already.
func (s *attempt) rows(m *member, changes ...wire.Change) *wire.Op {
	op := s.draft(m, wire.Rows, changes...)
	if s.rulesOf(m) > 1 {
		for i, c := range changes {
			if c.Verb == wire.Update && c.Lives == nil {
				op.Changes[i].Lives = s.someLives(c)
			}
		}
	}
	return s.sign(m, op)
}

// rulesOf is the rules number of m's next operation, if that has no further parents.
func (s *attempt) rulesOf(m *member) uint64 {
	op := s.draft(m, wire.Merge)
	op.Link()
	return s.World.History.Rules(op.Parents)
}

// report is a valid operation of any volunteer's.
func (s *attempt) report(m *member) *wire.Op {
	return s.rows(m, s.arrivals(1+s.Rand.Int64N(app.TightLimit)))
}

func (s *attempt) arrivals(n int64) wire.Change {
	return s.shelter(wire.Update, wire.Set{Column: app.Occupancy, Add: true, Value: n})
}

func (s *attempt) shelter(verb uint64, sets ...wire.Set) wire.Change {
	return wire.Change{Table: app.Shelters, Verb: verb, Key: []wire.Value{s.org, app.Shelter(s.Rand)}, Sets: sets}
}

// replacement replaces a shelter, and ends everyone's inserts of it up to a depth.
func (s *attempt) replacement(depth uint32) wire.Change {
	c := s.shelter(wire.Insert, set(app.Name, "replaced"), set(app.Lat, 0.5), set(app.Beds, int64(9)),
		set(app.Reserved, int64(0)), set(app.Occupancy, int64(0)), set(app.Note, nil))
	c.Entry, c.Ends = wire.Replace, []wire.Dot{{Depth: depth}}
	return c
}

func set(column uint64, v wire.Value) wire.Set { return wire.Set{Column: column, Value: v} }

func (s *attempt) grant(m *member, key wire.ID, role, scope string) *wire.Op {
	op := s.draft(m, wire.Grants)
	op.Grants = []wire.Grant{{Key: key, Role: role, Scope: scope}}
	return s.sign(m, op)
}

func (s *attempt) revoke(m *member, grant wire.Ref, cut ...wire.ID) *wire.Op {
	op := s.draft(m, wire.Revocation)
	op.Revokes = []wire.Ref{grant}
	op.Cut = cut
	return s.sign(m, op)
}
