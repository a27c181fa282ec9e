package gossip

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestWritesSpreadAndAreAcknowledged(t *testing.T) {
	n := newNet(t)
	nodes := n.members(5)
	n.chain(nodes...)
	var last op.Verified
	for range 40 {
		for _, node := range nodes {
			last = node.write()
		}
		n.run(30 * time.Millisecond)
	}
	if acks := nodes[4].AckedBy(nodes[4].Pos(nodes[4].write())); len(acks) != 0 {
		t.Errorf("acknowledged by %v before it was sent", acks)
	}
	n.converge(nodes...)
	n.run(time.Second)
	if acks := nodes[4].AckedBy(nodes[4].Pos(last)); !slices.Equal(acks, []op.Key{nodes[3].author.Key()}) {
		t.Errorf("acknowledged by %v", acks)
	}
	innocent(t, nodes...)
	n.run(5 * time.Second)
	for i, node := range nodes {
		if !node.Deadline().IsZero() || node.Orphans() != 0 || node.pool.bytes != 0 {
			t.Errorf("node %d is not idle: deadline %v, %d orphans", i, node.Deadline(), node.Orphans())
		}
	}
}

// Its feed starts only once it holds the database, and by then has nothing that its
// peer lacks.
func TestANewcomerAcknowledgesWhatItFetched(t *testing.T) {
	n := newNet(t)
	joiner := n.enrol("joiner")
	peer := n.members(1)[0]
	peer.write()
	empty := n.start(joiner)
	n.link(empty, peer)
	n.converge(empty, peer)
	n.run(2 * time.Second)
	for p := range peer.Log().Entries(1, peer.Log().Len()) {
		if len(peer.AckedBy(p)) != 1 {
			t.Errorf("operation %d is not acknowledged", p)
		}
	}
	innocent(t, empty, peer)
}

func TestEmptyReplicaDrawsFromSeveralPeersOnce(t *testing.T) {
	n := newNet(t)
	joiner, writer := n.enrol("joiner"), n.enrol("writer")
	const count = 20_000
	n.base = append(n.base, writes(writer, count)...)
	peers := n.members(6)
	empty := n.start(joiner)
	for _, peer := range peers {
		n.link(empty, peer)
	}
	n.converge(empty, peers[0])
	n.run(2 * time.Second)
	if c := empty.counters; c.duplicates+c.overflowed > count/50 {
		t.Errorf("fetched things twice: %+v", c)
	}
	drawn := 0
	for _, p := range empty.Peers() {
		if drawn += min(int(p.Fetched), 1); !p.CaughtUp {
			t.Errorf("not caught up: %+v", p)
		}
	}
	if drawn < 3 {
		t.Errorf("drew from %d peers", drawn)
	}
	innocent(t, n.nodes...)
}

func TestRejoinCostsWhatDiffers(t *testing.T) {
	n := newNet(t)
	var authors []*ledgertest.Author
	for i := range 3000 {
		authors = append(authors, n.enrol([]int{i}))
	}
	for _, a := range authors {
		n.base = append(n.base, writes(a, 1)...)
	}
	nodes := n.members(2)
	for _, differing := range []int{10, 1000} {
		for i, a := range authors[:differing] {
			if differing > 10 && i < 10 {
				nodes[1-i%2].Add(nodes[i%2].Get(nodes[i%2].Log().Find(a.Prev)))
			}
			nodes[i%2].Add(writes(a, 1)...)
		}
		n.bytes = 0
		id := n.link(nodes[0], nodes[1])
		n.converge(nodes...)
		if most := 6000 + 350*differing; n.bytes > most {
			t.Errorf("%d missing operations cost %d bytes, more than %d", differing, n.bytes, most)
		}
		n.cut(nodes[0], id)
	}
}

func TestOnlyMembersRead(t *testing.T) {
	n := newNet(t)
	member := n.members(1)[0]
	stranger := n.start(&ledgertest.Author{Signer: ledgertest.Signer("stranger")})
	n.link(member, stranger)
	n.run(2 * time.Second)
	if stranger.Log().Len() != 0 || stranger.Peers()[0].Refusal == "" {
		t.Fatalf("a stranger has %d operations, and was told %q", stranger.Log().Len(), stranger.Peers()[0].Refusal)
	}
	member.Add(n.founder.Next(op.Grants{{Key: stranger.author.Key(), Role: "observer", Scope: "g"}}))
	n.converge(member, stranger)
}

func TestNewcomersWhoHaveNotHeardOfEachOther(t *testing.T) {
	n := newNet(t)
	left, right := n.enrol("left"), n.enrol("right")
	var nodes []*testNode
	for _, granter := range []*ledgertest.Author{left, right} {
		a, grant := granter.Enrol(ledgertest.Signer("new", granter.Key()), "volunteer", "g")
		nodes = append(nodes, n.start(a, append(slices.Clone(n.base), grant)...))
	}
	n.chain(nodes...)
	n.converge(nodes...)
}

