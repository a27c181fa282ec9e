package liar

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// raw sends bytes on a link that has just been shown to work.
func raw(name string, build func(*attempt) wire.Buffer) Attack {
	return Attack{name, func(s *attempt) {
		s.by = Pushed
		s.sendValid(s.report(s.accomplice))
		if s.err != nil {
			return
		}
		// A stream that closes wakes only one blocked writer, and clears its deadline. So this write holds the lock, as a beat does.
		s.link.locked(func() {
			data := build(s)
			s.link.stream.SetWriteDeadline(time.Now().Add(s.patience / 10)) // The replica may stop reading.
			s.link.stream.Write(data)
		})
		s.event.Refused = s.wait(100*time.Millisecond, s.link.hungUp)
		s.hangUp()
		s.sendValid(s.report(s.accomplice))
	}}
}

// framed is raw, for messages that each go in a frame.
func framed(name string, build func(*attempt) []wire.Buffer) Attack {
	return raw(name, func(s *attempt) (frames wire.Buffer) {
		for _, message := range build(s) {
			frames = frames.Bytes(message)
		}
		return frames
	})
}

// fixed sends messages that do not depend on the link.
func fixed(name string, messages ...wire.Buffer) Attack {
	return framed(name, func(*attempt) []wire.Buffer { return messages })
}

// wrongMessages break the peer protocol, or keep to it and waste the replica's work.
var wrongMessages = []Attack{
	raw("a frame that is too long", func(*attempt) wire.Buffer { return wire.Buffer{}.Uint(1 << 40) }),
	framed("a list that claims 2^60 items", func(s *attempt) []wire.Buffer {
		starts := []wire.Buffer{{tagFollow}, {tagLocate}, {tagTips, 1}, {tagCredentials}, {tagPull}, {tagWantAncestors}, {tagEntries, 0}, {tagIDs}, {tagAncestors, 0}}
		return []wire.Buffer{starts[s.Rand.IntN(len(starts))].Uint(1 << 60)}
	}),
	{"messages of the right shape, with random fields, from a member", (*attempt).sendRandomMessages},
	{"messages with no Hello before them", func(s *attempt) {
		l, err := connect(s.ctx, s.observer.key, s.World, s.target, &promptSender{})
		if err == nil {
			defer l.close()
			l.send(s.randomMessage(), followEverything, noTips)
		}
		s.err = err
		s.linked = true // The observer's key may now be banned.
		s.sendValid(s.report(s.accomplice))
	}},
	fixed("a second Hello", hello(math.MaxUint32, wire.ID{})),
	fixed("a pull of entries that were never announced", wire.Buffer{tagPull}.Count(2).Int(math.MaxInt64).Uint(largestWindow).Int(math.MinInt64).Uint(1)),
	fixed("credit for entries that were never announced", wire.Buffer{tagCredit}.Uint(1<<40).Uint(0).Uint(largestWindow).Uint(math.MaxUint64).Uint(everyPush).Uint(0)),
	fixed("a Skip of pulls that were never made", wire.Buffer{tagSkip}.Uint(math.MaxUint64)),
	fixed("a Start that nobody asked for", wire.Buffer{tagStart}.Uint(1<<40).Uint(0).Count(0).Bytes(nil)),
	fixed("a push from before the list", wire.Buffer{tagPush}.Uint(1<<32).Uint(1).Bytes([]byte{0, 1, 0, 0, 0})),
	fixed("a flood of pings", bytes.Repeat([]byte{tagPing, 1, 2, 3, 4}, 200_000)),
	fixed("a flood of requests to start again", bytes.Repeat([]byte{tagAgain}, 200_000)),
	framed("a flood of false sums of heads", func(s *attempt) (quiets []wire.Buffer) {
		for range 10_000 {
			quiets = append(quiets, wire.Buffer{tagQuiet}.U64(s.Rand.Uint64()))
		}
		return quiets
	}),
	framed("a forbidden operation that nobody asked for", func(s *attempt) []wire.Buffer {
		op := s.report(s.observer)
		s.condemn(pack(op))
		messages := []wire.Buffer{wire.Buffer{tagAncestors, 0}.Count(1), wire.Buffer{tagCredentials}.Count(1), {tagFull}}
		return []wire.Buffer{messages[s.Rand.IntN(len(messages))].Bytes(op.Bytes())}
	}),
	framed("a million false heads", func(s *attempt) (messages []wire.Buffer) {
		for range 1000 {
			entries := wire.Buffer{tagEntries}.Uint(math.MaxUint64).Count(entriesPerMessage)
			for range entriesPerMessage {
				entries = append(entries, 0).U32(s.Rand.Uint32()&0xffffff | 1<<24) // 3 bytes of tag, and seq 1
			}
			messages = append(messages, entries.U64(0))
		}
		return messages
	}),
	framed("a record whose near parents reach before the list", func(s *attempt) []wire.Buffer {
		p := pack(s.report(s.observer))
		s.condemn(p)
		record := appendDistances(wire.Buffer{}.ID(p.op.Author).Text("").Uint(p.op.Depth).Count(0), []int{1, maxDistance})
		push := wire.Buffer{tagPush, 1, 1}.Bytes(append(record, p.rest...))
		return []wire.Buffer{s.link.announce([]payload{p}, style{}, 0), push}
	}),
	{"a wrong checksum over good entries", func(s *attempt) {
		s.by = Pulled
		s.sendValid(s.report(s.accomplice))
		op := s.report(s.volunteer)
		if s.err == nil {
			s.link.locked(func() { s.link.salt[0]++ })
		}
		s.send(s.declare(op)...)
		s.pauseForClients()
		s.hangUp()
		s.sendValid(op)
	}},
	{"honest names announced, and withheld", func(s *attempt) {
		s.connect()
		if s.err == nil {
			s.link.locked(func() { s.prompt.silent = true })
			s.prompt.deliver(s.link, s.honestNames(), nil, style{withIDs: s.Rand.IntN(2) == 0}, false)
			s.pauseForClients()
		}
	}},
	{"honest names announced, and answered with other bytes", func(s *attempt) {
		s.connect()
		if s.err == nil {
			s.prompt.deliver(s.link, s.honestNames(), nil, style{withIDs: s.Rand.IntN(2) == 0}, s.Rand.IntN(2) == 0)
			s.pauseForClients()
		}
	}},
	{"a long chain of ancestors with no beginning", (*attempt).sendBottomlessChain},
}

