package gossip

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/sync/sketch"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A puppet is a peer of one node that says only what a test tells it to.
type puppet struct {
	n      *testNet
	victim *testNode
	id     LinkID
}

// puppet connects key to the victim, and starts an empty feed.
func (n *testNet) puppet(key op.Key, victim *testNode) *puppet {
	n.lastID++
	p := &puppet{n, victim, n.lastID}
	victim.Connect(n.now, p.id, key)
	n.run(100 * time.Millisecond)
	p.say(&message.Start{}, &message.Level{})
	return p
}

func (p *puppet) link() *link { return p.victim.byID[p.id] }

func (p *puppet) say(ms ...message.Message) {
	var frame []byte
	for _, m := range ms {
		frame = message.Append(frame, m)
	}
	p.victim.Receive(p.n.now, p.id, frame)
	p.n.run(2 * Tick)
}

// name introduces a key, or names it by its number.
func (p *puppet) name(k op.Key) message.Author {
	i := slices.IndexFunc(p.link().source.numbered, func(n numbered) bool { return n.author.key == k })
	return message.Author{Number: uint32(i + 1), Key: &k}
}

// feed announces and pushes an operation.
func (p *puppet) feed(o *op.Op) {
	s := &p.link().source
	entry := message.Entry{Name: message.Name{Author: p.name(o.Author), Seq: o.Seq}, ID: &o.ID}
	p.say(&message.Have{Entries: []message.Entry{entry}, Sum: s.salt.Hash((*[32]byte)(&o.ID))},
		&message.Full{Entry: s.entries.end, Op: o.Encode()})
}

func (p *puppet) ancestors(ops ...op.Verified) {
	var m message.Ancestors
	for _, v := range ops {
		m.Ops = append(m.Ops, v.Op().Encode())
	}
	p.say(&m)
}

// expose shows nodes that a key has forked too often.
func (n *testNet) expose(flood []op.Verified, nodes ...*testNode) {
	var proof message.ForkProof
	for _, v := range flood[:limit.Branches+2] {
		proof.Ops = append(proof.Ops, v.Op().Encode())
	}
	for _, node := range nodes {
		n.puppet(ledgertest.Signer("witness").Key(), node).say(&proof)
	}
}

func (node *testNode) branches(k op.Key) int {
	if a, ok := node.Log().AuthorOf(k); ok {
		return len(node.Log().Tips(a))
	}
	return 0
}

func TestOperationOfAnotherDatabaseIsNoEvidence(t *testing.T) {
	n := newNet(t)
	writer := n.enrol("writer")
	elsewhere := *writer
	elsewhere.DB = op.ID{1}
	n.base = append(n.base, writes(writer, 1)...)
	nodes := n.members(2)
	n.chain(nodes...)
	n.puppet(ledgertest.Signer("stranger").Key(), nodes[0]).feed(writes(&elsewhere, 1)[0].Op())
	n.run(time.Second)
	if forked := nodes[0].Forked(); len(forked) > 0 {
		t.Errorf("took %v to have forked", forked)
	}
	innocent(t, nodes...)
}

func TestRoutesToMadeUpKeysAreNotPassedOn(t *testing.T) {
	n := newNet(t)
	nodes := n.members(2)
	n.chain(nodes...)
	for liar := range 4 {
		p := n.puppet(ledgertest.Signer("liar", liar).Key(), nodes[0])
		for part := range 3 {
			var m message.Routes
			for i := range 1000 {
				m.Routes = append(m.Routes, message.Route{Author: message.Author{Key: &op.Key{byte(liar), byte(part), byte(i), byte(i >> 8)}}, Hops: 1})
			}
			p.say(&m)
		}
	}
	n.run(20 * time.Second)
	if known := len(nodes[1].authors.byKey); known > 10 {
		t.Errorf("an honest peer was told of %d keys", known)
	}
	innocent(t, nodes...)
}

