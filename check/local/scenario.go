package local

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/contract"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// A Size says how hard the scenarios are.
type Size struct {
	Rounds        int // of each scenario but these two:
	Invalidations int // rounds of the mass invalidation
	Restores      int
	Batch         int           // operations in each of the mass invalidation's three batches, and half of the eclipse attack's backlog
	Transactions  int           // in each comparison with SQLite
	Requests      int           // that a replica has to remember
	Backlog       int           // bytes behind the slow uplink
	Forks         int           // operations in all the trees of nested forks
	PuppetRows    int           // rows that a stolen coordinator cancels and revives
	Attack        time.Duration // how long the clients go on writing during those two attacks
	Tactics       string        // the eclipse attack plays those whose names contain this
	Patient       bool          // includes the cases in which a replica first waits 5 s for its peers
}

// Whole is the size of the whole check, and Short the least that reaches the limits that matter:
// over 4,096 verdicts that change at once, and a key with five branches.
var (
	Whole = Size{
		Rounds: 4, Invalidations: 16, Restores: 16, Batch: 20_000, Transactions: 3000, Backlog: 600_000,
		Requests: 65_536, Forks: 50_000, PuppetRows: 100_000, Attack: 10 * time.Second, Patient: true,
	}
	Short = Size{
		Rounds: 1, Invalidations: 2, Restores: 5, Batch: 4500, Transactions: 200, Backlog: 100_000,
		Requests: 1000, Forks: 3000, PuppetRows: 10_000, Attack: time.Second,
	}
)

// A scenario is a story that random faults and attacks would not come upon. It is
// played with the clients and the liars running, and the replicas must then agree.
type scenario struct {
	*run
	ctx    context.Context
	name   string
	rng    *rand.Rand // its own, so that it is the same whichever others are played
	world  *app.World
	faults []fault
	names  atomic.Int64
}

// The mass invalidation comes late, since its long logs slow every crash. A scenario's place seeds it, so add new ones at the end.
var scenarios = []struct {
	name string
	play func(*scenario) error
}{
	{"invites", (*scenario).invites},
	{"cuts", (*scenario).cuts},
	{"policies", (*scenario).policies},
	{"restores", (*scenario).restores},
	{"revoked-replica", (*scenario).revokedReplica},
	{"proxy", func(t *scenario) error { return t.uplink(t.net.throttle) }},
	{"invalidation", (*scenario).invalidation},
	{"uplink", func(t *scenario) error { return t.uplink(t.net.shape) }},
	{"past-views", (*scenario).pastViews},
	{"partial-exports", (*scenario).partialExports},
	{"api-access", (*scenario).apiAccess},
	{Eclipse, (*scenario).eclipse},
	{"contract", func(t *scenario) error { return t.contract(contract.Cases) }},
	{"eavesdroppers", func(t *scenario) error { return t.contract(contract.Eavesdropping) }},
	{"nested-forks", (*scenario).nestedForks},
	{"stolen-coordinator", (*scenario).stolenCoordinator},
	{"bulk-load", (*scenario).bulkLoad},
	{FalseKeeper, (*scenario).falseKeeper},
}

// These scenarios are played only when they are named, as they need a short history.
const (
	Eclipse     = "eclipse"
	FalseKeeper = "false-keeper"
)

func isPlayedAlone(name string) bool { return name == Eclipse || name == FalseKeeper }

// ScenarioNames lists the other scenarios.
func ScenarioNames() (names []string) {
	for _, t := range scenarios {
		if !isPlayedAlone(t.name) {
			names = append(names, t.name)
		}
	}
	return names
}

func (r *run) playScenarios(ctx context.Context, faults []fault) error {
	for _, name := range r.Scenarios {
		if !isPlayedAlone(name) && !slices.Contains(ScenarioNames(), name) {
			return fmt.Errorf("no scenario is called %q; there are %q", name, ScenarioNames())
		}
	}
	for i, kind := range scenarios {
		if !slices.Contains(r.Scenarios, kind.name) {
			continue
		}
		r.logf("scenario: %s", kind.name)
		t := &scenario{run: r, ctx: ctx, name: kind.name, rng: rand.New(rand.NewPCG(r.Seed, uint64(1+i))), world: r.agents[0].World, faults: faults}
		event := record.Event{Kind: record.Scenario, Name: t.name}
		if err := kind.play(t); errors.Is(err, errShared) {
			r.logf("NOT TESTED: %s: %v", t.name, err)
			continue
		} else if err != nil {
			r.logf("no more scenarios: %v", err)
			event.Detail = err.Error()
		}
		r.agents[0].Record.Add(event)
		if event.Detail != "" {
			// The scenario may have left replicas down. One that will not start is on the record.
			r.each(func(a *agent.Agent) error {
				a.Crash()
				return a.Start(ctx)
			})
			break
		}
		t.quiesce()
	}
	return nil
}

func (t *scenario) quiesce() { t.run.quiesce(t.ctx, t.name) }

// unique is a name that nothing else in the check has.
func (t *scenario) unique() string { return fmt.Sprint(t.name, t.names.Add(1)) }

func (t *scenario) newKey() wire.Key { return wire.DeriveKey(t.Seed, "scenario", t.unique()) }

func (t *scenario) anyone() *agent.Agent { return t.agents[t.rng.IntN(t.Replicas)] }

