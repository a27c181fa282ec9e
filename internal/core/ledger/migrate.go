package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A policy change bars for good the forbidden writes that it does not descend from, mark or list.
// This file drafts one so that it bars nothing that its drafter holds. That includes leftovers,
// which come back if the revocation that cancelled them is withdrawn, or falls.

// A schemaDraft is a schema change with its marks.
type schemaDraft struct {
	op.Schema
	// ahead has the operations that it must spare and has no room to list. A change also spares what
	// those in its past do, so these go first, in changes that do nothing else.
	ahead []op.ID
}

// draftSchema checks a schema change. If that can bar anything, or raises an allowance, it finds what to spare.
func (l *Ledger) draftSchema(change op.Schema) (schemaDraft, error) {
	d := schemaDraft{Schema: change}
	v, err := schema.Compile(l.catalog(), op.ID{}, math.MaxUint32, change.Text)
	switch {
	case err != nil:
		return d, err
	case v.Raise > limit.Rules || l.UpgradeNeeded() != 0:
		return d, ErrUpgradeNeeded
	case change.Marks != nil || !mayBar(v) && !v.RaisesAllowance():
		return d, nil
	case !mayBar(v) && !l.followsAllOf(schema.EveryScope):
		return d, fmt.Errorf("%w: this device does not follow every group, so the raise would miss the grants in the others; use one that does, and has synced them all since it last left one out. A whole export from a follower counts for a new group", schema.ErrForbidden)
	case !l.followsAllOf(schema.EveryScope):
		return d, fmt.Errorf("%w: this device does not follow every group, so the change would cancel settled work in the others; use one that does, and has synced them all since it last left one out. A whole export from a follower counts for a new group", schema.ErrForbidden)
	}
	var room markRoom
	var spared, raised bitmap.Set
	every := versionSet{first: len(l.source.schemas.all)}
	if mayBar(v) {
		if err := l.checkEarlierMarks(); err != nil {
			return d, err
		}
		if err := l.markHeads(&d, &room); err != nil {
			return d, err
		}
		spared = l.endangeredAmong(l.now.Leftover.Minus(l.now.barredForGood()), v, every)
	}
	if v.RaisesAllowance() {
		raised = l.awaitingRaise(v, every)
	}
	l.list(&d, spared.Union(raised.Minus(l.now.Cancelled)), &room)
	// A cancelled grant may come back. But a revoked thief may have made millions, so these get only the room that is left.
	needed := len(d.ahead)
	l.list(&d, raised.Intersect(l.now.Cancelled), &room)
	d.ahead = d.ahead[:needed]
	return d, nil
}

func mayBar(v *schema.Version) bool { return v.IsBarrier() || v.Raise != 0 }

// WaiveMarks lets the device change a policy though it lacks operations that are marked by the changes which it
// holds now. They may be lost for good. Nobody has said that of the marks of a change which comes later.
func (l *Ledger) WaiveMarks() { l.waivedVersions = len(l.source.schemas.all) }

// checkEarlierMarks refuses a policy change while the log lacks something that the last one has marked.
// A change judges by all the policies in its past, and keeps only what it marks itself. So it would
// cancel work that the last one has kept. That one has answered in the same way for those in its own past.
func (l *Ledger) checkEarlierMarks() error {
	var followed versionSet
	for _, change := range slices.Backward(l.source.schemas.all) {
		if !change.version.IsBarrier() || followed.has(change.number) {
			continue
		}
		followed = followed.union(change.past)
		if change.number < l.waivedVersions {
			continue
		}
		for _, group := range slices.Sorted(maps.Keys(change.marks)) {
			if _, come := l.locateAll(change.marks[group]); !come {
				return fmt.Errorf("%w: this device lacks work in the group %q that an earlier change of a policy has kept, and this change could cancel it; "+
					"sync with a hub or a member of that group first. If that work is lost for good, restart this device with --give-up-lost-work", schema.ErrConstraint, group)
			}
		}
	}
	return nil
}

// markHeads has a draft mark the heads of every group.
func (l *Ledger) markHeads(d *schemaDraft, room *markRoom) error {
	for _, p := range l.Heads() {
		group := l.source.partitionAt(p)
		if group == schema.Root {
			continue
		}
		if !room.take(group, 1) {
			return fmt.Errorf("%w: the groups have more heads than a schema change can mark; try again when fewer devices are writing", op.ErrTooLarge)
		}
		d.Marks = append(d.Marks, l.markAt(p))
	}
	return nil
}

// list has a draft spare some operations by their ids.
func (l *Ledger) list(d *schemaDraft, spared bitmap.Set, room *markRoom) {
	d.Spares = slices.Clip(d.Spares)
	for p := range spared.All() {
		if len(d.Spares) < limit.Spares && room.takeID() {
			d.Spares = append(d.Spares, l.log.ID(p))
		} else {
			d.ahead = append(d.ahead, l.log.ID(p))
		}
	}
}

// spareListText is the text of a schema change that only spares writes. It is what a signer reads.
const spareListText = "-- This changes nothing. It lists cancelled writes to spare, or grants to raise, for a change that is to follow.\n"

// spareLists is the schema changes that spare some operations, and do nothing else.
func spareLists(ids []op.ID) (lists []op.Schema) {
	for spares := range slices.Chunk(ids, limit.Spares) {
		lists = append(lists, op.Schema{Text: spareListText, Spares: spares})
	}
	return lists
}

// ListsAhead is how many lists of spared writes must be saved before a schema change can be.
// Write stages them itself, and Propose drafts the first in place of the change.
func (l *Ledger) ListsAhead(change op.Schema) (int, error) {
	l.settle()
	d, err := l.draftSchema(change)
	return len(spareLists(d.ahead)), cmp.Or(l.failure(), err)
}
