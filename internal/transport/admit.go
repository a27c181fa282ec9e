package transport

import (
	"context"
	"errors"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

// crossingTime is how soon after our own dial a peer's is taken to have crossed it.
const crossingTime = 2 * time.Second

var (
	errSelf      = errors.New("that is this replica's own key")
	errDuplicate = errors.New("there is already a link to that peer")
	errReplaced  = errors.New("replaced by a newer connection")
	errFull      = errors.New("no room for more links")
	errSurplus   = errors.New("its slot went to another peer")
)

// claim lets one of our dials at a time go on to link to k, and only if there
// is no link, or it would improve on a relayed one. The peer can therefore take
// any new connection from us as proof that our last is dead.
func (m *Mesh) claim(k op.Key, direct bool) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.linkTo(k)
	replacesRelay := direct && old != nil && old.Relayed() && old.outbound
	switch {
	case k == m.key:
		return errSelf
	case m.banned(k):
		return errBanned
	case m.claimed[k], old != nil && !replacesRelay:
		return errDuplicate
	}
	m.claimed[k] = true
	return nil
}

func (m *Mesh) unclaim(k op.Key) {
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.claimed, k)
}

// linkTo returns the open link to k, if any. It needs m.mu.
func (m *Mesh) linkTo(k op.Key) *Link {
	if l := m.links[k]; l != nil && !l.closing.Load() {
		return l
	}
	return nil
}

// supersedes says which of two links to one peer stays. The newer does, since
// the older is probably half open, unless the two dials crossed. Then both ends
// keep the one that the lower key made.
func (m *Mesh) supersedes(fresh, old *Link) bool {
	weAreLower := m.key.Compare(old.Peer()) < 0
	if fresh.outbound == old.outbound || fresh.outbound == weAreLower {
		return true
	}
	return !fresh.outbound && fresh.opened.Sub(old.opened) > crossingTime
}

// open makes a link of p and starts it. If that fails, p is the caller's to close.
func (m *Mesh) open(p *pipe, from origin) (*Link, error) {
	l := &Link{mesh: m, pipe: p, origin: from, opened: time.Now(), done: make(chan struct{})}
	l.hearing.begin(l.opened)
	l.piped, l.endPiped = context.WithCancel(context.Background())
	l.stranger.Store(!m.isMember(p.peer))
	var rule admission
	if !l.outbound {
		l.slot = m.describe(l)
		if rule = m.admission(); !m.hasAmpleRoom(rule, l) {
			m.reviewSlots()
			l.slot = m.describe(l)
		}
		l.slot.Insider, l.slot.Vouched, l.slot.OtherHubs = from.insider, from.vouched, from.otherHubs
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.linkTo(p.peer)
	switch {
	case m.closed:
		return nil, ErrClosed
	case p.peer == m.key:
		return nil, errSelf
	case m.banned(p.peer):
		return nil, errBanned
	case old != nil && !m.supersedes(l, old):
		old.sendNote(nil) // if it is dead after all, this finds out
		return nil, errDuplicate
	case !l.outbound && !m.takeSlot(l, rule, old != nil && !old.outbound):
		return nil, errFull
	}
	m.limitClosing()
	l.id = lastLinkID.Add(1)
	previous := m.links[p.peer]
	m.forgetLink(previous)
	m.links[p.peer], m.ordered = l, append(m.ordered, l)
	delete(m.dropped, p.peer)
	m.running.Go(func() { m.run(l, previous) })
	return l, nil
}

func (m *Mesh) interest() peering.Interest {
	if m.config.Interest == nil {
		return peering.Interest{}
	}
	return m.config.Interest()
}

func (m *Mesh) describe(l *Link) peering.Peer {
	group, member := m.group(l.Peer())
	return peering.Peer{
		Key: l.Peer(), Group: group, Member: member, Outbound: l.outbound, Given: m.isGiven(l.Peer()),
		Useless: l.useless.Load(), Pending: l.outbound && !l.accepted.Load(), Source: l.source, Since: l.opened,
	}
}

// acceptedPeers describes the open links, but for calls that the peer may yet turn away.
func (m *Mesh) acceptedPeers() (peers []peering.Peer) {
	for _, l := range m.Links() {
		if p := m.describe(l); !p.Pending {
			peers = append(peers, p)
		}
	}
	return peers
}

// noteAccepted takes in a frame or a Hello, which a peer sends only on a link to which it has given a slot.
func (l *Link) noteAccepted() {
	if !l.accepted.Load() {
		l.accepted.Store(true)
		l.mesh.config.Crowding.noteAccepted(l.Peer())
		l.mesh.discovery.wake()
	}
}

// run is a link's goroutine.
func (m *Mesh) run(l, previous *Link) {
	if previous != nil {
		previous.abortOn(errReplaced)
		<-previous.done
	}
	m.log.Debug("link up", "peer", l.Peer().Short(), "addr", l.Addr(), "outbound", l.outbound)
	if pass := m.pass(m.key, l.Peer()); l.outbound && pass != nil {
		l.sendNote(pass)
	}
	if m.discovery != nil && l.outbound && m.interest().HasPlacesForHubs() && m.isHub(l.Peer()) {
		l.claimHubs(m.acceptedPeers())
	}
	m.handler.Connected(l)
	m.discovery.linked(l)

	read := func() { l.abortOn(l.read()) }
	if l.pipe.socket != nil {
		l.pipe.socket.Serve(read)
	} else {
		read()
	}
	l.writers.Wait()
	l.packer.end(&m.compressors)

	m.log.Debug("link down", "peer", l.Peer().Short(), "addr", l.Addr(), "reason", l.Err())
	m.handler.Disconnected(l)
	m.noteEnded(l)
	m.probeOthers(l)
	m.discovery.unlinked(l)
	m.mu.Lock()
	m.forgetLink(l)
	m.mu.Unlock()
	close(l.done)
	m.discovery.wake()
}
