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

// A hoard is what a stolen coordinator and its puppets have written.
type hoard struct {
	thief      *app.Author
	first      *wire.Op   // which every revocation keeps
	loot       []*wire.Op // a sample of the rest
	leads      []*agent.Agent
	revocation wire.ID // that stands, if any
	last       wire.ID // the latest operation that concerns it
}

// storm revokes two thieves and withdraws that, over and over, so that each time
// a hoard flips. All but the first time, a fault strikes in the middle.
func (t *trial) storm() error {
	var hoards [2]*hoard
	for i := range hoards {
		var err error
		if hoards[i], err = t.steal(1 - i); err != nil {
			return err
		}
	}
	began := time.Now()
	if err := errors.Join(t.flip(hoards[0], hoards[0].leads[0], 1)(), t.reaches(hoards[0].last, t.agents...)); err != nil {
		return err
	}
	span := time.Since(began)
	for range t.Size.Flips {
		if err := t.flipAmidFault(hoards[:1+t.rng.IntN(2)], span); err != nil {
			return err
		}
	}
	return nil
}

// steal has a thief in a replica's group fill a hoard, and waits until all the replicas have that.
func (t *trial) steal(replica int) (h *hoard, err error) {
	h, org := new(hoard), app.Org(replica)
	for i := replica; i < t.Replicas; i += 2 {
		h.leads = append(h.leads, t.agents[i])
	}
	if h.thief, err = t.enrol(h.leads[0], "coordinator"); err != nil {
		return nil, err
	}
	// Clients write over what it does to their shelters. These stay as it leaves them.
	if _, err := h.leads[0].Give(t.ctx, t.transaction(app.NewShelter(org, "h0"), app.NewShelter(org, "h1"), app.NewShelter(org, "h2"))); err != nil {
		return nil, err
	}
	h.first = h.thief.Rows(app.Arrivals(org, "h0", 1))
	authors, enrolment := []*app.Author{h.thief}, &wire.Op{Kind: wire.Grants}
	for range 7 {
		puppet := &app.Author{DB: t.world.DB, Key: t.newKey(), Skew: t.upTo(time.Minute) - 30*time.Second}
		authors, enrolment.Grants = append(authors, puppet), append(enrolment.Grants, wire.Grant{Key: puppet.Key.ID(), Role: "volunteer", Scope: org})
	}
	ops := []*wire.Op{h.first, h.thief.Write(enrolment)}
	for place, puppet := range authors[1:] {
		puppet.Grant = wire.Ref{Op: enrolment.ID(), Place: uint64(place)}
	}
	for i := range t.Size.Hoard {
		op := &wire.Op{Kind: wire.Rows, Parents: []wire.ID{ops[len(ops)-1].ID()}}
		op.Changes = []wire.Change{app.Arrivals(org, fmt.Sprint("h", t.rng.IntN(3)), 1+t.rng.Int64N(9))}
		if n := t.rng.IntN(10); n == 0 {
			op.Changes = append(op.Changes, app.Arrivals(org, app.Shelter(t.rng), 1))
		} else if n < 6 {
			op.Changes = append(op.Changes, app.Entry(org, fmt.Sprint("loot", t.rng.IntN(t.Size.Hoard)), fmt.Sprint(i)))
		}
		if ops = append(ops, authors[t.rng.IntN(len(authors))].Write(op)); i%500 == 0 {
			h.loot = append(h.loot, op)
		}
	}
	h.last = ops[len(ops)-1].ID()
	if err := h.leads[0].Import(t.ctx, ops...); err != nil {
		return nil, err
	}
	return h, t.reaches(h.last, t.agents...)
}

// flip makes a dry run of a hoard's next flip, and returns what has a lead flip it some times in a row.
func (t *trial) flip(h *hoard, lead *agent.Agent, times int) func() error {
	next := func() agent.Order {
		if h.revocation != (wire.ID{}) {
			return t.withdrawal(h.revocation, h.loot)
		}
		return t.revocation(h.thief, map[string]any{"keep_through": h.first.ID().String()}, []*wire.Op{h.first}, h.loot)
	}
	order := next()
	err := lead.DryRun(t.ctx, order)
	return func() error {
		for ; times > 0 && err == nil; times, order = times-1, next() {
			if h.last, err = lead.Give(t.ctx, order); h.revocation == (wire.ID{}) {
				h.revocation = h.last
			} else {
				h.revocation = wire.ID{}
			}
		}
		return err
	}
}

// flipAmidFault flips some hoards at once, and strikes within the span that a flip takes to go round.
func (t *trial) flipAmidFault(hoards []*hoard, span time.Duration) error {
	var flips []func() error
	var leads []*agent.Agent
	for _, h := range hoards {
		lead := h.leads[t.rng.IntN(len(h.leads))]
		flips, leads = append(flips, t.flip(h, lead, max(1, t.rng.IntN(4)))), append(leads, lead)
	}
	victim := []*agent.Agent{leads[0], t.other(leads[0])}[t.rng.IntN(2)]
	names := []string{"kill", "kill", "stop", "pause", "kill all", "slow disk", record.FailingSync, "damaged tables", "partition"}
	if victim.Index%2 == 1 {
		names = append(names, record.FullDisk, record.FullDisk, record.FullDisk)
	}
	if !slices.Contains(leads, victim) {
		names = append(names, "empty disk")
	}
	errs := make([]error, len(flips)+1)
	var all sync.WaitGroup
	for i, flip := range flips {
		all.Go(func() { pause(t.ctx, span/8); errs[i] = flip() })
	}
	if f, ok := t.pick(names...); ok {
		pause(t.ctx, t.upTo(span))
		errs[len(flips)] = t.inflict(f, victim, t.Hold/4+t.upTo(t.Hold))
	}
	all.Wait()
	err := errors.Join(errs...)
	for i := 0; i < len(hoards) && err == nil; i++ {
		err = t.reaches(hoards[i].last, t.agents...)
	}
	victim.ReadAll(t.ctx)
	return err
}
