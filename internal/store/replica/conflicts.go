package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

func (d *sqlDevice) Unsettled(ctx context.Context, listed []*schema.Table, visit func(conflict.Conflict) bool) error {
	d.readMergeState = true
	return tables.Unsettled(ctx, d.snapshot.state, d.snapshot.log, listed, visit)
}

// Examine says of each of some changes whether it is a conflict. S must come from Flush.
func (s *Snapshot) Examine(ctx context.Context, ids []conflict.ID, known tables.KnownPasts) ([]tables.Finding, error) {
	return tables.Examine(ctx, s.state, s.log, ids, known)
}

// Disturbances lists the rows whose conflicts may have changed lately. It may be called after Release.
func (s *Snapshot) Disturbances() tables.Disturbances { return s.state.Disturbances }
