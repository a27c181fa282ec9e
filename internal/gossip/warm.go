package gossip

import (
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// Admitting an operation follows a dozen pointers into tables that have a row for
// each of 40,000 authors, and each step of the way waits for memory. Following one
// pointer for many operations at a time lets the processor wait for them together.
// None of this changes anything, and the sums only keep the compiler from leaving it out.

// warmOps is few enough to stay in the nearest caches.
const warmOps = 32

// warm touches what admitting some parcels will.
func (g *Engine) warm(parcels []*parcel) {
	ops, sum := make([]*op.Op, 0, warmOps), 0
	for _, p := range parcels {
		if o := p.verified.Op(); o != nil && p.claim != nil {
			ops, sum = append(ops, o), sum+len(p.claim.want.parcels)+len(p.self.parcels)+int(p.claim.author.number)
		}
	}
	sum += g.ledger.Warm(ops)
	accounts := make([]*account, 0, warmOps)
	for _, o := range ops {
		if len(o.Uses) > 0 {
			accounts = append(accounts, g.standing.accounts[o.Uses[0]])
		}
	}
	for _, a := range accounts {
		if a != nil && len(a.above) > 0 {
			sum += int(a.own.spent + a.above[0].spent)
		}
	}
	g.warmed = sum
}

// warmNames touches what looking up and wanting some names will.
func (g *Engine) warmNames(names []name) {
	sum := 0
	for _, n := range names {
		if a := n.author; a.logged && a.route == nil {
			sum += int(g.log.Top(a.number))
		}
	}
	for _, n := range names {
		if w := g.pool.byName[n]; w != nil {
			sum += int(w.pos)
		}
	}
	g.warmed = sum
}

// warmEntries is warmNames for the first of some announcements.
func (g *Engine) warmEntries(s *source, entries []message.Entry) {
	names := make([]name, 0, warmOps)
	for _, e := range entries[:min(len(entries), warmOps)] {
		if i := int(e.Author.Number) - 1; i >= 0 && i < len(s.numbered) {
			names = append(names, name{s.numbered[i].author, uint64(s.numbered[i].seq) + 1})
		}
	}
	g.warmNames(names)
}

// warmAnswers is warmNames for the prevs of a backlog's entries from n on.
func (g *Engine) warmAnswers(s *source, n uint64) {
	names := make([]name, 0, warmOps)
	for end := n + warmOps; n < end && s.entries.holds(n); n++ {
		if c := s.entries.at(n).claim; c != nil && c.want.pos == 0 {
			names = append(names, name{c.author, uint64(c.seq) - 1})
		}
	}
	g.warmNames(names)
}

// warmSaved touches what observing the operations from p on will.
func (g *Engine) warmSaved(from pos) {
	names, sum := make([]name, 0, warmOps), 0
	for _, e := range g.log.Entries(from, min(from+warmOps-1, g.log.Saved())) {
		if int(e.Author) < len(g.authors.byNumber) && g.authors.byNumber[e.Author] != nil {
			names = append(names, name{g.authors.byNumber[e.Author], uint64(e.Seq)})
		}
	}
	for _, e := range g.log.Entries(from, min(from+warmOps-1, g.log.Saved())) {
		if w := g.pool.byID[e.ID]; w != nil {
			sum += int(w.pos)
		}
	}
	g.warmNames(names)
	g.warmed += sum
}
