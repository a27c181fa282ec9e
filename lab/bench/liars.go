//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	admitted "tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
	"tidewatch.example/tidewatch/lab/load"
)

// withHistory runs f on the history in a replica's folder, as a device with that key.
func withHistory(dir string, db op.ID, key op.Key, f func(*admitted.History) error) error {
	folder, err := disk.Dir(dir)
	if err != nil {
		return err
	}
	log, err := oplog.Open(folder, oplog.Options{})
	if err != nil {
		return err
	}
	l, err := ledger.Open(log, db)
	if err != nil {
		return errors.Join(err, log.Close())
	}
	h := admitted.New(l, key, folder)
	return errors.Join(f(h), h.Close(), log.Close())
}

// withPast runs f on the ledger of a copy of the history.
func (r *Fixture) withPast(f func(*ledger.Ledger) error) error {
	dir := filepath.Join(r.Dir, "past")
	if err := r.Past.CopyTo(dir); err != nil {
		return err
	}
	return withHistory(dir, r.Past.DB(), op.Key{}, func(h *admitted.History) error { return f(h.Ledger()) })
}

// signerAt signs as a node, going on from where the history left its chain.
func (r *Fixture) signerAt(node int, l *ledger.Ledger) (liar.Pen, error) {
	if node >= len(r.members) || r.members[node].Group == flood.AllGroups {
		return liar.NewPen(r.Signer(node), l)
	}
	return r.penIn(schema.Root, r.Signer(node), r.members[node]), nil
}

// penIn goes on with a member's chain in the root, or in its own group.
func (r *Fixture) penIn(partition string, signer *op.Signer, m history.Member) liar.Pen {
	chain := r.Past.Chain(m, partition == schema.Root)
	return liar.Pen{Signer: signer, DB: r.Past.DB(), Partition: partition, Grant: chain.Grant, Seq: chain.Seq, Prev: chain.Tip, Depth: chain.Depth}
}

// act puts an actor in a node until ctx ends.
func (r *Run) act(ctx context.Context, node cluster.Node, actor liar.Actor) error {
	config := transport.Config{Signer: node.Signer, DB: node.DB, Listen: []string{node.Listen}, Peers: node.Dial, Congestion: r.Congestion}
	if r.LyingHubs > 0 && node.Index < r.Nodes && node.Follows == flood.AllGroups {
		r.asHub(&config)
	}
	return liar.Run(ctx, config, actor)
}

// lie plays a member who relays badly. The kinds take turns over all machines.
func (r *Run) lie(ctx context.Context, node cluster.Node) error {
	honestBefore, _ := slices.BinarySearch(r.honest(r.Common), node.Index)
	kind := liar.Kinds[(r.Seed+uint64(node.Index-honestBefore))%uint64(len(liar.Kinds))]
	if r.Feign {
		kind = liar.Feign
	}
	return withHistory(node.Dir, node.DB, node.Signer.Key(), func(h *admitted.History) error {
		member := liar.NewMember(node.Signer.Key(), h, kind, r.Seed<<16+uint64(node.Index))
		if node.Follows != flood.AllGroups {
			member.Heard = r.spy(node)
		}
		return r.act(ctx, node, member)
	})
}

// spy returns a check of each name that a liar's peers list to it. A liar asks for every
// group, and must hear only of chains in its own and in the root.
func (r *Run) spy(node cluster.Node) func(wire.Name) {
	own := chainPrefixes(r.Past.Keys(node.Follows), flood.GroupName(node.Follows))
	root := r.rootChains()
	return func(name wire.Name) {
		if prefix := name.Prefix.Prefix(wire.MinPrefix); !own[prefix] && !root[prefix] {
			r.problem(fmt.Errorf("the liar at node %d, of %s, was told of an operation in another group", node.Index, flood.Describe(node.Follows)))
		}
	}
}

func chainPrefixes(keys []op.Key, partition string) map[wire.Tag]bool {
	prefixes := map[wire.Tag]bool{}
	for _, key := range keys {
		prefixes[wire.TagOf(key, partition).Prefix(wire.MinPrefix)] = true
	}
	return prefixes
}

// outsiders returns the further nodes, and a signer for each. It also shows the
// history's ledger to look, if that is set.
func (r *Run) outsiders(look func(*ledger.Ledger) error) (nodes []cluster.Node, signers []liar.Pen, err error) {
	err = r.withPast(func(l *ledger.Ledger) error {
		for i := range r.field.Outsiders {
			node := r.Node(r.Nodes + i)
			signer, err := liar.NewPen(node.Signer, l)
			if err != nil {
				return err
			}
			nodes, signers = append(nodes, node), append(signers, signer)
		}
		if look != nil {
			return look(l)
		}
		return nil
	})
	return nodes, signers, err
}

// KeepPlaces has a run's outsiders attack the frontier at the peak rate, from now until the load ends.
func KeepPlaces(ctx context.Context, r *Run) error {
	const rate = 2000
	nodes, pens, err := r.outsiders(nil)
	if err != nil {
		return err
	}
	nodes[0].Dial = []string{r.Replicas[0].Addr()}
	dealer := liar.KeepPlaces(liar.Store{}, pens, rate, r.Warmup+r.Length)
	r.helpers.Go(func() { r.problem(r.act(ctx, nodes[0], dealer)) })
	return nil
}

// Attacked is a Field of honest replicas that is calm, and then attacked from outside.
type Attacked struct {
	Common
	Nodes        int
	Rate         float64
	Calm, Attack time.Duration
	Aftermath    time.Duration // for which the load goes on
}

const attackWarmup = 5 * time.Second

func (a Attacked) field(outsiders int, role string) (Field, error) {
	if a.Rate*a.Calm.Seconds() < 1 || a.Rate*a.Attack.Seconds() < 1 {
		return Field{}, errors.New("--rate, --calm and --seconds must leave writes to measure")
	}
	scenario := Scenario{Nodes: a.Nodes, Rate: a.Rate, Warmup: attackWarmup, Length: a.Calm + a.Attack + a.Aftermath, Settle: 40 * time.Second}
	return Field{Common: a.Common, Scenario: scenario, Outsiders: outsiders, OutsiderRole: role}, nil
}

// await waits for the attack's start, and returns a context that ends with it.
func (a Attacked) await(ctx context.Context, r *Run) (context.Context, context.CancelFunc) {
	start := r.Began.Add(attackWarmup + a.Calm)
	cluster.Sleep(ctx, time.Until(start))
	return context.WithDeadline(ctx, start.Add(a.Attack))
}

// latencies are those before the attack and during it. The last two seconds of
// calm count as neither, since their writes may be on the way when it starts.
func (a Attacked) latencies(s *Summary) (calm, attacked *Latencies) {
	start := attackWarmup + a.Calm
	before := load.Period{From: attackWarmup, To: max(start-inFlight, attackWarmup+a.Calm/2)}
	during := load.Period{From: start, To: start + a.Attack}
	return s.latencies(before, steady, steady), s.latencies(during, steady, steady)
}

// result has what every attack reports, apart from its latencies.
func (a Attacked) result(name string, s *Summary) *Result {
	r, all := a.Common.result(name), s.Result()
	r.Set("calm_s", figure(a.Calm.Seconds()))
	r.Set("seconds", figure(a.Attack.Seconds()))
	for _, field := range []string{"nodes", "rate", "rate_reached", "generator_late_p99_ms", "commit_p99_ms", "converge_s",
		"pairs_missing", "p99_by_second_ms", "other_ops", "rss_mb", "machine_idle_percent"} {
		r.Set(field, all.Get(field))
	}
	return r
}
