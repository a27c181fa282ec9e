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
)

// The slots of a replica with discovery on, 30 in all.
const (
	Own     = 8  // links that it makes itself
	Spare   = 4  // more of those, while it tries out replacements
	Inbound = 18 // links that others make
)

// Least is how many links a replica wants in all, and it makes more of its own if others
// make too few. Under CUBIC a lossy link is narrow, and fewer do not carry the peak rate.
const Least = 12

// Regained is the source of a lost peer that was dialled only because it was lost.
const Regained = "\x00regained"

// strangerGrace is how long a stranger keeps its slot against other strangers:
// enough to show a grant that has not reached us.
const strangerGrace = 3 * time.Second

// A Peer is one link as the policy sees it.
type Peer struct {
	Key      op.Key
	Group    string
	Member   bool
	Outbound bool
	Given    bool   // by the user, so never dropped
	Useless  bool   // says the sync protocol
	Source   string // the bucket that it was chosen from, or Regained
	Since    time.Time
}

// Room bounds the links that others make.
type Room struct{ Links, Strangers int }

// Admit says whether there is room for an incoming link, and which of links, if
// any, must go to make it: its index, or -1.
func (r Room) Admit(now time.Time, links []Peer, newcomer Peer) (ok bool, evict int) {
	if newcomer.Given {
		return true, -1
	}
	inbound := func(p Peer) bool { return !p.Outbound && !p.Given }
	stranger := func(p Peer) bool { return inbound(p) && !p.Member }
	if count(links, inbound) < r.Links && (newcomer.Member || count(links, stranger) < r.Strangers) {
		return true, -1
	}
	if !newcomer.Member {
		evict = oldest(links, func(p Peer) bool { return stranger(p) && now.Sub(p.Since) >= strangerGrace })
		return evict >= 0, evict
	}
	if evict = oldest(links, func(p Peer) bool { return stranger(p) || inbound(p) && p.Useless }); evict >= 0 {
		return true, evict
	}
	// Take from a group only what leaves it no smaller than the newcomer's.
	sizes, largest := groupSizes(links, inbound)
	if largest < sizes[newcomer.Group]+2 {
		return false, -1
	}
	return true, oldest(links, func(p Peer) bool { return inbound(p) && sizes[p.Group] == largest })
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
