// Package peering decides which peers a replica links to. It does no I/O and
// reads no clock, so it can be run against simulated attackers.
//
// A liar can mint keys at will, but only within the scope of the grant that it
// stole. So the unit of trust is the group, not the key: each group gets one
// bucket of the address book for whatever its members tell us, and our own
// links are spread over the groups that they lead to and the groups that told
// us of them. Links that others make to us have slots of their own. In a
// database with groups, that is done for each kind of peer: see Interest.
package peering

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// The slots that a replica with discovery on has for members, 30 in all.
const (
	Own     = 8  // links that it makes itself
	Spare   = 4  // more of those, while it tries out replacements
	Inbound = 18 // links that others make
)

// inboundStrangers is its slots for callers who have yet to show their grants. With groups most
// keys are strangers at first, since a grant that was made in a group is known only there.
const inboundStrangers = 6

// Least is how many links a replica wants in all, and it makes more of its own if others
// make too few. Under CUBIC a lossy link is narrow, and fewer do not carry the peak rate.
const Least = 12

// Regained is the source of a lost peer that was dialled only because it was lost.
const Regained = "\x00regained"

// Signed is the source of the addresses that a hub has signed, and Local that of those found on the local network.
const (
	Signed = "\x00signed"
	Local  = "\x00local"
)

// strangerGrace is how long a stranger keeps its slot against other strangers:
// enough to show a grant that has not reached us.
const strangerGrace = 3 * time.Second

// joinerTurn is how long a device that has just been enrolled keeps its slot at least: enough to find that it is synced.
const joinerTurn = 3 * time.Second

// A Peer is one link as the policy sees it.
type Peer struct {
	Key      op.Key
	Group    string
	Member   bool
	Outbound bool
	Given    bool   // by the user, so never dropped
	Useless  bool   // says the sync protocol
	Pending  bool   // a link that we have made, and that the peer may yet turn away
	Source   string // the bucket that it was chosen from, or Regained
	Since    time.Time
	Expected bool // a member that this replica had just enrolled when it called
	IsLevel  bool // each end has had all that the other held
	// HasBroughtGroup says that the link has brought an operation of a group.
	HasBroughtGroup bool
	// OtherHubs is how many other hubs a member that has called a hub claims to have.
	OtherHubs int
	// Contested says that the caller took its slot from another.
	Contested bool

	// These matter only for a stranger who called.
	Visits  int  // how often strangers from its network have been let in lately: see Visits
	Insider bool // it has proved that it has read the database, as a member must have
	Vouched bool // it showed a live grant before it was given its slot
}

// IsGoodHub reports whether the link leads to a hub that has accepted it, and is of use.
func (p Peer) IsGoodHub() bool {
	return p.Member && !p.Useless && !p.Pending && p.Group == schema.EveryScope
}

// Room bounds the links that others make. Members and strangers have slots of their own, so
// that a member who is not known yet can show its grant however many members have called.
type Room struct{ Members, Strangers int }

