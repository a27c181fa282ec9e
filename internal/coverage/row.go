package coverage

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// Unnamed stands for operations that are known to be missing, and whose ids are not known. No operation has this id.
var Unnamed = op.ID{}

// A kind says how a replica knows of a missing operation. Each is one bit, so that kinds can be joined into a set.
// The values are saved.
type kind uint8

const (
	// cut is what the log had before it was damaged.
	cut kind = 1 << iota
	// dropped is what the log had before its group was dropped.
	dropped
	// doubted is what a source has said that it lacks, or has named and not brought, where the partition is otherwise whole.
	doubted
	// accepted is what the replica had or wrote, and no longer waits for, since its owner has said so.
	accepted
	// named is the heads that a source has stated. They are firm while the source is a superior.
	named
	// proved is the device's own writes, of which a member has shown the signatures. They are firm until the member is revoked.
	proved
	// hearsay is what sources have said that they lack, and what they named before their latest statement.
	hearsay
	// relayed is what a whole source is behind on. It is passed on no further, so no ring of replicas can keep it alive.
	relayed

	had     = cut | dropped
	told    = named | proved | hearsay
	awaited = had | told
	lacked  = awaited | accepted // These keep a partition from being whole.
	doubts  = doubted | relayed
	anyKind = lacked | doubts
)

// An origin is how the replica knows of some missing operations.
type origin struct {
	kind   kind
	isOwn  bool   // The operations began on this device.
	source op.Key // It is zero for what the folder knows by itself.
}

// unfinished is the origin of an Unnamed that stands for the rest of a download, and not for anyone's loss.
var unfinished = origin{kind: named}

// A claim is the entries of one origin. The log lacked the first id at the last Refresh, and may have the others.
// A row keeps no claim that has no id.
type claim struct {
	origin
	ids []op.ID
}

// A fill says whether a partition's first download has been finished. The values are saved.
type fill uint8

const (
	unfilled fill = iota
	_             // Version 1 has a second value for unfilled.
	filled
	stalled // Version 2 has this for unfilled with isStalled.
	// lapsed is unfilled, since the device has left the partition out after it was filled.
	lapsed
)

// A row is what the floor knows of one partition.
type row struct {
	fill  fill
	isOld bool
	// isSkipped is set if the replica began to answer while it followed this partition, and the row has been old ever since.
	isSkipped bool
	// isStalled is set if the row is not filled, though the replica has been level with a follower, who was not whole.
	isStalled bool
	claims    []claim
	// levelWith has the followers with which this run has been level since the row was last whole or became old. It is not saved.
	levelWith map[op.Key]bool
}

func (r *row) wasFilled() bool { return r.fill == filled || r.fill == lapsed }

func (r *row) clone() *row {
	c := &row{fill: r.fill, isOld: r.isOld}
	for _, original := range r.claims {
		c.claims = append(c.claims, claim{original.origin, slices.Clone(original.ids)})
	}
	return c
}

// misses reports whether the row has an entry of one of some kinds.
func (r *row) misses(kinds kind) bool {
	return slices.ContainsFunc(r.claims, func(c claim) bool { return c.kind&kinds != 0 })
}

// names reports whether an id is an entry of one of some kinds.
func (r *row) names(kinds kind, id op.ID) bool {
	return slices.ContainsFunc(r.claims, func(c claim) bool { return c.kind&kinds != 0 && slices.Contains(c.ids, id) })
}

// entriesOf is the entries of one origin. The caller must not modify them.
func (r *row) entriesOf(o origin) []op.ID {
	if at := slices.IndexFunc(r.claims, func(c claim) bool { return c.origin == o }); at >= 0 {
		return r.claims[at].ids
	}
	return nil
}

func (r *row) isUnfinished() bool {
	return slices.ContainsFunc(r.claims, func(c claim) bool { return c.origin == unfinished })
}

func (r *row) isWhole() bool { return r.fill == filled && !r.isOld && !r.misses(lacked) }

// add makes entries of some ids, and reports whether any is new.
func (r *row) add(o origin, ids ...op.ID) (changed bool) {
	if len(ids) == 0 {
		return false
	}
	at := slices.IndexFunc(r.claims, func(c claim) bool { return c.origin == o })
	if at < 0 {
		at, r.claims = len(r.claims), append(r.claims, claim{origin: o})
	}
	before := r.claims[at].ids
	r.claims[at].ids = sorted(slices.Concat(before, ids))
	return len(r.claims[at].ids) > len(before)
}

// take removes the claims that meet a condition, and returns them.
func (r *row) take(meets func(origin) bool) (taken []claim) {
	r.claims = slices.DeleteFunc(r.claims, func(c claim) bool {
		if meets(c.origin) {
			taken = append(taken, c)
		}
		return meets(c.origin)
	})
	return taken
}

// remove takes an id out of the claims of some kinds, and returns the origins that had it.
func (r *row) remove(kinds kind, id op.ID) (origins []origin) {
	for i := range r.claims {
		c := &r.claims[i]
		if at := slices.Index(c.ids, id); at >= 0 && c.kind&kinds != 0 {
			c.ids, origins = slices.Delete(c.ids, at, at+1), append(origins, c.origin)
		}
	}
	r.dropEmptyClaims()
	return origins
}

// removeIf takes the ids that meet a condition out of one origin's claim, and reports whether there were any.
func (r *row) removeIf(o origin, meets func(op.ID) bool) (changed bool) {
	for i := range r.claims {
		if c := &r.claims[i]; c.origin == o {
			before := len(c.ids)
			c.ids = slices.DeleteFunc(c.ids, meets)
			changed = len(c.ids) < before
		}
	}
	r.dropEmptyClaims()
	return changed
}

func (r *row) dropEmptyClaims() {
	r.claims = slices.DeleteFunc(r.claims, func(c claim) bool { return len(c.ids) == 0 })
}

func ofKind(kinds kind) func(origin) bool { return func(o origin) bool { return o.kind&kinds != 0 } }

// sorted sorts some ids in place, and leaves out repeats.
func sorted(ids []op.ID) []op.ID {
	slices.SortFunc(ids, op.ID.Compare)
	return slices.Compact(ids)
}
