package gossip

import (
	"errors"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip/message"
)

// Members may read. A revoked key may read the log up to its revocation, which
// is how its owner learns of it. Anyone may feed us: operations prove themselves.

// judge decides what the peer may read, and reports whether that changed.
func (g *Engine) judge(l *link) bool {
	f := &l.feed
	access := g.ledger.Access(l.peer)
	if !access.Member && f.credentials != nil && g.ledger.CheckCredentials(l.peer, f.credentials) == nil {
		access = ledger.Access{Member: true}
	}
	changed := access.Member != f.access.Member || access.Until != f.access.Until
	f.access = access
	return changed
}

// judgeAccess looks at every peer again if grants or verdicts have changed.
func (g *Engine) judgeAccess() {
	if g.generation == g.ledger.Generation() {
		return
	}
	g.generation = g.ledger.Generation()
	for _, a := range g.routed {
		if a.route.upstream == nil && len(a.route.offers) > 0 { // perhaps for want of a grant
			g.markStale(a)
			g.wakeSoon()
		}
	}
	for _, l := range g.links {
		if g.judge(l) {
			l.send(&message.Again{})
		}
	}
}

// readable is the last position that the peer may be told of.
func (g *Engine) readable(l *link) pos {
	if l.feed.access.Member {
		return g.seen
	}
	return min(g.seen, l.feed.access.Until)
}

// onRefuse shows our grants, in case the peer has yet to hear of them. It
// cannot fetch them from us if we have not heard of its own.
func (g *Engine) onRefuse(l *link, m *message.Refuse) {
	s := &l.source
	g.answeredSync(l)
	s.depth, s.refusal = 0, m.Reason
	g.abandon(l)
	if s.shown {
		return
	}
	g.Logger.Warn("a peer will not let this device read", "peer", l.peer.Short(), "reason", m.Reason)
	if ops := g.encodeAll(g.ledger.Credentials(g.Signer.Key()), limit.OpBytes); len(ops) > 0 {
		l.send(&message.Credentials{Ops: ops})
		s.shown = true
	}
}

func (g *Engine) onCredentials(l *link, m *message.Credentials) error {
	if l.feed.shown {
		return errors.New("a second Credentials")
	}
	l.feed.shown = true
	chain, err := g.verifyBundle(m.Ops, limit.CredentialOps)
	if err != nil || len(chain) == 0 || g.ledger.CheckCredentials(l.peer, chain) != nil {
		return err
	}
	if l.feed.credentials = chain; g.judge(l) {
		l.send(&message.Again{})
	}
	return nil
}

// encodeAll returns saved operations in full form, as many as fit in size
// bytes, and at least one.
func (g *Engine) encodeAll(ps []pos, size int) (ops [][]byte) {
	for _, p := range ps {
		o, err := g.log.Op(p)
		if err != nil {
			break // the log remembers, and fails its next Sync
		}
		if size -= o.Size(); size < 0 && len(ops) > 0 {
			break
		}
		ops = append(ops, o.Encode())
	}
	return ops
}

// verifyBundle checks operations that are shown as evidence, not for admission.
func (g *Engine) verifyBundle(encoded [][]byte, most int) ([]op.Verified, error) {
	if len(encoded) > most {
		return nil, errors.New("too many operations as evidence")
	}
	ops := make([]*op.Op, len(encoded))
	for i, b := range encoded {
		var err error
		if ops[i], err = op.Skim(b); err != nil {
			return nil, err
		}
	}
	verified := g.Verify(ops)
	for _, v := range verified {
		if v.Op() == nil {
			return nil, op.ErrSignature
		}
	}
	return verified, nil
}
