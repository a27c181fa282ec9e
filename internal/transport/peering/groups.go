package peering

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An Interest is what a replica follows. The zero Interest is that of a database
// without groups, in which every member is as useful as any other.
//
// With groups, only a follower of a group can carry that group's writes, so peers
// are of three kinds, each with slots of its own:
//
//   - A fellow follows what this replica does.
//   - A hub holds a grant for every group. The hubs are each other's fellows, and so
//     join up the members of a group that have not met.
//   - An outsider carries only the root.
type Interest struct {
	Partitioned bool
	All         bool     // the replica is a hub
	Groups      []string // otherwise, the groups that it follows
	Hubs        int      // how many keys the root makes hubs, whether or not they can be called
	Reach       Reach
	// Needed is the peers that a restored replica must hear from. They are dialled whatever their kind.
	Needed []op.Key
	// Awaited is further peers that are dialled so, though a leaf stays a leaf: those for which a start waits, or that wait for this replica.
	Awaited []op.Key
	// HubLinks, if not zero, lowers how many members of groups a hub has room for.
	HubLinks int
	// NewsAt is when the quietest of Groups last had another's write, or else when the replica began to follow it. The zero time sends no scouts.
	NewsAt time.Time
	// HasEmptyGroup is set if the replica holds nothing of one of Groups.
	HasEmptyGroup bool
}

type kind int

const (
	outsider kind = iota // and so is everyone in a database without groups
	fellow
	hub
	kinds
)

func (in Interest) kindOf(group string, member bool) kind {
	switch {
	case !in.Partitioned || !member:
		return outsider
	case in.All && group == schema.EveryScope, slices.Contains(in.Groups, group):
		return fellow
	case group == schema.EveryScope:
		return hub
	}
	return outsider
}

func (in Interest) is(k kind) func(Peer) bool {
	return func(p Peer) bool { return in.kindOf(p.Group, p.Member) == k }
}

// The slots of a replica that follows some groups, and of a hub.
const (
	// ownFellows is how many links a replica makes within its groups. Others make about as many to it.
	ownFellows = 5
	// fewFellows is the number of links to fellows below which a replica looks for more at the hubs.
	fewFellows = 4
	// leafFellows is how many links a leaf makes to fellows beyond its local network.
	leafFellows = 2
	// ownOutsiders is the fewest links that a replica makes to other groups, for the root.
	ownOutsiders = 2

	inboundFellows   = 10
	inboundOutsiders = 6
	// strangersAtHub lets in a roomful of new members whose grants are still on their way.
	strangersAtHub = limit.StrangerLinks
)

// A quota is how many good links of one kind a replica should make.
type quota struct {
	kind          kind
	wanted, spare int
	// meeting, if set, is a name to which the replica wants its hubs to be near: all of them if it is a hub, and otherwise one.
	meeting string
	// from, if set, says which sources' peers the quota covers.
	from func(source string) bool
}

// quotas has one for each kind of peer that the replica dials. Secret is that of the book's Ranking.
func (in Interest) quotas(links []Peer, secret string) []quota {
	// shortfall is how many links of its own would give the replica least good ones of that kind.
	shortfall := func(least int, k kind) int {
		return least - count(links, func(p Peer) bool { return in.is(k)(p) && good(p) && !p.Outbound && !p.Given })
	}
	if !in.Partitioned {
		return []quota{{kind: outsider, wanted: max(Own, shortfall(Least, outsider)), spare: Spare}}
	}
	fellows := count(links, func(p Peer) bool { return in.is(fellow)(p) && good(p) })
	if in.All {
		// Hubs that kept the first fellows they met would form separate clusters. So each
		// moves towards its own random choice among all that it hears of. Those who call a
		// hub know mostly that hub, and it hears of others from the devices that it calls.
		hubs := quota{kind: fellow, wanted: max(Own, shortfall(Least, fellow)), spare: Spare, meeting: secret}
		if in.joinsMesh(links) {
			hubs.from = isHearsay
		}
		return []quota{hubs, {kind: outsider, wanted: max(ownOutsiders, Least-fellows), spare: 1}}
	}
	if in.IsLeaf(links) {
		// Outsiders stand in for the hubs that a leaf lacks, since they may know of others.
		return []quota{
			{kind: hub, wanted: HubPlaces, spare: spareHubs},
			{kind: fellow, wanted: ownFellows, spare: 1, from: func(source string) bool { return source == Local }},
			{kind: fellow, wanted: leafFellows, spare: 1, from: func(source string) bool { return source != Local }},
			{kind: outsider, wanted: max(HubPlaces-count(links, Peer.IsGoodHub), 0)},
		}
	}
	hubs := quota{kind: hub, wanted: 1, spare: spareHubs}
	switch {
	case in.Reach == Uncallable:
		hubs.wanted = HubPlaces
	case fellows < fewFellows && len(in.Groups) > 0 && in.Reach == Callable:
		// Members who each go to the hub nearest to their group's name meet there.
		hubs.wanted, hubs.meeting = HubPlaces, in.Groups[0]
	case fellows < Own:
		hubs.wanted = 2 // One hub that lies could cut off a small group.
	}
	return []quota{
		{kind: fellow, wanted: ownFellows, spare: 1},
		hubs,
		{kind: outsider, wanted: max(ownOutsiders, shortfall(Own-fellows-count(links, in.is(hub)), outsider)), spare: 1},
	}
}

