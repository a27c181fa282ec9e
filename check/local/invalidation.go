package local

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

// A batch is a great many operations whose verdicts change together.
type batch struct {
	leads []*agent.Agent // that can cancel or revive it
	last  wire.ID        // the latest operation that concerns it
	// prepare returns what has a lead cancel or revive it, some times in a row.
	prepare func(lead *agent.Agent, times int) func() error
}

// invalidation cancels and revives three batches over and over: two thieves', by revocations and withdrawals,
// and one by changes of policy. All but the first time, a fault strikes in the middle.
func (t *scenario) invalidation() error {
	var batches []*batch
	for _, fill := range []func(*batch) error{func(h *batch) error { return t.stolenBatch(h, 1) }, func(h *batch) error { return t.stolenBatch(h, 0) }, t.policyBatch} {
		h := new(batch)
		if err := fill(h); err != nil {
			return err
		}
		if err := t.reaches(h.last, t.agents...); err != nil {
			return err
		}
		batches = append(batches, h)
	}
	began := time.Now()
	h := batches[0]
	if err := h.prepare(h.leads[0], 1)(); err != nil {
		return err
	}
	if err := t.reaches(h.last, t.agents...); err != nil {
		return err
	}
	span := time.Since(began)
	return t.repeat(t.Size.Invalidations, func(round int) error {
		turn := slices.Concat(batches, batches)[2*round%3:]
		return t.toggleAmidFault(turn[:1+t.rng.IntN(2)], span)
	})
}

// stolenBatch has a stolen coordinator in a replica's group fill a batch, with its puppets.
func (t *scenario) stolenBatch(h *batch, replica int) error {
	org := app.Org(replica)
	for i := replica; i < t.Replicas; i += 2 {
		h.leads = append(h.leads, t.agents[i])
	}
	thief, err := t.enrol(h.leads[0], "coordinator")
	if err != nil {
		return err
	}
	// Clients write over what it does to their shelters. These stay as it leaves them.
	if _, err := h.leads[0].Execute(t.ctx, t.transaction(app.NewShelter(org, "h0"), app.NewShelter(org, "h1"), app.NewShelter(org, "h2"))); err != nil {
		return err
	}
	authors := []*app.Author{thief}
	enrolment := &wire.Op{Kind: wire.Grants}
	for range 7 {
		puppet := &app.Author{World: t.world, Key: t.newKey(), Skew: t.upTo(time.Minute) - 30*time.Second}
		authors = append(authors, puppet)
		enrolment.Grants = append(enrolment.Grants, wire.Grant{Key: puppet.Key.ID(), Role: "volunteer", Scope: org})
	}
	ops := []*wire.Op{thief.Rows(app.Arrivals(org, "h0", 1)), thief.Write(enrolment)}
	var sample []*wire.Op
	for place, puppet := range authors[1:] {
		puppet.Grant = wire.Ref{Op: enrolment.ID(), Place: uint64(place)}
	}
	for i := range t.Size.Batch {
		op := &wire.Op{Kind: wire.Rows, Parents: []wire.ID{ops[len(ops)-1].ID()}}
		op.Changes = []wire.Change{app.Arrivals(org, fmt.Sprint("h", t.rng.IntN(3)), 1+t.rng.Int64N(9))}
		if n := t.rng.IntN(10); n == 0 {
			op.Changes = append(op.Changes, app.Arrivals(org, app.Shelter(t.rng), 1))
		} else if n < 6 {
			op.Changes = append(op.Changes, app.Entry(org, fmt.Sprint("stolen", t.rng.IntN(t.Size.Batch)), fmt.Sprint(i)))
		}
		ops = append(ops, authors[t.rng.IntN(len(authors))].Write(op))
		if i%500 == 0 {
			sample = append(sample, op)
		}
	}
	h.last = ops[len(ops)-1].ID()
	h.prepare = t.revoker(h, thief, ops[:1], sample)
	return h.leads[0].Import(t.ctx, ops...)
}

