package local

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/liar"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// An attack is some liars at work beside the honest clients, with no other fault in force.
type attack struct {
	*scenario
	active context.Context
	cancel func()
	liars  sync.WaitGroup
	spans  []func()
}

// beginAttack puts on record that the clients' writes have to go on, until the attack ends.
func (t *scenario) beginAttack(round string) *attack {
	t.logf("%s", round)
	a := &attack{scenario: t}
	a.active, a.cancel = context.WithCancel(t.ctx)
	for _, replica := range t.agents {
		a.spans = append(a.spans, replica.Record.Span(record.Event{Kind: record.Flood, Name: t.name}))
	}
	return a
}

func (a *attack) end() {
	for _, end := range a.spans {
		end()
	}
	a.cancel()
	a.liars.Wait()
}

func (a *attack) feed(flood *liar.Flood, key wire.Key, to *agent.Agent) {
	target := liar.Target{Listen: to.Addr(), Key: to.Key().ID()}
	a.liars.Go(func() { flood.Feed(a.active, a.world, key, target) })
}

// nestedForks has stolen keys that all fork vouch for one another. Each replica is given a tree of its own, in which an
// operation names four branches of the key below it, so that all are valid. In the first two rounds of four the replicas
// are apart until their clients have built on the trees, so that every replica has to take every tree.
func (t *scenario) nestedForks() error {
	return t.repeat(t.Size.Rounds, func(round int) error {
		keys := []int{3, 11}[round%2]
		apart := round%4 < 2
		thieves, enrolment := t.volunteers(keys)
		if err := errors.Join(t.anyone().Import(t.ctx, enrolment), t.reaches(enrolment.ID(), t.agents...)); err != nil {
			return err
		}
		floods := make([]liar.Flood, t.Replicas)
		roots := make([]wire.ID, t.Replicas)
		for i, replica := range t.agents {
			var ops []*wire.Op
			for range wire.KeyBranches {
				ops = t.growTree(ops, thieves, t.Size.Forks/t.Replicas/wire.KeyBranches)
			}
			replica.Record.Add(record.Event{Kind: record.Valid, Kept: record.Shorts(ops)})
			floods[i].Add(ops...)
			roots[i] = ops[len(ops)-1].ID()
		}

		a := t.beginAttack(fmt.Sprintf("%d keys nest their forks; the replicas are apart: %v", keys, apart))
		defer a.end()
		if apart {
			t.net.change(func() { t.net.blocked = func(int, int) bool { return true } })
		}
		for i, replica := range t.agents {
			a.feed(&floods[i], thieves[keys-1].Key, replica)
		}
		if apart {
			err := t.each(func(replica *agent.Agent) error { return t.buildOn(roots[replica.Index], replica) })
			t.net.heal(false)
			if err != nil {
				return err
			}
		}
		pause(t.ctx, t.Size.Attack)
		t.quiesce()
		return nil
	})
}

// growTree appends to ops a tree of so many operations, whose root is a new branch of the last key, and comes last.
func (t *scenario) growTree(ops []*wire.Op, keys []app.Author, size int) []*wire.Op {
	level := len(keys) - 1
	author := keys[level]
	write := func(parents []wire.ID) {
		entry := app.Entry(app.Org(level), t.unique(), "forked")
		ops = append(ops, author.Write(&wire.Op{Kind: wire.Rows, Parents: parents, Changes: []wire.Change{entry}}))
	}
	if level == 0 {
		for range size {
			write(nil)
		}
		return ops
	}
	var children []wire.ID
	for i := range min(wire.KeyBranches, size-1) {
		ops = t.growTree(ops, keys[:level], (size-1+wire.KeyBranches-1-i)/wire.KeyBranches)
		children = append(children, ops[len(ops)-1].ID())
	}
	write(children)
	return ops
}

