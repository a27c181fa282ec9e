package history

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// This file decides for how long a crowd's backlog may be held. A stolen key can enrol a crowd of puppets, and claim a backlog
// for them. All those have one sponsor, where an honest crowd has many. So limit.CrowdHoldTime needs the late operations of many sponsors.

const (
	// One late operation in breadthSampling is looked at. That is prime, so that the samples keep no place in a link's turn.
	breadthSampling = 17
	// crowdSponsors is how many different sponsors the samples must have.
	crowdSponsors = 8
)

// A breadthMeter counts the sponsors of the backlog that the replica is taking.
type breadthMeter struct {
	sponsors map[op.Key]bool // up to crowdSponsors
	lateAt   time.Time       // when the last sample was taken
}

// noteLate takes in an operation that has just been admitted with that lag.
func (h *History) noteLate(now time.Time, w *waiting, lag time.Duration) {
	m := &h.breadth
	if lag < limit.LevelWithin || w.index%breadthSampling != 0 {
		return
	}
	if m.sponsors == nil || now.Sub(m.lateAt) > authorSilence && !h.crowd.isInBacklog(now) {
		m.sponsors = map[op.Key]bool{}
	}
	if m.lateAt = now; !m.isBroad() {
		m.sponsors[h.ledger.Roster().SponsorOf(w.op.Op()).Key] = true
	}
}

func (m *breadthMeter) isBroad() bool { return len(m.sponsors) == crowdSponsors }
