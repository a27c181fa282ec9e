//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	admitted "tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/load"
)

// Crowd finds what one replica costs in a large network, on a core or two. Its
// peers are played in this process, and so is everyone beyond them.
type Crowd struct {
	Common
	Beside         []string // other programs, each run at the same time with peers of its own
	Authors, Peers int
	Parents        float64 // of an operation, on average
	Lagging        float64 // percent of the authors, who have seen nothing newer than some seconds ago
	Live           string  // if set, a query to keep open besides the usual one
	Rate           float64
	Warmup, Length time.Duration
}

// How far behind a lagging author is.
const (
	LeastLag = 5 * time.Second
	MostLag  = 30 * time.Second
)

// A crowdRun is a Crowd while it runs. The first nodes are the replicas', then come
// the other authors', and then the peers'.
type crowdRun struct {
	Crowd
	fixture     *Fixture
	network     *liar.Crowd
	signers     []liar.Pen // by node
	writer      *load.Writer
	watchers    []*load.Watcher // for each replica
	liveQueries []*load.LiveQuery
	result      *Result
	problems    check.Problems
	// fastestCheck is the least time that a signature check has taken, in nanoseconds.
	fastestCheck atomic.Int64
}

// Run runs it.
func (c Crowd) Run(ctx context.Context) (*Result, error) {
	binaries := append([]string{c.Binary}, c.Beside...)
	c.History = c.History.Holding(c.Authors)
	fixture, ctx, err := NewFixture(ctx, c.Common, c.Authors+c.Peers*len(binaries))
	if err != nil {
		return nil, err
	}
	defer fixture.Close()
	if !c.Even {
		if fixture.members, err = fixture.Past.Members(c.rng(streamMembers), c.Authors); err != nil {
			return nil, err
		}
	}
	if err := fixture.Room(len(binaries)+1, int(c.Rate*(c.Warmup+c.Length).Seconds())); err != nil {
		return nil, err
	}
	slog.Info("copying the history", "mb_each", fixture.Past.Bytes()>>20)
	for i, binary := range binaries {
		node := fixture.Node(i)
		fixture.Binary = binary
		if err := fixture.Past.CopyTo(node.Dir); err != nil {
			return nil, err
		}
		if _, err := fixture.Add(nil, node); err != nil {
			return nil, err
		}
	}
	dir := filepath.Join(fixture.Dir, "crowd")
	if err := errors.Join(fixture.Past.CopyTo(dir), fixture.Start(ctx)); err != nil {
		return nil, err
	}
	run := &crowdRun{Crowd: c, fixture: fixture, result: c.result("crowd")}
	err = withHistory(dir, fixture.Past.DB(), op.Key{}, func(h *admitted.History) error {
		run.network = liar.NewCrowd(h)
		if err := run.prepare(h.Ledger()); err != nil {
			return err
		}
		return run.play(ctx)
	})
	if err != nil {
		return nil, err
	}
	run.verify(ctx)
	return run.result.Judge(run.problems), nil
}

func (c *crowdRun) prepare(l *ledger.Ledger) error {
	nodes := make([]int, c.Authors)
	for node := range nodes {
		signer, err := c.fixture.signerAt(node, l)
		if err != nil {
			return err
		}
		nodes[node] = node
		c.signers = append(c.signers, signer)
	}
	schedule := load.Schedule{Rate: c.Rate, Length: c.Warmup + c.Length, Even: c.Even}
	plan := slices.Collect(schedule.Plan(c.rng(streamPlan), c.fixture.Past.Pools, origins(nodes, c.fixture.members)))
	c.writer = &load.Writer{Name: fmt.Sprint(c.Seed), Plan: plan, Replicas: map[int]*cluster.Replica{}}
	return nil
}