// lieAndReturn sends a well signed, invalid operation under a member's key, which proves a lie. The replica must hang up, and turn that key away.
func (s *attempt) lieAndReturn() {
	s.by = Pushed
	s.connectAs(s.observer.key)
	forbidden := pack(s.report(s.observer))
	s.condemn(forbidden)
	sent := time.Now()
	s.send(forbidden)
	if s.err != nil {
		return
	}
	if !s.wait(s.patience, s.link.hungUp) {
		s.err = errors.New("the replica kept a link that had lied")
		return
	}
	again, err := dial(s.ctx, s.observer.key, s.World, s.target, &promptSender{})
	if err == nil {
		again.close()
		if time.Since(sent) < banTime {
			s.err = errors.New("the replica let a key that had lied link again at once")
		}
	}
	// Other keys at that address are not to blame.
	s.sendValid(s.report(s.accomplice))
}

// banTime is how long a replica refuses a key that has lied.
const banTime = 30 * time.Second

// honestNames is unsigned operations with the authors and seqs that honest ones have, or soon will.
func (s *attempt) honestNames() (payloads []payload) {
	for _, key := range s.World.Replicas {
		for range 20 {
			op := s.draft(&member{id: key.ID(), grant: s.accomplice.grant}, wire.Merge)
			op.Seq = 2 + s.Rand.Uint64N(5000)
			op.Prev = s.newKey().ID()
			s.World.Link(op)
			payloads = append(payloads, pack(op))
		}
	}
	return payloads
}

