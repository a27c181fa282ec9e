//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/liar"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
	"tidewatch.example/tidewatch/lab/load"
)

// Thief has a stolen key do its worst, with valid operations, until its group's lead revokes it.
type Thief struct {
	Attacked
	Role        string
	Style       string  // a liar.Manner
	MBPerSecond float64 // zero for the link's rate
	Forks       bool
}

// The outsiders of a Thief.
const (
	thiefNode = iota
	leadNode
	thiefOutsiders
)

// A theft is a Thief while it runs.
type theft struct {
	Thief
	node  cluster.Node
	actor liar.Actor
	lead  *cluster.Replica

	revokeTook, reopenTook, restartTook time.Duration
	// These are the first replica's.
	calmMemory, laterMemory, restartedMemory int64
	diskUsed                                 int64
}

// Run runs it.
func (t Thief) Run(ctx context.Context) (*Result, error) {
	switch {
	case liar.Allowances[t.Role] == 0:
		return nil, errors.New("--role must be observer, volunteer or coordinator")
	case !slices.Contains([]liar.Manner{liar.Hasty, liar.Patient, liar.Small}, liar.Manner(t.Style)):
		return nil, errors.New("--style must be hasty, patient or small")
	case liar.Manner(t.Style) == liar.Small && t.Role != "coordinator":
		return nil, errors.New("--style small takes a coordinator, who can enrol puppets")
	case t.MBPerSecond < 0:
		return nil, errors.New("--mb-per-s must not be negative")
	case t.Forks && t.Role == "coordinator":
		return nil, errors.New("--forks takes an observer or a volunteer: a coordinator's branches would not fit in memory")
	}
	f, err := t.field(thiefOutsiders, t.Role)
	if err != nil {
		return nil, err
	}
	run := &theft{Thief: t, revokeTook: never, reopenTook: never, restartTook: never}
	defer run.close()
	f.Before, f.During, f.After = run.prepare, run.attack, run.restart
	summary, err := f.Measure(ctx)
	if err != nil {
		return nil, err
	}
	return run.report(summary), nil
}

func (t *theft) close() {
	if t.lead != nil {
		t.lead.Kill()
	}
	if thief, ok := t.actor.(*liar.Thief); ok {
		thief.Close()
	}
}

func (t *theft) prepare(ctx context.Context, r *Run) error {
	const oldOps = 8000
	r.keys[r.Nodes+leadNode] = r.Past.Lead()
	var old []*op.Op
	nodes, signers, err := r.outsiders(func(l *ledger.Ledger) error {
		for _, i := range r.rng(streamAttack).Perm(r.Past.Len())[:min(oldOps, r.Past.Len())] {
			o, err := l.Log().Op(ledger.Pos(i + 1))
			if err != nil {
				return err
			}
			old = append(old, o)
		}
		return nil
	})
	if err != nil {
		return err
	}
	t.node, t.actor = nodes[thiefNode], t.arm(signers[thiefNode], old)
	lead := nodes[leadNode]
	for _, replica := range r.Replicas[:min(len(r.Replicas), cluster.FewestPeers)] {
		t.node.Dial = append(t.node.Dial, replica.Addr())
		lead.Dial = append(lead.Dial, replica.Addr())
	}
	if err := r.Past.CopyTo(lead.Dir); err != nil {
		return err
	}
	if t.lead, err = cluster.NewReplica(lead, r.program(r.Nodes)); err != nil {
		return err
	}
	return t.lead.Start(ctx)
}

// arm makes the thief.
func (t *theft) arm(signer liar.Pen, old []*op.Op) liar.Actor {
	group := flood.GroupName(0)
	if !t.Forks {
		return liar.NewThief(liar.Theft{Pen: signer, Role: t.Role, Group: group, Shelter: flood.SpareShelter, Old: old,
			Style: liar.Manner(t.Style), Length: t.Attack, BytesPerSecond: t.MBPerSecond * 1e6})
	}
	const branches = 4
	var body op.Body = op.Merge{}
	if t.Role != "observer" {
		body = liar.LongNote(group)
	}
	trial := signer
	trial.Next(body)
	chain := liar.Allowances[t.Role] / liar.Cost(trial.Next(body))
	links := min(t.Nodes, cluster.FewestPeers)
	return liar.Nest(liar.Store{}, []liar.Pen{signer}, links*branches*chain, body, links)
}

