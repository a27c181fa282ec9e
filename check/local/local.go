// Package local runs the whole check on one machine: the replicas, their
// clients and liars, and a seeded series of faults. The seed fixes the keys, the
// transactions and the faults. It cannot fix how processes are scheduled.
package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/judge"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/replica"
)

// A Config describes a check.
type Config struct {
	Binary     string
	Out        string // gets a folder for each replica's record
	Seed       uint64
	Rules      Rules
	Released   string // the binary of a release. If it is set, that build makes the folders, and they are upgraded under load
	Groups     bool   // whether the database is partitioned
	Discovery  bool   // whether the replicas find each other, on a lossy lan
	Replicas   int
	Rate       float64       // writes a second at each replica
	Stock      float64       // rows a second that each replica also changes in a large table
	Duration   time.Duration // of the faults. Each kind comes once, however long that takes
	Hold       time.Duration // how long a fault usually lasts
	Faults     []string      // the kinds to use; nil for all that this machine allows
	Deliveries int           // by how many deliveries each attack is made before the faults begin; 0 for no liars
	Attacks    string        // before the faults, only those whose names contain this
	Scenarios  []string      // to play instead of those attacks and the series of faults
	Size       Size          // of the scenarios
	Mutation   *Mutation
	Log        io.Writer
}

type run struct {
	Config
	rng    *rand.Rand
	data   string
	net    *network
	lan    *lan // takes the place of net, with discovery
	agents []*agent.Agent
	disks  []*disk
	began  time.Time

	destroyed sync.Map // see noteDestroyed
}

// Run runs a check and judges it.
func Run(ctx context.Context, c Config) (*judge.Report, error) {
	if c.Replicas < 2 {
		return nil, errors.New("a check needs at least 2 replicas")
	}
	if c.Released != "" && c.Rules == Latest {
		return nil, errors.New("a release lacks the latest rules: choose that release's own, or earlier ones")
	}
	if entries, _ := os.ReadDir(c.Out); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: give a new folder for the records", c.Out)
	}
	r := &run{Config: c, rng: rand.New(rand.NewPCG(c.Seed, 0)), net: newNetwork(), began: time.Now()}
	err := r.setUp(ctx)
	if err == nil {
		err = r.play(ctx)
	}
	var records []string
	for _, a := range r.agents {
		err = errors.Join(err, a.Close())
		records = append(records, a.Out)
	}
	r.net.close()
	if r.lan != nil {
		r.lan.close()
	}
	for _, d := range r.disks {
		d.release()
	}
	if err = errors.Join(err, ctx.Err(), os.RemoveAll(r.data)); err != nil {
		return nil, err
	}
	return judge.Folders(records...)
}