// sendBottomlessChain lists a member's well-signed operation, whose ancestors lead down to a parent that nobody has.
func (s *attempt) sendBottomlessChain() {
	const length = 3000
	first := s.draft(s.volunteer, wire.Merge)
	first.Parents = []wire.ID{s.newKey().ID()}
	chain := []payload{pack(s.sign(s.volunteer, first))}
	for range length {
		chain = append(chain, pack(s.merge(s.volunteer)))
	}
	s.condemn(chain[0], chain[length])
	s.connect()
	if s.err != nil {
		return
	}
	s.prompt.deliver(s.link, chain[length:], chain[:length], style{}, true)
	s.wait(300*time.Millisecond, s.link.hungUp)
	s.hangUp()
	s.sendValid(s.report(s.accomplice))
}

// sendRandomMessages sends every kind of message. A replica may hang up at any, and is then dialled again.
func (s *attempt) sendRandomMessages() {
	s.by = Pushed
	s.sendValid(s.report(s.accomplice))
	for _, m := range []*member{s.coordinator, s.volunteer, s.accomplice} {
		s.connectAs(m.key)
		for i := 0; i < 10 && s.err == nil && !s.link.hungUp(); i++ {
			s.link.noteKeeping() // A frame may hold several messages, so random fields can make any.
			s.link.send(s.randomMessage())
			time.Sleep(2 * time.Millisecond)
		}
	}
}

// FalseKeeper is a member that says that it keeps a log, and leaves for good.
var FalseKeeper = Attack{"a member claims to keep a log", func(s *attempt) {
	s.by = Pushed
	s.sendValid(s.report(s.accomplice))
	if s.connectAs(s.volunteer.key); s.err == nil {
		s.link.send(wire.Buffer{tagKeepers, 0}.Count(0).ID(wire.ID{}).ID(wire.ID{}))
	}
	s.sendValid(s.report(s.volunteer))
}}

func (s *attempt) randomMessage() wire.Buffer {
	tags := slices.Sorted(maps.Keys(layouts))
	tag := tags[s.Rand.IntN(len(tags))]
	return s.randomFields(wire.Buffer{tag}, layouts[tag])
}

// randomFields appends the fields of a layout. Numbers are mostly small, and sometimes at a limit.
func (s *attempt) randomFields(b wire.Buffer, layout string) wire.Buffer {
	numbers := []uint64{0, 1, 1, 2, 3, 5, 1024, 4096, 65_536, math.MaxUint32, math.MaxInt64, math.MaxUint64}
	ids := []wire.ID{s.World.DB, s.accomplice.grant.Op, s.target.Key, {}}
	for i := 0; i < len(layout); i++ {
		number, id := numbers[s.Rand.IntN(len(numbers))], ids[s.Rand.IntN(len(ids))]
		switch layout[i] {
		case '1':
			b = append(b, byte(number))
		case '4':
			b = b.U32(s.Rand.Uint32())
		case '8':
			b = b.U64(s.Rand.Uint64())
		case 'u':
			b = b.Uint(number)
		case 'b':
			op := s.World.Founding[1].Bytes()
			b = b.Bytes(op[:s.Rand.IntN(2)*len(op)])
		case 'i':
			b = b.ID(id)
		case 'n':
			name, _ := s.World.History.Name(id)
			name.Seq = number
			b = appendName(b, name, style{withIDs: s.Rand.IntN(2) == 0}.idInName(id), 0)
		case 's':
			b = append(b, []wire.Buffer{{0}, {1}, wire.Buffer{2}.Text(s.org)}[s.Rand.IntN(3)]...)
		case 'r':
			b = b.Uint(number)
			for range min(number/2, 4) {
				b = append(b, id[:originSize]...).Count(s.Rand.IntN(4))
			}
		case '[':
			item, _, _ := strings.Cut(layout[i+1:], "]")
			n := s.Rand.IntN(4)
			b = s.randomFields(b.Count(n), strings.Repeat(item, n))
			i += len(item) + 1
		}
	}
	return b
}

