package gossip

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/sync/sketch"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A crowd is enough authors for landmarks to be used, and a history in which
// each has written once.
type crowd struct {
	*testNet
	authors []*ledgertest.Author
	head    op.Verified
}

func newCrowd(t *testing.T) *crowd {
	c := &crowd{testNet: newNet(t)}
	for i := range 1400 {
		c.authors = append(c.authors, c.enrol([]int{i}))
	}
	c.head = c.base[len(c.base)-1]
	c.base = append(c.base, c.inTurn(c.authors)...)
	c.head = c.base[len(c.base)-1]
	return c
}

// inTurn has each author write on top of the last, starting from the history's head.
func (c *crowd) inTurn(authors []*ledgertest.Author) (ops []op.Verified) {
	last := c.head
	for _, a := range authors {
		a.Time++
		last = a.Next(ledgertest.Report("g", "s", 1), last)
		ops = append(ops, last)
	}
	return ops
}

// apart starts two members, and gives each the writes of half of the crowd.
func (c *crowd) apart() []*testNode {
	nodes := c.members(2)
	for i, node := range nodes {
		half := c.authors[i*700:][:700]
		node.Add(c.inTurn(slices.Concat(half, half))...)
	}
	return nodes
}

// watch counts what a node sends, by type, and lets edit change it.
func watch[M message.Message](node *testNode, edit func(M)) *int {
	count, earlier := new(int), node.tamper
	node.tamper = func(frame []byte) (out []byte) {
		if earlier != nil {
			frame = earlier(frame)
		}
		for len(frame) > 0 {
			m, rest, _ := message.Next(frame)
			if m, ok := m.(M); ok {
				if *count++; edit != nil {
					edit(m)
				}
			}
			out, frame = message.Append(out, m), rest
		}
		return out
	}
	return count
}

// honestAcks fails the test if from takes to to hold what it does not, or, if
// complete, the reverse.
func honestAcks(t *testing.T, from, to *testNode, complete bool) {
	t.Helper()
	for p, e := range from.Log().Entries(1, from.Log().Len()) {
		if acked, held := len(from.AckedBy(p)) > 0, to.Log().Find(e.ID) != 0; acked != held && (acked || complete) {
			t.Fatalf("operation %d: acknowledged %v, held %v", p, acked, held)
		}
	}
}

func TestALongAbsenceNeedsNoList(t *testing.T) {
	c := newCrowd(t)
	nodes := c.apart()
	a, b := nodes[0], nodes[1]
	lists, sketches := watch[*message.Tips](a, nil), watch[*message.Sync](a, nil)
	c.chain(nodes...)
	if first := c.until(a, a.Log().Len()+1); first >= 5*testDelay {
		t.Errorf("the first operation took %v", first)
	}
	honestAcks(t, a, b, false)
	c.converge(nodes...)
	if *lists+*sketches > 0 || b.counters.cuts != 1 || a.counters.duplicates > 0 {
		t.Errorf("%d lists, %d more sketches, %+v", *lists, *sketches, a.counters)
	}
	c.run(time.Second)
	honestAcks(t, a, b, true)
	innocent(t, nodes...)
}

func TestWhatBothHeldAboveTheCutIsAcknowledged(t *testing.T) {
	c := newCrowd(t)
	nodes := c.apart()
	a, b := nodes[0], nodes[1]
	// a's cut is far too shallow. b lists its tips, and so is told of nothing that both hold.
	watch(a, func(m *message.Locate) { m.Marks = m.Marks[len(m.Marks)-1:] })
	watch(a, func(m *message.Landmarks) { m.Marks = nil })
	c.chain(nodes...)
	c.converge(nodes...)
	if c.run(time.Second); b.counters.cuts != 1 {
		t.Fatal("no cut was made")
	}
	honestAcks(t, b, a, true)
	innocent(t, nodes...)
}

