package gossip

import (
	"errors"
	"iter"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// Reconciling finds where a feed should start. The reader describes the tips
// of the authors' chains, since holding a tip means holding its chain. Every
// attempt stands alone, so neither side keeps anything for a peer that stalls.
// When very many tips differ, landmarks.go finds a cheaper thing to describe.

const (
	firstSketch = 64 // symbols; decodes about 40 differing tips
	// A symbol costs about one and a half listed tips, and a sketch may fail.
	tipsPerSymbol = 2
	tipBytes      = 24 // a listed tip, and its share of the sketches that failed
	// A list goes in parts, so that the feeder works on one while the next travels.
	tipsPerPart = 4096
)

var errTooManySyncs = errors.New("reconciles too often")

// A tip is the last operation on a branch of an author's chain.
type tip struct {
	author oplog.Author
	pos    pos
}

// tips yields every tip in the log.
func (g *Engine) tips(salt *sketch.Salt) iter.Seq2[sketch.Item, tip] {
	return func(yield func(sketch.Item, tip) bool) {
		for a := range oplog.Author(g.log.Authors()) {
			key := g.log.KeyOf(a)
			it := sketch.Item{Author: salt.Hash((*[32]byte)(&key)), Seq: g.log.Top(a)}
			tips := g.log.Tips(a)
			for _, p := range tips {
				if it.ID = salt.Hash((*[32]byte)(g.authors.tipID(a, p))); len(tips) > 1 {
					it.Seq = g.log.Entry(p).Seq
				}
				if !yield(it, tip{a, p}) {
					return
				}
			}
		}
	}
}

func itemsOf(tips iter.Seq2[sketch.Item, tip]) iter.Seq[sketch.Item] {
	return func(yield func(sketch.Item) bool) {
		for it := range tips {
			if !yield(it) {
				return
			}
		}
	}
}

// resyncBy asks for the feed to be started again, no later than t.
func (s *source) resyncBy(t time.Time) {
	if s.resync.IsZero() || t.Before(s.resync) {
		s.resync = t
	}
}

// sync sends the reader's side of a reconciliation, if one is due.
func (g *Engine) sync(l *link) {
	s := &l.source
	if s.syncing || s.resync.IsZero() || !g.reached(s.resync) {
		return
	}
	// A Start would throw away all that a rescue has fetched. Every rescue ends, and we are stepped till then.
	if s.rescue != nil && s.rescue.begun() {
		return
	}
	if l.congested() || !s.syncs.take(g.now, limit.SyncsSent, 1) {
		g.wakeBy(g.now.Add(4 * Tick))
		return
	}
	s.syncing, s.resync, s.unsaid, s.described = true, time.Time{}, 0, g.log.Saved()
	g.counters.syncs++
	size, tips := max(firstSketch, s.symbols), itemsOf(g.tips(&s.salt))
	list := s.mustList || g.log.Authors() <= size*tipsPerSymbol && len(g.forks.keys) == 0 && !g.AlwaysCut
	if s.cutting = s.depth != 0 && !list && s.mismatches == 0; s.cutting {
		return // makeCuts sends it
	}
	switch s.locating = g.mayLocate(s); {
	case s.locating:
		l.send(&message.Locate{Sync: message.Sync{Salt: s.salt, Sketch: sketch.Of(tips, size)}, Marks: g.roughLandmarks(&s.salt)})
	case list:
		items := slices.Collect(tips)
		for first := true; first || len(items) > 0; first = false {
			n := min(len(items), tipsPerPart)
			l.send(&message.Tips{Salt: s.salt, First: first, Last: n == len(items), Items: items[:n]})
			items = items[n:]
		}
	default:
		l.send(&message.Sync{Salt: s.salt, Sketch: sketch.Of(tips, size)})
	}
	s.symbols, s.mustList, s.depth = 0, false, 0
}

// answeredSync ends the reader's wait for an answer.
func (g *Engine) answeredSync(l *link) {
	s := &l.source
	s.syncing, s.locating, s.cutting = false, false, false
	g.dropCut(l, false)
}

func (g *Engine) onRetry(l *link, m *message.Retry) error {
	s := &l.source
	if !s.syncing {
		return errors.New("a Retry without Sync")
	}
	g.answeredSync(l)
	s.symbols, s.mustList = m.Symbols, m.Symbols == 0
	s.resyncBy(g.now)
	return nil
}

// mayReconcile answers a reader that may not, and reports whether this one may.
func (g *Engine) mayReconcile(l *link) bool {
	g.declineCut(l)
	if !l.feed.syncs.take(g.now, limit.SyncsServed, 1) {
		g.charge(l, wasteRequest, reasonRate, errTooManySyncs)
		return false
	}
	if g.judge(l); l.feed.access.Until == 0 && !l.feed.access.Member {
		l.send(&message.Refuse{Reason: l.feed.access.Reason})
		return false
	}
	if !l.feed.prepaid { // a rejoiner's peers all list their tips at once
		l.feed.prepaid, l.earnings = true, l.earnings+tipBytes*g.log.Authors()
	}
	return true
}

func (g *Engine) onSync(l *link, m *message.Sync, marks []message.Landmark) {
	if !g.mayReconcile(l) || g.AlwaysCut && g.sendLandmarks(l, &m.Salt, marks) {
		return
	}
	tips := g.tips(&m.Salt)
	d := m.Sketch.Subtract(itemsOf(tips))
	if d.Complete {
		g.learnDifference(l, &m.Salt, tips, d)
		g.startFeed(l, m.Salt)
		return
	}
	size := retrySize(len(m.Sketch), d)
	if small := size != 0 && size <= locateSymbols; small || !g.sendLandmarks(l, &m.Salt, marks) {
		l.send(&message.Retry{Symbols: size})
	}
}

// retrySize is the sketch to ask for after one that failed, or 0 for a list.
func retrySize(failed int, d sketch.Difference) int {
	if size := max(2*failed, 2*d.Estimate+firstSketch); size <= limit.SketchSymbols {
		return size
	}
	return 0
}

// learnDifference resets the feed, and works out what the reader holds from how
// its tips differ from ours.
func (g *Engine) learnDifference(l *link, salt *sketch.Salt, ours iter.Seq2[sketch.Item, tip], d sketch.Difference) {
	lacked := make(map[sketch.Item]bool, len(d.Ours))
	for _, it := range d.Ours {
		lacked[it] = true
	}
	l.feed.reset(&l.holds)
	for it, t := range ours {
		if !lacked[it] {
			l.holds.add(g.log, t.author, t.pos)
		}
	}
	g.learnTips(l, salt, d.Theirs)
}

func (g *Engine) onTips(l *link, m *message.Tips) {
	f := &l.feed
	switch {
	case m.First && g.mayReconcile(l):
		f.reset(&l.holds)
		f.listing = true
	case m.First:
		return
	case !f.listed.take(g.now, limit.ListedParts, float64(max(len(m.Items), tipsPerPart))/limit.ListedTips):
		g.charge(l, wasteRequest, reasonRate, errTooManySyncs)
		return
	case !f.listing:
		return
	}
	if g.learnTips(l, &m.Salt, m.Items); m.Last {
		g.startFeed(l, m.Salt)
	}
}

// learnTips works out what the reader holds from some of its tips.
func (g *Engine) learnTips(l *link, salt *sketch.Salt, items []sketch.Item) {
	if len(items) == 0 {
		return
	}
	numbers := g.numbersOf(salt, items)
	forkedTips := g.forkedTips(salt)
	for _, it := range items {
		if p := forkedTips[it]; p != 0 {
			l.holds.add(g.log, numbers[it.Author], p)
		} else if a := numbers[it.Author]; a != noAuthor {
			g.learnTip(l, salt, a, it)
		}
	}
}

const noAuthor = ^oplog.Author(0)

// numbersOf finds the items' authors by their hashes, or else gives noAuthor.
func (g *Engine) numbersOf(salt *sketch.Salt, items []sketch.Item) map[uint64]oplog.Author {
	numbers := make(map[uint64]oplog.Author, len(items))
	for _, it := range items {
		numbers[it.Author] = noAuthor
	}
	for a := range oplog.Author(g.log.Authors()) {
		key := g.log.KeyOf(a)
		if hash := salt.Hash((*[32]byte)(&key)); numbers[hash] == noAuthor {
			numbers[hash] = a
		}
	}
	return numbers
}

func (g *Engine) forkedTips(salt *sketch.Salt) map[sketch.Item]pos {
	tips := map[sketch.Item]pos{}
	for _, a := range g.forks.keys {
		if a.leaves < 2 {
			continue
		}
		for _, p := range g.log.Tips(a.number) {
			e := g.log.Entry(p)
			tips[sketch.Item{Author: salt.Hash((*[32]byte)(&a.key)), ID: salt.Hash((*[32]byte)(&e.ID)), Seq: e.Seq}] = p
		}
	}
	return tips
}

func (g *Engine) learnTip(l *link, salt *sketch.Salt, a oplog.Author, it sketch.Item) {
	tips := g.log.Tips(a)
	if it.Seq > g.log.Top(a) {
		// The reader is ahead, unless it is on another branch. We will find out
		// when we read its feed; see observeFork.
		if len(tips) == 1 && !g.authors.of(a).forked() {
			l.feed.assumed[a] = true
		}
		return
	}
	if len(tips) == 1 && it.Seq > 0 && it.Seq < g.log.Top(a) {
		g.learnLag(l, salt, a, it)
		return
	}
	for _, tip := range tips[max(0, len(tips)-2*limit.Branches):] {
		if len(tips) > 1 && g.log.Entry(tip).Seq < it.Seq || it.Seq == 0 {
			continue
		}
		p, id := tip, *g.authors.tipID(a, tip)
		if it.Seq < g.log.Top(a) {
			if !g.mayLookBack(l) {
				return
			}
			p = g.log.Ancestor(tip, it.Seq)
			id = g.log.ID(p)
		}
		if salt.Hash((*[32]byte)(&id)) == it.ID {
			l.holds.add(g.log, a, p)
			return
		}
	}
	l.feed.disputed[a] = true
}

// mayLookBack charges for finding an old operation, and ends a link that cannot pay.
func (g *Engine) mayLookBack(l *link) bool {
	paid := l.conduct.tips.take(g.now, limit.OldTips, 1)
	if !paid {
		g.close(l, errTooManySyncs)
	}
	return paid
}

// A lag is how far the reader is behind on one chain.
type lag struct {
	next  pos // the first operation that it lacks
	count uint32
}

// learnLag is learnTip for an unforked chain on which the reader is behind. One
// walk finds its tip and what comes next, which spares startFeed another.
func (g *Engine) learnLag(l *link, salt *sketch.Salt, a oplog.Author, it sketch.Item) {
	if !g.mayLookBack(l) {
		return
	}
	next := g.log.At(a, it.Seq+1)
	p := g.log.Entry(next).Prev
	if id := g.log.ID(p); salt.Hash((*[32]byte)(&id)) != it.ID {
		l.feed.disputed[a] = true
		return
	}
	l.holds.add(g.log, a, p)
	l.feed.lags[a] = lag{next, g.log.Top(a) - it.Seq}
}

// startFeed finds the first operation that the reader lacks, and how many it does.
func (g *Engine) startFeed(l *link, salt sketch.Salt) {
	f := &l.feed
	g.endHush(l)
	first, backlog := g.log.Saved()+1, uint64(0)
	for a := range oplog.Author(g.log.Authors()) {
		if lag, known := f.lags[a]; known && !g.log.Forked(a) {
			first, backlog = min(first, lag.next), backlog+uint64(lag.count)
			continue
		}
		lacked := uint64(0)
		for _, tip := range g.log.Tips(a) {
			if f.assumed[a] && !f.disputed[a] || l.holds.has(g.log, a, tip) {
				continue
			}
			held := uint32(0)
			if int(a) < len(l.holds.latest) && l.holds.latest[a] != 0 && descends(g.log, tip, l.holds.latest[a]) {
				held = g.log.Entry(l.holds.latest[a]).Seq
			}
			if first > 1 {
				first = min(first, g.log.Ancestor(tip, held+1))
			}
			lacked = max(lacked+1, minus(uint64(g.log.Top(a)), uint64(held)))
		}
		backlog += lacked
	}
	f.salt, f.started, f.listing, f.lags = salt, true, false, nil
	if f.opening = 0; f.access.Member {
		f.opening = limit.OpeningOps
	}
	f.cursor, f.backlogEnd = max(first, 1)-1, g.log.Saved()
	if !l.source.syncing && !l.source.resync.IsZero() {
		l.source.described = f.backlogEnd // the next Sync will tell
	}
	f.cursor = min(f.cursor, l.source.described)
	start := &message.Start{Backlog: min(backlog, uint64(g.log.Saved()))}
	if !f.access.Member {
		start.Notice = f.access.Reason
	}
	l.send(start)
}
