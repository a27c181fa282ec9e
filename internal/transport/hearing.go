package transport

import (
	"sync"
	"time"
)

// A hearing dates the last bytes that a link has read. It goes by the calendar, which runs on while a device sleeps, and looks
// at the link's count of bytes only at each tick, so a read pays nothing. Bytes that are read just after a sleep may have
// waited in the socket all along, and are dated before the sleep.
type hearing struct {
	mu      sync.Mutex
	bytes   uint64    // the link's count at the last tick
	heardAt time.Time // when the last of those came, at the latest
	ticked  time.Time
	// awake is the last tick that followed no sleep. Bytes beyond the count are taken to have come within a tick of that.
	awake time.Time
}

// begin is for a link whose handshake has just been heard.
func (h *hearing) begin(now time.Time) {
	now = now.Round(0)
	h.heardAt, h.ticked, h.awake = now, now, now
}

func (h *hearing) tick(now time.Time, bytes uint64) {
	now = now.Round(0)
	heardAt := h.last(now, bytes)
	h.mu.Lock()
	defer h.mu.Unlock()
	if hasSlept := now.Sub(h.ticked) > 2*tickTime; !hasSlept {
		h.awake = now
	}
	h.bytes, h.heardAt, h.ticked = bytes, heardAt, now
}

// last is when a link that has read so many bytes by now last heard any. That is at most a tick too late.
func (h *hearing) last(now time.Time, bytes uint64) time.Time {
	h.mu.Lock()
	defer h.mu.Unlock()
	heardAt := h.heardAt
	if bytes != h.bytes {
		heardAt = h.awake.Add(tickTime)
	}
	if now.Before(heardAt) {
		return now
	}
	return heardAt
}

// LastHeard is about when the link last read anything from its peer.
func (l *Link) LastHeard(now time.Time) time.Time { return l.hearing.last(now, l.in.Load()) }
