package ledger

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
)

// IsUndisputed reports whether an operation is live under any of the barriers: none bears on it, but revocations that keep it.
func (h *Hindsight) IsUndisputed(p Pos) bool {
	s := &h.view.source
	if isBarred := h.view.barred.Has(p); isBarred || len(h.revocations)+len(h.proofs) == 0 {
		return !isBarred
	}
	o := s.Op(p)
	cuts := func(revocation *act) bool {
		keeps, _ := s.spares(revocation, o)
		return !keeps
	}
	return !slices.ContainsFunc(o.Uses, func(g authority.GrantID) bool {
		if g == authority.Founders {
			return false
		}
		isCut := slices.ContainsFunc(h.revocations[g], cuts) || slices.ContainsFunc(h.revocations[h.baseOf(g)], cuts)
		return isCut || len(h.proofs[g]) > 0 || !h.IsUndisputed(g.Pos())
	})
}
