package gossip

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A compact operation's id, and so its signature, can be checked only once its
// parents' ids are known. To check a chain in one batch, a child is assembled
// on parents that have yet to be verified. If one of those fails, so does the
// child, through no fault of its sender.

// verify assembles and checks as many parcels as one step allows: see lot.go.
func (g *Engine) verify() {
	g.pool.fresh = 0
	shared := g.finishChecking()
	busy := 0
	for _, l := range g.links {
		if len(l.source.parcels) > 0 {
			busy++
		}
	}
	for l := range g.inTurn {
		if g.trusted(l) {
			g.gather(l, shared, max(limit.StepOpsPerLink, (stepOps(l)-len(shared.jobs))/min(max(busy, 1), limit.BulkSources)))
		}
	}
	if len(shared.jobs) >= limit.StepOpsAhead {
		g.startChecking(shared)
	} else {
		g.check(shared)
	}
	for l := range g.inTurn {
		if !g.trusted(l) {
			own := &lot{db: g.ledger.DB()}
			g.gather(l, own, g.doubtedShare(l))
			g.check(own)
		}
	}
}

// stepOps is larger for a backlog, as a step's fsync and its passes over the pool
// cost the same whatever it admits.
func stepOps(l *link) int {
	if l.source.behind() > limit.BulkBacklog {
		return 2 * limit.StepOps
	}
	return limit.StepOps
}

// trusted links share one batch. One bad signature triples a batch's cost, so
// every other link gets a batch of its own.
func (g *Engine) trusted(l *link) bool {
	return l.conduct.clean(g.now) && (l.feed.access.Member || l.source.fetched > 0)
}

// doubtedShare grows while all that a link sends is good, since a peer that was
// doubted over a fork may have a long backlog to give.
func (g *Engine) doubtedShare(l *link) int {
	if l.conduct.slowed(g.now) {
		return limit.StepOpsPerLink
	}
	return min(limit.StepOpsPerLink+l.source.streak, limit.StepOps)
}

// gather adds about share of a link's parcels to a batch.
func (g *Engine) gather(l *link, b *lot, share int) {
	most := len(b.jobs) + share
	b.jobs = slices.Grow(b.jobs, min(share, len(l.source.parcels)))
	for _, p := range l.source.parcels {
		if p.gone || p.verified.Op() != nil || p.settled() || p.claim != nil && p.claim.want.inLot() {
			continue
		}
		if len(b.jobs) >= most {
			if g.wakeSoon(); g.trusted(l) {
				g.wakeNow()
			}
			return
		}
		g.enlist(p, b)
	}
}

func (w *want) inLot() bool {
	return slices.ContainsFunc(w.parcels, func(p *parcel) bool { return p.lot != nil })
}

// enlist puts p in the batch, after the parents that it needs there, and
// reports whether it could.
func (g *Engine) enlist(p *parcel, b *lot) bool {
	if p.tried == g.step {
		return p.lot == b
	}
	if len(b.jobs) >= 2*limit.StepOps {
		return false
	}
	j := job{parcel: p, op: p.op}
	if p.tried = g.step; p.op == nil && !g.plan(&j, b) {
		return false
	}
	p.lot, b.jobs = b, append(b.jobs, j)
	return true
}

// plan says how to assemble a compact form, if its parents' ids can be had.
func (g *Engine) plan(j *job, b *lot) bool {
	p, parents := j.parcel, len(g.pool.parents)
	defer func() { g.pool.parents = slices.Delete(g.pool.parents, parents, len(g.pool.parents)) }()
	for _, w := range p.open {
		if w = g.identified(w, p, b); w == nil {
			return false
		}
		g.pool.parents = append(g.pool.parents, w)
	}
	p.open = p.open[:0]
	for _, w := range g.pool.parents[parents:] {
		p.addParent(w)
	}
	if p.self = p.claim.want; !p.self.exact {
		p.self, j.fills = &want{exact: true}, true
		p.self.attach(p)
	}
	j.named, j.author, j.seq, j.self = p.claim.want, p.claim.author, p.claim.seq, p.self
	j.depth, j.catalog = p.depth, p.catalog
	j.rest, j.known, j.open = p.rest, p.known, p.open
	return true
}

// identified returns a want that gives w's position or id, or will in time for
// the child, or nil.
func (g *Engine) identified(w *want, child *parcel, b *lot) *want {
	if w.pos != 0 {
		return w
	}
	for _, p := range w.parcels {
		if p.lot == b || p.verified.Op() != nil {
			return p.self
		}
	}
	for _, p := range w.parcels {
		if (p.from == child.from || g.trusted(p.from) && g.trusted(child.from)) && g.enlist(p, b) {
			return p.self
		}
	}
	if w.exact && w.passed == nil && g.followsUnnamed(child, b) {
		return w
	}
	return w.passed
}