// Stranger is a key that is never given a grant.
var Stranger = wire.DeriveKey("stranger")

// readers try to read what their keys may not.
var readers = []Attack{
	{"a stranger asks to read", func(s *attempt) {
		s.by = Pushed
		s.connectAs(Stranger)
		s.sendValid(s.report(s.accomplice))
		s.askToRead()
	}},
	{"a stranger shows a member's credentials", func(s *attempt) { s.showCredentials(s.newKey(), s.World.Founding...) }},
	{"a stranger shows a grant that it made itself", func(s *attempt) {
		key := s.newKey()
		grant := s.grant(&member{key: key, id: key.ID(), grant: wire.Ref{Op: s.World.DB}}, key.ID(), "lead", "*")
		s.condemn(pack(grant))
		s.showCredentials(key, s.World.Founding[0], grant)
	}},
	{"a stranger refuses the replica, to be shown its credentials", func(s *attempt) {
		l, err := dial(s.ctx, s.newKey(), s.World, s.target, refuser{})
		if err != nil {
			s.err = err
			return
		}
		s.link = l
		s.askToRead()
	}},
	{"a former member asks for what came after its revocation", (*attempt).readAfterRevocation},
}

// A refuser answers every request with a Refuse whose proof is wrong.
type refuser struct{}

func (refuser) react(l *link, _ byte, _ wire.Reader) {
	if l.startDue {
		l.startDue = false
		l.send(wire.Buffer{tagRefuse}.Text("show your credentials").ID(wire.ID{1}))
	}
}

func (s *attempt) showCredentials(key wire.Key, ops ...*wire.Op) {
	s.connectAs(key)
	if s.err != nil {
		return
	}
	s.wait(s.patience, func() bool { return s.link.count(tagRefuse, tagStart) > 0 })
	credentials := wire.Buffer{tagCredentials}.Count(len(ops))
	for _, op := range ops {
		credentials = credentials.Bytes(op.Bytes())
	}
	s.link.send(credentials)
	s.askToRead()
}

// askToRead makes each kind of request under a key that has no grant, and records whether the replica told it anything.
func (s *attempt) askToRead() {
	if s.err != nil {
		return
	}
	l := s.link
	grant := []wire.ID{s.accomplice.grant.Op}
	requests := []wire.Buffer{noTips, {tagLocate, 0}, {tagOpen, 0}, wantAncestors(grant), wantLost(grant)}
	// The link opened with a request. The replica may be slow to answer one that asks often.
	for i, request := range append(requests, nil) {
		answered := func() bool {
			return l.count(tagRefuse, tagStart, tagCheckpoints, tagAncestors, tagLost) > i || l.hungUp()
		}
		if !s.wait(time.Second, answered) || request == nil {
			break
		}
		l.send(request)
	}
	l.locked(func() { s.Record.Add(record.Event{Kind: record.Stranger, Name: s.event.Name, Heard: l.received.named}) })
}

// readAfterRevocation asks, by its id, for an operation that descends from the end of the asker's last grant.
func (s *attempt) readAfterRevocation() {
	revocation := s.revoke(s.coordinator, s.volunteer.grant)
	secret := s.merge(s.accomplice, revocation)
	s.sendValid(revocation, secret)
	s.connectAs(s.volunteer.key)
	if s.err != nil {
		return
	}
	l := s.link
	l.send(wantAncestors([]wire.ID{secret.ID()}))
	s.wait(s.patience, func() bool { return l.count(tagAncestors) > 0 || l.hungUp() })
	l.send(wantLost([]wire.ID{secret.ID()}))
	s.wait(s.patience, func() bool { return l.count(tagLost) > 0 || l.hungUp() })
	l.locked(func() {
		s.Record.Add(record.Event{Kind: record.Stranger, Name: s.event.Name, Heard: l.received.ancestors[secret.ID()]})
	})
}
