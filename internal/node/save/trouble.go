package save

import (
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node/alert"
)

// A Trouble is what a replica reports from a save that has failed until one has succeeded.
type Trouble struct {
	// failure is that of the last save, or nil. It needs no lock.
	failure atomic.Pointer[error]
	// behindSince is when a save first failed while the peers had sent something, or zero. The step's lock guards it.
	behindSince time.Time
}

func (t *Trouble) noteFailure(now time.Time, err error, isBehind bool) {
	t.failure.Store(&err)
	if isBehind && t.behindSince.IsZero() {
		t.behindSince = now
	}
}

func (t *Trouble) noteSuccess() {
	t.failure.Store(nil)
	t.behindSince = time.Time{}
}

// Lag is how long the oldest operation that cannot be saved has waited.
func (t *Trouble) Lag(now time.Time) time.Duration {
	if t.behindSince.IsZero() {
		return 0
	}
	return max(now.Sub(t.behindSince), time.Millisecond)
}

// AddTo returns a report that also has the alert, if there is trouble. It does not change the report that it is given.
func (t *Trouble) AddTo(report alert.Report, own op.Key) alert.Report {
	if failure := t.failure.Load(); failure != nil {
		report.Alerts = append([]apitype.Alert{alert.Unsaved(own, *failure)}, report.Alerts...)
	}
	return report
}