// Admit says whether there is room for an incoming link, and which of links, if
// any, must go to make it: its index, or -1. A stranger must be admitted again
// once it has proved to be a member.
func (r Room) Admit(now time.Time, links []Peer, newcomer Peer) (ok bool, evict int) {
	rival := func(p Peer) bool { return !p.Outbound && !p.Given && p.Member == newcomer.Member }
	slots := r.Strangers
	if newcomer.Member {
		slots = r.Members
	}
	if newcomer.Given || count(links, rival) < slots {
		return true, -1
	}
	if !newcomer.Member {
		evict = oldestWithMost(links, func(p Peer) int { return p.Visits }, func(p Peer) bool { return rival(p) && r.yields(now, p, newcomer) })
		return evict >= 0, evict
	}
	// A device that has just been enrolled holds nothing, and so is useless at first. It knows nobody else, so it keeps its slot,
	// unless it has had everything, and another such device is waiting.
	isFetching := func(p Peer) bool {
		hasHadItsTurn := newcomer.Expected && p.IsLevel && now.Sub(p.Since) >= joinerTurn
		return p.Expected && now.Sub(p.Since) < settleTime && !hasHadItsTurn
	}
	mayGo := func(p Peer) bool { return rival(p) && !isFetching(p) }
	if evict = oldest(links, func(p Peer) bool { return mayGo(p) && p.Useless }); evict >= 0 {
		return true, evict
	}
	leastNeedy := func(match func(Peer) bool) int {
		return oldestWithMost(links, func(p Peer) int { return p.OtherHubs }, func(p Peer) bool { return mayGo(p) && match(p) })
	}
	sizes, largest := groupSizes(links, rival)
	isCrowded := func(p Peer) bool { return sizes[p.Group] == largest }
	isOwnGroup := func(p Peer) bool { return p.Group == newcomer.Group }

	// Take from a group only what leaves it no smaller than the newcomer's.
	if largest >= sizes[newcomer.Group]+2 {
		evict = leastNeedy(func(p Peer) bool { return isCrowded(p) && p.OtherHubs >= newcomer.OtherHubs })
	}
	// Take from a device only what leaves it with as many hubs as the newcomer. The claim
	// cannot be checked, so a group wins no more than its share of the slots from other groups.
	isBetterOff := func(p Peer) bool { return p.OtherHubs > newcomer.OtherHubs }
	if evict < 0 {
		evict = leastNeedy(func(p Peer) bool { return isBetterOff(p) && isOwnGroup(p) })
	}
	won := count(links, func(p Peer) bool { return rival(p) && isOwnGroup(p) && p.Contested })
	if evict < 0 && won*len(sizes) < slots {
		evict = leastNeedy(isBetterOff)
	}
	// A device that has just been enrolled displaces one that has been here for a while. Its own group pays if it can.
	if evict < 0 && newcomer.Expected {
		pays := isCrowded
		if sizes[newcomer.Group] > 0 {
			pays = isOwnGroup
		}
		evict = leastNeedy(pays)
	}
	return evict >= 0, evict
}

// yields reports whether one stranger must give up its slot to another.
func (r Room) yields(now time.Time, holder, newcomer Peer) bool {
	hasHadItsTime := now.Sub(holder.Since) >= strangerGrace
	if holder.Vouched != newcomer.Vouched {
		return hasHadItsTime || newcomer.Vouched
	}
	if holder.Insider != newcomer.Insider {
		return hasHadItsTime || newcomer.Insider
	}
	hasHadMoreTurns := holder.Visits >= newcomer.Visits+2
	// A caller that hangs up and calls again, under any key, finds its slot free. That must
	// not renew its grace, even against callers from its own network.
	mayBeRenewed := !holder.Contested && holder.Visits > r.Strangers && holder.Visits >= newcomer.Visits
	return hasHadItsTime || hasHadMoreTurns || mayBeRenewed
}

// oldestWithMost is the index of the oldest among the links that match and have the most of something, or -1.
func oldestWithMost(links []Peer, amount func(Peer) int, match func(Peer) bool) int {
	most := 0
	for _, p := range links {
		if match(p) {
			most = max(most, amount(p))
		}
	}
	return oldest(links, func(p Peer) bool { return match(p) && amount(p) == most })
}

func count(links []Peer, match func(Peer) bool) (n int) {
	for _, p := range links {
		if match(p) {
			n++
		}
	}
	return n
}

// oldest is the index of the oldest link that matches, or -1.
func oldest(links []Peer, match func(Peer) bool) int {
	found := -1
	for i, p := range links {
		if match(p) && (found < 0 || p.Since.Before(links[found].Since)) {
			found = i
		}
	}
	return found
}

func groupSizes(links []Peer, match func(Peer) bool) (sizes map[string]int, largest int) {
	sizes = map[string]int{}
	for _, p := range links {
		if match(p) {
			sizes[p.Group]++
			largest = max(largest, sizes[p.Group])
		}
	}
	return sizes, largest
}
