package decide

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A precedence reports whether one operation is in the past of another.
type precedence func(earlier, later replica.Pos) bool

func inLogOrder(a, b signed) int { return cmp.Compare(a.pos, b.pos) }

// soundPart picks the blocks to keep: the longest run from turn 1 that callers may have been told of.
//
// Those are the witnessed blocks of the term's decider, and any that the term began after, since the witness of an earlier term may have
// signed for those unseen. Each must follow the block before it. The term may have been cancelled since.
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
			isForged := g.forged != nil && g.forged.pos == b.pos
			return isForged || !slices.ContainsFunc(g.terms, accountsFor) || last.pos != 0 && !precedes(last.pos, b.pos)
		})
		if len(candidates) == 0 {
			return kept
		}
		last = candidates[max(0, slices.IndexFunc(candidates, func(b block) bool { return b.isWitnessed }))]
	}
}

// doomed lists the operations whose end brings the group nearer to being sound. The strays go first and by themselves,
// since their end may leave every decision standing.
func (g *group) doomed(precedes precedence) (doomed []signed) {
	if g.isMended() || len(g.strays) > 0 {
		return g.strays
	}
	isKept := map[replica.Pos]bool{}
	for _, b := range g.soundPart(precedes) {
		isKept[b.pos] = true
	}
	for _, b := range g.blocks {
		if !isKept[b.pos] {
			doomed = append(doomed, b.signed)
		}
	}
	return doomed
}

// A cut ends one grant, and keeps all its holder's work but for some operations, and what follows those on their chains.
type cut struct {
	grant op.GrantRef
	// firstDoomed has the first of those operations on each branch.
	firstDoomed []signed
}

func (c cut) key() op.Key { return c.firstDoomed[0].signer }

// isOnChain reports whether an operation is another, or is reached from that other by prev links. A cut keeps only what those reach.
func isOnChain(log *oplog.Reader, earlier, later replica.Pos) bool {
	return log.Ancestor(later, log.Entry(earlier).Seq) == earlier
}

func (c cut) ends(log *oplog.Reader, p replica.Pos) bool {
	return slices.ContainsFunc(c.firstDoomed, func(d signed) bool { return isOnChain(log, d.pos, p) })
}

// cutsOf makes a cut for each grant of a role in a scope that some operations use. Beyond is the first operation that uses none.
func cutsOf(s *replica.Snapshot, doomed []signed, role, scope string) (cuts []cut, beyond *signed) {
	for _, d := range doomed {
		isReached := false
		for _, used := range s.View().GrantsUsedBy(d.pos) {
			if used.Role != role || used.Scope != scope {
				continue
			}
			isReached = true
			if i := slices.IndexFunc(cuts, func(c cut) bool { return c.grant == used.Ref }); i < 0 {
				cuts = append(cuts, cut{used.Ref, []signed{d}})
			} else if !cuts[i].ends(s.Log(), d.pos) {
				cuts[i].firstDoomed = append(cuts[i].firstDoomed, d)
			}
		}
		if !isReached {
			return nil, &d
		}
	}
	return cuts, nil
}

// tips names the last live operation that a cut keeps on each of its key's branches, in every partition.
func (c cut) tips(s *replica.Snapshot) []op.ID {
	log, cancelled := s.Log(), s.View().Cancelled
	isOfKey := map[oplog.Author]bool{}
	var tips []replica.Pos
	for p, entry := range log.Entries(1, s.Position()) {
		if _, isKnown := isOfKey[entry.Author]; !isKnown {
			isOfKey[entry.Author] = log.KeyOf(entry.Author) == c.key()
		}
		if isOfKey[entry.Author] && !cancelled.Has(p) && !c.ends(log, p) {
			tips = append(slices.DeleteFunc(tips, func(tip replica.Pos) bool { return isOnChain(log, tip, p) }), p)
		}
	}
	return log.AppendIDs([]op.ID{}, tips)
}
