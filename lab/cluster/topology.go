//go:build linux

package cluster

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The bounds on a replica's peers.
const (
	FewestPeers = 8
	MostPeers   = 30
)

// An Edge is a link that From dials.
type Edge struct{ From, To int }

// Topology links nodes at random: each to 8 to 30 others, 16 on average, or to
// all others in a network of 9 or fewer. A link
// stays within a machine only for want of another.
func Topology(rng *rand.Rand, nodes int, places Placement) []Edge {
	return randomGraph(rng, nodes, places.Apart)
}

// randomGraph is Topology for any rule of which nodes are apart.
func randomGraph(rng *rand.Rand, nodes int, apart func(a, b int) bool) (edges []Edge) {
	peers, wanted := make([][]int, nodes), make([]int, nodes)
	for i := range wanted {
		wanted[i] = FewestPeers + int((MostPeers-FewestPeers+1)*math.Pow(rng.Float64(), 1.7))
	}
	order := rng.Perm(nodes)
	// fill gives a node peers up to its goal, from those that suit.
	fill := func(a, goal int, suits func(b int) bool) {
		// Shuffling only as far as it looks keeps a large network cheap.
		for i := 0; i < nodes && len(peers[a]) < goal; i++ {
			j := i + rng.IntN(nodes-i)
			order[i], order[j] = order[j], order[i]
			b := order[i]
			if a != b && suits(b) && !slices.Contains(peers[a], b) {
				peers[a], peers[b] = append(peers[a], b), append(peers[b], a)
				edges = append(edges, []Edge{{a, b}, {b, a}}[rng.IntN(2)])
			}
		}
	}
	// In rounds, so that the last nodes are not left to link among themselves.
	const rounds = 8
	for round := 1; round <= rounds; round++ {
		for a := range nodes {
			fill(a, wanted[a]*round/rounds, func(b int) bool { return apart(a, b) && len(peers[b]) < wanted[b] })
		}
	}
	for a := range nodes {
		fill(a, FewestPeers, func(b int) bool { return apart(a, b) && len(peers[b]) < MostPeers })
		fill(a, FewestPeers, func(b int) bool { return len(peers[b]) < MostPeers })
	}
	return edges
}
