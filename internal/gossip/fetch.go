package gossip

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// How long a backlog's requests are left with one peer before another is asked.
const (
	bulkPatience = 1500 * time.Millisecond // a peer that is answering nothing
	longestAsk   = 4 * time.Second         // a peer that is answering, but slowly
)

// fetching is the state of a source's requests.
type fetching struct {
	requests  []request     // unanswered, in the order in which answers are due
	takeovers int           // among them
	heard     time.Time     // the last answer
	promised  time.Time     // when it last said that one is yet to come
	roundTrip time.Duration // of a short pull, smoothed
	quickest  time.Duration // the least that any answer has taken
	timed     time.Time     // when the last one measured was sent
	recent    float64       // operations admitted from this link, fading over about a second
	recentAt  time.Time
	streak    int       // good signatures since the last bad one
	evicted   uint64    // the last step in which refused parcels were evicted
	squatting time.Time // since when: see evictSquatters

	paceHead uint64 // the head when the current stretch began
	paceSeen pos    // and the log's length
	paceAt   time.Time
	slow     bool // the last stretch was too slow for a bulk source
}

type request struct {
	entry    uint64
	at       time.Time
	takeover bool // of a backlog's operation, which another peer still owes
}

// drop forgets the oldest request.
func (f *fetching) drop() {
	if f.requests[0].takeover {
		f.takeovers--
	}
	f.requests = f.requests[1:]
}

// mayTakeOver keeps the answers that may come twice in proportion to those that have been of
// use. On a full downlink every peer is late, and asking again is what makes them later.
func (g *Engine) mayTakeOver(s, debtor *source) bool {
	least := 2
	switch {
	case s.auditioning() || !g.inflow.full():
		least += limit.TakeoverBytes / max(s.typical-parcelBytes, debtor.typical-parcelBytes, 256)
	case s.parked:
		return false
	}
	return s.takeovers < least+int(s.rate(g.now))
}

// strike notes the answer to the oldest request, and reports whether entry n is that.
func (f *fetching) strike(now time.Time, n uint64) bool {
	if len(f.requests) == 0 || f.requests[0].entry != n {
		return false
	}
	asked := f.requests[0].at
	took := now.Sub(asked)
	if asked.After(f.timed) && len(f.requests) <= limit.PullsLeast/4 {
		f.roundTrip, f.timed = (cmp.Or(f.roundTrip, took)*3+took)/4, asked
	}
	f.heard, f.quickest = now, min(cmp.Or(f.quickest, took+1), took+1)
	f.drop()
	return true
}

// silence is how long the peer has owed an answer and given none.
func (f *fetching) silence(now time.Time) time.Duration {
	if len(f.requests) == 0 {
		return 0
	}
	return min(now.Sub(f.requests[0].at), now.Sub(f.heard))
}

func (f *fetching) rate(now time.Time) float64 {
	if now != f.recentAt {
		f.recent, f.recentAt = f.recent*math.Exp(-now.Sub(f.recentAt).Seconds()), now
	}
	return f.recent
}

func (s *source) delivered(now time.Time, size int) {
	s.recent = s.rate(now) + 1
	s.fetched++
	s.earned = min(s.earned+4*size, limit.PoolBytesShared)
}

// stalled reports whether the peer has stopped answering.
func (g *Engine) stalled(l *link) bool {
	f, now := &l.source.fetching, g.now
	switch {
	case len(f.requests) <= limit.PullsLeast/4:
		return f.silence(now) > g.pace.of(patience)
	case g.inflow.full(): // one frame can take seconds
		return f.silence(now) > longestAsk
	}
	return f.silence(now) > max(bulkPatience, g.pace.of(patience))
}

// preferred links are asked first, and given time to answer.
func (g *Engine) preferred(l *link) bool {
	return l.conduct.clean(g.now) && !g.stalled(l) && l.conduct.shunned < 0.5 && !g.lagging(l)
}

// lagging lasts while a link owes old answers. Otherwise peers that trickle could
// take each other's requests over in turn, and a good one would never get them.
func (g *Engine) lagging(l *link) bool {
	return g.now.Before(l.conduct.laggingUntil) || g.now.Before(l.conduct.arrearsUntil) || l.source.queueTime(g.now) > longestAsk
}

