package op

import (
	"crypto/sha256"
	"math"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// version is the first byte of every operation.
const version = 4

// longestHeader bounds the encoding of a Header and the content hash after it.
const longestHeader = 1 + 5*len(ID{}) + 2 + limit.NameBytes + 2*5

// A Header places an operation in its database. Its encoding is frozen: every
// build, under every rules number, reads it and works out an id from it alike.
type Header struct {
	DB        ID     // zero in the genesis, whose own id names the database
	Partition string // empty for the root
	Author    Key
	Seq       uint32   // 1 for the first operation of a chain, else Prev's plus 1
	Prev      ID       // zero when Seq is 1
	Depth     uint32   // 1 more than the greatest among the parents
	Catalog   [32]byte // the hash of the catalog of the operation's past
}

// Header is the draft's header.
func (d *Draft) Header() Header {
	return Header{DB: d.DB, Partition: d.Partition, Author: d.Author, Seq: d.Seq, Prev: d.Prev, Depth: d.Depth, Catalog: d.Catalog}
}

func (h *Header) draft() Draft {
	return Draft{DB: h.DB, Partition: h.Partition, Author: h.Author, Seq: h.Seq, Prev: h.Prev, Depth: h.Depth, Catalog: h.Catalog}
}

func (h *Header) appendTo(b []byte) []byte {
	b = append(b, version)
	b = append(b, h.DB[:]...)
	b = codec.AppendBytes(b, h.Partition)
	b = append(b, h.Author[:]...)
	b = codec.AppendInt(b, h.Seq)
	b = append(b, h.Prev[:]...)
	b = codec.AppendInt(b, h.Depth)
	return append(b, h.Catalog[:]...)
}

func readHeader(r *codec.Reader) Header {
	var h Header
	if v := r.Byte(); v != version {
		r.Failf("format version %d; this build reads version %d", v, version)
	}
	r.Fill(h.DB[:])
	h.Partition = string(r.Bytes(limit.NameBytes, "a partition's length"))
	r.Fill(h.Author[:])
	h.Seq = uint32(r.AtMost(math.MaxUint32, "seq"))
	r.Fill(h.Prev[:])
	h.Depth = uint32(r.AtMost(math.MaxUint32, "depth"))
	r.Fill(h.Catalog[:])
	return h
}

// check fails r unless the header's fields are within their limits.
func (h *Header) check(r *codec.Reader) {
	switch {
	case h.Seq == 0 || h.Depth == 0:
		r.Failf("seq %d and depth %d; both count from 1", h.Seq, h.Depth)
	case h.Seq == 1 && h.Prev != (ID{}):
		r.Failf("the first operation of a chain has a prev")
	case h.Partition != "" && !isGroup(h.Partition):
		r.Failf("%.40q cannot name a group", h.Partition)
	}
}

func isGroup(name string) bool {
	return name != "" && name != "*" && len(name) <= limit.NameBytes && isText(name)
}

// id is the id of the operation with this header and that content hash.
func (h *Header) id(content *[32]byte) ID {
	var buffer [longestHeader]byte
	return sha256.Sum256(append(h.appendTo(buffer[:0]), content[:]...))
}

// contentHash covers all that an author signs outside the header.
func contentHash(parents []ID, signedRest []byte) (content [32]byte) {
	parentsHash := sha256.Sum256(idBytes(parents))
	h := sha256.New()
	h.Write(parentsHash[:])
	h.Write(signedRest)
	h.Sum(content[:0])
	return content
}

// A SignedHeader shows that a key signed an operation, in a few hundred bytes
// and without its parents or its body.
type SignedHeader struct {
	Header
	Content [32]byte
	Sig     Signature
}

// ID is the id of the operation that was signed.
func (s *SignedHeader) ID() ID { return s.id(&s.Content) }

// SignedHeader is the operation's header, with its author's signature.
func (o *Op) SignedHeader() SignedHeader { return SignedHeader{o.Header(), o.content, o.Sig} }

// Append appends the encoding that ReadSignedHeader reads.
func (s *SignedHeader) Append(b []byte) []byte {
	return append(append(s.appendTo(b), s.Content[:]...), s.Sig[:]...)
}

// ReadSignedHeader fails r unless a well-formed one is next. It does not check the signature.
func ReadSignedHeader(r *codec.Reader) (s SignedHeader) {
	s.Header = readHeader(r)
	s.check(r)
	r.Fill(s.Content[:])
	r.Fill(s.Sig[:])
	return s
}
