package gossip

import (
	"cmp"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/limit"
)

// Every peer of a replica that is far behind would announce the same backlog. So
// only a few are read at once, and the other feeds are parked: they get no credit.
//
// No pace that a phone can keep is too fast for liars, who could take every place
// and withhold the rest. So the parked feeds are read too, a few at a time and in turn.
// The sources that then bring least are parked in their stead.

// A bulk source must move this fast, or it gives up its place to a parked one.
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
		s.slow = !s.paceAt.IsZero() && (s.head < s.paceHead+paceEntries || g.seen < s.paceSeen+paceEntries)
		s.paceHead, s.paceSeen, s.paceAt = s.head, g.seen, g.now
	}
	if !s.parked || !s.resync.IsZero() || s.syncing {
		return
	}
	if g.bulkSources(l) < limit.BulkSources {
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

// An audition is a few parked feeds' chance to win a place.
type audition struct {
	cast  []*link // empty between auditions
	began time.Time
	seen  pos       // the log's length then
	next  time.Time // zero while no feed is parked
}

const (
	auditionTime = 3 * time.Second // enough for a lossy link to get going
	// A parked feed either announces all that has come meanwhile, or reconciles again,
	// which costs about tipEntries for each author. Auditions are spaced so that this
	// comes to auditionEntries a second, and one more for each operation fetched.
	tipEntries      = 8
	auditionEntries = 4096
)

func (a *audition) has(l *link) bool { return slices.Contains(a.cast, l) }

func (s *source) park(seen pos) { s.parked, s.parkedAt = true, seen }

// holdAuditions ends an audition and begins the next, as they fall due.
func (g *Engine) holdAuditions() {
	a := &g.audition
	if len(a.cast) > 0 {
		if !g.reached(a.began.Add(auditionTime)) {
			return
		}
		a.cast = nil
		g.parkWorst()
	}
	var parked []*link
	for _, l := range g.links {
		if l.source.parked {
			parked = append(parked, l)
		}
	}
	switch {
	case len(parked) == 0:
		a.next = time.Time{}
	case a.next.IsZero():
		*a = audition{began: g.now, seen: g.seen, next: g.now.Add(auditionTime)}
	case g.reached(a.next):
		slices.SortStableFunc(parked, func(a, b *link) int { return cmp.Compare(a.source.queued, b.source.queued) })
		g.beginAudition(parked[:min(len(parked), limit.BulkSources)])
	}
}

func (g *Engine) beginAudition(cast []*link) {
	cost, reconciling := 0, tipEntries*g.log.Authors()
	for _, l := range cast {
		s := &l.source
		s.parked, s.slow, s.paceAt, s.queued = false, false, time.Time{}, g.step
		stale := int(g.seen - s.parkedAt)
		if cost += min(stale, reconciling); stale > reconciling {
			s.resyncBy(g.now)
		}
	}
	last := g.audition
	allowed := auditionEntries + float64(g.seen-last.seen)/g.now.Sub(last.began).Seconds()
	gap := time.Duration(float64(cost) / allowed * float64(time.Second))
	g.audition = audition{cast: cast, began: g.now, seen: g.seen, next: g.now.Add(gap)}
}

// parkWorst parks the bulk sources that are too many.
func (g *Engine) parkWorst() {
	var sources []*source
	for _, l := range g.links {
		if s := &l.source; s.bulk() {
			sources = append(sources, s)
		}
	}
	slices.SortStableFunc(sources, func(a, b *source) int { return cmp.Compare(b.rate(g.now), a.rate(g.now)) })
	for _, s := range sources[min(len(sources), limit.BulkSources):] {
		s.park(g.seen)
	}
}

// bulk reports whether the feed is bringing a backlog.
func (s *source) bulk() bool { return !s.parked && !s.slow && s.behind() > limit.BulkBacklog }
