package gossip

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const (
	phoneUplink = 750_000 / 8
	fieldUplink = 50_000_000 / 8
)

// heavyWrites signs a chain of about size bytes, with so many rows in each operation.
func heavyWrites(a *ledgertest.Author, size, rows int) (ops []op.Verified) {
	body := slices.Repeat(ledgertest.Shelter("g", strings.Repeat("x", 100)), rows)
	for size > 0 {
		ops = append(ops, a.Next(body))
		size -= len(ops[len(ops)-1].Op().Rest())
	}
	return ops
}

// readers links count nodes to each other, with four links each.
func (n *testNet) readers(count, uplink int) []*testNode {
	nodes := n.members(count)
	for i, node := range nodes {
		node.uplink = uplink
		n.link(node, nodes[(i+1)%count])
		n.link(node, nodes[(i+5)%count])
	}
	return nodes
}

func bothWays(t *testing.T, test func(t *testing.T, smooth bool)) {
	for _, smooth := range []bool{false, true} {
		t.Run(fmt.Sprint("smooth=", smooth), func(t *testing.T) {
			t.Parallel()
			test(t, smooth)
		})
	}
}

// One copy takes 11 s to leave the phone, and one for each reader would take 220.
func TestABacklogLeavesAPhoneAboutOnce(t *testing.T) {
	for _, rows := range []int{1, 64} {
		bothWays(t, func(t *testing.T, smooth bool) {
			n := newNet(t)
			writer := n.enrol("writer")
			phone := n.members(1)[0]
			nodes := n.readers(20, fieldUplink)
			phone.Add(heavyWrites(writer, 1<<20, rows)...)
			phone.uplink, phone.smooth = phoneUplink, smooth
			for _, reader := range nodes {
				n.link(phone, reader)
			}
			n.converge(append(nodes, phone)...)
			innocent(t, append(nodes, phone)...)
		})
	}
}

// announceNothing makes a node a reader that passes nothing on.
func announceNothing(frame []byte) (out []byte) {
	for len(frame) > 0 {
		var m message.Message
		m, frame, _ = message.Next(frame)
		switch m.(type) {
		case *message.Have, *message.Compact:
		default:
			out = message.Append(out, m)
		}
	}
	return out
}

// One copy takes 6.5 s to leave the phone. The four bad readers are there first.
func TestBadReadersCostOthersLittle(t *testing.T) {
	for _, c := range []struct {
		name  string
		spoil func(n *testNet, bad, good *testNode)
	}{
		{"mute, behind a proxy", func(_ *testNet, bad, _ *testNode) { bad.tamper, bad.swallows = announceNothing, 300<<10 }},
		{"slow", func(_ *testNet, bad, _ *testNode) { bad.downlink = 5000 }},
		{"slow, and relaying", func(n *testNet, bad, good *testNode) { bad.downlink = 10_000; n.link(bad, good) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := newNet(t)
			writer := n.enrol("writer")
			nodes := n.members(10)
			phone, bad, good := nodes[0], nodes[1:5], nodes[5:]
			phone.Add(heavyWrites(writer, 600_000, 40)...)
			phone.uplink, phone.smooth = phoneUplink, true
			for _, reader := range good {
				reader.uplink = fieldUplink
			}
			n.chain(good...)
			for i, reader := range bad {
				c.spoil(n, reader, good[i])
				n.link(phone, reader)
			}
			n.run(time.Second)
			for _, reader := range good {
				n.link(phone, reader)
			}
			if took := n.converge(append(good, phone)...); took > 15*time.Second {
				t.Errorf("took %v of simulated time", took)
			}
		})
	}
}

func TestReadersThatAnnounceNothingAreServed(t *testing.T) {
	for _, count := range []int{1, 4} {
		n := newNet(t)
		writer := n.enrol("writer")
		nodes := n.members(1 + count)
		nodes[0].Add(heavyWrites(writer, 4<<20, 64)...)
		nodes[0].uplink = fieldUplink
		for _, reader := range nodes[1:] {
			reader.tamper = announceNothing
			n.link(nodes[0], reader)
		}
		n.converge(nodes...)
	}
}

// Each would take 10 s alone, and has no other peer.
func TestSlowReadersOfAFastUplinkAreServedTogether(t *testing.T) {
	n := newNet(t)
	writer := n.enrol("writer")
	nodes := n.members(11)
	nodes[0].Add(heavyWrites(writer, 500_000, 40)...)
	nodes[0].uplink = fieldUplink
	for _, reader := range nodes[1:] {
		reader.downlink = 50_000
		n.link(nodes[0], reader)
	}
	n.converge(nodes...)
}

func TestReadersThatStallDoNotHoldUpAnother(t *testing.T) {
	bothWays(t, readersThatStallDoNotHoldUpAnother)
}

func readersThatStallDoNotHoldUpAnother(t *testing.T, smooth bool) {
	n := newNet(t)
	writer := n.enrol("writer")
	nodes := n.members(12)
	hub, reader := nodes[0], nodes[11]
	hub.Add(heavyWrites(writer, 8<<20, 64)...)
	hub.smooth = smooth
	hub.uplink, hub.unread = fieldUplink, map[LinkID]int{}
	for _, idler := range nodes[1:11] {
		hub.unread[n.link(hub, idler)] = 0
	}
	n.run(time.Second)
	n.link(hub, reader)
	if took := n.converge(hub, reader); took > 7*time.Second {
		t.Errorf("took %v of simulated time", took)
	}
}

// A reader may wait longer for its turn than it would for an answer.
func TestNoReaderGivesUpWhileItWaits(t *testing.T) { bothWays(t, noReaderGivesUpWhileItWaits) }

func noReaderGivesUpWhileItWaits(t *testing.T, smooth bool) {
	n := newNet(t)
	writer := n.enrol("writer")
	nodes := n.members(30)
	hub := nodes[0]
	hub.Add(heavyWrites(writer, 1<<20, 64)...)
	hub.uplink, hub.smooth = phoneUplink/4, smooth
	for _, reader := range nodes[1:] {
		n.link(hub, reader)
	}
	n.run(100 * time.Second)
	innocent(t, nodes...)
}
