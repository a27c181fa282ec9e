package sim

import (
	"flag"
	"runtime/debug"
	"testing"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

// This runs the largest surges. It is off because each takes 5 minutes and 8 GB. Set it after a change to heads or
// merges. It has no gain to measure. See journal/bugs/peak-backlog.md.
var peakBacklog = flag.Bool("peak-backlog", false, "run the two cases with 40,000 writers, which take 5 minutes and 8 GB each")

// A peakBacklogRun is six replicas that 40,000 writers keep about 65% busy, at 2,000 writes a second.
type peakBacklogRun struct {
	*world
	replicas []*node
	written  int           // row changes
	made     int           // those, and the merges that they needed
	shown    map[*node]int // row changes
	merged   int           // merges that the first replica has shown
	stopped  bool
}

const peakBacklogRate = 2000

// newPeakBacklogRun returns after 15 calm seconds. The writes go on for so much longer.
func newPeakBacklogRun(t *testing.T, length time.Duration, mostUnshown int) *peakBacklogRun {
	if !*peakBacklog {
		t.Skip("it needs -peak-backlog")
	}
	before := debug.SetMemoryLimit(8 << 30)
	t.Cleanup(func() { debug.SetMemoryLimit(before) })
	costs := Costs{Step: 300 * time.Microsecond, Verify: 100 * time.Microsecond, Parent: 270, Show: 60 * time.Microsecond, Fsync: 4 * time.Millisecond}
	r := &peakBacklogRun{world: newWorld(1, simnet.FieldPath, simnet.FieldLine), shown: map[*node]int{}}
	t.Cleanup(r.close)
	_, r.replicas = r.build(Load{Replicas: 6, Writers: 6, Population: 40_000, Costs: costs})
	r.Run(4 * time.Second)
	r.onSave = func(n *node, o *op.Op) {
		if o.Body.Kind() != op.KindMerge {
			r.shown[n]++
		} else if n == r.replicas[0] {
			r.merged++
		}
	}
	const calm = 15 * time.Second
	r.Poisson(peakBacklogRate, r.Now().Add(calm+length), func() { r.writeUpTo(mostUnshown) })
	r.Run(calm)
	return r
}

// writeUpTo stops all writing once so many operations are unshown. The writers' merges would otherwise fill any memory.
func (r *peakBacklogRun) writeUpTo(mostUnshown int) {
	if r.stopped {
		return
	}
	writer := pick(r.world, r.remoteWriters)
	seq := writer.pen.Seq
	r.writeRemotely(writer)
	r.written++
	r.made += int(writer.pen.Seq - seq)
	r.stopped = r.made-r.merged-r.shown[r.replicas[0]] > mostUnshown
}

// converge lets the writes end, which takes so long at most, and then times what is left.
func (r *peakBacklogRun) converge(t *testing.T, length time.Duration) {
	const tick = 250 * time.Millisecond
	for end := r.Now().Add(length); r.Now().Before(end) && !r.stopped; {
		r.Run(tick)
	}
	start := r.Now()
	for _, n := range r.replicas {
		for r.shown[n] < r.written && r.err == nil && r.Now().Sub(start) < 10*time.Minute {
			r.Run(tick)
		}
	}
	took := r.Now().Sub(start)
	t.Logf("%d writes needed %d merges, and had all shown %v after the last", r.written, r.made-r.written, took)
	if took > convergeWithin || r.err != nil {
		t.Errorf("the promise is %v: %v", convergeWithin, r.err)
	}
}

// Four times the peak leaves over 130,000 operations held back. If the window gave way, each write would need dozens of merges.
func TestASurgeAmongManyWritersIsMadeUpInTime(t *testing.T) {
	const surge, length, mostUnshown = 20 * time.Second, 80 * time.Second, 140_000
	r := newPeakBacklogRun(t, length, mostUnshown)
	r.Poisson(3*peakBacklogRate, r.Now().Add(surge), func() { r.writeUpTo(mostUnshown) })
	r.converge(t, length)
}

// The rate never exceeds the peak, and the writes stop as the partition heals.
func TestAPartitionAtPeakIsMadeUpInTime(t *testing.T) {
	const length = 90 * time.Second
	r := newPeakBacklogRun(t, length, 200_000)
	r.halve()
	r.After(length, r.Heal)
	r.converge(t, length)
}
