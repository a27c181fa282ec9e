//go:build linux

package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/lab/flood"
)

func place(nodes, machines int) Placement {
	if machines == 1 {
		return nil
	}
	return Deal(nodes, machines, 0, nil)
}

func TestHubsGetMachinesOfTheirOwn(t *testing.T) {
	isHub := func(node int) bool { return node == 0 || node == 2 || node == 3 }
	if got, want := Deal(8, 5, 2, isHub), (Placement{0, 2, 1, 0, 3, 4, 2, 3}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestTopology(t *testing.T) {
	for _, c := range []struct{ nodes, machines int }{{2, 1}, {9, 1}, {20, 1}, {100, 1}, {1000, 32}} {
		edges := Topology(rand.New(rand.NewPCG(1, 2)), c.nodes, place(c.nodes, c.machines))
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

func TestGroupTopology(t *testing.T) {
	for _, c := range []struct{ nodes, hubs, machines int }{{20, 1, 2}, {400, 14, 1}, {40_000, 400, 256}} {
		rng := rand.New(rand.NewPCG(1, 2))
		groupOf, zipf := slices.Repeat([]int{flood.AllGroups}, c.hubs), flood.NewGenerator(rng, nil)
		for len(groupOf) < c.nodes {
			groupOf = append(groupOf, zipf.Group())
		}
		peers, callers := make([][]int, c.nodes), make([]int, c.nodes)
		for _, e := range GroupTopology(rng, groupOf, nil, place(c.nodes, c.machines)) {
			if e.From == e.To || slices.Contains(peers[e.From], e.To) {
				t.Fatalf("%+v: bad link %v", c, e)
			}
			peers[e.From] = append(peers[e.From], e.To)
			peers[e.To] = append(peers[e.To], e.From)
			callers[e.To]++
		}
		for hub := range c.hubs {
			if len(peers[hub]) > limit.Links || callers[hub] > limit.InboundLinks {
				t.Errorf("%+v: hub %d has %d links, %d of them from callers", c, hub, len(peers[hub]), callers[hub])
			}
		}
		for node := c.hubs; node < c.nodes; node++ {
			if n := len(peers[node]); n < FewestPeers || n > MostPeers || slices.Min(peers[node]) >= c.hubs {
				t.Errorf("%+v: node %d has the peers %v", c, node, peers[node])
			}
		}
	}
}

func TestUnreachableNodesOnlyDialAndHaveThreeHubs(t *testing.T) {
	const nodes, hubs = 400, 6
	rng := rand.New(rand.NewPCG(1, 2))
	groupOf, isUnreachable := slices.Repeat([]int{flood.AllGroups}, hubs), make([]bool, hubs)
	for zipf := flood.NewGenerator(rng, nil); len(groupOf) < nodes; {
		groupOf, isUnreachable = append(groupOf, zipf.Group()), append(isUnreachable, rng.IntN(10) > 0)
	}
	hubLinks := make([]int, nodes)
	for _, e := range GroupTopology(rng, groupOf, isUnreachable, nil) {
		if isUnreachable[e.To] || isUnreachable[e.From] && e.To >= hubs && groupOf[e.To] != groupOf[e.From] {
			t.Fatalf("bad link %v", e)
		}
		if e.To < hubs {
			hubLinks[e.From]++
		}
	}
	for node, links := range hubLinks {
		if isUnreachable[node] && links != 3 {
			t.Errorf("node %d dials %d hubs", node, links)
		}
	}
}
