package merge

import (
	"math"

	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the rules of foreign keys, which docs/protocol.md specifies. A child
// row names a generation of its parent. Deleting the parent, or using its key again,
// starts a new generation, and so ends the references that name an older one.

// A Floor is the least generation that a reference must name in order to hold.
type Floor uint64

// Never is the Floor of a row that does not show.
const Never Floor = math.MaxUint32 + 1

// Admits reports whether a reference that names that generation holds.
func (f Floor) Admits(named uint32) bool { return Floor(named) >= f }

// Floors has a row's Floor for each kind of foreign key.
type Floors struct {
	// Cascading is for ON DELETE CASCADE and SET NULL, which a REPLACE sets off.
	Cascading Floor
	// Plain is for every other foreign key, whose children outlast a REPLACE.
	Plain Floor
}

// For chooses between the two.
func (f Floors) For(plain bool) Floor {
	if plain {
		return f.Plain
	}
	return f.Cascading
}

// Floors is what the references to the row must name.
func (r *Row) Floors() Floors {
	if !r.Shown {
		return Floors{Never, Never}
	}
	return r.PresumedFloors()
}

// PresumedFloors is what Floors would be if the row's own references all held.
//
// Rows in a cycle hold each other up, so none would ever be the first to show. The
// fold therefore first shows every row whose references hold by this presumption,
// and then takes away those whose references do not truly hold.
func (r *Row) PresumedFloors() Floors {
	if !r.Exists() {
		return Floors{Never, Never}
	}
	return Floors{Floor(r.Named(Generation)), Floor(r.Named(PlainGeneration))}
}

// Named is the generation in a slot, which is 0 until a live write gives it one.
func (r *Row) Named(slot int) uint32 {
	if slot >= len(r.slots) {
		return 0
	}
	return uint32(r.slots[slot].value.Int())
}

// Nulled reports whether the foreign key in that slot reads NULL, because it is
// ON DELETE SET NULL and does not hold.
func (r *Row) Nulled(slot int) bool { return slot < len(r.slots) && r.slots[slot].nulled }

// SetNulled changes what Nulled reports.
func (r *Row) SetNulled(slot int, nulled bool) {
	if nulled != r.Nulled(slot) {
		r.slot(slot).nulled = nulled
	}
}

// NoteReference records that a child names that generation of the row, so that the
// next generation will be greater. It reports whether that changed the row, which it
// does only if the child's author lied.
func (r *Row) NoteReference(named uint32) bool {
	if r.Known().covers(named) {
		return false
	}
	r.referenced = uint64(named) + 1
	return true
}

// A Conflict is a row that exists, and does not show as it was written.
type Conflict struct {
	Key    []op.Value
	Values []op.Value // by column, as they were written
	// Hidden says that the row does not show at all. Otherwise a foreign key reads NULL.
	Hidden bool
	Broken [][16]byte // the ids of the foreign keys that do not hold
	Lost   [][16]byte // the ids of the UNIQUE constraints whose value is not the row's
}
