//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/link"
	"tidewatch.example/tidewatch/lab/load"
)

// A Scenario is what all machines in a run of Field agree on. With the seed and
// the history, it decides every seat and every write.
type Scenario struct {
	Nodes  int
	Liars  int // how many of the nodes
	Rate   float64
	Churn  float64       // percent of the honest replicas
	Warmup time.Duration // under load, and left out of the figures
	Length time.Duration // after that
	Settle time.Duration // after that, the most that answers and convergence may take

	Partition time.Duration // from the warm-up's end,
	CutOff    float64       // for this percent of the nodes
}

// honest lists the seats that replicas take, in order.
func (s Scenario) honest(c Common) []int {
	seats := c.rng(streamLiars).Perm(s.Nodes)[s.Liars:]
	slices.Sort(seats)
	return seats
}

func (s Scenario) plan(c Common, past *history.History) []load.Planned {
	return load.Plan(c.rng(streamPlan), past.Pools, s.honest(c), s.Rate, s.Warmup+s.Length)
}

// sampling is one in how many writes are followed to every replica.
func (s Scenario) sampling() int {
	const mostPairs = 8e6
	return max(1, int(math.Ceil(s.Rate*(s.Warmup+s.Length).Seconds()*float64(s.Nodes)/mostPairs)))
}

// Field is the main benchmark: writes everywhere, timed to every other replica.
type Field struct {
	Common
	Scenario
	Out string // if set, a folder for the Record

	// Outsiders is how many seats there are after the nodes', for During to use.
	// What their keys write must change no row that shows.
	Outsiders int
	// Before, if set, runs once the replicas are linked, before any write.
	Before func(ctx context.Context, run *Run) error
	// During, if set, runs beside the measured load, which waits for it.
	During func(ctx context.Context, run *Run) error
	// After, if set, runs once the replicas have converged, or failed to.
	After func(ctx context.Context, run *Run) error
}

// A Run is this machine's part in a Field, while it goes on.
type Run struct {
	*Rig
	Scenario
	Began time.Time // when the warm-up does

	field    Field
	seats    []cluster.Seat // on all machines
	liars    []cluster.Seat // on this one
	writer   *load.Writer
	watchers []*load.Watcher // for each of the Replicas
	boards   []*load.Board   // likewise
	helpers  sync.WaitGroup
	record   Record

	mu sync.Mutex // guards the record's Problems
}

// Run runs it on this machine.
func (f Field) Run(ctx context.Context) (*Result, error) {
	summary, err := f.Measure(ctx)
	if err != nil {
		return nil, err
	}
	return summary.Result(), nil
}

// Measure is Run, for benchmarks that work out figures of their own.
func (f Field) Measure(ctx context.Context) (*Summary, error) {
	rig, ctx, err := NewRig(ctx, f.Common, f.Nodes+f.Outsiders)
	if err != nil {
		return nil, err
	}
	r := &Run{Rig: rig, Scenario: f.Scenario, field: f, seats: rig.Network(f.Nodes)}
	defer r.close()
	if err := r.prepare(ctx, func(int) bool { return true }); err != nil {
		return nil, err
	}
	if err := r.AwaitLinks(ctx, r.liars...); err != nil {
		return nil, err
	}
	if f.Before != nil {
		if err := f.Before(ctx, r); err != nil {
			return nil, err
		}
	}
	r.Began = time.Now().Add(500 * time.Millisecond)
	if r.drive(ctx, r.converge); f.After != nil && ctx.Err() == nil {
		r.problem(f.After(ctx, r))
	}
	r.finish(ctx)
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	summary := Summarize(r.Past, []*Record{&r.record})
	if last := len(r.Replicas) - 1; r.record.Replicas[last].State.Tables != summary.model.Digests() {
		summary.Problems.Add(check.Explain(ctx, r.Replicas[last], summary.model))
	}
	if f.Out != "" {
		err = r.record.save(f.Out)
	}
	return summary, err
}

func (r *Run) close() {
	r.stop(nil)
	r.helpers.Wait()
	r.Close()
}

func (r *Run) problem(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Problems.Add(err)
}