func TestStragglersBelowTheCutAreFed(t *testing.T) {
	c := newCrowd(t)
	a, b := c.enrol("a"), c.enrol("b")
	early := writes(c.authors[0], 1) // saved long ago, and its chain goes on above the cut
	nodes := []*testNode{c.start(a, c.base...), c.start(b, slices.Insert(slices.Clone(c.base), 1500, early...)...)}
	nodes[1].Add(c.inTurn(c.authors[:1399])...)
	nodes[1].Add(writes(c.authors[1399], 1)...)
	c.chain(nodes...)
	c.converge(nodes...)
	if nodes[1].counters.cuts != 1 || nodes[0].counters.rescues+nodes[0].counters.spoiled > 0 {
		t.Errorf("%+v and %+v", nodes[0].counters, nodes[1].counters)
	}
	innocent(t, nodes...)
}

func TestAForkAboveTheCutIsFound(t *testing.T) {
	c := newCrowd(t)
	forker := c.enrol("forker")
	nodes := c.members(2)
	// Nothing descends from either branch, so only a wrong sum can show them.
	for i, node := range nodes {
		twin := *forker
		node.Add(twin.Next(ledgertest.Report("g", "s", int64(i)), c.head))
		node.AlwaysCut = true
		watch(node, func(m *message.SyncBelow) { m.Beyond = nil })
		watch(node, func(m *message.Locate) { m.Marks = m.Marks[len(m.Marks)-1:] })
	}
	c.chain(nodes...)
	for range 100 {
		c.run(Tick)
		honestAcks(t, nodes[0], nodes[1], false)
	}
	if c.converge(nodes...); nodes[0].counters.mismatches+nodes[1].counters.mismatches == 0 {
		t.Error("the fork was not hidden")
	}
	innocent(t, nodes...)
}

func TestUselessLandmarksFallBackToAList(t *testing.T) {
	c := newCrowd(t)
	nodes := c.apart()
	lists := watch[*message.Tips](nodes[0], nil)
	watch(nodes[1], func(m *message.Landmarks) { m.Marks = nil })
	c.chain(nodes...)
	if c.converge(nodes...); *lists != 1 {
		t.Errorf("%d lists", *lists)
	}
	innocent(t, nodes...)
}

func TestAWrongHadAcknowledgesNothing(t *testing.T) {
	n := newNet(t)
	liar := n.enrol("liar")
	node := n.members(1)[0]
	p := n.puppet(liar.Key(), node)
	p.say(&message.Tips{First: true, Last: true, Salt: sketch.Salt{1, 2, 3, 4}})
	id := node.Log().ID(1)
	sum := p.link().feed.salt.Hash((*[32]byte)(&id))
	if p.say(&message.Had{Entries: []uint64{0}, Sum: sum + 1}, &message.Had{Entries: []uint64{0, 1 << 40}, Sum: sum}); len(node.AckedBy(1)) > 0 {
		t.Error("a wrong sum was believed")
	}
	if p.say(&message.Had{Entries: []uint64{0}, Sum: sum}); len(node.AckedBy(1)) != 1 {
		t.Error("a right sum was not believed")
	}
}

func TestCutsAreRationed(t *testing.T) {
	c := newCrowd(t)
	liar := c.enrol("liar")
	node := c.members(1)[0]
	var declined int
	watch(node, func(m *message.Retry) { declined += int(1 - min(1, m.Symbols)) })
	p := c.puppet(liar.Key(), node)
	cut := &message.SyncBelow{Sync: message.Sync{Sketch: make(sketch.Sketch, 1)}, Depth: 1}
	p.link().conduct.cuts = bucket{spent: 1 << 30, at: c.now}
	if p.say(cut); declined != 1 || node.counters.cuts > 0 || node.cut != nil {
		t.Errorf("a peer in debt: %d declined, %+v", declined, node.counters)
	}
	p.link().conduct.cuts = bucket{}
	if p.say(cut, cut); declined != 2 || p.link().conduct.cuts.spent < lookupCost*1400 {
		t.Errorf("two at once: %d declined, and charged %v", declined, p.link().conduct.cuts.spent)
	}
}
