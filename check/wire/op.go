// Package wire is the checker's own reading of docs/protocol/README.md: operations,
// their signatures, and the export file. The encoder checks nothing, so that a
// liar can use it. The decoder is for what replicas have stored, and refuses
// bytes that do not encode back to themselves.
package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"
)

// An ID is an operation's id, a database's id or a public key.
type ID [32]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// ParseID reads 64 lowercase hex digits.
func ParseID(s string) (id ID, ok bool) {
	if len(s) != 64 || strings.ToLower(s) != s {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(s))
	return id, err == nil
}

// Compare orders ids as bytes.
func Compare(a, b ID) int { return bytes.Compare(a[:], b[:]) }

// The kinds of operation.
const (
	Merge = iota
	Rows
	Grants
	Revocation
	Withdrawal
	Schema
	Genesis
	Proof
)

// HasTrace is added to the kind of an operation that has a trace.
const HasTrace = 128

// AdoptsPrev is added to the kind of an operation that adopts its prev.
const AdoptsPrev = 64

// HasReceipt is added to the kind of an operation that has a receipt.
const HasReceipt = 32

// KeyBranches is how many branches a key may have. One more suspends it.
const KeyBranches = 4

// NamedBranches is how many branches of one key a revoker with an allowance may name under rules 2.
const NamedBranches = 4 * KeyBranches

// Version is the first byte of every operation.
const Version = 4

// The verbs of a change.
const (
	Insert = iota
	Update
	Delete
)

// A Ref names a grant: the operation that made it, and its place there.
type Ref struct {
	Op    ID
	Place uint64
}

// ID is the grant's id.
func (g Ref) ID() ID {
	return Hash("grant", g.Op[:], binary.BigEndian.AppendUint32(nil, uint32(g.Place)))
}

// Hash is the SHA-256 of "tidewatch ", a tag, a zero byte and some parts.
func Hash(tag string, parts ...[]byte) ID {
	return sha256.Sum256(append([]byte("tidewatch "+tag+"\x00"), slices.Concat(parts...)...))
}

// A Mark is how an operation in the root names one in a group.
type Mark struct {
	Partition string
	Author    ID
	Seq       uint64
	ID        ID
}

// A Grant gives a key a role in a scope.
type Grant struct {
	Key         ID
	Role, Scope string
	Base        Ref // zero if it has none
	As          ID  // the identity that it hands on, or zero
}

func (g Grant) hasBase() bool { return g.Base != Ref{} }

// A Value is nil, an int64, a float64, a string, a []byte or a Raw.
type Value = any

// Raw is a value that is written as it stands, however wrong.
type Raw string

// A Set writes one column, or adds to it.
type Set struct {
	Column uint64
	Add    bool
	Value  Value
}

// A Change writes one row.
type Change struct {
	Table, Verb, Lift uint64
	Key               []Value
	Sets              []Set
	Anchors           []Anchor

	// These serve keys that are used again, and foreign keys. Cause is a list of alternatives.
	Entry      byte
	Ends       []Dot
	Cause      [][]Term
	Source     [8]byte // zero if there is none
	References [][]Dot

	// These are of rules 2. Place is nil unless a life is named by its place.
	Lives   []Life
	Place   *uint64
	Saved   []Set
	Settles [8]byte // zero if there is none

	// These are of rules 3. Each parting is a life's name and a ground.
	Tie      *Tie
	Partings [][16]byte
}

// A Tie has some lives yield, in some columns, to the lives that its change names.
type Tie struct {
	Columns  []uint64
	Yielding []Life
	Binds    bool
}

// A Life is the name of the change that began a life. Zeros name a key's old life, which has the changes of rules 1.
type Life [8]byte

// ChangeName is the name of the change at a place in an operation.
func ChangeName(op ID, place int) Life {
	hash := Hash("life", op[:], binary.BigEndian.AppendUint32(nil, uint32(place)))
	return Life(hash[:8])
}