func (r *run) logf(format string, args ...any) {
	fmt.Fprintf(r.Log, "%7.3f  %s\n", time.Since(r.began).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) setUp(ctx context.Context) (err error) {
	if r.data, err = os.MkdirTemp("", "tidewatch-check"); err != nil {
		return err
	}
	if r.Discovery {
		if r.lan, err = newLAN(r.Replicas); err != nil {
			return err
		}
	}
	world := app.NewWorldUnder(r.Rules.first(), r.Seed, r.Replicas, r.Groups)
	// An operation in a group can be named in "after" only within that group.
	var latest [2]atomic.Pointer[string]
	for i := range r.Replicas {
		d := newDisk(filepath.Join(r.data, fmt.Sprint(i)), isSmall(i))
		r.disks = append(r.disks, d)
		c := agent.Config{
			World: world, Index: i, Folder: replica.Folder{Binary: cmp.Or(r.Released, r.Binary), Dir: d.folder}, Out: filepath.Join(r.Out, fmt.Sprint(i)),
			Listen: "127.0.0.1:0", Rate: r.Rate, Stock: r.Stock, KeepRows: true, Latest: &latest[r.group(i)],
			Clock: func() time.Duration { return time.Since(r.began) }, OnKeeping: r.noteDestroyed,
		}
		if r.Discovery {
			// Each replica is told of one other, and has to find the rest.
			self, next := r.lan.hosts[i], r.lan.hosts[(i+1)%r.Replicas]
			c.Host = &agent.Host{IP: self.IP, Enter: self.Enter()}
			c.Listen = self.IP + ":7400"
			c.Peers = []string{next.IP + ":7400"}
		}
		if r.Mutation != nil && r.Mutation.proxy != nil {
			c.Tamper = func(honest http.RoundTripper) http.RoundTripper { return &proxy{honest: honest, lie: r.Mutation.proxy} }
		}
		a, err := agent.New(c)
		if a != nil {
			r.agents = append(r.agents, a)
		}
		if err != nil {
			return err
		}
	}
	for i, a := range r.agents {
		a.Liar.Other = r.agents[(i+r.Replicas/2)%r.Replicas].Target
		if r.Discovery {
			continue
		}
		for _, peer := range agent.Neighbours(i, r.Replicas) {
			addr, err := r.net.proxy(i, peer, r.agents[peer].Addr)
			if err != nil {
				return err
			}
			a.Peers = append(a.Peers, addr)
		}
	}
	return r.each(func(a *agent.Agent) error { return a.Start(ctx) })
}

// all is each, for what cannot fail.
func (r *run) all(do func(*agent.Agent)) {
	r.each(func(a *agent.Agent) error {
		do(a)
		return nil
	})
}

// each does something for every agent at once.
func (r *run) each(do func(*agent.Agent) error) error {
	errs := make([]error, len(r.agents))
	var all sync.WaitGroup
	for i, a := range r.agents {
		all.Go(func() { errs[i] = do(a) })
	}
	all.Wait()
	return errors.Join(errs...)
}

func (r *run) play(ctx context.Context) error {
	faults, err := r.possibleFaults()
	if err != nil {
		return err
	}
	attended, leave := context.WithCancel(ctx)
	var owners sync.WaitGroup
	owners.Go(func() { r.attend(attended) })
	defer owners.Wait()
	defer leave()
	load, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	for _, a := range r.agents {
		clients.Go(func() { a.Load(load) })
	}
	defer clients.Wait()
	defer stop()
	if r.Released != "" {
		if err := r.upgrade(ctx); err != nil {
			return err
		}
	}
	if r.Deliveries > 0 && r.Scenarios == nil {
		r.logf("every attack, with no faults")
		if err := r.each(func(a *agent.Agent) error { return r.runAttacks(ctx, a) }); err != nil {
			return err
		}
	}
	if r.Deliveries > 0 {
		for _, a := range r.agents {
			clients.Go(func() { a.Lie(load) })
		}
	}
	if r.Scenarios != nil {
		err = r.playScenarios(ctx, faults)
	} else {
		err = r.injectFaults(ctx, faults)
	}
	stop()
	clients.Wait()
	if err != nil {
		return err
	}
	r.logf("faults and load have ended")
	r.all(func(a *agent.Agent) { a.Quiet(ctx) })
	r.awaitAgreement(ctx, 2*time.Second)
	r.logf("last reads")
	r.all(func(a *agent.Agent) { a.Finish(ctx) })
	return nil
}

// runAttacks makes one replica's share of the attacks.
func (r *run) runAttacks(ctx context.Context, a *agent.Agent) error {
	target, err := awaitTarget(ctx, a)
	if err != nil {
		return err
	}
	for i, attack := range liar.AttacksOn(a.World) {
		if !strings.Contains(attack.Name, r.Attacks) {
			continue
		}
		for turn := range r.Deliveries {
			if (i*r.Deliveries+turn)%r.Replicas == a.Index && ctx.Err() == nil {
				a.Liar.Attack(ctx, target, attack, liar.Deliveries[(i+turn+int(r.Seed%uint64(len(liar.Deliveries))))%len(liar.Deliveries)], true)
			}
		}
	}
	return nil
}

// awaitTarget waits until a replica has caught up with a peer.
func awaitTarget(ctx context.Context, a *agent.Agent) (target liar.Target, err error) {
	if !wait(ctx, 2*agent.Convergence, func() (ok bool) {
		target, ok = a.Target()
		return ok
	}) {
		err = fmt.Errorf("replica %d did not catch up within 60 s", a.Index)
	}
	return target, err
}

// group is the same for replicas that follow the same partitions.
func (r *run) group(replica int) int {
	if r.Groups {
		return replica % 2
	}
	return 0
}

// awaitAgreement waits until the replicas have agreed for a while, or are well past their time.
// They agree if those that follow the same partitions have the same heads, and all have the same root.
func (r *run) awaitAgreement(ctx context.Context, while time.Duration) (since time.Time, ok bool) {
	var heads [2][]string // by group
	var root string
	since = time.Now()
	ok = wait(ctx, agent.Convergence+5*time.Second, func() bool {
		for _, a := range r.agents {
			status := a.Status()
			if status == nil {
				since = time.Now()
				continue
			}
			own := slices.DeleteFunc(slices.Sorted(slices.Values(status.Heads)), func(head string) bool {
				_, isForeign := a.World.Foreign.Load(head)
				return isForeign
			})
			if !slices.Equal(own, heads[r.group(a.Index)]) || status.RootHash() != root {
				heads[r.group(a.Index)], root = own, status.RootHash()
				since = time.Now()
			}
		}
		return time.Since(since) > while
	})
	if !ok {
		r.diagnose(ctx)
	}
	return since, ok
}

func (r *run) diagnose(ctx context.Context) {
	r.all(func(a *agent.Agent) { a.Diagnose(ctx) })
}

// quiesce stops the writes until the replicas agree. It comes before they all
// restart, since that would cure whatever had kept them apart.
func (r *run) quiesce(ctx context.Context, scenario string) {
	r.pauseClients(true)
	defer r.pauseClients(false)
	recorder := r.agents[0].Record
	begin := recorder.Now()
	since, ok := r.awaitAgreement(ctx, 500*time.Millisecond)
	r.logf("a break: agreed %v, after %.1f s", ok, since.Sub(r.began).Seconds()-float64(begin)/1e6)
	recorder.Add(record.Event{Kind: record.Quiesce, Name: scenario, Begin: begin, End: since.Sub(r.began).Microseconds(), Synced: ok})
}

func (r *run) pauseClients(on bool) {
	for _, a := range r.agents {
		a.Paused.Store(on)
	}
}

func wait(ctx context.Context, limit time.Duration, done func() bool) bool {
	for deadline := time.Now().Add(limit); ctx.Err() == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if done() {
			return true
		}
	}
	return false
}

func pause(ctx context.Context, d time.Duration) { wait(ctx, d, func() bool { return false }) }
