package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// LastWrites follows a Dropped. It has the ends of the receiver's own branches in that group, as the sender had them before the drop.
type LastWrites struct {
	Group   string
	Headers []op.SignedHeader // at most limit.KeyBranches
}

func (m *LastWrites) Append(b []byte) []byte {
	return appendHeaders(codec.AppendBytes(append(b, tagLastWrites), m.Group), m.Headers)
}

func (m *LastWrites) read(r *codec.Reader) {
	m.Group = string(r.Bytes(limit.NameBytes, "a group's name"))
	m.Headers = readHeaders(r, limit.KeyBranches)
}
