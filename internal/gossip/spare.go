package gossip

import (
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// spare is memory that is used again for what every operation causes. At the peak
// rate it would otherwise be most of the garbage.
type spare struct {
	decoder message.Decoder
	have    message.Have
	compact message.Compact
	pushes  []uint64
	parents []pos
	staged  []pos
	open    []*want

	claims []*claim
	lists  [][]pos

	foreseen []oplog.Foresight // the last finished lot's
}

// A step or two use no more than these.
const (
	spareClaims = 4096
	spareLists  = 256
)

func (s *spare) claim(c claim) *claim {
	var room *claim
	if last := len(s.claims) - 1; last >= 0 {
		room, s.claims = s.claims[last], s.claims[:last]
	} else {
		room = new(claim)
	}
	*room = c
	return room
}

// keepClaim takes one that its entry has let go of. Only a parcel could still refer to it.
func (s *spare) keepClaim(c *claim) {
	if c.parcel == nil && len(s.claims) < spareClaims {
		*c = claim{}
		s.claims = append(s.claims, c)
	}
}

// fit copies a parcel's parents out of the spare lists in which they were gathered.
// How many of them are open is not known beforehand, and in a backlog nearly all are.
func (s *spare) fit(p *parcel) {
	known, open := p.known, p.open
	p.known, p.open = append(s.list(len(known)), known...), append([]*want(nil), open...)
	clear(open)
	s.parents, s.open = known, open[:0]
}

// list has room for n parents, and takes no more than nearBytes for each.
func (s *spare) list(n int) (list []pos) {
	if last := len(s.lists) - 1; last >= 0 {
		list, s.lists[last], s.lists = s.lists[last], nil, s.lists[:last]
	}
	if cap(list) < n || cap(list) > 3*n {
		return make([]pos, 0, n+n/2)
	}
	return list[:0]
}

// keepList takes one that nothing refers to any more.
func (s *spare) keepList(list []pos) {
	if len(s.lists) < spareLists {
		s.lists = append(s.lists, list)
	}
}
