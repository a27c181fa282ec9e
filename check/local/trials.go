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
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// A Size says how hard the trials are.
type Size struct {
	Rounds   int // of each trial but these two:
	Flips    int // rounds of the storm
	Restores int
	Hoard    int    // operations in each of the storm's three hoards, and half of the siege's backlog
	Backlog  int    // bytes behind the slow uplink
	Tactics  string // the siege plays those whose names contain this
	Patient  bool   // includes the cases in which a replica first waits 5 s for its peers
}

// Whole is the size of the whole check, and Short the least that reaches the limits that matter:
// a flip of over 4,096 operations, and a key with over 4 branches.
var (
	Whole = Size{Rounds: 4, Flips: 16, Restores: 16, Hoard: 20_000, Backlog: 600_000, Patient: true}
	Short = Size{Rounds: 1, Flips: 2, Restores: 5, Hoard: 4500, Backlog: 100_000}
)

// A trial is a story that random faults and attacks would not come upon. It is
// played with the clients and the liars running, and the replicas must then agree.
type trial struct {
	*run
	ctx    context.Context
	name   string
	rng    *rand.Rand // its own, so that it is the same whichever others are played
	world  *app.World
	faults []fault
	names  atomic.Int64
}

// The storm comes late, since its long logs slow every crash. A trial's place seeds it, so add new ones at the end.
var trials = []struct {
	name string
	play func(*trial) error
}{
	{"invites", (*trial).invites},
	{"cuts", (*trial).cuts},
	{"policies", (*trial).policies},
	{"restores", (*trial).restores},
	{"outcast", (*trial).outcast},
	{"proxy", func(t *trial) error { return t.uplink(t.net.throttle) }},
	{"storm", (*trial).storm},
	{"uplink", func(t *trial) error { return t.uplink(t.net.shape) }},
	{"hindsight", (*trial).hindsight},
	{"couriers", (*trial).couriers},
	{"doors", (*trial).doors},
	{Siege, (*trial).siege},
}

// Siege is the trial that is played only when it is named, as it needs a short history.
const Siege = "siege"

// TrialNames lists the other trials.
func TrialNames() (names []string) {
	for _, t := range trials {
		if t.name != Siege {
			names = append(names, t.name)
		}
	}
	return names
}

func (r *run) playTrials(ctx context.Context, faults []fault) error {
	for _, name := range r.Trials {
		if name != Siege && !slices.Contains(TrialNames(), name) {
			return fmt.Errorf("no trial is called %q; there are %q", name, TrialNames())
		}
	}
	for i, kind := range trials {
		if !slices.Contains(r.Trials, kind.name) {
			continue
		}
		r.logf("trial: %s", kind.name)
		t := &trial{run: r, ctx: ctx, name: kind.name, rng: rand.New(rand.NewPCG(r.Seed, uint64(1+i))), world: r.agents[0].World, faults: faults}
		event := record.Event{Kind: record.Trial, Name: t.name}
		if err := kind.play(t); errors.Is(err, errShared) {
			r.logf("NOT TESTED: %s: %v", t.name, err)
			continue
		} else if err != nil {
			r.logf("no more trials: %v", err)
			event.Detail = err.Error()
		}
		r.agents[0].Record.Add(event)
		if event.Detail != "" {
			// The trial may have left replicas down. One that will not start is on the record.
			r.each(func(a *agent.Agent) error { a.Crash(); return a.Start(ctx) })
			break
		}
		t.calm()
	}
	return nil
}

func (t *trial) calm() { t.run.calm(t.ctx, t.name) }

// unique is a name that nothing else in the check has.
func (t *trial) unique() string { return fmt.Sprint(t.name, t.names.Add(1)) }

func (t *trial) newKey() wire.Key { return wire.DeriveKey(t.Seed, "trial", t.unique()) }

func (t *trial) anyone() *agent.Agent { return t.agents[t.rng.IntN(t.Replicas)] }

