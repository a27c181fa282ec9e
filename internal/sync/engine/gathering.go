package engine

import "time"

// A forked key's operations are admitted only within a save (history.Appending). If each save took only those at hand,
// a slow disk would leave the processor idle for most of a flood. So such a save gathers: it stays open while
// steps go on and admit into it, for a time in proportion to what the disk takes over a save.

const (
	// GatherPause is how long a save that is gathering leaves to the steps, before it asks again.
	GatherPause = 10 * time.Millisecond
	// gatherFactor is how many times as long a save may gather as the disk will then take.
	gatherFactor = 2
	// longestGather bounds what that adds to the wait of a local write.
	longestGather = 2 * time.Second
)

// ShouldGather reports whether a save that has been admitting for so long should stay open. DiskTakes is how long
// the disk has lately taken over a save. A barrier ends the gathering, since no peer hears of later operations until it is saved.
func (e *Engine) ShouldGather(openFor, diskTakes time.Duration) bool {
	hasTime := openFor+GatherPause <= min(gatherFactor*diskTakes, longestGather)
	hasBarrier := e.history.Horizon() < e.history.Len()
	return hasTime && !hasBarrier && (e.pool.Ready() > 0 || e.pool.IsBackfilling())
}
