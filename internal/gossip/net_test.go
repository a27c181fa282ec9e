package gossip

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A testNet joins engines by lossless links of one delay, in simulated time.
// Faults and scale are the simulator's business; this is for single cases.
type testNet struct {
	t       testing.TB
	now     time.Time
	nodes   []*testNode
	flight  []delivery // in order of arrival
	lastID  LinkID
	genesis op.Verified
	founder *ledgertest.Author
	base    []op.Verified // what every new node holds
	bytes   int
}

type testNode struct {
	*ledgertest.Replica
	*Engine
	author *ledgertest.Author
	peers  map[LinkID]*testNode
	// tamper, if set, changes every frame that the node sends.
	tamper  func([]byte) []byte
	dropped []error
	// uplink, if set, is the bytes a second that all its links share, in one queue.
	uplink     int
	uplinkFree time.Time
	smooth     bool // it is told of its queues byte by byte, as by a socket, and not frame by frame
	// unread is the bytes queued on links whose peers stopped reading at the first long frame.
	unread map[LinkID]int
	// downlink, if set, is the bytes a second at which it reads those that have an uplink.
	downlink     int
	downlinkFree time.Time
	// swallows is how many bytes on their way to it are hidden from their sender, as by a proxy.
	swallows int
}

type delivery struct {
	at    time.Time
	to    *testNode
	link  LinkID
	frame []byte
}

const testDelay = 50 * time.Millisecond

func newNet(t testing.TB) *testNet {
	founder := ledgertest.Signer("founder")
	genesis := ledgertest.Genesis(examples.Flood, 1, founder)
	return &testNet{t: t, now: time.Unix(1e9, 0), genesis: genesis, founder: ledgertest.Founder(founder, genesis), base: []op.Verified{genesis}}
}

// enrol makes a coordinator whose grant is in every node made afterwards.
func (n *testNet) enrol(name any) *ledgertest.Author {
	a, grant := n.founder.Enrol(ledgertest.Signer(name), "coordinator", "g")
	n.base = append(n.base, grant)
	return a
}

// members enrols and starts count nodes.
func (n *testNet) members(count int) []*testNode {
	var authors []*ledgertest.Author
	for i := range count {
		authors = append(authors, n.enrol(len(n.nodes)+i))
	}
	var nodes []*testNode
	for _, a := range authors {
		nodes = append(nodes, n.start(a, n.base...))
	}
	return nodes
}

func (n *testNet) start(a *ledgertest.Author, ops ...op.Verified) *testNode {
	r := ledgertest.New(n.t, ops...)
	if len(ops) == 0 {
		var err error
		if r.Ledger, err = ledger.Open(r.Log(), n.genesis.Op().ID); err != nil {
			n.t.Fatal(err)
		}
	}
	seed := sha256.Sum256(fmt.Append(nil, len(n.nodes)))
	node := &testNode{Replica: r, Engine: New(Config{Signer: a.Signer, Seed: seed}, r.Ledger), author: a, peers: map[LinkID]*testNode{}}
	n.nodes = append(n.nodes, node)
	return node
}

func (n *testNet) link(a, b *testNode) LinkID {
	n.lastID++
	a.peers[n.lastID], b.peers[n.lastID] = b, a
	a.Connect(n.now, n.lastID, b.author.Key())
	b.Connect(n.now, n.lastID, a.author.Key())
	return n.lastID
}

func (n *testNet) chain(nodes ...*testNode) {
	for i := 1; i < len(nodes); i++ {
		n.link(nodes[i-1], nodes[i])
	}
}

func (n *testNet) cut(a *testNode, id LinkID) {
	if b := a.peers[id]; b != nil {
		a.Disconnect(n.now, id)
		b.Disconnect(n.now, id)
		delete(a.peers, id)
		delete(b.peers, id)
	}
}

