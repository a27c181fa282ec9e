package gossip

import (
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// An operation that a peer admitted may have no standing here. Usually the next
// write on that side vouches for it. When there is none, the reader asks, and
// the feeder writes a merge.

const (
	askVouchAfter = 300 * time.Millisecond // time for an ordinary write to do it
	askVouchEvery = 2 * time.Second
	vouchAsks     = 4                // before starting the feed again instead
	mergeEvery    = time.Second      // the most that peers can make us write
	refetchAfter  = 10 * time.Second // when nobody vouched, in case standing has changed
	// passedKept is several times what one operation can name. Beyond it the feed
	// must start again, which costs both sides a pass over every branch in the log.
	passedKept = 4 * limit.Parents
)

type passedEntry struct {
	entry uint64
	want  *want
}

type vouching struct {
	// covered is our last merge, which descends from all before it. Another
	// operation under our key need not: it may be from before a restore.
	covered pos
	merged  time.Time
	asked   time.Time // when we last asked anyone
}

// A plea is a peer's request that we vouch for an operation.
type plea struct {
	pos pos
	due time.Time
}

// passOver moves on from the entry at the head, which has no standing.
func (g *Engine) passOver(l *link, w *want) {
	s := &l.source
	s.sum += s.salt.Hash((*[32]byte)(&w.id))
	s.unvouched.spend(g.now, limit.Unvouched, 1)
	if len(s.passed) == 0 {
		s.asks, s.askAt = 0, g.now.Add(askVouchAfter)
	}
	if len(s.passed) == passedKept {
		// Half are forgotten, so only a new reconciliation can tell if they came.
		s.passed = append(s.passed[:0], s.passed[passedKept/2:]...)
		s.resyncBy(g.now.Add(2 * refetchAfter))
	}
	s.passed = append(s.passed, passedEntry{s.head, w})
}

// trimPassed forgets admitted entries from both ends of those passed over.
func (s *source) trimPassed() {
	for len(s.passed) > 0 && s.passed[0].want.pos != 0 {
		s.passed[0].want = nil
		s.passed, s.asks = s.passed[1:], 0 // the peer does vouch
	}
	for last := len(s.passed) - 1; last >= 0 && s.passed[last].want.pos != 0; last-- {
		s.passed = slices.Delete(s.passed, last, last+1)
	}
}

func (g *Engine) askVouch(l *link) {
	s := &l.source
	if len(s.passed) == 0 {
		return
	}
	g.wakeBy(g.standing.reconsidered.Add(reconsiderEvery))
	// One peer at a time, or every peer would write a merge.
	if s.rescue != nil || !g.reached(s.askAt) || !g.reached(g.vouching.asked.Add(2*Tick)) {
		return
	}
	if s.asks == vouchAsks {
		s.resyncBy(g.now.Add(refetchAfter))
		return
	}
	s.asks, s.askAt, g.vouching.asked = s.asks+1, g.now.Add(askVouchEvery), g.now
	l.send(&message.Vouch{Entry: s.passed[len(s.passed)-1].entry})
}

func (g *Engine) onVouch(l *link, m *message.Vouch) {
	f := &l.feed
	if !f.access.Member || !f.started || f.cursor == 0 || !l.source.lookups.take(g.now, limit.Lookups, 512) {
		return
	}
	p := f.cursor
	if f.told.holds(m.Entry) {
		p = f.told.at(m.Entry).pos
	}
	wait := time.Duration(g.rand.Int64N(int64(askVouchAfter)))
	if !g.log.IsHead(p) {
		wait += mergeEvery // what covers it may be enough
	}
	if f.plea.pos == 0 {
		f.plea.due = g.now.Add(wait)
	}
	f.plea.pos = max(f.plea.pos, p)
}

// offerVoucher sends ahead what probably vouches for a long run of one author's
// operations, since the reader slows a feed that is all without standing.
func (g *Engine) offerVoucher(l *link) {
	f := &l.feed
	if f.shunned == 0 || l.congested() {
		return
	}
	shunned, cancelled := g.log.Entry(f.shunned), g.ledger.Cancelled()
	f.shunned = 0
	q, last := f.cursor+1, min(g.readable(l), f.cursor+16*limit.StepScanned)
	for ; q <= last; q++ {
		e := g.log.Entry(q)
		if e.Author != shunned.Author && e.Depth > shunned.Depth && !cancelled.Has(q) && !g.log.Forked(e.Author) && !l.holds.has(g.log, e.Author, q) {
			break
		}
	}
	if q == f.offered || q > last { // the guess was no help, and our own is sure to be
		q, last = g.vouching.covered, g.readable(l)
	}
	if f.offered = q; q <= last && q > f.cursor && (q > f.cursor+limit.StepOpsPerLink || f.told.end >= f.limit) {
		for _, b := range g.encodeAll([]pos{q}, 0) {
			l.send(&message.Offer{Op: b})
		}
	}
}

// vouch writes a merge if a peer still needs one.
func (g *Engine) vouch() {
	v := &g.vouching
	for _, l := range g.links {
		p := l.feed.plea.pos
		if p == 0 {
			continue
		}
		if l.holds.has(g.log, g.log.Entry(p).Author, p) {
			l.feed.plea = plea{}
			continue
		}
		if p > v.covered {
			if !g.reached(l.feed.plea.due) || !g.reached(v.merged.Add(mergeEvery)) {
				continue
			}
			v.merged = g.now
			if at, err := g.ledger.Write(g.Signer, g.now.UnixMilli(), op.Merge{}); err == nil {
				v.covered = at
				g.counters.merges++
			}
		}
		l.feed.plea, l.feed.shunned = plea{}, p
	}
}
