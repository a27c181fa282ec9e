package ledger

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Propose makes an operation that uses the founders' grant and lacks only their
// signatures, which op.Signer.Cosign adds. It stages nothing.
//
// The author is a fresh key, used for nothing else. So signing offline never
// forks a founder's chain, and a signature approves these parents only.
func (l *Ledger) Propose(oneTime *op.Signer, nowMs int64, body op.Body) (op.Verified, error) {
	if l.log.Len() == 0 {
		return op.Verified{}, ErrNoDatabase
	}
	if _, used := l.log.AuthorOf(oneTime.Key()); used {
		return op.Verified{}, fmt.Errorf("%w: a proposal needs a key that has written nothing", schema.ErrConstraint)
	}
	d, _, err := l.draft(nowMs, body)
	if err != nil {
		return op.Verified{}, err
	}
	d.Uses = []op.GrantRef{{Op: l.DB()}}
	// The key cannot write merges. If the heads are too many, the latest must do.
	heads := l.HeadsIn(schema.Root, d.Partition)
	room := max(limit.Parents-len(d.AllParents()), 0)
	d, parents := l.place(oneTime.Key(), d, heads[max(len(heads)-room, 0):])
	signed, err := oneTime.Sign(d)
	if err != nil {
		return op.Verified{}, err
	}
	for err = ErrUnfinished; errors.Is(err, ErrUnfinished); {
		err = l.check(&Valid{op: signed, parents: parents}, nil)
	}
	if failure := l.failure(); failure != nil {
		err = failure
	}
	if err != nil {
		return op.Verified{}, err
	}
	return signed, nil
}

// Approvals is how many founders have signed o, and how many must.
func (l *Ledger) Approvals(o *op.Op) (have, need int) {
	founders, need := l.Founders()
	for _, k := range founders {
		if k == o.Author || slices.ContainsFunc(o.Cosigs, func(c op.Cosignature) bool { return c.Key == k }) {
			have++
		}
	}
	return have, need
}

// CheckSigners reports a copy whose co-signatures are not the ones that it needs, or a proof whose
// evidence is by the wrong key. Both are outside the id, so another copy of the same operation may
// be right. A copy that cannot be judged yet passes.
func (l *Ledger) CheckSigners(o *op.Op) error {
	if o.DB != l.DB() || l.log.Len() == 0 {
		return nil
	}
	if proof, isProof := o.Body.(op.Proof); isProof {
		g, made := l.madeGrant(proof.Grant)
		if made && g.Key != o.Evidence[0].Author {
			return fmt.Errorf("%w: the evidence is not by the key of the grant", op.ErrSignature)
		}
	}
	return l.checkSigners(o)
}

// checkSigners checks that o is signed by enough founders if it uses their
// grant, and has no co-signer that it should not have. Anyone can add or strip
// co-signatures, so the error wraps op.ErrSignature: it condemns this copy, and not the id.
func (l *Ledger) checkSigners(o *op.Op) error {
	asFounder := slices.Contains(o.Uses, op.GrantRef{Op: o.DB})
	for _, c := range o.Cosigs {
		if !asFounder {
			return fmt.Errorf("%w: only an operation that uses the founders' grant is co-signed", op.ErrSignature)
		}
		if !l.isFounder(c.Key) {
			return fmt.Errorf("%w: co-signer %s is not a founder", op.ErrSignature, c.Key.Short())
		}
	}
	if !asFounder {
		return nil
	}
	if have, need := l.Approvals(o); have < need {
		return fmt.Errorf("%w: acting as founder takes %d of the founders' signatures, and this has %d", op.ErrSignature, need, have)
	}
	return nil
}

// Submit stages an operation that came by hand, such as a signed proposal. If
// the log has it already, it returns that position.
func (l *Ledger) Submit(v op.Verified) (Pos, error) {
	o := v.Op()
	if p := l.log.Find(o.ID); p != 0 {
		return p, nil
	}
	parents, missing := l.Resolve(o)
	if err := l.failure(); err != nil {
		return 0, err
	}
	if foreign := l.log.Len() > 0 && o.DB != l.DB(); len(missing) > 0 && !foreign {
		return 0, fmt.Errorf("%w: the operation follows %s, which has not reached this replica; sync, and try again", ErrNotFound, missing[0].Short())
	}
	valid, err := l.CheckFully(v, parents)
	if err != nil {
		return 0, err
	}
	return l.AppendLocal(valid), nil
}
