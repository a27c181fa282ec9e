//go:build linux

package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/lab/check"
	"tidewatch.example/tidewatch/lab/cluster"
	"tidewatch.example/tidewatch/lab/flood"
)

// Decisions has volunteers claim tasks from one decider and its witness.
type Decisions struct {
	Common
	Nodes int
	// BehindNAT has the decider and the volunteers link only to three hubs: the appointer, the witness and the coordinator.
	BehindNAT bool
	// If Waiting is set, so many claims are saved before the decider is appointed. Otherwise claims are made at Rate, for Length.
	Waiting int
	Rate    float64
	Length  time.Duration
}

// These nodes have a part of their own, and the rest are volunteers.
const (
	appointerNode = iota
	deciderNode
	witnessNode
	coordinatorNode
	// FirstVolunteer is the number of nodes that make no calls.
	FirstVolunteer
)

const decidedGroup = "north"

// Run runs it.
func (d Decisions) Run(ctx context.Context) (*Result, error) {
	fixture, ctx, err := NewFixture(ctx, d.Common, d.Nodes)
	if err != nil {
		return nil, err
	}
	defer fixture.Close()
	ctx, cancel := context.WithTimeout(ctx, guardLimit)
	defer cancel()
	replicas, err := fixture.Add(nil, d.network(fixture)...)
	if err == nil {
		err = d.found(ctx, replicas)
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
	defer cluster.Hurry()()
	r, problems := d.result("decisions"), check.Problems{}
	r.Set("nodes", d.Nodes)
	r.Set("behind_nat", d.BehindNAT)
	r.Set("pair_is_linked", slices.Contains(replicas[deciderNode].Peers, witnessNode))
	measure := d.timeAnswers
	if d.Waiting > 0 {
		measure = d.timeBacklog
	}
	calls, tasks, err := measure(ctx, fixture, r, &problems)
	if err != nil {
		return nil, err
	}
	r.Set("calls", calls)
	problems.Add(checkClaims(ctx, replicas, calls, tasks, r))
	return r.Judge(problems), nil
}

func (d Decisions) isHub(node int) bool {
	return d.BehindNAT && node < FirstVolunteer && node != deciderNode
}

func (d Decisions) network(fixture *Fixture) []cluster.Node {
	if !d.BehindNAT {
		return fixture.Network(d.Nodes)
	}
	nodes, groupOf, isUnreachable := make([]cluster.Node, d.Nodes), make([]int, d.Nodes), make([]bool, d.Nodes)
	for i := range nodes {
		if nodes[i], isUnreachable[i] = fixture.Node(i), !d.isHub(i); d.isHub(i) {
			groupOf[i] = flood.AllGroups
		} else if fixture.link != nil {
			fixture.link.RefuseCalls(i)
		}
	}
	connect(nodes, cluster.GroupTopology(d.rng(streamTopology), groupOf, isUnreachable, nil))
	return nodes
}

// found makes the database and its grants offline.
func (d Decisions) found(ctx context.Context, replicas []*cluster.Replica) (err error) {
	id, err := tidewatch.Init(d.Dir+"/founder", examples.Decisions)
	if err != nil {
		return err
	}
	var file bytes.Buffer
	visit := func(dir string, role string, grantees ...*cluster.Replica) error {
		db, err := tidewatch.Open(dir, tidewatch.Options{DB: id, Offline: true, AsTool: true})
		if err != nil {
			return err
		}
		if file.Len() > 0 {
			_, err = db.Import(ctx, bytes.NewReader(file.Bytes()), 0, nil)
		}
		err = errors.Join(err, db.Ready(ctx))
		for _, to := range grantees {
			grant := tidewatch.Grant{Key: to.Signer.Key(), Role: role, Scope: decidedGroup}
			if d.isHub(to.Index) {
				grant.Scope = "*"
			}
			_, refusal := db.Grant(ctx, grant)
			err = errors.Join(err, refusal)
		}
		if len(grantees) > 0 {
			file.Reset()
			err = errors.Join(err, db.Export(ctx, &file, tidewatch.Holdings{}))
		}
		return errors.Join(err, db.Close())
	}
	err = errors.Join(
		visit(d.Dir+"/founder", "lead", replicas[appointerNode]),
		visit(replicas[appointerNode].Dir, "decider", replicas[deciderNode], replicas[witnessNode]),
		visit(replicas[appointerNode].Dir, "coordinator", replicas[coordinatorNode]),
		visit(replicas[coordinatorNode].Dir, "volunteer", replicas[FirstVolunteer:]...),
	)
	for _, replica := range replicas {
		replica.DB = id
		err = errors.Join(err, visit(replica.Dir, ""))
	}
	return err
}

func appoint(ctx context.Context, replicas []*cluster.Replica) error {
	pair := map[string]any{"group": decidedGroup, "decider": replicas[deciderNode].Signer.Key(), "witness": replicas[witnessNode].Signer.Key()}
	return replicas[appointerNode].Call(ctx, http.MethodPost, "/v1/appointments", pair, nil)
}

func claim(ctx context.Context, caller *cluster.Replica, task int, wait time.Duration) (answer tidewatch.Answer, err error) {
	call := map[string]any{"procedure": "claim", "group": decidedGroup, "args": map[string]int{"task": task}, "wait_ms": wait.Milliseconds()}
	err = caller.Call(ctx, http.MethodPost, "/v1/calls", call, &answer)
	return answer, err
}

// timeAnswers times each claim from its being due to its witnessed answer. One claim in four is for a task that the last few were for.
func (d Decisions) timeAnswers(ctx context.Context, fixture *Fixture, r *Result, problems *check.Problems) (calls, tasks int, _ error) {
	const warmup = 3 * time.Second
	if err := appoint(ctx, fixture.Replicas); err != nil {
		return 0, 0, err
	}
	defer fixture.profile(ctx, fixture.Replicas[deciderNode], d.Length)()
	var mu sync.Mutex
	var delays Histogram
	var running sync.WaitGroup
	wins := map[int]int{}
	rng, callers, machine, began := d.rng(streamPlan), fixture.Replicas[FirstVolunteer:], meterLoad(), time.Now()
	for due := time.Duration(0); due < warmup+d.Length && cluster.Sleep(ctx, time.Until(began.Add(due))); calls++ {
		task, caller, dueAt, counts := tasks, callers[rng.IntN(len(callers))], began.Add(due), due >= warmup
		if tasks > 0 && rng.IntN(4) == 0 {
			task -= 1 + rng.IntN(min(tasks, 3))
		} else {
			tasks++
		}
		running.Go(func() {
			answer, err := claim(ctx, caller, task, time.Minute)
			took := time.Since(dueAt)
			mu.Lock()
			defer mu.Unlock()
			if counts {
				delays.Add(took)
			}
			if answer.State == tidewatch.Confirmed {
				wins[task]++
			} else if err != nil || answer.Reason != "taken" {
				problems.Addf("a claim of task %d has the answer %+v, %v", task, answer, err)
			}
		})
		due += time.Duration(rng.ExpFloat64() / d.Rate * float64(time.Second))
	}
	running.Wait()
	for task := range tasks {
		if wins[task] != 1 {
			problems.Addf("%d callers were told that task %d is theirs", wins[task], task)
		}
	}
	r.Set("rate", d.Rate)
	r.Set("p50_ms", delays.Quantile(0.5))
	r.Set("p99_ms", delays.Quantile(0.99))
	r.Set("decider_cpu_us_per_call", float64(fixture.Replicas[deciderNode].CPU().Microseconds())/float64(calls))
	machine().report(r)
	return calls, tasks, ctx.Err()
}

// timeBacklog times some waiting claims, from the appointment until every caller has all its answers. Each is for a task of its own, which makes the most rows.
func (d Decisions) timeBacklog(ctx context.Context, fixture *Fixture, r *Result, _ *check.Problems) (calls, tasks int, _ error) {
	callers, decider := fixture.Replicas[FirstVolunteer:], fixture.Replicas[deciderNode]
	slog.Info("saving calls", "count", d.Waiting)
	err := cluster.Each(make([]struct{}, d.Waiting), 8*len(callers), func(task int, _ struct{}) error {
		_, err := claim(ctx, callers[task%len(callers)], task, 0)
		return err
	})
	if err == nil {
		err = cluster.Converge(ctx, fixture.Replicas, d.Waiting)
	}
	if err != nil {
		return 0, 0, err
	}
	defer fixture.profile(ctx, decider, 5*time.Second)()
	machine, used, began := meterLoad(), decider.CPU(), time.Now()
	if err := appoint(ctx, fixture.Replicas); err != nil {
		return 0, 0, err
	}
	// Batches are witnessed in order, so the last turn stands for all. checkClaims holds the replicas to that.
	last := cluster.Statement{SQL: `SELECT 1 FROM witnessed WHERE org = ? AND turn = ?`, Params: []any{decidedGroup, d.Waiting}}
	err = cluster.Each(callers, len(callers), func(_ int, caller *cluster.Replica) error {
		for cluster.Sleep(ctx, 20*time.Millisecond) {
			if found, err := caller.Query(ctx, last); err != nil || len(found.Rows) > 0 {
				return err
			}
		}
		return context.Cause(ctx)
	})
	took := time.Since(began).Seconds()
	r.Set("seconds", took)
	r.Set("calls_per_s", float64(d.Waiting)/took)
	r.Set("decider_cpu_us_per_call", float64((decider.CPU()-used).Microseconds())/float64(d.Waiting))
	machine().report(r)
	return d.Waiting, d.Waiting, err
}

// checkClaims fails unless the replicas agree that each call has one decision, and each task one holder.
func checkClaims(ctx context.Context, replicas []*cluster.Replica, calls, tasks int, r *Result) error {
	if err := cluster.Converge(ctx, replicas, calls); err != nil {
		return err
	}
	lead := replicas[appointerNode]
	counts, err := lead.Query(ctx, cluster.Statement{SQL: `SELECT printf('%d %d %d %d', sum(state <> 'pending'), (SELECT count(*) FROM decisions), sum(state = 'confirmed'), (SELECT count(*) FROM holders)) FROM answers`})
	if err != nil {
		return err
	}
	if got, want := counts.Rows[0][0], fmt.Sprint(calls, calls, tasks, tasks); got != want {
		return fmt.Errorf("there are %v answers, decisions, confirmed calls and holders, and should be %s", got, want)
	}
	spent, err := lead.Query(ctx, cluster.Statement{SQL: `SELECT CAST(sum(iif(role = 'volunteer', spent, 0)) / ?1 AS TEXT), CAST(max(iif(role = 'decider', spent, 0)) / ?1 AS TEXT) FROM tidewatch_grants`, Params: []any{calls}})
	if err == nil {
		r.Set("caller_bytes_per_call", spent.Rows[0][0])
		r.Set("decider_bytes_per_call", spent.Rows[0][1])
	}
	return err
}
