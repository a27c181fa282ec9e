package gossip

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// boast makes a node claim a long backlog, of which it never comes to the end.
func boast(node *testNode) {
	node.tamper = func(frame []byte) (forged []byte) {
		for len(frame) > 0 {
			m, rest, _ := message.Next(frame)
			switch frame = rest; m := m.(type) {
			case *message.Level:
				continue
			case *message.Start:
				m.Backlog = 1 << 20
			}
			forged = message.Append(forged, m)
		}
		return forged
	}
}

// Members that come first take every place, and deliver just enough to keep it: either
// what the honest peer has, slowly, or writes of their own.
func TestLiarsCannotKeepAnHonestFeedParked(t *testing.T) {
	const backlog, perSecond = 3 * limit.BulkBacklog, 300
	for name, c := range map[string]struct {
		liars   int
		writing bool
	}{"trickling": {limit.BulkSources, false}, "writing": {limit.BulkSources, true}, "with more in the queue": {limit.BulkSources + 2, false}} {
		t.Run(name, func(t *testing.T) {
			n := newNet(t)
			author, scribbler := n.enrol("author"), n.enrol("scribbler")
			nodes := n.members(2 + c.liars)
			rejoiner, honest, liars := nodes[0], nodes[1], nodes[2:]
			missed := writes(author, backlog)
			honest.Add(missed...)
			last, base, given := missed[backlog-1].Op().ID, rejoiner.Log().Len(), 0
			for _, liar := range liars {
				boast(liar)
				n.link(rejoiner, liar)
			}
			const step = 100 * time.Millisecond
			trickle := func() {
				const count = int(perSecond * step / time.Second)
				var some []op.Verified
				if c.writing {
					some = writes(scribbler, count)
				} else { // a little beyond what the rejoiner has, from whichever peer
					upTo := min(max(int(rejoiner.Log().Len()-base), given)+count, backlog)
					some, given = missed[given:upTo], upTo
				}
				for _, liar := range liars[:limit.BulkSources] {
					liar.Add(some...)
				}
				n.run(step)
			}
			for range 10 {
				trickle()
			}
			start := n.now
			for n.link(rejoiner, honest); rejoiner.Log().Find(last) == 0; trickle() {
				if n.now.Sub(start) > 30*time.Second {
					t.Fatalf("after 30 s it has %d operations", rejoiner.Log().Len())
				}
			}
			t.Log(n.now.Sub(start))
		})
	}
}

// A member earns the shared pool, and fills it behind an operation that it only promises.
func TestASquatterLosesTheSharedPool(t *testing.T) {
	const earning, backlog = 25_000, 40_000
	n := newNet(t)
	nodes := n.members(3)
	victim, honest, liar := nodes[0], nodes[1], nodes[2]
	liar.Add(writes(liar.author, earning+backlog)...)
	watch(liar, func(m *message.Compact) {
		if m.Entry == earning {
			*m = message.Compact{Entry: earning}
		}
	})
	n.link(victim, liar)
	if n.run(3 * time.Second); victim.pool.bytes <= limit.PoolBytesShared {
		t.Fatalf("the liar holds only %d bytes", victim.pool.bytes)
	}
	honest.Add(writes(honest.author, backlog)...)
	n.link(victim, honest)
	if took := n.until(victim, victim.Log().Len()+backlog); took > 2*squatFor || victim.pool.bytes > 2*limit.PoolBytesPerLink {
		t.Errorf("the honest backlog took %v, and the liar still holds %d bytes", took, victim.pool.bytes)
	}
}

// On a full downlink every peer is late.
func TestAPhoneDoesNotAskAllItsPeersForTheSame(t *testing.T) {
	const backlog = 30_000
	n := newNet(t)
	nodes := n.behind(13, backlog)
	phone := nodes[0]
	phone.downlink = 1_600_000 / 8
	for _, peer := range nodes[1:] {
		peer.uplink = fieldUplink
		n.link(phone, peer)
	}
	if n.converge(phone, nodes[1]); phone.counters.pulled > 2*backlog {
		t.Errorf("it asked for %d operations of %d", phone.counters.pulled, backlog)
	}
}
