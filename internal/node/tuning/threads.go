package tuning

import (
	"runtime"
	"sync/atomic"
	"time"
)

// A replica that keeps up needs a fraction of one core, in short bursts. The runtime wakes
// a spare thread for each burst, and the collector borrows every idle one and then waits for
// the slowest. On a busy machine that costs more delay than it saves. So the process runs on
// few threads, and takes all the cores only while it keeps those few busy: in a join, a
// rebuild, a mass invalidation or a crowd of queries. A process that is starved cannot keep
// them busy, and so does not add threads to a machine that is already short.
//
// While it keeps up, it runs on one. A second thread costs several percent more, and whenever the system
// takes the processor from either, the other soon waits for it. See journal/a-hundred-on-one-machine.md.
type width int

const (
	oneThread width = iota + 1
	// twoThreads lets a step run beside a save, or beside one long query.
	twoThreads
	everyCore
)

const (
	// These are in cores, averaged over the time between two looks.
	twoAbove     = 0.7
	oneBelow     = 0.5
	twoFullAbove = 1.25
	twoBelow     = 0.9

	// lookGap is how much processor time the process uses between two looks.
	lookGap = 50 * time.Millisecond
	// narrowAfter is how long the use must stay low before threads are given up.
	narrowAfter = time.Second
	// retireGap is the least time between two counts of the threads.
	retireGap = 2 * time.Second
)

// hubWeight is how many times over a hub's use counts. Its steps, its writers and its saves each want a thread, and every write
// in the network waits while a step has none. A hub whose host takes much of its time could otherwise never earn one.
const hubWeight = 3

var isHub atomic.Bool

// SetHub says whether the replica is a busy hub.
func SetHub(hub bool) { isHub.Store(hub) }

// A governor decides from the process's use of the processor how many threads it needs.
type governor struct {
	width width
	calm  time.Duration // how long fewer would have done
}

// look takes in that the process has used so much processor time in the time elapsed since
// the last look.
func (g *governor) look(used, elapsed time.Duration) {
	if isHub.Load() {
		used *= hubWeight
	}
	needed := g.needed(float64(used) / float64(elapsed))
	g.calm += elapsed
	if needed >= g.width || g.calm >= narrowAfter {
		g.width, g.calm = needed, 0
	}
}

// needed is the width that suits a use of so many cores, at the present width.
func (g *governor) needed(cores float64) width {
	switch {
	case cores < oneBelow, g.width == oneThread && cores <= twoAbove:
		return oneThread
	case g.width == twoThreads && cores > twoFullAbove:
		return everyCore
	case g.width == everyCore && cores >= twoBelow:
		return everyCore
	}
	return twoThreads
}

var bursts = make(chan struct{}, 1)

// ExpectBurst says that work for several cores is beginning. Two looks would take a third of its time to find that out.
// It does nothing unless the settings have been applied.
func ExpectBurst() {
	select {
	case bursts <- struct{}{}:
		runtime.Gosched()
	default:
	}
}

// govern sets GOMAXPROCS and GOGC if asked to, and reviews the timer slack, for as long as the process runs. It returns at once on a
// system that does not say how much processor time a process has used.
func govern(tunesThreads, tunesGarbage bool) {
	used, known := processorTime()
	if !known {
		return
	}
	g, looked := governor{width: twoThreads}, time.Now()
	if tunesThreads {
		runtime.GOMAXPROCS(int(g.width))
	}
	var retired time.Time
	garbage := collector{percent: leastGCPercent}
	for ticks := looks(); ; {
		isBurst := false
		select {
		case <-bursts:
			isBurst = true
		case <-ticks:
		}
		now, was := time.Now(), g.width
		usedNow, _ := processorTime()
		g.look(usedNow-used, now.Sub(looked))
		if isBurst {
			g = governor{width: everyCore}
		}
		garbage.isCrowdedPhone = reviewSlack(func(c *slackChooser) { c.isQuiet = g.width == oneThread })
		if tunesGarbage {
			garbage.look(usedNow-used, now.Sub(looked))
		}
		looked, used = now, usedNow
		switch {
		case g.width == was || !tunesThreads:
		case g.width == everyCore:
			runtime.SetDefaultGOMAXPROCS()
		default:
			runtime.GOMAXPROCS(int(g.width))
		}
		if tunesThreads && g.width != everyCore && now.Sub(retired) >= retireGap {
			retired = now
			retireSpareThreads()
		}
	}
}