// revoker cancels and revives a batch, by revoking its thief and withdrawing that in turn. It prepares with a dry run.
func (t *scenario) revoker(h *batch, thief *app.Author, kept, stolen []*wire.Op) func(*agent.Agent, int) func() error {
	revoked := false
	next := func() agent.Command {
		if revoked {
			return t.withdrawal(h.last, stolen)
		}
		return t.revocation(thief, map[string]any{"keep_through": kept[0].ID().String()}, kept, stolen)
	}
	return func(lead *agent.Agent, times int) func() error {
		order := next()
		err := lead.DryRun(t.ctx, order)
		return func() error {
			for ; times > 0 && err == nil; times, order = times-1, next() {
				h.last, err = lead.Execute(t.ctx, order)
				revoked = !revoked
			}
			return err
		}
	}
}

// policyBatch fills a batch with writes that two policies allow, one of which is dropped. No barrier
// cancels them by itself: dropping the last policy does so together with the rest, and a new one lifts that.
func (t *scenario) policyBatch(h *batch) error {
	const scope = app.PolicyScope + "batch"
	var ops []*wire.Op
	change := func(verb string, policy int, parents ...wire.ID) wire.ID {
		rule := app.Rule{Verb: verb, Scope: scope, Policy: policy, Low: 1, High: 9}
		ops = append(ops, t.world.ByFounders(&wire.Op{Kind: wire.Schema, Text: rule.String(), Parents: parents}, t.newKey()))
		return ops[len(ops)-1].ID()
	}
	volunteer := &app.Author{World: t.world, Key: t.newKey()}
	ops = append(ops, t.world.ByFounders(&wire.Op{Kind: wire.Grants, Grants: []wire.Grant{{Key: volunteer.Key.ID(), Role: "volunteer", Scope: scope}}}, t.newKey()))
	volunteer.Grant.Op = ops[0].ID()
	first := change(app.Create, 0)
	policy := 1
	defined := change(app.Create, 1, first)
	for i := range t.Size.Batch {
		ops = append(ops, volunteer.Write(&wire.Op{Kind: wire.Rows, Parents: []wire.ID{defined}, Changes: []wire.Change{app.Arrivals(app.Org(i), "h1", 1)}}))
	}
	change(app.Drop, 0, first)
	allowed := true
	h.leads = t.agents
	h.last = ops[len(ops)-2].ID()
	h.prepare = func(lead *agent.Agent, times int) func() error {
		for ops = nil; times > 0; times, allowed = times-1, !allowed {
			if allowed {
				h.last = change(app.Drop, policy, defined)
			} else {
				policy++
				defined = change(app.Replace, policy, change(app.Create, policy))
				h.last = defined
			}
		}
		return func() error { return t.trickle(lead, ops...) }
	}
	return t.anyone().Import(t.ctx, ops...)
}

// toggleAmidFault cancels or revives some batches at once, and strikes within the span that this takes to go round.
func (t *scenario) toggleAmidFault(batches []*batch, span time.Duration) error {
	var toggles []func() error
	var leads []*agent.Agent
	for _, h := range batches {
		lead := h.leads[t.rng.IntN(len(h.leads))]
		toggles = append(toggles, h.prepare(lead, max(1, t.rng.IntN(4))))
		leads = append(leads, lead)
	}
	victim := []*agent.Agent{leads[0], t.other(leads[0])}[t.rng.IntN(2)]
	names := []string{"kill", "kill", "stop", "pause", "kill all", "slow disk", record.FailingSync, "damaged tables", "partition"}
	if victim.Index%2 == 1 {
		names = append(names, record.DiskFull, record.DiskFull, record.DiskFull)
	}
	if !slices.Contains(leads, victim) {
		names = append(names, "empty disk")
	}
	errs := make([]error, len(toggles)+1)
	var all sync.WaitGroup
	for i, toggle := range toggles {
		all.Go(func() {
			pause(t.ctx, span/8)
			errs[i] = toggle()
		})
	}
	if f, ok := t.pick(names...); ok {
		pause(t.ctx, t.upTo(span))
		errs[len(toggles)] = t.injectFor(f, victim, t.Hold/4+t.upTo(t.Hold))
	}
	all.Wait()
	err := errors.Join(errs...)
	for i := 0; i < len(batches) && err == nil; i++ {
		err = t.reaches(batches[i].last, t.agents...)
	}
	victim.ReadAll(t.ctx)
	return err
}
