package liar

import (
	"encoding/binary"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
)

// A Member is a replica without tables, which reads honestly and sends through a Relay.
type Member struct {
	*gossip.Engine
	ledger *ledger.Ledger
	relay  *Relay
}

// NewMember makes a liar that keeps what it takes in on l.
func NewMember(s *op.Signer, l *ledger.Ledger, kind Kind, seed uint64) *Member {
	c := gossip.Config{Signer: s}
	binary.LittleEndian.PutUint64(c.Seed[:], seed)
	return &Member{gossip.New(c, l), l, NewRelay(kind, seed)}
}

// Disconnect forgets a link.
func (m *Member) Disconnect(now time.Time, id gossip.LinkID) {
	m.Engine.Disconnect(now, id)
	m.relay.Disconnect(id)
}

// Step admits and saves what has come, and returns the lies to send.
func (m *Member) Step(now time.Time, queued func(gossip.LinkID) int) ([]gossip.Output, error) {
	m.Admit(now)
	if _, err := m.ledger.Commit(now.UnixMilli()); err != nil {
		return nil, err
	}
	return m.relay.Filter(now, m.Flush(now, queued)), nil
}
