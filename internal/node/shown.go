package node

import (
	"fmt"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// shown is the latest snapshot, with the accounts of those who read it.
type shown struct {
	*save.Shown

	streams atomic.Int64 // how many live queries and change streams are open
	// valueChanges counts the times that a small erasable value has come or gone.
	valueChanges atomic.Uint64
	// These are the places of Deferred and ReadOnly transactions. An Immediate transaction queues for the write lock instead.
	deferred, readOnly txPlaces
}

// noteValues wakes the live queries that have read erasable values.
func (s *shown) noteValues() {
	s.valueChanges.Add(1)
	s.AskAgain()
}

// upgradeNeeded reports whether the database has moved to rules that this build lacks.
func (s *shown) upgradeNeeded() bool {
	latest := s.Current()
	defer latest.Release()
	return latest.View().UpgradeNeeded()
}

// AsStream runs a live query or a change stream, which keeps its place among those until it ends.
func AsStream(n *Node, follow func()) error {
	defer n.shown.streams.Add(-1)
	if n.shown.streams.Add(1) > limit.Streams {
		return fmt.Errorf("%w: %d streams are open", ErrOverloaded, limit.Streams)
	}
	follow()
	return nil
}

// newDraft begins a transaction on the latest snapshot.
func (s *shown) newDraft(user sandbox.User) (*replica.Draft, error) {
	latest := s.Current()
	defer latest.Release()
	return latest.NewDraftFor(user)
}
