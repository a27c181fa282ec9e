package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

func (d *sqlDevice) Unsettled(ctx context.Context, table schema.TableID, visit func(conflict.Conflict) bool) error {
	d.readMergeState = true
	return tables.Unsettled(ctx, d.snapshot.state, d.snapshot.log, table, visit)
}

// ConflictKinds gives the kind of each of some changes that is a conflict. S must come from Flush.
func (s *Snapshot) ConflictKinds(ctx context.Context, ids []conflict.ID) (map[conflict.ID]conflict.Kind, error) {
	return tables.ConflictKinds(ctx, s.state, s.log, ids)
}
