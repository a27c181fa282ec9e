package gossip

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

func TestSlowUplinkKeepsItsQueueShortAndRecovers(t *testing.T) {
	n := newNet(t)
	writer := n.enrol("writer")
	nodes := n.members(9)
	hub := nodes[0]
	hub.Add(writes(writer, 6000)...)
	hub.uplink = 750_000 / 8
	for _, reader := range nodes[1:] {
		n.link(hub, reader)
	}
	n.run(15 * time.Second) // nothing is known of the uplink before the first answers have left
	for range 10 {
		n.run(time.Second)
		if queue := hub.uplinkFree.Sub(n.now); queue > 3*drainStretch || queue < 0 {
			t.Fatalf("the uplink's queue is %v long; want it busy, and short", queue)
		}
	}
	hub.uplink = 50_000_000 / 8
	if took := n.converge(nodes...); took > 4*time.Second {
		t.Errorf("the rest took %v of simulated time on a fast uplink", took)
	}
	innocent(t, nodes...)
}

func TestQueueThatMovesKeepsItsWholeAllowance(t *testing.T) {
	var d drain
	now, unsent := time.Unix(1e9, 0), 0
	for range 200 { // a megabyte a second, and never empty
		d.review(now, unsent)
		d.queue(now, unsent, limit.QueueBytes-unsent)
		if now, unsent = now.Add(Tick), limit.QueueBytes-50_000; d.allowance() != limit.QueueBytes {
			t.Fatalf("the allowance fell to %d", d.allowance())
		}
	}
}

func TestReconcilingWaitsForARescue(t *testing.T) {
	n := newNet(t)
	thief := n.enrol("thief")
	nodes := n.members(2)
	nodes[0].Add(writes(thief, 8000)...)
	reader := nodes[1]
	reader.Add(n.founder.Revoke(thief))
	id := n.link(nodes[0], reader)
	s := &reader.byID[id].source
	for end := n.now.Add(30 * time.Second); s.rescue == nil || !s.rescue.begun(); n.run(5 * time.Millisecond) {
		if n.now.After(end) {
			t.Fatal("no rescue began")
		}
	}
	r, syncs := s.rescue, reader.counters.syncs
	s.resyncBy(n.now)
	for ; s.rescue == r; n.run(5 * time.Millisecond) {
		if reader.counters.syncs > syncs {
			t.Fatal("reconciled during a rescue, which loses what it has fetched")
		}
	}
	n.converge(nodes...)
	if n.run(time.Second); reader.counters.syncs == syncs {
		t.Error("never reconciled")
	}
}
