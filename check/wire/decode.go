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
	o := &Op{Header: r.header(), Parents: List(r, r.ID)}
	parentAt := func(place uint64) ID {
		if place >= uint64(len(o.Parents)) {
			r.fail()
			return ID{}
		}
		return o.Parents[place]
	}
	parent := func() ID { return parentAt(r.Uint()) }
	ref := func() Ref { return Ref{parent(), r.Uint()} }
	if o.Seq > 1 && parent() != o.Prev {
		r.fail()
	}
	o.Time = r.Uint()
	o.Uses = List(r, ref)
	o.Kind = r.Byte()
	if o.Kind >= HasTrace {
		o.Kind -= HasTrace
		copy(o.Follows[:], r.Take(16))
	}
	if o.Kind >= AdoptsPrev {
		o.Kind -= AdoptsPrev
		o.Adopts = true
	}
	if o.Kind >= HasReceipt {
		o.Kind -= HasReceipt
		copy(o.Request[:], r.Take(8))
		o.Outcome = r.Uint()
	}
	switch o.Kind {
	case Rows:
		o.Changes = r.changes()
	case Grants:
		isLong := bytes.HasPrefix(r.Rest, []byte{0})
		if isLong {
			r.Byte()
		}
		hasHeirs := isLong && bytes.HasPrefix(r.Rest, []byte{0})
		if hasHeirs {
			r.Byte()
		}
		o.Grants = List(r, func() Grant {
			g := Grant{Key: r.ID(), Role: r.Text(), Scope: r.Text()}
			if isLong && r.Uint() > 0 {
				g.Base = ref()
			}
			if hasHeirs {
				g.As = r.ID()
			}
			return g
		})
	case Revocation:
		o.Revokes = List(r, ref)
		o.Cut = List(r, parent)
		o.Marks = List(r, r.mark)
		o.Aliases = List(r, func() [16]byte { return [16]byte(r.Take(16)) })
	case Withdrawal:
		o.Withdraws = parent()
	case Schema:
		if bytes.HasPrefix(r.Rest, []byte{0}) {
			r.Byte()
			o.Changes = r.changes()
		}
		o.Text = r.Text()
		o.Marks = List(r, r.mark)
		o.Spares = List(r, r.ID)
	case Genesis:
		o.Rules = r.Uint()
		copy(o.Nonce[:], r.Take(16))
		o.Founders = List(r, r.ID)
		o.Threshold = r.Uint()
		o.Text = r.Text()
	case Proof:
		o.Suspends = ref()
	}
	if o.Kind == Proof {
		o.Evidence = List(r, func() SignedHeader { return SignedHeader{r.header(), r.ID(), r.signature()} })
	} else {
		o.Signature = r.signature()
		o.CoSignatures = List(r, func() CoSignature { return CoSignature{r.ID(), r.signature()} })
	}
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

