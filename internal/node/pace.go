package node

import (
	"time"
"tidewatch.example/tidewatch/internal/core/phase"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/sync/engine"
)

// A pacer chooses the time between steps.
//
// Short steps relay sooner, and long ones cost less, since much of what a step costs is the
// same however little it does. So the interval grows with the share of the time that steps
// take, counting their waits for a processor. It grows only a little, since every hop waits for it, and saves
// are spaced out further. See journal/large-runs.md.
type pacer struct {
	share float64       // of the time, averaged over about paceMemory
	noted time.Time     // when the last step ended
	took  time.Duration // how long that step took, with its waits
	// givenWay is how long the step in progress has waited for local writes.
	givenWay time.Duration
	// The replica counts as busy, and as behind, until these times.
	busyEnds, behindEnds time.Time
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
	// step at every hop, and for a save only once.
	savesLead = 0.1
	// strainMemory is how long a strain outlasts its signs, which it may itself remove.
	strainMemory = 5 * time.Second
)

// noteStep records a step that should have begun at due, and has just ended.
func (p *pacer) noteStep(due, now time.Time) {
	due, p.givenWay = due.Add(p.givenWay), 0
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
func (p *pacer) skip(began, now time.Time) { p.noted, p.took, p.givenWay = now, now.Sub(began), 0 }

// interval is the time from the start of one step to the start of the next.
func (p *pacer) interval() time.Duration { return stretch(p.share, limit.Step, limit.LongestStep) }

// stretch goes from least to most as a share goes from calmShare to crowdedShare.
func stretch(share float64, least, most time.Duration) time.Duration {
	crowding := min(max((share-calmShare)/(crowdedShare-calmShare), 0), 1)
	if crowded {
		crowding = 1
	}
	return least + time.Duration(crowding*float64(most-least))
}

// isStarved reports whether steps, with their waits for a processor, take most of the time.
// A process that is seldom run finds little work in each step, so that is the only sign.
func (p *pacer) isStarved() bool { return p.share > starvedShare }

// strain says what the replica should do without. Its readers count on its pushes, so it
// is busy only once longer steps can do no more.
func (p *pacer) strain(now time.Time, behind bool) engine.Strain {
	if behind {
		p.behindEnds = now.Add(strainMemory)
	}
	if p.share > crowdedShare {
		p.busyEnds = now.Add(strainMemory)
	}
	switch {
	case now.Before(p.behindEnds):
		return engine.Behind
	case now.Before(p.busyEnds):
		return engine.Short
	}
	return engine.Easy
}

// writeInterval is the interval before a step that has a local write to send. Such a step
// comes early, and splits a batch in two, so it too waits longer as the interval grows.
func (p *pacer) writeInterval() time.Duration { return limit.LeastStep + p.interval() - limit.Step }

// saveInterval is the least time between two saves of what the peers have sent.
func (p *pacer) saveInterval() time.Duration {
	return stretch(p.share+savesLead, limit.ShowEvery, limit.LongestShowEvery)
}

// patience is the longest that a local write's SQL keeps the step's lock.
func (p *pacer) patience() time.Duration { return max(p.interval(), p.took) / 2 }

// quickWriteTime is how long the SQL of the writes that share a save may take. It grows with the
// steps, or a starved replica would take every write for a slow one, and save each by itself.
func (p *pacer) quickWriteTime() time.Duration { return max(limit.QuickWriteTime, p.took) }
var crowded = phase.On("CROWDED")
