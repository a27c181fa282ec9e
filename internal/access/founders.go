package access

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A peer may not have heard of the succession that added a founder. So that founder shows the succession,
// and so does whoever holds a grant that rests on the founder's signature.

// weighSuccession takes in a shown succession that is not in the log. Only founders who are not known to be retired count as its signers.
func (h *hearing) weighSuccession(o *op.Op, s schema.Succession) {
	isFounders := o.DB == h.roster.Log().DB() && slices.Equal(o.Uses, []op.GrantRef{{Op: o.DB}})
	if !isFounders || h.founders.CheckSeal(o) != nil {
		return
	}
	added := slices.DeleteFunc(s.Add, func(k op.Key) bool { return slices.Contains(h.founders.Retired, k) })
	h.founders.Keys = slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(h.founders.Keys, added)), op.Key.Compare))
	if slices.Contains(added, h.key) {
		h.admit(schema.EveryScope)
	}
}

// withSuccessions adds to some operations the successions that made founders of their signers, and so on. The result is ascending.
func (j *Judge) withSuccessions(ops []Pos) []Pos {
	for next := 0; next < len(ops); next++ {
		if !slices.Contains(j.roster.Op(ops[next]).Uses, authority.Founders) {
			continue
		}
		for _, added := range j.roster.SuccessionsOfSigners(ops[next]) {
			if !slices.Contains(ops, added) {
				ops = append(ops, added)
			}
		}
	}
	slices.Sort(ops)
	return ops
}
