//go:build linux

package bench

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/plot"
)

// A course is how a run went over time, in enough detail to say where a collapse
// began and what ran out. Its seconds count from the start of the warm-up.
type course struct {
	*Summary
	seconds  int
	lags     [][]float64 // for each of the replicas and each second; see Summary.lag
	backlogs []Series    // likewise
}

// behindSeconds is the lag at which a replica counts as having fallen behind.
const behindSeconds = 2

func (s *Summary) course() *course {
	c := &course{Summary: s, seconds: int(math.Ceil(s.measured().To.Seconds()))}
	for _, r := range s.replicas {
		lags, backlogs := s.lag(r, c.seconds)
		c.lags, c.backlogs = append(c.lags, lags), append(c.backlogs, backlogs)
	}
	return c
}

// A window is the figures of a few seconds of a run.
type window struct {
	From         int    `json:"from_s"`
	P50          figure `json:"p50_ms"`
	P99          figure `json:"p99_ms"`
	Behind       int    `json:"behind"` // replicas, at the window's end
	WorstLag     figure `json:"worst_lag_s"`
	LeastBacklog int32  `json:"least_backlog"`
	MostBacklog  int32  `json:"most_backlog"`
	Shown        figure `json:"shown_per_s"`   // by the mean replica
	CPU          figure `json:"cpu_us_per_op"` // for each operation shown, as are the bytes
	Bytes        figure `json:"net_bytes_per_op"`
	Parents      figure `json:"parents_per_op"`
	ResidentMB   figure `json:"worst_rss_mb"`
	MeanIdle     figure `json:"mean_idle_percent"`
	LeastIdle    figure `json:"least_idle_percent"`
	MostStolen   figure `json:"most_stolen_percent"`
	LongestFsync figure `json:"longest_fsync_ms"`
}

func (c *course) windows(length int) (all []window) {
	delays := c.latencies(load.Period{To: c.measured().To}, steady, steady).BySecond
	for from := 0; from < c.seconds; from += length {
		to := min(from+length, c.seconds)
		delay := merged(delays[from:to])
		w := window{From: from, P50: rounded(delay.Quantile(0.5)), P99: rounded(delay.Quantile(0.99))}
		c.addReplicas(&w, from, to)
		c.addMachines(&w, from, to)
		all = append(all, w)
	}
	return all
}

func rounded(v float64) figure { return figure(math.Round(v)) }

func (c *course) addReplicas(w *window, from, to int) {
	var shown, cpuMillis float64
	w.LeastBacklog = math.MaxInt32
	for i, r := range c.replicas {
		lag := c.lags[i][to-1]
		if lag >= behindSeconds {
			w.Behind++
		}
		w.WorstLag = max(w.WorstLag, figure(lag))
		w.LeastBacklog, w.MostBacklog = min(w.LeastBacklog, c.backlogs[i][to-1]), max(w.MostBacklog, c.backlogs[i][to-1])
		w.ResidentMB = max(w.ResidentMB, figure(greatest(r.Timeline.ResidentMB.during(from, to))))
		shown += r.Timeline.Shown.during(from, to).sum()
		cpuMillis += r.Timeline.CPUMillis.during(from, to).sum()
	}
	each := shown / float64(len(c.replicas))
	w.Shown = rounded(each / float64(to-from))
	w.CPU = rounded(1000 * cpuMillis / shown)
	w.Bytes = rounded(1000 * c.mean(func(m *machine) float64 { return m.Timeline.ReceivedKB.during(from, to).sum() }) / each)
}

func (c *course) addMachines(w *window, from, to int) {
	var ops, parents int
	w.LeastIdle = 100
	for _, m := range c.machines {
		fared := m.fared(from, to)
		w.LeastIdle = min(w.LeastIdle, fared.Idle)
		w.MostStolen = max(w.MostStolen, fared.Stolen)
		w.LongestFsync = max(w.LongestFsync, fared.LongestFsync)
		saved := m.saved(from, to)
		ops += saved.Ops
		parents += saved.Parents
	}
	w.MeanIdle = rounded(c.mean(func(m *machine) float64 { return float64(m.fared(from, to).Idle) }))
	w.Parents = rounded(float64(parents) / float64(ops))
}