// These are the entries of an insert.
const (
	First = iota
	Again
	Replace
)

// These are added to an entry that those fields follow.
const (
	sourceBit = 4 << iota
	livesBit
	savedBit
	settlesBit
	tieBit
	partingsBit
)

// A Dot covers an author's writes up to a depth, or anyone's if its tag is zero. With depth 0, it covers one operation's.
type Dot struct {
	Tag   [8]byte
	Depth uint32
}

// An Anchor gives a change the time Time + Excess, while the write that it names is live.
type Anchor struct {
	Time   uint64
	Op     ID
	Excess uint64
	Author [8]byte // zero unless the anchor is on an author, and then it has no Op and no Excess
}

// IsOnAuthor reports whether the anchor is on an author, and not on one write.
func (a Anchor) IsOnAuthor() bool { return a.Author != [8]byte{} }

// A Term of a cause says that an operation is live, or that it is cancelled.
type Term struct {
	Op        ID
	Cancelled bool
}

// A CoSignature is a further founder's signature.
type CoSignature struct {
	Key       ID
	Signature [64]byte
}

// A Header is the part of an operation that is the same under all rules numbers.
type Header struct {
	Version   byte
	DB        ID
	Partition string // empty for the root
	Author    ID
	Seq       uint64
	Prev      ID
	Depth     uint64
	Catalog   ID
}

// Bytes is the header's encoding.
func (h Header) Bytes() Buffer {
	return Buffer{h.Version}.ID(h.DB).Text(h.Partition).ID(h.Author).Uint(h.Seq).ID(h.Prev).Uint(h.Depth).ID(h.Catalog)
}

// A Name is how peer messages refer to an operation: by the start of its chain's tag, and its seq.
type Name struct {
	Tag [8]byte
	Seq uint64
}

// Name is the operation's name.
func (h Header) Name() Name {
	tag := sha256.Sum256(append(h.Author[:], h.Partition...))
	return Name{Tag: [8]byte(tag[:8]), Seq: h.Seq}
}

// An Op is one operation. Of the bodies, only that of its Kind counts.
type Op struct {
	Header
	Parents []ID
	Time    uint64
	Uses    []Ref
	Kind    byte
	Follows [16]byte // the trace of an operation in another partition, or zeros
	Adopts  bool     // its writer had no record of having written its prev
	Request [8]byte  // the tag in its receipt, or zeros
	Outcome uint64   // the rest of its receipt

	Changes   []Change
	Grants    []Grant
	Revokes   []Ref
	Cut       []ID
	Marks     []Mark     // of a revocation or a schema change
	Aliases   [][16]byte // of a revocation. They mean nothing
	Spares    []ID       // of a schema change
	Withdraws ID
	Text      string // of a schema change or a genesis
	Rules     uint64
	Nonce     [16]byte
	Founders  []ID
	Threshold uint64
	Suspends  Ref

	// The seal is either the signatures or, in a proof, the evidence.
	Signature    [64]byte
	CoSignatures []CoSignature
	Evidence     []SignedHeader
}

// IsBarrier reports whether o is a barrier. Beside those, only a standby grant or a marked operation can change the verdicts of others.
func (o *Op) IsBarrier() bool {
	return o.Kind == Revocation || o.Kind == Withdrawal || o.Kind == Proof || o.Kind == Schema
}

// StatedRules is the rules number that a genesis or a raise states, and 0 for any other operation.
func (o *Op) StatedRules() uint64 {
	digits, isRaise := strings.CutPrefix(o.Text, "RULES ")
	if o.Kind != Schema || !isRaise {
		return o.Rules
	}
	number, _ := strconv.ParseUint(digits, 10, 32)
	return number
}