// read moves every feed along, and asks for what is missing.
func (g *Engine) read() {
	g.reviewInflow()
	g.bestRate = 0
	for l := range g.inTurn {
		g.bestRate = max(g.bestRate, l.source.rate(g.now))
		g.advance(l)
		g.checkPace(l)
	}
	g.holdAuditions()
	g.evictSquatters()
	quickest := slices.SortedStableFunc(g.inTurn, func(a, b *link) int {
		return cmp.Compare(a.source.roundTrip/(2*patience), b.source.roundTrip/(2*patience))
	})
	for _, preferred := range []bool{true, false} {
		for _, l := range quickest {
			if preferred == g.preferred(l) {
				g.pull(l, preferred)
			}
		}
	}
	for l := range g.inTurn {
		g.rescueStep(l)
		g.askVouch(l)
		g.credit(l)
		g.sync(l)
	}
}

// advance moves a feed's head past the entries that are settled.
func (g *Engine) advance(l *link) {
	s := &l.source
	for s.head < s.entries.end {
		e := s.entries.at(s.head)
		if c := e.claim; c != nil && c.want.pos != 0 {
			*e = entry{pos: c.want.pos}
			g.spare.keepClaim(c)
		}
		if e.claim == nil {
			id := g.log.ID(e.pos)
			s.sum += s.salt.Hash((*[32]byte)(&id))
			s.settled = append(s.settled, e.pos)
		} else if w := e.claim.want; w.passed != nil && !w.passedAt.Before(s.began) {
			g.passOver(l, w.passed)
		} else {
			g.unblock(l, e.claim)
			break
		}
		s.trail.push(*e)
		if s.head++; s.head == s.batches[0].end {
			g.confirm(l)
		}
	}
	s.entries.forget(s.head)
	s.trimPassed()
	if s.levelled && s.head >= s.level && len(s.passed) == 0 {
		s.caughtUp = true
	}
}

const longestMismatchWait = 6 // doublings, to 6.4 s

// confirm checks a Have against the operations that we took it to mean. If they
// agree, the peer has acknowledged them. If not, a name stands for one operation
// there and another here, and a reconciliation will find which.
func (g *Engine) confirm(l *link) {
	s := &l.source
	if s.sum != s.batches[0].sum {
		g.counters.mismatches++
		// A liar can send wrong sums for ever, so each costs it a longer wait.
		if s.resync.IsZero() {
			s.mismatches = min(s.mismatches+1, longestMismatchWait)
		}
		s.resyncBy(g.now.Add(2 * Tick << s.mismatches))
	} else {
		if s.levelled && s.head > s.level+limit.HaveEntries {
			s.mismatches = 0
		}
		if len(s.settled) > 0 {
			l.conduct.turn.relays = true
		}
		for _, p := range s.settled {
			l.holds.add(g.log, g.log.Entry(p).Author, p)
			if l.feed.cursor < p && p <= l.feed.backlogEnd {
				l.conduct.turn.fed = g.now
			}
		}
	}
	s.batches, s.sum, s.settled = s.batches[1:], 0, s.settled[:0]
}

// unblock deals with the claim at a feed's head. If the peer is honest, we have
// or have passed over all that it descends from, so waiting would not help.
func (g *Engine) unblock(l *link, c *claim) {
	for _, p := range slices.Clone(c.want.parcels) {
		switch {
		case p.op == nil && p.lot == nil:
			// A parent named by id may be a branch that we took another for.
			if i := slices.IndexFunc(p.open, (*want).unheard); i >= 0 {
				g.spoil(p, !p.open[i].exact)
			}
		case p.from == l && p.blocked == g.step:
			g.startRescue(l, p)
		}
	}
}

func (w *want) unheard() bool { return w.pos == 0 && w.passed == nil && w.verified() == nil }

