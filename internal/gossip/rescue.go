package gossip

import (
	"container/heap"
	"errors"
	"maps"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// A rescue fetches the ancestors of an operation that has standing, when they
// are in neither the log nor the pool. They come backwards, so that each is
// known by hash to be needed before it is kept.
//
// A chain may be longer than any quota. So on the way down only the ids at the
// end of each segment are remembered; the bottom segment is admitted, and those
// above it are fetched again in turn. Nothing is spooled to disk.
type rescue struct {
	voucher *parcel
	sponsor sponsor
	levels  [][]op.ID // what is missing at each depth; the last is the deepest
	most    int       // operations to ask for; starts small, as most rescues are
	asked   bool      // and not answered
	staged  []*parcel // the tops of the segment being admitted
	began   time.Time
	since   time.Time // the last progress
	// held is the tops that could not be afforded by themselves. They wait in the
	// pool, with all that they need, for the segments above.
	held map[op.ID]*parcel
}

const (
	rescuePatience = 10 * time.Second
	firstAncestors = 4
)

func (g *Engine) startRescue(l *link, voucher *parcel) {
	if l.source.rescue == nil {
		l.source.rescue = &rescue{voucher: voucher, sponsor: g.sponsorOf(voucher), most: firstAncestors, began: g.now, held: map[op.ID]*parcel{}}
	}
}

// rescuing counts the links that have asked for ancestors and are not stalling.
func (g *Engine) rescuing() (n int) {
	for _, l := range g.links {
		if r := l.source.rescue; r != nil && r.most > limit.StepOpsPerLink &&
			(r.asked || r.staged != nil) && g.now.Sub(r.since) < bulkPatience {
			n++
		}
	}
	return n
}

// rescuedElsewhere reports whether r should wait a little before it begins. The
// same voucher soon heads every feed, and one peer's answer is enough.
func (g *Engine) rescuedElsewhere(r *rescue) bool {
	return !r.begun() && g.now.Sub(r.began) < bulkPatience && slices.ContainsFunc(g.links, func(l *link) bool {
		other := l.source.rescue
		return other != nil && other.begun() && other.voucher.self == r.voucher.self && g.preferred(l)
	})
}

func (r *rescue) begun() bool { return r.asked || r.most > firstAncestors }

// rescueStep asks for the next segment, once the last has been dealt with.
func (g *Engine) rescueStep(l *link) {
	s := &l.source
	if s.rescue == nil && len(s.passed) > 0 {
		// A voucher offered ahead of a feed that we are passing over.
		if i := slices.IndexFunc(s.parcels, func(p *parcel) bool { return p.claim == nil && p.blocked == g.step }); i >= 0 {
			s.parcels[i].expires = time.Time{}
			g.startRescue(l, s.parcels[i])
		}
	}
	r := s.rescue
	if r == nil {
		return
	}
	g.wakeSoon()
	g.reviewStaged(l)
	switch waiting := r.asked || r.staged != nil; {
	case waiting && g.now.Sub(r.since) > limit.Unanswered:
		g.close(l, errors.New("the peer does not send an operation's ancestors"))
	case r.asked:
	case r.voucher.gone || r.voucher.refused || waiting && g.now.Sub(r.since) > rescuePatience:
		g.endRescue(l)
	case g.rescuedElsewhere(r):
	case !waiting && (r.most <= limit.StepOpsPerLink || g.rescuing() < limit.Rescues):
		g.askAncestors(l)
	}
}

// reviewStaged finishes with the tops that were admitted, or that can be held.
func (g *Engine) reviewStaged(l *link) {
	r := l.source.rescue
	r.sponsor.crowded = l.source.bytes > limit.RescueHeldBytes && g.pool.bytes > limit.PoolBytesShared
	r.staged = slices.DeleteFunc(r.staged, func(p *parcel) bool {
		if !p.gone && (!p.refused || r.sponsor.crowded) {
			return false
		}
		if r.since = g.now; !p.gone {
			r.held[p.op.ID] = p
		}
		return true
	})
	if len(r.staged) == 0 {
		r.staged = nil
	}
}

func (r *rescue) holds(id op.ID) bool { return r.held[id] != nil && !r.held[id].gone }

// endRescue leaves what the rescue brought and nobody admitted for a short
// while, as an honest voucher for it may be close behind.
func (g *Engine) endRescue(l *link) {
	s := &l.source
	if !s.rescue.voucher.gone && !s.rescue.voucher.refused {
		g.refuse(s.rescue.voucher)
	}
	for _, p := range s.parcels {
		if !p.gone && p.rescued() {
			p.expires = g.now.Add(limit.OfferLife)
		}
	}
	s.rescue = nil
}

func (g *Engine) askAncestors(l *link) {
	r := l.source.rescue
	maps.DeleteFunc(r.held, func(_ op.ID, p *parcel) bool { return p.gone })
	var missing []op.ID
	for len(missing) == 0 && len(r.levels) > 0 {
		if missing = g.lacking(r, r.levels[len(r.levels)-1]); len(missing) == 0 {
			r.levels = r.levels[:len(r.levels)-1]
		}
	}
	if len(r.levels) == 0 {
		if missing = g.lacking(r, g.whole(r.voucher).Parents); len(missing) == 0 {
			return // the voucher is admitted in the next step
		}
		r.levels = append(r.levels, nil)
	}
	r.levels[len(r.levels)-1], r.asked, r.since = missing, true, g.now
	l.send(&message.WantAncestors{Most: r.most, IDs: missing})
	g.counters.rescues++
}

// lacking returns as many of the ids that are neither saved nor held as one request can name.
func (g *Engine) lacking(r *rescue, ids []op.ID) (missing []op.ID) {
	for _, id := range ids {
		if len(missing) < limit.AncestorIDs && !r.holds(id) && g.log.Find(id) == 0 {
			missing = append(missing, id)
		}
	}
	return missing
}

func (g *Engine) onAncestors(l *link, m *message.Ancestors) error {
	r := l.source.rescue
	if r == nil || !r.asked {
		return nil // from before the feed started again
	}
	r.asked, r.since, r.most = false, g.now, min(8*r.most, limit.BundledOps)
	tops := r.levels[len(r.levels)-1]
	segment, below, err := g.descend(r, tops, m.Ops)
	if err != nil {
		return err
	}
	size := 0
	for _, o := range segment {
		r.sponsor.meet(o.Author)
		size += o.Size()
	}
	// The way down admits nothing, and would be read no faster than a flood is.
	if l.conduct.descents.take(g.now, limit.PeerDescentBytes, float64(size)) && g.standing.descents.take(g.now, limit.DescentBytes, float64(size)) {
		l.earnings += size
	}
	if len(segment) == 0 {
		if len(g.lacking(r, tops)) > 0 {
			g.endRescue(l)
		}
		return nil
	}
	if len(below) > 0 {
		r.levels = append(thinned(r.levels), below)
		return nil
	}
	for _, o := range slices.Backward(segment) {
		p := g.addFull(l, nil, o)
		if slices.Contains(tops, o.ID) {
			p.sponsor = &r.sponsor
			r.staged = append(r.staged, p)
		}
	}
	return nil
}

// descend keeps the operations that hash links lead to from tops, and returns
// what those in turn need and the log lacks.
func (g *Engine) descend(r *rescue, tops []op.ID, encoded [][]byte) (segment []*op.Op, below []op.ID, err error) {
	needed, order := map[op.ID]bool{}, slices.Clone(tops)
	for _, id := range tops {
		needed[id] = true
	}
	for _, b := range encoded {
		o, err := op.Skim(b)
		if err != nil {
			return nil, nil, err
		}
		if !needed[o.ID] {
			continue
		}
		if needed[o.ID] = false; r.holds(o.ID) || g.holds(o) {
			continue
		}
		segment = append(segment, o)
		for _, id := range o.Parents {
			if _, seen := needed[id]; !seen {
				needed[id], order = true, append(order, id)
			}
		}
	}
	// Tops that did not fit are asked for again at their own level.
	isParent := map[op.ID]bool{}
	for _, o := range segment {
		for _, id := range o.Parents {
			isParent[id] = true
		}
	}
	return segment, g.lacking(r, slices.DeleteFunc(order, func(id op.ID) bool { return !needed[id] || !isParent[id] })), nil
}

// thinned makes room for another level by forgetting every other one in the
// upper half. The stretch between two that remain is then descended again.
func thinned(levels [][]op.ID) [][]op.ID {
	if len(levels) < limit.RescueLevels {
		return levels
	}
	kept := levels[:0]
	for i, level := range levels {
		if i%2 == 0 || i >= limit.RescueLevels/2 {
			kept = append(kept, level)
		}
	}
	return kept
}

// serveAncestors walks back from the ids asked for, latest first, leaving out
// what the peer is known to hold.
func (g *Engine) serveAncestors(l *link) {
	m := l.feed.ancestors
	if !l.feed.served.take(g.now, limit.AncestorsServed, float64(1+m.Most+len(m.IDs))) {
		return
	}
	l.feed.ancestors, l.feed.answered = nil, g.now
	var next latestFirst
	queued := map[pos]bool{}
	visit := func(p pos) {
		if !queued[p] {
			queued[p] = true
			heap.Push(&next, p)
		}
	}
	for _, id := range m.IDs {
		if g.readable(l) == 0 {
			break
		}
		if p := g.log.Find(id); p != 0 && p <= g.readable(l) {
			visit(p)
		}
	}
	var reply message.Ancestors
	most := min(len(next)+m.Most, limit.BundledOps)
	for size := 0; len(next) > 0 && len(reply.Ops) < most; {
		p := heap.Pop(&next).(pos)
		r, err := g.log.Read(p)
		encoded := g.encodeAll([]pos{p}, 0)
		if err != nil || len(encoded) == 0 {
			break
		}
		if size += len(encoded[0]); size > min(limit.RescueBytes, 2*g.room(l)) && len(reply.Ops) > 0 {
			break
		}
		reply.Ops = append(reply.Ops, encoded[0])
		for _, parent := range r.Parents {
			if !queued[parent] && !l.holds.has(g.log, g.log.Entry(parent).Author, parent) {
				visit(parent)
			}
		}
	}
	l.send(&reply)
}

type latestFirst []pos

func (h latestFirst) Len() int           { return len(h) }
func (h latestFirst) Less(i, j int) bool { return h[i] > h[j] }
func (h latestFirst) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *latestFirst) Push(p any)        { *h = append(*h, p.(pos)) }

func (h *latestFirst) Pop() any {
	p := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return p
}