// Admit is Room.Admit with the slots that discovery has for the newcomer's kind.
func (in Interest) Admit(now time.Time, links []Peer, newcomer Peer) (ok bool, evict int) {
	isFellow := in.is(fellow)
	room := Room{Strangers: inboundStrangers}
	if in.All {
		room.Strangers = strangersAtHub
	}
	switch {
	case !in.Partitioned:
		room.Members = Inbound
	case in.All && isFellow(newcomer):
		room.Members = limit.MeshLinks
	case in.All:
		room.Members = in.RoomAtHub()
	case isFellow(newcomer):
		room.Members = inboundFellows
	default:
		room.Members = inboundOutsiders
	}
	// A link that we made takes no slot, so that is how the other kind's links are left out.
	rivals := slices.Clone(links)
	for i, p := range rivals {
		rivals[i].Outbound = p.Outbound || isFellow(p) != isFellow(newcomer)
	}
	return room.Admit(now, rivals, newcomer)
}

// RoomAtHub is how many members of groups a hub has room for.
func (in Interest) RoomAtHub() int { return cmp.Or(in.HubLinks, limit.HubLinks) }

// seeks reports whether a peer is wanted for its own sake. Its link is not dropped.
func (in Interest) seeks(k op.Key) bool {
	return slices.Contains(in.Needed, k) || slices.Contains(in.Awaited, k)
}

// Stranded reports whether a replica has no good link to a hub. Its peers may then be an island.
func (in Interest) Stranded(links []Peer) bool {
	return in.Partitioned && count(links, Peer.IsGoodHub) == 0
}

// KnowsOurFellows reports whether a peer holds the grants of this replica's fellows, as it
// must if it is to relay their calls.
func (in Interest) KnowsOurFellows(p Peer) bool {
	return p.Member && (!in.Partitioned || !in.is(outsider)(p))
}

// introducedHubs is how many hubs come early in an introduction.
const introducedHubs = 6

// Introduce orders our peers, given in a random order, by their use to a member
// who asks for some: a few of its own group, a few hubs, and then the rest.
func (in Interest) Introduce(asker Peer, peers []Peer) []Peer {
	if !in.Partitioned {
		return peers
	}
	var own, hubs, rest []Peer
	for _, p := range peers {
		switch {
		case p.Group == asker.Group && len(own) < Own:
			own = append(own, p)
		case p.Group == schema.EveryScope:
			hubs = append(hubs, p)
		default:
			rest = append(rest, p)
		}
	}
	// Some of the hubs are left in their random order, in case the nearest are full.
	slices.SortFunc(hubs[min(len(hubs), introducedHubs/2):], func(a, b Peer) int {
		return cmp.Compare(distance(asker.Group, a.Key[:]), distance(asker.Group, b.Key[:]))
	})
	few := min(len(hubs), introducedHubs)
	return slices.Concat(own, hubs[:few], rest, hubs[few:])
}
