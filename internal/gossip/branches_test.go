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

// restore replaces a node with one that has the same key and only these operations.
func (n *testNet) restore(old *testNode, backup ...op.Verified) *testNode {
	for id := range old.peers {
		n.cut(old, id)
	}
	return n.start(old.author, backup...)
}

func TestDeviceRestoredManyTimesCarriesOnAtFullSpeed(t *testing.T) {
	n := newNet(t)
	nodes := n.members(3)
	device, key := nodes[0], nodes[0].author.Key()
	n.chain(nodes...)
	device.write()
	n.converge(nodes...)
	for restores := 1; restores <= limit.MergedBranches-1; restores++ {
		if restores%3 == 0 { // with only its key, it writes once it has a grant
			device = n.restore(device)
			device.Add(n.base...)
		} else {
			device = n.restore(device, n.base...)
		}
		device.Do(device.author.Signer, ledgertest.Report("g", "restored", int64(restores)))
		n.link(device, nodes[1])
		for range 20 { // while its old branches arrive
			n.run(Tick)
			device.write()
		}
		if took := n.converge(device, nodes[1], nodes[2]); took > 10*time.Second {
			t.Fatalf("restore %d took %v to converge", restores, took)
		}
		if got := nodes[2].branches(key); got > 1+restores {
			t.Fatalf("%d restores made %d branches", restores, got)
		}
	}
	merges := nodes[1].counters.merges
	for range 300 {
		device.write()
	}
	if took := n.converge(device, nodes[1], nodes[2]); took > time.Second || nodes[1].counters.merges > merges {
		t.Errorf("its writes took %v, and %d merges to vouch for them", took, nodes[1].counters.merges-merges)
	}
	innocent(t, n.nodes...)
}

func TestRestoredDeviceBringsMoreThanThePoolHolds(t *testing.T) {
	n := newNet(t)
	nodes := n.members(3)
	for _, node := range nodes[1:] {
		node.Add(branches(nodes[0].author, 3*limit.Branches)...)
	}
	device := nodes[0]
	for restores := range 2 { // the first uses up what needs no merge
		device = n.restore(device, n.base...)
		for range 1 + 3000*restores {
			device.Do(device.author.Signer, ledgertest.Report("g", "restored", int64(restores)))
		}
		n.chain(device, nodes[1])
		t.Log(n.converge(device, nodes[1]))
	}
	n.chain(nodes[1:]...)
	t.Log(n.converge(device, nodes[1], nodes[2]))
	innocent(t, n.nodes...)
}

// Each holds branches of the other's that the other has lost, and nobody else can vouch.
func TestTwoOftenRestoredDevicesAloneConverge(t *testing.T) {
	n := newNet(t)
	nodes := n.members(2)
	for i, node := range nodes {
		node.Add(branches(nodes[1-i].author, 3*limit.Branches)...)
		node.write()
	}
	n.chain(nodes...)
	t.Log(n.converge(nodes...))
	innocent(t, nodes...)
}

// The forker sees every log. It gives each replica a different successor to each
// of its tips, and a new branch too, all dressed as a restored device's merges.
func TestForkerThatPosesAsRestoredIsBounded(t *testing.T) {
	n := newNet(t)
	forker := n.enrol("forker")
	nodes := n.members(5)
	n.chain(nodes...)
	var links []*puppet
	for _, node := range nodes {
		links = append(links, n.puppet(forker.Key(), node))
	}
	var halfway int
	var slowest time.Duration
	for round := range 40 {
		for _, p := range links {
			p.offer(poseAsRestored(forker, p.victim)...)
		}
		for _, node := range nodes {
			node.write()
		}
		slowest = max(slowest, n.converge(nodes...))
		if n.run(time.Second); round == 20 {
			halfway = nodes[0].branches(forker.Key())
		}
	}
	stored, most := nodes[0].branches(forker.Key()), limit.MergedBranches+(2*limit.Branches+1)*len(links)
	if t.Log(halfway, stored, slowest); stored > most || stored > halfway+len(links) || slowest > 5*time.Second {
		t.Errorf("%d branches stored, of at most %d; %d halfway; honest writes took %v", stored, most, halfway, slowest)
	}
	innocent(t, nodes...)
}

func poseAsRestored(forker *ledgertest.Author, victim *testNode) (ops []op.Verified) {
	var tips []op.Verified
	if a, ok := victim.Log().AuthorOf(forker.Key()); ok {
		for _, p := range victim.Log().Tips(a) {
			tips = append(tips, victim.Get(p))
		}
	}
	tips = tips[max(0, len(tips)-limit.MergedBranches):]
	next := func(seq uint32, prev op.ID) {
		forker.Time++
		fork := *forker
		fork.Seq, fork.Prev = seq, prev
		ops = append(ops, fork.Next(op.Merge{}, tips...))
	}
	for _, tip := range slices.Backward(tips[max(0, len(tips)-4*limit.Branches):]) {
		next(tip.Op().Seq, tip.Op().ID)
	}
	next(0, op.ID{})
	return ops
}

// offer sends operations out of turn, and lets no time pass.
func (p *puppet) offer(ops ...op.Verified) {
	for _, v := range ops {
		p.victim.Receive(p.n.now, p.id, message.Append(nil, &message.Offer{Op: v.Op().Encode()}))
	}
}

// A colluder forks too, and gives each replica a different hand that is within its
// allowance. If the next replica charged the colluder again, it would hold up the first.
func TestHonestReplicasAreNotHeldUpByWhatAColluderToldOthers(t *testing.T) {
	n := newNet(t)
	forker, colluder := n.enrol("forker"), n.enrol("colluder")
	nodes := n.members(8)
	hand := int(limit.VouchedBranches.Burst)
	flood := branches(forker, hand*len(nodes))
	for i, node := range nodes {
		fork, some := *colluder, flood[hand*i:][:hand]
		liar := n.start(colluder, slices.Concat(n.base, some, []op.Verified{fork.Next(op.Merge{}, some...)})...)
		id := n.link(liar, node)
		n.converge(liar, node)
		n.cut(liar, id)
		node.write()
	}
	n.chain(nodes...)
	if took := n.converge(nodes...); took > 5*time.Second {
		t.Errorf("honest writes took %v", took)
	}
	innocent(t, nodes...)
}

// The entries went out without ids, and the operations then name their parents by id.
func TestChainWhoseForkShowsMidwayIsNotTakenOneAtATime(t *testing.T) {
	n := newNet(t)
	writer := n.enrol("writer")
	nodes := n.members(2)
	nodes[0].Add(writes(writer, 400)...)
	n.chain(nodes...)
	for nodes[0].links[0].feed.told.end < 400 {
		n.run(5 * time.Millisecond)
	}
	nodes[0].markForked(nodes[0].authors.named(writer.Key()), 2)
	if took := n.converge(nodes...); took > 2*time.Second {
		t.Errorf("it took %v", took)
	}
	innocent(t, nodes...)
}
