package engine_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/syncnet"
)

func TestOnlyAReplicaOnWhichNobodyWaitsGathersBatches(t *testing.T) {
	const busy, quiet = 10 * time.Millisecond, 100 * time.Millisecond
	star := func(_ *syncnet.Net, peers []*replica) []*replica { return peers }
	mesh := func(net *syncnet.Net, peers []*replica) []*replica {
		for i, peer := range peers {
			net.Link(peer, peers[:i]...)
		}
		return peers
	}
	distant := func(net *syncnet.Net, peers []*replica) []*replica {
		author := net.Add()
		net.Link(author, peers...)
		return []*replica{author}
	}
	for _, c := range []struct {
		name     string
		peers    int
		authors  func(*syncnet.Net, []*replica) []*replica
		writeGap time.Duration
		want     time.Duration
	}{
		{"in a busy mesh", 6, mesh, busy, limit.Step},
		{"in a quiet mesh", 6, mesh, quiet, 0},
		{"with fourteen peers", 14, mesh, busy, 0},
		{"with two peers", 2, mesh, busy, 0},
		{"at the centre of a star", 6, star, busy, 0},
		{"two hops from the author", 6, distant, busy, 0},
	} {
		net := syncnet.New(t, syncnet.Lossless)
		reader, peers := net.Add(), add(net, c.peers)
		net.Link(reader, peers...)
		authors := c.authors(net, peers)
		net.Run(5 * time.Second)
		for i := range int(2 * time.Second / c.writeGap) {
			authors[i%len(authors)].Write()
			net.Run(c.writeGap)
		}
		if got := reader.Engine.Cadence().Batch; got != c.want {
			t.Errorf("%s a batch is waited for %v, want %v", c.name, got, c.want)
		}
	}
}
