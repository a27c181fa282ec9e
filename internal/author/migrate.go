package author

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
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
func (a *Author) draftSchema(change op.Schema) (schemaDraft, error) {
	d := schemaDraft{Schema: change}
	v, err := schema.Compile(a.desk.Catalog(), op.ID{}, math.MaxUint32, change.Text)
	if err == nil {
		err = v.CheckShare()
	}
	switch {
	case err != nil:
		return d, err
	case v.Raise > limit.Rules || a.desk.NeedsUpgrade():
		return d, ledger.ErrUpgradeNeeded
	case change.Marks != nil || !mayBar(v) && !v.RaisesAllowance():
		return d, nil
	case !mayBar(v) && !a.desk.FollowsAllOf(schema.EveryScope):
		return d, fmt.Errorf("%w: this device does not follow every group, so the raise would miss the grants in the others; use one that does, and has synced them all since it last left one out. A whole export from a follower counts for a new group", schema.ErrForbidden)
	case !a.desk.FollowsAllOf(schema.EveryScope):
		return d, fmt.Errorf("%w: this device does not follow every group, or has only a part of the database, so the change would cancel settled work in the others; use one that does, and has synced them all since it last left one out. A whole export from a follower counts for a new group", schema.ErrForbidden)
	}
	var room markRoom
	var spared, raised bitmap.Set
	if mayBar(v) {
		if err := a.desk.CheckEarlierMarks(a.waivedVersions); err != nil {
			return d, err
		}
		if err := a.markHeads(&d, &room); err != nil {
			return d, err
		}
		spared = a.desk.Endangered(v)
	}
	if v.RaisesAllowance() {
		raised = a.desk.AwaitingRaise(v)
	}
	a.list(&d, spared.Union(raised.Minus(a.desk.Now().Cancelled)), &room)
	// A cancelled grant may come back. But a revoked thief may have made millions, so these get only the room that is left.
	needed := len(d.ahead)
	a.list(&d, raised.Intersect(a.desk.Now().Cancelled), &room)
	d.ahead = d.ahead[:needed]
	return d, nil
}

func mayBar(v *schema.Version) bool { return v.IsBarrier() || v.Raise != 0 }

// WaiveMarks lets the device change a policy though it lacks operations that are marked by the changes which it
// holds now. They may be lost for good. Nobody has said that of the marks of a change which comes later.
func (a *Author) WaiveMarks() { a.waivedVersions = a.desk.Versions() }

// markHeads has a draft mark the heads of every group.
func (a *Author) markHeads(d *schemaDraft, room *markRoom) error {
	for _, p := range a.desk.Heads() {
		group := a.desk.PartitionAt(p)
		if group == schema.Root {
			continue
		}
		if !room.take(group, 1) {
			return fmt.Errorf("%w: the groups have more heads than a schema change can mark; try again when fewer devices are writing", op.ErrTooLarge)
		}
		d.Marks = append(d.Marks, a.desk.Mark(p))
	}
	return nil
}

// list has a draft spare some operations by their ids.
func (a *Author) list(d *schemaDraft, spared bitmap.Set, room *markRoom) {
	d.Spares = slices.Clip(d.Spares)
	for p := range spared.All() {
		if len(d.Spares) < limit.Spares && room.takeID() {
			d.Spares = append(d.Spares, a.log.ID(p))
		} else {
			d.ahead = append(d.ahead, a.log.ID(p))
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
func (a *Author) ListsAhead(change op.Schema) (int, error) {
	a.desk.Settle()
	d, err := a.draftSchema(change)
	return len(spareLists(d.ahead)), cmp.Or(a.desk.Err(), err)
}
