//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"sync"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/history"
)

// Equivocate has one key give different branches to each of its links.
type Equivocate struct {
	Attacked
	Branches  int
	Links     int
	Colluders int
	Style     string // direct, hidden, nested, or both of the first two
}

// Run runs it, once for each style of collusion.
func (e Equivocate) Run(ctx context.Context) (*Result, error) {
	switch {
	case e.Branches < 1 || e.Links < 1 || e.Colluders < 0:
		return nil, errors.New("--branches and --links must be at least 1, and --colluders at least 0")
	case e.Colluders >= history.Spares:
		return nil, fmt.Errorf("--colluders must be below %d", history.Spares)
	case !slices.Contains([]string{"direct", "hidden", "nested", "both"}, e.Style):
		return nil, errors.New("--style must be direct, hidden, nested or both")
	case e.Style == "hidden" && e.Colluders < 2:
		return nil, errors.New("hiding takes two colluders")
	case e.Style != "both":
		return e.runStyle(ctx, e.Style)
	case e.Colluders < 2:
		return e.runStyle(ctx, "direct")
	}
	direct, err := e.runStyle(ctx, "direct")
	if err != nil {
		return nil, err
	}
	hidden, err := e.runStyle(ctx, "hidden")
	if err != nil {
		return nil, err
	}
	return Combine([]*Result{direct, hidden}), nil // each figure is the worse of the two
}

type conspiracy struct {
	Equivocate
	keys   []op.Key       // the forker's first
	nodes  []cluster.Node // of those that have links
	actors []*liar.Dealer // for each of the nodes

	relayed [3][]int64 // each replica's bytes from honest peers: at the calm's start and end, and once converged
	stored  int
}

func (e Equivocate) runStyle(ctx context.Context, style string) (*Result, error) {
	e.Style, e.Links = style, min(e.Links, e.Nodes)
	p := &conspiracy{Equivocate: e}
	f, err := e.field(1+e.Colluders, "volunteer")
	if err != nil {
		return nil, err
	}
	f.Before, f.During, f.After = p.prepare, p.attack, p.count
	summary, err := f.Measure(ctx)
	if err != nil {
		return nil, err
	}
	return p.report(summary), nil
}

func (p *conspiracy) prepare(_ context.Context, r *Run) error {
	nodes, signers, err := r.outsiders(nil)
	if err != nil {
		return err
	}
	// Each branch is a real write, to a row that never existed and so never shows.
	body := history.Asked(flood.Write{Changes: []flood.Change{{
		Row: flood.Row{Table: flood.Shelters, Key: flood.GroupName(0) + "/nowhere"}, Verb: flood.Update,
		Sets: []flood.Set{{Column: 8, Value: "go to the other shelter"}},
	}}})
	for i, actor := range liar.Conspire(liar.Style(p.Style), signers[:1+p.Colluders], p.Branches, body, p.Links) {
		p.keys = append(p.keys, nodes[i].Signer.Key())
		if actor != nil {
			p.nodes, p.actors = append(p.nodes, nodes[i]), append(p.actors, actor)
		}
	}
	return nil
}

func (p *conspiracy) attack(ctx context.Context, r *Run) (err error) {
	if p.relayed[0], err = fromHonest(ctx, r); err != nil {
		return err
	}
	during, stop := p.await(ctx, r)
	defer stop()
	p.relayed[1], err = fromHonest(ctx, r)
	slog.Info("forking", "branches", p.Branches, "links", p.Links, "colluders", p.Colluders, "style", p.Style)
	var liars sync.WaitGroup
	rng := r.rng(streamAttack)
	for i, actor := range p.actors {
		node := p.nodes[i]
		for _, victim := range rng.Perm(r.Nodes)[:p.Links] {
			node.Dial = append(node.Dial, r.Replicas[victim].Addr())
		}
		liars.Go(func() { r.problem(r.act(during, node, actor)) })
	}
	liars.Wait()
	return err
}

// fromHonest is the bytes that each replica has had from the others.
func fromHonest(ctx context.Context, r *Run) ([]int64, error) {
	honest := map[op.Key]bool{}
	for _, key := range r.Keys() {
		honest[key] = true
	}
	bytes := make([]int64, len(r.Replicas))
	return bytes, cluster.Each(r.Replicas, 32, func(i int, replica *cluster.Replica) error {
		status, err := replica.Status(ctx)
		for _, peer := range status.Peers {
			if honest[peer.Key] {
				bytes[i] += peer.BytesIn
			}
		}
		return err
	})
}

// count asks every replica how many branches it holds.
func (p *conspiracy) count(ctx context.Context, r *Run) (err error) {
	if p.relayed[2], err = fromHonest(ctx, r); err != nil {
		return err
	}
	stored := make([]int, len(r.Replicas))
	err = cluster.Each(r.Replicas, 32, func(i int, replica *cluster.Replica) error {
		answer, err := replica.Query(ctx, cluster.Statement{
			SQL: "SELECT coalesce(max(branches), 0) FROM tidewatch_forks WHERE key = ?", Params: []any{p.keys[0].String()},
		})
		if err == nil {
			stored[i], err = strconv.Atoi(fmt.Sprint(answer.Rows[0][0]))
		}
		return err
	})
	p.stored = slices.Max(stored)
	return err
}

func (p *conspiracy) report(summary *Summary) *Result {
	r := p.result("equivocate", summary)
	calm, attacked := p.latencies(summary)
	r.Set("branches", p.Branches)
	r.Set("links", p.Links)
	r.Set("colluders", p.Colluders)
	if p.Colluders > 0 {
		r.Set("style", p.Style)
	}
	r.Set("branches_sent", max(0, p.Branches-p.actors[0].Unsent()))
	r.Set("ops_stored", float64(summary.records[0].allSaved().Ops-summary.records[0].Logged))
	r.Set("branches_stored", float64(p.stored))
	// What honest peers sent beyond what the same load cost while it was calm.
	var mean, most float64
	for i := range min(len(p.relayed[0]), len(p.relayed[1]), len(p.relayed[2])) {
		usual := float64(p.relayed[1][i]-p.relayed[0][i]) * float64(p.Attack) / float64(p.Calm)
		extra := max(0, float64(p.relayed[2][i]-p.relayed[1][i])-usual)
		mean, most = mean+extra/float64(p.Nodes), max(most, extra)
	}
	r.Set("flood_bytes_relayed", mean)
	r.Set("worst_flood_bytes_relayed", most)
	r.Set("calm_p99_ms", calm.All.Quantile(0.99))
	r.Set("p99_ms", attacked.All.Quantile(0.99))
	return r.Judge(summary.Problems)
}