func TestRevokedDeviceLearnsOfItAndReadsNoMore(t *testing.T) {
	n := newNet(t)
	nodes := n.members(2)
	honest, thief := nodes[0], nodes[1]
	stolen := thief.write()
	revocation := n.founder.Revoke(thief.author)
	honest.Add(revocation)
	secret := honest.write()
	n.chain(honest, thief)
	n.run(5 * time.Second)
	if thief.Pos(revocation) == 0 || thief.Pos(secret) != 0 || honest.Pos(stolen) != 0 {
		t.Errorf("thief has the revocation at %d and the secret at %d; its write is at %d",
			thief.Pos(revocation), thief.Pos(secret), honest.Pos(stolen))
	}
	honest.Add(n.founder.Next(op.Withdrawal{Revocation: revocation.Op().ID}))
	n.converge(nodes...)
	innocent(t, nodes...)
}

func TestAdmittedChainLongerThanAnyQuotaReachesEveryone(t *testing.T) {
	n := newNet(t)
	thief := n.enrol("thief")
	nodes := n.members(3)
	nodes[0].Add(writes(thief, 25_000)...)
	revocation := n.founder.Revoke(thief)
	nodes[1].Add(revocation)
	nodes[2].Add(revocation)
	n.chain(nodes...)
	if took := n.converge(nodes...); took > 15*time.Second {
		t.Errorf("two hops took %v of simulated time", took)
	}
	innocent(t, nodes...)
}

func TestRestoredDeviceCarriesOnFromBothBranches(t *testing.T) {
	for _, lengths := range [][2]int{{3, 3}, {2, 50}, {50, 2}} {
		n := newNet(t)
		nodes := n.members(3)
		lost := nodes[0]
		for range lengths[0] {
			nodes[1].Add(lost.write())
			lost.Add(nodes[1].write())
		}
		restored := n.start(lost.author, n.base...)
		var own op.Verified
		for range lengths[1] {
			own = restored.Do(restored.author.Signer, ledgertest.Shelter("g", "x"))
		}
		n.chain(restored, nodes[1], nodes[2])
		for nodes[1].Pos(own) == 0 && n.now.Before(time.Unix(1e9+30, 0)) {
			if len(restored.AckedBy(restored.Pos(own))) > 0 {
				t.Fatal("the other branch passed for an acknowledgement")
			}
			n.run(5 * time.Millisecond)
		}
		n.converge(restored, nodes[1], nodes[2])
		restored.write()
		n.converge(restored, nodes[1], nodes[2])
		if forked := nodes[2].Forked(); !slices.Equal(forked, []op.Key{lost.author.Key()}) {
			t.Errorf("forked keys: %v", forked)
		}
		innocent(t, n.nodes...)
	}
}

func TestEquivocationIsBounded(t *testing.T) {
	n := newNet(t)
	forker := n.enrol("forker")
	nodes := n.members(6)
	n.chain(nodes...)
	flood := branches(forker, 1200)
	for i, node := range nodes[:4] {
		n.link(n.start(forker, append(slices.Clone(n.base), flood[300*i:300*(i+1)]...)...), node)
	}
	n.run(3 * time.Second)
	for _, liar := range n.nodes[6:] {
		for id := range liar.peers {
			n.cut(liar, id)
		}
	}
	n.converge(nodes...)
	a, _ := nodes[5].Log().AuthorOf(forker.Key())
	if stored := len(nodes[5].Log().Tips(a)); stored > 4*(limit.Branches+1) {
		t.Errorf("%d branches stored", stored)
	}
	innocent(t, nodes[4:]...)
}

func TestCorruptCopyDoesNotBlockTheTrueOne(t *testing.T) {
	n := newNet(t)
	nodes := n.members(4)
	origin, liar, slow, victim := nodes[0], nodes[1], nodes[2], nodes[3]
	liar.tamper = func(frame []byte) (out []byte) {
		for len(frame) > 0 {
			var m message.Message
			m, frame, _ = message.Next(frame)
			switch m := m.(type) {
			case *message.Compact:
				m.Rest[len(m.Rest)-10]++
			case *message.Full:
				m.Op[len(m.Op)-10]++
			}
			out = message.Append(out, m)
		}
		return out
	}
	n.chain(origin, liar, victim)
	n.run(time.Second)
	for range 10 {
		origin.write()
		n.run(200 * time.Millisecond)
	}
	if victim.Log().Len() != origin.Log().Len()-10 || len(victim.dropped) != 1 || !errors.Is(victim.dropped[0], ErrMisbehaved) {
		t.Errorf("victim has %d operations of %d, and dropped %v", victim.Log().Len(), origin.Log().Len(), victim.dropped)
	}
	n.chain(origin, slow, victim)
	n.converge(origin, victim)
}

