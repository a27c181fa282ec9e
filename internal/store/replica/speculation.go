package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A Speculation changes verdicts on a copy of the tables, ahead of the barrier that
// will call for it. It belongs to one goroutine at a time, which may be any.
type Speculation struct{ *tables.Speculation }

// Speculate begins a speculation of what Ledger.Foresee gave. The caller must Close
// it, or pass it to ShowFrom.
func (r *Replica) Speculate(cancelled bitmap.Set) (*Speculation, error) {
	speculation, err := r.tables.Speculate(cancelled)
	if err != nil {
		return nil, err
	}
	return &Speculation{speculation}, nil
}

// Rebuild begins the speculation that does the work which the tables have put off: see IsRebuilding.
// The caller must Close it, or pass it to ShowRebuilt.
func (r *Replica) Rebuild() (*Speculation, error) {
	rebuild, err := r.tables.Rebuild()
	if err != nil {
		return nil, err
	}
	return &Speculation{rebuild}, nil
}

// ShowRebuilt gives the latest snapshot again, with the tables of a rebuild, which it closes.
func (r *Replica) ShowRebuilt(rebuild *Speculation, latest *Snapshot) (*Snapshot, error) {
	return r.ShowFrom(rebuild, Saved{View: latest.view, log: latest.log, heads: latest.heads})
}

// IsRebuilding reports whether the tables show a change of the schema whose work on rows is yet to be done.
// Whatever needs that work fails with sandbox.ErrRebuilding.
func (s *Snapshot) IsRebuilding() bool { return s.state.Unready() != nil }

// HasClosedTables reports whether that includes all questions about conflicts and the histories of rows.
func (s *Snapshot) HasClosedTables() bool { return s.state.HasClosedTables() }

// LacksHash reports whether the state hash is unknown until then. Hash and HashOf then give zeros.
func (s *Snapshot) LacksHash() bool { return s.state.LacksHash() }

// Follow brings it up to a snapshot that has been shown since it began. The first
// call changes the verdicts. The snapshot may have been released.
func (r *Speculation) Follow(ctx context.Context, s *Snapshot) error {
	return r.Advance(ctx, s.log, s.view)
}

// WriteOut readies it for the checkpoint that must follow its adoption, if it has done so
// much that one must: see IsDearToReplay.
func (r *Speculation) WriteOut(ctx context.Context) error {
	if r.Unsaved() < limit.ReplayedRows {
		return nil
	}
	return r.Speculation.WriteOut(ctx)
}

// Close frees it. It may be nil.
func (r *Speculation) Close() {
	if r != nil {
		r.Speculation.Close()
	}
}

// Helps reports whether ShowFrom would be quicker than Show.
func (r *Replica) Helps(speculation *Speculation, s Saved) bool {
	return r.tables.Helps(speculation.Speculation, s.log, s.View)
}

// ShowFrom gives what Show would, whatever the speculation guessed. It closes the speculation.
func (r *Replica) ShowFrom(speculation *Speculation, s Saved) (*Snapshot, error) {
	state, err := r.tables.AdvanceFrom(speculation.Speculation, s.log, s.View, s.Batch)
	if err != nil {
		return nil, err
	}
	r.saveRowIDs(state)
	return &Snapshot{state, s.View, s.log, s.heads, r.box}, nil
}

// An Estimator says about how many rows a change would make the tables visit, up to a
// limit. It belongs to one goroutine at a time, and must be closed before the replica is.
type Estimator struct{ tables.Estimator }

// MayCascade reports whether an operation's changes could show or hide other rows.
func (s *Snapshot) MayCascade(c *schema.Catalog, rows op.Rows) bool {
	return s.state.MayCascade(c, rows)
}

// Awaits reports whether any operation could, because a cause may mention it.
func (s *Snapshot) Awaits() bool { return s.state.Awaits() }

// Rereads are those that showing the snapshot's last batch took.
func (s *Snapshot) Rereads() []tables.Reread { return s.state.Rereads }

// Cascade counts those rows, as s has them.
func (e *Estimator) Cascade(s *Snapshot, c *schema.Catalog, o *op.Op, most int) int {
	return e.Estimator.Cascade(s.state, c, o, most)
}

// VerdictChanges counts the rows that changing the verdicts at some positions would visit.
func (e *Estimator) VerdictChanges(s *Snapshot, positions []Pos, most int) int {
	return e.Estimator.VerdictChanges(s.state, s.log, positions, most)
}
