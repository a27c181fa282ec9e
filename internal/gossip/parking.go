package gossip

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// Every peer of a replica that is far behind would announce the same backlog. So
// only a few are read at once, and the other feeds are parked: they get no credit.
//
// No pace that a phone can keep is too fast for liars, who could take every place
// and withhold the rest. So each parked feed in turn has an audition, in which it is
// read too. Whichever source then brings least is parked in its stead.

// Unless the downlink is full, a bulk source must move this fast, or it gives up its place to a parked one.
const (
	paceStretch = 2 * time.Second
	paceEntries = 500
)

// checkPace starts a parked feed again when there is room for it. Its backlog
// is then what is still missing, so nothing is announced twice over.
func (g *Engine) checkPace(l *link) {
	s := &l.source
	if s.paceAt.IsZero() || g.now.Sub(s.paceAt) >= paceStretch {
		// The log must grow too, or a liar could keep its place by listing what we hold.
		s.slow = !s.paceAt.IsZero() && !g.inflow.full() && (s.head < s.paceHead+paceEntries || g.seen < s.paceSeen+paceEntries)
		s.paceHead, s.paceSeen, s.paceAt = s.head, g.seen, g.now
	}
	if !s.parked || !s.resync.IsZero() || s.syncing {
		return
	}
	if g.bulkSources(l) < g.inflow.places() {
		s.resyncBy(g.now)
	} else {
		g.wakeBy(g.now.Add(4 * Tick))
	}
}

// bulkSources counts the other feeds that are bringing a backlog, or about to.
func (g *Engine) bulkSources(except *link) (n int) {
	for _, l := range g.links {
		s := &l.source
		returning := s.parked && (s.syncing || !s.resync.IsZero()) && !s.slow
		if l != except && (returning || s.bulk()) {
			n++
		}
	}
	return n
}

const (
	auditionTime = 3 * time.Second // enough for a lossy link to get going
	entryBytes   = 3               // in a Have, without its author's key
)

func (s *source) park(seen pos) { s.parked, s.parkedAt = true, seen }

func (s *source) auditioning() bool { return !s.auditionEnds.IsZero() }

// holdAuditions ends those that are over, and begins as many as can be paid for.
func (g *Engine) holdAuditions() {
	var parked []*source
	for _, l := range g.links {
		s := &l.source
		if s.auditioning() && g.reached(s.auditionEnds) {
			s.auditionEnds = time.Time{}
			g.parkWorst()
		}
		if s.parked {
			parked = append(parked, s)
		}
	}
	slices.SortStableFunc(parked, func(a, b *source) int { return cmp.Compare(a.queued, b.queued) })
	for _, s := range parked {
		if !g.audition(s) {
			return
		}
	}
	g.inflow.spare = 0
}

// audition unparks a feed, if that can be paid for. It must first announce all that
// has come meanwhile, or else reconcile again.
func (g *Engine) audition(s *source) bool {
	authors := float64(g.log.Authors())
	announcing := func(entries float64) float64 {
		return entries*entryBytes + min(entries, authors)*float64(len(op.Key{}))
	}
	coming := max(g.inflow.opsRate*auditionTime.Seconds(), limit.FirstWindow)
	stale := float64(g.seen - s.parkedAt)
	if s.head < s.entries.end { // what has come meanwhile was not this feed's backlog
		stale = 0
	}
	goingOn, reconciling := announcing(stale+coming), tipBytes*authors+announcing(coming)
	if g.inflow.spare < min(goingOn, reconciling) {
		return false
	}
	// Reconciling also stops the feed for a round trip or two, and forgets how well it was doing.
	if g.inflow.spare -= min(goingOn, reconciling); reconciling+g.inflow.peak/16 < goingOn {
		s.resyncBy(g.now)
	}
	s.parked, s.slow, s.paceAt = false, false, time.Time{}
	s.queued, s.auditionEnds = g.step, g.now.Add(auditionTime)
	return true
}

// parkWorst parks the bulk sources that are too many.
func (g *Engine) parkWorst() {
	var sources []*source
	for _, l := range g.links {
		if s := &l.source; s.bulk() && !s.auditioning() {
			sources = append(sources, s)
		}
	}
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(b.rate(g.now), a.rate(g.now)) })
	for _, s := range sources[min(len(sources), g.inflow.places()):] {
		s.park(g.seen)
	}
}

// bulk reports whether the feed is bringing a backlog.
func (s *source) bulk() bool { return !s.parked && !s.slow && s.behind() > limit.BulkBacklog }
