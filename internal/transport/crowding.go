package transport

import (
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/transport/peering"
)

const (
	// refusalMemory is how long a refusal is reported. A device that is left out calls again well within that time.
	refusalMemory = time.Minute
	// warningGap is the least time between two warnings of one kind in the log.
	warningGap = 10 * time.Minute
)

// Crowding remembers when a lack of room last kept a member out, at either end of the call.
// The zero value is empty, and is safe on any goroutine.
type Crowding struct {
	mu           sync.Mutex
	here, yonder refusal
	relay        refusal
}

// A refusal is the latest of one kind.
type refusal struct {
	by     op.Key
	at     time.Time // zero if there has been no refusal, or if the refusal no longer matters
	logged time.Time
}

// Full lists the devices that have no room: this device, and then a peer that has left this device without a link that it needs.
func (c *Crowding) Full(now time.Time) (keys []op.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range []refusal{c.here, c.yonder} {
		if now.Sub(r.at) < refusalMemory {
			keys = append(keys, r.by)
		}
	}
	return keys
}

// note records a refusal, and warns of it unless the log has had such a warning lately.
func (c *Crowding) note(r *refusal, by op.Key, log *slog.Logger, warning string, args ...any) {
	c.mu.Lock()
	r.by, r.at = by, time.Now()
	isDue := r.at.Sub(r.logged) >= warningGap
	if isDue {
		r.logged = r.at
	}
	c.mu.Unlock()
	if isDue {
		log.Warn(warning, args...)
	}
}

// noteAccepted ends the report of a peer that has now given this device a link.
func (c *Crowding) noteAccepted(by op.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.yonder.by == by {
		c.yonder.at = time.Time{}
	}
}

// noteTurnedAway reports that a member has been refused a slot, or has lost one. With discovery
// on, that is no news except at a hub, since the member is sent on to peers that will do as well. So is another hub.
func (m *Mesh) noteTurnedAway(member op.Key) {
	if c := m.config.Crowding; m.discovery == nil || m.interest().All && !m.isHub(member) {
		c.note(&c.here, m.key, m.log, "this device is full, and has no room for a member's link; add a hub", "member", member.Short())
	}
}

// noteEnded reports a link that has ended for lack of room at either end, if the device that called needed the link.
func (m *Mesh) noteEnded(l *Link) {
	switch c := m.config.Crowding; {
	case !l.outbound && errors.Is(l.Err(), errSurplus) && m.isMember(l.Peer()):
		m.noteTurnedAway(l.Peer())
	case l.outbound && errors.Is(l.Err(), errFull) && (m.discovery == nil || m.isLeftOut()):
		c.note(&c.yonder, l.Peer(), m.log, "a peer is full, and has no room for this device; will keep trying", "peer", l.Peer().Short(), "addr", l.Addr())
	}
}

// isLeftOut reports whether no peer has given this device a link that is of use, or no hub in a database with groups.
func (m *Mesh) isLeftOut() bool {
	peers := m.acceptedPeers()
	isOfUse := func(p peering.Peer) bool { return !p.Useless }
	return !slices.ContainsFunc(peers, isOfUse) || m.interest().Stranded(peers)
}

func (m *Mesh) noteRelayFull() {
	c := m.config.Crowding
	c.note(&c.relay, m.key, m.log, "this relay is full, and has no room for another circuit between members")
}
