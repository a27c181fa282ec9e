package gossip

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A device gains a branch each time that it is restored, and a forker gains as
// many as it likes. What tells them apart is that the device has one branch in
// use, and can name the others. So a key with many branches goes on at full speed
// on its latest ones, and pays only to open one: to start it, or to go back to it.
//
// A forker can still give each replica a different successor to one operation,
// and none of them sees a fork. MergedBranches is where that ends.

// forkedHasStanding is hasStanding for a key with more than limit.Branches. It
// spares afford a walk for what is hopeless.
func (g *Engine) forkedHasStanding(p *parcel) bool {
	o, ownLink := p.op, p.from.peer == p.op.Author
	tips := g.tipsOf(o.Author)
	if len(tips) > limit.MergedBranches {
		return ownLink && g.standing.trickle.of(g.now, o.Author).covers(g.now, limit.TrickleOps, 1)
	}
	if o.Seq == 1 {
		return ownLink
	}
	if prev := g.log.Find(o.Prev); prev != 0 {
		return ownLink || slices.Contains(tips[max(0, len(tips)-limit.Branches):], prev)
	}
	w := g.pool.byID[o.Prev]
	return w == nil || w.passed == nil || ownLink && g.mergesBranches(p)
}

// mergesBranches reports whether p leaves its key with at most limit.Branches
// that it does not name as parents, its own included.
func (g *Engine) mergesBranches(p *parcel) bool {
	if p.op.Body.Kind() != op.KindMerge {
		return false
	}
	tips := g.tipsOf(p.op.Author)
	if len(tips) > limit.MergedBranches {
		return false
	}
	unmerged, parents := 1, g.whole(p).Parents
	for _, tip := range tips {
		if _, named := slices.BinarySearchFunc(parents, g.log.ID(tip), op.ID.Compare); !named {
			unmerged++
		}
	}
	return unmerged <= limit.Branches
}

// revived counts the branches of k, older than its latest few, that group continues.
func (g *Engine) revived(k op.Key, group []*parcel) (n int) {
	tips := g.tipsOf(k)
	if len(tips) <= limit.Branches {
		return 0
	}
	for _, p := range group {
		if p.op.Author == k && p.op.Seq > 1 {
			if _, old := slices.BinarySearch(tips[:len(tips)-limit.Branches], g.log.Find(p.op.Prev)); old {
				n++
			}
		}
	}
	return n
}

// openingCharge is what a key pays to open so many branches of its own.
func (g *Engine) openingCharge(by *sponsor, count int) charge {
	if by.merges {
		return charge{g.standing.restored.of(g.now, by.key), limit.RestoredBranches, float64(count)}
	}
	return charge{g.standing.branches.of(g.now, by.key), limit.TrickleBranches, float64(count)}
}

// slowForker takes from a key's trickle as its branches in the log grow in number.
// Every replica does, so all of them together give it about what one would.
func (g *Engine) slowForker(k op.Key, before, now int) {
	if added := now - max(before, limit.MergedBranches); added > 0 {
		g.standing.trickle.of(g.now, k).spend(g.now, limit.TrickleOps, float64(added)*limit.TrickleOps.Burst)
	}
}

// tipsOf is the ends of a key's branches in the log, if it has forked there.
func (g *Engine) tipsOf(k op.Key) []pos {
	if a, ok := g.log.AuthorOf(k); ok && g.log.Forked(a) {
		return g.log.Tips(a)
	}
	return nil
}

// branchesOf is how many branches a key is known to have, and at least 1.
func (g *Engine) branchesOf(k op.Key) int {
	n := max(1, len(g.tipsOf(k)))
	if len(g.forks.keys) > 0 {
		if a := g.authors.byKey[k]; a != nil {
			n = max(n, a.proven)
		}
	}
	return n
}

type branchCount struct {
	key   op.Key
	count int
}

// newBranches counts the branches that admitting group would add to each key.
func (g *Engine) newBranches(group []*parcel) (counts []branchCount) {
	var continued map[forkPoint]bool
	if len(group) > 1 {
		continued = map[forkPoint]bool{}
	}
	for _, p := range group {
		point := forkPoint{p.op.Author, p.op.Prev}
		if continued[point] || g.continued(p.op) {
			i := slices.IndexFunc(counts, func(c branchCount) bool { return c.key == point.author })
			if i < 0 {
				i, counts = len(counts), append(counts, branchCount{key: point.author})
			}
			counts[i].count++
		}
		if continued != nil {
			continued[point] = true
		}
	}
	return counts
}

// A forkPoint is a place in a chain that should have one successor.
type forkPoint struct {
	author op.Key
	prev   op.ID
}

// continued reports whether the log already has a successor to o's prev.
func (g *Engine) continued(o *op.Op) bool {
	a, ok := g.log.AuthorOf(o.Author)
	if !ok || o.Seq > g.log.Top(a) {
		return false
	}
	if o.Seq == 1 {
		return true
	}
	prev := g.log.Find(o.Prev)
	_, isTip := slices.BinarySearch(g.log.Tips(a), prev)
	return prev != 0 && !isTip
}
