package merge

import (
	"math"

	"tidewatch.example/tidewatch/internal/core/op"
)

// An Edit is the net effect of a local transaction on one row, before it has been
// given a time and generations. Rows that a cascade removed, and columns that ON
// DELETE SET NULL cleared, have no Edit: the fold does those by itself.
type Edit struct {
	op.Change
	// Prior says, for an insert, what became of the row that had its key.
	Prior Prior
	// RemovedEarlier says, for an insert, that the transaction removed the row before one of its schema changes.
	RemovedEarlier bool
	// Unchanged lists the counters that an update gave the values that they had, and so leaves out.
	Unchanged []int
}

// A Prior says what a transaction did to a row before it inserted one with the same key.
type Prior uint8

const (
	// Absent means that no such row showed when the transaction began.
	Absent Prior = iota
	// Replaced means that one showed and was deleted, by REPLACE, DELETE or a cascade.
	// Its ON DELETE actions have taken effect.
	Replaced
	// Displaced means that one showed, and left only because an UPDATE changed its key.
	// References to the key go on holding.
	Displaced
)

// Known is what a writer needs to know of a row in order to stamp a change. The zero
// Known is that of a row that nobody has mentioned.
type Known struct {
	// Generation is the greatest that any write carries, cancelled or not. A new reference
	// names it, and so goes on holding if that write is revived.
	Generation uint32

	// referenced is 1 more than the greatest generation that a reference has named, if
	// that exceeds Generation. Otherwise it may be 0.
	referenced uint64
}

// Known summarises the row for a writer.
func (r *Row) Known() Known {
	return Known{Generation: r.held, referenced: r.referenced}
}

// covers reports whether the next generation will exceed named.
func (k Known) covers(named uint32) bool {
	return named <= k.Generation || uint64(named) < k.referenced
}

// next is a generation that ends every reference that the writer has seen.
func (k Known) next() uint32 {
	return uint32(min(max(uint64(k.Generation)+1, k.referenced), math.MaxUint32))
}

// Stamp gives an edit its generation, so that it follows all that is
// known of its row. An insert must already have its cause, if it needs one.
func (k Known) Stamp(e *Edit) {
	if e.Verb == op.Delete || e.Prior == Replaced || len(e.Cause) > 0 {
		e.Generation = k.next()
	}
}

// After is what is known once a stamped change has been made.
func (k Known) After(c *op.Change) Known {
	return Known{Generation: max(k.Generation, c.Generation), referenced: k.referenced}
}
