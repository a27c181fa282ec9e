package gossip

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// behind starts count members, of which all but the first hold a backlog. Its
// authors are too many for the first sketch.
func (n *testNet) behind(count, backlog int) []*testNode {
	authors := make([]*ledgertest.Author, 200)
	for i := range authors {
		authors[i] = n.enrol([]int{i})
		n.base = append(n.base, writes(authors[i], 1)...)
	}
	nodes := n.members(count)
	var missed []op.Verified
	for _, a := range authors {
		missed = append(missed, writes(a, backlog/len(authors))...)
	}
	for _, node := range nodes[1:] {
		node.Add(missed...)
	}
	return nodes
}

// until runs until the node holds that many operations, and returns how long that took.
func (n *testNet) until(node *testNode, held pos) time.Duration {
	n.t.Helper()
	start := n.now
	for node.Log().Len() < held {
		if n.run(5 * time.Millisecond); n.now.Sub(start) > 30*time.Second {
			n.t.Fatalf("%d operations after 30 s, want %d", node.Log().Len(), held)
		}
	}
	return n.now.Sub(start)
}

func TestOperationsFlowOnTheSecondRoundTrip(t *testing.T) {
	n := newNet(t)
	nodes := n.behind(2, 20_000)
	n.chain(nodes...)
	first := n.until(nodes[0], nodes[0].Log().Len()+1)
	t.Log("the first after", first, "and the rest after another", n.converge(nodes...))
	if first >= 5*testDelay {
		t.Errorf("the first operation took %v", first)
	}
}

func TestRejoinResumesWhereItStopped(t *testing.T) {
	const backlog = 10_000
	for _, crash := range []bool{false, true} {
		n := newNet(t)
		nodes := n.behind(2, backlog)
		rejoiner, peer := nodes[0], nodes[1]
		id := n.link(rejoiner, peer)
		n.until(rejoiner, rejoiner.Log().Len()+backlog/4)
		n.cut(rejoiner, id)
		n.run(time.Second)
		if crash { // all that is left is the log
			rejoiner.Engine = New(rejoiner.Config, rejoiner.Replica.Ledger)
		}
		lacked, before := uint64(peer.Log().Len()-rejoiner.Log().Len()), peer.counters
		n.link(rejoiner, peer)
		n.converge(nodes...)
		if sent := peer.counters.served + peer.counters.pushed - before.served - before.pushed; lacked == 0 || sent != lacked {
			t.Errorf("crash %v: it lacked %d operations, and was sent %d", crash, lacked, sent)
		}
		innocent(t, nodes...)
	}
}

func TestServingARejoinDelaysNoLiveTraffic(t *testing.T) {
	n := newNet(t)
	nodes := n.behind(4, 20_000)
	rejoiner, writer, server, reader := nodes[0], nodes[1], nodes[2], nodes[3]
	n.chain(writer, server, reader)
	n.run(3 * time.Second)
	relay := func() time.Duration {
		writer.write()
		return n.until(reader, writer.Log().Len())
	}
	calm := slices.Max([]time.Duration{relay(), relay(), relay(), relay()})
	n.link(rejoiner, server)
	for range 5 {
		if took := relay(); took > calm+Tick {
			t.Errorf("a write took %v to cross the server, and %v before", took, calm)
		}
	}
	if server.counters.served == 0 {
		t.Error("no rejoin was being served")
	}
	n.converge(nodes...)
}

func TestARejoinerTellsOnlyItsBulkSourcesWhatItFetches(t *testing.T) {
	const backlog, peers = 12_000, limit.BulkSources + 2
	n := newNet(t)
	nodes := n.behind(1+peers, backlog)
	rejoiner, announced := nodes[0], 0
	watch(rejoiner, func(m *message.Have) { announced += len(m.Entries) })
	for _, peer := range nodes[1:] {
		n.link(rejoiner, peer)
	}
	n.until(rejoiner, rejoiner.Log().Len()+backlog/10)
	rejoiner.write()
	n.converge(nodes...)
	rejoiner.write()
	if took := n.converge(nodes...); took > time.Second {
		t.Errorf("a write took %v afterwards", took)
	}
	n.run(time.Second)
	if announced > backlog*(limit.BulkSources+1) {
		t.Errorf("it announced %d entries", announced)
	}
	for _, peer := range nodes[1:] {
		honestAcks(t, peer, rejoiner, true)
	}
	innocent(t, nodes...)
}

func TestOperationsSavedWhileTheyAreBeingAssembledAreRecognised(t *testing.T) {
	n := newNet(t)
	nodes := n.behind(2, 6000)
	rejoiner, peer := nodes[0], nodes[1]
	n.link(rejoiner, peer)
	for start := n.now; rejoiner.checking == nil; n.run(5 * time.Millisecond) {
		if n.now.Sub(start) > 5*time.Second {
			t.Fatal("no lot was left to other cores")
		}
	}
	jobs := rejoiner.checking.jobs
	first := jobs[0].self
	for p := rejoiner.Log().Len() + 1; jobs[len(jobs)/2].named.pos == 0; p++ { // as an import would
		rejoiner.Add(peer.Get(p))
		rejoiner.observe()
	}
	rejoiner.finishChecking()
	if first.pos == 0 || rejoiner.Log().ID(first.pos) != first.id {
		t.Errorf("its children wait for an operation that is saved, at position %d", first.pos)
	}
	if n.converge(nodes...); rejoiner.counters.spoiled != 0 {
		t.Errorf("%d operations were spoiled", rejoiner.counters.spoiled)
	}
	innocent(t, nodes...)
}

func TestOnlyASoleSourceThatDeliversSkipsEarningItsWindow(t *testing.T) {
	for _, sources := range []int{1, 2} {
		n := newNet(t)
		nodes := n.behind(1+sources, 20_000)
		for _, peer := range nodes[1:] {
			n.link(nodes[0], peer)
		}
		n.until(nodes[0], nodes[0].Log().Len()+1)
		s := &nodes[0].links[0].source
		if window := s.limit - s.head; window > limit.OpeningWindow != (sources == 1) {
			t.Errorf("with %d sources, the first operation opened a window of %d", sources, window)
		}
	}
}
