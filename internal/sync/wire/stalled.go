package wire

import "tidewatch.example/tidewatch/internal/core/codec"

// stalledExtension is the number of the Extension that a Stalled travels in.
const stalledExtension = 0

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