func (n *testNet) step(node *testNode) {
	node.Admit(n.now)
	node.Save()
	for _, out := range node.Flush(n.now, func(id LinkID) int { return n.unsent(node, id) }) {
		if out.Drop != nil {
			node.dropped = append(node.dropped, out.Drop)
			n.cut(node, out.Link)
			continue
		}
		if node.tamper != nil {
			out.Frame = node.tamper(out.Frame)
		}
		if queued, ok := node.unread[out.Link]; ok && (queued > 0 || len(out.Frame) > 32<<10) {
			node.unread[out.Link] += len(out.Frame)
			continue
		}
		n.bytes += len(out.Frame)
		if node.uplinkFree.Before(n.now) {
			node.uplinkFree = n.now
		}
		if node.uplink > 0 {
			node.uplinkFree = node.uplinkFree.Add(time.Duration(len(out.Frame)) * time.Second / time.Duration(node.uplink))
		}
		d := delivery{node.uplinkFree.Add(testDelay), node.peers[out.Link], out.Link, out.Frame}
		if to := d.to; to != nil && to.downlink > 0 && node.uplink > 0 {
			if to.downlinkFree.Before(d.at) {
				to.downlinkFree = d.at
			}
			to.downlinkFree = to.downlinkFree.Add(time.Duration(len(out.Frame)) * time.Second / time.Duration(to.downlink))
			d.at = to.downlinkFree
		}
		n.flight = slices.Insert(n.flight, sort.Search(len(n.flight), func(i int) bool { return n.flight[i].at.After(d.at) }), d)
	}
}

func (n *testNet) unsent(node *testNode, id LinkID) (bytes int) {
	if node.uplink == 0 {
		return 0
	}
	bytes = node.unread[id]
	for _, d := range n.flight {
		if d.link != id || d.to == node || !d.at.After(n.now.Add(testDelay)) {
			continue
		}
		if node.smooth {
			bytes += min(len(d.frame), int(d.at.Sub(n.now.Add(testDelay)).Seconds()*float64(node.uplink)))
		} else {
			bytes += len(d.frame)
		}
	}
	if peer := node.peers[id]; peer != nil {
		bytes = max(0, bytes-peer.swallows)
	}
	return bytes
}

func (n *testNet) run(d time.Duration) {
	for end := n.now.Add(d); n.now.Before(end); n.now = n.now.Add(5 * time.Millisecond) {
		for len(n.flight) > 0 && !n.flight[0].at.After(n.now) {
			d := n.flight[0]
			if n.flight = n.flight[1:]; d.to != nil {
				d.to.Receive(n.now, d.link, d.frame)
			}
		}
		for _, node := range n.nodes {
			if node.seen != node.Log().Saved() || !node.Deadline().IsZero() && !node.Deadline().After(n.now) {
				n.step(node)
			}
		}
	}
}

// converge runs until the nodes have the same heads, and returns how long that took.
func (n *testNet) converge(nodes ...*testNode) time.Duration {
	n.t.Helper()
	start := n.now
	for slices.ContainsFunc(nodes, func(node *testNode) bool { return !slices.Equal(node.heads(), nodes[0].heads()) }) {
		if n.now.Sub(start) > 30*time.Second {
			for i, node := range nodes {
				n.t.Logf("node %d: %d operations, %+v, dropped %v, %+v", i, node.Log().Len(), node.counters, node.dropped, node.Peers())
			}
			n.t.Fatal("no convergence in 30 s")
		}
		n.run(10 * time.Millisecond)
	}
	return n.now.Sub(start)
}

func (node *testNode) heads() (ids []op.ID) {
	for _, p := range node.Log().Heads() {
		ids = append(ids, node.Log().ID(p))
	}
	slices.SortFunc(ids, op.ID.Compare)
	return ids
}

func (node *testNode) write() op.Verified {
	return node.Do(node.author.Signer, ledgertest.Report("g", "s", 1))
}

// writes signs a chain of count operations.
func writes(a *ledgertest.Author, count int) (ops []op.Verified) {
	for i := range count {
		a.Time++
		ops = append(ops, a.Next(ledgertest.Report("g", "s", int64(i%100))))
	}
	return ops
}

// branches signs count operations that all follow a's last.
func branches(a *ledgertest.Author, count int) (ops []op.Verified) {
	for i := range count {
		fork := *a
		ops = append(ops, fork.Next(ledgertest.Shelter("g", fmt.Sprint(i))))
	}
	return ops
}

// innocent fails the test if any of the nodes has dropped or charged a peer.
func innocent(t *testing.T, nodes ...*testNode) {
	t.Helper()
	for i, node := range nodes {
		if r := node.counters.refused; len(node.dropped) > 0 || r[reasonSignature]+r[reasonInvalid]+r[reasonRate] > 0 {
			t.Errorf("node %d blamed an honest peer: dropped %v, refused %v", i, node.dropped, r)
		}
	}
}