// Link adds to the parents every operation that o mentions, and sorts the
// lists that must ascend.
func (o *Op) Link() {
	if o.Seq > 1 {
		o.Parents = append(o.Parents, o.Prev)
	}
	if o.Kind == Withdrawal {
		o.Parents = append(o.Parents, o.Withdraws)
	}
	for _, ref := range slices.Concat(o.Uses, o.Revokes) {
		o.Parents = append(o.Parents, ref.Op)
	}
	for _, g := range o.Grants {
		if g.hasBase() {
			o.Parents = append(o.Parents, g.Base.Op)
		}
	}
	o.Parents = append(o.Parents, o.Cut...)
	slices.SortFunc(o.Parents, Compare)
	o.Parents = slices.Compact(o.Parents)
	slices.SortFunc(o.Cut, Compare)
}

// Parts is an operation's encoding, in the pieces that its id is made from.
type Parts struct {
	Header  []byte
	Parents []ID
	// Unsealed is the rest, without its seal.
	Unsealed []byte
}

// Content is the hash of all but the header.
func (p Parts) Content() ID {
	var ids Buffer
	for _, id := range p.Parents {
		ids = ids.ID(id)
	}
	parents := sha256.Sum256(ids)
	return sha256.Sum256(append(parents[:], p.Unsealed...))
}

// ID is the id of the operation.
func (p Parts) ID() ID { return sha256.Sum256(Buffer(slices.Clip(p.Header)).ID(p.Content())) }

// Sealed is the full form, with the given seal.
func (p Parts) Sealed(seal []byte) []byte {
	return slices.Concat(p.Header, Buffer{}.IDs(p.Parents), p.Unsealed, seal)
}

// Parts encodes all of o but its seal.
func (o *Op) Parts() Parts {
	var b Buffer
	if o.Seq > 1 {
		b = b.Count(o.place(o.Prev))
	}
	b = o.refs(b.Uint(o.Time), o.Uses)
	kind := o.Kind
	if o.Adopts {
		kind += AdoptsPrev
	}
	var after Buffer
	if o.Follows != [16]byte{} {
		kind, after = kind+HasTrace, append(after, o.Follows[:]...)
	}
	if o.Request != [8]byte{} || o.Outcome != 0 {
		kind, after = kind+HasReceipt, append(after, o.Request[:]...).Uint(o.Outcome)
	}
	b = append(append(b, kind), after...)
	return Parts{Header: o.Header.Bytes(), Parents: o.Parents, Unsealed: o.body(b)}
}

// ID is the operation's id.
func (o *Op) ID() ID { return o.Parts().ID() }

// BodySize is the length of the body, as it is charged.
func (o *Op) BodySize() int { return len(o.body(nil)) }

// Prefix is the header and the parents. What follows them in the full form is the rest.
func (o *Op) Prefix() Buffer { return o.Header.Bytes().IDs(o.Parents) }

// Bytes is the full form.
func (o *Op) Bytes() []byte { return o.Parts().Sealed(o.Seal()) }

// Seal encodes the signatures or the evidence.
func (o *Op) Seal() (b Buffer) {
	if o.Kind == Proof {
		b = b.Count(len(o.Evidence))
		for _, h := range o.Evidence {
			b = slices.Concat(b, h.Header.Bytes(), h.Content[:], h.Signature[:])
		}
		return b
	}
	b = append(b, o.Signature[:]...).Count(len(o.CoSignatures))
	for _, co := range o.CoSignatures {
		b = append(b.ID(co.Key), co.Signature[:]...)
	}
	return b
}

