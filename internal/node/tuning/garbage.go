package tuning

import (
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
	"time"
)

const (
	// leastGCPercent is how much garbage may gather, as a percentage of the live heap. Go's own
	// 100 saves a few percent of the processor, and takes a third more memory.
	leastGCPercent = 40
	// A process that uses over workingAbove cores may let its heap reach workingHeap bytes, until it uses under
	// workingBelow. A collection takes some milliseconds however small the heap, and a large heap gains nothing.
	workingHeap                = 24 << 20
	workingAbove, workingBelow = 0.1, 0.06
	// Likewise a busy process may gather busyGarbage bytes, as an import or a join would otherwise
	// collect dozens of times a second.
	busyGarbage          = 32 << 20
	busyAbove, busyBelow = 0.7, 0.5
	// A replica that is short of time may gather shortGarbage bytes. Its backlog doubles the heap that each collection marks.
	shortGarbage = 64 << 20
	// mostGCPercent keeps Go's least heap, which is 4 MB for each 100 percent, within workingHeap.
	mostGCPercent = 400
	percentStep   = 20
)

var isShort atomic.Bool

// SetShort says whether a replica is short of processor time. The process then counts as busy, however little it is run.
func SetShort(short bool) { isShort.Store(short) }

// A collector sets how much garbage may gather, by how busy the process is.
type collector struct {
	percent           int // as it was last set
	isWorking, isBusy bool
	// isCrowdedPhone is set by the governor for a last hop on a crowded machine. Such a process counts as working,
	// however little it uses: all the machine's phones wait for each one's collections. See journal/crowded-phones.md.
	isCrowdedPhone bool
}

// look is as governor.look.
func (c *collector) look(used, elapsed time.Duration) {
	if percent := c.suitable(float64(used)/float64(elapsed), liveHeap); percent != c.percent {
		c.percent = percent
		debug.SetGCPercent(percent)
	}
}

// suitable is the percentage for a use of so many cores. It goes in steps, since each change stops the process briefly.
func (c *collector) suitable(cores float64, liveHeap func() uint64) int {
	c.isBusy = cores > busyAbove || c.isBusy && cores >= busyBelow
	c.isWorking = cores > workingAbove || c.isWorking && cores >= workingBelow
	if !c.isWorking && !c.isCrowdedPhone && !isShort.Load() {
		return leastGCPercent
	}
	live := liveHeap() + 1
	garbage := workingHeap - min(live, workingHeap)
	if isShort.Load() {
		garbage = shortGarbage
	} else if c.isBusy {
		garbage = busyGarbage
	}
	percent := int(min(100*garbage/live, mostGCPercent))
	return max(percent-percent%percentStep, leastGCPercent)
}

func liveHeap() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
