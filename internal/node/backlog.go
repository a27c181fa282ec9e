package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A backlogWatch tells when a backlog from peers is running out. A backlog gathers before it is
// saved, and again before it is shown, since large batches are cheaper. Its end has nothing to wait for.
type backlogWatch struct {
	longAt time.Time // when many operations were last listed and missing
}

// isEnding takes in how many operations are listed and missing now.
func (w *backlogWatch) isEnding(now time.Time, missing int) bool {
	if missing > limit.BulkShowOps {
		w.longAt = now
		return false
	}
	return now.Sub(w.longAt) < limit.ShowGap
}
