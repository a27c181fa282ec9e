package ledger

import (
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// ErrSignersInDoubt marks a copy whose seal is wrong unless its past has a succession that is not held.
// Its relay is not to blame, and it must not be taken for the only copy.
var ErrSignersInDoubt = errors.New("its signers are not the founders who are known here")

// CheckSigners reports a copy whose co-signatures are not the ones that it needs, or a proof whose
// evidence is by the wrong key. Both are outside the id, so another copy of the same operation may
// be right. A proof that cannot be judged yet passes.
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
	err := l.source.schemas.checkSealAhead(o)
	if err != nil && l.source.schemas.mayLackFounders(o) {
		return ErrSignersInDoubt
	}
	return err
}

// checkSeal applies the rules about co-signers, by the founders of the operation's own past. The genesis has none.
func (v *Valid) checkSeal() error {
	if v.catalog == nil {
		return schema.Founders{}.CheckSeal(v.Op())
	}
	return v.catalog.Founders().CheckSeal(v.Op())
}

// Submit checks and stages an operation that came from elsewhere. If the log has it already, it
// returns that position.
func (l *Ledger) Submit(v op.Verified) (Pos, error) { return l.submit(v, l.Append) }

func (l *Ledger) submit(v op.Verified, stage func(Valid) Pos) (Pos, error) {
	o := v.Op()
	if p := l.log.Find(o.ID); p != 0 {
		return p, nil
	}
	parents, err := l.parentsOf(o)
	if err != nil {
		return 0, err
	}
	valid, err := l.CheckFully(v, parents)
	if err != nil {
		return 0, err
	}
	return stage(valid), nil
}

// parentsOf finds the parents of an operation that came by hand. That one belongs to another
// database is left for its check to report.
func (l *Ledger) parentsOf(o *op.Op) ([]Pos, error) {
	parents, missing := l.Resolve(o)
	if err := l.failure(); err != nil {
		return nil, err
	}
	if foreign := l.log.Len() > 0 && o.DB != l.DB(); len(missing) > 0 && !foreign {
		return nil, fmt.Errorf("%w: the operation follows %s, which has not reached this replica; sync, and try again", ErrNotFound, missing[0].Short())
	}
	return parents, nil
}
