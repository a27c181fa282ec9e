//go:build linux

package cluster

import (
	"maps"
	"math/rand/v2"
	"slices"

	"tidewatch.example/tidewatch/lab/flood"
)

// GroupTopology links nodes that each follow one group, or flood.AllGroups. Each group is
// linked within itself as Topology would, and so are the hubs, which follow all. A few
// honest members of each group are linked to hubs, and every member to two outsiders, for the root.
func GroupTopology(rng *rand.Rand, groupOf []int, machines int, honest func(node int) bool) (edges []Edge) {
	const (
		outsiders      = 2
		leastHubLinks  = 3
		membersForEach = 100 // a group has one more link to a hub for so many
	)
	linked := map[Edge]bool{}
	link := func(from, to int) {
		if from != to && !linked[Edge{from, to}] && !linked[Edge{to, from}] {
			linked[Edge{from, to}] = true
			edges = append(edges, Edge{from, to})
		}
	}
	groups := map[int][]int{}
	for node, group := range groupOf {
		groups[group] = append(groups[group], node)
	}
	hubs, nextHub := groups[flood.AllGroups], 0
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		members := groups[group]
		apart := func(a, b int) bool { return onDifferentMachines(members[a], members[b], machines) }
		for _, e := range randomGraph(rng, len(members), apart) {
			link(members[e.From], members[e.To])
		}
		if group == flood.AllGroups {
			continue
		}
		gateways := slices.DeleteFunc(slices.Clone(members), func(node int) bool { return !honest(node) })
		if len(gateways) == 0 {
			gateways = members
		}
		for i := range leastHubLinks + len(members)/membersForEach {
			link(gateways[i%len(gateways)], hubs[nextHub%len(hubs)])
			nextHub++
		}
		for _, node := range members {
			for range outsiders {
				if other := rng.IntN(len(groupOf)); groupOf[other] != flood.AllGroups {
					link(node, other)
				}
			}
		}
	}
	return edges
}
