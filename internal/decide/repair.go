package decide

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A precedence reports whether one operation is in the past of another.
type precedence func(earlier, later replica.Pos) bool

// A cut ends the role of one device, and keeps what it did up to some of its operations.
type cut struct {
	key         op.Key
	firstDoomed replica.Pos // The operation before this one on its chain stays,
	lastKept    replica.Pos // and so does this one, if it is not zero. It may be on another branch.
}

// soundPart picks the blocks to keep: the longest run from turn 1 that callers may have been told of.
//
// Those are the witnessed blocks, and any that the term began after, since the witness of an earlier term may have signed for
// those unseen. Each must follow the block before it, and be one that a term accounts for.
func (g *group) soundPart(precedes precedence) (kept []block) {
	byFirstTurn := map[int64][]block{}
	for _, b := range g.blocks {
		byFirstTurn[b.first] = append(byFirstTurn[b.first], b)
	}
	for last := (block{}); ; kept = append(kept, last) {
		candidates := slices.DeleteFunc(byFirstTurn[last.last+1], func(b block) bool {
			accountsFor := func(t term) bool {
				if b.last <= t.after {
					return precedes(b.pos, t.pos)
				}
				return b.isWitnessed && b.signer == t.decider
			}
			return !slices.ContainsFunc(g.terms, accountsFor) || last.pos != 0 && !precedes(last.pos, b.pos)
		})
		if len(candidates) == 0 {
			return kept
		}
		last = candidates[max(0, slices.IndexFunc(candidates, func(b block) bool { return b.isWitnessed }))]
	}
}

// repairs lists the cuts that bring the group nearer to being sound. The strays go first and by themselves,
// since their end may leave every decision standing.
func (g *group) repairs(precedes precedence) (cuts []cut) {
	if g.isMended() {
		return nil
	}
	lastKept, isKept := map[op.Key]replica.Pos{}, map[replica.Pos]bool{}
	for _, b := range g.soundPart(precedes) {
		lastKept[b.signer], isKept[b.pos] = b.pos, true
	}
	doomed := slices.Clone(g.strays)
	for _, b := range g.blocks {
		if len(g.strays) == 0 && !isKept[b.pos] {
			doomed = append(doomed, b.signed)
		}
	}
	slices.SortFunc(doomed, func(a, b signed) int { return cmp.Compare(a.pos, b.pos) })
	for _, d := range doomed {
		if !slices.ContainsFunc(cuts, func(c cut) bool { return c.key == d.signer }) {
			cuts = append(cuts, cut{d.signer, d.pos, lastKept[d.signer]})
		}
	}
	return cuts
}
