//go:build linux

package bench

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
)

// A Series has one value for each second of a run, from the start of the warm-up.
type Series []int32

// set gives a second its value. The seconds that were skipped stay zero.
func (s *Series) set(second int, value int64) {
	for len(*s) <= second {
		*s = append(*s, 0)
	}
	(*s)[second] = int32(min(value, math.MaxInt32))
}

// during is the values of the seconds from one up to another, as far as there are any.
func (s Series) during(from, to int) Series { return s[min(from, len(s)):min(to, len(s))] }

func (s Series) sum() (total float64) {
	for _, v := range s {
		total += float64(v)
	}
	return total
}

// mean is NaN for an empty series.
func (s Series) mean() float64 { return s.sum() / float64(len(s)) }

// A ReplicaTimeline is what one replica did in each second.
type ReplicaTimeline struct {
	CPUMillis  Series
	Shown      Series // operations
	ResidentMB Series
}

// A MachineTimeline is how a machine fared in each second.
type MachineTimeline struct {
	IdlePermille   Series
	StolenPermille Series
	LabMillis      Series // the lab's own processor time, the liars' and the link's included
	ReceivedKB     Series // by the mean node, with headers; zero where that is unknown
	// FsyncMicros has fsyncProbes values for each second.
	FsyncMicros Series
}

// fsyncProbes is how many times a second the lab times an fsync on the replicas' disk.
const fsyncProbes = 4

// progressEvery is the seconds between two lines that say how a run is going.
const progressEvery = 10

// A reading is the counters from which the timelines are worked out.
type reading struct {
	machine  cluster.CPUSeconds
	lab      time.Duration
	received int64
	cpu      []time.Duration // for each of the Replicas
	position []int           // likewise
}

func (r *Run) read() reading {
	now := reading{machine: cluster.MachineCPU(), lab: cluster.ProcessCPU(os.Getpid()), received: r.meanReceived()}
	for i, replica := range r.Replicas {
		position, _ := r.watchers[i].Progress()
		now.cpu = append(now.cpu, replica.CPU())
		now.position = append(now.position, position)
	}
	return now
}

// meanReceived is the bytes that have reached the mean node, or zero if neither the
// lab's link nor a network interface counts them.
func (r *Run) meanReceived() (total int64) {
	if r.link == nil {
		return r.network.Received() / int64(len(r.Replicas)+len(r.liars))
	}
	for _, replica := range r.Replicas {
		total += r.link.Received(replica.Index)
	}
	return total / int64(len(r.Replicas))
}

// keepTimelines fills in the record's timelines, but for the fsyncs, until ctx ends.
func (r *Run) keepTimelines(ctx context.Context) {
	first := max(0, int(time.Since(r.Began)/time.Second))
	r.at(ctx, time.Duration(first)*time.Second)
	before := r.read()
	told := before
	for second := first; r.at(ctx, time.Duration(second+1)*time.Second); second++ {
		now := r.read()
		r.noteSecond(second, before, now)
		before = now
		if (second+1)%progressEvery == 0 {
			r.tellProgress(second+1, told, now)
			told = now
		}
	}
}

func (r *Run) noteSecond(second int, before, now reading) {
	idle, stolen := now.machine.SharesSince(before.machine)
	machine := &r.record.Timeline
	machine.IdlePermille.set(second, int64(1000*idle))
	machine.StolenPermille.set(second, int64(1000*stolen))
	machine.LabMillis.set(second, (now.lab - before.lab).Milliseconds())
	machine.ReceivedKB.set(second, (now.received-before.received)/1000)
	for i, replica := range r.Replicas {
		timeline := &r.record.Replicas[i].Timeline
		timeline.CPUMillis.set(second, max(0, now.cpu[i].Milliseconds()-before.cpu[i].Milliseconds()))
		timeline.Shown.set(second, int64(now.position[i]-before.position[i]))
		timeline.ResidentMB.set(second, replica.Resident()/1e6)
	}
}

func (r *Run) tellProgress(second int, before, now reading) {
	all, byReach := 0, map[int]int{}
	for i := 0; i < len(r.writer.Plan) && r.writer.Plan[i].Due < time.Duration(second)*time.Second; i++ {
		all++
		byReach[r.writer.Plan[i].Reach]++
	}
	// Merges count as positions too, so the backlogs are slightly low.
	least, most := all, 0
	for i, replica := range r.Replicas {
		due := all
		if replica.Follows != flood.AllGroups {
			due = byReach[flood.AllGroups] + byReach[replica.Follows]
		}
		backlog := max(0, r.start(replica)+due-now.position[i])
		least, most = min(least, backlog), max(most, backlog)
	}
	idle, stolen := now.machine.SharesSince(before.machine)
	slog.Info("running", "second", second, "of", (r.Warmup + r.Length).Seconds(), "saved_here", r.writer.Answered(),
		"least_backlog", least, "most_backlog", most, "idle_percent", int(100*idle), "stolen_percent", int(100*stolen))
}

// probeFsyncs times small synced writes beside the replicas' own, until ctx ends.
func (r *Run) probeFsyncs(ctx context.Context) error {
	const every = time.Second / fsyncProbes
	f, err := os.Create(filepath.Join(r.Dir, "fsync-probe"))
	if err != nil {
		return err
	}
	defer f.Close()
	page := make([]byte, 4096)
	for n := max(0, int(time.Since(r.Began)/every)); r.at(ctx, time.Duration(n)*every); n++ {
		began := time.Now()
		_, err := f.Write(page)
		if err := errors.Join(err, f.Sync()); err != nil {
			return err
		}
		r.record.Timeline.FsyncMicros.set(n, time.Since(began).Microseconds())
	}
	return nil
}
