package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file has the messages that only save work, and that their receiver may ignore.

// Stalled gives a new backlog for a list that has had no credit for a while, and so no Entries to say it in.
type Stalled struct{ Backlog uint64 }

func (m *Stalled) Append(b []byte) []byte { return codec.AppendInt(append(b, tagStalled), m.Backlog) }
func (m *Stalled) read(r *codec.Reader)   { m.Backlog = min(r.Uvarint(), maxNumber) }

// Hint makes the signature of the next record quicker to check.
type Hint struct{ Hint op.Hint }

func (m *Hint) Append(b []byte) []byte { return AppendHint(b, &m.Hint) }
func (m *Hint) read(r *codec.Reader)   { r.Fill(m.Hint[:]) }

// AppendHint appends a Hint, unless the hint is nil.
func AppendHint(frame []byte, hint *op.Hint) []byte {
	if hint == nil {
		return frame
	}
	return append(append(frame, tagHint), hint[:]...)
}

// Unwanted asks a sender to leave the cancelled operations of an entry's chain off its list, until the next WantAncestors.
type Unwanted struct{ Entry uint64 }

func (m *Unwanted) Append(b []byte) []byte { return codec.AppendInt(append(b, tagUnwanted), m.Entry) }
func (m *Unwanted) read(r *codec.Reader)   { m.Entry = readNumber(r) }

// MaxUnwanted is how many chains a reader may name in that way at a time. A sender ignores any more.
const MaxUnwanted = 4096