func greatest(s Series) int32 { return slices.Max(append(Series{0}, s...)) }

// A condition is how a machine fared for some seconds.
type condition struct {
	Idle         figure `json:"idle_percent"`
	Stolen       figure `json:"stolen_percent"`
	LongestFsync figure `json:"longest_fsync_ms"`
}

func (m *machine) fared(from, to int) condition {
	return condition{
		Idle:         rounded(m.Timeline.IdlePermille.during(from, to).mean() / 10),
		Stolen:       rounded(m.Timeline.StolenPermille.during(from, to).mean() / 10),
		LongestFsync: rounded(float64(greatest(m.fsyncs(from, to))) / 1000),
	}
}

func (m *machine) fsyncs(from, to int) Series {
	return m.Timeline.FsyncMicros.during(from*fsyncProbes, to*fsyncProbes)
}

// A straggler is a replica that fell behind, with what it and its machine were
// doing in the five seconds before it first did.
type straggler struct {
	At       int    `json:"at_s"`
	Node     int    `json:"replica"`
	Machine  int    `json:"machine"`
	Links    int    `json:"links"`
	WorstLag figure `json:"worst_lag_s"`
	Seconds  int    `json:"behind_s"`
	Cores    figure `json:"cores"`
	condition
}

// stragglers lists the healthy replicas that fell behind, the earliest first.
func (c *course) stragglers() (all []straggler) {
	const before = 5
	for i, r := range c.replicas {
		at := slices.IndexFunc(c.lags[i], func(lag float64) bool { return lag >= behindSeconds })
		if at < 0 || !healthy(r) {
			continue
		}
		from, to := max(0, at+1-before), at+1
		s := straggler{At: at, Node: r.Node, Machine: r.on.Machine, Links: r.Links, WorstLag: figure(slices.Max(c.lags[i])),
			Cores: figure(r.Timeline.CPUMillis.during(from, to).mean() / 1000), condition: r.on.fared(from, to)}
		for _, lag := range c.lags[i] {
			if lag >= behindSeconds {
				s.Seconds++
			}
		}
		all = append(all, s)
	}
	slices.SortStableFunc(all, func(a, b straggler) int { return cmp.Compare(a.At, b.At) })
	return all
}

// A replicaBacklog is how far one replica fell behind.
type replicaBacklog struct {
	Node    int   `json:"replica"`
	Writes  bool  `json:"writes"` // with its own key
	Peak    int32 `json:"peak_backlog"`
	PeakAt  int   `json:"peak_at_s"`
	LevelAt int   `json:"level_at_s"` // from when on it lagged by under behindSeconds
	Last    int32 `json:"last_backlog"`
}

// backlogsByReplica lists the replicas that fell behind, the last to catch up first.
func (c *course) backlogsByReplica() (all []replicaBacklog) {
	writes := map[int]bool{}
	for i := range c.plan {
		writes[c.plan[i].Origin] = writes[c.plan[i].Origin] || !c.plan[i].Remote()
	}
	for i, r := range c.replicas {
		backlogs := c.backlogs[i]
		b := replicaBacklog{Node: r.Node, Writes: writes[r.Node], Peak: slices.Max(backlogs), Last: backlogs[c.seconds-1]}
		b.PeakAt = slices.Index(backlogs, b.Peak) + 1
		for second, lag := range c.lags[i] {
			if lag >= behindSeconds {
				b.LevelAt = second + 2
			}
		}
		if b.LevelAt > 0 {
			all = append(all, b)
		}
	}
	slices.SortStableFunc(all, func(a, b replicaBacklog) int {
		return cmp.Or(cmp.Compare(b.LevelAt, a.LevelAt), cmp.Compare(b.Last, a.Last))
	})
	return all
}

// A machineMinutes is how one machine fared in each measured minute.
type machineMinutes struct {
	Machine int      `json:"machine"`
	Idle    []figure `json:"idle_percent"`
	Stolen  []figure `json:"stolen_percent"`
	Fsync   []figure `json:"fsync_p99_ms"`
}