func (o *Op) body(b Buffer) Buffer {
	switch o.Kind {
	case Rows:
		b = b.changes(o.Changes)
	case Grants:
		hasHeirs := slices.ContainsFunc(o.Grants, func(g Grant) bool { return g.As != ID{} })
		isLong := hasHeirs || slices.ContainsFunc(o.Grants, Grant.hasBase)
		if hasHeirs {
			b = b.Count(0)
		}
		if isLong {
			b = b.Count(0)
		}
		b = b.Count(len(o.Grants))
		for _, g := range o.Grants {
			b = b.ID(g.Key).Text(g.Role).Text(g.Scope)
			if g.hasBase() {
				b = o.refs(b, []Ref{g.Base})
			} else if isLong {
				b = b.Count(0)
			}
			if hasHeirs {
				b = b.ID(g.As)
			}
		}
	case Revocation:
		b = o.refs(b, o.Revokes).Count(len(o.Cut))
		for _, id := range o.Cut {
			b = b.Count(o.place(id))
		}
		b = b.marks(o.Marks).Count(len(o.Aliases))
		for _, alias := range o.Aliases {
			b = append(b, alias[:]...)
		}
	case Withdrawal:
		b = b.Count(o.place(o.Withdraws))
	case Schema:
		if len(o.Changes) > 0 {
			b = append(b, 0).changes(o.Changes)
		}
		b = b.Text(o.Text).marks(o.Marks).IDs(o.Spares)
	case Genesis:
		b = append(b.Uint(o.Rules), o.Nonce[:]...).IDs(o.Founders).Uint(o.Threshold).Text(o.Text)
	case Proof:
		b = o.ref(b, o.Suspends)
	}
	return b
}

// place is id's place among the parents, or one past them if it has none.
func (o *Op) place(id ID) int {
	if i := slices.Index(o.Parents, id); i >= 0 {
		return i
	}
	return len(o.Parents)
}

func (o *Op) ref(b Buffer, ref Ref) Buffer { return b.Count(o.place(ref.Op)).Uint(ref.Place) }

func (o *Op) refs(b Buffer, refs []Ref) Buffer {
	b = b.Count(len(refs))
	for _, ref := range refs {
		b = o.ref(b, ref)
	}
	return b
}

func (b Buffer) marks(marks []Mark) Buffer {
	b = b.Count(len(marks))
	for _, m := range marks {
		b = b.Text(m.Partition).ID(m.Author).Uint(m.Seq).ID(m.ID)
	}
	return b
}

// A Buffer appends the protocol's primitives.
type Buffer []byte

func (b Buffer) Uint(n uint64) Buffer  { return binary.AppendUvarint(b, n) }
func (b Buffer) Int(n int64) Buffer    { return binary.AppendVarint(b, n) }
func (b Buffer) U32(n uint32) Buffer   { return binary.LittleEndian.AppendUint32(b, n) }
func (b Buffer) Count(n int) Buffer    { return b.Uint(uint64(n)) }
func (b Buffer) U64(n uint64) Buffer   { return binary.LittleEndian.AppendUint64(b, n) }
func (b Buffer) ID(id ID) Buffer       { return append(b, id[:]...) }
func (b Buffer) Bytes(p []byte) Buffer { return append(b.Count(len(p)), p...) }
func (b Buffer) Text(s string) Buffer  { return append(b.Count(len(s)), s...) }

func (b Buffer) IDs(ids []ID) Buffer {
	b = b.Count(len(ids))
	for _, id := range ids {
		b = b.ID(id)
	}
	return b
}

func (b Buffer) Value(v Value) Buffer {
	switch v := v.(type) {
	case int64:
		return append(b, 1).Int(v)
	case float64:
		return append(b, 2).U64(math.Float64bits(v))
	case string:
		if id, ok := ParseID(v); ok {
			return append(b, 5).ID(id)
		}
		return append(b.Count(8*len(v)+3), v...)
	case []byte:
		return append(b.Count(8*len(v)+4), v...)
	case Raw:
		return append(b, v...)
	}
	return append(b, 0)
}

// extraBit is set in the header of a change that has the fields for foreign keys.
const extraBit = 4

// anchoredBit is set in the lift of a change that has anchors.
const anchoredBit = 1 << 63

