package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// These are the numbers of the Extensions that this build knows.
const (
	stalledExtension = iota
	hintExtension
	keepersExtension
	inquiryExtension
	unwantedExtension
)

// Stalled gives a new backlog for a list that has had no credit for a while, and so no Entries to say it in.
type Stalled struct{ Backlog uint64 }

// Extension is the message as it is sent.
func (m Stalled) Extension() *Extension {
	return &Extension{stalledExtension, codec.AppendInt(nil, m.Backlog)}
}

// Stalled reports whether the extension is such a message.
func (m *Extension) Stalled() (Stalled, bool) {
	r := codec.NewReader(m.Fields)
	backlog := min(r.Uvarint(), maxNumber)
	return Stalled{backlog}, m.Number == stalledExtension && r.Err() == nil
}

// AppendHint appends the hint for the signature of the next record, unless it is nil.
func AppendHint(frame []byte, hint *op.Hint) []byte {
	if hint == nil {
		return frame
	}
	return (&Extension{hintExtension, hint[:]}).Append(frame)
}

// Hint is nil unless the extension is such a message.
func (m *Extension) Hint() *op.Hint {
	if m.Number != hintExtension || len(m.Fields) != len(op.Hint{}) {
		return nil
	}
	return (*op.Hint)(m.Fields)
}

// An Inquiry is a Follow that also asks for those of its groups which the reader has lost, each up to the revocation there.
type Inquiry struct{ Scope Scope }

// Extension is the message as it is sent.
func (m Inquiry) Extension() *Extension { return &Extension{inquiryExtension, m.Scope.append(nil)} }

// Inquiry reports whether the extension is such a message.
func (m *Extension) Inquiry() (Inquiry, bool) {
	if m.Number != inquiryExtension {
		return Inquiry{}, false
	}
	r := codec.NewReader(m.Fields)
	read := Inquiry{readScope(&r)}
	return read, r.Err() == nil
}

// Unwanted asks a sender to leave the cancelled operations of an entry's chain off its list, until the next WantAncestors.
type Unwanted struct{ Entry uint64 }

// Extension is the message as it is sent.
func (m Unwanted) Extension() *Extension {
	return &Extension{unwantedExtension, codec.AppendInt(nil, m.Entry)}
}

// Unwanted reports whether the extension is such a message.
func (m *Extension) Unwanted() (Unwanted, bool) {
	r := codec.NewReader(m.Fields)
	return Unwanted{r.Uvarint()}, m.Number == unwantedExtension && r.Err() == nil
}

// MaxUnwanted is how many chains a reader may name in that way at a time. A sender ignores any more.
const MaxUnwanted = 4096
