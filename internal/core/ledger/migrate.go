package ledger

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A policy change bars for good the forbidden writes that it does not descend from, mark or list.
// This file drafts one so that it bars nothing that its drafter holds. That includes leftovers,
// which come back if the revocation that cancelled them is withdrawn, or falls.

// A schemaDraft is a schema change with its marks.
type schemaDraft struct {
	op.Schema
	carried   []Pos // leftovers in the root, which it must name as parents
	forfeited bool  // it bars some leftovers, for which it has no room
}

// draftSchema checks a schema change. If that can bar anything, it finds what to spare.
func (l *Ledger) draftSchema(change op.Schema) (schemaDraft, error) {
	d := schemaDraft{Schema: change}
	v, err := schema.Compile(l.catalog(), op.ID{}, math.MaxUint32, change.Text)
	switch {
	case err != nil:
		return d, err
	case v.Raise > limit.Rules || l.UpgradeNeeded() != 0:
		return d, ErrUpgradeNeeded
	case change.Marks != nil || !v.IsBarrier() && v.Raise == 0:
		return d, nil
	case !l.followsAllOf(schema.EveryScope):
		return d, fmt.Errorf("%w: this device does not follow every group, so the change would cancel settled work in the others; use one that does", schema.ErrForbidden)
	}
	var room markRoom
	for _, p := range l.Heads() {
		group := l.source.partitionAt(p)
		if group == schema.Root {
			continue
		}
		if !room.take(group, 1) {
			return d, fmt.Errorf("%w: the groups have more heads than a schema change can mark; try again when fewer devices are writing", op.ErrTooLarge)
		}
		d.Marks = append(d.Marks, l.markAt(p))
	}
	every := versionSet{first: len(l.source.schemas.all)}
	forbidden := l.forbiddenAmong(l.now.Leftover.Minus(l.now.bars.all), v, every)
	unlisted := l.list(&d, forbidden, &room)
	l.carry(&d, unlisted, &room)
	return d, nil
}

// list has a draft spare some leftovers by their ids, and returns those for which it has no room.
// It takes what arrived first, since a thief cannot arrive before the theft.
func (l *Ledger) list(d *schemaDraft, leftovers bitmap.Set, room *markRoom) bitmap.Set {
	d.Spares = slices.Clip(d.Spares)
	rest := leftovers.Edit()
	for p := range leftovers.All() {
		if len(d.Spares) == limit.Spares || !room.takeID() {
			break
		}
		d.Spares = append(d.Spares, l.log.ID(p))
		rest.Put(p, false)
	}
	return rest.Set()
}

// carry has a draft mark or name the last of some leftovers on each branch. That spares any number,
// but brings them into the history, so it is only for those that would otherwise be lost.
func (l *Ledger) carry(d *schemaDraft, leftovers bitmap.Set, room *markRoom) {
	const mostParents = limit.Parents / 2
	var chains []oplog.Author
	tips := map[oplog.Author][]Pos{}
	for p, e := range l.source.entries(leftovers.All()) {
		kept := tips[e.Author]
		if kept == nil {
			chains = append(chains, e.Author)
		}
		at := slices.IndexFunc(kept, func(tip Pos) bool {
			return !l.log.Forked(e.Author) || l.log.Ancestor(p, l.source.Seq(tip)) == tip
		})
		switch {
		case at >= 0:
			kept[at] = p
		case len(kept) < limit.KeyBranches:
			tips[e.Author] = append(kept, p)
		default:
			d.forfeited = true
		}
	}
	for _, chain := range chains {
		partition, kept := l.log.PartitionOf(chain), tips[chain]
		mayName := !l.forks.isFlagged(chain) && len(d.carried)+len(kept) <= mostParents // See the parent rule.
		switch {
		case partition == schema.Root && mayName:
			d.carried = append(d.carried, kept...)
		case partition != schema.Root && room.take(partition, len(kept)):
			for _, p := range kept {
				d.Marks = append(d.Marks, l.markAt(p))
			}
		default:
			d.forfeited = true
		}
	}
}

// Forfeits reports whether a schema change, if it were written now, would have to bar some
// cancelled writes that are here, so that nothing could bring those back.
func (l *Ledger) Forfeits(change op.Schema) (bool, error) {
	l.settle()
	if l.now.Leftover.Len() == 0 {
		return false, nil
	}
	d, err := l.draftSchema(change)
	return d.forfeited, cmp.Or(l.failure(), err)
}
