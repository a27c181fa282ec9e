package node

import (
	"time"

	"tidewatch.example/tidewatch/internal/core/limit"
)

// A pacer chooses the time between steps.
//
// Short steps relay sooner, and long ones cost less, since much of what a step costs is the
// same however little it does. So the interval grows with the share of the time that steps
// take, counting their waits for a processor. A longer interval lowers that share in turn.
type pacer struct {
	share float64       // of the time, averaged over about paceMemory
	noted time.Time     // when the last step ended
	took  time.Duration // how long that step took, with its waits
	// strainEnds is when the processor will have had room for long enough. See isStrained.
	strainEnds time.Time
}

const (
	// paceMemory is about how far back a pacer looks.
	paceMemory = time.Second
	// starvedShare is the share beyond which the processor counts as the replica's bottleneck.
	starvedShare = 0.5
	// The interval grows from limit.Step to limit.LongestStep between these shares. Steps take
	// about a sixth of the time at 2,000 writes a second, on an otherwise idle laptop.
	calmShare, crowdedShare = 0.3, 0.6
	// savesLead is how much sooner saves are spaced out, as a share. An operation waits for a
	// step three times at every hop, and for a save only once.
	savesLead = 0.1
	// strainMemory is how long the processor must have had room for a strain to end.
	strainMemory = 5 * time.Second
)

// noteStep records a step that should have begun at due, and has just ended.
func (p *pacer) noteStep(due, now time.Time) {
	elapsed := now.Sub(p.noted)
	if elapsed <= 0 {
		return
	}
	busy := min(max(now.Sub(due), 0), elapsed)
	weight := min(float64(elapsed)/float64(paceMemory), 1)
	p.share += weight * (float64(busy)/float64(elapsed) - p.share)
	p.noted, p.took = now, busy
}

// skip leaves a step out of the share. One that works through a backlog takes all the time
// that it is given, which says nothing about the processor.
func (p *pacer) skip(began, now time.Time) { p.noted, p.took = now, now.Sub(began) }

// interval is the time from the start of one step to the start of the next.
func (p *pacer) interval() time.Duration { return intervalAt(p.share) }

func intervalAt(share float64) time.Duration {
	crowding := min(max((share-limit.KCalm)/(crowdedShare-calmShare), 0), 1)
	return limit.Step + time.Duration(crowding*(limit.KLong-20)*1e6)
}

// isStarved reports whether steps, with their waits for a processor, take most of the time.
// A process that is seldom run finds little work in each step, so that is the only sign.
func (p *pacer) isStarved() bool { return p.share > starvedShare }

// isStrained reports whether the replica should do without its less useful links. That begins when it
// is starved, or is behind for want of processor time. The saving would at once end those, so the
// strain lasts until there is room to spare.
func (p *pacer) isStrained(now time.Time, behind bool) bool {
	goesOn := now.Before(p.strainEnds) && p.share > calmShare
	if behind || p.isStarved() || goesOn {
		p.strainEnds = now.Add(strainMemory)
	}
	return limit.KStrain > 0 || limit.KStrain == 0 && now.Before(p.strainEnds)
}

// writeInterval is the interval before a step that has a local write to send. Such a step
// comes early, and splits a batch in two, so it too waits longer as the interval grows.
func (p *pacer) writeInterval() time.Duration { return time.Duration(limit.KWrite*1e6) + p.interval() - limit.Step }

// saveInterval is the least time between two saves of what the peers have sent. At its
// longest it is a little less than the interval, so that every step is followed by one.
func (p *pacer) saveInterval() time.Duration {
	return max(limit.ShowEvery, intervalAt(p.share+savesLead)*4/5)
}

// patience is the longest that a step waits for a local write to end.
func (p *pacer) patience() time.Duration { return max(p.interval(), p.took) / 2 }

// quickWriteTime is how long the SQL of the writes that share a save may take. It grows with the
// steps, or a starved replica would take every write for a slow one, and save each by itself.
func (p *pacer) quickWriteTime() time.Duration { return max(limit.QuickWriteTime, p.took) }
