package ledger

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file describes grants and revocations by the operation, for a copy that must follow a
// change verdict at one step, however many grants the operation has.

// A Verdict is on an operation that makes grants, or on a revocation.
type Verdict struct {
	// Status is Live or Withdrawn, or empty if the operation is cancelled or outside the view.
	Status authority.Status
	// Ends is set for a revocation that stands, even if it is outside a past view.
	Ends bool
}

// ChangedVerdicts yields, in the log's order, the verdicts that differ from those in another
// view of the same log.
func (v View) ChangedVerdicts(since View) iter.Seq2[Pos, Verdict] {
	return func(yield func(Pos, Verdict) bool) {
		if v.Len == 0 {
			return
		}
		for p, e := range v.source.entries(slices.Values(v.changedActs(&since))) {
			if verdict := v.verdict(p, e.Kind); verdict != since.verdict(p, e.Kind) && !yield(p, verdict) {
				return
			}
		}
	}
}

func (v *View) verdict(p Pos, kind op.Kind) (verdict Verdict) {
	switch kind {
	case op.KindGrants:
		verdict.Status = v.madeStatus(p)
	case op.KindRevocation:
		verdict = Verdict{v.revocationStatus(p), v.stands(p)}
	}
	if !verdict.Status.IsListed() {
		verdict.Status = ""
	}
	return verdict
}

// An Act is what an operation that makes or revokes grants says. No verdict changes it.
type Act struct {
	ID      op.ID
	Author  op.Key
	Time    int64 // by the author's clock
	Makes   []authority.Grant
	Revokes []authority.GrantID
	Cut     []op.ID // with what its marks name
}

// Act reads the operation at p.
func (v View) Act(p Pos) Act {
	a := v.source.act(p)
	return Act{a.ID, a.author, a.time, a.Makes, revokedBy(a), v.cutOf(a)}
}

// FirstRevoked describes the first of the grants that the revocation at p ends.
func (v View) FirstRevoked(p Pos) (g Grant, found bool) {
	revoked := v.Act(p).Revokes
	if len(revoked) == 0 {
		return Grant{}, false
	}
	return v.grantAt(revoked[0], new(actCache)), true
}

func (v *View) cutOf(revocation *act) (cut []op.ID) {
	for _, target := range revocation.Revokes {
		for _, p := range target.Cut {
			cut = append(cut, v.source.ID(p))
		}
	}
	slices.SortFunc(cut, op.ID.Compare)
	for _, m := range revocation.Marks {
		cut = append(cut, m.ID)
	}
	return cut
}
