package save

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A Meter says what has been saved lately, and how long that took. The step's lock guards it.
type Meter struct {
	Commits, Failures uint64
	Time              time.Duration // that all the commits have taken
	Rate              float64       // operations a second, over the last whole window
	IsFailing         bool          // the last save has failed
	Trouble           Trouble

	Wrote    time.Time     // when a fresh operation of this device's was last saved
	Heard    time.Time     // when another's fresh row change last was
	DiskTook time.Duration // how long recent saves have waited for the disk, smoothed

	since      time.Time // the node's start
	windowOps  int
	windowFrom time.Time

	savingSince time.Time     // when the save in progress began, or zero
	savedAt     time.Time     // when the last save ended
	waited      time.Duration // how long the save in progress has waited for the disk

	// These are when each sign of overload was last seen.
	heldUp       time.Time // a save ended with the window full
	heldUpByDisk bool      // the fsync had taken longer than the fold before it
	slowSave     time.Time // a save ended that had taken slowSaveTook
	slowSaveTook time.Duration
}

// SignLife is how long a sign of overload counts for.
const SignLife = 2 * time.Second

// WroteLately reports whether this device has lately saved a write of its own.
func (m *Meter) WroteLately() bool { return wasLately(m.Wrote) }

// AnyoneWroteLately also counts the row changes of other devices.
func (m *Meter) AnyoneWroteLately() bool { return m.WroteLately() || wasLately(m.Heard) }

// wasLately is asked about each operation of a join, and spares those a look at the clock.
func wasLately(at time.Time) bool {
	return !at.IsZero() && time.Since(at) < limit.WritingLately
}

// DiskLag is how long a save has taken, if one is or lately was slow.
func (m *Meter) DiskLag(now time.Time) (lag time.Duration) {
	if now.Sub(m.slowSave) < SignLife {
		lag = m.slowSaveTook
	}
	if !m.savingSince.IsZero() && now.Sub(m.savingSince) > limit.BehindAfter {
		lag = max(lag, now.Sub(m.savingSince))
	}
	return lag
}

// HeldUp reports whether saves have lately kept the steps from admitting, and if so, whether the disk was the cause.
func (m *Meter) HeldUp(now time.Time) (heldUp, byDisk bool) {
	return now.Sub(m.heldUp) < SignLife, m.heldUpByDisk
}

// Begin notes that a save has staged its operations.
func (m *Meter) Begin(now time.Time) { m.savingSince, m.waited = now, 0 }

// End notes that the save has had its fsync.
func (m *Meter) End(now time.Time, isWindowFull bool) {
	took := now.Sub(m.savingSince)
	if m.waited > 0 {
		m.DiskTook += (m.waited - m.DiskTook) / 8
	}
	if isWindowFull {
		m.heldUp, m.heldUpByDisk = now, took > m.savingSince.Sub(m.savedAt)
	}
	if took > limit.BehindAfter {
		m.slowSave, m.slowSaveTook = now, took
	}
	m.savingSince, m.savedAt = time.Time{}, now
}

// noteSave logs only the first of a run of failures: a full disk makes many.
func (s *Saver) noteSave(batch ledger.Batch, took time.Duration, err error) {
	m, ops, now := &s.Meter, len(batch.Ops), time.Now()
	s.Projector.chargeRereads(now)
	// An operation is fresh if it is being written now, and so is no part of a backlog.
	freshFrom, freshTo := max(m.since.UnixMilli(), now.Add(-limit.CatchUpPatience).UnixMilli()), now.Add(limit.CatchUpPatience).UnixMilli()
	own := s.Replica.Signer.Key()
	for _, a := range batch.Ops {
		switch {
		case a.Op.Time < freshFrom || a.Op.Time > freshTo:
			s.NoteBacklog(now, len(a.Op.Rest()))
		case a.Op.Author == own:
			m.Wrote = now
			s.History.NoteOwnWrite(now)
		case a.Op.Body.Kind() == op.KindRows: // A flood of barriers goes quickest if none waits for a speculation.
			m.Heard = now
		}
	}
	m.windowOps += ops
	if window := now.Sub(m.windowFrom); window > 2*time.Second {
		m.Rate, m.windowOps, m.windowFrom = float64(m.windowOps)/window.Seconds(), 0, now
	}
	switch {
	case err != nil:
		if !m.IsFailing {
			s.Logger.Error("cannot save; reads go on", "error", err)
		}
		m.Failures++
		m.IsFailing = true
		m.Trouble.noteFailure(now, err, s.History.Len() > s.History.Saved() || s.History.Deferred())
	case ops > 0:
		if m.IsFailing {
			s.Logger.Info("saving again")
		}
		m.Commits++
		m.Trouble.noteSuccess()
		m.IsFailing, m.Time = false, m.Time+took
	}
}