// FuzzReceive gives a frame to an engine in mid-conversation with a member.
func FuzzReceive(f *testing.F) {
	key := ledgertest.Signer(1).Key()
	name := message.Name{Author: message.Author{Key: &key}, Seq: 2}
	for _, ms := range [][]message.Message{
		{&message.Have{Entries: []message.Entry{{Name: name}}}, &message.Compact{Entry: 1, Near: []uint32{1}, Rest: []byte{0}}},
		{&message.Pull{Ranges: []message.Range{{From: 0, Count: 1}}}, &message.Credit{Head: 1, Limit: 9}, &message.Vouch{}},
		{&message.Tips{First: true, Last: true}, &message.WantAncestors{Most: 3, IDs: []op.ID{{}}}, &message.Again{}},
		{&message.Sync{}, &message.Refuse{}, &message.Ancestors{}, &message.Credentials{}, &message.ForkProof{}},
	} {
		var frame []byte
		for _, m := range ms {
			frame = message.Append(frame, m)
		}
		f.Add(frame, frame)
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		n := newNet(t)
		nodes := n.members(2)
		id := n.link(nodes[0], nodes[1])
		nodes[0].write()
		nodes[1].write()
		n.run(time.Second)
		held := nodes[0].Log().Len()
		nodes[1].tamper = func([]byte) []byte { return nil }
		for _, frame := range [][]byte{first, second} {
			nodes[0].Receive(n.now, id, frame)
			n.run(500 * time.Millisecond)
		}
		if grown := nodes[0].Log().Len() - held; uint64(grown) != nodes[0].counters.merges {
			t.Errorf("admitted %d operations that nobody signed", grown)
		}
	})
}

// Operations that a restored device gets back under its own key come late in
// its log, and yet do not cover what it admitted before them.
func TestRestoredDeviceVouchesForWhatItAdmittedFirst(t *testing.T) {
	n := newNet(t)
	thief := n.enrol("thief")
	nodes := n.members(2)
	nodes[1].Add(nodes[0].write(), n.founder.Revoke(thief))
	restored := n.start(nodes[0].author, append(slices.Clone(n.base), writes(thief, 1)...)...)
	n.chain(restored, nodes[1])
	n.converge(restored, nodes[1])
}

// A replica that has fallen behind is pushed more than its pool holds, all of it
// waiting for an operation that it missed.
func TestPushesLeaveRoomForWhatTheyWaitFor(t *testing.T) {
	n := newNet(t)
	nodes := n.members(2)
	n.chain(nodes...)
	nodes[0].write()
	n.run(time.Second)
	missed := false
	nodes[0].tamper = func(frame []byte) (out []byte) {
		for len(frame) > 0 {
			var m message.Message
			m, frame, _ = message.Next(frame)
			if _, isOp := m.(*message.Compact); isOp && !missed {
				missed = true
				continue
			}
			out = message.Append(out, m)
		}
		return out
	}
	for range 1500 {
		nodes[0].write()
	}
	for nodes[1].pool.count == 0 {
		n.run(5 * time.Millisecond)
	}
	if held := nodes[1].pool.bytes; held > limit.PoolBytesPerLink*6/10 {
		t.Errorf("pushes that cannot be used yet hold %d bytes", held)
	}
	n.converge(nodes...)
}

func TestAPostponedBarrierIsPassedOnAndComesLater(t *testing.T) {
	n := newNet(t)
	thief := n.enrol("thief")
	nodes := n.members(3)
	origin, busy, beyond := nodes[0], nodes[1], nodes[2]
	n.chain(nodes...)
	n.run(time.Second)
	postponing := true
	busy.Postpone = func(ledger.Valid) bool { return postponing }
	revocation := n.founder.Revoke(thief)
	origin.Add(revocation)
	later := origin.write()
	n.run(time.Second)
	if busy.Pos(revocation) != 0 || busy.Pos(later) != 0 || beyond.Pos(revocation) == 0 {
		t.Errorf("the barrier is at %d, what follows it at %d, and the next hop has it at %d", busy.Pos(revocation), busy.Pos(later), beyond.Pos(revocation))
	}
	if acks := origin.AckedBy(origin.Pos(revocation)); len(acks) != 0 {
		t.Errorf("acknowledged by %v, which has not saved it", acks)
	}
	postponing = false
	n.converge(nodes...)
	innocent(t, nodes...)
}

func TestWritesBetweenScreenAndAdmitSpread(t *testing.T) {
	n := newNet(t)
	nodes := n.members(3)
	n.chain(nodes...)
	n.run(time.Second)
	middle := nodes[1]
	for range 200 {
		nodes[0].write()
		n.run(5 * time.Millisecond)
		middle.Screen(n.now)
		middle.write()
		n.step(middle)
	}
	n.converge(nodes...)
	innocent(t, nodes...)
	if c := middle.counters; c.admitted != 200 || c.verified != 200 {
		t.Errorf("of 200 operations, %d were verified and %d admitted", c.verified, c.admitted)
	}
}