// prepare fills and starts the seats that are on this machine, and their clients.
func (r *Run) prepare(ctx context.Context, here func(seat int) bool) error {
	if r.Nodes-r.Liars < 2 {
		return errors.New("a run needs two honest replicas")
	}
	if r.Partition > 0 && r.link == nil {
		return errors.New("--partition needs the lab's own link: leave out --link none and --hosts")
	}
	r.record.Common, r.record.Scenario, r.record.DB = r.Common, r.Scenario, r.Past.DB()
	r.record.Verify, _ = timeVerify()
	r.writer = &load.Writer{Plan: r.plan(r.Common, r.Past), Name: fmt.Sprint(r.Seed), Replicas: map[int]*cluster.Replica{}}
	var seats []cluster.Seat
	honest := r.honest(r.Common)
	for i, seat := range r.seats {
		if _, ok := slices.BinarySearch(honest, i); ok && here(i) {
			seats = append(seats, seat)
		} else if here(i) {
			r.liars = append(r.liars, seat)
		}
	}
	if len(seats) == 0 {
		return errors.New("this machine has no honest replica: raise --nodes")
	}
	if err := r.furnish(ctx, slices.Concat(seats, r.liars)); err != nil {
		return err
	}
	if _, err := r.Add(nil, seats...); err != nil {
		return err
	}
	slog.Info("starting", "replicas", len(seats), "liars", len(r.liars))
	for _, seat := range r.liars {
		r.helpers.Go(func() {
			if err := r.lie(ctx, seat); ctx.Err() == nil {
				r.crashed(fmt.Errorf("the liar in seat %d ended early: %w", seat.Index, err))
			}
		})
	}
	if err := r.Start(ctx); err != nil {
		return err
	}
	r.attach(ctx)
	return nil
}

// furnish copies the history to the seats, unless an earlier try has.
func (r *Run) furnish(ctx context.Context, seats []cluster.Seat) error {
	if r.record.Restarted {
		return nil
	}
	if err := r.Room(len(seats), len(r.writer.Plan)); err != nil {
		return err
	}
	slog.Info("copying the history", "seats", len(seats), "mb_each", r.Past.Bytes()>>20)
	return cluster.Each(seats, min(8, runtime.NumCPU()), func(_ int, seat cluster.Seat) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return errors.Join(os.RemoveAll(seat.Dir), r.Past.CopyTo(seat.Dir))
	})
}

// attach gives each replica its clients.
func (r *Run) attach(ctx context.Context) {
	groups, draw := make([]int, r.Nodes), flood.NewGenerator(r.rng(streamBoards), nil)
	for i := range groups {
		groups[i] = draw.Group()
	}
	for _, replica := range r.Replicas {
		r.writer.Replicas[replica.Index] = replica
		r.watchers = append(r.watchers, load.Watch(ctx, replica, r.Past.Len(), r.sampling()))
		r.boards = append(r.boards, load.OpenBoard(ctx, replica, groups[replica.Index]))
		r.record.Replicas = append(r.record.Replicas,
			ReplicaRecord{Seat: replica.Index, Peers: replica.Peers, Churned: r.record.Restarted})
	}
}

// drive runs the load, and reads the costs from the warm-up's end until settle returns.
func (r *Run) drive(ctx context.Context, settle func(context.Context) error) {
	end := r.Began.Add(r.Warmup + r.Length)
	limited, cancel := context.WithDeadlineCause(ctx, end.Add(r.Settle), errors.New("out of time"))
	defer cancel()
	defer cluster.Hurry()()
	slog.Info("writing", "rate", r.Rate, "warmup", r.Warmup, "for", r.Length)
	var busy sync.WaitGroup
	r.writer.Start = r.Began
	busy.Go(func() { r.problem(r.writer.Run(limited, 0, len(r.writer.Plan))) })
	r.churn(limited, &busy)

	cluster.Sleep(ctx, time.Until(r.Began.Add(r.Warmup)))
	r.partition(limited, &busy)
	if r.field.During != nil {
		busy.Go(func() { r.problem(r.field.During(limited, r)) })
	}
	costs, machine := r.meterCosts(ctx), meterLoad()
	steady := max(0, slices.IndexFunc(r.record.Replicas, func(rr ReplicaRecord) bool { return !rr.Churned }))
	defer r.profile(ctx, r.Replicas[steady], r.Length)()
	cluster.Sleep(ctx, time.Until(end.Add(-r.Length/2)))
	fastest, median := timeVerify()
	r.record.Verify, r.record.VerifyUnderLoad = min(r.record.Verify, fastest), median
	cluster.Sleep(ctx, time.Until(end))
	r.record.Load = machine()

	busy.Wait()
	if err := settle(limited); err != nil {
		r.record.Unsettled = true
		r.problem(err)
	}
	costs()
}

