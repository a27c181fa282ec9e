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

// chooseCauses replaces, in place, each cause that the operation cannot name with
// the operation that made the writer's own grant.
func (l *Ledger) chooseCauses(rows op.Rows, partition string, ownGrant op.ID) {
	var named []op.ID
	for i := range rows {
		cause := &rows[i].Cause
		if *cause == (op.ID{}) || slices.Contains(named, *cause) {
			continue
		}
		if len(named) < mostCauses && l.mayBeCause(*cause, partition) {
			named = append(named, *cause)
		} else {
			*cause = ownGrant
		}
	}
}

// mostCauses leaves most of an operation's parents for heads.
const mostCauses = limit.Parents / 4

func (l *Ledger) mayBeCause(id op.ID, partition string) bool {
	if id == op.UnknownCause {
		return false
	}
	p := l.log.Find(id)
	if p == 0 || !l.now.InForce(p) {
		return false
	}
	chain := l.log.Entry(p).Author
	keepsParentRule := !l.forks.isFlagged(chain) || slices.Contains(l.source.Op(p).Uses, authority.Founders)
	return keepsParentRule && slices.Contains([]string{schema.Root, partition}, l.log.PartitionOf(chain))
}
