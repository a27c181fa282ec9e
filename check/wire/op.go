// Package wire is the checker's own reading of docs/protocol.md: operations,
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
)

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

// A Grant gives a key a role in a scope.
type Grant struct {
	Key         ID
	Role, Scope string
}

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
}

// A CoSignature is a further founder's signature.
type CoSignature struct {
	Key       ID
	Signature [64]byte
}

// An Op is one operation. Of the bodies, only that of its Kind counts.
type Op struct {
	Version    byte
	DB, Author ID
	Seq        uint64
	Parents    []ID
	Prev       ID
	Time       uint64
	Uses       []Ref
	Kind       byte

	Changes   []Change
	Grants    []Grant
	Revokes   []Ref
	Cut       []ID
	Withdraws ID
	Text      string // of a schema change or a genesis
	Nonce     [16]byte
	Founders  []ID
	Threshold uint64

	Signature    [64]byte
	CoSignatures []CoSignature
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
	o.Parents = append(o.Parents, o.Cut...)
	slices.SortFunc(o.Parents, Compare)
	o.Parents = slices.Compact(o.Parents)
	slices.SortFunc(o.Cut, Compare)
}

// ID is the hash of the signed bytes.
func (o *Op) ID() ID { return sha256.Sum256(o.Signed()) }

// Head is the encoding up to the end of the parents. What follows is the rest.
func (o *Op) Head() Buffer {
	return Buffer{o.Version}.ID(o.DB).ID(o.Author).Uint(o.Seq).IDs(o.Parents)
}

// Signed is the encoding without the signatures.
func (o *Op) Signed() []byte {
	b := o.Head()
	if o.Seq > 1 {
		b = o.parent(b, o.Prev)
	}
	b = o.refs(b.Uint(o.Time), o.Uses)
	return o.body(append(b, o.Kind))
}

// Bytes is the full encoding.
func (o *Op) Bytes() []byte {
	b := Buffer(append(o.Signed(), o.Signature[:]...)).Count(len(o.CoSignatures))
	for _, co := range o.CoSignatures {
		b = append(b.ID(co.Key), co.Signature[:]...)
	}
	return b
}

func (o *Op) body(b Buffer) Buffer {
	switch o.Kind {
	case Rows:
		b = b.Count(len(o.Changes))
		for _, c := range o.Changes {
			b = b.change(c)
		}
	case Grants:
		b = b.Count(len(o.Grants))
		for _, g := range o.Grants {
			b = b.ID(g.Key).Bytes([]byte(g.Role)).Bytes([]byte(g.Scope))
		}
	case Revocation:
		b = o.refs(b, o.Revokes).Count(len(o.Cut))
		for _, id := range o.Cut {
			b = o.parent(b, id)
		}
	case Withdrawal:
		b = o.parent(b, o.Withdraws)
	case Schema:
		b = b.Bytes([]byte(o.Text))
	case Genesis:
		b = append(b, o.Nonce[:]...).IDs(o.Founders).Uint(o.Threshold).Bytes([]byte(o.Text))
	}
	return b
}

// parent writes id's place among the parents, or one past them if it has none.
func (o *Op) parent(b Buffer, id ID) Buffer {
	if i := slices.Index(o.Parents, id); i >= 0 {
		return b.Count(i)
	}
	return b.Count(len(o.Parents))
}

func (o *Op) refs(b Buffer, refs []Ref) Buffer {
	b = b.Count(len(refs))
	for _, ref := range refs {
		b = o.parent(b, ref.Op).Uint(ref.Place)
	}
	return b
}

// A Buffer appends the protocol's primitives.
type Buffer []byte

func (b Buffer) Uint(n uint64) Buffer  { return binary.AppendUvarint(b, n) }
func (b Buffer) Count(n int) Buffer    { return b.Uint(uint64(n)) }
func (b Buffer) U64(n uint64) Buffer   { return binary.LittleEndian.AppendUint64(b, n) }
func (b Buffer) ID(id ID) Buffer       { return append(b, id[:]...) }
func (b Buffer) Bytes(p []byte) Buffer { return append(b.Count(len(p)), p...) }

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
		return binary.AppendVarint(append(b, 1), v)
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

func (b Buffer) change(c Change) Buffer {
	b = b.Uint(4*c.Table + c.Verb).Uint(c.Lift).Count(len(c.Key))
	for _, v := range c.Key {
		b = b.Value(v)
	}
	b = b.Count(len(c.Sets))
	for _, s := range c.Sets {
		header := 2 * s.Column
		if s.Add {
			header++
		}
		b = b.Uint(header).Value(s.Value)
	}
	return b
}
