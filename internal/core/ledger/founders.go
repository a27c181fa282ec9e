package ledger

import (
	"errors"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// ErrTooManyHeads marks a proposed schema change that cannot descend from the whole history until
// a merge has been written. It must, since it would be concurrent with whatever it left out.
var ErrTooManyHeads = errors.New("the history has more heads than a proposal can name")

// Propose makes an operation that uses the founders' grant and lacks only their
// signatures, which op.Signer.Cosign adds. It stages nothing. See also ListsAhead.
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
	d, n, err := l.draft(nowMs, body)
	if err != nil {
		return op.Verified{}, err
	}
	if len(n.ahead) > 0 {
		d.Body = n.ahead[0]
	}
	d.Uses = []op.GrantRef{{Op: l.DB()}}
	heads := l.HeadsIn(schema.Root, d.Partition)
	successions := l.source.schemas.successions()                                                         // A founder who has no replica looks for these among the parents.
	if room := limit.Parents - len(d.AllParents()) - len(successions); len(l.withKeepers(heads)) > room { // The key cannot write merges.
		if body.Kind() == op.KindSchema {
			return op.Verified{}, fmt.Errorf("%w: %w; have any member write something, which merges them, and propose again", op.ErrTooLarge, ErrTooManyHeads)
		}
		heads = l.someHeads(heads, room)
	}
	d, parents := l.place(oneTime.Key(), d, append(successions, heads...))
	signed, err := oneTime.Sign(d)
	if err != nil {
		return op.Verified{}, err
	}
	if err := l.checkUnsigned(&Valid{op: signed, parents: parents}); err != nil {
		return op.Verified{}, err
	}
	return signed, nil
}

// someHeads chooses at most room parents for a proposal whose effect does not depend on them.
// It takes the schema's versions, which the body may need, and then the latest heads. It leaves
// out those that would break the parent rule unless some other were named too.
func (l *Ledger) someHeads(heads []Pos, room int) []Pos {
	heads = slices.DeleteFunc(heads, func(p Pos) bool { return len(l.suspectsAt(p)) > 0 })
	for _, change := range l.source.schemas.all {
		if !slices.Contains(l.source.schemas.unknown, change.pos) {
			heads = append(heads, change.pos)
		}
	}
	return heads[max(len(heads)-max(room, 0), 0):]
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
	if l.source.schemas.mayLackFounders(o) {
		return nil
	}
	return l.source.schemas.checkSealAhead(o)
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
