//go:build linux

package bench

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/load"
)

// at waits for a time of the run, and reports false if ctx ends first.
func (r *Run) at(ctx context.Context, t time.Duration) bool {
	return cluster.Sleep(ctx, time.Until(r.Began.Add(t)))
}

// place finds a node among this machine's Replicas, or gives -1.
func (r *Run) place(node int) int {
	return slices.IndexFunc(r.Replicas, func(replica *cluster.Replica) bool { return replica.Index == node })
}

// churn picks replicas, and has each killed once and started again a few seconds later.
func (r *Run) churn(ctx context.Context, busy *sync.WaitGroup) {
	rng, honest := r.rng(streamChurn), r.honest(r.Common)
	share := func(d time.Duration, least, most float64) time.Duration {
		return time.Duration(float64(d) * (least + (most-least)*rng.Float64()))
	}
	for _, n := range rng.Perm(len(honest))[:percentOf(r.Churn, len(honest))] {
		dies := r.Warmup + share(r.Length, 0.1, 0.6)
		down := share(min(r.Length/4, 5*time.Second), 0.4, 1)
		i := r.place(honest[n])
		if i < 0 {
			continue
		}
		r.record.Replicas[i].Churned = true
		busy.Go(func() {
			if r.at(ctx, dies) {
				r.Replicas[i].Kill()
				cluster.Sleep(ctx, down)
				r.problem(r.Replicas[i].Start(ctx))
			}
		})
	}
}

// partition cuts some nodes off from the rest, liars among them, and heals that in time.
func (r *Run) partition(ctx context.Context, busy *sync.WaitGroup) {
	if r.Partition.Length() == 0 {
		return
	}
	busy.Go(func() {
		r.at(ctx, r.Partition.From)
		slog.Info("partitioning", "for", r.Partition.Length())
		r.link.Partition(r.withGateways(r.rng(streamPartition).Perm(r.Nodes)[:percentOf(r.CutOff, r.Nodes)])...)
		r.at(ctx, r.Partition.To)
		r.link.Partition()
	})
}

// starve holds some replicas to a share of the processor time that each used
// between the warm-up and then.
func (r *Run) starve(ctx context.Context, busy *sync.WaitGroup) {
	const period = 100 * time.Millisecond
	if r.Starvation.Length() == 0 {
		return
	}
	for _, node := range r.slowed(r.Common, r.Starved, r.record.Machines, r.layout) {
		i := r.place(node)
		if i < 0 {
			continue
		}
		r.record.Replicas[i].Starved = true
		replica := r.Replicas[i]
		busy.Go(func() {
			needed := r.coresUsed(ctx, replica, load.Period{From: r.Warmup, To: r.Starvation.From})
			starving, release := context.WithDeadline(ctx, r.Began.Add(r.Starvation.To))
			defer release()
			if needed > 0 {
				replica.Throttle(starving, r.StarvedShare*needed, period)
			}
		})
	}
}

// coresUsed waits for a period of the run, and returns how many cores a replica kept busy in it.
func (r *Run) coresUsed(ctx context.Context, replica *cluster.Replica, p load.Period) float64 {
	r.at(ctx, p.From)
	before := replica.CPU()
	r.at(ctx, p.To)
	return float64(replica.CPU()-before) / float64(p.Length())
}

// limitProcessors holds the replicas to their allowances, and stalls them all when that is due.
func (r *Run) limitProcessors(ctx context.Context, limiters *sync.WaitGroup) {
	// A limit that is kept to over a short time is more like a slow processor than a pause.
	const period = 20 * time.Millisecond
	if r.Busy == 0 && r.Cores == 0 && r.Stall.Length() == 0 {
		return
	}
	limited := r.slowed(r.Common, r.Limited, r.record.Machines, r.layout)
	for i, replica := range r.Replicas {
		isLimited := r.Cores > 0 && slices.Contains(limited, replica.Index)
		r.record.Replicas[i].Limited = isLimited
		limiters.Go(func() {
			cores := r.allowance(ctx, replica, isLimited)
			limit := func(ctx context.Context) {
				if cores > 0 {
					replica.Throttle(ctx, cores, period)
				}
				<-ctx.Done()
			}
			if r.Stall.Length() > 0 {
				calm, stop := context.WithDeadline(ctx, r.Began.Add(r.Stall.From))
				defer stop()
				limit(calm)
				if i == 0 {
					slog.Info("stalling", "for", r.Stall.Length())
				}
				replica.Pause(ctx, time.Until(r.Began.Add(r.Stall.To)))
			}
			limit(ctx)
		})
	}
}

// allowance waits until a replica's limit begins, and returns it in cores, or zero if it has none.
// Under Busy, what the replica used in the second half of the warm-up is that share of its limit.
func (r *Run) allowance(ctx context.Context, replica *cluster.Replica, isLimited bool) float64 {
	switch {
	case isLimited:
		r.at(ctx, 0)
		return r.Cores
	case r.Busy > 0:
		return r.coresUsed(ctx, replica, load.Period{From: r.Warmup / 2, To: r.Warmup}) / r.Busy
	}
	return 0
}
