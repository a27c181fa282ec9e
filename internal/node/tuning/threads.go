package tuning

import (
	"runtime"
	"time"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A replica that keeps up needs a fraction of one core, in short bursts. The runtime wakes
// a spare thread for each burst, and the collector borrows every idle one and then waits for
// the slowest. On a busy machine that costs more delay than it saves. So the process runs on
// few threads, and takes all the cores only while it keeps those few busy: in a join, a
// rebuild, a mass invalidation or a crowd of queries. A process that is starved cannot keep
// them busy, and so does not add threads to a machine that is already short.
//
// Under a light load, waking even one spare thread is a tenth of all that the process does.
// It then runs on one.
type width int

const (
	oneThread width = iota + 1
	// twoThreads lets a step run beside a save, or beside one long query.
	twoThreads
	everyCore
)

const (
	// These are in cores, averaged over the time between two looks.
	twoAbove     = 0.2
	oneBelow     = 0.12
	twoFullAbove = 1.25
	twoBelow     = 0.9

	// lookGap is how much processor time the process uses between two looks.
	lookGap = 50 * time.Millisecond
	// narrowAfter is how long the use must stay low before threads are given up.
	narrowAfter = time.Second
)

// A governor decides from the process's use of the processor how many threads it needs.
type governor struct {
	width width
	calm  time.Duration // how long fewer would have done
}

// look takes in that the process has used so much processor time in the time elapsed since
// the last look.
func (g *governor) look(used, elapsed time.Duration) {
	needed := g.needed(float64(used) / float64(elapsed))
	g.calm += elapsed
	if needed >= g.width || g.calm >= narrowAfter {
		g.width, g.calm = needed, 0
	}
}

// needed is the width that suits a use of so many cores, at the present width.
func (g *governor) needed(cores float64) width {
	switch {
	case cores < 0.6*limit.KTwo, g.width == oneThread && cores <= limit.KTwo:
		return oneThread
	case g.width == twoThreads && cores > twoFullAbove:
		return everyCore
	case g.width == everyCore && cores >= twoBelow:
		return everyCore
	}
	return twoThreads
}

// govern sets GOMAXPROCS, and perhaps GOGC, for as long as the process runs. It returns at once on a
// system that does not say how much processor time a process has used.
func govern(tunesGarbage bool) {
	used, known := processorTime()
	if !known {
		return
	}
	g, looked := governor{width: twoThreads}, time.Now()
	runtime.GOMAXPROCS(int(g.width))
	garbage := collector{percent: leastGCPercent}
	for range looks() {
		now, was := time.Now(), g.width
		usedNow, _ := processorTime()
		g.look(usedNow-used, now.Sub(looked))
		if tunesGarbage {
			garbage.look(usedNow-used, now.Sub(looked))
		}
		looked, used = now, usedNow
		switch {
		case g.width == was:
		case g.width == everyCore:
			runtime.SetDefaultGOMAXPROCS()
		default:
			runtime.GOMAXPROCS(int(g.width))
		}
	}
}
