package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/node/save"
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
	steps uint64
	times stepTimes
	// overran is when a step last ended with operations that were ready to be verified, or steps were starved.
	overran time.Time
}

func (m *loadMeter) noteStep(now time.Time, overran bool) {
	m.steps++
	if overran {
		m.overran = now
	}
}

// bottleneck is that of a replica that is behind. TablesLag is as Projector.Lag gives it.
func (m *loadMeter) bottleneck(now time.Time, saves *save.Meter, tablesLag time.Duration) string {
	heldUp, byDisk := saves.HeldUp(now)
	switch {
	case saves.DiskLag(now) > 0 || heldUp && byDisk:
		return Disk
	case heldUp || tablesLag > 0 || now.Sub(m.overran) < save.SignLife:
		return Processor
	}
	return Link
}

// overload says by how much the replica is behind and why, or returns zeros if it keeps up.
// Lacking is how many operations the peers say that they have for it. The caller holds the
// step's lock.
func (n *Node) overload(now time.Time, lacking int) (lag time.Duration, why string) {
	tablesLag := n.projector.Lag(now)
	lag = max(n.history.Lag(now), n.saves.DiskLag(now), tablesLag)
	switch {
	case n.saves.IsFailing:
		return max(lag, n.saves.Trouble.Lag(now)), Disk
	case lag > 0 || lacking > limit.BehindOps:
		return lag, n.load.bottleneck(now, n.saves, tablesLag)
	}
	return 0, ""
}
