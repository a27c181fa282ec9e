package replica

import (
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Meter reports progress now and then, with the time left at the pace so far.
type Meter struct {
	report      func(apitype.Progress)
	clock       func() time.Time
	start, last time.Time
}

// NewMeter starts timing a job. Report may be nil.
func NewMeter(clock func() time.Time, report func(apitype.Progress)) *Meter {
	return &Meter{report, clock, clock(), clock()}
}

// Mark says that ops operations are done, which is done out of total in any unit.
func (m *Meter) Mark(ops, done, total int64) {
	now := m.clock()
	if m.report == nil || now.Sub(m.last) < limit.ProgressGap {
		return
	}
	m.last = now
	p := apitype.Progress{Ops: ops}
	if done > 0 && total > 0 {
		p.Fraction = min(float64(done)/float64(total), 1)
		p.SecondsLeft = now.Sub(m.start).Seconds() * (1 - p.Fraction) / p.Fraction
	}
	m.report(p)
}