// pull asks the peer for the operations that it announced and nobody is sending.
func (g *Engine) pull(l *link, preferred bool) {
	s := &l.source
	room := g.pullRoom(l)
	var compact, full message.Pull
	for len(s.requests) > 0 && s.requests[0].entry+limit.ReferenceDepth < s.told {
		s.drop() // our Credit lets the feeder forget these
	}
	for n := s.head; n < s.entries.end && room > 0; n++ {
		c := s.entries.at(n).claim
		if c == nil || c.want.pos != 0 {
			continue
		}
		if !c.asked && c.parcel == nil && g.shouldAsk(l, c, n) {
			m, takeover := &compact, !c.full && c.owedInBulk(l)
			if c.full {
				m = &full
			}
			if takeover && !g.mayTakeOver(s, &c.want.askedOf.source) || !extend(m, n) {
				room-- // or it would go on to ask for what must wait for this
				continue
			}
			if c.takeover = takeover; takeover {
				s.takeovers++
			}
			c.asked, c.pulled, c.want.askedOf, c.want.askedAt = true, true, l, g.now
			c.want.late = c.want.late || preferred
			g.counters.pulled++
		}
		if c.asked || c.parcel != nil {
			room--
		}
	}
	full.Full = true
	for _, m := range []*message.Pull{&compact, &full} {
		if len(m.Ranges) > 0 {
			l.send(m)
		}
		for _, r := range m.Ranges {
			for n := range r.Count {
				s.requests = append(s.requests, request{r.From + n, g.now, s.entries.at(r.From + n).claim.takeover})
			}
		}
	}
	if s.head < s.entries.end {
		g.wakeSoon()
	}
	if min(s.silence(g.now), g.now.Sub(s.promised)) > limit.Unanswered || len(s.requests) > 2*limit.LargestWindow {
		g.close(l, errors.New("the peer does not send what it announced"))
	}
}

// pullRoom is how many operations may be on their way from a link: about two
// seconds' worth, and no more than its part of the pool could hold at once, overdrawn.
func (g *Engine) pullRoom(l *link) int {
	s := &l.source
	shared := limit.PoolBytesShared * 3 / 4 / g.sharers(l)
	if g.favoured(l) && g.sharers(l) == 1 {
		shared *= 3 // answers that come in order leave the pool as fast as they are read
	}
	bytes := limit.PoolBytesPerLink + min(g.askable(l), shared)
	if g.pool.bytes > limit.PoolBytesShared {
		bytes = limit.PoolBytesPerLink // see roomForAnswer
	}
	if s.caughtUp {
		bytes /= 2 // see roomForPush
	}
	least := limit.PullsLeast
	if g.favoured(l) {
		// This fades, or a slow link would owe half a minute's worth when a second source came.
		least = max(least, int(minus(limit.OpeningWindow, s.fetched)))
	}
	return max(1, min(least+int(2*s.rate(g.now)), int(s.reach()*3/5), bytes/max(s.typical, 2*parcelBytes)))
}

// reach is the largest window that is of use on a link. An entry waits out two
// exchanges, for credit and for its pull. Under load and loss, queues and repairs
// make each take about eight round trips, and 50,000 operations pass a second.
func (f *fetching) reach() uint64 {
	return uint64(min(max(f.quickest*800/time.Millisecond, limit.NearWindow), limit.LargestWindow))
}

// favoured reports whether l is a member that is the only source of a backlog, and has
// begun to deliver it. It need not earn its windows by stages, each of which takes
// several round trips, and leaves the transport's own start with nothing to send.
func (g *Engine) favoured(l *link) bool {
	s := &l.source
	return s.behind() > limit.BulkBacklog && s.fetched > 0 && l.feed.access.Member && l.conduct.clean(g.now) && g.bulkSources(l) == 0
}

// askable is the link's claim on the shared pool for answers to our pulls.
func (g *Engine) askable(l *link) int {
	if g.favoured(l) {
		return min(limit.PoolBytesAdvance+2*l.source.earned, 3*limit.PoolBytesShared)
	}
	return l.source.earned
}

// sharers counts l and the other links that are drawing on the shared pool.
func (g *Engine) sharers(l *link) int {
	n := 1
	for _, other := range g.links {
		if s := &other.source; other != l && (s.bytes > limit.PoolBytesPerLink/2 ||
			s.bytes+len(s.requests)*s.typical > limit.PoolBytesPerLink/2 && g.brisk(s)) {
			n++
		}
	}
	return n
}

// brisk reports whether a feed brings about as much as any. It is easy to announce and to be
// asked, and a crowd that did only that would leave the one good source little of what is shared.
func (g *Engine) brisk(s *source) bool { return s.rate(g.now) >= g.bestRate/8 }

// extend adds entry n to a Pull, if it fits.
func extend(m *message.Pull, n uint64) bool {
	if i := len(m.Ranges) - 1; i >= 0 && m.Ranges[i].From+m.Ranges[i].Count == n {
		m.Ranges[i].Count++
	} else if len(m.Ranges) < limit.HaveEntries {
		m.Ranges = append(m.Ranges, message.Range{From: n, Count: 1})
	} else {
		return false
	}
	return true
}

// owedByAnother returns the link other than l that has been asked for w, and may yet answer.
func (w *want) owedByAnother(l *link) *link {
	if other := w.askedOf; other != nil && other != l && other.source.running && !w.askedAt.Before(other.source.began) {
		return other
	}
	return nil
}

