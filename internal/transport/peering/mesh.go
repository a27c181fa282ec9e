package peering

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A hub with many links makes one to every hub that has signed an address, so that a write goes from its author's hubs to
// all others in one hop. Beyond limit.MeshLinks the families take turns, so a thief's hubs get only their share. The hub's
// own slots are then for the hubs that it knows by hearsay alone. See journal/a-mesh-of-hubs.md.

// joinsMesh reports whether a replica with those links is such a hub. The links to hubs count too, so the mesh outlasts a lull.
func (in Interest) joinsMesh(links []Peer) bool {
	return in.Partitioned && in.All && count(links, func(p Peer) bool { return p.Member }) > limit.StepLinks
}

func isHearsay(source string) bool { return source != Signed }

// fillMesh adds to a plan what the mesh needs. Links is all the hub's links.
func (c *chooser[A]) fillMesh(plan *Plan[A], links []Peer) {
	fellows := slices.DeleteFunc(slices.Clone(links), func(p Peer) bool { return !c.interest.is(fellow)(p) })
	for _, p := range c.dials {
		if c.interest.is(fellow)(p) && !slices.ContainsFunc(fellows, func(linked Peer) bool { return linked.Key == p.Key }) {
			p.Since = c.now
			fellows = append(fellows, p)
		}
	}
	held := map[Family]int{}
	for _, p := range fellows {
		held[c.ranking.Family(p.Key)]++
	}
	options := slices.DeleteFunc(slices.Clone(c.signed), func(e *entry[A]) bool {
		return !c.due(e) || c.interest.kindOf(c.group(e.Key)) != fellow
	})
	for room := limit.MeshLinks - len(fellows); len(options) > 0; room-- {
		e := slices.MinFunc(options, func(a, b *entry[A]) int { return slices.Compare(c.meshCost(a, held), c.meshCost(b, held)) })
		family := c.ranking.Family(e.Key)
		if room <= 0 {
			c.makeRoomInMesh(plan, fellows, held, held[family])
			return
		}
		c.addDial(plan, e.Candidate)
		held[family]++
		options = slices.DeleteFunc(options, func(other *entry[A]) bool { return other == e })
	}
}

// meshCost ranks a hub that could be dialled. Held counts the links to each family.
func (c *chooser[A]) meshCost(e *entry[A], held map[Family]int) []int {
	return []int{oneIf(e.failures > 0), held[c.ranking.Family(e.Key)], distance(c.ranking.Secret, e.Key[:])}
}

// makeRoomInMesh is for a full mesh, and a hub that could be dialled, whose family has so many links.
// It drops one settled link of the mesh's own, if that is useless or its family would still have no fewer.
func (c *chooser[A]) makeRoomInMesh(plan *Plan[A], fellows []Peer, held map[Family]int, rival int) {
	mayGo := func(p Peer) bool {
		return p.Outbound && !p.Given && p.Source == Signed && c.now.Sub(p.Since) >= settleTime
	}
	size := func(p Peer) int { return held[c.ranking.Family(p.Key)] }
	i := oldest(fellows, func(p Peer) bool { return mayGo(p) && p.Useless })
	if i < 0 {
		i = oldestWithMost(fellows, size, func(p Peer) bool { return mayGo(p) && size(p) >= rival+2 })
	}
	if i >= 0 {
		plan.Drop = append(plan.Drop, fellows[i].Key)
	}
}
