package model

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A judge gives the verdicts under one set of barriers.
type judge struct {
	h        *History
	barriers []*node
	seen     map[op.ID]bool // the operations that can make a mark come
	verdicts map[*node]bool
	standing map[*node]bool
	kept     map[*node]map[op.ID]bool // by revocation
	// present, unless it is nil, has all the barriers, and this judge those that one writer held. See isBarredInHindsight.
	present *judge
}

func (h *History) judge(b *barrierSet, seen map[op.ID]bool) *judge {
	j := &judge{h: h, seen: seen, kept: map[*node]map[op.ID]bool{}, verdicts: map[*node]bool{}, standing: map[*node]bool{}}
	for _, n := range h.barriers {
		if b.has(n) {
			j.barriers = append(j.barriers, n)
		}
	}
	return j
}

// live is the definition of that name in "Liveness".
func (j *judge) live(n *node) bool {
	return remember(j.verdicts, n, func() bool {
		if n.Body.Kind() == op.KindProof {
			return j.live(n.parents[0])
		}
		for _, g := range n.Uses {
			if !j.upholds(g, n) {
				return false
			}
		}
		return !j.barred(n)
	})
}

// upholds is the definition of that name in "Liveness".
func (j *judge) upholds(g op.GrantRef, n *node) bool {
	if !j.live(j.h.byID[g.Op]) {
		return false
	}
	kept := false
	for _, r := range j.standingRevocations(g) {
		if !j.keeps(r, n) && !j.waitsFor(r, n) {
			return false
		}
		kept = kept || j.keeps(r, n) && len(j.standingThatName(g)) > 0
	}
	return kept || !j.suspended(g, n.Partition)
}

// standbys is the roles and scopes of n's standby grants against some policy barriers.
func (j *judge) standbys(n *node, barriers []*node) (held []schema.Held) {
	for _, maker := range j.h.nodes {
		grants, _ := maker.Body.(op.Grants)
		for i, made := range grants {
			if made.Key != n.Author || !j.seen[maker.ID] {
				continue
			}
			ref := op.GrantRef{Op: maker.ID, Index: uint32(i)}
			isUnaware := slices.ContainsFunc(barriers, func(v *node) bool { return !maker.past.has(v) })
			if isUnaware && j.h.works(ref, n.Partition) && j.upholds(ref, n) {
				g, _ := j.h.grant(ref)
				held = append(held, g.Held)
			}
		}
	}
	return held
}

// standingRevocations is those that name a grant or its base.
func (j *judge) standingRevocations(g op.GrantRef) []*node {
	standing := j.standingThatName(g)
	if grants, isGrants := j.h.byID[g.Op].Body.(op.Grants); isGrants {
		return append(standing, j.standingThatName(grants[g.Index].Base)...)
	}
	return standing
}

func (j *judge) standingThatName(g op.GrantRef) (standing []*node) {
	for _, r := range j.barriers {
		if revokes(r, g) && j.stands(r) {
			standing = append(standing, r)
		}
	}
	return standing
}

func (j *judge) suspended(g op.GrantRef, partition string) bool {
	return slices.ContainsFunc(j.barriers, func(p *node) bool {
		proof, ok := p.Body.(op.Proof)
		return ok && proof.Grant == g && p.Partition == partition
	})
}

// fitting is the operation that fits a mark, or nil if the mark has not come.
func (j *judge) fitting(m op.Mark) *node {
	if n := j.h.byID[m.ID]; n != nil && j.seen[n.ID] && n.Mark() == m {
		return n
	}
	return nil
}

func (j *judge) keeps(r, n *node) bool {
	if j.kept[r] == nil {
		j.kept[r] = map[op.ID]bool{}
		body := r.Body.(op.Revocation)
		tips := j.h.lookup(body.Cut)
		for _, m := range body.Marks {
			tips = append(tips, j.fitting(m))
		}
		for _, kept := range tips {
			for ; kept != nil; kept = j.h.byID[kept.Prev] {
				j.kept[r][kept.ID] = true
			}
		}
	}
	return j.kept[r][n.ID]
}

