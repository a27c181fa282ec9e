package pace

import "time"

// A saturation tells whether a replica has nearly no time left. Unlike the share, it counts the steps that work through
// a backlog, and the waits for local writes. A replica that only just keeps up takes few other steps.
type saturation struct {
	load  float64 // the part of the time for which a step was due or running, averaged over about memory
	noted time.Time
	isSet bool
}

// Saves take about half as long as steps. A saturated replica is cheaper by a quarter, so it needs that much room to be as before.
const saturatedAbove, relievedBelow = 0.65, 0.4

// note records a step that should have begun at due, and has just ended.
func (s *saturation) note(due, now time.Time) {
	elapsed := now.Sub(s.noted)
	if elapsed <= 0 {
		return
	}
	busy := min(max(now.Sub(due), 0), elapsed)
	s.load += min(float64(elapsed)/float64(memory), 1) * (float64(busy)/float64(elapsed) - s.load)
	s.noted, s.isSet = now, s.load > saturatedAbove || s.isSet && s.load > relievedBelow
}

// NoteLoad records any step, whether or not that counts towards the share. The step should have begun at due, and has just ended.
func (p *Pacer) NoteLoad(due, now time.Time) { p.saturation.note(due, now) }

// IsSaturated reports whether the processor is what limits the replica, or nearly so.
func (p *Pacer) IsSaturated() bool { return p.saturation.isSet }
