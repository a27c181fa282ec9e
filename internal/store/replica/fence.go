package replica

import (
	"context"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Never is a position that no snapshot reaches.
const Never Pos = math.MaxUint64

// A Fence keeps statements from the groups of which the replica may show less than it has shown. It goes by
// positions, since a snapshot from before a group came back still lacks that group. It is immutable, and the zero value stops nothing.
type Fence struct {
	// Waits is the position before which a statement must name its groups, and may name only those of From.
	Waits Pos
	// From has the position from which each group may be read. AllFrom is the greatest, and is no less than Waits.
	From    map[string]Pos
	AllFrom Pos
	Refusal error
}

// SetFence puts a fence in force.
func (r *Replica) SetFence(f *Fence) { r.box.fence.Store(f) }

// fence is the fence in force, or nil if the snapshot is beyond it.
func (s *Snapshot) fence() *Fence {
	if f := s.box.fence.Load(); f != nil && s.Position() < f.AllFrom {
		return f
	}
	return nil
}

// IsFenced reports whether some statement would be refused.
func (s *Snapshot) IsFenced() bool { return s.fence() != nil }

// admits reports whether a statement names its groups, and each may be read on a snapshot.
func (f *Fence) admits(s *Snapshot, st sandbox.Statement) bool {
	groups := sandbox.NamedGroups(s.view.Catalog, st)
	return len(groups) > 0 && !slices.ContainsFunc(groups, func(group string) bool { return s.Position() < f.StartOf(group) })
}

// StartOf is the position from which a group may be read.
func (f *Fence) StartOf(group string) Pos {
	if from, isListed := f.From[group]; isListed {
		return from
	}
	return f.Waits
}

// CheckFence fails if the fence stops a query whose answer names the unsynced groups.
func (s *Snapshot) CheckFence(st sandbox.Statement) error {
	if f := s.fence(); f != nil && s.Position() < f.Waits && !f.admits(s, st) {
		return f.Refusal
	}
	return nil
}

// CheckFence fails if the fence stops a statement whose answer cannot name the unsynced groups.
func (d *Draft) CheckFence(ctx context.Context, st sandbox.Statement) error {
	f := d.base.fence()
	if f == nil {
		return nil
	}
	if err := d.begin(); err != nil {
		return err
	}
	switch kind := sandbox.KindOf(st.SQL); {
	case kind == sandbox.Savepoint || kind == sandbox.Release || kind == sandbox.RollbackTo:
		return nil
	case !d.scratch.HasChangedSchema() && f.admits(d.base, st):
		return nil
	case d.base.Position() < f.Waits:
		return f.Refusal
	}
	if reads, err := d.scratch.ReadsGroups(ctx, st.SQL); err != nil || !reads {
		return err
	}
	return f.Refusal
}
