//go:build linux

package bench

import (
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/load"
)

// A sampled is a write that one machine followed to its replicas.
type sampled struct {
	n     int // in the plan
	place int // among the machine's Tags, or -1 if no replica there ever showed it
}

// findSamples lists, for each machine, the writes that it followed.
func (s *Summary) findSamples() {
	tags := make([]load.Tag, len(s.plan))
	for n := range tags {
		tags[n] = load.Tag(n) // a write with no answer has no id to be sampled by, and arrives nowhere
	}
	wroteNothing := make([]bool, len(s.plan))
	for _, f := range s.facts {
		tags[f.N], wroteNothing[f.N] = load.TagOf(f.Op), f.Op == op.ID{}
	}
	for _, m := range s.machines {
		places := map[load.Tag]int{}
		for place, tag := range m.Tags {
			places[tag] = place
		}
		sample := s.sample(m.Common, m.Machine)
		for n, tag := range tags {
			if !sample.Has(tag) || wroteNothing[n] || s.byNode[s.plan[n].Origin].on == nil {
				continue
			}
			place, shown := places[tag]
			if !shown {
				place = -1
			}
			m.samples = append(m.samples, sampled{n, place})
		}
	}
}

// shown is when a sampled write showed, by the replica's machine's clock.
func (r attached) shown(w sampled) (time.Duration, bool) {
	if w.place < 0 || r.Lags[w.place] == 0 {
		return 0, false
	}
	return r.on.First[w.place] + time.Duration(r.Lags[w.place]-1)*lagUnit, true
}

// estimateClocks assumes that the fastest write from one machine to another
// takes as long as the fastest back, so that any difference is their clocks'. Each machine goes by
// its median pair, since the only sampled write of some pair may have been stuck on a hub that was down.
func (s *Summary) estimateClocks() {
	fastest := map[[2]*machine]time.Duration{}
	for _, to := range s.machines {
		for _, w := range to.samples {
			if w.place < 0 {
				continue
			}
			write := s.plan[w.n]
			pair := [2]*machine{s.byNode[write.Origin].on, to}
			took := to.First[w.place] - write.Due
			if least, ok := fastest[pair]; !ok || took < least {
				fastest[pair] = took
			}
		}
	}
	for _, a := range s.machines {
		leads := make([]time.Duration, len(s.machines)) // zero where a pair lacks a write
		for i, b := range s.machines {
			in, ok1 := fastest[[2]*machine{b, a}]
			out, ok2 := fastest[[2]*machine{a, b}]
			if ok1 && ok2 {
				leads[i] = (in - out) / 2
			}
		}
		slices.Sort(leads)
		a.ahead = (leads[(len(leads)-1)/2] + leads[len(leads)/2]) / 2
	}
}

// A kind picks out some replicas.
type kind func(attached) bool

func anyReplica(attached) bool  { return true }
func steady(r attached) bool    { return !r.Churned }
func healthy(r attached) bool   { return !r.Churned && !r.Starved }
func starved(r attached) bool   { return !r.Churned && r.Starved }
func limited(r attached) bool   { return !r.Churned && r.Limited }
func unlimited(r attached) bool { return !r.Churned && !r.Limited }
func hub(r attached) bool       { return !r.Churned && r.State.Follows == flood.AllGroups }
func phone(r attached) bool     { return !r.Churned && r.Phone }

// Latencies are the times from a write's being due to its showing on another
// honest replica, over (write, replica) pairs.
type Latencies struct {
	All         Histogram
	Root        Histogram          // of the writes to a partitioned database's root
	Uncorrected Histogram          // by the machines' clocks as they were
	ByReplica   map[int]*Histogram // by receiver
	BySecond    []Histogram        // by when the write was due, from the period's start
}

// latencies covers the writes that were due in a period, from one kind of replica to another.
func (s *Summary) latencies(period load.Period, from, to kind) *Latencies {
	seconds := max(0, period.Length()+time.Second-1) / time.Second
	l := &Latencies{ByReplica: map[int]*Histogram{}, BySecond: make([]Histogram, seconds)}
	for _, r := range s.replicas {
		if !to(r) {
			continue
		}
		own := new(Histogram)
		l.ByReplica[r.Node] = own
		for _, w := range r.on.samples {
			write := &s.plan[w.n]
			if !period.Has(write.Due) || !write.Reaches(r.State.Follows) {
				continue
			}
			origin := s.byNode[write.Origin]
			if origin.Node == r.Node || !from(origin) {
				continue
			}
			second := &l.BySecond[(write.Due-period.From)/time.Second]
			isInRoot := write.Reach == flood.AllGroups
			at, shown := r.shown(w)
			if !shown {
				own.Never()
				if isInRoot {
					l.Root.Never()
				}
				second.Never()
				l.Uncorrected.Never()
				continue
			}
			delay := at - write.Due - (r.on.ahead - origin.on.ahead)
			own.Add(delay)
			if isInRoot {
				l.Root.Add(delay)
			}
			second.Add(delay)
			l.Uncorrected.Add(at - write.Due)
		}
		l.All.Merge(own)
	}
	return l
}

// windows gives a quantile for each window of so many seconds. A last one of under
// half that length counts with the one before.
func (l *Latencies) windows(seconds int, q float64) (quantiles []float64) {
	for rest := l.BySecond; len(rest) > 0; {
		n := seconds
		if 2*len(rest) < 3*seconds {
			n = len(rest)
		}
		quantiles = append(quantiles, merged(rest[:n]).Quantile(q))
		rest = rest[n:]
	}
	return quantiles
}

// worstReplica is the greatest p99 of any one receiver.
func (l *Latencies) worstReplica() (worst float64) {
	for _, h := range l.ByReplica {
		if h.total > 0 {
			worst = max(worst, h.Quantile(0.99))
		}
	}
	return worst
}

// currentMillis is the p99 under which replicas count as having recovered.
const currentMillis = 1000

// recovery is the seconds from the period's start until the p99 is under
// currentMillis to stay: in that second, in the next five together, and in all the
// rest together. It is infinite if the load ended first.
func (l *Latencies) recovery() float64 {
	current := func(seconds []Histogram) bool { return merged(seconds).Quantile(0.99) < currentMillis }
	for i := range l.BySecond {
		rest := l.BySecond[i:]
		if current(rest[:1]) && current(rest[:min(5, len(rest))]) && current(rest) {
			return float64(i)
		}
	}
	return math.Inf(1)
}

// lag gives, at the end of each of so many seconds, how long before that the healthy
// replicas had been due to make as many writes as this one has shown. Going by a count,
// it is not swayed by a few writes that are stuck at their origin. It also gives the backlogs: how many fewer it has shown than are due.
func (s *Summary) lag(r attached, seconds int) (lags []float64, backlogs Series) {
	var due, shown []time.Duration
	for _, w := range r.on.samples {
		write := &s.plan[w.n]
		if !write.Reaches(r.State.Follows) || !healthy(s.byNode[write.Origin]) {
			continue
		}
		due = append(due, write.Due)
		if at, ok := r.shown(w); ok {
			shown = append(shown, at)
		}
	}
	slices.Sort(shown)
	lags, backlogs = make([]float64, seconds), make(Series, seconds)
	for second := range lags {
		now := time.Duration(second+1) * time.Second
		count, _ := slices.BinarySearch(shown, now)
		if count < len(due) {
			lags[second] = max(0, now-due[count]).Seconds()
			dueByNow, _ := slices.BinarySearch(due, now)
			backlogs[second] = int32(max(0, dueByNow-count) * len(s.plan) / len(r.on.samples))
		}
	}
	return lags, backlogs
}
