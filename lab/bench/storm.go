//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
	"tidewatch.example/tidewatch/lab/oracle"
)

// Storm cancels many operations with one old revocation, under load, and then
// brings them back. Between the two, the load pauses for every row to be read.
type Storm struct {
	Common
	Nodes     int
	Rate      float64
	Length    time.Duration // of each half; the barrier comes a third of the way in
	Cancelled int
	Authors   int
}

// A storm is a Storm while it runs.
type storm struct {
	Storm
	fixture       *Fixture
	theft         *history.Theft
	writer        *load.Writer
	middle        int       // how many writes the first half has
	reads, writes Histogram // those that overlap a barrier's work
	result        *Result
	problems      check.Problems
}

// Run runs it.
func (s Storm) Run(ctx context.Context) (*Result, error) {
	fixture, ctx, err := NewFixture(ctx, s.Common, s.Nodes)
	if err != nil {
		return nil, err
	}
	defer fixture.Close()
	run := &storm{Storm: s, fixture: fixture, result: s.result("storm")}
	if err := run.prepare(ctx); err != nil {
		return nil, err
	}
	r := run.result
	r.Set("nodes", s.Nodes)
	r.Set("rate", figure(s.Rate))
	r.Set("cancelled", s.Cancelled)
	r.Set("authors", s.Authors)
	defer cluster.Hurry()()
	machine := meterLoad()
	revoked, err := run.half(ctx, 0, "apply", run.theft.Revocation)
	if err != nil {
		return nil, err
	}
	restored, err := run.half(ctx, 1, "undo", run.theft.Withdrawal)
	if err != nil {
		return nil, err
	}
	r.Set("read_p99_ms", run.reads.Quantile(0.99))
	r.Set("read_max_ms", run.reads.Quantile(1))
	r.Set("write_max_ms", run.writes.Quantile(1))
	run.reportLoad()
	machine().report(r)
	run.problems.Add(run.verify(revoked, restored))
	return r.Judge(run.problems), nil
}

func (s *storm) prepare(ctx context.Context) (err error) {
	if err := s.fixture.Room(s.Nodes, 2*s.Cancelled+int(2*s.Rate*s.Length.Seconds())); err != nil {
		return err
	}
	slog.Info("writing a theft", "ops", s.Cancelled, "authors", s.Authors)
	nodes := s.fixture.Network(s.Nodes)
	if s.theft, err = s.fixture.Past.Theft(ctx, nodes[0].Dir, s.Seed, s.Authors, s.Cancelled); err != nil {
		return err
	}
	for _, node := range nodes[1:] {
		if err := history.CopyFolder(node.Dir, nodes[0].Dir); err != nil {
			return err
		}
	}
	if _, err := s.fixture.Add(nil, nodes...); err != nil {
		return err
	}
	s.writer = &load.Writer{Name: fmt.Sprint(s.Seed), Replicas: map[int]*cluster.Replica{}}
	var origins []int
	for i, replica := range s.fixture.Replicas {
		s.writer.Replicas[i], origins = replica, append(origins, i)
		load.OpenLiveQuery(ctx, replica, i)
	}
	schedule := load.Schedule{Rate: s.Rate, Length: 2 * s.Length, Even: s.Even}
	for write := range schedule.Plan(s.rng(streamPlan), s.theft.Pools, load.Everywhere(origins)) {
		s.writer.Plan = append(s.writer.Plan, write)
		if write.Due < s.Length {
			s.middle++
		}
	}
	if err := s.fixture.Start(ctx); err != nil {
		return err
	}
	return s.fixture.AwaitLinks(ctx)
}

// half runs half of the load with a barrier in it, and reads the tables afterwards.
func (s *storm) half(ctx context.Context, n int, name string, barrier *op.Op) (map[int]check.State, error) {
	ctx, cancel := context.WithTimeout(ctx, guardLimit)
	defer cancel()
	slog.Info("under load", "barrier", barrier.Body.Kind())
	began, middle := time.Now(), s.middle
	s.writer.Start = began.Add(-time.Duration(n) * s.Length)
	written := make(chan error, 1)
	go func() { written <- s.writer.Run(ctx, n*middle, []int{middle, len(s.writer.Plan)}[n]) }()
	if n == 0 {
		defer s.fixture.profile(ctx, s.fixture.Replicas[0], s.Length)()
	}
	cluster.Sleep(ctx, s.Length/3)

	arrives := time.Now()
	stopReading := s.read(ctx)
	took, err := s.apply(ctx, barrier)
	done := time.Now()
	if err := errors.Join(err, stopReading(), <-written); err != nil {
		return nil, err
	}
	s.result.Set(name+"_ms", milliseconds(took[0]))
	s.result.Set(name+"_everywhere_ms", milliseconds(slices.Max(took)))
	answers := s.writer.Answers()
	for _, a := range answers {
		if due := s.writer.Plan[a.N].Due; a.Saved >= arrives.Sub(s.writer.Start) && due <= done.Sub(s.writer.Start) && int(a.N) >= n*middle {
			s.writes.Add(a.Saved - due)
		}
	}
	if err := cluster.Converge(ctx, s.fixture.Replicas, s.theft.Len+n+1+load.Operations(answers)); err != nil {
		return nil, err
	}
	return s.fixture.States(ctx)
}

