package gossip

import (
	"errors"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// reconsiderEvery is how often operations without standing are judged again.
const reconsiderEvery = time.Second

// admit stages every verified parcel that has standing and all its ancestors.
func (g *Engine) admit() {
	st := &g.standing
	st.walked, g.postponed = 0, false
	if st.reconsider = !g.now.Before(st.reconsidered.Add(reconsiderEvery)); st.reconsider {
		st.reconsidered = g.now
	}
	for l := range g.inTurn {
		for some := range slices.Chunk(l.source.parcels, warmOps) {
			g.warm(some)
			for _, p := range some {
				if p.verified.Op() != nil {
					g.consider(p)
				}
			}
		}
	}
	for _, l := range g.links {
		l.source.parcels = slices.DeleteFunc(l.source.parcels, func(p *parcel) bool {
			switch p.foreseen = nil; {
			case p.gone:
			case p.settled():
				g.counters.duplicates++
				g.pool.discard(p)
			case !p.expires.IsZero() && g.reached(p.expires):
				g.pool.discard(p)
			}
			return p.gone
		})
	}
}

// consider admits p if it can, along with any ancestors that it vouches for.
// Ancestors that can stand by themselves go first, so p answers only for the rest.
func (g *Engine) consider(p *parcel) {
	if g.postponed || p.considered == g.step || p.refused && !g.standing.reconsider || p.self.pos != 0 {
		return
	}
	p.considered = g.step
	g.locate(p)
	for _, w := range p.open {
		if parent := w.verified(); w.pos == 0 && parent != nil {
			g.consider(parent)
		}
	}
	if p.gone || g.postponed {
		return
	}
	p.refused, p.overdrawn = false, false
	if p.sponsor == nil && !g.hasStanding(p) {
		// To pass over a copy with the wrong co-signers would be to pass over the right one too.
		if err := g.ledger.CheckSigners(p.op); err != nil {
			g.charge(p.from, wasteForgery, reasonSignature, err)
			g.fail(p)
			return
		}
		g.refuse(p)
		return
	}
	if g.standing.walked > limit.StepWalked && followsOverdrawn(p) {
		p.overdrawn = true
		g.refuse(p)
		return
	}
	var group []*parcel
	if g.pool.walks++; !g.collectGroup(p, &group) {
		return
	}
	if !g.afford(p, group) {
		p.overdrawn, g.standing.walked = true, g.standing.walked+len(group)
		g.refuse(p)
		return
	}
	g.standing.carried += uint64(len(group) - 1)
	for _, member := range group {
		if !g.stage(member) {
			return
		}
	}
}

// followsOverdrawn reports whether p's author could not afford the operation
// before it. Each link of such a chain would walk all the others to find the same.
func followsOverdrawn(p *parcel) bool {
	return slices.ContainsFunc(p.open, func(w *want) bool {
		prev := w.verified()
		return w.pos == 0 && w.id == p.op.Prev && prev != nil && prev.overdrawn
	})
}

// locate finds a full form's parents, as far as the first that is missing.
func (g *Engine) locate(p *parcel) {
	if p.compact {
		return
	}
	if n := len(p.open); n > 0 && p.open[n-1].pos == 0 && p.open[n-1].verified() == nil {
		return
	}
	for p.located < len(p.op.Parents) {
		p.located++
		if !g.addParentID(p, p.op.Parents[p.located-1]) {
			return
		}
	}
}

// refuse leaves p in the pool, where a voucher may yet find it, and lets the
// feeds that announced it move on.
func (g *Engine) refuse(p *parcel) {
	if p.self.passed == nil {
		g.counters.refused[reasonStanding]++
		g.gatherEvidence(p)
	}
	p.refused = true
	p.self.passed, p.self.passedAt = p.self, g.now
	if p.claim != nil {
		p.claim.want.passed, p.claim.want.passedAt = p.self, g.now
	}
}

// collectGroup lists p and its ancestors that are not in the log, parents first.
// It reports false if one of them is not in the pool either.
func (g *Engine) collectGroup(p *parcel, group *[]*parcel) bool {
	if p.collected == g.pool.walks {
		return true
	}
	if p.blocked == g.step {
		return false
	}
	g.locate(p)
	p.collected = g.pool.walks
	for _, w := range p.open {
		if w.pos != 0 {
			continue
		}
		if parent := w.verified(); parent == nil || !g.collectGroup(parent, group) {
			p.blocked = g.step
			return false
		}
	}
	*group = append(*group, p)
	return true
}

// stage validates p and appends it to the ledger.
func (g *Engine) stage(p *parcel) bool {
	parents := append(g.spare.staged[:0], p.known...)
	for _, w := range p.open {
		parents = append(parents, w.pos)
	}
	if g.spare.staged = parents; p.op.Body.Kind() != op.KindRows {
		parents = slices.Clone(parents) // Postpone may keep them
	}
	l, o := p.from, p.op
	if g.holds(o) { // written or imported here since the last step
		p.self.pos = g.log.Find(o.ID)
		return true
	}
	if p.foreseen != nil {
		g.log.Recall(p.foreseen)
	}
	valid, err := g.ledger.Check(p.verified, parents)
	if err != nil {
		if errors.Is(err, ledger.ErrInvalid) {
			g.charge(l, wasteForgery, reasonInvalid, err)
		}
		g.fail(p)
		return false
	}
	if valid.Revises() && g.Postpone != nil && g.Postpone(valid) {
		g.postpone(p)
		return false
	}
	g.gatherEvidence(p)
	at := g.ledger.Append(valid)
	if p.claim != nil {
		p.claim.want.pos = at
		g.noteDelivery(p.claim, l)
	}
	if o.Author == g.Signer.Key() {
		g.vouching.covered = 0 // from before a restore; our last merge does not name it
	}
	p.self.pos = at
	g.counters.admitted++
	l.source.delivered(g.now, p.size)
	l.earnings += earningsPerByte * o.Size()
	if p.compact {
		g.spare.keepList(p.known)
	}
	g.pool.discard(p)
	return true
}

// postpone ends this step's admissions at a barrier, which stays in the pool. The
// other peers are offered it now, or each hop would add its own wait. An offer
// acknowledges nothing, so it need not be saved first.
func (g *Engine) postpone(barrier *parcel) {
	g.postponed = true
	g.wakeNow()
	offer := &message.Offer{Op: g.whole(barrier).Encode()}
	for _, l := range g.links {
		if l != barrier.from && l.feed.started && l.feed.access.Member && !l.congested() {
			l.send(offer)
		}
	}
}
