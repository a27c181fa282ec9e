package op

import (
	"crypto/sha256"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Trace stands for an operation in another partition, which cannot be a parent. It is a hash
// of the id, so that it tells nothing to a reader who lacks that operation. Zero means none.
type Trace [16]byte

// Trace is the trace of the operation with this id.
func (id ID) Trace() Trace {
	sum := sha256.Sum256(append([]byte("tidewatch trace\x00"), id[:]...))
	return Trace(sum[:len(Trace{})])
}

// A Lineage is what an operation says of its author's earlier work, besides its prev. See Draft.
type Lineage struct {
	Follows Trace
	Adopts  bool
}

// These are added to an operation's kind.
const (
	hasTrace   = 0x80 // a trace comes next
	adoptsPrev = 0x40 // see Draft.Adopts
	hasReceipt = 0x20 // a receipt comes next, after any trace
)

// extras is what may come with an operation's kind.
type extras struct {
	lineage Lineage
	receipt Receipt
}

func (d *Draft) appendKind(b []byte) []byte {
	kind := byte(d.Body.Kind())
	if d.Adopts {
		kind |= adoptsPrev
	}
	var after []byte
	if d.Follows != (Trace{}) {
		kind, after = kind|hasTrace, append(after, d.Follows[:]...)
	}
	if d.Receipt != (Receipt{}) {
		kind, after = kind|hasReceipt, d.Receipt.appendTo(after)
	}
	return append(append(b, kind), after...)
}

// kind reads an operation's kind, and what comes with it.
func (d *decoder) kind() (kind Kind, e extras) {
	b := d.Byte()
	kind = Kind(b &^ (hasTrace | adoptsPrev | hasReceipt))
	e.lineage.Adopts = b&adoptsPrev != 0
	if b&hasTrace != 0 {
		d.Fill(e.lineage.Follows[:])
		if e.lineage.Follows == (Trace{}) || kind == KindGenesis || kind == KindProof {
			d.Failf("a trace is not zero, and neither the genesis nor a proof has one")
		}
	}
	if b&hasReceipt != 0 {
		e.receipt = d.receipt(kind)
	}
	return kind, e
}

// ReadOpening is the Time and the Lineage in the Rest of an operation that is known to be well formed.
func ReadOpening(seq uint32, rest []byte) (time int64, lineage Lineage, err error) {
	d := decoder{Reader: codec.NewReader(rest), parents: limit.Parents}
	time, _, e := d.opening(seq)
	return time, e.lineage, d.Err()
}

// opening reads a Rest up to its body, and passes over what names parents.
func (d *decoder) opening(seq uint32) (time int64, kind Kind, e extras) {
	if seq > 1 {
		d.parent()
	}
	time = int64(d.AtMost(limit.Time, "time"))
	for range 2 * d.Count(limit.Uses, 2, "the number of grants named") {
		d.Uvarint()
	}
	kind, e = d.kind()
	return time, kind, e
}
