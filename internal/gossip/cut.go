package gossip

import (
	"iter"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/sketch"
)

// A cut is the part of the log that is no deeper than some depth, described by
// its tips. An operation has the same depth everywhere, so replicas that agreed
// up to there have the same cut, in whatever order they saved it. A forked key
// is not cut: it keeps all its tips.
//
// Finding the tips takes time in proportion to what lies deeper, so it is spread
// over steps. The engine makes one cut at a time, and keeps none once it is used.
type cut struct {
	link    *link
	feeding bool // it is for the link's feed, not its source
	depth   uint32

	chains    []cutChain // by author
	unscanned pos        // the scan, which goes backwards, has yet to see up to here
	finished  int        // chains whose tips are final
}

type cutChain struct {
	tip, next pos // the operations on each side of the cut; either may be 0
	seq       uint32
	id        uint64 // the tip's, hashed
}

// The work of a cut is counted in index entries scanned.
const (
	cutChunk   = 2048
	lookupCost = 32
)

func (g *Engine) newCut(l *link, feeding bool, depth uint32) *cut {
	c := &cut{link: l, feeding: feeding, depth: depth, chains: make([]cutChain, g.log.Authors()), unscanned: g.log.Saved()}
	for a := range c.chains {
		if tips := g.log.Tips(oplog.Author(a)); len(tips) == 1 {
			c.chains[a].tip = tips[0]
		}
	}
	return c
}

// advanceCut does about that much work on c, and returns how much it did.
func (g *Engine) advanceCut(c *cut, salt *sketch.Salt, budget int) (work int) {
	for ; c.unscanned > 0 && work < budget; work += cutChunk {
		c.scan(g.log)
	}
	for c.unscanned == 0 && !c.done() && work < budget {
		a, ch := oplog.Author(c.finished), &c.chains[c.finished]
		var e oplog.Entry
		if ch.next == 0 && ch.tip != 0 {
			e, work = g.authors.tip(a, ch.tip).entry(), work+1
		}
		if ch.next != 0 || e.Depth > c.depth {
			e, work = g.log.Entry(ch.tip), work+lookupCost
		}
		if e.Depth > c.depth { // it lies before where the scan stopped
			ch.tip, ch.next = e.Prev, ch.tip
			continue
		}
		ch.seq, ch.id = e.Seq, salt.Hash((*[32]byte)(&e.ID))
		c.finished++
	}
	return work
}

// scan moves chains back through one chunk of the log, which is far cheaper
// than following each. It stops at the first chunk with nothing to cut off.
func (c *cut) scan(log *oplog.Log) {
	before, found := c.unscanned-min(c.unscanned, cutChunk), false
	for p, e := range log.Entries(before+1, c.unscanned) {
		if e.Depth <= c.depth {
			continue
		}
		if ch := &c.chains[e.Author]; p <= ch.tip {
			ch.tip, ch.next = e.Prev, p
		}
		found = true
	}
	if c.unscanned = before; !found {
		c.unscanned = 0
	}
}

func (c *cut) done() bool { return c.finished == len(c.chains) }

// cutTips yields the tips of a finished cut.
func (g *Engine) cutTips(c *cut, salt *sketch.Salt) iter.Seq2[sketch.Item, tip] {
	return func(yield func(sketch.Item, tip) bool) {
		for a := range oplog.Author(len(c.chains)) {
			key, ch := g.log.KeyOf(a), c.chains[a]
			if g.log.Forked(a) {
				for _, p := range g.log.Tips(a) {
					if !yield(g.item(salt, g.log.Entry(p)), tip{a, p}) {
						return
					}
				}
			} else if ch.tip != 0 && !yield(sketch.Item{Author: salt.Hash((*[32]byte)(&key)), ID: ch.id, Seq: ch.seq}, tip{a, ch.tip}) {
				return
			}
		}
	}
}

// makeCuts spends one step's budget on the cuts that links are waiting for.
func (g *Engine) makeCuts() {
	budget := limit.StepCut
	if g.AlwaysCut {
		budget = cutChunk + 4*lookupCost
	}
	for budget > 0 {
		if g.cut == nil || !g.wantedCut(g.cut) {
			if g.cut = g.nextCut(); g.cut == nil {
				return
			}
		}
		c, l := g.cut, g.cut.link
		salt, use, decline := &l.source.salt, g.sendCut, g.listInstead
		if c.feeding {
			salt, use, decline = &l.feed.below.Salt, g.compareCut, g.declineCut
		}
		rate := limit.Rate{Burst: limit.Cuts.Burst + 4*float64(g.seen), PerSecond: limit.Cuts.PerSecond}
		if l.conduct.cuts.level(g.now, rate) <= 0 {
			decline(l)
			continue
		}
		work := g.advanceCut(c, salt, budget)
		if c.done() {
			use(c)
			g.cut, work = nil, work+4*len(c.chains)
		}
		l.conduct.cuts.spend(g.now, rate, float64(work))
		budget -= work
	}
	g.wakeNow()
}

func (g *Engine) wantedCut(c *cut) bool {
	if c.feeding {
		return c.link.feed.below != nil
	}
	return c.link.source.cutting
}

// dropCut abandons the cut under way, if it is for that half of l.
func (g *Engine) dropCut(l *link, feeding bool) {
	if g.cut != nil && g.cut.link == l && g.cut.feeding == feeding {
		g.cut = nil
	}
}

func (g *Engine) nextCut() *cut {
	for l := range g.inTurn {
		if l.source.cutting {
			return g.newCut(l, false, l.source.depth)
		}
		if l.feed.below != nil {
			return g.newCut(l, true, l.feed.below.Depth)
		}
	}
	return nil
}
