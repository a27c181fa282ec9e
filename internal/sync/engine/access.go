package engine

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/dag"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// Members may read what their grants cover. A revoked key may read up to its revocation, which
// is how its owner learns of it. Anyone may send, since operations prove themselves.

// A permit is what a peer may read here.
type permit struct {
	member bool
	scope  wire.Scope // within what this replica follows
	until  dag.Index  // the last operation, or zero if there is no last
	reason string     // why it may not read, or not all
}

func (p permit) allowed() bool { return p.member || p.until != 0 }

func (p permit) sameAs(other permit) bool {
	return p.member == other.member && p.until == other.until && p.scope.Equal(other.scope)
}

func followed(h History) wire.Scope {
	groups, all := h.Follows()
	return scopeOf(groups, all)
}

func scopeOf(groups []string, all bool) wire.Scope {
	if all {
		return wire.Everything
	}
	groups = slices.Compact(slices.Sorted(slices.Values(groups)))
	return wire.Scope{Groups: groups[:min(len(groups), wire.MaxGroups)]}
}

func covers(outer, inner wire.Scope) bool { return inner.Intersect(outer).Equal(inner) }

// reviewAccess looks at every link again, since grants or verdicts have changed.
func (e *Engine) reviewAccess() {
	follows := followed(e.history)
	moved := !follows.Equal(e.follows)
	e.follows = follows
	before := e.own
	e.own = e.permitFor(e.history.Access(e.config.Key, limit.Rules, nil))
	// A device that knew of no grant has been taking every group.
	gained := before.allowed() && !covers(before.scope, e.own.scope)
	for _, l := range e.links {
		if gained {
			l.readAgain()
		}
		if moved {
			l.follow(follows)
		}
		l.judge()
	}
}

func (e *Engine) permitFor(access history.Access) permit {
	return permit{access.Member, scopeOf(access.Groups, access.All).Intersect(e.follows), access.Until, access.Reason}
}

// judge decides what the peer may read, and how far its link is trusted.
// If what it may read has changed, its list must start again.
func (l *link) judge() {
	e := l.engine
	rules := uint64(limit.Rules)
	if l.greeted() {
		rules = l.hello.Rules
	}
	access := e.history.Access(l.peer.Key, rules, l.credentials)
	if revocation := lostAt(access, l.wants); revocation != 0 {
		access.Groups = append(slices.Clip(access.Groups), l.wants.Groups[0])
		access.Until = min(revocation, cmp.Or(access.Until, revocation))
		access.Reason = fmt.Sprintf("its grant in the group %q has been revoked", l.wants.Groups[0])
	}
	before := l.permit
	l.permit = e.permitFor(access)
	l.list.Partial = access.Member && !covers(l.permit.scope, e.own.scope)
	l.source.Trusted = access.Member && !l.account.Lied
	if !l.permit.sameAs(before) {
		l.sendAgain()
		l.updateShared()
	}
}

func (l *link) onCredentials(m *wire.Credentials) error {
	if l.credentialsShown {
		return errors.New("credentials for a second time")
	}
	l.credentialsShown = true
	e := l.engine
	verified, err := e.verifyCredentials(m.Ops)
	if err != nil {
		return err
	}
	if !l.permit.member && e.history.Access(l.peer.Key, l.hello.Rules, verified).Member {
		l.credentials = verified
		l.judge()
	}
	return nil
}

func (e *Engine) verifyCredentials(fullForms [][]byte) ([]op.Verified, error) {
	ops := make([]*op.Op, len(fullForms))
	for i, encoded := range fullForms {
		var err error
		if ops[i], err = op.Skim(encoded); err != nil {
			return nil, fmt.Errorf("a credential: %w", err)
		}
	}
	verified := e.pool.Verify(ops)()
	if slices.Contains(verified, op.Verified{}) {
		return nil, fmt.Errorf("a credential: %w", op.ErrSignature)
	}
	return verified, nil
}

// canShow reports whether there are credentials, and they fit in one message.
func canShow(credentials [][]byte) bool {
	size := 0
	for _, encoded := range credentials {
		size += len(encoded)
	}
	return len(credentials) > 0 && len(credentials) <= wire.MaxCredentials && size <= limit.OpBytes
}

// showCredentials answers a refusal with this device's grants, in case the peer has yet to hear of
// them. They are part of the database, so a peer must first show that it has been let in.
func (l *link) showCredentials() {
	e := l.engine
	if !l.refused || l.showedOurs {
		return
	}
	knownOrProved := l.permit.member || l.provedInsider && !l.permit.allowed()
	if !knownOrProved && (e.history.Len() > 0 || !l.peer.Dialled) {
		return
	}
	if ops := e.history.Credentials(); canShow(ops) {
		l.out.add(&wire.Credentials{Ops: ops})
	}
	l.showedOurs = true
}

// insiderProof shows that sender has read the genesis, and is good only between these two keys.
func (e *Engine) insiderProof(sender, reader op.Key) (proof [32]byte) {
	if e.history.Len() == 0 {
		return proof
	}
	nonce := e.history.Nonce()
	return sha256.Sum256(slices.Concat([]byte("tidewatch refusal\x00"), nonce[:], sender[:], reader[:]))
}
