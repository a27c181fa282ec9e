package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
)

// Decode reads an operation. It holds the bytes to one encoding, but does not
// apply the protocol's limits and orderings.
func Decode(data []byte) (*Op, error) {
	r := &Reader{Rest: data}
	o := &Op{Version: r.Byte(), DB: r.ID(), Author: r.ID(), Seq: r.Uint()}
	o.Parents = list(r, r.ID)
	parent := func() ID {
		if i := r.Uint(); i < uint64(len(o.Parents)) {
			return o.Parents[i]
		}
		r.fail()
		return ID{}
	}
	ref := func() Ref { return Ref{parent(), r.Uint()} }
	if o.Seq > 1 {
		o.Prev = parent()
	}
	o.Time = r.Uint()
	o.Uses = list(r, ref)
	o.Kind = r.Byte()
	switch o.Kind {
	case Rows:
		o.Changes = list(r, r.change)
	case Grants:
		o.Grants = list(r, func() Grant { return Grant{r.ID(), r.text(), r.text()} })
	case Revocation:
		o.Revokes = list(r, ref)
		o.Cut = list(r, parent)
	case Withdrawal:
		o.Withdraws = parent()
	case Schema:
		o.Text = r.text()
	case Genesis:
		copy(o.Nonce[:], r.take(16))
		o.Founders = list(r, r.ID)
		o.Threshold = r.Uint()
		o.Text = r.text()
	}
	o.Signature = r.signature()
	o.CoSignatures = list(r, func() CoSignature { return CoSignature{r.ID(), r.signature()} })
	if r.Failed || !bytes.Equal(o.Bytes(), data) {
		return nil, fmt.Errorf("malformed operation %.200x", data)
	}
	return o, nil
}

// A Reader takes primitives off Rest. After a failure it gives zeros.
type Reader struct {
	Rest   []byte
	Failed bool
}

func (r *Reader) fail() { r.Rest, r.Failed = nil, true }

func (r *Reader) take(n uint64) []byte {
	if n > uint64(len(r.Rest)) {
		r.fail()
		return make([]byte, min(n, 64))
	}
	taken := r.Rest[:n]
	r.Rest = r.Rest[n:]
	return taken
}

func (r *Reader) Uint() uint64 {
	n, size := binary.Uvarint(r.Rest)
	if size <= 0 {
		r.fail()
		return 0
	}
	r.Rest = r.Rest[size:]
	return n
}

func (r *Reader) Byte() byte          { return r.take(1)[0] }
func (r *Reader) U64() uint64         { return binary.LittleEndian.Uint64(r.take(8)) }
func (r *Reader) ID() ID              { return ID(r.take(32)) }
func (r *Reader) Bytes() []byte       { return r.take(r.Uint()) }
func (r *Reader) text() string        { return string(r.Bytes()) }
func (r *Reader) signature() [64]byte { return [64]byte(r.take(64)) }

func list[T any](r *Reader, item func() T) (items []T) {
	for n := r.Uint(); n > 0 && !r.Failed; n-- {
		items = append(items, item())
	}
	return items
}

func (r *Reader) change() Change {
	header := r.Uint()
	return Change{header / 4, header % 4, r.Uint(), list(r, r.value), list(r, r.set)}
}

func (r *Reader) set() Set {
	header := r.Uint()
	return Set{header / 2, header%2 == 1, r.value()}
}

func (r *Reader) value() Value {
	switch header := r.Uint(); {
	case header == 1:
		n := r.Uint()
		return int64(n>>1) ^ -int64(n&1)
	case header == 2:
		return math.Float64frombits(r.U64())
	case header == 5:
		return r.ID().String()
	case header%8 == 3:
		return string(r.take(header / 8))
	case header%8 == 4:
		return r.take(header / 8)
	}
	return nil
}

const exportMagic = "tidewatch ops 1\n"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Export makes an export file of encoded operations.
func Export(db ID, ops ...[]byte) []byte {
	file := Buffer(exportMagic).ID(db)
	for _, op := range append(ops[:len(ops):len(ops)], []byte{0}) {
		file = binary.LittleEndian.AppendUint32(file, uint32(len(op)))
		file = binary.LittleEndian.AppendUint32(file, crc32.Checksum(op, castagnoli))
		file = append(file, op...)
	}
	return file
}

// Import reads an export file.
func Import(file []byte) (ops []*Op, err error) {
	r := &Reader{Rest: file}
	if string(r.take(16)) != exportMagic {
		return nil, errors.New("not an export file")
	}
	r.ID()
	for {
		header := r.U64()
		payload := r.take(header & math.MaxUint32)
		if r.Failed || crc32.Checksum(payload, castagnoli) != uint32(header>>32) {
			return nil, fmt.Errorf("the export is damaged after %d operations", len(ops))
		}
		if len(payload) == 1 && len(r.Rest) == 0 {
			return ops, nil
		}
		op, err := Decode(payload)
		if err != nil {
			return nil, err
		}
		ops = append(ops, op)
	}
}
