package gossip

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// Each extra successor to one operation adds a branch to its author's chain.
// So a few signed operations prove how often a key has forked, without their
// ancestors. The proof goes out ahead of the feeds: it makes peers name that
// key's operations by id, and then makes them stop admitting its branches.

type forks struct {
	keys     []*author // in order of discovery
	evidence map[op.Key][]*op.Op
}

// branchesShown is the least number of branches that a key with these
// distinct operations can have.
func branchesShown(ops []*op.Op) int {
	prevs := map[op.ID]bool{}
	for _, o := range ops {
		prevs[o.Prev] = true
	}
	return 1 + len(ops) - len(prevs)
}

func (g *Engine) markForked(a *author, branches int) {
	if !a.forked() {
		g.forks.keys = append(g.forks.keys, a)
		g.Logger.Warn("a key has forked: it was restored from a backup, or is in two hands", "key", a.key.String())
	}
	a.proven = max(a.proven, branches)
}

// observeFork notes the branches that a forked author has in the log.
func (g *Engine) observeFork(a *author) {
	leaves := len(g.log.Tips(a.number))
	if leaves == a.leaves {
		return
	}
	g.slowForker(a.key, a.leaves, leaves)
	a.leaves = leaves
	g.markForked(a, leaves)
	for _, l := range g.links {
		// We took the reader's longer chain to include ours, and it may not.
		if l.feed.assumed[a.number] && !l.feed.disputed[a.number] {
			l.feed.disputed[a.number] = true
			l.send(&message.Again{})
		}
	}
}

// gatherEvidence keeps p, with the operation that it competes with, if it forks
// a chain in the log.
func (g *Engine) gatherEvidence(p *parcel) {
	o := p.op
	// A key may well sign in another database, and a proof that mixed the two would get us dropped.
	if o.DB != g.ledger.DB() || !g.continued(o) {
		return
	}
	n, _ := g.log.AuthorOf(o.Author)
	if n >= g.authors.saved || g.authors.of(n).spread > limit.Branches {
		return
	}
	tips := g.log.Tips(n)
	for _, tip := range tips[:min(len(tips), 2*limit.Branches)] {
		if g.log.Entry(tip).Seq < o.Seq {
			continue
		}
		if rival, err := g.log.Op(g.log.Ancestor(tip, o.Seq)); err == nil && rival.Prev == o.Prev && rival.DB == o.DB {
			g.addEvidence(g.authors.of(n), []*op.Op{rival, g.whole(p)}, nil)
			return
		}
	}
}

func (g *Engine) onForkProof(l *link, m *message.ForkProof) error {
	if !l.source.lookups.take(g.now, limit.Lookups, 16*float64(1+len(m.Ops))) {
		return nil
	}
	verified, err := g.verifyBundle(m.Ops, limit.ProofOps)
	if err != nil {
		return err
	}
	var ops []*op.Op
	for _, v := range verified {
		o := v.Op()
		if o.DB != g.ledger.DB() || o.Author != verified[0].Op().Author || hasOp(ops, o) {
			return errors.New("a fork proof that mixes keys or databases, or repeats itself")
		}
		ops = append(ops, o)
	}
	if branchesShown(ops) < 2 {
		return errors.New("a fork proof that proves nothing")
	}
	key := ops[0].Author
	if _, logged := g.log.AuthorOf(key); logged || g.ledger.Access(key).Member {
		g.addEvidence(g.authors.named(key), ops, l)
	}
	return nil
}

func hasOp(ops []*op.Op, o *op.Op) bool {
	return slices.ContainsFunc(ops, func(other *op.Op) bool { return other.ID == o.ID })
}

// addEvidence tells every other peer when a key is first shown to have forked,
// and again when it is shown to have forked too often.
func (g *Engine) addEvidence(a *author, ops []*op.Op, from *link) {
	if a.spread > limit.Branches {
		return
	}
	if g.forks.evidence == nil || len(g.forks.evidence) >= limit.ProofKeys && g.forks.evidence[a.key] == nil {
		g.forks.evidence = map[op.Key][]*op.Op{}
	}
	kept := g.forks.evidence[a.key]
	for _, o := range ops {
		if len(kept) < limit.ProofOps && o.Size() <= limit.ProofOpBytes && !hasOp(kept, o) {
			kept = append(kept, o)
		}
	}
	g.forks.evidence[a.key] = kept
	shown := branchesShown(kept)
	g.markForked(a, max(shown, branchesShown(ops)))
	if shown < 2 || a.spread >= 2 && shown <= limit.Branches {
		return
	}
	if a.spread = shown; shown > limit.Branches {
		delete(g.forks.evidence, a.key)
	}
	var proof message.ForkProof
	for _, o := range kept {
		proof.Ops = append(proof.Ops, o.Encode())
	}
	for _, l := range g.links {
		if l != from && l.feed.access.Member && !l.congested() {
			l.send(&proof)
		}
	}
}
