package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A fedNet is a busy network with one replica that is short of processor time.
type fedNet struct {
	*syncnet.Net
	short           *replica
	linked, writers []*replica
	pushes          map[*replica]int // that each peer has sent the short replica
	// lie, if set, says which messages its feeder keeps from the short replica.
	lie  func(wire.Message) bool
	liar *replica
}

const fedRate = 250

func newFedNet(t *testing.T) *fedNet {
	n := &fedNet{Net: syncnet.New(t, simnet.FieldPath), pushes: map[*replica]int{}}
	n.short, n.linked, n.writers = n.Add(), add(n.Net, 6), add(n.Net, 3)
	n.short.Engine.SetStrain(engine.Short)
	n.short.Engine.SetSaturated(true)
	n.Link(n.short, n.linked...)
	mesh(n.Net, slices.Concat(n.linked, n.writers), 4)
	for _, peer := range n.linked {
		peer.Tamper = func(to *replica, m wire.Message) []wire.Message {
			if to == n.short && peer == n.liar && n.lie(m) {
				return nil
			}
			if _, isPush := m.(*wire.Push); isPush && to == n.short {
				n.pushes[peer]++
			}
			return []wire.Message{m}
		}
	}
	n.load(4 * time.Second)
	return n
}

// load returns how long the writes of a period took to reach the short replica, and how many there were.
func (n *fedNet) load(length time.Duration) (took *[]time.Duration, written *int) {
	clear(n.pushes)
	took = new([]time.Duration)
	written = timeWrites(n.Net, fedRate, length, n.writers, []*replica{n.short}, took)
	n.Run(length)
	return took, written
}

// feeder is the peer that has pushed most in the last period.
func (n *fedNet) feeder() *replica {
	return slices.MaxFunc(n.linked, func(a, b *replica) int { return n.pushes[a] - n.pushes[b] })
}

func TestAShortReplicaTakesOneCopyFromOnePeerUntilItHasTimeAgain(t *testing.T) {
	t.Parallel()
	n := newFedNet(t)
	duplicates, pushed := n.short.Metric("duplicates"), n.short.Metric("pushed")
	took, written := n.load(3 * time.Second)
	atMost(t, "p99", p99(*took), 700*time.Millisecond)
	atMost(t, "second copies", n.short.Metric("duplicates")-duplicates, *written/20)
	atMost(t, "operations that its feeder has not pushed", *written-n.pushes[n.feeder()], *written/10)
	atMost(t, "operations that it has relayed", n.short.Metric("pushed")-pushed, *written/10)

	n.short.Engine.SetStrain(engine.Easy)
	n.load(time.Second)
	atMost(t, "links that stand by afterwards", n.short.Metric("standby_links"), 0)
}

func TestAShortReplicaIsNotFedByAPeerThatIsShortToo(t *testing.T) {
	t.Parallel()
	n := newFedNet(t)
	first := n.feeder()
	first.Engine.SetStrain(engine.Short)
	n.load(2 * time.Second)
	n.load(time.Second)
	atMost(t, "pushes from that peer", n.pushes[first], 0)
}

func TestAShortReplicaTakesNoFeederWhileHalfOfItsPeersAreShortToo(t *testing.T) {
	t.Parallel()
	n := newFedNet(t)
	refuseToFeed(slices.DeleteFunc(slices.Clone(n.linked), func(r *replica) bool { return r == n.feeder() })[:len(n.linked)/2])
	n.load(2 * time.Second)
	atMost(t, "links that stand by", n.short.Metric("standby_links"), 0)
}

func TestAShortReplicaLeavesAFeederThatWithholds(t *testing.T) {
	t.Parallel()
	lies := map[string]func(wire.Message) bool{
		"everything":                func(wire.Message) bool { return true },
		"the records that it lists": isRecord,
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newFedNet(t)
			n.liar, n.lie = n.feeder(), lie
			first, _ := n.load(3 * time.Second)
			atMost(t, "the worst delay when it begins to", slices.Max(*first), 1500*time.Millisecond)
			later, written := n.load(2 * time.Second)
			atMost(t, "the p99 afterwards", p99(*later), 700*time.Millisecond)
			atMost(t, "operations that the next feeder has not pushed", *written-n.pushes[n.feeder()], *written/5)
		})
	}
}

func TestAFeederDoesNotKeepASaturatedReplicaFromABacklog(t *testing.T) {
	t.Parallel()
	const count, cost = 12_000, 600 * time.Microsecond
	backlog := syncnet.Weave(syncnet.Authors("crowd", 20), count)
	drain := func(lie func(wire.Message) bool) time.Duration {
		n := newFedNet(t)
		n.short.Cost = cost
		n.liar, n.lie = n.feeder(), lie
		for _, r := range slices.Concat(n.linked, n.writers) {
			r.Import(backlog...)
		}
		return n.Until(time.Minute, "the backlog has come", func() bool { return n.short.History.Has(backlog[count-1]) })
	}
	atMost(t, "the time", drain(func(wire.Message) bool { return false }), count*cost*5/4)
	atMost(t, "the time if the feeder only lists", drain(isRecord), count*cost*5/4)
}

// isRecord reports whether a message pushes a record or answers a pull.
func isRecord(m wire.Message) bool {
	switch m.(type) {
	case *wire.Push, *wire.Answer, *wire.Skip:
		return true
	}
	return false
}

// refuseToFeed has some replicas say that they are strained, and do all else as before.
func refuseToFeed(peers []*replica) {
	for _, peer := range peers {
		peer.Tamper = func(_ *replica, m wire.Message) []wire.Message {
			if credit, isCredit := m.(*wire.Credit); isCredit {
				credit.Pushes.Strained = true
			}
			return []wire.Message{m}
		}
	}
}
