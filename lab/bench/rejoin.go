//go:build linux

package bench

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/history"
)

// Rejoin joins two replicas that have been apart.
type Rejoin struct {
	Common
	Missing int // operations that each holds and the other lacks
}

// guardLimit is how long a guard's timed part may take before it is given up.
const guardLimit = 20 * time.Minute

// Run runs it.
func (j Rejoin) Run(ctx context.Context) (*Result, error) {
	const cores = 4
	fixture, ctx, err := NewFixture(ctx, j.Common, 2)
	if err != nil {
		return nil, err
	}
	defer fixture.Close()
	if err := fixture.Room(2, 2*j.Missing); err != nil {
		return nil, err
	}
	slog.Info("writing apart", "ops_each", j.Missing)
	branches := make([]history.Branch, 2)
	err = cluster.Each(branches, 2, func(side int, _ history.Branch) (err error) {
		branches[side], err = fixture.Past.Branch(ctx, fixture.Node(side).Dir, j.Seed, side, j.Missing)
		return err
	})
	for side := 0; side < 2 && err == nil; side++ {
		_, err = fixture.Add(cluster.CPUs(side*cores, cores), fixture.Node(side))
	}
	if err == nil {
		err = fixture.Start(ctx)
	}
	if err == nil {
		err = fixture.AwaitLinks(ctx)
	}
	if err != nil {
		return nil, err
	}

	r := j.result("rejoin")
	r.Set("missing", j.Missing)
	r.Set("authors", min(branches[0].Authors, branches[1].Authors))
	r.Set("levels", min(branches[0].Levels, branches[1].Levels))
	if err := j.join(ctx, fixture, r); err != nil {
		return nil, err
	}
	var problems check.Problems
	model := fixture.Past.Model.Clone()
	model.Play(slices.Concat(branches[0].Changes, branches[1].Changes))
	fixture.Verify(ctx, model, &problems)
	return r.Judge(problems), nil
}

// join times the replicas from the call that makes one dial the other.
func (j Rejoin) join(ctx context.Context, fixture *Fixture, r *Result) error {
	ctx, cancel := context.WithTimeout(ctx, guardLimit)
	defer cancel()
	defer cluster.Hurry()()
	a, b := fixture.Replicas[0], fixture.Replicas[1]
	held := fixture.Past.Len() + j.Missing
	memoryA, memoryB, machine := a.WatchMemory(ctx), b.WatchMemory(ctx), meterLoad()
	defer fixture.profile(ctx, a, 5*time.Second)()
	began := time.Now()
	waits := make([]time.Duration, 2)
	flowing := make(chan error, 1)
	go func() {
		flowing <- cluster.Each(fixture.Replicas, 2, func(i int, replica *cluster.Replica) (err error) {
			waits[i], err = firstFlow(ctx, replica, held)
			return err
		})
	}()
	err := a.AddPeer(ctx, b.Addr())
	if err == nil {
		err = <-flowing
	}
	if err == nil {
		err = cluster.Converge(ctx, fixture.Replicas, held+j.Missing)
	}
	if err != nil {
		return err
	}
	r.Set("seconds", time.Since(began).Seconds())
	machine().report(r)
	if profile, lossy := Links[j.Link]; lossy {
		r.Set("round_trips", float64(slices.Max(waits))/float64(profile.RoundTrip))
		cluster.Sleep(ctx, 3*profile.RoundTrip) // for the last acknowledgements
	}
	r.Set("first_op_ms", milliseconds(slices.Max(waits)))
	bytes := float64(fixture.Received(ctx, a) + fixture.Received(ctx, b))
	r.Set("net_bytes", bytes)
	r.Set("net_bytes_per_op", bytes/float64(2*j.Missing))
	ma, mb := memoryA(), memoryB()
	r.Set("rss_mb", megabytes(max(ma.Peak, mb.Peak)))
	r.Set("rss_anonymous_mb", megabytes(max(ma.Anonymous, mb.Anonymous)))
	return nil
}

// firstFlow is the time from a replica's listing a peer to its showing a new
// operation. Lost packets and its own work count too, so in round trips this is
// an upper bound.
func firstFlow(ctx context.Context, replica *cluster.Replica, held int) (time.Duration, error) {
	const poll = 2 * time.Millisecond
	if err := replica.Await(ctx, poll, func(s cluster.Status) bool { return len(s.Peers) > 0 }); err != nil {
		return 0, err
	}
	linked := time.Now()
	err := replica.Await(ctx, poll, func(s cluster.Status) bool { return s.Position > held })
	return time.Since(linked), err
}
