package transport

import (
	"context"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A call from a key that has a link usually means that the link is dead. But a folder and its copy may both
// be running, and would then displace each other before either had traded anything. So they take turns: a call
// waits while the link is new, has yet to become level, and has a peer that still answers.

const (
	// twinTurn is the age at which a link gives way, level or not. The caller hears nothing meanwhile, and would give up after 20 seconds.
	twinTurn = 18 * time.Second
	// A link for which a call waits is hailed every hailGap, and is dead if it stays silent for deadHails times that.
	hailGap   = time.Second
	deadHails = 4
	// looksPerHail is how often a waiting call looks at the link. Like the heartbeat, it counts looks and not time.
	looksPerHail = 10
)

// SetLevel says that each end has had all that the other held, at some time on this link. Until then, a call by the same key may have to wait.
func (l *Link) SetLevel() { l.level.Store(true) }

// awaitTwin holds a call back until the link that its key has now, if any, has had its turn.
// The wait may outlast the call's place in the lobby. It is bounded because only a key's latest call waits.
func (m *Mesh) awaitTwin(k op.Key) error {
	ctx, cancel := context.WithCancel(m.ctx)
	defer cancel()
	l := m.queueBehind(k, cancel)
	if l == nil {
		return nil
	}
	for silentLooks := 0; l.hasTurn() && silentLooks < deadHails*looksPerHail; silentLooks++ {
		heard := l.in.Load()
		l.hail()
		if !sleep(ctx, hailGap/looksPerHail) {
			return errReplaced
		}
		if l.in.Load() != heard {
			silentLooks = 0
		}
	}
	return nil
}

// queueBehind returns the link for which a key's call must wait, or nil. It ends the wait of any earlier call.
func (m *Mesh) queueBehind(k op.Key, endWait context.CancelFunc) *Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	l := m.linkTo(k)
	if l == nil || l.outbound && time.Since(l.opened) <= crossingTime {
		return nil // Two dials that have crossed are for supersedes to decide.
	}
	if l.endWait != nil {
		l.endWait()
	}
	l.endWait = endWait
	return l
}

func (l *Link) hasTurn() bool {
	return !l.closing.Load() && !l.level.Load() && time.Since(l.opened) < twinTurn
}

// hail asks the peer for a beat. However many calls wait, the peer is not sent so many notes that it ends the link.
func (l *Link) hail() {
	period := int64(time.Since(l.opened)/hailGap) + 1
	if l.hailedIn.Swap(period) != period {
		l.sendNote([]byte{noteHail})
	}
}
