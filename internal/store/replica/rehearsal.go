package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A Rehearsal flips verdicts on a copy of the tables, ahead of the barrier that
// will call for it. It belongs to one goroutine at a time, which may be any.
type Rehearsal struct{ tables *tables.Rehearsal }

// Rehearse begins a rehearsal of what Ledger.Foresee gave. The caller must Close
// it, or pass it to ShowFrom.
func (r *Replica) Rehearse(cancelled bitmap.Set) (*Rehearsal, error) {
	rehearsal, err := r.tables.Rehearse(cancelled)
	if err != nil {
		return nil, err
	}
	return &Rehearsal{rehearsal}, nil
}

// Follow brings it up to a snapshot that has been shown since it began. The first
// call does the flip. The snapshot may have been released.
func (r *Rehearsal) Follow(ctx context.Context, s *Snapshot) error {
	return r.tables.Advance(ctx, s.log, s.view)
}

// Position is that of the last snapshot that it followed.
func (r *Rehearsal) Position() Pos { return r.tables.Position() }

// Close frees it.
func (r *Rehearsal) Close() { r.tables.Close() }

// Helps reports whether ShowFrom would be quicker than Show.
func (r *Replica) Helps(rehearsal *Rehearsal, s Saved) bool {
	return r.tables.Helps(rehearsal.tables, s.View)
}

// ShowFrom gives what Show would, whatever was rehearsed. It closes the rehearsal.
func (r *Replica) ShowFrom(rehearsal *Rehearsal, s Saved) (*Snapshot, error) {
	state, err := r.tables.AdvanceFrom(rehearsal.tables, s.log, s.View, s.Batch)
	if err != nil {
		return nil, err
	}
	return &Snapshot{state, s.View, s.log, s.heads, r.box}, nil
}