// owedInBulk reports whether another link owes the operation as part of a backlog.
func (c *claim) owedInBulk(l *link) bool {
	other := c.want.owedByAnother(l)
	return other != nil && (!c.live || len(other.source.requests) > limit.PullsLeast/4)
}

// shouldAsk reports whether to pull entry n from this link now.
func (g *Engine) shouldAsk(l *link, c *claim, n uint64) bool {
	w, atHead := c.want, n == l.source.head
	if w.passed != nil && !w.passedAt.Before(l.source.began) {
		return false
	}
	if c.full {
		return true
	}
	for _, p := range w.parcels {
		if p.from.conduct.clean(g.now) && !(atHead && p.blocked == g.step) {
			return false
		}
	}
	if c.live && !w.overdue && c.author.upstream() != nil && g.now.Sub(c.since) < g.pace.of(pushGrace) {
		return false
	}
	other := w.owedByAnother(l)
	if other == nil || g.preferred(l) && !g.preferred(other) {
		return true
	}
	wait := g.pace.of(patience)
	if c.owedInBulk(l) {
		// A long queue takes long, but a peer that is far slower than this one, and
		// holds up its head, would set the pace of the whole backlog.
		if g.stalled(other) {
			return true
		}
		if wait = longestAsk; atHead {
			wait = min(wait, 2*g.pace.of(patience)+2*l.source.queueTime(g.now))
		}
	}
	if g.now.Sub(w.askedAt) <= wait {
		return false
	}
	if !c.owedInBulk(l) {
		other.conduct.laggingUntil = g.now.Add(laggingFor)
	} else if other.source.rate(g.now) < l.source.rate(g.now)+leastRate {
		other.conduct.laggingUntil, other.conduct.arrearsUntil = g.now.Add(laggingFor), g.now.Add(arrearsFor)
	}
	return true
}

// queueTime is how long the oldest unanswered request has waited.
func (f *fetching) queueTime(now time.Time) time.Duration {
	if len(f.requests) == 0 {
		return 0
	}
	return now.Sub(f.requests[0].at)
}

const (
	laggingFor = 5 * time.Second
	// A link that has held up a backlog lags for longer, less arrearsPaid for each answer since.
	arrearsFor  = 30 * time.Second
	arrearsPaid = 100 * time.Millisecond
)

// credit lets the feed announce more. The window grows with the backlog, but
// only as the feed proves itself, since it is memory that the peer controls.
func (g *Engine) credit(l *link) {
	s := &l.source
	if !s.running || s.parked {
		return
	}
	window := uint64(limit.FirstWindow)
	if s.behind() > limit.FirstWindow/2 {
		earned := window + 4*s.fetched + minus(s.head, s.paceHead)
		if g.favoured(l) {
			earned += limit.OpeningWindow
		}
		window = min(earned, s.reach(), window+g.spareWindow(l))
	}
	if s.head+window < s.limit+window/4 && s.head < s.told+limit.FirstWindow {
		return
	}
	if g.heldBack(l) || l.congested() {
		g.wakeBy(g.now.Add(4 * Tick))
		return
	}
	s.limit, s.told, s.widest = max(s.limit, s.head+window), s.head, max(s.widest, window)
	l.send(&message.Credit{Head: s.head, Limit: s.limit})
}

// heldBack reports whether a feed has had its fill of entries that bring nothing.
func (g *Engine) heldBack(l *link) bool {
	s := &l.source
	// What was passed over may have been vouched for since, and the feed honest.
	s.unvouched.spend(g.now, limit.Unvouched, -float64(g.standing.carried-s.refunded))
	s.refunded = g.standing.carried
	return s.unvouched.level(g.now, limit.Unvouched) < 0 || l.conduct.echoes.level(g.now, g.rereads(l)) < 0 ||
		len(s.strangers) > s.strangersShare() && g.countStrangers(l) > s.strangersShare()
}

// spareWindow is what the other feeds leave of the entries that all may have
// beyond their first windows. Half is kept for those that bring the most.
func (g *Engine) spareWindow(except *link) uint64 {
	spare := uint64(limit.SharedWindow)
	if !g.brisk(&except.source) {
		spare /= 2
	}
	for _, l := range g.links {
		if l != except && l.source.running {
			spare = minus(spare, minus(l.source.limit, l.source.head+limit.FirstWindow))
		}
	}
	return spare
}