// Take takes n bytes.
func (r *Reader) Take(n uint64) []byte {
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

func (r *Reader) Int() int64 {
	n := r.Uint()
	return int64(n>>1) ^ -int64(n&1)
}

func (r *Reader) Byte() byte          { return r.Take(1)[0] }
func (r *Reader) U64() uint64         { return binary.LittleEndian.Uint64(r.Take(8)) }
func (r *Reader) ID() ID              { return ID(r.Take(32)) }
func (r *Reader) Bytes() []byte       { return r.Take(r.Uint()) }
func (r *Reader) Text() string        { return string(r.Bytes()) }
func (r *Reader) signature() [64]byte { return [64]byte(r.Take(64)) }

// List reads a count, and then that many items.
func List[T any](r *Reader, item func() T) (items []T) {
	for n := r.Uint(); n > 0 && !r.Failed; n-- {
		items = append(items, item())
	}
	return items
}

func (r *Reader) header() Header {
	return Header{Version: r.Byte(), DB: r.ID(), Partition: r.Text(), Author: r.ID(), Seq: r.Uint(), Prev: r.ID(), Depth: r.Uint(), Catalog: r.ID()}
}

func (r *Reader) mark() Mark {
	return Mark{Partition: r.Text(), Author: r.ID(), Seq: r.Uint(), ID: r.ID()}
}

func (r *Reader) dots() []Dot {
	return List(r, func() Dot { return Dot{[8]byte(r.Take(8)), binary.BigEndian.Uint32(r.Take(4))} })
}

// term takes the operations that the body's causes have spelt so far.
func (r *Reader) term(spelt *[]ID) Term {
	number := r.Uint()
	if number/2 == uint64(len(*spelt)) {
		*spelt = append(*spelt, r.ID())
	}
	if number/2 >= uint64(len(*spelt)) {
		r.fail()
		return Term{}
	}
	return Term{(*spelt)[number/2], number%2 == 1}
}

func (r *Reader) changes() []Change {
	var spelt []ID
	return List(r, func() Change { return r.change(&spelt) })
}

func (r *Reader) change(spelt *[]ID) Change {
	header := r.Uint()
	c := Change{Table: header / 8, Verb: header % 4, Lift: r.Uint()}
	if c.Lift >= anchoredBit {
		c.Lift -= anchoredBit
		c.Anchors = List(r, r.anchor)
	}
	if header&extraBit != 0 {
		r.flagged(&c)
		if c.Entry != First {
			c.Ends = r.dots()
		}
		if c.Entry == Again && len(c.Ends) > 0 {
			c.Cause = List(r, func() []Term { return List(r, func() Term { return r.term(spelt) }) })
		}
		c.References = List(r, r.dots)
	}
	c.Key = List(r, r.value)
	c.Sets = List(r, r.set)
	return c
}

func (r *Reader) anchor() Anchor {
	time := r.Uint()
	if time >= anchoredBit {
		return Anchor{Time: time - anchoredBit, Author: [8]byte(r.Take(8))}
	}
	return Anchor{Time: time, Op: r.ID(), Excess: r.Uint()}
}

// flagged reads a change's flags, and the optional fields that they announce.
func (r *Reader) flagged(c *Change) {
	flags := byte(r.Uint())
	c.Entry = flags % sourceBit
	if flags&sourceBit != 0 {
		c.Source = [8]byte(r.Take(8))
	}
	if flags&livesBit != 0 {
		header := r.Uint()
		if header%2 == 1 {
			place := r.Uint()
			c.Place = &place
		}
		for i := uint64(0); i < header/2 && !r.Failed; i++ {
			c.Lives = append(c.Lives, Life(r.Take(8)))
		}
	}
	if flags&savedBit != 0 {
		c.Saved = List(r, r.set)
	}
	if flags&settlesBit != 0 {
		c.Settles = [8]byte(r.Take(8))
	}
	if flags&tieBit != 0 {
		header := r.Uint()
		c.Tie = &Tie{Binds: header%2 == 1}
		for i := uint64(0); i < header/2 && !r.Failed; i++ {
			c.Tie.Columns = append(c.Tie.Columns, r.Uint())
		}
		c.Tie.Yielding = List(r, func() Life { return Life(r.Take(8)) })
	}
	if flags&partingsBit != 0 {
		c.Partings = List(r, func() [16]byte { return [16]byte(r.Take(16)) })
	}
}

func (r *Reader) set() Set {
	header := r.Uint()
	return Set{header / 2, header%2 == 1, r.value()}
}

func (r *Reader) value() Value {
	switch header := r.Uint(); {
	case header == 1:
		return r.Int()
	case header == 2:
		return math.Float64frombits(r.U64())
	case header == 5:
		return r.ID().String()
	case header%8 == 3:
		return string(r.Take(header / 8))
	case header%8 == 4:
		return r.Take(header / 8)
	}
	return nil
}

// A file that begins with statedMagic has a frame for its writer's statement before its operations, which are in compact form.
const exportMagic, statedMagic = "tidewatch ops 7\n", "tidewatch ops 8\n"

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
	magic := string(r.Take(16))
	if magic != exportMagic && magic != statedMagic {
		return nil, errors.New("not an export file")
	}
	db := r.ID()
	compact := compactReader{db: db}
	for isStatement := magic == statedMagic; ; isStatement = false {
		header := r.U64()
		payload := r.Take(header & math.MaxUint32)
		if r.Failed || crc32.Checksum(payload, castagnoli) != uint32(header>>32) {
			return nil, fmt.Errorf("the export is damaged after %d operations", len(ops))
		}
		if isStatement {
			if !isSignedStatement(db, payload) {
				return nil, errors.New("the export's statement is not well signed")
			}
			continue
		}
		if len(payload) > 0 && payload[0] == 0 && len(r.Rest) == 0 {
			return ops, checkNotes(payload[1:])
		}
		if magic == statedMagic {
			run := &Reader{Rest: payload}
			if run.Byte() != 1 || len(run.Rest) == 0 {
				return nil, errCompact
			}
			for len(run.Rest) > 0 {
				op, err := compact.next(run)
				if err != nil {
					return nil, err
				}
				ops = append(ops, op)
			}
			continue
		}
		op, err := Decode(payload)
		if err != nil {
			return nil, err
		}
		ops = append(ops, op)
	}
}

// isSignedStatement reports whether a frame has a key, its signature of a statement, and that statement.
func isSignedStatement(db ID, payload []byte) bool {
	r := &Reader{Rest: payload}
	key, signature := r.ID(), r.signature()
	return !r.Failed && good(key, Hash("statement", db[:], r.Rest), signature)
}

// checkNotes demands that the notes of an export's end mark are well formed. What they say is of no use here.
func checkNotes(notes []byte) error {
	for r := (&Reader{Rest: notes}); len(r.Rest) > 0; {
		kind, content := r.Byte(), r.Bytes()
		isName, isHashOrKey := kind == 1 || kind == 2 || kind == 5, (kind == 3 || kind == 4 || kind == 6) && len(content) == 32
		if r.Failed || !isName && !isHashOrKey {
			return fmt.Errorf("the export's end mark has a malformed note of kind %d", kind)
		}
	}
	return nil
}