// buildOn waits until a replica shows an operation, and then until one of its clients has written.
func (t *scenario) buildOn(op wire.ID, replica *agent.Agent) error {
	if !wait(t.ctx, agent.Convergence, func() bool { return replica.Shows(t.ctx, op) }) {
		replica.Diagnose(t.ctx)
		return fmt.Errorf("replica %d did not take the valid tree %.12s within 30 s", replica.Index, op)
	}
	_, err := t.newWriteReaches(replica, replica)
	return err
}

// A theft is one round of stolenCoordinator.
type theft struct {
	role, puppetRole string
	rate             int // revocations and withdrawals a second
	most             int // of them in all
}

// thefts are of a role that has the allowances of a coordinator in the flood schema, and of one that has none.
// The first rate spends allowance at under 1 MB/s, and the second spends all of it within the attack.
var thefts = []theft{
	{"warden", "helper", 50, 25_000},
	{"warden", "helper", 2500, 25_000},
	{"coordinator", "volunteer", 400, math.MaxInt},
	{"coordinator", "volunteer", 2500, math.MaxInt},
}

// stolenCoordinator has a thief revoke its puppets and withdraw that, over and over, at two replicas.
// The honest writes must go round meanwhile, and so must the thief's revocation.
func (t *scenario) stolenCoordinator() error {
	return t.repeat(min(t.Size.Rounds, len(thefts)), func(round int) error {
		plan := thefts[round]
		lead := t.anyone()
		thief, err := t.enrol(lead, plan.role)
		if err != nil {
			return err
		}
		puppets, work := t.puppetsWork(thief, plan.puppetRole, app.Org(lead.Index))
		if err := errors.Join(lead.Import(t.ctx, work...), t.reaches(work[len(work)-1].ID(), t.agents...)); err != nil {
			return err
		}

		a := t.beginAttack(fmt.Sprintf("a stolen %s revokes or withdraws %d times a second", plan.role, plan.rate))
		defer a.end()
		var flood liar.Flood
		first := a.toggle(&flood, thief, puppets, plan)
		a.feed(&flood, thief.Key, lead)
		a.feed(&flood, thief.Key, t.other(lead))
		pause(t.ctx, t.Size.Attack)
		a.awaitHonestWrites()
		// This shows that the thief was understood.
		if err := t.reaches(first, lead); err != nil {
			return err
		}

		var revocation wire.ID
		a.awaitEverywhere("the thief's revocation", func() []wire.ID {
			revocation, err = lead.Execute(t.ctx, t.revocation(thief, map[string]any{"keep_none": true}, nil, work))
			return []wire.ID{revocation}
		})
		if err != nil {
			return err
		}
		pause(t.ctx, t.Hold)
		t.quiesce()
		return nil
	})
}

// bulkLoad has an honest warden, whose role has an allowance, load more than its share of rows, cancel them, and revive them.
// A fault strikes each time, while the other replicas are putting that work off. All of it must arrive in the end.
func (t *scenario) bulkLoad() error {
	lead := t.anyone()
	warden, err := t.enrol(lead, "warden")
	if err != nil {
		return err
	}
	helpers, ops := t.puppetsWork(warden, "helper", app.Org(lead.Index))
	return t.repeat(1+2*t.Size.Rounds, func(round int) error {
		last := ops[len(ops)-1]
		if last.Kind == wire.Revocation {
			ops = []*wire.Op{warden.Write(&wire.Op{Kind: wire.Withdrawal, Withdraws: last.ID()})}
		} else if round > 0 {
			ops = []*wire.Op{warden.Write(&wire.Op{Kind: wire.Revocation, Revokes: slices.Clone(helpers)})}
		}
		if err := lead.Import(t.ctx, ops...); err != nil {
			return err
		}
		pause(t.ctx, t.upTo(t.Hold))
		if f, ok := t.pick("kill", "stop", "pause", "partition", "torn writes"); ok {
			if err := t.injectFor(f, t.anyone(), t.upTo(t.Hold)); err != nil {
				return err
			}
		}
		t.awaitWithoutWrites("the warden's work", ops[len(ops)-1].ID())
		pause(t.ctx, t.Hold)
		return t.each(t.synced)
	})
}

