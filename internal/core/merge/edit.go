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

// Known is what a writer knows of a row, from every write that it holds, cancelled
// or not. The zero Known is that of a row that nobody has mentioned.
type Known struct {
	Written bool
	// Latest is the greatest time of any write.
	Latest int64
	// Generation is the greatest that any write carries. A new reference names it.
	Generation uint32
	// Removed is why the row does not show, if that is known.
	Removed Blame

	// referenced is 1 more than the greatest generation that a reference has named, if
	// that exceeds Generation or the row is not Written. Otherwise it may be 0.
	referenced uint64
}

// Known summarises the row for a writer.
func (r *Row) Known() Known {
	return Known{Written: r.Written(), Latest: r.latest, Generation: r.held, Removed: r.Removed, referenced: r.referenced}
}

// covers reports whether the next generation will exceed named.
func (k Known) covers(named uint32) bool {
	return k.Written && named <= k.Generation || uint64(named) < k.referenced
}

// next is a generation that ends every reference that the writer has seen.
func (k Known) next() uint32 {
	return uint32(min(max(uint64(k.Generation)+1, k.referenced), math.MaxUint32))
}

// Stamp gives an edit its lift and its generation, so that it follows all that is
// known of its row. It makes an insert recount the counters of a row that was written
// before. It reports whether the insert uses a key again, and so needs a cause.
func (k Known) Stamp(e *Edit, timeMs int64) (needsCause bool) {
	e.Lift = max(timeMs, k.Latest) - timeMs
	switch {
	case e.Verb == op.Delete, e.Verb == op.Insert && e.Prior == Replaced:
		e.Generation = k.next()
	case e.Verb == op.Insert && e.Prior == Absent && (k.Written || k.referenced != 0):
		e.Generation = k.next()
		for i := range e.Sets {
			e.Sets[i].Add = e.Sets[i].Add && !k.Written
		}
		return true
	}
	return false
}

// After is what is known once a stamped change has been made.
func (k Known) After(c *op.Change, timeMs int64) Known {
	return Known{Written: true, Latest: timeMs + c.Lift, Generation: max(k.Generation, c.Generation), referenced: k.referenced}
}