// apply hands the barrier to the first replica, and times each until it
// answers a query with the barrier in view and counts its verdicts.
func (s *storm) apply(ctx context.Context, barrier *op.Op) ([]time.Duration, error) {
	began, took := time.Now(), make([]time.Duration, s.Nodes)
	err := cluster.Each(s.fixture.Replicas, s.Nodes, func(i int, replica *cluster.Replica) error {
		if i == 0 {
			if err := replica.Import(ctx, barrier); err != nil {
				return fmt.Errorf("import the %v: %w", barrier.Body.Kind(), err)
			}
		}
		err := cluster.Retry(ctx, time.Millisecond, func() error {
			_, err := replica.Query(ctx, cluster.Statement{SQL: "SELECT 1", After: []op.ID{barrier.ID}})
			return err
		})
		if err == nil {
			err = replica.Await(ctx, time.Millisecond, func(status cluster.Status) bool {
				return barrier == s.theft.Revocation && status.Cancelled >= s.Cancelled || barrier == s.theft.Withdrawal && status.Cancelled == 0
			})
		}
		took[i] = time.Since(began)
		return err
	})
	return took, err
}

// read queries each replica 200 times a second, open-loop, until the result is called.
func (s *storm) read(ctx context.Context) (stop func() error) {
	issuing, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	var mu sync.Mutex
	var failure error
	wg.Go(func() {
		groups := flood.NewGenerator(s.rng(streamLiveQueries), nil)
		for due := time.Now(); cluster.Sleep(issuing, time.Until(due)); due = due.Add(5 * time.Millisecond) {
			var query cluster.Statement
			query.SQL, query.Params = flood.LiveQuery(groups.Group())
			for _, replica := range s.fixture.Replicas {
				due := due
				wg.Go(func() {
					err := cluster.Retry(ctx, 5*time.Millisecond, func() error { _, err := replica.Query(ctx, query); return err })
					mu.Lock()
					defer mu.Unlock()
					s.reads.Add(time.Since(due))
					if err != nil {
						failure = err
					}
				})
			}
		}
	})
	return func() error { cancel(); wg.Wait(); return failure }
}

// reportLoad says whether the replicas kept up, barriers or not.
func (s *storm) reportLoad() {
	var commit, late Histogram
	ends := []time.Duration{s.Length, 2 * s.Length}
	answers := s.writer.Answers()
	for _, a := range answers {
		due, half := s.writer.Plan[a.N].Due, min(1, int(a.N)/max(1, s.middle))
		commit.Add(a.Saved - due)
		late.Add(a.Sent - due)
		ends[half] = max(ends[half], a.Saved)
	}
	s.result.Set("commit_p99_ms", commit.Quantile(0.99))
	s.result.Set("rate_reached", float64(load.Operations(answers))/(ends[0]+ends[1]-s.Length).Seconds())
	s.result.Set("generator_late_p99_ms", late.Quantile(0.99))
}

// verify holds the tables after each half to the oracle: first without the theft, then with it.
func (s *storm) verify(revoked, restored map[int]check.State) error {
	log, err := s.fixture.ReadLog(s.theft.Len-s.fixture.Past.Len(), s.fixture.Keys(), s.writer)
	if err != nil {
		return err
	}
	plan := s.writer.Plan
	facts := log.Audit(plan, s.writer.Answers(), s.fixture.Keys(), &s.problems)
	check.Complete(plan, facts, log.AllWritten(), &s.problems)
	compare := func(states map[int]check.State, changes ...[]oracle.Stamped) {
		model := s.fixture.Past.Model.Clone()
		model.Play(slices.Concat(changes...))
		check.Compare(states, model, &s.problems)
	}
	compare(revoked, s.theft.Honest, check.Changes(plan, facts[:min(s.middle, len(facts))]))
	compare(restored, s.theft.Honest, s.theft.Stolen, check.Changes(plan, facts))
	return nil
}