func (b Buffer) lift(c Change) Buffer {
	if len(c.Anchors) == 0 {
		return b.Uint(c.Lift)
	}
	b = b.Uint(anchoredBit + c.Lift).Count(len(c.Anchors))
	for _, a := range c.Anchors {
		if a.IsOnAuthor() {
			b = append(b.Uint(anchoredBit+a.Time), a.Author[:]...)
			continue
		}
		b = append(b.Uint(a.Time), a.Op[:]...).Uint(a.Excess)
	}
	return b
}

func (b Buffer) dots(dots []Dot) Buffer {
	b = b.Count(len(dots))
	for _, dot := range dots {
		b = binary.BigEndian.AppendUint32(append(b, dot.Tag[:]...), dot.Depth)
	}
	return b
}

// term takes the numbers of the operations that the body's causes have spelt so far.
func (b Buffer) term(term Term, numbers map[ID]int) Buffer {
	_, isSpelt := numbers[term.Op]
	if !isSpelt {
		numbers[term.Op] = len(numbers)
	}
	number := 2 * numbers[term.Op]
	if term.Cancelled {
		number++
	}
	if isSpelt {
		return b.Count(number)
	}
	return b.Count(number).ID(term.Op)
}

func (b Buffer) changes(changes []Change) Buffer {
	b = b.Count(len(changes))
	numbers := map[ID]int{}
	for _, c := range changes {
		b = b.change(c, numbers)
	}
	return b
}

func (b Buffer) change(c Change, numbers map[ID]int) Buffer {
	flags, fields := c.flagged()
	if flags == 0 && len(c.References) == 0 {
		b = b.Uint(8*c.Table + c.Verb).lift(c)
	} else {
		b = append(b.Uint(8*c.Table+extraBit+c.Verb).lift(c).Uint(uint64(flags)), fields...)
		if c.Entry != First {
			b = b.dots(c.Ends)
		}
		if len(c.Cause) > 0 {
			b = b.Count(len(c.Cause))
		}
		for _, terms := range c.Cause {
			b = b.Count(len(terms))
			for _, term := range terms {
				b = b.term(term, numbers)
			}
		}
		b = b.Count(len(c.References))
		for _, seen := range c.References {
			b = b.dots(seen)
		}
	}
	b = b.Count(len(c.Key))
	for _, v := range c.Key {
		b = b.Value(v)
	}
	return b.sets(c.Sets)
}

// flagged is a change's flags, and the optional fields that they announce.
func (c Change) flagged() (flags byte, b Buffer) {
	flags = c.Entry
	if c.Source != [8]byte{} {
		flags, b = flags+sourceBit, append(b, c.Source[:]...)
	}
	switch {
	case c.Place != nil:
		flags, b = flags+livesBit, b.Count(2*len(c.Lives)+1).Uint(*c.Place)
	case len(c.Lives) > 0:
		flags, b = flags+livesBit, b.Count(2*len(c.Lives))
	}
	for _, name := range c.Lives {
		b = append(b, name[:]...)
	}
	if len(c.Saved) > 0 {
		flags, b = flags+savedBit, b.sets(c.Saved)
	}
	if c.Settles != [8]byte{} {
		flags, b = flags+settlesBit, append(b, c.Settles[:]...)
	}
	if c.Tie != nil {
		header := 2 * len(c.Tie.Columns)
		if c.Tie.Binds {
			header++
		}
		flags, b = flags+tieBit, b.Count(header)
		for _, column := range c.Tie.Columns {
			b = b.Uint(column)
		}
		b = b.Count(len(c.Tie.Yielding))
		for _, name := range c.Tie.Yielding {
			b = append(b, name[:]...)
		}
	}
	if len(c.Partings) > 0 {
		flags, b = flags+partingsBit, b.Count(len(c.Partings))
		for _, parting := range c.Partings {
			b = append(b, parting[:]...)
		}
	}
	return flags, b
}

func (b Buffer) sets(sets []Set) Buffer {
	b = b.Count(len(sets))
	for _, s := range sets {
		header := 2 * s.Column
		if s.Add {
			header++
		}
		b = b.Uint(header).Value(s.Value)
	}
	return b
}
