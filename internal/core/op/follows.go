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

// hasTrace is added to an operation's kind if a trace comes next.
const hasTrace = 0x80

func (d *Draft) appendKind(b []byte) []byte {
	kind := byte(d.Body.Kind())
	if d.Follows == (Trace{}) {
		return append(b, kind)
	}
	return append(append(b, kind|hasTrace), d.Follows[:]...)
}

// kind reads an operation's kind, and the trace that may come with it.
func (d *decoder) kind() (kind Kind, follows Trace) {
	b := d.Byte()
	kind = Kind(b &^ hasTrace)
	if b&hasTrace == 0 {
		return kind, follows
	}
	d.Fill(follows[:])
	if follows == (Trace{}) || kind == KindGenesis || kind == KindProof {
		d.Failf("a trace is not zero, and neither the genesis nor a proof has one")
	}
	return kind, follows
}

// ReadOpening is the Time and the Follows in the Rest of an operation that is known to be well formed.
func ReadOpening(seq uint32, rest []byte) (time int64, follows Trace, err error) {
	d := decoder{Reader: codec.NewReader(rest), parents: limit.Parents}
	time, _, follows = d.opening(seq)
	return time, follows, d.Err()
}

// opening reads a Rest up to its body, and passes over what names parents.
func (d *decoder) opening(seq uint32) (time int64, kind Kind, follows Trace) {
	if seq > 1 {
		d.parent()
	}
	time = int64(d.AtMost(limit.Time, "time"))
	for range 2 * d.Count(limit.Uses, 2, "the number of grants named") {
		d.Uvarint()
	}
	kind, follows = d.kind()
	return time, kind, follows
}
