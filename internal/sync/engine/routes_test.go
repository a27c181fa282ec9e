package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A routedNet has a reader with two links that are next to the author, and six that are a hop further.
type routedNet struct {
	*syncnet.Net
	author, reader *replica
	near, far      []*replica
	pushes         map[*replica]int // that each peer has sent the reader
	mute           map[*replica]bool
}

const routedRate = 200

func newRoutedNet(t *testing.T) *routedNet {
	n := &routedNet{Net: syncnet.New(t, syncnet.Lossless), pushes: map[*replica]int{}, mute: map[*replica]bool{}}
	n.author, n.reader, n.near, n.far = n.Add(), n.Add(), add(n.Net, 2), add(n.Net, 6)
	detour := n.Add()
	n.Link(n.author, detour, n.near[0], n.near[1])
	n.Link(detour, n.far...)
	for _, peer := range slices.Concat(n.far, n.near) {
		n.Link(n.reader, peer)
		peer.Tamper = func(to *replica, m wire.Message) []wire.Message {
			if _, isPush := m.(*wire.Push); isPush && to == n.reader {
				if n.mute[peer] {
					return nil
				}
				n.pushes[peer]++
			}
			return []wire.Message{m}
		}
	}
	n.Run(time.Second)
	n.load(6 * time.Second)
	return n
}

func (n *routedNet) load(length time.Duration) []time.Duration {
	clear(n.pushes)
	return load(n.Net, routedRate, length, []*replica{n.author}, []*replica{n.reader})
}

func TestABusyReaderTakesTwoCopiesFromTheLinksNearestToTheAuthor(t *testing.T) {
	t.Parallel()
	n := newRoutedNet(t)
	writes := len(n.load(2 * time.Second))
	for _, peer := range n.near {
		atMost(t, "writes that a near link has not pushed", writes-n.pushes[peer], writes/20)
	}
	fromFar := 0
	for _, peer := range n.far {
		fromFar += n.pushes[peer]
	}
	atMost(t, "copies from the far links", fromFar, writes/4)
}

func TestAReaderLeavesUpstreamsThatStopPushing(t *testing.T) {
	t.Parallel()
	n := newRoutedNet(t)
	n.mute[n.near[0]] = true
	pulled := n.reader.Metric("pulled")
	n.load(time.Second)
	atMost(t, "pulls while one upstream is mute", n.reader.Metric("pulled")-pulled, 0)

	clear(n.mute)
	n.load(4 * time.Second)
	n.mute[n.near[0]], n.mute[n.near[1]] = true, true
	atMost(t, "the worst delay when both fall mute", slices.Max(n.load(3*time.Second)), time.Second)
	pulled = n.reader.Metric("pulled")
	n.load(time.Second)
	atMost(t, "pulls afterwards", n.reader.Metric("pulled")-pulled, 0)
}

func TestRoutesAreToldOnlyToPeersThatMayReadTheirAuthors(t *testing.T) {
	t.Parallel()
	n := newRoutedNet(t)
	stranger, outsider, revoked := n.Add(), n.Add(), n.far[0]
	n.reader.Allow(stranger.Author.Key(), history.Access{Reason: "who are you?"})
	n.reader.Allow(outsider.Author.Key(), history.Access{Member: true, Groups: []string{"north"}})
	n.reader.Allow(revoked.Author.Key(), history.Access{Until: n.reader.Len(), Reason: "revoked"})
	told := map[*replica]int{}
	n.reader.Tamper = func(to *replica, m wire.Message) []wire.Message {
		if routes, isRoutes := m.(*wire.Routes); isRoutes {
			told[to] += len(routes.Changes)
		}
		return []wire.Message{m}
	}
	n.Link(n.reader, stranger, outsider)
	n.author.Author = syncnet.NewAuthor("a second author")
	n.load(3 * time.Second)
	if told[n.near[0]] == 0 {
		t.Fatal("no route was sent, so this proves nothing")
	}
	atMost(t, "routes that were told to the others", told[stranger]+told[outsider]+told[revoked], 0)
}

func TestASmallNetworkPushesAroundAMissingLink(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, syncnet.Lossless)
	r := add(net, 8)
	reader, stranger := r[0], r[1]
	net.Link(reader, r[2:]...)
	for n := 1; n < len(r); n++ {
		net.Link(r[n], r[n+1:]...)
	}
	load(net, 40, 4*time.Second, r[1:], r)
	pulled, duplicates := reader.Metric("pulled"), reader.Metric("duplicates")
	load(net, 40, 2*time.Second, r[2:], r)
	atMost(t, "second copies of its peers' writes", reader.Metric("duplicates")-duplicates, 0)
	load(net, 4, 2*time.Second, []*replica{stranger}, r)
	atMost(t, "pulls", reader.Metric("pulled")-pulled, 0)
}
