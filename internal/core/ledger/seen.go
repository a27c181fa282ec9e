package ledger

import (
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// depthBounds is the greatest depths that an operation's changes may say that they have seen.
// Without them a liar could claim to have seen the inserts that are still to come.
type depthBounds struct {
	own  uint32 // the operation's depth
	root uint32 // for a reference from a group to the root, whose operations never see the group
}

func (v *Valid) depthBounds() depthBounds { return boundsOf(v.partition, v.depth, v.rootDepth) }

func boundsOf(partition string, depth, rootDepth uint32) depthBounds {
	if partition == schema.Root {
		return depthBounds{depth, depth}
	}
	return depthBounds{depth, rootDepth}
}

// forEnds is the bound on what an insert ends, which is never that insert.
func (b depthBounds) forEnds() uint32 { return b.own - 1 }

// forReference is the bound on what a change names for one of its table's foreign keys.
func (b depthBounds) forReference(c *schema.Catalog, ch *op.Change, foreignKey int) uint32 {
	if b.root >= b.own {
		return b.own
	}
	keys := c.TableByNumber(ch.Table).ForeignKeys
	if foreignKey < len(keys) && c.TableByID(keys[foreignKey].Parent).PartitionColumn() < 0 {
		return b.root
	}
	return b.own
}

func checkSeen(c *schema.Catalog, rows op.Rows, b depthBounds) error {
	tooDeep := func(seen op.Seen, most uint32) error {
		return fmt.Errorf("%w: it has seen a write at depth %d, and its own depth allows %d", schema.ErrConstraint, seen.Depth(), most)
	}
	for i := range rows {
		if rows[i].Ends.Depth() > b.forEnds() {
			return tooDeep(rows[i].Ends, b.forEnds())
		}
		for key, named := range rows[i].References {
			if most := b.forReference(c, &rows[i], key); named.Depth() > most {
				return tooDeep(named, most)
			}
		}
	}
	return nil
}

// fitSeen returns the changes with the depths lowered that checkSeen would refuse. In the root it needs no catalog.
func fitSeen(c *schema.Catalog, rows op.Rows, b depthBounds) op.Rows {
	rows = slices.Clone(rows)
	for i := range rows {
		ch := &rows[i]
		ch.Ends, ch.References = lowered(ch.Ends, b.forEnds()), slices.Clone(ch.References)
		if ch.Ends == "" {
			ch.Cause = nil
		}
		for key, named := range ch.References {
			ch.References[key] = lowered(named, b.forReference(c, ch, key))
		}
	}
	return rows
}

// lowered has no dot that is deeper than most. A writer names cancelled inserts by id as well as by depth, since they may be leftovers
// that are deeper than the writer's operation. If no insert is so deep, the ids are left out.
func lowered(seen op.Seen, most uint32) op.Seen {
	depth := seen.Depth()
	if depth <= most && seen.Reach() == depth {
		return seen
	}
	dots := seen.AppendDots(nil)
	if depth <= most {
		return op.MakeSeen(slices.DeleteFunc(dots, func(d op.Dot) bool { return d.Depth == 0 })...)
	}
	for i := range dots {
		dots[i].Depth = min(dots[i].Depth, most)
	}
	return op.MakeSeen(dots...)
}