func (t *theft) attack(ctx context.Context, r *Run) error {
	during, stop := t.await(ctx, r)
	defer stop()
	t.calmMemory = r.Replicas[0].Resident()
	slog.Info("stealing", "role", t.Role, "for", t.Attack)
	if err := r.act(during, t.node, t.actor); err != nil {
		return err
	}

	slog.Info("revoking")
	began := time.Now()
	var revocation struct{ Op op.ID }
	request := map[string]any{"key": t.node.Signer.Key(), "keep_none": true}
	err := cluster.Retry(ctx, 10*time.Millisecond, func() error {
		return t.lead.Call(ctx, http.MethodPost, "/v1/revocations", request, &revocation)
	})
	if err != nil {
		return fmt.Errorf("revoke the thief: %w", err)
	}
	err = cluster.Each(r.Replicas, len(r.Replicas), func(_ int, replica *cluster.Replica) error {
		return cluster.Retry(ctx, 10*time.Millisecond, func() error {
			_, err := replica.Query(ctx, cluster.Statement{SQL: "SELECT 1", After: []op.ID{revocation.Op}})
			return err
		})
	})
	if err != nil {
		return fmt.Errorf("wait for the revocation: %w", err)
	}
	t.revokeTook = time.Since(began)
	return nil
}

// restart kills the first replica, and times it until it answers from its own tables again, and
// until it has also stopped waiting for its peers, of which the thief never answers.
func (t *theft) restart(ctx context.Context, r *Run) error {
	ctx, cancel := context.WithTimeout(ctx, startupLimit)
	defer cancel()
	replica := r.Replicas[0]
	t.laterMemory = replica.Resident()
	replica.Kill()
	began := time.Now()
	if err := replica.Start(ctx); err != nil {
		return err
	}
	if _, err := awaitAnswer(ctx, replica, true); err != nil {
		return err
	}
	t.reopenTook = time.Since(began)
	if _, err := awaitAnswer(ctx, replica, false); err != nil {
		return err
	}
	t.restartTook = time.Since(began)
	usage, err := replica.Usage()
	t.restartedMemory, t.diskUsed = usage.Peak, replica.DiskUsed()-r.Past.Bytes()
	return err
}

// honestBytes is a little less than an honest write adds to a replica's folder.
const honestBytes = 250

func (t *theft) report(summary *Summary) *Result {
	r := t.result("thief", summary)
	calm, attacked := t.latencies(summary)
	ended := attackWarmup + t.Calm + t.Attack
	r.Set("role", t.Role)
	r.Set("style", t.Style)
	r.Set("forks", t.Forks)
	r.Set("mb_per_s", figure(t.MBPerSecond))
	r.Set("calm_p99_ms", calm.All.Quantile(0.99))
	r.Set("p99_ms", attacked.All.Quantile(0.99))
	r.Set("p99_by_10s_ms", whole(attacked.windows(windowSeconds, 0.99)))
	r.Set("revoke_s", inSeconds(t.revokeTook))
	r.Set("revoked_p99_ms", summary.latencies(load.Period{From: ended, To: ended + t.Aftermath}, steady, steady).All.Quantile(0.99))
	r.Set("restart_s", inSeconds(t.restartTook))
	r.Set("reopen_s", inSeconds(t.reopenTook))
	r.Set("rss_growth_mb", megabytes(max(t.laterMemory, t.restartedMemory)-t.calmMemory))
	r.Set("restarted_rss_growth_mb", megabytes(t.restartedMemory-t.calmMemory))
	r.Set("disk_growth_mb", megabytes(t.diskUsed-int64(summary.records[0].Logged)*honestBytes))
	r.Set("disk_growth_with_honest_mb", megabytes(t.diskUsed))
	r.Set("disk_bound_mb", figure(4*megabytes(int64(liar.Allowances[t.Role]))+16))
	return r.Judge(summary.Problems)
}
