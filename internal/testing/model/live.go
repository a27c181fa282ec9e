package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// A judge gives the verdicts under one set of barriers.
type judge struct {
	h        *History
	barriers []*node
	verdicts map[*node]bool
	standing map[*node]bool
}

func (h *History) judge(b *barrierSet) *judge {
	j := &judge{h: h, verdicts: map[*node]bool{}, standing: map[*node]bool{}}
	for _, n := range h.barriers {
		if b.has(n) {
			j.barriers = append(j.barriers, n)
		}
	}
	return j
}

// live holds if each grant that n uses was made by a live operation and each
// standing revocation of it keeps n, and no schema change bars n.
func (j *judge) live(n *node) bool {
	return remember(j.verdicts, n, func() bool {
		for _, g := range n.Uses {
			if !j.live(j.h.byID[g.Op]) {
				return false
			}
			for _, r := range j.barriers {
				if revokes(r, g) && j.stands(r) && !r.keeps[n.ID] {
					return false
				}
			}
		}
		return !j.barred(n)
	})
}

// stands holds if the revocation r is live, and no live operation withdraws it.
func (j *judge) stands(r *node) bool {
	return remember(j.standing, r, func() bool {
		return j.live(r) && !slices.ContainsFunc(j.barriers, func(w *node) bool {
			withdrawal, ok := w.Body.(op.Withdrawal)
			return ok && withdrawal.Revocation == r.ID && j.live(w)
		})
	})
}

// inForce holds if n is live and, if it is a revocation, it is among the barriers and stands.
func (j *judge) inForce(n *node) bool {
	if n.Body.Kind() == op.KindRevocation {
		return slices.Contains(j.barriers, n) && j.stands(n)
	}
	return j.live(n)
}

// barred holds if the policy barriers that are concurrent with n, any one of them
// or all together, do not permit one of n's row changes.
func (j *judge) barred(n *node) bool {
	rows, _ := n.Body.(op.Rows)
	forbid := func(barriers ...*node) bool {
		c := j.h.catalog(barriersOf(append(barriers, n)))
		return slices.ContainsFunc(rows, func(ch op.Change) bool { return !c.Permits(n.catalog, &ch, n.Author, j.h.held(n)) })
	}
	var concurrent []*node
	for _, v := range j.barriers {
		if v.version != nil && v.version.IsBarrier() && !n.past.has(v) && !v.ancestors[n.ID] {
			if concurrent = append(concurrent, v); forbid(v) {
				return true
			}
		}
	}
	return len(concurrent) > 1 && forbid(concurrent...)
}

// usable holds if a new operation could use the grant.
func (j *judge) usable(g op.GrantRef) bool {
	return j.live(j.h.byID[g.Op]) && !slices.ContainsFunc(j.barriers, func(r *node) bool {
		return revokes(r, g) && j.stands(r)
	})
}

func revokes(r *node, g op.GrantRef) bool {
	revocation, ok := r.Body.(op.Revocation)
	return ok && slices.Contains(revocation.Grants, g)
}

func remember(answers map[*node]bool, n *node, find func() bool) bool {
	answer, known := answers[n]
	if !known {
		answer = find()
		answers[n] = answer
	}
	return answer
}