// churn picks replicas, and has each killed once and started again a few seconds later.
func (r *Run) churn(ctx context.Context, busy *sync.WaitGroup) {
	rng, honest := r.rng(streamChurn), r.honest(r.Common)
	share := func(d time.Duration, least, most float64) time.Duration {
		return time.Duration(float64(d) * (least + (most-least)*rng.Float64()))
	}
	for _, n := range rng.Perm(len(honest))[:int(math.Ceil(r.Churn*float64(len(honest))/100))] {
		dies, down := r.Began.Add(r.Warmup+share(r.Length, 0.1, 0.6)), share(min(r.Length/4, 5*time.Second), 0.4, 1)
		i := slices.IndexFunc(r.Replicas, func(replica *cluster.Replica) bool { return replica.Index == honest[n] })
		if i < 0 {
			continue
		}
		r.record.Replicas[i].Churned = true
		busy.Go(func() {
			if cluster.Sleep(ctx, time.Until(dies)) {
				r.Replicas[i].Kill()
				cluster.Sleep(ctx, down)
				r.problem(r.Replicas[i].Start(ctx))
			}
		})
	}
}

// partition cuts some nodes off from the rest, liars among them, and heals that in time.
func (r *Run) partition(ctx context.Context, busy *sync.WaitGroup) {
	if r.Partition == 0 {
		return
	}
	r.link.Partition(r.rng(streamPartition).Perm(r.Nodes)[:int(math.Ceil(r.CutOff*float64(r.Nodes)/100))]...)
	busy.Go(func() {
		cluster.Sleep(ctx, time.Until(r.Began.Add(r.Warmup+r.Partition)))
		r.link.Partition()
	})
}

// meterCosts returns a function that records each replica's costs since.
func (r *Run) meterCosts(ctx context.Context) func() {
	read := func() []Costs {
		costs := make([]Costs, len(r.Replicas))
		_ = cluster.Each(r.Replicas, 8, func(i int, replica *cluster.Replica) error {
			costs[i].Usage, _ = replica.Usage() // only those that stay up count, and a crash is reported
			costs[i].Received, costs[i].Span = r.Received(ctx, replica), time.Since(r.Began)
			return nil
		})
		return costs
	}
	before := read()
	var packets link.Stats
	if r.link != nil {
		packets = r.link.Stats()
	}
	return func() {
		if r.link != nil {
			r.record.Link = new(r.link.Stats().Since(packets))
		}
		for i, c := range read() {
			c.CPU, c.DiskWritten = c.CPU-before[i].CPU, c.DiskWritten-before[i].DiskWritten
			c.Received, c.Span = c.Received-before[i].Received, c.Span-before[i].Span
			r.record.Replicas[i].Costs = c
		}
	}
}

// converge waits for one hash. It leaves the replicas alone until their change
// streams have brought every write.
func (r *Run) converge(ctx context.Context) error {
	least := r.Past.Len() + load.Operations(r.writer.Answers())
	err := cluster.Retry(ctx, 5*time.Millisecond, func() error {
		for i, w := range r.watchers {
			if position, _ := w.Progress(); position < least {
				return fmt.Errorf("no convergence: %v shows %d operations of %d", r.Replicas[i], position, least)
			}
		}
		return nil
	})
	if err == nil {
		err = cluster.Converge(ctx, r.Replicas, least)
	}
	r.record.Converged = time.Since(r.Began)
	return err
}

// finish completes the record with what the replicas show, and what one has in its log.
func (r *Run) finish(ctx context.Context) {
	slog.Info("checking every answer")
	if !r.record.Unsettled {
		r.problem(cluster.Each(r.boards, len(r.boards), func(_ int, b *load.Board) error { return b.Check(ctx) }))
	}
	states, err := r.States(ctx)
	r.problem(err)
	for i := range r.record.Replicas {
		r.record.Replicas[i].State = states[r.Replicas[i].Index]
	}
	r.record.setArrivals(r.Began, r.watchers)
	log, err := r.ReadLog(r.Past.Len())
	if r.problem(err); log == nil {
		log = new(check.Log)
	}
	for i := range r.field.Outsiders {
		outsider := r.Past.Device(r.Nodes + i).Key()
		maps.DeleteFunc(log.Writes, func(_ op.ID, w check.Logged) bool { return w.Author == outsider })
	}
	r.record.Logged, r.record.Ops, r.record.Parents = len(log.Writes), log.Ops, log.Parents
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Facts = log.Audit(r.writer.Plan, r.writer.Answers(), r.Keys(), &r.record.Problems)
}
