//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/link"
)

// Join is the benchmark named "history": an empty replica fetches a whole
// history from its peers, is killed, and starts again.
type Join struct {
	Common
	Peers int // on the field's links, whatever the joiner's is
	Group int // in a partitioned database, the joiner is a volunteer of this one
}

// Run runs it.
func (j Join) Run(ctx context.Context) (*Result, error) {
	const cores = 8
	fixture, ctx, err := NewFixture(ctx, j.Common, j.Peers+1)
	if err != nil {
		return nil, err
	}
	defer fixture.Close()
	if err := fixture.Room(j.Peers+1, 0); err != nil {
		return nil, err
	}
	sources, empty := make([]cluster.Node, j.Peers), fixture.Node(j.Peers)
	if fixture.Past.Schema == flood.Partitioned {
		empty.Signer, empty.Follows = fixture.Past.Signer(fixture.Past.Volunteer(j.Group)), j.Group
	}
	for i := range sources {
		sources[i] = fixture.Node(i)
		empty.Dial = append(empty.Dial, sources[i].Addr())
		if fixture.link != nil {
			fixture.link.SetRates(i, link.Field)
		}
		if err := fixture.Past.CopyTo(sources[i].Dir); err != nil {
			return nil, err
		}
	}
	if _, err = fixture.Add(cluster.CPUs(cores, cores), sources...); err == nil {
		err = fixture.Start(ctx)
	}
	if err == nil {
		err = fixture.AwaitLinks(ctx)
	}
	if err == nil {
		_, err = fixture.Add(cluster.CPUs(0, cores), empty)
	}
	if err != nil {
		return nil, err
	}

	r, joiner := j.result("history"), fixture.Replicas[j.Peers]
	r.Set("peers", j.Peers)
	r.Set("authors", fixture.Past.Authors())
	if joiner.Follows != flood.AllGroups {
		r.Set("group", j.Group)
		r.Set("ops", fixture.start(joiner))
	}
	memory := joiner.WatchMemory(ctx)
	if err := j.fetch(ctx, fixture, joiner, r); err != nil {
		return nil, err
	}
	used := joiner.DiskUsed()
	var problems check.Problems
	if err := j.restart(ctx, fixture, joiner, r, &problems); err != nil {
		return nil, err
	}
	most := memory()
	r.Set("rss_mb", megabytes(most.Anonymous))
	r.Set("mapped_mb", megabytes(most.Mapped))
	slog.Info("checking every row")
	fixture.Verify(ctx, fixture.Past.Model, &problems)
	problems.Add(joiner.Stop())
	used = max(used, joiner.DiskUsed())
	r.Set("disk_mb", megabytes(used))
	r.Set("disk_bytes_per_op", float64(used)/float64(fixture.start(joiner)))
	return r.Judge(problems), nil
}

// fetch times the joiner from the start of its process.
func (j Join) fetch(ctx context.Context, fixture *Fixture, joiner *cluster.Replica, r *Result) error {
	ops := fixture.start(joiner)
	longestPerOp := 100 * time.Microsecond
	if j.Link == "phone" {
		longestPerOp = 2 * time.Millisecond
	}
	ctx, cancel := context.WithTimeout(ctx, guardLimit+time.Duration(ops)*longestPerOp)
	defer cancel()
	slog.Info("joining", "ops", ops)
	began, machine := time.Now(), meterLoad()
	if err := joiner.Start(ctx); err != nil {
		return err
	}
	defer fixture.profile(ctx, joiner, min(time.Duration(ops)*10*time.Microsecond, time.Minute))()
	told := 0
	err := joiner.Await(ctx, 20*time.Millisecond, func(s cluster.Status) bool {
		if s.Position >= told+1_000_000 {
			told = s.Position
			slog.Info("joining", "done", told)
		}
		return s.Position >= ops
	})
	if err != nil {
		return fmt.Errorf("%v did not join: %w", joiner, err)
	}
	took := time.Since(began)
	usage, err := joiner.Usage()
	r.Set("join_s", took.Seconds())
	r.Set("join_ops_per_s", float64(ops)/took.Seconds())
	r.Set("cpu_us_per_op", float64(usage.CPU.Microseconds())/float64(ops))
	r.Set("disk_write_bytes_per_op", float64(usage.DiskWritten)/float64(ops))
	r.Set("net_bytes_per_op", float64(fixture.Received(ctx, joiner))/float64(ops))
	machine().report(r)
	return err
}

// restart kills the joiner, and times it until it answers a query again.
func (j Join) restart(ctx context.Context, fixture *Fixture, joiner *cluster.Replica, r *Result, problems *check.Problems) error {
	ctx, cancel := context.WithTimeout(ctx, guardLimit)
	defer cancel()
	joiner.Kill()
	began := time.Now()
	if err := joiner.Start(ctx); err != nil {
		return err
	}
	answer, err := awaitAnswer(ctx, joiner, false)
	if err != nil {
		return err
	}
	r.Set("restart_s", time.Since(began).Seconds())
	if answer.Position < fixture.start(joiner) {
		problems.Add(errors.New("after the restart, a query saw fewer operations than had been shown before"))
	}
	return nil
}

// awaitAnswer returns a starting replica's first answer to a query, which may be a stale one.
func awaitAnswer(ctx context.Context, replica *cluster.Replica, stale bool) (answer cluster.Rows, err error) {
	query := cluster.Statement{Stale: stale}
	query.SQL, query.Params = flood.LiveQuery(max(0, replica.Follows))
	err = cluster.Retry(ctx, 5*time.Millisecond, func() error {
		answer, err = replica.Query(ctx, query)
		return err
	})
	return answer, err
}