func (j *judge) waitsFor(r, n *node) bool {
	return slices.ContainsFunc(op.MarksOf(r.Body), func(m op.Mark) bool {
		return j.fitting(m) == nil && m.Partition == n.Partition && m.Author == n.Author && m.Seq >= n.Seq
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

// inForce holds if n is live. A revocation must also be among the barriers and stand. A proof
// must be among them, and no revocation of its grant may stand.
func (j *judge) inForce(n *node) bool {
	switch body := n.Body.(type) {
	case op.Revocation:
		return slices.Contains(j.barriers, n) && j.stands(n)
	case op.Proof:
		return slices.Contains(j.barriers, n) && j.usable(body.Grant)
	}
	return j.live(n)
}

// concurrent holds if the policy barrier v is concurrent with n.
func (j *judge) concurrent(v, n *node) bool {
	if n.past.has(v) || j.h.spares(v, n) {
		return false
	}
	if n.Partition == schema.Root {
		return !v.ancestors[n.ID]
	}
	var marked []*node
	for _, m := range op.MarksOf(v.Body) {
		if m.Partition == n.Partition {
			marked = append(marked, j.fitting(m))
		}
	}
	return !slices.Contains(marked, nil) && !closure(marked)[n.ID]
}

// spares holds if the schema change v, or one in its past, lists n as spared.
func (h *History) spares(v, n *node) bool {
	return slices.ContainsFunc(h.barriers, func(b *node) bool {
		change, _ := b.Body.(op.Schema)
		return (b == v || v.past.has(b)) && slices.Contains(change.Spares, n.ID)
	})
}

// wanted holds if n is live, or fits a mark of a standing revocation or of a schema change.
func (j *judge) wanted(n *node) bool {
	return j.live(n) || j.isOnlyBarred(n) || slices.ContainsFunc(j.barriers, func(b *node) bool {
		return slices.Contains(op.MarksOf(b.Body), n.Mark()) && j.inForce(b)
	})
}

// isOnlyBarred holds for a barred operation that its grants uphold.
func (j *judge) isOnlyBarred(n *node) bool {
	return !j.live(n) && j.barred(n) && !slices.ContainsFunc(n.Uses, func(g op.GrantRef) bool { return !j.upholds(g, n) })
}

// barred holds if the policy barriers that are concurrent with n, any one of them
// or all together, do not permit one of n's row changes.
func (j *judge) barred(n *node) bool {
	if j.present != nil {
		return j.isBarredInHindsight(n)
	}
	rows, _ := n.Body.(op.Rows)
	forbid := func(barriers ...*node) bool {
		c := j.h.catalog(barriersOf(append(barriers, n)))
		standbys := j.standbys(n, barriers)
		meets := func(need schema.Need) bool {
			return slices.ContainsFunc(standbys, func(g schema.Held) bool {
				hasIdentity := need.Identity == op.Key{} || need.Identity == cmp.Or(g.As, n.Author)
				return g.Role == need.Role && (need.InAnyScope || c.Covers(g.Scope, need.Scope)) && hasIdentity
			})
		}
		return slices.ContainsFunc(rows, func(ch op.Change) bool { return !c.PermitsGiven(n.catalog, &ch, n.Author, j.h.held(n), meets) })
	}
	var concurrent []*node
	for _, v := range j.barriers {
		if v.version != nil && v.version.IsBarrier() && len(rows) > 0 && j.concurrent(v, n) && !j.disarmed(v) {
			concurrent = append(concurrent, v)
			if forbid(v) {
				return true
			}
		}
	}
	return len(concurrent) > 1 && forbid(concurrent...)
}

// usable holds if the grant is live.
func (j *judge) usable(g op.GrantRef) bool {
	return j.live(j.h.byID[g.Op]) && len(j.standingRevocations(g)) == 0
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