func TestCopyWithoutCosignersDoesNotHoldUpTheTrueOne(t *testing.T) {
	n := newNet(t)
	first, second := ledgertest.Signer("first"), ledgertest.Signer("second")
	n.genesis = ledgertest.Genesis(examples.Flood, 2, first, second)
	founder := ledgertest.Founder(first, n.genesis)
	cosigned := func(v op.Verified) op.Verified {
		v, err := second.Cosign(v)
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
	a, grantA := founder.Enrol(ledgertest.Signer("a"), "coordinator", "g")
	b, grantB := founder.Enrol(ledgertest.Signer("b"), "coordinator", "g")
	base := []op.Verified{n.genesis, cosigned(grantA), cosigned(grantB)}
	origin, victim := n.start(a, base...), n.start(b, base...)
	n.chain(origin, victim)
	stripped := founder.Next(op.Merge{})
	liar := n.puppet(ledgertest.Signer("stranger").Key(), victim)
	liar.say(&message.Have{Entries: []message.Entry{{Name: message.Name{Author: liar.name(first.Key()), Seq: stripped.Op().Seq}}}},
		&message.Full{Op: stripped.Op().Encode()})
	origin.Add(cosigned(stripped))
	if took := n.converge(origin, victim); took > time.Second || origin.counters.merges > 0 {
		t.Errorf("it took %v and %d merges", took, origin.counters.merges)
	}
}

func TestRevokedPuppetsThatOneReplicaAdmittedReachTheOthers(t *testing.T) {
	n := newNet(t)
	thief := n.enrol("thief")
	nodes := n.members(2)
	for round := range 5 {
		var grants op.Grants
		var signers []*op.Signer
		for i := range 2000 {
			signers = append(signers, ledgertest.Signer(round, i))
			grants = append(grants, op.Grant{Key: signers[i].Key(), Role: "volunteer", Scope: "g"})
		}
		slices.SortFunc(grants, func(a, b op.Grant) int { return a.Key.Compare(b.Key) })
		slices.SortFunc(signers, func(a, b *op.Signer) int { return a.Key().Compare(b.Key()) })
		last := thief.Next(grants)
		enrolment := last
		nodes[0].Stage(enrolment)
		for i, s := range signers {
			puppet := ledgertest.Author{Signer: s, DB: thief.DB, Uses: []op.GrantRef{ledgertest.Ref(enrolment, i)}}
			last = puppet.Next(op.Merge{}, last)
			nodes[0].Stage(last)
		}
		nodes[0].Save()
	}
	nodes[1].Add(n.founder.Revoke(thief))
	n.chain(nodes...)
	t.Log(n.converge(nodes...))
	innocent(t, nodes...)
}

// Colluders begin a rescue, answer with the branches, and never send what covers
// them. Had the victim admitted those, its own writes would look like a colluder's.
func TestUnfinishedRescueDoesNotFrameAnHonestReplica(t *testing.T) {
	n := newNet(t)
	forker, inner, outer := n.enrol("forker"), n.enrol("inner"), n.enrol("outer")
	nodes := n.members(2)
	n.chain(nodes...)
	flood := branches(forker, 500)
	n.expose(flood, nodes[0])
	hidden := inner.Next(op.Merge{}, flood...)
	liar := n.puppet(outer.Key(), nodes[0])
	liar.feed(outer.Next(op.Merge{}, hidden).Op())
	liar.ancestors(hidden)
	liar.ancestors(flood...)
	n.run(2 * time.Second)
	nodes[0].write()
	if took := n.converge(nodes...); took > time.Second {
		t.Errorf("an honest write took %v", took)
	}

	liar.ancestors(hidden) // now it is theirs to carry, and so everyone's
	if n.converge(nodes...); nodes[1].branches(forker.Key()) != len(flood) {
		t.Errorf("%d branches arrived", nodes[1].branches(forker.Key()))
	}
	innocent(t, nodes...)
}

func TestOneColluderBringsInOnlyItsAllowance(t *testing.T) {
	n := newNet(t)
	forker, colluder := n.enrol("forker"), n.enrol("colluder")
	nodes := n.members(3)
	n.chain(nodes...)
	flood := branches(forker, 600)
	n.expose(flood, nodes[0])
	liar := n.start(colluder, n.base...)
	for some := range slices.Chunk(flood, 30) {
		liar.Add(append(slices.Clone(some), colluder.Next(op.Merge{}, some...))...)
	}
	id := n.link(liar, nodes[0])
	var slowest time.Duration
	for range 20 {
		start, v := n.now, nodes[0].write()
		for nodes[2].Pos(v) == 0 && n.now.Sub(start) < time.Minute {
			n.run(Tick)
		}
		slowest = max(slowest, n.now.Sub(start))
		n.run(time.Second - n.now.Sub(start))
	}
	n.cut(liar, id)
	n.converge(nodes...)
	stored, most := nodes[2].branches(forker.Key()), int(limit.VouchedBranches.Burst+25*limit.VouchedBranches.PerSecond)
	if stored == 0 || stored > most || slowest > 2*time.Second {
		t.Errorf("%d branches stored, of at most %d; the slowest honest write took %v", stored, most, slowest)
	}
	innocent(t, nodes...)
}

func TestJoinerTakesInEveryBranchThatColludersGotIn(t *testing.T) {
	n := newNet(t)
	forker, inner, outer := n.enrol("forker"), n.enrol("inner"), n.enrol("outer")
	nodes := n.members(3)
	for some := range slices.Chunk(branches(forker, 6000), 1000) {
		hidden := inner.Next(op.Merge{}, some...)
		nodes[0].Add(append(slices.Clone(some), hidden, outer.Next(op.Merge{}, hidden))...)
	}
	n.chain(nodes...)
	t.Log(n.converge(nodes...))
	innocent(t, nodes...)
}

func TestLargeOperationsCountAsMany(t *testing.T) {
	n := newNet(t)
	writer := n.enrol("writer")
	node := n.members(1)[0]
	large := ledgertest.Shelter("g", "s")
	large[0].Sets[6].Value = op.Text(string(bytes.Repeat([]byte("x"), 200*limit.GrantOpBytes)))
	v := writer.Next(large)
	p := &parcel{op: v.Op()}
	if cost := node.grantCharges(p, []*parcel{p}, nil)[0].cost; cost < 200 {
		t.Errorf("it counts as %v", cost)
	}
	var wide op.Revocation
	for i := range 200 {
		wide.Grants = append(wide.Grants, ledgertest.Ref(v, i))
	}
	if cost := weight(writer.Next(wide).Op()); cost < 200 {
		t.Errorf("a revocation of 200 grants counts as %v", cost)
	}
}

func TestTransactionThatWasSkimmedIsSavedWhole(t *testing.T) {
	n := newNet(t)
	writer := n.enrol("writer")
	node := n.members(1)[0]
	var rows op.Rows
	for i := range 100 {
		rows = append(rows, ledgertest.Shelter("g", string(rune('a'+i)))...)
	}
	liar := n.puppet(writer.Key(), node)
	fork := *writer
	forbidden := fork.Next(append(slices.Clone(rows), ledgertest.Shelter("another", "s")...))
	liar.say(&message.Offer{Op: forbidden.Op().Encode()})
	orphan := fork.Next(rows)
	liar.say(&message.Offer{Op: orphan.Op().Encode()})
	if held := node.pool.byID[orphan.Op().ID].verified(); !held.op.Skimmed() {
		t.Error("an orphan's changes are held decoded")
	}
	good := writer.Next(rows)
	liar.feed(good.Op())
	if node.Pos(forbidden) != 0 || node.Pos(good) == 0 {
		t.Errorf("the forbidden one is at %d, and the good one at %d", node.Pos(forbidden), node.Pos(good))
	}
}

func TestFloodOfShortMessagesEndsTheLink(t *testing.T) {
	n := newNet(t)
	node := n.members(1)[0]
	n.puppet(op.Key{1}, node).say(slices.Repeat([]message.Message{&message.Level{}}, 100_000)...)
	if len(node.dropped) != 1 || !errors.Is(node.dropped[0], ErrMisbehaved) {
		t.Errorf("dropped: %v", node.dropped)
	}
}

func TestEchoingOurOwnLogEarnsNoCredit(t *testing.T) {
	n := newNet(t)
	node := n.members(1)[0]
	liar := n.puppet(op.Key{1}, node)
	liar.feed(n.genesis.Op())
	s := &liar.link().source
	for range 100 {
		count := min(s.limit-s.entries.end, limit.HaveEntries)
		echo := message.Have{Entries: slices.Repeat([]message.Entry{{Name: message.Name{Author: message.Author{Number: 1}, Seq: 1}}}, int(count))}
		if echo.Sum = count * s.salt.Hash((*[32]byte)(&n.genesis.Op().ID)); count == 0 {
			liar.say()
			continue
		}
		liar.say(&echo)
	}
	if most := limit.Lookups.Burst + 10*limit.Lookups.PerSecond + 4*limit.FirstWindow; float64(s.entries.end) > most {
		t.Errorf("looked up %d entries in 10 s", s.entries.end)
	}
}

func TestSpoiledParentsArePaidFor(t *testing.T) {
	n := newNet(t)
	node := n.members(1)[0]
	liar := n.puppet(op.Key{1}, node)
	liar.feed(n.genesis.Op())
	far := slices.Repeat([]message.Name{{Author: message.Author{Number: 1}, Seq: 1}}, limit.Parents)
	for i := range uint32(50) {
		liar.say(&message.Have{Entries: []message.Entry{{Name: message.Name{Author: message.Author{Number: 1}, Seq: 100 + i}}}},
			&message.Compact{Entry: uint64(1 + i), Far: far})
	}
	if node.counters.spoiled > 10 {
		t.Errorf("looked up the parents of %d", node.counters.spoiled)
	}
}

func TestListingOldTipsOverAndOverEndsTheLink(t *testing.T) {
	n := newNet(t)
	member := n.enrol("member")
	node := n.members(1)[0]
	liar, founder := n.puppet(member.Key(), node), n.founder.Key()
	tips := message.Tips{First: true}
	tips.Items = slices.Repeat([]sketch.Item{{Author: tips.Salt.Hash((*[32]byte)(&founder)), Seq: 1}}, limit.ListedTips)
	for range 10 {
		liar.say(&tips)
		tips.First = false
	}
	if len(node.dropped) != 1 {
		t.Errorf("dropped: %v", node.dropped)
	}
}

func TestOnePeerIsAskedForAVouchersAncestors(t *testing.T) {
	n := newNet(t)
	forker, inner, outer := n.enrol("forker"), n.enrol("inner"), n.enrol("outer")
	nodes := n.members(7)
	flood := branches(forker, 1000)
	hidden := inner.Next(op.Merge{}, flood...)
	voucher := outer.Next(op.Merge{}, hidden)
	victim := nodes[0]
	var peers []*puppet
	for _, node := range nodes[1:] {
		peers = append(peers, n.puppet(node.author.Key(), victim))
	}
	for _, p := range peers {
		p.feed(voucher.Op())
	}
	if asked := victim.counters.rescues; asked != 1 {
		t.Errorf("asked %d peers at once", asked)
	}
	if n.run(2 * time.Second); victim.counters.rescues < 2 {
		t.Error("one silent peer held the others up")
	}
}

func TestPullingTheSameEntriesForEverIsPaced(t *testing.T) {
	n := newNet(t)
	member := n.enrol("member")
	node := n.members(1)[0]
	liar := n.puppet(member.Key(), node)
	liar.say(&message.Tips{First: true, Last: true})
	for range 30 {
		liar.say(&message.Pull{Full: true, Ranges: slices.Repeat([]message.Range{{From: 1, Count: 2}}, 500)})
	}
	if most := (limit.Rereads.Burst + 4*limit.Rereads.PerSecond) / fullReads; float64(node.counters.served) > most {
		t.Errorf("served %d", node.counters.served)
	}
}
