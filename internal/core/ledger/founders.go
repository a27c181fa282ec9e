package ledger

import (
	"fmt"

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
	if _, err := l.rehearse(body); err != nil {
		return op.Verified{}, err
	}
	d := op.Draft{DB: l.DB(), Time: max(nowMs, 0), Uses: []op.GrantRef{{Op: l.DB()}}, Body: body}
	// The key cannot write merges. If the heads are too many, the latest must do.
	heads := l.log.Heads()
	room := max(limit.Parents-len(mentions(d)), 0)
	d, parents := l.place(oneTime.Key(), d, heads[max(len(heads)-room, 0):])
	signed, err := oneTime.Sign(d)
	if err != nil {
		return op.Verified{}, err
	}
	err = l.check(&Valid{op: signed, parents: parents})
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
	_, need = l.tree.Founders()
	return l.tree.Approvals(o), need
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
	valid, err := l.Check(v, parents)
	if err != nil {
		return 0, err
	}
	return l.Append(valid), nil
}
