package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/long"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// A replica that can check 10,000 operations a second lacks 41,000, which two honest peers have. Twelve
// members link first, and each feeds it about 1,500 valid writes of its own a second. All times are simulated.
func TestLiarsWhoWriteQuicklyGetOnlyTheirOwnTurns(t *testing.T) {
	long.Test(t)
	t.Parallel()
	catchUpAmongHastyLiars(t, 2, 40)
}

// An equal part of the processor would not do for one honest link in thirteen.
func TestOneHonestPeerIsEnoughAmongLiarsWhoWriteQuickly(t *testing.T) {
	long.Test(t)
	t.Parallel()
	catchUpAmongHastyLiars(t, 1, 40)
}

func catchUpAmongHastyLiars(t *testing.T, honestPeers, honestSponsors int) {
	ops := weave("member", honestSponsors, 41_000)
	net := syncnet.New(t, syncnet.Lossless)
	reader := net.Add()
	reader.Cost = 100 * time.Microsecond
	for _, author := range syncnet.Authors("hasty", 12) {
		liar := net.Add(chainOf(author, 45_000)...)
		liar.Line.Up = 200_000
		liar.Tamper = func(_ *replica, m wire.Message) []wire.Message {
			switch m := m.(type) {
			case *wire.Level, *wire.Locate, *wire.Open, *wire.Tips: // Its backlog never ends, and it reads nothing.
				return nil
			case *wire.Entries:
				m.Backlog = 10_000_000
			}
			return []wire.Message{m}
		}
		net.Link(reader, liar)
	}
	net.Run(4500 * time.Millisecond)
	honest := add(net, honestPeers, ops...)
	net.Link(reader, honest...)
	net.Run(30 * time.Second)
	if !reader.Has(last(ops)) {
		fetched := reader.Peer(honest[0]).Fetched
		for _, peer := range honest[1:] {
			fetched += reader.Peer(peer).Fetched
		}
		t.Errorf("after 30 s the reader holds %d operations, and only %d of the honest %d", reader.Len(), fetched, len(ops))
	}
}
