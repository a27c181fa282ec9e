package transport

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

const (
	// A link is not held while it is new or busy, since then the two ends may
	// be waiting for each other. Nor is it while it carries values, whose pace depends on exact delays.
	holdAfterTime = 3 * time.Second
	holdBytes     = 32 << 10

	// Each held link costs every step a read. So among a hub's many links, only those
	// are held that have brought so many frames in the last period.
	talkativeFrames = 12
	talkPeriod      = time.Second
)

// Hold says whether the caller is about to Collect anyway. While that is so,
// frames may wait in the kernel for it, instead of each waking the process:
// waking costs several times what reading does. A caller that works in steps
// calls Collect before each, and Hold after it with whether the next is due
// soon, and with any link whose frames should wake it all the same. One goroutine at a time may call the two.
func (m *Mesh) Hold(soon bool, except *Link) {
	now := time.Now()
	clear(m.held)
	m.held = m.held[:0]
	for _, l := range m.worthHolding(now) {
		if l.pipe.socket == nil {
			continue
		}
		in := l.in.Load()
		busy := in-l.inAtHold >= holdBytes || l.meter.unpaid.Load() > 0 || l.unpacker.isInFrame.Load()
		hold := soon && l != except && !busy && now.Sub(l.opened)-time.Duration(l.valuesAt.Load()) > holdAfterTime
		if hold != l.held {
			l.pipe.socket.Hold(hold)
		}
		l.inAtHold, l.held = in, hold
		if hold {
			m.held = append(m.held, l)
		}
	}
}

// worthHolding lists the links that may be held, and lets go of any other that is.
func (m *Mesh) worthHolding(now time.Time) []*Link {
	m.mu.Lock()
	defer m.mu.Unlock()
	isCrowded := len(m.ordered) > limit.StepLinks
	if isCrowded && now.Sub(m.talkCountedAt) < talkPeriod {
		return m.talkative
	}
	clear(m.talkative)
	m.talkative, m.talkCountedAt = m.talkative[:0], now
	for _, l := range m.ordered {
		if frames := l.frames.Swap(0); frames >= talkativeFrames || !isCrowded {
			m.talkative = append(m.talkative, l)
		} else if l.held {
			l.held = false
			l.pipe.socket.Hold(false)
		}
	}
	return m.talkative
}

// Collect reads the frames that Hold kept back, and hands them to received in place of
// the handler. It runs on the caller's goroutine, and received must not block.
func (m *Mesh) Collect(received func(*Link, []byte)) {
	m.collect = received
	for _, l := range m.held {
		l.pipe.socket.Collect()
	}
}

// collecting reports, to the link's reader, whether it runs within Collect.
func (l *Link) collecting() bool { return l.pipe.socket != nil && l.pipe.socket.Collecting() }
