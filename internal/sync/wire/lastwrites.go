package wire

import (
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

const lastWritesExtension = 5

// LastWrites follows a Dropped. It has the ends of the receiver's own branches in that group, as the sender had them before the drop.
type LastWrites struct {
	Group   string
	Headers []op.SignedHeader // at most limit.KeyBranches
}

// Extension is the message as it is sent.
func (m LastWrites) Extension() *Extension {
	return &Extension{lastWritesExtension, appendHeaders(codec.AppendBytes(nil, m.Group), m.Headers)}
}

// LastWrites reports whether the extension is such a message.
func (m *Extension) LastWrites() (LastWrites, bool) {
	if m.Number != lastWritesExtension {
		return LastWrites{}, false
	}
	r := codec.NewReader(m.Fields)
	read := LastWrites{Group: string(r.Bytes(limit.NameBytes, "a group's name"))}
	read.Headers = readHeaders(&r, limit.KeyBranches)
	return read, r.Err() == nil
}
