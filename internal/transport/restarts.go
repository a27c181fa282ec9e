package transport

import "sync/atomic"

// Live traffic does not fill a path, so BBR comes to pace it at about its own rate, and is slow to make up for a lost packet
// or to carry a burst. Every ten seconds BBR also holds a link to four packets, to time the path. Starting afresh at each tick
// avoids both. A link that carries bulk is left alone, since its estimate is the path's. See journal/the-last-third-of-a-second.md.

// A link that has sent fewer than idleBytes since its last restart has no use for another, and one that has sent over liveBytes in a tick carries bulk.
const idleBytes, liveBytes = 1 << 10, 8 << 20

// restarts decides when a link's congestion control starts afresh.
type restarts struct {
	hasSentBulk atomic.Bool // since the last tick
	// The tick owns these, which are the bytes that the link had sent by then.
	atTick, atRestart uint64
}

// noteBulk may be called on any goroutine.
func (r *restarts) noteBulk() { r.hasSentBulk.Store(true) }

// isDue is called at each tick, with the bytes that the link has ever sent, and those that are waiting.
func (r *restarts) isDue(sent uint64, queued int) bool {
	isBulk := r.hasSentBulk.Swap(false) || sent-r.atTick > liveBytes || queued > 0
	r.atTick = sent
	if isBulk || sent-r.atRestart < idleBytes {
		return false
	}
	r.atRestart = sent
	return true
}
