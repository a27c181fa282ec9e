//go:build linux

package bench

import (
	"math"
	"slices"
	"time"

	"tidewatch.example/tidewatch/lab/load"
)

// inFlight is how long before a fault a write may be due, and still be on its way
// when the fault begins. Such writes count as neither calm nor faulty.
const inFlight = 2 * time.Second

// windowSeconds is the length of the windows among which the worst is reported.
const windowSeconds = 10

// until ends a period shortly before the first fault that begins within it.
func (s *Summary) until(p load.Period) load.Period {
	for _, fault := range s.faults() {
		if fault.From > p.From {
			p.To = min(p.To, max(p.From, fault.From-inFlight))
		}
	}
	return p
}

// since is the period from a time of the run to the next fault, or the load's end.
func (s *Summary) since(from time.Duration) load.Period {
	return s.until(load.Period{From: from, To: s.measured().To})
}

// reportFaults says how the network bore each fault, and how soon it recovered.
func (s *Summary) reportFaults(r *Result) {
	first := s.measured().To
	for _, fault := range s.faults() {
		first = min(first, fault.From)
	}
	if first == s.measured().To && s.Cores == 0 {
		return
	}
	calm := load.Period{From: s.Warmup, To: first - inFlight}
	calmP99 := s.latencies(calm, healthy, healthy).All.Quantile(0.99)
	r.Set("calm_p99_ms", calmP99)
	if s.Starvation.Length() > 0 {
		s.reportStarvation(r, calm, calmP99)
	}
	if s.Surge.Length() > 0 {
		r.Set("surge", figure(s.SurgeFactor))
		r.Set("surge_s", figure(s.Surge.Length().Seconds()))
		r.Set("surge_p99_ms", s.latencies(s.Surge, steady, steady).All.Quantile(0.99))
		r.Set("recover_s", s.latencies(s.since(s.Surge.To), steady, steady).recovery())
	}
	if s.Stall.Length() > 0 {
		r.Set("stall_s", figure(s.Stall.Length().Seconds()))
		r.Set("recover_s", s.latencies(s.since(s.Stall.To), steady, steady).recovery())
	}
	if s.Partition.Length() > 0 {
		healed := s.latencies(s.since(s.Partition.To), steady, steady)
		r.Set("partition_s", figure(s.Partition.Length().Seconds()))
		r.Set("partition_recover_s", healed.recovery())
		r.Set("last_seconds_p99_ms", merged(healed.BySecond[max(0, len(healed.BySecond)-5):]).Quantile(0.99))
		r.Set("healed_s", s.converged(s.Partition.To))
	}
}

// reportStarvation holds the healthy replicas to how they fared in the calm, both
// while the others are starved and while those catch up.
func (s *Summary) reportStarvation(r *Result, calm load.Period, calmP99 float64) {
	strained, released := s.since(s.Starvation.From), s.since(s.Starvation.To)
	among := s.latencies(strained, healthy, healthy)
	r.Set("starved", s.count(starved))
	r.Set("starved_s", figure(s.Starvation.Length().Seconds()))
	r.Set("starved_cpu_ratio", s.cores(starved, s.Starvation)/s.cores(starved, calm))
	r.Set("healthy_p99_ms", among.All.Quantile(0.99))
	r.Set("healthy_p99_ratio", among.All.Quantile(0.99)/calmP99)
	r.Set("healthy_worst_10s_p99_ms", slices.Max(append(among.windows(windowSeconds, 0.99), 0)))

	const window = windowSeconds * time.Second
	worst := s.cores(healthy, strained)
	for from := strained.From; from+window <= strained.To; from += time.Second {
		worst = max(worst, s.cores(healthy, load.Period{From: from, To: from + window}))
	}
	r.Set("healthy_cpu_ratio", worst/s.cores(healthy, calm))

	recovery := s.latencies(released, healthy, starved).recovery()
	r.Set("recover_s", recovery)
	ownWrites := math.Inf(1)
	if !math.IsInf(recovery, 1) {
		released.From += time.Duration(recovery) * time.Second
		ownWrites = s.latencies(released, starved, healthy).All.Quantile(0.99)
	}
	r.Set("recovered_write_p99_ms", ownWrites)
}

func (s *Summary) count(of kind) (n int) {
	for _, r := range s.replicas {
		if of(r) {
			n++
		}
	}
	return n
}

// cores is how many the mean replica of a kind kept busy in a period.
func (s *Summary) cores(of kind, p load.Period) (mean float64) {
	for _, r := range s.replicas {
		if of(r) {
			mean += r.Timeline.CPUMillis.during(int(p.From/time.Second), int(p.To/time.Second)).mean() / 1000
		}
	}
	return mean / float64(s.count(of))
}
