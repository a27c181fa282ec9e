package history

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A lagMeter tells whether the replica is behind: whether most of what it admitted in the
// last second came by lists that were stuck. A link sways that only by what it delivers,
// and not by what it claims. The meter also tells whether the replica is busy.
type lagMeter struct {
	since    time.Time     // when the second that is being counted began
	majority int           // the operations in it that were late, less those that were not
	count    int           // all the operations in it
	wasBusy  bool          // the second before it had limit.BusyRate of them
	behind   bool          // the verdict on the second before it
	mean     time.Duration // of the lag of about the last thousand operations
}

func (m *lagMeter) observe(now time.Time, lag time.Duration) {
	if age := now.Sub(m.since); age >= time.Second {
		recent := age < 2*time.Second
		*m = lagMeter{since: now, behind: recent && m.majority > 0, wasBusy: recent && m.count >= limit.BusyRate, mean: m.mean}
	}
	m.count++
	m.mean += (lag - m.mean) / 1024
	if lag > limit.BehindAfter {
		m.majority++
	} else {
		m.majority--
	}
}

func (m *lagMeter) at(now time.Time) time.Duration {
	if !m.behind || now.Sub(m.since) >= 2*time.Second {
		return 0
	}
	return m.mean
}

// isBusy reports whether operations come fast enough for their parents to matter.
func (m *lagMeter) isBusy(now time.Time) bool {
	return now.Sub(m.since) < 2*time.Second && (m.wasBusy || m.count >= limit.BusyRate)
}
