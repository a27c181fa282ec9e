package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/authority"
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
	chain := l.log.Entry(p).Author
	keepsParentRule := !l.forks.isFlagged(chain) || slices.Contains(l.source.Op(p).Uses, authority.Founders)
	return keepsParentRule && slices.Contains([]string{schema.Root, partition}, l.log.PartitionOf(chain))
}
