package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
)

// Barred is the writes that only a policy change cancels: their grants uphold them.
func (v View) Barred() bitmap.Set { return v.barred.Minus(v.verdicts.Cancelled).Minus(v.absent) }

// IsBarred reports whether Barred has the operation at p.
func (v *View) IsBarred(p Pos) bool {
	return v.barred.Has(p) && !v.verdicts.Cancelled.Has(p) && !v.absent.Has(p)
}

// HasBarredAnew reports whether an operation of an earlier view has joined Barred or left it. That need not change its verdict.
func (v *View) HasBarredAnew(since *View) bool {
	if bitmap.Same(v.barred, since.barred) && (v.barred.Len() == 0 || bitmap.Same(v.verdicts.Cancelled, since.verdicts.Cancelled)) {
		return false
	}
	added, removed := bitmap.Diff(since.Barred(), v.Barred())
	return slices.ContainsFunc(append(added, removed...), func(p Pos) bool { return p <= since.Len })
}
