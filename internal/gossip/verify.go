package gossip

import (
	"slices"

	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/op"
)

// A compact operation's id, and so its signature, can be checked only once its
// parents' ids are known. To check a chain in one batch, a child is assembled
// on parents that have yet to be verified. If one of those fails, so does the
// child, through no fault of its sender.

// verify assembles and checks as many parcels as one step allows.
func (g *Engine) verify() {
	g.pool.fresh = 0
	g.finishChecking()
	busy := 0
	for _, l := range g.links {
		if len(l.source.parcels) > 0 {
			busy++
		}
	}
	var shared []*parcel
	for l := range g.inTurn {
		if g.trusted(l) {
			g.gather(l, &shared, max(limit.StepOpsPerLink, (stepOps(l)-len(shared))/min(max(busy, 1), limit.BulkSources)))
		}
	}
	if len(shared) >= limit.StepOpsAhead {
		g.startChecking(shared)
	} else {
		g.check(shared)
	}
	for l := range g.inTurn {
		if !g.trusted(l) {
			var own []*parcel
			g.gather(l, &own, g.doubtedShare(l))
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
func (g *Engine) gather(l *link, batch *[]*parcel, share int) {
	most := len(*batch) + share
	for _, p := range l.source.parcels {
		if p.gone || p.verified.Op() != nil || p.settled() || p.claim != nil && g.inBatch(p.claim.want) != nil {
			continue
		}
		if len(*batch) >= most {
			if g.wakeSoon(); g.trusted(l) {
				g.wakeNow()
			}
			return
		}
		g.assemble(p, batch)
	}
}

func (g *Engine) inBatch(w *want) *parcel {
	for _, p := range w.parcels {
		if p.batched == g.step {
			return p
		}
	}
	return nil
}

// assemble puts p in the batch, after the parents that it needs there, and
// reports whether it could.
func (g *Engine) assemble(p *parcel, batch *[]*parcel) bool {
	if p.tried == g.step {
		return p.batched == g.step
	}
	if len(*batch) >= 2*limit.StepOps {
		return false
	}
	if p.tried = g.step; p.op == nil && !g.expand(p, batch) {
		return false
	}
	p.batched = g.step
	*batch = append(*batch, p)
	return true
}

// expand turns a compact form into an operation, if its parents' ids can be had.
func (g *Engine) expand(p *parcel, batch *[]*parcel) bool {
	for _, w := range p.open {
		if g.identified(w, p, batch) == nil {
			return false
		}
	}
	open := p.open
	p.open = p.open[:0]
	for _, w := range open {
		p.addParent(g.identified(w, p, batch))
	}
	ids := g.parentIDs(p)
	db := g.ledger.DB()
	if len(ids) == 0 {
		db = op.ID{}
	}
	o, err := op.SkimParts(db, p.claim.author.key, p.claim.seq, ids, p.rest)
	if err != nil || p.claim.want.exact && o.ID != p.claim.want.id {
		g.spoil(p, !g.restsOnUnverified(p))
		return false
	}
	g.pool.identify(p, o)
	return true
}

// identified returns a want that gives w's position or id, or nil.
func (g *Engine) identified(w *want, child *parcel, batch *[]*parcel) *want {
	if w.pos != 0 {
		return w
	}
	for _, p := range w.parcels {
		if p.verified.Op() != nil || p.batched == g.step {
			return p.self
		}
	}
	for i := 0; i < len(w.parcels); i++ { // assemble may discard
		p := w.parcels[i]
		if (p.from == child.from || g.trusted(p.from) && g.trusted(child.from)) && g.assemble(p, batch) {
			return p.self
		}
	}
	return w.passed
}

// check verifies a batch, in which parents come before their children.
func (g *Engine) check(batch []*parcel) {
	if len(batch) > 0 {
		g.noteVerdicts(batch, g.Verify(g.countBatch(batch)))
	}
}

// A checking is a large batch that other cores verify while this step admits
// and saves the one before. The next step always waits for it, so no outcome
// depends on timing.
type checking struct {
	batch   []*parcel
	verdict func() []op.Verified
}

func (g *Engine) startChecking(batch []*parcel) {
	g.checking = checking{batch, g.verifyLater(g.countBatch(batch))}
	g.wakeNow()
}

func (g *Engine) finishChecking() {
	c := g.checking
	if g.checking = (checking{}); c.verdict != nil {
		g.noteVerdicts(c.batch, c.verdict())
	}
}

func (g *Engine) countBatch(batch []*parcel) []*op.Op {
	ops := make([]*op.Op, len(batch))
	for i, p := range batch {
		ops[i] = p.op
	}
	g.counters.batches++
	g.counters.verified += uint64(len(ops))
	return ops
}

func (g *Engine) noteVerdicts(batch []*parcel, verdicts []op.Verified) {
	for i, v := range verdicts {
		switch p := batch[i]; {
		case p.gone:
		case v.Op() != nil:
			p.verified = v
			p.from.source.streak++
		case p.compact:
			g.spoil(p, !g.restsOnUnverified(p))
		default:
			g.charge(p.from, wasteForgery, reasonSignature, op.ErrSignature)
			g.fail(p)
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
