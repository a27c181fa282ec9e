package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the questions that stand apart from any list, and their answers.

// WantLost asks for operations that the reader has lost to damage, and their ancestors.
type WantLost struct{ IDs []op.ID }

func (m *WantLost) Append(b []byte) []byte { return appendIDs(append(b, tagWantLost), m.IDs) }

func (m *WantLost) read(r *codec.Reader) {
	m.IDs = readIDs(r, MaxWanted)
	atLeastOne(r, len(m.IDs))
}

// Lost answers WantLost, as Ancestors answers WantAncestors.
type Lost struct{ Ops [][]byte }

func (m *Lost) Append(b []byte) []byte { return appendOps(append(b, tagLost), m.Ops) }
func (m *Lost) read(r *codec.Reader)   { m.Ops = readOps(r, MaxAncestors) }

// Confirm asks whether the peer follows a group, and has saved these operations of it.
// Their signed headers show that the asker holds them too, which their ids would not.
type Confirm struct {
	Group   string
	Headers []op.SignedHeader
}

func (m *Confirm) Append(b []byte) []byte {
	return appendHeaders(codec.AppendBytes(append(b, tagConfirm), m.Group), m.Headers)
}

func (m *Confirm) read(r *codec.Reader) {
	m.Group = string(r.Bytes(limit.NameBytes, "a group's name"))
	m.Headers = readHeaders(r, MaxWanted)
}

func appendHeaders(b []byte, headers []op.SignedHeader) []byte {
	b = codec.AppendInt(b, len(headers))
	for i := range headers {
		b = headers[i].Append(b)
	}
	return b
}

func readHeaders(r *codec.Reader, most int) []op.SignedHeader {
	headers := make([]op.SignedHeader, r.Count(most, len(op.Signature{}), "the number of signed headers"))
	for i := range headers {
		headers[i] = op.ReadSignedHeader(r)
	}
	return headers
}

// Confirmed answers Confirm.
type Confirmed struct{ Yes bool }

func (m *Confirmed) Append(b []byte) []byte {
	if m.Yes {
		return append(b, tagConfirmed, 1)
	}
	return append(b, tagConfirmed, 0)
}

func (m *Confirmed) read(r *codec.Reader) { m.Yes = r.AtMost(1, "a yes or no") == 1 }

// Dropped takes back all that the reader has acknowledged in a group, which it is deleting or has deleted.
type Dropped struct{ Group string }

func (m *Dropped) Append(b []byte) []byte { return codec.AppendBytes(append(b, tagDropped), m.Group) }
func (m *Dropped) read(r *codec.Reader)   { m.Group = string(r.Bytes(limit.NameBytes, "a group's name")) }

// Narrowed names the only groups that its sender follows. It lists or asks for another only for a time.
type Narrowed struct{ Scope Scope }

func (m *Narrowed) Append(b []byte) []byte { return m.Scope.append(append(b, tagNarrowed)) }
func (m *Narrowed) read(r *codec.Reader)   { m.Scope = readScope(r) }

// Offer asks which of some operations the peer lacks. They are heads of groups that its sender has left.
type Offer struct{ IDs []op.ID }

func (m *Offer) Append(b []byte) []byte { return appendIDs(append(b, tagOffer), m.IDs) }

func (m *Offer) read(r *codec.Reader) {
	m.IDs = readIDs(r, MaxWanted)
	atLeastOne(r, len(m.IDs))
}

// Lacking answers Offer with those operations that are not saved.
type Lacking struct{ IDs []op.ID }

func (m *Lacking) Append(b []byte) []byte { return appendIDs(append(b, tagLacking), m.IDs) }
func (m *Lacking) read(r *codec.Reader)   { m.IDs = readIDs(r, MaxWanted) }
