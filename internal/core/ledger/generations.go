package ledger

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// depthBounds is the greatest generations that an operation may carry or name. Without them
// a liar could name one that no later delete exceeds.
type depthBounds struct {
	own  uint32 // the operation's depth
	root uint32 // for a reference from a group to the root, whose deletes never see the group
}

func (v *Valid) depthBounds() depthBounds { return boundsOf(v.partition, v.depth, v.rootDepth) }

func boundsOf(partition string, depth, rootDepth uint32) depthBounds {
	if partition == schema.Root {
		return depthBounds{depth, depth}
	}
	return depthBounds{depth, rootDepth}
}

// forReference is the bound on what a change names for one of its table's foreign keys.
func (b depthBounds) forReference(c *schema.Catalog, ch *op.Change, foreignKey int) uint32 {
	keys := c.TableByNumber(ch.Table).ForeignKeys
	if b.root < b.own && foreignKey < len(keys) && c.TableByID(keys[foreignKey].Parent).PartitionColumn() < 0 {
		return b.root
	}
	return b.own
}

func checkGenerations(c *schema.Catalog, rows op.Rows, b depthBounds) error {
	tooGreat := func(generation, most uint32) error {
		return fmt.Errorf("%w: it has generation %d, and its depth allows %d", schema.ErrConstraint, generation, most)
	}
	for i := range rows {
		if rows[i].Generation > b.own {
			return tooGreat(rows[i].Generation, b.own)
		}
		for key, named := range rows[i].References {
			if most := b.forReference(c, &rows[i], key); named > most {
				return tooGreat(named, most)
			}
		}
	}
	return nil
}

// lowerGenerations lowers, in place, those that checkGenerations would refuse.
func lowerGenerations(c *schema.Catalog, rows op.Rows, b depthBounds) {
	for i := range rows {
		ch := &rows[i]
		ch.Generation = min(ch.Generation, b.own)
		for key := range ch.References {
			ch.References[key] = min(ch.References[key], b.forReference(c, ch, key))
		}
	}
}

// deepened adds to the root's heads, if it must, a parent that gives the next operation this depth.
//
// A reference from a group may name a generation as great as the depth of the root in its past.
// That past can hold a thief's operations which the root's own history has dropped, and then
// no delete that follows only the root's heads is deep enough to end the reference. The parent
// that this adds is one of those, so something live descends from it already.
func (l *Ledger) deepened(heads []Pos, depth uint32) []Pos {
	var reached uint32
	for _, p := range heads {
		reached = max(reached, l.log.Entry(p).Depth)
	}
	if depth <= reached+1 {
		return heads
	}
	p := slices.MaxFunc(l.Heads(), func(a, b Pos) int { return cmp.Compare(l.rootDepthAt(a), l.rootDepthAt(b)) })
	wanted := min(depth-1, l.rootDepthAt(p))
	if wanted <= reached {
		return heads
	}
	for l.source.partitionAt(p) != schema.Root || l.log.Entry(p).Depth > wanted {
		record, err := l.log.Read(p)
		deepEnough := slices.DeleteFunc(record.Parents, func(parent Pos) bool { return l.rootDepthAt(parent) < wanted })
		if err != nil || len(deepEnough) == 0 {
			return heads // The log keeps the error.
		}
		p = slices.Min(deepEnough)
	}
	if !l.keepsParentRule(p) {
		return heads
	}
	return append(heads, p)
}

// rootDepthAt is the greatest depth of an operation in the root, among the one at p and its past.
func (l *Ledger) rootDepthAt(p Pos) uint32 {
	e := l.log.Entry(p)
	if l.log.PartitionOf(e.Author) == schema.Root {
		return e.Depth
	}
	return e.Mark.RootDepth
}

// fitCauses takes out of the causes, in place, each operation that cannot be a parent, as if its
// verdict were final. It refuses causes that need more parents than an operation has room for.
func (l *Ledger) fitCauses(rows op.Rows, partition string) error {
	isUnfit := func(term op.Term) bool { return !l.mayBeParent(term.Op, partition) }
	staysFalse := func(terms []op.Term) bool {
		return slices.ContainsFunc(terms, func(term op.Term) bool {
			return isUnfit(term) && term.Cancelled != l.now.Cancelled.Has(l.log.Find(term.Op))
		})
	}
	var named []op.ID
	for i := range rows {
		ch := &rows[i]
		if len(ch.Cause) == 0 {
			continue
		}
		ch.Cause = slices.DeleteFunc(ch.Cause, staysFalse)
		for k := range ch.Cause {
			ch.Cause[k] = slices.DeleteFunc(ch.Cause[k], isUnfit)
		}
		if len(ch.Cause) == 0 {
			ch.Generation = 0
		}
		named = ch.Cause.AppendOps(named)
	}
	slices.SortFunc(named, op.ID.Compare)
	if count := len(slices.Compact(named)); count > mostCauses {
		return fmt.Errorf("%w: the transaction enters rows again that %d different operations had removed, and can name only %d of those; split it",
			op.ErrTooLarge, count, mostCauses)
	}
	return nil
}

// mostCauses leaves some of an operation's parents for its grants, its prev and heads.
const mostCauses = limit.Parents - 2*limit.Uses

// mayBeParent reports whether naming an operation brings no leftover into the history, and is
// sure to be valid in a partition.
func (l *Ledger) mayBeParent(id op.ID, partition string) bool {
	p := l.log.Find(id)
	if p == 0 || l.now.history.leftover.Has(p) {
		return false
	}
	return l.keepsParentRule(p) && slices.Contains([]string{schema.Root, partition}, l.source.partitionAt(p))
}