func (t *scenario) other(a *agent.Agent) *agent.Agent {
	return t.agents[(a.Index+1+t.rng.IntN(t.Replicas-1))%t.Replicas]
}

func (t *scenario) upTo(d time.Duration) time.Duration {
	return time.Duration(t.rng.Float64() * float64(d))
}

// enrol has a replica grant a role in its group to a new key.
func (t *scenario) enrol(by *agent.Agent, role string) (*app.Author, error) {
	key := t.newKey()
	request := map[string]any{"key": key.ID().String(), "role": role, "scope": app.Org(by.Index)}
	op, err := by.Execute(t.ctx, agent.Command{ID: t.unique(), Call: "POST /v1/grants", Request: request})
	if err == nil {
		err = by.Fetch(t.ctx, op)
	}
	return &app.Author{World: t.world, Key: key, Grant: wire.Ref{Op: op}}, err
}

func (t *scenario) transaction(statements ...app.Statement) agent.Command {
	return agent.Command{ID: t.unique(), Call: "POST /v1/execute", Request: map[string]any{"statements": statements}}
}

// revocation is the command to revoke an author, with the options of a cut.
func (t *scenario) revocation(of *app.Author, cut map[string]any, kept, cancelled []*wire.Op) agent.Command {
	cut["key"] = of.Key.ID().String()
	return agent.Command{ID: t.unique(), Call: "POST /v1/revocations", Request: cut, Subject: of.Key.ID(), Kept: kept, Cancelled: cancelled}
}

func (t *scenario) withdrawal(of wire.ID, revived []*wire.Op) agent.Command {
	return agent.Command{ID: t.unique(), Call: "DELETE /v1/revocations/" + of.String(), Kept: revived}
}

// reaches waits for some replicas to show an operation.
func (t *scenario) reaches(op wire.ID, agents ...*agent.Agent) error {
	lacks := func(a *agent.Agent) bool { return !a.Shows(t.ctx, op) }
	return t.eventually(fmt.Sprintf("%.12s", op), func() bool { return !slices.ContainsFunc(agents, lacks) })
}

// showEverywhere waits until every replica shows some operations, or is well past its time.
func (t *scenario) showEverywhere(ops []wire.ID) bool {
	lacksNext := func(a *agent.Agent) bool { return !a.Shows(t.ctx, ops[0]) }
	return wait(t.ctx, agent.Convergence+5*time.Second, func() bool {
		for len(ops) > 0 && !slices.ContainsFunc(t.agents, lacksNext) {
			ops = ops[1:]
		}
		return len(ops) == 0
	})
}

// newWriteReaches waits for the next write of one replica's clients, and until another replica shows it.
func (t *scenario) newWriteReaches(from, to *agent.Agent) (op wire.ID, err error) {
	old, _ := from.LastSaved()
	isNew := func() bool {
		op, _ = from.LastSaved()
		return op != old
	}
	if !wait(t.ctx, agent.Convergence, isNew) {
		return op, errors.New("a replica saved no write for 30 s")
	}
	return op, t.reaches(op, to)
}

// eventually waits for something to arrive. That is promised only once writes stop, so they stop if it takes long.
func (t *scenario) eventually(what string, arrived func() bool) error {
	if wait(t.ctx, 15*time.Second, arrived) {
		return nil
	}
	t.logf("%s is late: writes stop until it has arrived", what)
	t.diagnose(t.ctx)
	t.pauseClients(true)
	defer t.pauseClients(false)
	if !wait(t.ctx, agent.Convergence, arrived) {
		t.diagnose(t.ctx)
		return fmt.Errorf("%s did not reach every replica within 30 s of a break in the writes", what)
	}
	return nil
}

// pick draws a fault that this machine allows, from those named. It reports false if there is none.
func (t *scenario) pick(names ...string) (fault, bool) {
	draw := t.rng.IntN(len(names))
	for _, name := range slices.Concat(names[draw:], names) {
		if i := slices.IndexFunc(t.faults, func(f fault) bool { return f.name == name }); i >= 0 {
			return t.faults[i], true
		}
	}
	return fault{}, false
}

// injectFor has one fault come and go.
func (t *scenario) injectFor(f fault, victim *agent.Agent, hold time.Duration) error {
	over := make(chan struct{})
	return t.injectionAt(victim).inject(f, func() { time.AfterFunc(hold, func() { close(over) }) }, over)
}

func (t *scenario) injectionAt(victim *agent.Agent) *injection {
	return &injection{run: t.run, Agent: victim, ctx: t.ctx, disk: t.disks[victim.Index], rng: rand.New(rand.NewPCG(t.rng.Uint64(), 0))}
}

// cutOff holds back all that a replica sends and is sent, until heal.
func (t *scenario) cutOff(a *agent.Agent) (heal func()) {
	t.net.change(func() { t.net.blocked = func(from, to int) bool { return from == a.Index || to == a.Index } })
	reset := t.rng.IntN(2) == 0
	return func() {
		t.net.heal(reset)
		a.Record.Add(record.Event{Kind: record.Fault, Name: "partition"})
	}
}

// synced waits until a replica has caught up with a peer.
func (t *scenario) synced(a *agent.Agent) error {
	_, err := awaitTarget(t.ctx, a)
	return err
}
