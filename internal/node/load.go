package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// These are the bottlenecks: what keeps a replica that is behind from going faster.
const (
	Processor = "processor"
	Disk      = "disk"
	Link      = "link"
)

// A loadMeter finds the bottleneck, from where operations have been waiting lately.
// The step's lock guards it.
type loadMeter struct {
	steps       uint64
	savingSince time.Time // when the save in progress began, or zero

	// These are when each sign was last seen.
	overran      time.Time // a step ended with operations that were ready to be verified, or steps were starved
	heldUp       time.Time // a save ended with the window full
	heldUpBySave bool      // the fsync had taken longer than the fold before it
	slowSave     time.Time // a save ended that had taken slowSaveTook
	slowSaveTook time.Duration

	savedAt  time.Time     // when the last save ended
	waited   time.Duration // how long the save in progress has waited for the disk
	diskTook time.Duration // the same for recent saves, smoothed
}

// signLife is how long a sign of overload counts for.
const signLife = 2 * time.Second

func (m *loadMeter) noteStep(now time.Time, overran bool) {
	m.steps++
	if overran {
		m.overran = now
	}
}

func (m *loadMeter) beginSave(now time.Time) { m.savingSince, m.waited = now, 0 }

func (m *loadMeter) noteSave(now time.Time, windowFull bool) {
	took := now.Sub(m.savingSince)
	if m.waited > 0 {
		m.diskTook += (m.waited - m.diskTook) / 8
	}
	if windowFull {
		m.heldUp, m.heldUpBySave = now, took > m.savingSince.Sub(m.savedAt)
	}
	if took > limit.BehindAfter {
		m.slowSave, m.slowSaveTook = now, took
	}
	m.savingSince, m.savedAt = time.Time{}, now
}

// diskLag is how long a save has taken, if one is or lately was slow.
func (m *loadMeter) diskLag(now time.Time) (lag time.Duration) {
	if now.Sub(m.slowSave) < signLife {
		lag = m.slowSaveTook
	}
	if !m.savingSince.IsZero() && now.Sub(m.savingSince) > limit.BehindAfter {
		lag = max(lag, now.Sub(m.savingSince))
	}
	return lag
}

// bottleneck is that of a replica that is behind. TablesLag is as projector.lag gives it.
func (m *loadMeter) bottleneck(now time.Time, tablesLag time.Duration) string {
	heldUp := now.Sub(m.heldUp) < signLife
	switch {
	case m.diskLag(now) > 0 || heldUp && m.heldUpBySave:
		return Disk
	case heldUp || tablesLag > 0 || now.Sub(m.overran) < signLife:
		return Processor
	}
	return Link
}

// overload says by how much the replica is behind and why, or returns zeros if it keeps up.
// Lacking is how many operations the peers say that they have for it. The caller holds the
// step's lock.
func (n *Node) overload(now time.Time, lacking int) (lag time.Duration, why string) {
	tablesLag := n.projector.lag(now)
	lag = max(n.history.Lag(now), n.load.diskLag(now), tablesLag)
	switch {
	case n.saves.failing:
		return max(lag, n.saves.trouble.lag(now)), Disk
	case lag > 0 || lacking > limit.BehindOps:
		return lag, n.load.bottleneck(now, tablesLag)
	}
	return 0, ""
}
