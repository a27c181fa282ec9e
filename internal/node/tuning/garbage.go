package tuning

import (
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// leastGCPercent is how much garbage may gather, as a percentage of the live heap. Go's own
	// 100 saves a few percent of the processor, and takes a third more memory.
	leastGCPercent = 40
	// A process that uses over busyAbove cores may gather busyGarbage bytes, as an import or a join would
	// otherwise collect its small heap dozens of times a second. That lasts until it uses under busyBelow.
	busyGarbage          = 16 << 20
	busyAbove, busyBelow = 0.7, 0.5
	// mostGCPercent keeps Go's least heap, which is 4 MB for each 100 percent, within busyGarbage.
	mostGCPercent = 400
)

// A collector sets how much garbage may gather, by how busy the process is.
type collector struct {
	percent int // as it was last set
	isBusy  bool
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
	if !c.isBusy {
		return leastGCPercent
	}
	percent := int(min(100*busyGarbage/(liveHeap()+1), mostGCPercent))
	return max(percent-percent%leastGCPercent, leastGCPercent)
}

func liveHeap() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
