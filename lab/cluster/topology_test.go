//go:build linux

package cluster

import (
	"math/rand/v2"
	"testing"
)

func TestTopology(t *testing.T) {
	for _, c := range []struct{ nodes, machines int }{{2, 1}, {9, 1}, {20, 1}, {100, 1}, {1000, 32}} {
		edges := Topology(rand.New(rand.NewPCG(1, 2)), c.nodes, c.machines)
		peers, seen := make([]int, c.nodes), map[Edge]bool{}
		for _, e := range edges {
			if e.From == e.To || seen[e] || c.machines > 1 && e.From%c.machines == e.To%c.machines {
				t.Fatalf("%+v: bad link %v", c, e)
			}
			seen[e], seen[Edge{e.To, e.From}] = true, true
			peers[e.From]++
			peers[e.To]++
		}
		for node, n := range peers {
			if n < min(FewestPeers, c.nodes-1) || n > MostPeers {
				t.Errorf("%+v: node %d has %d peers", c, node, n)
			}
		}
		if mean := 2 * float64(len(edges)) / float64(c.nodes); c.nodes == 1000 && (mean < 15.5 || mean > 16.5) {
			t.Errorf("%+v: %.1f peers on average", c, mean)
		}
	}
}