// play runs the load, and waits until the replicas have all of it.
func (c *crowdRun) play(ctx context.Context) error {
	var playing sync.WaitGroup
	defer playing.Wait()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	c.surround(ctx, &playing)
	c.attach(ctx)
	if err := c.awaitPeers(ctx); err != nil {
		return err
	}

	defer cluster.Hurry()()
	// The lab's collector takes every core that it may, for 80 ms of each second at 12 million
	// operations. At the lab's priority that would stop the replica, as no real peer could.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(max(runtime.NumCPU()/2, 2)))
	slog.Info("writing", "rate", c.Rate, "warmup", c.Warmup, "for", c.Length)
	fastest, _ := timeVerify()
	c.fastestCheck.Store(int64(fastest))
	c.writer.Start = time.Now().Add(3 * time.Second)
	written := make(chan error, 2)
	playing.Go(func() { written <- c.writer.Run(ctx, 0, len(c.writer.Plan)) })
	playing.Go(func() { written <- c.write(ctx) })
	playing.Go(func() { c.tellProgress(ctx) })
	cluster.Sleep(ctx, time.Until(c.writer.Start.Add(c.Warmup)))
	before, machine := costsOf(ctx, c.fixture), meterLoad()
	profiled := c.fixture.profile(ctx, c.fixture.Replicas[0], c.Length)
	defer profiled()
	if err := errors.Join(<-written, <-written); err != nil {
		return err
	}

	limited, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	all := c.fixture.Past.Len() + load.Operations(c.writer.Answers())
	c.problems.Add(cluster.Converge(limited, c.fixture.Replicas, all))
	c.reportCosts(before, costsOf(ctx, c.fixture))
	machine().report(c.result)
	for _, query := range c.liveQueries {
		c.problems.Add(query.Check(ctx))
	}
	// Thousands that were held back may have shown at once, and the change stream takes a moment to tell of them.
	for position := 0; position < all && cluster.Sleep(limited, 10*time.Millisecond); {
		position, _ = c.watchers[0].Progress()
	}
	c.reportShowing()
	c.reportCommits()
	return context.Cause(ctx)
}

// surround gives each replica its peers, until ctx ends.
func (c *crowdRun) surround(ctx context.Context, playing *sync.WaitGroup) {
	for i := range c.Peers * len(c.fixture.Replicas) {
		node, replica := c.fixture.Node(c.Authors+i), c.fixture.Replicas[i/c.Peers]
		peer := c.network.Peer(node.Signer, i < c.Peers)
		config := transport.Config{Signer: node.Signer, DB: node.DB, Listen: []string{node.Listen}, Peers: []string{replica.Addr()}}
		playing.Go(func() {
			if err := liar.Run(ctx, config, peer); err != nil {
				c.fixture.crashed(err)
			}
		})
	}
}

// attach gives each replica its clients. They all show the same group, a fairly busy one.
func (c *crowdRun) attach(ctx context.Context) {
	const group = 3
	for _, replica := range c.fixture.Replicas {
		c.writer.Replicas[replica.Index] = replica
		c.watchers = append(c.watchers, load.Watch(ctx, replica, c.fixture.Past.Len(), load.Sample{Every: 1}))
		c.liveQueries = append(c.liveQueries, load.OpenLiveQuery(ctx, replica, group))
		if c.Live != "" {
			c.liveQueries = append(c.liveQueries, load.Subscribe(ctx, replica, cluster.Statement{SQL: c.Live}))
		}
	}
}

func (c *crowdRun) awaitPeers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startupLimit)
	defer cancel()
	return cluster.Each(c.fixture.Replicas, len(c.fixture.Replicas), func(_ int, replica *cluster.Replica) error {
		return replica.Await(ctx, 100*time.Millisecond, func(s cluster.Status) bool { return s.Ready && len(s.Peers) == c.Peers })
	})
}

