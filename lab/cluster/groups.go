//go:build linux

package cluster

import (
	"maps"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/internal/transport/peering"
	"tidewatch.example/tidewatch/lab/flood"
)

// These are the links that a member of a group makes when it chooses its own peers: see package
// peering. It is given about as many again by the fellows and outsiders who choose it.
const (
	ownFellows   = 5
	ownOutsiders = 2
	leafFellows  = 2
)

// GroupTopology links nodes that each follow one group, or flood.AllGroups, in the shape that
// discovery reaches. The hubs, which follow all, are linked as Topology would link them. Every other
// node is linked to fellows from its group, to a hub, and to outsiders for the root. One with few
// fellows has a second hub, and enough outsiders to make FewestPeers.
//
// A node that is unreachable only dials: three hubs, and two fellows that can be called. IsUnreachable may be nil.
func GroupTopology(rng *rand.Rand, groupOf []int, isUnreachable []bool, places Placement) []Edge {
	groups := map[int][]int{}
	var members, leaves []int
	for node, group := range groupOf {
		if isUnreachable != nil && isUnreachable[node] {
			leaves = append(leaves, node)
			continue
		}
		groups[group] = append(groups[group], node)
		if group != flood.AllGroups {
			members = append(members, node)
		}
	}
	hubs := groups[flood.AllGroups]
	delete(groups, flood.AllGroups)

	g := graph{rng: rng, places: places, peers: make([][]int, len(groupOf))}
	apart := func(a, b int) bool { return places.Apart(hubs[a], hubs[b]) }
	for _, e := range randomGraph(rng, len(hubs), apart) {
		g.link(hubs[e.From], hubs[e.To])
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		for _, node := range groups[group] {
			g.dial(node, ownFellows, groups[group])
		}
	}
	g.shareOutHubs(members, hubs)
	for _, node := range members {
		g.dial(node, max(ownOutsiders, FewestPeers-len(g.peers[node])), members)
	}
	for _, node := range leaves {
		for _, i := range rng.Perm(len(hubs))[:min(peering.HubPlaces, len(hubs))] {
			g.link(node, hubs[i])
		}
		if fellows := groups[groupOf[node]]; len(fellows) > 0 {
			g.dial(node, leafFellows, fellows)
		}
	}
	return g.edges
}

// A graph is a topology that is being drawn.
type graph struct {
	rng    *rand.Rand
	places Placement
	peers  [][]int // by node
	edges  []Edge
}

func (g *graph) link(from, to int) {
	g.peers[from] = append(g.peers[from], to)
	g.peers[to] = append(g.peers[to], from)
	g.edges = append(g.edges, Edge{from, to})
}

// canLink reports whether a link would be new, and would cross the network.
func (g *graph) canLink(from, to int) bool {
	return from != to && g.places.Apart(from, to) && !slices.Contains(g.peers[from], to)
}

// dial gives a node so many more links to random candidates, or as many as it can find.
func (g *graph) dial(node, count int, candidates []int) {
	const triesEach = 20
	for tries := count * triesEach; tries > 0 && count > 0; tries-- {
		other := candidates[g.rng.IntN(len(candidates))]
		if g.canLink(node, other) && len(g.peers[other]) < MostPeers-FewestPeers {
			g.link(node, other)
			count--
		}
	}
}

// shareOutHubs links the members, which have only their fellows so far, to the hubs in turn.
func (g *graph) shareOutHubs(members, hubs []int) {
	turn := 0
	for _, i := range g.rng.Perm(len(members)) {
		node, wanted := members[i], 1
		if len(g.peers[node]) < FewestPeers {
			wanted = 2
		}
		for tried := 0; wanted > 0 && tried < len(hubs); tried++ {
			hub := hubs[turn%len(hubs)]
			turn++
			// A member is never left without a hub because the only ones are on its own machine.
			isLastChance := tried == len(hubs)-1
			if !g.canLink(node, hub) && !isLastChance {
				continue
			}
			// The hub makes half of these calls, so that the lab can run builds whose hubs take few callers.
			if g.rng.IntN(2) == 0 {
				g.link(node, hub)
			} else {
				g.link(hub, node)
			}
			wanted--
		}
	}
}
