package replica

import (
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A Snapshot is one version of the database: tables, verdicts and log. It is
// immutable and reference-counted. Whoever is given one holds a reference.
type Snapshot struct {
	state *tables.State
	view  ledger.View
	log   *oplog.Reader
	heads []Pos
	box   *sqlRunner
}

// Retain adds a reference.
func (s *Snapshot) Retain() *Snapshot {
	s.state.Retain()
	return s
}

// Release drops a reference. Only the tables need one.
func (s *Snapshot) Release() { s.state.Release() }

// Position is the number of visible operations.
func (s *Snapshot) Position() Pos { return s.view.Len }

// View is the verdicts on them.
func (s *Snapshot) View() *ledger.View { return &s.view }

// Log is the operations themselves.
func (s *Snapshot) Log() *oplog.Reader { return s.log }

// Heads is the heads of the history, which leaves out leftovers. Like the hash, it covers only the
// partitions that are followed. A past view has none.
func (s *Snapshot) Heads() []op.ID {
	heads := slices.DeleteFunc(slices.Clone(s.heads), func(p Pos) bool {
		return !s.view.Following.Has(s.log.PartitionOf(s.log.Entry(p).Author))
	})
	return mapped(heads, s.log.ID)
}

// Hash is the state hash, or zero while the snapshot LacksHash.
func (s *Snapshot) Hash() op.ID { return s.state.Hash() }

// HashOf is Hash for some partitions.
func (s *Snapshot) HashOf(partitions ...string) op.ID { return s.state.HashOf(partitions...) }

// Status is that of the saved operation at p.
func (s *Snapshot) Status(p Pos) apitype.OpStatus {
	switch {
	case p > s.view.Len:
		return apitype.Waiting
	case s.view.Cancelled.Has(p):
		return apitype.Cancelled
	}
	return apitype.Live
}
