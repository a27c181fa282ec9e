package liar

import (
	"encoding/binary"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A Member is a replica without tables, which reads honestly and sends through a Relay.
type Member struct {
	*engine.Engine
	// Heard, if set, is told of every entry that a peer lists.
	Heard func(wire.Name)

	decoder wire.Decoder
	history *history.History
	relay   *Relay
	saved   time.Time
}

// saveEvery is how often a liar saves. It keeps nothing for anyone, so it need not hurry.
const saveEvery = 200 * time.Millisecond

// NewMember makes a liar that keeps what it takes in on h.
func NewMember(key op.Key, h *history.History, kind Kind, seed uint64) *Member {
	c := engine.Config{Key: key}
	binary.LittleEndian.PutUint64(c.Seed[:], seed)
	return &Member{Engine: engine.New(c, h), history: h, relay: NewRelay(kind, seed)}
}

// Receive takes in a frame.
func (m *Member) Receive(now time.Time, id engine.LinkID, frame []byte) {
	m.Engine.Receive(now, id, frame)
	if m.Heard == nil {
		return
	}
	for message := range m.decoder.Messages(frame) {
		if entries, ok := message.(*wire.Entries); ok {
			for _, e := range entries.Entries {
				m.Heard(e.Name)
			}
		}
	}
}

// Disconnect forgets a link.
func (m *Member) Disconnect(now time.Time, id engine.LinkID) {
	m.Engine.Disconnect(now, id)
	m.relay.Disconnect(id)
}

// Step admits what has come, and returns the lies to send.
func (m *Member) Step(now time.Time, queued func(engine.LinkID) int) ([]engine.Output, error) {
	admit := func() {
		for m.Admit(now) {
		}
	}
	m.history.Appending(admit)
	if now.Sub(m.saved) >= saveEvery {
		m.saved = now
		if err := save(now, m.history); err != nil {
			return nil, err
		}
	}
	return m.relay.Filter(now, m.Flush(now, queued)), nil
}

// save puts all that a history has admitted on its disk.
func save(now time.Time, h *history.History) error {
	if err := h.StageAll(); err != nil {
		return err
	}
	_, err := h.Ledger().Commit(now.UnixMilli())
	h.Settle()
	return err
}
