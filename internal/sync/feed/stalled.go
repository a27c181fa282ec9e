package feed

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/wire"
)

// A reader that cannot save gives no credit. It would go on reporting the backlog that came with its last entries.

// A stall is a time during which a list has entries to send, and no credit.
type stall struct {
	since   time.Time // zero while the list is not stalled
	limit   uint64    // the list's credit at that time
	backlog uint64    // as the reader was last told
}

// Stalled returns a message for the reader, if its backlog has grown by an eighth while the list has long
// had no credit. Otherwise it returns when to ask again, or zero if only more operations can change the answer.
func (f *Feed) Stalled(now time.Time) (_ *wire.Stalled, again time.Time) {
	s := &f.stall
	if !f.open || f.told.end < f.limit || f.cursor > f.end() {
		*s = stall{}
		return nil, time.Time{}
	}
	if s.since.IsZero() || s.limit != f.limit {
		*s = stall{since: now, limit: f.limit}
	}
	if due := s.since.Add(limit.StalledAfter); now.Before(due) {
		return nil, due
	}
	backlog := f.Backlog()
	if backlog <= s.backlog+s.backlog/8 {
		return nil, time.Time{}
	}
	s.backlog = backlog
	return &wire.Stalled{Backlog: backlog}, time.Time{}
}
