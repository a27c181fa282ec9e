package gossip

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// A replica that is catching up would announce all that it fetches to every
// peer, though they are ahead of it, and spell out every author's key to each.
// So it hushes its feed to a peer whose own feed is parked, and reconciles again
// once it has caught up. Its bulk sources are never hushed, and carry its writes.
type hush int

const (
	speaking hush = iota
	silent
	askedAgain // until the feed starts again
)

// hushed reports whether the feed should announce nothing for now.
func (g *Engine) hushed(l *link) bool {
	f, s := &l.feed, &l.source
	parked := s.parked || s.auditioning()
	if !f.levelled || f.hush == speaking && !parked {
		return false
	}
	if f.hush == askedAgain {
		return true
	}
	finishing := s.running && (!s.levelled || s.head < s.level) && s.behind() <= limit.BulkBacklog
	if (parked || finishing) && g.catchingUp() {
		f.hush = silent
		g.wakeBy(g.now.Add(4 * Tick))
		return true
	}
	if f.hush == silent && g.readable(l) > f.cursor+limit.FirstWindow {
		f.hush = askedAgain
		l.send(&message.Again{})
		return true
	}
	f.hush = speaking
	return false
}

// endHush is called as a feed starts. What a hushed one left unsaid is now
// skipped, so only our own tips can tell the peer that we have saved it.
func (g *Engine) endHush(l *link) {
	if l.feed.hush != speaking {
		l.feed.hush = speaking
		l.source.resyncBy(g.now)
	}
}

// leastRate is the operations in about the last second from a link that is really delivering.
const leastRate = 64

// catchingUp reports whether some backlog is really arriving. Peers that only
// claim to have one must not be able to silence us.
func (g *Engine) catchingUp() bool {
	return slices.ContainsFunc(g.links, func(l *link) bool {
		s := &l.source
		return s.running && s.head < s.level && s.rate(g.now) >= leastRate
	})
}
