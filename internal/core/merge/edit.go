package merge

import "tidewatch.example/tidewatch/internal/core/op"

// An Edit is the net effect of a local transaction on one row, before it has been
// given a time, an entry and references. Rows that a cascade removed, and columns that ON
// DELETE SET NULL cleared, have no Edit: the fold does those by itself.
// A key that is vacated and used again may have two: a delete and an insert.
type Edit struct {
	op.Change
	// Prior says, for an insert, what became of the row that had its key.
	Prior Prior
	// RemovedEarlier says, for an insert, that the transaction removed the row before one of its schema changes.
	RemovedEarlier bool
	// EndsReferences says, for an insert, that a cascade removed the row which had its key, and that no child
	// has stayed behind to point at the new one. So the new row inherits none, under any kind of foreign key.
	EndsReferences bool
	// Unchanged lists the counters that an update gave the values that they had, and so leaves out.
	Unchanged []int
}

// A Prior says what a transaction did to a row before it inserted one with the same key.
type Prior uint8

const (
	// Absent means that no such row showed when the transaction began, or that an earlier edit deletes it.
	Absent Prior = iota
	// Replaced means that one showed and was deleted, by REPLACE, DELETE or a cascade.
	// Its ON DELETE actions have taken effect.
	Replaced
	// Displaced means that one showed, and left only because an UPDATE changed its key.
	// References to the key go on holding.
	Displaced
)