// followsUnnamed reports whether the operation before p in its chain is in the batch,
// and was announced without its id. A feeder that has since learnt of a fork names it
// by id, which matches nothing until the batch is done. To wait for that would take a
// step for each operation, and the id is all that p needs.
func (g *Engine) followsUnnamed(p *parcel, b *lot) bool {
	prev := g.pool.byName[name{p.claim.author, uint64(p.claim.seq) - 1}]
	return prev != nil && slices.ContainsFunc(prev.parcels, func(other *parcel) bool { return other.lot == b })
}

// check works on a batch in this step.
func (g *Engine) check(b *lot) {
	if len(b.jobs) > 0 {
		b.work(&g.log.Reader, g.Verify, &g.pool.ids)
		g.finish(b)
	}
}

// startChecking leaves a large batch to other cores, while this step admits and
// saves the one before. The next step always waits for it, so no outcome depends
// on timing.
func (g *Engine) startChecking(b *lot) {
	if g.checking = b; !g.serial {
		b.start(g.log.Snapshot())
	}
	g.wakeNow()
}

// finishChecking returns an empty lot, which while a backlog lasts has the memory of
// earlier ones. What the finished one foresaw is in use until this step ends.
func (g *Engine) finishChecking() *lot {
	b, next := g.checking, &lot{db: g.ledger.DB()}
	if g.checking = nil; b == nil {
		g.spare.foreseen = nil
		return next
	}
	if b.wait == nil {
		g.check(b)
	} else {
		b.wait()
		g.finish(b)
	}
	clear(b.jobs)
	next.jobs, next.foreseen, g.spare.foreseen = b.jobs[:0], g.spare.foreseen, b.foreseen
	return next
}

// finish takes in what a batch has found.
func (g *Engine) finish(b *lot) {
	g.counters.batches++
	g.counters.verified += uint64(len(b.jobs))
	g.register(b)
	for i := range b.jobs {
		j := &b.jobs[i]
		switch p := j.parcel; {
		case p.gone:
		case j.verified.Op() != nil:
			if p.op, p.verified, p.lot = j.op, j.verified, nil; b.wait != nil {
				p.foreseen = &b.foreseen[i]
			}
			p.from.source.streak++
		case p.compact:
			g.spoil(p, !g.restsOnUnverified(p))
		default:
			g.charge(p.from, wasteForgery, reasonSignature, op.ErrSignature)
			g.fail(p)
		}
	}
}

// register puts the wants whose ids a batch has filled in into the pool, even if their
// parcels have gone meanwhile, as children wait on them. Where the pool has a
// want for that id already, it takes the new one's place.
func (g *Engine) register(b *lot) {
	var replaced map[*want]*want
	for i := range b.jobs {
		j := &b.jobs[i]
		p := j.parcel
		for k := 0; replaced != nil && k < len(p.open); k++ {
			p.open[k] = cmp.Or(replaced[p.open[k]], p.open[k])
		}
		if !j.fills || j.op == nil {
			continue
		}
		if p.gone || j.named.pos != 0 { // another copy may have been saved meanwhile
			if j.self.pos = g.log.Find(j.op.ID); j.self.pos != 0 {
				continue
			}
		}
		w := g.pool.byID[j.op.ID]
		if w == nil {
			g.pool.byID[j.op.ID] = j.self
			continue
		}
		if replaced == nil {
			replaced = map[*want]*want{}
		}
		if replaced[j.self] = w; !p.gone {
			p.self = w
			w.attach(p)
		}
	}
}

func (g *Engine) restsOnUnverified(p *parcel) bool {
	return slices.ContainsFunc(p.open, (*want).unheard)
}

// spoil gives up on a compact form, and asks for the full one. Where there is a
// fork, an honest peer's short names can mean other operations here, so this
// alone is never charged. Nor is anything remembered about the id.
func (g *Engine) spoil(p *parcel, suspect bool) {
	p.claim.full = true
	g.counters.spoiled++
	if suspect {
		p.claim.spoiled = hashRest(p.rest)
		p.from.source.streak = 0
		// Two bytes can name a parent that takes several reads to find. While the
		// link owes for those, it is asked for full forms.
		p.from.source.lookups.spend(g.now, limit.Lookups, float64(len(p.known)))
		g.doubt(p.from)
	}
	g.fail(p)
}

// fail discards a bad copy, and lets any other peer's be fetched at once.
func (g *Engine) fail(p *parcel) {
	if p.claim != nil {
		p.claim.want.overdue = true
	}
	g.pool.discard(p)
	g.wakeSoon()
}
