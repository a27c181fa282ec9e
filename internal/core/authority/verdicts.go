package authority

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Status is the verdict on a grant or a revocation.
type Status string

const (
	Live      Status = "live"      // a grant that can be used; a revocation that stands
	Revoked   Status = "revoked"   // a grant that a standing revocation ends
	Withdrawn Status = "withdrawn" // a live revocation that does not stand
	Cancelled Status = "cancelled" // the operation that made it is not live
	Absent    Status = "absent"    // it is outside the version that is being viewed
)

// Verdicts is the status of everything in a tree at one time, under one set of
// barriers. It is immutable, and shares what is unchanged with the Verdicts
// that it came from. The zero value judges nothing.
type Verdicts struct {
	acts   []*Act
	grants []*Grant
	under  Barriers

	cancelled bitmap.Set // acts
	standing  bitmap.Set // revocations
	absent    bitmap.Set // acts
	revoked   bitmap.Set // grants, by number

	sum  *lthash.Sum
	hash [32]byte
}

// Acts is every act that was judged, in the log's order. The caller must not modify it.
func (v *Verdicts) Acts() []*Act { return v.acts }

// Grants is every grant that was judged, by Number. The caller must not modify it.
func (v *Verdicts) Grants() []*Grant { return v.grants }

// Under is the barriers that the verdicts were given under.
func (v *Verdicts) Under() Barriers { return v.under }

// Hash identifies the set of live grants, in whatever order they arrived.
func (v *Verdicts) Hash() [32]byte { return v.hash }

// OfGrant is g's status.
func (v *Verdicts) OfGrant(g *Grant) Status {
	switch {
	case int(g.Number) >= len(v.grants) || v.absent.Has(g.Act.Pos):
		return Absent
	case v.cancelled.Has(g.Act.Pos):
		return Cancelled
	case v.revoked.Has(Pos(g.Number)):
		return Revoked
	}
	return Live
}

// OfRevocation is r's status.
func (v *Verdicts) OfRevocation(r *Act) Status {
	switch {
	case len(v.acts) == 0 || r.Pos > v.acts[len(v.acts)-1].Pos || v.absent.Has(r.Pos) || !v.under.Has(r):
		return Absent
	case v.cancelled.Has(r.Pos):
		return Cancelled
	case v.standing.Has(r.Pos):
		return Live
	}
	return Withdrawn
}

// Changes lists, in order of arrival, the grants and revocations whose status
// is not what it was in old, which must have judged no more than v has.
func (v *Verdicts) Changes(old *Verdicts) (grants []*Grant, revocations []*Act) {
	acts := slices.Clone(v.acts[min(len(old.acts), len(v.acts)):])
	for _, p := range slices.Concat(differ(old.cancelled, v.cancelled), differ(old.standing, v.standing), differ(old.absent, v.absent)) {
		if a := actAt(v.acts, p); a != nil {
			acts = append(acts, a)
		}
	}
	if _, whole := v.under.Prefix(); !whole || v.under.first < old.under.first || old.under.rest != "" {
		acts = v.acts // a past view: any revocation may have left the set
	}
	for _, a := range acts {
		for i := range a.Made {
			grants = append(grants, &a.Made[i])
		}
		if a.Kind == op.KindRevocation && v.OfRevocation(a) != old.OfRevocation(a) {
			revocations = append(revocations, a)
		}
	}
	for _, n := range differ(old.revoked, v.revoked) {
		if int(n) < len(v.grants) {
			grants = append(grants, v.grants[n])
		}
	}
	grants = slices.DeleteFunc(grants, func(g *Grant) bool { return v.OfGrant(g) == old.OfGrant(g) })
	slices.SortFunc(grants, func(a, b *Grant) int { return cmp.Compare(a.Number, b.Number) })
	slices.SortFunc(revocations, func(a, b *Act) int { return cmp.Compare(a.Pos, b.Pos) })
	return slices.Compact(grants), slices.Compact(revocations)
}

func differ(a, b bitmap.Set) []Pos {
	added, removed := bitmap.Diff(a, b)
	return append(added, removed...)
}

// Within returns v with every act Absent for which in is false.
func (v *Verdicts) Within(in func(Pos) bool) *Verdicts {
	var absent []Pos
	for _, a := range v.acts {
		if !in(a.Pos) {
			absent = append(absent, a.Pos)
		}
	}
	next := *v
	next.absent = v.absent.With(absent, nil)
	next.rehash(v)
	return &next
}

// rehash sets v's hash from old's. A grant's id commits to all that it says.
func (v *Verdicts) rehash(old *Verdicts) {
	var acc lthash.Accumulator
	if old.sum != nil {
		acc.Sum = *old.sum
	}
	grants, _ := v.Changes(old)
	for _, g := range grants {
		if v.OfGrant(g) == Live {
			acc.Add(g.Ref().ID())
		} else if old.OfGrant(g) == Live {
			acc.Remove(g.Ref().ID())
		}
	}
	v.sum, v.hash = new(acc.Sum), sha256.Sum256(acc.Sum[:])
}