// tellProgress also times signature checks, so that a busy moment does not decide their cost.
func (c *crowdRun) tellProgress(ctx context.Context) {
	replica := c.fixture.Replicas[0]
	used := replica.CPU()
	for second := progressEvery; cluster.Sleep(ctx, time.Until(c.writer.Start.Add(time.Duration(second)*time.Second))); second += progressEvery {
		fastest, _ := timeVerify()
		c.fastestCheck.Store(min(c.fastestCheck.Load(), int64(fastest)))
		position, _ := c.watchers[0].Progress()
		usedNow := replica.CPU()
		slog.Info("running", "second", second, "of", (c.Warmup + c.Length).Seconds(),
			"backlog", max(0, c.fixture.Past.Len()+c.writer.Answered()-position),
			"cpu_us_per_op", int(float64((usedNow-used).Microseconds())/progressEvery/c.Rate), "rss_mb", replica.Resident()/1e6)
		used = usedNow
	}
}

// write makes the planned writes of those who have no replica.
func (c *crowdRun) write(ctx context.Context) error {
	rng, w := c.rng(streamAttack), c.writer
	lags := c.lags(rng)
	chances := c.chances()
	for n, planned := range w.Plan {
		if w.Replicas[planned.Origin] != nil {
			continue
		}
		if !cluster.Sleep(ctx, time.Until(w.Start.Add(planned.Due))) {
			return context.Cause(ctx)
		}
		var parents []int
		for back, chance := range chances {
			if rng.Float64() < chance {
				parents = append(parents, lags[planned.Origin]+back)
			}
		}
		signer := &c.signers[planned.Origin]
		signer.Time = time.Now().UnixMilli()
		id := c.network.Write(signer, c.fixture.Past.Births().Rows(planned.Write), parents)
		w.Note(load.Answer{N: int64(n), Op: id, Rows: int32(len(planned.Changes)), Tries: 1})
	}
	if late := time.Since(w.Start.Add(c.Warmup + c.Length)); late > time.Second {
		return fmt.Errorf("the lab fell %v behind with its writes", late)
	}
	return nil
}

// lags draws how many of the latest operations each author has not seen, beyond the usual.
func (c Crowd) lags(rng *rand.Rand) []int {
	lags := make([]int, c.Authors)
	for _, node := range rng.Perm(c.Authors)[:percentOf(c.Lagging, c.Authors)] {
		lag := LeastLag + time.Duration(rng.Int64N(int64(MostLag-LeastLag)))
		lags[node] = int(c.Rate * lag.Seconds())
	}
	return lags
}

// chances gives each of the latest operations, newest first, its chance of being a
// parent. They lie in a bell around half a second ago, which is wider if it must be.
func (c Crowd) chances() []float64 {
	width := max(0.15*c.Rate, c.Parents/2)
	middle := max(0.5*c.Rate, 3*width)
	chances := make([]float64, int(middle+4*width))
	for back := range chances {
		z := (float64(back) - middle) / width
		chances[back] = c.Parents * math.Exp(-z*z/2) / (width * math.Sqrt(2*math.Pi))
	}
	return chances
}

func costsOf(ctx context.Context, fixture *Fixture) []Costs {
	costs := make([]Costs, len(fixture.Replicas))
	for i, replica := range fixture.Replicas {
		costs[i].Usage, _ = replica.Usage() // a crash is reported anyway
		costs[i].Received = fixture.Received(ctx, replica)
	}
	return costs
}

