package ledger

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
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

// Act reads the operation at p, and leaves out the grants that the view does not list.
func (v View) Act(p Pos) Act {
	a := v.source.act(p)
	listed := Act{ID: a.ID, Author: a.author, Time: a.time, Makes: a.Makes, Revokes: revokedBy(a)}
	if v.Following.Limited {
		var acts actCache
		listed.Makes = slices.DeleteFunc(listed.Makes, func(g authority.Grant) bool { return !v.lists(g) })
		listed.Revokes = slices.DeleteFunc(listed.Revokes, func(id authority.GrantID) bool {
			g, _ := acts.grant(&v.source, id)
			return !v.lists(g)
		})
	}
	if len(listed.Revokes) > 0 {
		listed.Cut = v.cutOf(a)
	}
	return listed
}

// lists reports whether a grant of a followed partition belongs in the device's tables. The root has the members of
// every group, and rows for those would take most of a phone's folder.
func (v *View) lists(g authority.Grant) bool {
	return g.Key == v.Following.Own || v.Following.Has(v.homeOf(g.ID, g.Terms))
}

// homeOf is the group of a grant that is for one group alone and was made under rules 2, and otherwise the partition in which it was made.
func (v *View) homeOf(id authority.GrantID, g authority.Terms) string {
	madeUnder := v.source.schemas.under(v.source.versions(v.source.log.Entry(id.Pos()).Mark))
	if hasMembershipInRoot(madeUnder) && isGroupRole(madeUnder, g.Held) {
		return g.Scope
	}
	return g.Partition
}

// PartitionOfName is where the name of a grant's holder is kept.
func (v View) PartitionOfName(g Grant) string {
	role, _ := v.Catalog.Role(g.Role)
	return v.homeOf(g.Local, authority.Terms{Held: schema.Held{Role: role, Scope: g.Scope}, Partition: g.Partition})
}

// FirstRevoked describes the first of the grants that the revocation at p ends.
func (v View) FirstRevoked(p Pos) (g Grant, found bool) {
	revoked := revokedBy(v.source.act(p))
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
