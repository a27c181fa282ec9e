package tuning

import (
	"runtime"
	"time"
)

// A replica that keeps up needs a fraction of one core, in short bursts. The runtime wakes
// a spare thread for each burst, and the collector borrows every idle one and then waits for
// the slowest. On a busy machine that costs more delay than it saves. So the process runs on
// few threads, and takes all the cores only while it keeps those few busy: in a join, a
// rebuild, a mass invalidation or a crowd of queries. A process that is starved cannot keep
// them busy, and so does not add threads to a machine that is already short.
const (
	// fewThreads lets a step run beside a save, or beside one long query.
	fewThreads = 2

	// These are in cores, averaged over the time between two looks.
	widenAbove  = 1.25
	narrowBelow = 0.9
	idleBelow   = 0.02

	lookGap     = 100 * time.Millisecond
	idleLookGap = 500 * time.Millisecond
	// narrowAfter is how long the use must stay low before the cores are given up.
	narrowAfter = time.Second
)

// A governor decides from the process's use of the processor whether it needs every core.
type governor struct {
	wide bool          // it has every core
	calm time.Duration // how long the use has been below narrowBelow
}

// look takes in that the process has used so much processor time in the time elapsed since
// the last look. It returns when to look again.
func (g *governor) look(used, elapsed time.Duration) time.Duration {
	cores := float64(used) / float64(elapsed)
	if cores < narrowBelow {
		g.calm += elapsed
	} else {
		g.calm = 0
	}
	switch {
	case cores > widenAbove:
		g.wide = true
	case g.calm >= narrowAfter:
		g.wide = false
	}
	if cores < idleBelow {
		return idleLookGap
	}
	return lookGap
}

// governThreads sets GOMAXPROCS for as long as the process runs. It returns at once on a
// system that does not say how much processor time a process has used.
func governThreads() {
	used, known := processorTime()
	if !known {
		return
	}
	g := governor{wide: true}
	for looked, gap := time.Now(), lookGap; ; {
		time.Sleep(gap)
		now, wasWide := time.Now(), g.wide
		usedNow, _ := processorTime()
		gap = g.look(usedNow-used, now.Sub(looked))
		looked, used = now, usedNow
		switch {
		case g.wide && !wasWide:
			runtime.SetDefaultGOMAXPROCS()
		case wasWide && !g.wide:
			runtime.GOMAXPROCS(fewThreads)
		}
	}
}