// reportCosts gives the first replica's as figures, and the others' as lists.
func (c *crowdRun) reportCosts(before, after []Costs) {
	var ops float64
	for _, planned := range c.writer.Plan {
		if planned.Due >= c.Warmup {
			ops++
		}
	}
	r := c.result
	r.Set("authors", c.Authors)
	r.Set("peers", c.Peers)
	r.Set("parents", figure(c.Parents))
	r.Set("lagging_percent", figure(c.Lagging))
	r.Set("rate", figure(c.Rate))
	r.Set("seconds", figure(c.Length.Seconds()))
	set := func(name string, of func(before, after Costs) float64) {
		r.Set(name, of(before[0], after[0]))
		var beside []figure
		for i := 1; i < len(after); i++ {
			beside = append(beside, figure(of(before[i], after[i])))
		}
		if beside != nil {
			r.Set("beside_"+name, beside)
		}
	}
	verify := c.fastestCheck.Load()
	r.Set("verify_us", float64(verify)/1e3)
	set("cpu_us_per_op", func(a, b Costs) float64 { return float64(b.CPU-a.CPU) / 1e3 / ops })
	set("checks_per_op", func(a, b Costs) float64 { return float64(b.CPU-a.CPU) / float64(verify) / ops })
	set("cpu_cores", func(a, b Costs) float64 { return float64(b.CPU-a.CPU) / float64(c.Length) })
	set("net_bytes_per_op", func(a, b Costs) float64 { return float64(b.Received-a.Received) / ops })
	set("disk_write_bytes_per_op", func(a, b Costs) float64 { return float64(b.DiskWritten-a.DiskWritten) / ops })
	set("rss_mb", func(_, b Costs) float64 { return megabytes(b.Peak) })
	set("rss_anonymous_mb", func(_, b Costs) float64 { return megabytes(b.Anonymous) })
}

// reportCommits times the replicas' own writes, from when each was due.
func (c *crowdRun) reportCommits() {
	commits := make([]Histogram, len(c.fixture.Replicas))
	for _, a := range c.writer.Answers() {
		planned := c.writer.Plan[a.N]
		if planned.Origin < len(commits) && planned.Due >= c.Warmup {
			commits[planned.Origin].Add(a.Saved - planned.Due)
		}
	}
	c.result.Set("commit_p99_ms", commits[0].Quantile(0.99))
	var beside []figure
	for i := range commits[1:] {
		beside = append(beside, figure(commits[1+i].Quantile(0.99)))
	}
	if beside != nil {
		c.result.Set("beside_commit_p99_ms", beside)
	}
}

// reportShowing times each measured operation on the first replica, to when it was
// readable: from when half of the peers had listed it, and from when it had also come.
func (c *crowdRun) reportShowing() {
	shown := map[load.Tag]time.Time{}
	for _, a := range slices.Backward(c.watchers[0].Arrivals()) {
		shown[a.Tag] = time.Unix(0, a.At)
	}
	var sinceListed, sinceCome Histogram
	for _, offer := range c.network.Offers() {
		at, arrived := shown[load.TagOf(offer.Op)]
		switch {
		case offer.Listed.Before(c.writer.Start.Add(c.Warmup)):
		case arrived:
			sinceListed.Add(at.Sub(offer.Listed))
			sinceCome.Add(min(at.Sub(offer.Listed), at.Sub(offer.Sent)))
		default:
			sinceListed.Never()
			sinceCome.Never()
		}
	}
	c.result.Set("show_p50_ms", sinceCome.Quantile(0.5))
	c.result.Set("show_p99_ms", sinceCome.Quantile(0.99))
	c.result.Set("listed_to_shown_p99_ms", sinceListed.Quantile(0.99))
}

// verify holds the replicas' tables to the oracle.
func (c *crowdRun) verify(ctx context.Context) {
	slog.Info("checking every answer")
	states, err := c.fixture.States(ctx)
	c.problems.Add(err)
	keys := map[int]op.Key{}
	for node, signer := range c.signers {
		keys[node] = signer.Key()
	}
	log, err := c.fixture.ReadLog(0, keys, c.writer)
	c.problems.Add(err)
	if log == nil {
		return
	}
	facts := log.Audit(c.writer.Plan, c.writer.Answers(), keys, &c.problems)
	check.Complete(c.writer.Plan, facts, log.AllWritten(), &c.problems)
	model := c.fixture.Past.Model.Clone()
	model.Play(check.Changes(c.writer.Plan, facts))
	check.Compare(states, model, &c.problems)
}
