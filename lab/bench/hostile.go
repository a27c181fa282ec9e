//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/lab/cluster"
)

// Hostile has many peers try to exhaust the first replica.
type Hostile struct {
	Attacked
	Peers int
	Only  []string // names of attacks; all, if empty
}

// chainLength is enough for no replica to reach the bottom at once. A flooder
// whose victim does leads it down again.
const chainLength = 100_000

type siege struct {
	Hostile
	attacks []liar.Attack
	nodes   []cluster.Node
	signers []liar.Pen
	arsenal *liar.Arsenal

	drops             atomic.Int64
	victim, bystander strain
	received          int64
	grown             []int64 // each replica's folder
}

// A strain is what one replica used while the attack lasted.
type strain struct {
	before, after cluster.Usage
	sampled       cluster.Memory
}

// watch begins the measurement, and returns what ends it.
func (s *strain) watch(ctx context.Context, r *cluster.Replica) (end func()) {
	s.before, _ = r.Usage() // a crash is reported anyway
	greatest := r.WatchMemory(ctx)
	return func() {
		s.after, _ = r.Usage()
		s.sampled = greatest()
	}
}

// growth is the most resident memory that the replica had, less what it began with.
func (s *strain) growth() int64 {
	// The kernel's peak covers the whole run, and the samples may miss a spike.
	peak := s.sampled.Anonymous + s.sampled.Mapped
	if s.after.Peak > s.before.Peak {
		peak = s.after.Peak
	}
	return peak - s.before.Anonymous - s.before.Mapped
}

// Run runs it.
func (h Hostile) Run(ctx context.Context) (*Result, error) {
	s := &siege{Hostile: h}
	for a := range liar.Attack(liar.Attacks) {
		if len(h.Only) == 0 || slices.Contains(h.Only, a.String()) {
			s.attacks = append(s.attacks, a)
		}
	}
	if h.Peers < 1 || len(s.attacks) < len(h.Only) {
		return nil, errors.New("--peers must be at least 1, and --attacks must name attacks, such as fake-tips")
	}
	f, err := h.field(h.Peers+1, "") // the last key signs the arsenal
	if err != nil {
		return nil, err
	}
	f.Before, f.During = s.prepare, s.attack
	summary, err := f.Measure(ctx)
	if err != nil {
		return nil, err
	}
	return s.report(summary), nil
}

func (s *siege) prepare(_ context.Context, r *Run) (err error) {
	if s.nodes, s.signers, err = r.outsiders(nil); err != nil {
		return err
	}
	s.arsenal = liar.NewArsenal(s.signers[s.Peers], chainLength)
	for _, signer := range s.signers {
		s.arsenal.Know(signer)
	}
	return nil
}

func (s *siege) attack(ctx context.Context, r *Run) error {
	during, stop := s.await(ctx, r)
	defer stop()
	slog.Info("attacking", "peers", s.Peers, "for", s.Attack)
	victim := r.Replicas[0]
	for _, replica := range r.Replicas {
		s.grown = append(s.grown, -replica.DiskUsed())
	}
	s.received = -r.Received(ctx, victim)
	endVictim, endBystander := s.victim.watch(ctx, victim), s.bystander.watch(ctx, r.Replicas[1])

	var attackers sync.WaitGroup
	for i := range s.Peers {
		attackers.Go(func() { r.problem(s.flood(during, r, i)) })
	}
	<-during.Done()
	endVictim()
	endBystander()
	s.received += r.Received(ctx, victim)
	for i, replica := range r.Replicas {
		s.grown[i] += replica.DiskUsed()
	}
	attackers.Wait()
	return nil
}

// flood attacks until ctx ends. Every attack is made with a member's key, and
// again without, by a peer that comes back under a new key whenever it is dropped.
func (s *siege) flood(ctx context.Context, r *Run, i int) error {
	node, signer, attack := s.nodes[i], s.signers[i], s.attacks[i%len(s.attacks)]
	keyless := i >= s.Peers*3/5
	node.Dial = []string{r.Replicas[0].Addr()}
	for round := uint64(0); ctx.Err() == nil; round++ {
		if keyless {
			node.Signer = op.GenerateSigner()
			signer.Signer, signer.Seq, signer.Prev = node.Signer, 0, op.ID{}
		}
		err := r.act(ctx, node, liar.NewFlooder(attack, &signer, s.arsenal, r.Seed<<32+uint64(i)<<20+round))
		if errors.Is(err, liar.ErrDropped) {
			s.drops.Add(1)
		} else if err != nil {
			return fmt.Errorf("the %v attacker: %w", attack, err)
		}
	}
	return nil
}

func (s *siege) report(summary *Summary) *Result {
	r := s.result("hostile", summary)
	calm, attacked := s.latencies(summary)
	r.Set("peers", s.Peers)
	r.Set("attacks", fmt.Sprint(s.attacks))
	r.Set("calm_p99_ms", calm.ByReplica[0].Quantile(0.99))
	r.Set("p99_ms", attacked.ByReplica[0].Quantile(0.99))
	r.Set("network_calm_p99_ms", calm.All.Quantile(0.99))
	r.Set("network_p99_ms", attacked.All.Quantile(0.99))
	r.Set("rss_growth_mb", megabytes(s.victim.growth()))
	r.Set("bystander_rss_growth_mb", megabytes(s.bystander.growth()))
	r.Set("disk_growth_mb", megabytes(s.diskGrowth(summary)))
	r.Set("disk_growth_with_honest_mb", megabytes(s.grown[0]))
	r.Set("cpu_percent", 100*float64(s.victim.after.CPU-s.victim.before.CPU)/float64(s.Attack))
	r.Set("received_mb", megabytes(s.received))
	r.Set("drops", s.drops.Load())
	return r.Judge(summary.Problems)
}

// diskGrowth is what the victim stored beyond the replica that stored least,
// and the share of that which was no client's write.
func (s *siege) diskGrowth(summary *Summary) int64 {
	least, record := max(0, slices.Min(s.grown)), summary.records[0]
	others := float64(record.allSaved().Ops - record.Logged)
	honest := float64(record.Logged) * float64(s.Attack) / float64(attackWarmup+s.Calm+s.Attack)
	return s.grown[0] - least + int64(float64(least)*others/(others+honest))
}
