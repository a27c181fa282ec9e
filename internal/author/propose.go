package author

import (
	"errors"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/ledger"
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
func (a *Author) Propose(oneTime *op.Signer, nowMs int64, body op.Body) (op.Verified, error) {
	if a.log.Len() == 0 {
		return op.Verified{}, ledger.ErrNoDatabase
	}
	if _, used := a.log.AuthorOf(oneTime.Key()); used {
		return op.Verified{}, fmt.Errorf("%w: a proposal needs a key that has written nothing", schema.ErrConstraint)
	}
	a.desk.Settle()
	drafted, ahead, err := a.draft(op.Key{}, nowMs, body)
	if err != nil {
		return op.Verified{}, err
	}
	d := drafted.Draft
	if len(ahead) > 0 {
		d.Body = ahead[0]
	}
	d.Uses = []op.GrantRef{{Op: a.log.DB()}}
	heads := a.desk.HeadsIn(schema.Root, d.Partition)
	successions := a.desk.Successions() // A founder who has no replica looks for these among the parents.
	// The key cannot write merges.
	if room := limit.Parents - len(d.AllParents()) - len(successions); len(a.desk.WithKeepers(heads)) > room {
		if body.Kind() == op.KindSchema {
			return op.Verified{}, fmt.Errorf("%w: %w; have any member write something, which merges them, and propose again", op.ErrTooLarge, ErrTooManyHeads)
		}
		heads = a.desk.SomeHeads(heads, room)
	}
	d, parents := a.place(oneTime.Key(), d, append(successions, heads...))
	signed, err := oneTime.Sign(d)
	if err != nil {
		return op.Verified{}, err
	}
	if err := a.desk.CheckProposal(signed, parents); err != nil {
		return op.Verified{}, err
	}
	return signed, nil
}
