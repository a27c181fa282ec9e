package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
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

// Speculate folds a valid operation ahead of its place in the log. Call Follow first.
func (r *Rehearsal) Speculate(ctx context.Context, o *op.Op, c *schema.Catalog) error {
	return r.tables.Speculate(ctx, o, c)
}

// Position is that of the last snapshot that it followed.
func (r *Rehearsal) Position() Pos { return r.tables.Position() }

// Close frees it.
func (r *Rehearsal) Close() { r.tables.Close() }

// Helps reports whether ShowFrom would be quicker than Show.
func (r *Replica) Helps(rehearsal *Rehearsal, s Saved) bool {
	return r.tables.Helps(rehearsal.tables, s.log, s.View)
}

// ShowFrom gives what Show would, whatever was rehearsed. It closes the rehearsal.
func (r *Replica) ShowFrom(rehearsal *Rehearsal, s Saved) (*Snapshot, error) {
	state, err := r.tables.AdvanceFrom(rehearsal.tables, s.log, s.View, s.Batch)
	if err != nil {
		return nil, err
	}
	return &Snapshot{state, s.View, s.log, s.heads, r.box}, nil
}

// An Estimator says about how many rows a change would make the tables visit, up to a
// limit. It belongs to one goroutine at a time, and must be closed before the replica is.
type Estimator struct{ tables tables.Estimator }

// MayCascade reports whether an operation's changes could show or hide other rows.
func (s *Snapshot) MayCascade(c *schema.Catalog, rows op.Rows) bool {
	return s.state.MayCascade(c, rows)
}

// Cascade counts those rows, as s has them.
func (e *Estimator) Cascade(s *Snapshot, c *schema.Catalog, rows op.Rows, most int) int {
	return e.tables.Cascade(s.state, c, rows, most)
}

// Flips counts the rows that changing the verdicts at some positions would visit.
func (e *Estimator) Flips(s *Snapshot, positions []Pos, most int) int {
	return e.tables.Flips(s.state, s.log, positions, most)
}

// Close frees it.
func (e *Estimator) Close() { e.tables.Close() }