// awaitWithoutWrites stops the clients until every replica shows an operation.
func (t *scenario) awaitWithoutWrites(what string, op wire.ID) {
	t.pauseClients(true)
	defer t.pauseClients(false)
	t.awaitEverywhere(what, func() []wire.ID { return []wire.ID{op} })
}

// puppetsWork has a thief enrol some puppets, who write a great many rows.
func (t *scenario) puppetsWork(thief *app.Author, role, org string) (grants []wire.Ref, ops []*wire.Op) {
	const puppets, rowsEach = 10, 500
	enrolment := &wire.Op{Kind: wire.Grants}
	var authors []app.Author
	for range puppets {
		key := t.newKey()
		authors = append(authors, app.Author{World: t.world, Key: key})
		enrolment.Grants = append(enrolment.Grants, wire.Grant{Key: key.ID(), Role: role, Scope: org})
	}
	ops = append(ops, thief.Write(enrolment))
	for i := range authors {
		authors[i].Grant = wire.Ref{Op: enrolment.ID(), Place: uint64(i)}
		grants = append(grants, authors[i].Grant)
	}
	for i := range t.Size.PuppetRows / rowsEach {
		op := &wire.Op{Kind: wire.Rows, Parents: []wire.ID{ops[len(ops)-1].ID()}}
		op.Changes = []wire.Change{app.Handover(org, app.Radio(t.rng))}
		for range rowsEach {
			op.Changes = append(op.Changes, app.Entry(org, t.unique(), "stolen"))
		}
		ops = append(ops, authors[i%puppets].Write(op))
	}
	return grants, ops
}

// toggle adds revocations of some grants and their withdrawals to a flood, until the attack ends. It returns the first.
func (a *attack) toggle(flood *liar.Flood, thief *app.Author, grants []wire.Ref, plan theft) wire.ID {
	var last *wire.Op
	next := func() {
		op := &wire.Op{Kind: wire.Revocation, Revokes: slices.Clone(grants)}
		if last != nil && last.Kind == wire.Revocation {
			op = &wire.Op{Kind: wire.Withdrawal, Withdraws: last.ID()}
		}
		last = thief.Write(op)
		a.agents[0].Record.Add(record.Event{Kind: record.Valid, Kept: record.Shorts([]*wire.Op{last})})
		flood.Add(last)
	}
	next()
	first := last.ID()
	a.liars.Go(func() {
		began := time.Now()
		for made := 1; made < plan.most && a.active.Err() == nil; made++ {
			time.Sleep(time.Until(began.Add(time.Duration(made) * time.Second / time.Duration(plan.rate))))
			next()
		}
	})
	return first
}

// awaitHonestWrites stops the clients, but not the liars, until every replica shows the last write of every other.
func (a *attack) awaitHonestWrites() {
	a.pauseClients(true)
	defer a.pauseClients(false)
	a.awaitEverywhere("the honest writes", func() (writes []wire.ID) {
		for _, replica := range a.agents {
			if op, ok := replica.LastSaved(); ok {
				writes = append(writes, op)
			}
		}
		return writes
	})
}

// awaitEverywhere records how long it takes to get some operations, and for every replica to show them.
func (t *scenario) awaitEverywhere(what string, get func() []wire.ID) {
	recorder := t.agents[0].Record
	event := record.Event{Kind: record.Quiesce, Name: t.name + ", " + what, Begin: recorder.Now()}
	event.Synced = t.showEverywhere(get())
	t.logf("%s: everywhere %v, after %.1f s", what, event.Synced, float64(recorder.Now()-event.Begin)/1e6)
	recorder.Add(event)
	if !event.Synced {
		t.diagnose(t.ctx)
	}
}
