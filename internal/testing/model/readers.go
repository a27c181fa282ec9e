package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// IsOverruled reports whether a live grant lets nobody read, because of a revocation in the root.
func (h *History) IsOverruled(ref op.GrantRef) bool {
	j := h.judge(barriersOf(h.nodes), closure(h.nodes))
	return h.nodes[0].Body.(op.Genesis).Rules < 2 && (j.isRevokedInRoot(ref) || j.restsOnOverruled(ref))
}

// isRevokedInRoot holds for a grant in a group if a standing revocation under rules 2 ends one like it in the root.
func (j *judge) isRevokedInRoot(ref op.GrantRef) bool {
	g, _ := j.h.grant(ref)
	isLike := func(other op.GrantRef) bool {
		like, _ := j.h.grant(other)
		return like == g
	}
	return j.h.byID[ref.Op].Partition != schema.Root && slices.ContainsFunc(j.barriers, func(r *node) bool {
		body, _ := r.Body.(op.Revocation)
		return r.Partition == schema.Root && slices.ContainsFunc(body.Grants, isLike) && r.catalog.Rules() >= 2 && j.stands(r)
	})
}

func (j *judge) restsOnOverruled(ref op.GrantRef) bool {
	maker := j.h.byID[ref.Op]
	return maker.Partition != schema.Root && slices.ContainsFunc(maker.Uses, func(above op.GrantRef) bool {
		return j.isRevokedInRoot(above) && len(j.standingRevocations(above)) == 0 || j.restsOnOverruled(above)
	})
}
