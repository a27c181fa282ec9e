package gossip

import (
	"errors"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/gossip/message"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// After a long time apart too many tips differ for a small sketch, but the two
// logs still agree up to some depth. Landmarks find it: the reader's, roughly,
// and then the feeder's, closely. The two then reconcile their cuts at that depth,
// and the feed announces all that is deeper, a little of which the reader has.
//
// Landmarks are only hints. A wrong one costs time, and what the reader holds is
// proved by the sketch, as ever.

const (
	// With fewer authors, a list is about as cheap.
	locateAuthors = 1024
	// A difference that needs no more symbols than this gets a larger sketch.
	locateSymbols = 1024
	// Landmarks are at least this far apart. The opening pushes cover the rest.
	leastGap = 16
)

func (g *Engine) item(salt *sketch.Salt, e oplog.Entry) sketch.Item {
	key := g.log.KeyOf(e.Author)
	return sketch.Item{Author: salt.Hash((*[32]byte)(&key)), ID: salt.Hash((*[32]byte)(&e.ID)), Seq: e.Seq}
}

// findItems returns the position of each item that is in the log, and 0 for others.
// It may miss one by a forked key.
func (g *Engine) findItems(l *link, salt *sketch.Salt, items []sketch.Item) []pos {
	found, numbers := make([]pos, len(items)), g.numbersOf(salt, items)
	for i, it := range items {
		a := numbers[it.Author]
		if a == noAuthor || it.Seq == 0 || it.Seq > g.log.Top(a) || !g.mayLookBack(l) {
			continue
		}
		if p := g.log.At(a, it.Seq); p != 0 && g.item(salt, g.log.Entry(p)) == it {
			found[i] = p
		}
	}
	return found
}

// deepest returns the deepest landmark that is in the log, or 0, and its gap.
func (g *Engine) deepest(l *link, salt *sketch.Salt, marks []message.Landmark) (at pos, gap uint32) {
	items := make([]sketch.Item, len(marks))
	for i, m := range marks {
		items[i] = m.Item
	}
	for i, p := range g.findItems(l, salt, items) {
		if p != 0 && g.log.Entry(p).Depth >= g.log.Entry(at).Depth {
			at, gap = p, marks[i].Gap
		}
	}
	return at, gap
}

// mayLocate reports whether the reader's next sketch should carry landmarks. A
// fork that a wrong sum has betrayed may lie above a cut, where it would stay hidden.
func (g *Engine) mayLocate(s *source) bool {
	return s.mismatches == 0 && s.symbols == 0 && !s.mustList && (g.log.Authors() > locateAuthors || g.AlwaysCut)
}

// roughLandmarks go back from the end of the log, each a quarter further than the last.
func (g *Engine) roughLandmarks(salt *sketch.Salt) (marks []message.Landmark) {
	end := g.log.Saved()
	for p, gap := end, pos(leastGap); p > 0 && len(marks) < limit.Landmarks; p -= gap {
		marks = append(marks, message.Landmark{Item: g.item(salt, g.log.Entry(p)), Gap: uint32(gap)})
		if gap = min(max(leastGap, (end-p)/4), p-1); gap == 0 {
			break
		}
	}
	return marks
}

// sendLandmarks answers a reader's landmarks with ours from where they stop
// being known here, and reports whether any was.
func (g *Engine) sendLandmarks(l *link, salt *sketch.Salt, rough []message.Landmark) bool {
	if len(rough) == 0 || !l.feed.access.Member {
		return false
	}
	from, span := g.deepest(l, salt, rough)
	if from == 0 {
		return false
	}
	span = min(span, uint32(g.log.Saved()-from)+1)
	var fine message.Landmarks
	for i, gap := uint32(0), max(leastGap, span/limit.Landmarks+1); i == 0 || i < span; i += gap {
		fine.Marks = append(fine.Marks, message.Landmark{Item: g.item(salt, g.log.Entry(from+pos(i))), Gap: gap})
	}
	l.send(&fine)
	return true
}

func (g *Engine) onLandmarks(l *link, m *message.Landmarks) error {
	s := &l.source
	if !s.syncing || !s.locating {
		return errors.New("a Landmarks without Locate")
	}
	at, gap := g.deepest(l, &s.salt, m.Marks)
	g.answeredSync(l)
	s.depth, s.gap, s.mustList = g.log.Entry(at).Depth, gap, at == 0
	s.resyncBy(g.now)
	return nil
}

// sendCut describes the reader's cut.
func (g *Engine) sendCut(c *cut) {
	l, s := c.link, &c.link.source
	m := message.SyncBelow{Depth: c.depth, Sync: message.Sync{Salt: s.salt, Sketch: sketch.Of(itemsOf(g.cutTips(c, &s.salt)), max(firstSketch, s.symbols))}}
	// The logs part somewhere in the gap after the landmark. Naming what we
	// have there lets the feed open with what we lack.
	first, most := g.log.Saved()+1, min(int(s.gap)+2*leastGap, limit.Landmarks)
	for _, ch := range c.chains {
		if ch.next != 0 {
			first = min(first, ch.next)
		}
	}
	if g.AlwaysCut {
		most = 1
	}
	for _, e := range g.log.Entries(first, min(first+cutChunk, g.log.Saved())) {
		if e.Depth > c.depth && len(m.Beyond) < most {
			m.Beyond = append(m.Beyond, g.item(&s.salt, e))
		}
	}
	l.send(&m)
	s.cutting, s.symbols, s.unsaid = false, 0, g.log.Saved()
}

// listInstead gives up on the reader's cut.
func (g *Engine) listInstead(l *link) {
	g.answeredSync(l)
	l.source.mustList = true
	l.source.resyncBy(g.now)
	g.wakeSoon()
}

func (g *Engine) onSyncBelow(l *link, m *message.SyncBelow) {
	if g.mayReconcile(l) {
		l.feed.below = m
	}
}

// declineCut answers the SyncBelow that is waiting, if any, by asking for a list.
func (g *Engine) declineCut(l *link) {
	if l.feed.below != nil {
		l.feed.below = nil
		g.dropCut(l, true)
		l.send(&message.Retry{})
	}
}

// compareCut answers a SyncBelow, now that our own cut is ready.
func (g *Engine) compareCut(c *cut) {
	l, m := c.link, c.link.feed.below
	if !l.feed.access.Member {
		g.declineCut(l)
		return
	}
	l.feed.below = nil
	tips := g.cutTips(c, &m.Salt)
	d := m.Sketch.Subtract(itemsOf(tips))
	if !d.Complete {
		l.send(&message.Retry{Symbols: retrySize(len(m.Sketch), d)})
		return
	}
	g.learnDifference(l, &m.Salt, tips, d)
	for i, ch := range c.chains { // this spares startFeed a walk down each chain
		if a := oplog.Author(i); ch.next != 0 && (ch.tip == 0 || l.holds.has(g.log, a, ch.tip)) && !l.feed.assumed[a] {
			l.feed.lags[a] = lag{ch.next, g.log.Top(a) - ch.seq}
		}
	}
	for _, p := range g.findItems(l, &m.Salt, m.Beyond) {
		if p != 0 {
			l.holds.add(g.log, g.log.Entry(p).Author, p)
		}
	}
	g.counters.cuts++
	g.startFeed(l, m.Salt)
}

// acknowledge tells the feeder which entries from first on we had, and left out
// of our cut. It has no other way to learn that they are saved here.
func (g *Engine) acknowledge(l *link, first uint64) {
	s := &l.source
	if s.unsaid == 0 || s.levelled {
		return
	}
	var m message.Had
	for n := first; n < s.entries.end; n++ {
		if p := s.entries.at(n).pos; p != 0 && p <= s.unsaid {
			id := g.log.ID(p)
			m.Entries, m.Sum = append(m.Entries, n), m.Sum+s.salt.Hash((*[32]byte)(&id))
		}
	}
	if len(m.Entries) > 0 {
		l.send(&m)
	}
}

// onHad believes the reader only if its sum shows that it means our operations.
func (g *Engine) onHad(l *link, m *message.Had) {
	f, sum := &l.feed, uint64(0)
	if !f.started || l.conduct.reads.level(g.now, g.rereads(l)) < 0 {
		return
	}
	l.conduct.reads.spend(g.now, g.rereads(l), float64(len(m.Entries)))
	for _, n := range m.Entries {
		if !f.told.holds(n) {
			return // from before a reset
		}
		id := g.log.ID(f.told.at(n).pos)
		sum += f.salt.Hash((*[32]byte)(&id))
	}
	if sum != m.Sum {
		return
	}
	for _, n := range m.Entries {
		l.holds.add(g.log, g.log.Entry(f.told.at(n).pos).Author, f.told.at(n).pos)
	}
}
