//go:build linux

package bench

import (
	"cmp"
	"slices"
	"time"
)

// A spending is how the mean replica of some spent the measured time, in milliseconds a second.
// Its threads overlap, so the parts may add up to more than a second.
type spending struct {
	Computing figure `json:"computing"`
	Kernel    figure `json:"in_kernel"` // sending, receiving and writing files
	ForCore   figure `json:"waiting_for_a_core"`
	Saving    figure `json:"saving"` // from the start of each save to the end of its fsync
}

func meanSpending(replicas []attached) spending {
	var sum Costs
	for _, r := range replicas {
		sum.CPU += r.Costs.CPU
		sum.Kernel += r.Costs.Kernel
		sum.Queued += r.Costs.Queued
		sum.Saving += r.Costs.Saving
		sum.Span += r.Costs.Span
	}
	perSecond := func(d time.Duration) figure { return rounded(1000 * float64(d) / float64(sum.Span)) }
	return spending{perSecond(sum.CPU - sum.Kernel), perSecond(sum.Kernel), perSecond(sum.Queued), perSecond(sum.Saving)}
}

// A receiver is how soon the writes reached one machine's replicas, beside what may explain it.
type receiver struct {
	Machine int    `json:"machine"`
	P50     figure `json:"p50_ms"`
	P99     figure `json:"p99_ms"`
	Limited bool   `json:"limited"`
	Verify  figure `json:"verify_under_load_us"`
	condition
	spending
}

// receivers lists the machines that have replicas which stayed up, the quickest first.
func (s *Summary) receivers(l *Latencies) (all []receiver) {
	from, to := int(s.Warmup/time.Second), int(s.measured().To/time.Second)
	for _, m := range s.machines {
		here := s.those(func(r attached) bool { return steady(r) && r.on == m })
		if len(here) == 0 {
			continue
		}
		var delays Histogram
		for _, r := range here {
			delays.Merge(l.ByReplica[r.Node])
		}
		all = append(all, receiver{
			Machine: m.Machine, P50: rounded(delays.Quantile(0.5)), P99: rounded(delays.Quantile(0.99)), Limited: slices.ContainsFunc(here, limited),
			Verify: rounded(float64(m.VerifyUnderLoad) / 1e3), condition: m.fared(from, to), spending: meanSpending(here),
		})
	}
	slices.SortStableFunc(all, func(a, b receiver) int { return cmp.Compare(a.P99, b.P99) })
	return all
}

// reportSpending says where the replicas' time went, and why the writes reached some machines last.
func (s *Summary) reportSpending(r *Result, l *Latencies) {
	const mostSlowest = 16
	r.Set("replica_ms_per_s", meanSpending(s.those(steady)))
	if all := s.receivers(l); len(all) > 1 {
		r.Set("median_machine", all[(len(all)-1)/2])
		r.Set("p90_machine", all[(len(all)-1)*9/10])
		slices.Reverse(all)
		r.Set("slowest_machines", all[:min(len(all), mostSlowest)])
	}
}

// those lists the replicas of a kind.
func (s *Summary) those(of kind) []attached {
	return slices.DeleteFunc(slices.Clone(s.replicas), func(r attached) bool { return !of(r) })
}
