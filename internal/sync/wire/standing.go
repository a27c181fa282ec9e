package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
)

// Standing says what the entries so far amount to. A sender that has sent none has caught up.
type Standing struct {
	Probe      uint64 // they have all that the sender had when the Probe with this number came
	Statements uint64 // and all that it had when it had sent so many Statements
	IsBusy     bool   // it is starting, is being brought a backlog, or cannot save
	Absence    uint64 // zero unless it may lack what an absent peer has, and otherwise the greater the nearer that peer was

	Waits   bool  // its floor keeps it from answering, or from being synced in the root
	WaitsIn Scope // the groups in which its floor keeps it from being synced
	Handed  Scope // the groups that it has left, and in which the reader has saved all that it holds
}

// Equal reports whether the two say the same.
func (m Standing) Equal(other Standing) bool {
	return m.Probe == other.Probe && m.Statements == other.Statements && m.IsBusy == other.IsBusy && m.Absence == other.Absence &&
		m.Waits == other.Waits && m.WaitsIn.Equal(other.WaitsIn) && m.Handed.Equal(other.Handed)
}

func (m *Standing) Append(b []byte) []byte {
	b = codec.AppendInt(codec.AppendInt(append(b, tagStanding), m.Probe), m.Statements)
	b = codec.AppendInt(appendFlag(b, m.IsBusy), m.Absence)
	return m.Handed.append(m.WaitsIn.append(appendFlag(b, m.Waits)))
}

func (m *Standing) read(r *codec.Reader) {
	m.Probe = readNumber(r)
	m.Statements = readNumber(r)
	m.IsBusy = r.AtMost(1, "the mark of a sender that is busy") == 1
	m.Absence = r.AtMost(MaxAbsence, "an absence")
	m.Waits = r.AtMost(1, "the mark of a sender that waits") == 1
	m.WaitsIn = readScope(r)
	m.Handed = readScope(r)
}

// Restate asks for a new Statement.
type Restate struct{}

func (*Restate) Append(b []byte) []byte { return append(b, tagRestate) }
func (*Restate) read(*codec.Reader)     {}

// Statement has the sender's saved heads and missing operations.
type Statement struct{ coverage.Statement }

func (m *Statement) Append(b []byte) []byte { return m.Statement.Append(append(b, tagStatement)) }
func (m *Statement) read(r *codec.Reader)   { m.Statement = coverage.ReadStatement(r) }

func appendFlag(b []byte, isSet bool) []byte {
	if isSet {
		return append(b, 1)
	}
	return append(b, 0)
}

// A Note is a device's signed word of how far its folder has come.
type Note struct {
	coverage.Progress
	Sig op.Signature
}

// Append appends the encoding that ReadNote reads.
func (n Note) Append(b []byte) []byte {
	return append(codec.AppendInt(codec.AppendInt(b, n.Generation), n.Saved), n.Sig[:]...)
}

// ReadNote does not check the signature.
func ReadNote(r *codec.Reader) (n Note) {
	n.Generation, n.Saved = r.Uvarint(), r.Uvarint()
	r.Fill(n.Sig[:])
	return n
}

// Progress leaves a note of the sender's with the peer, or hands the peer's own latest back.
type Progress struct {
	IsYours bool
	Note    Note
}

func (m *Progress) Append(b []byte) []byte {
	return m.Note.Append(appendFlag(append(b, tagProgress), m.IsYours))
}

func (m *Progress) read(r *codec.Reader) {
	m.IsYours = r.AtMost(1, "the mark of a note that is handed back") == 1
	m.Note = ReadNote(r)
}