func (t *trial) other(a *agent.Agent) *agent.Agent {
	return t.agents[(a.Index+1+t.rng.IntN(t.Replicas-1))%t.Replicas]
}

func (t *trial) upTo(d time.Duration) time.Duration {
	return time.Duration(t.rng.Float64() * float64(d))
}

// enrol has a replica grant a role in its group to a new key.
func (t *trial) enrol(by *agent.Agent, role string) (*app.Author, error) {
	key := t.newKey()
	request := map[string]any{"key": key.ID().String(), "role": role, "scope": app.Org(by.Index)}
	op, err := by.Give(t.ctx, agent.Order{ID: t.unique(), Call: "POST /v1/grants", Request: request})
	return &app.Author{DB: t.world.DB, Key: key, Grant: wire.Ref{Op: op}}, err
}

func (t *trial) transaction(statements ...app.Statement) agent.Order {
	return agent.Order{ID: t.unique(), Call: "POST /v1/execute", Request: map[string]any{"statements": statements}}
}

// revocation is the order to revoke an author, with the options of a cut.
func (t *trial) revocation(of *app.Author, cut map[string]any, kept, cancelled []*wire.Op) agent.Order {
	cut["key"] = of.Key.ID().String()
	return agent.Order{ID: t.unique(), Call: "POST /v1/revocations", Request: cut, Subject: of.Key.ID(), Kept: kept, Cancelled: cancelled}
}

func (t *trial) withdrawal(of wire.ID, revived []*wire.Op) agent.Order {
	return agent.Order{ID: t.unique(), Call: "DELETE /v1/revocations/" + of.String(), Kept: revived}
}

// reaches waits for some replicas to show an operation. That is promised only
// once writes stop, so they stop if it takes long.
func (t *trial) reaches(op wire.ID, agents ...*agent.Agent) error {
	lacks := func(a *agent.Agent) bool { return !a.Shows(t.ctx, op) }
	shown := func() bool { return !slices.ContainsFunc(agents, lacks) }
	if wait(t.ctx, 15*time.Second, shown) {
		return nil
	}
	t.logf("%.12s is late: writes stop until it has arrived", op)
	t.rest(true)
	defer t.rest(false)
	if !wait(t.ctx, agent.Convergence, shown) {
		return fmt.Errorf("%.12s did not reach every replica within 30 s of a break in the writes", op)
	}
	return nil
}

// pick draws a fault that this machine allows, from those named. It reports false if there is none.
func (t *trial) pick(names ...string) (fault, bool) {
	draw := t.rng.IntN(len(names))
	for _, name := range slices.Concat(names[draw:], names) {
		if i := slices.IndexFunc(t.faults, func(f fault) bool { return f.name == name }); i >= 0 {
			return t.faults[i], true
		}
	}
	return fault{}, false
}

// inflict has one fault come and go.
func (t *trial) inflict(f fault, victim *agent.Agent, hold time.Duration) error {
	over := make(chan struct{})
	return t.strikeAt(victim).hit(f, func() { time.AfterFunc(hold, func() { close(over) }) }, over)
}

func (t *trial) strikeAt(victim *agent.Agent) *strike {
	return &strike{run: t.run, Agent: victim, ctx: t.ctx, disk: t.disks[victim.Index], rng: rand.New(rand.NewPCG(t.rng.Uint64(), 0))}
}

// cutOff holds back all that a replica sends and is sent, until heal.
func (t *trial) cutOff(a *agent.Agent) (heal func()) {
	t.net.change(func() { t.net.blocked = func(from, to int) bool { return from == a.Index || to == a.Index } })
	reset := t.rng.IntN(2) == 0
	return func() {
		t.net.heal(reset)
		a.Record.Add(record.Event{Kind: record.Fault, Name: "partition"})
	}
}

// synced waits until a replica has caught up with a peer.
func (t *trial) synced(a *agent.Agent) error {
	if !wait(t.ctx, 2*agent.Convergence, func() bool { _, ok := a.Target(); return ok }) {
		return errors.New("a replica did not catch up within 60 s")
	}
	return nil
}