func (c *course) minutes(m *machine) machineMinutes {
	minutes := machineMinutes{Machine: m.Machine}
	for from := int(c.Warmup / time.Second); from < c.seconds; from += 60 {
		to := min(from+60, c.seconds)
		var fsyncs Histogram
		for _, micros := range m.fsyncs(from, to) {
			fsyncs.Add(time.Duration(micros) * time.Microsecond)
		}
		fared := m.fared(from, to)
		minutes.Idle = append(minutes.Idle, fared.Idle)
		minutes.Stolen = append(minutes.Stolen, fared.Stolen)
		minutes.Fsync = append(minutes.Fsync, rounded(fsyncs.Quantile(0.99)))
	}
	return minutes
}

func (s *Summary) reportCourse(r *Result) {
	const mostStragglers, mostBacklogs = 12, 40
	c := s.course()
	var minutes []machineMinutes
	var stolen, fsync figure
	for _, m := range s.machines {
		fared := c.minutes(m)
		minutes = append(minutes, fared)
		stolen = max(stolen, slices.Max(fared.Stolen))
		fsync = max(fsync, slices.Max(fared.Fsync))
	}
	slices.SortFunc(minutes, func(a, b machineMinutes) int { return cmp.Compare(a.Machine, b.Machine) })
	r.Set("worst_minute_stolen_percent", float64(stolen))
	r.Set("worst_minute_fsync_p99_ms", float64(fsync))
	stragglers := c.stragglers()
	r.Set("fell_behind", float64(len(stragglers)))
	if len(stragglers) > 0 {
		r.Set("first_behind", stragglers[:min(len(stragglers), mostStragglers)])
	}
	if backlogs := c.backlogsByReplica(); len(backlogs) > 0 {
		r.Set("backlogs", backlogs[:min(len(backlogs), mostBacklogs)])
	}
	r.Set("timeline", c.windows(windowSeconds))
	r.Set("machines_by_minute", minutes)

	var each []map[string]float64
	for _, m := range s.machines {
		each = append(each, m.Metrics)
	}
	metrics := map[string]figure{}
	for name, mean := range meanOfEach(each) {
		metrics[name] = figure(mean)
	}
	r.Set("mean_metrics", metrics)
}

// charts draws how lag and processor time were spread over the replicas, and how the machines fared.
func (c *course) charts() map[string]plot.Chart {
	const x = "seconds into the run"
	lag := plot.Chart{Title: "How far behind the writers a replica is", X: x, Y: "s"}
	cpu := plot.Chart{Title: "Processor time of one replica", X: x, Y: "cores"}
	for _, percentile := range []int{50, 90, 99, 100} {
		across := func(of func(replica, second int) float64) plot.Line {
			line := plot.Line{Name: fmt.Sprint("p", percentile)}
			values := make([]float64, len(c.replicas))
			for second := range c.seconds {
				for i := range values {
					values[i] = of(i, second)
				}
				slices.Sort(values)
				line.Points = append(line.Points, plot.Point{X: float64(second + 1), Y: values[(len(values)-1)*percentile/100]})
			}
			return line
		}
		lag.Lines = append(lag.Lines, across(func(i, second int) float64 { return c.lags[i][second] }))
		cpu.Lines = append(cpu.Lines, across(func(i, second int) float64 {
			return c.replicas[i].Timeline.CPUMillis.during(second, second+1).sum() / 1000
		}))
	}
	machines := plot.Chart{Title: "The machines' processors", X: x, Y: "%",
		Lines: []plot.Line{{Name: "mean idle"}, {Name: "least idle"}, {Name: "most stolen"}}}
	for _, w := range c.windows(2) {
		for i, y := range []figure{w.MeanIdle, w.LeastIdle, w.MostStolen} {
			machines.Lines[i].Points = append(machines.Lines[i].Points, plot.Point{X: float64(w.From + 1), Y: float64(y)})
		}
	}
	return map[string]plot.Chart{"lag-over-time": lag, "cpu-over-time": cpu, "machines-over-time": machines}
}
