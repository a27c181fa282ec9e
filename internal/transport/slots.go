package transport

import (
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// An admission is the rule by which callers are given slots.
type admission struct {
	// admit is peering.Room.Admit, or one like it.
	admit func(now time.Time, links []peering.Peer, newcomer peering.Peer) (ok bool, evict int)
	// hubRoom is how many followers of groups a hub takes, and zero at any other device.
	hubRoom int
}

// admission calls Config.Interest, which is the caller's code, so m.mu must not be held.
func (m *Mesh) admission() admission {
	in := m.interest()
	switch {
	case m.discovery != nil && in.All:
		return admission{in.Admit, in.RoomAtHub()}
	case m.discovery != nil:
		return admission{admit: in.Admit}
	case in.All:
		return admission{peering.Room{Members: in.RoomAtHub(), Strangers: limit.StrangerLinks}.Admit, in.RoomAtHub()}
	}
	return admission{admit: peering.Room{Members: limit.InboundLinks, Strangers: limit.StrangerLinks}.Admit}
}

// isSureOfSlot reports whether a caller gets a slot among so many links, whoever holds the others. A hub then need not look at them.
func (a admission) isSureOfSlot(caller peering.Peer, links int) bool {
	return caller.Member && caller.Group != schema.EveryScope && links < a.hubRoom
}

func (m *Mesh) hasAmpleRoom(rule admission, l *Link) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return rule.isSureOfSlot(l.slot, len(m.links))
}

// Expect promises a member a slot, as soon as one is held by a peer that is not itself making its first download.
func (m *Mesh) Expect(k op.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if !slices.Contains(m.expected, k) {
		m.expected = append(m.expected[max(len(m.expected)+1-limit.TicketUses, 0):], k)
	}
}

// favourTime is how long a key that has displaced another by Expect must wait to do so again.
// A join may be repeated at will, and each would otherwise cost an honest peer its link.
const favourTime = time.Minute

// hasPromise reports whether k has been promised a slot and may have it now. It needs m.mu.
func (m *Mesh) hasPromise(now time.Time, k op.Key) bool {
	maps.DeleteFunc(m.favoured, func(_ op.Key, at time.Time) bool { return now.Sub(at) >= favourTime })
	_, isTooSoon := m.favoured[k]
	return slices.Contains(m.expected, k) && !isTooSoon
}

// takeSlot finds room for an incoming link as what its slot says, and may dismiss another for it.
// A link that replaces one of the same key and kind takes over its slot. It needs m.mu.
func (m *Mesh) takeSlot(l *Link, rule admission, replaces bool) bool {
	if replaces && m.links[l.Peer()].slot.Member == l.slot.Member {
		l.slot.Since = m.links[l.Peer()].slot.Since
		return true
	}
	var others []*Link
	if !rule.isSureOfSlot(l.slot, len(m.links)) {
		others = slices.DeleteFunc(m.openLinks(), func(other *Link) bool { return other.outbound || other.Peer() == l.Peer() })
	}
	holders := make([]peering.Peer, len(others))
	for i, other := range others {
		holders[i] = m.holder(other)
	}
	now := time.Now()
	l.slot.Expected = l.slot.Member && m.hasPromise(now, l.Peer())
	ok, evict := rule.admit(now, holders, m.holder(l))
	if ok && l.slot.Expected {
		m.expected = slices.DeleteFunc(m.expected, func(k op.Key) bool { return k == l.Peer() })
	}
	if evict >= 0 && l.slot.Expected {
		m.favoured[l.Peer()] = now
	}
	if evict >= 0 {
		l.slot.Contested = true
		others[evict].dismiss()
	}
	if (!ok || evict >= 0) && !l.slot.Member {
		m.contestedAt = now
	}
	if ok && !l.slot.Member {
		m.visits.Add(peering.NetworkOf(ipOf(l.pipe.remote)))
	}
	return ok
}

// holder describes an incoming link by its slot. It needs m.mu.
func (m *Mesh) holder(l *Link) peering.Peer {
	p := l.slot
	if !p.Member {
		p.Visits = m.visits.Count(peering.NetworkOf(ipOf(l.pipe.remote)))
	}
	return p
}

// reviewSlots brings the slots up to date. A link whose peer has become a member, or has
// ceased to be one, must find a slot of the other kind or go.
func (m *Mesh) reviewSlots() {
	m.reviewing.Lock()
	defer m.reviewing.Unlock()
	rule := m.admission()
	for _, l := range m.Links() {
		if l.outbound {
			continue
		}
		described := m.describe(l)
		if described.Member {
			m.discovery.welcome(l) // first, so that one for whom there is no room has its referral
		}
		m.mu.Lock()
		moves := described.Member != l.slot.Member
		l.slot.Member, l.slot.Group, l.slot.Given, l.slot.Useless = described.Member, described.Group, described.Given, described.Useless
		l.slot.IsLevel = l.level.Load()
		if moves && !l.closing.Load() && !m.takeSlot(l, rule, false) {
			l.dismiss()
		}
		m.mu.Unlock()
	}
}

// limitClosing cuts short the lingering of incoming links if there are too many, strangers'
// first. They hold no slots, so nothing else bounds them. It needs m.mu.
func (m *Mesh) limitClosing() {
	var closing []*Link
	for _, l := range m.ordered {
		if !l.outbound && l.closing.Load() && l.piped.Err() == nil {
			closing = append(closing, l)
		}
	}
	slices.SortFunc(closing, func(a, b *Link) int {
		switch {
		case a.slot.Member == b.slot.Member:
			return a.opened.Compare(b.opened)
		case b.slot.Member:
			return -1
		}
		return 1
	})
	for _, l := range closing[:max(len(closing)-limit.ClosingLinks, 0)] {
		l.endPiped()
		m.running.Go(l.pipe.close) // closing a multiplexed connection may wait
	}
}

// dismiss ends a link whose slot is wanted, so that the peer does not take it for a fault.
func (l *Link) dismiss() {
	l.sendNote([]byte{noteFull})
	l.Close(errSurplus)
}
