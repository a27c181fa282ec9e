package engine_test

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/simnet"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

// The reader pulls nothing and gives no credit, so most of the sender's chain is only counted.
func TestASenderNamesAllThatItCounts(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, syncnet.Lossless)
	reader, sender := net.Add(), net.Add()
	reader.Tamper = func(_ *replica, m wire.Message) []wire.Message {
		switch m.(type) {
		case *wire.Credit, *wire.Pull, *wire.PullFull:
			return nil
		}
		return []wire.Message{m}
	}
	line(net, reader, sender)
	for batch := range slices.Chunk(chainOf(syncnet.NewAuthor("writer"), 3*wire.FirstWindow), 512) {
		sender.Import(batch...)
		net.Run(time.Second)
		peer := reader.Peer(sender)
		parts := reader.Engine.Owed(peer.Link)
		if len(parts) != 1 || len(parts[0].Heads) != 1 {
			t.Fatalf("one chain is owed, and the reader has %v", parts)
		}
		if name, _ := wire.NameOf(parts[0].Heads[0]); 1+uint64(name.Seq) < peer.Settled+uint64(peer.Behind) { // The genesis is listed too.
			t.Fatalf("the reader has been told of %d more after %d, and has the name of number %d", peer.Behind, peer.Settled, name.Seq)
		}
	}
}

func TestALinkThatKeepsUpIsSentNoHeads(t *testing.T) {
	t.Parallel()
	net := syncnet.New(t, syncnet.Lossless)
	reader, sender := net.Add(), net.Add()
	line(net, reader, sender)
	net.Run(time.Second)
	reader.Spy = func(_ *replica, m wire.Message) {
		if _, isHeads := m.(*wire.Heads); isHeads {
			t.Error("the reader is sent heads")
		}
	}
	for batch := range slices.Chunk(chainOf(syncnet.NewAuthor("writer"), 2000), 20) {
		sender.Import(batch...)
		net.Run(10 * time.Millisecond)
	}
}

func TestAListIsOutpacedOnlyByMoreThanItsTrafficExplains(t *testing.T) {
	t.Parallel()
	n := syncnet.New(t, simnet.FieldPath)
	pair := add(n, 2)
	writer, reader := pair[0], pair[1]
	line(n, pair...)
	n.Run(2 * time.Second)
	n.Poisson(200, n.Now().Add(5*time.Second), func() { writer.Write() })
	for range 500 {
		if n.Run(10 * time.Millisecond); reader.Peer(writer).IsOutpaced {
			t.Fatal("live traffic outpaces the list")
		}
	}
	for range 3000 {
		writer.Write()
	}
	for range 50 {
		if n.Run(10 * time.Millisecond); reader.Peer(writer).IsOutpaced {
			return
		}
	}
	t.Error("a backlog does not outpace the list")
}
