package local

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/check/agent"
	"tidewatch.example/tidewatch/check/app"
	"tidewatch.example/tidewatch/check/record"
	"tidewatch.example/tidewatch/check/wire"
)

func (t *scenario) repeat(rounds int, play func(round int) error) (err error) {
	for round := 0; round < rounds && err == nil; round++ {
		err = play(round)
	}
	return err
}

// cuts revokes a volunteer since a time, withdraws that, and revokes it again with what is visible.
func (t *scenario) cuts() error {
	return t.repeat(2*t.Size.Rounds, func(round int) error {
		lead := t.anyone()
		volunteer, err := t.enrol(lead, "volunteer")
		if err != nil {
			return err
		}
		// arrive has it write with a wrong clock, at any replica, and waits until the lead shows that.
		arrive := func(skew time.Duration) (ops []*wire.Op) {
			volunteer.Skew = skew
			for range 1 + t.rng.IntN(20) {
				ops = append(ops, volunteer.Rows(app.Arrivals(app.Org(lead.Index), app.Shelter(t.rng), 1)))
			}
			via := t.anyone()
			for _, parent := range ops[0].Parents {
				err = cmp.Or(err, t.reaches(parent, via))
			}
			if err == nil {
				err = cmp.Or(via.Import(t.ctx, ops...), t.reaches(ops[len(ops)-1].ID(), lead))
			}
			return ops
		}
		give := func(o agent.Command) (op wire.ID) {
			if err == nil {
				err = lead.DryRun(t.ctx, o)
			}
			if err == nil {
				op, err = lead.Execute(t.ctx, o)
			}
			return op
		}
		honest := arrive(time.Minute)
		pause(t.ctx, 10*time.Millisecond)
		theft := time.Now()
		pause(t.ctx, 10*time.Millisecond)
		stolen := arrive(-time.Hour)
		if f, ok := t.pick("kill", "stop", "damaged tables"); ok && err == nil && round%2 == 1 {
			err = t.injectFor(f, lead, 0)
		}
		revocation := give(t.revocation(volunteer, map[string]any{"since": theft.Format(time.RFC3339Nano)}, honest, stolen))
		give(t.withdrawal(revocation, stolen))
		visible := slices.Concat(honest, stolen, arrive(0))
		give(t.revocation(volunteer, map[string]any{"keep_all": true}, visible, nil))
		return err
	})
}

// policies has founders who are apart change the policies of one scope in different ways,
// while its volunteers write. Two replicas get all that in different orders.
func (t *scenario) policies() error {
	return t.repeat(3*t.Size.Rounds, func(round int) error {
		enrolment, ops := t.policyHistory(fmt.Sprint(app.PolicyScope, round), round >= 2*t.Size.Rounds)
		first := t.anyone()
		// A last merge makes all of it part of the history.
		merge := &wire.Op{Kind: wire.Merge}
		for _, op := range ops {
			merge.Parents = append(merge.Parents, op.ID())
		}
		t.world.ByFounders(merge, t.newKey())
		inAnyOrder := func() []*wire.Op { return slices.Concat([]*wire.Op{enrolment}, t.shuffle(ops), []*wire.Op{merge}) }
		second, order := t.other(first), inAnyOrder()
		done := make(chan error)
		go func() { done <- t.trickle(second, order...) }()
		err := t.trickle(first, inAnyOrder()...)
		other := <-done
		if err != nil || other != nil || round%4 != 3 {
			return errors.Join(err, other)
		}
		if f, ok := t.pick("kill", "stop", "damaged tables"); ok {
			return t.injectFor(f, first, 0)
		}
		return nil
	})
}

// trickle imports operations one at a time. A replica that drops a cancelled one cannot take its children.
func (t *scenario) trickle(a *agent.Agent, ops ...*wire.Op) error {
	for _, op := range ops {
		if err := a.Import(t.ctx, op); err != nil {
			return err
		}
	}
	return nil
}

// policyHistory makes up a history of rules and writes, each of which has seen a few of the others.
// If it is asked to, each rule also spares some of the writes.
func (t *scenario) policyHistory(scope string, spares bool) (enrolment *wire.Op, ops []*wire.Op) {
	const steps, most = 24, 4
	var keys []wire.Key
	enrolment = &wire.Op{Kind: wire.Grants}
	for i := range steps {
		keys = append(keys, t.newKey())
		enrolment.Grants = append(enrolment.Grants, wire.Grant{Key: keys[i].ID(), Role: "volunteer", Scope: scope})
	}
	t.world.ByFounders(enrolment, t.newKey())
	var known [][]*app.Rule // to whoever has each of ops
	for i := range steps {
		op := &wire.Op{Kind: wire.Schema}
		past := []*app.Rule(nil)
		// The first two make overlapping policies, which all the rest have seen.
		for j := range ops {
			if j < 2 || t.rng.IntN(len(ops)) == 0 {
				op.Parents = append(op.Parents, ops[j].ID())
				past = app.Union(past, known[j])
			}
		}
		amount := 1 + t.rng.Int64N(most)
		if i >= 2 && t.rng.IntN(4) > 0 && app.Allows(past, amount) {
			author := app.Author{World: t.world, Key: keys[i], Grant: wire.Ref{Op: enrolment.ID(), Place: uint64(i)}}
			op.Kind = wire.Rows
			op.Changes = []wire.Change{app.Arrivals(app.Org(i), app.Shelter(t.rng), amount)}
			author.Write(op)
		} else {
			rule := t.amend(scope, past, i, most)
			op.Text = rule.String()
			if spares {
				op.Spares = t.someWrites(ops)
			}
			past = append(past, rule)
			t.world.ByFounders(op, t.newKey())
		}
		ops = append(ops, op)
		known = append(known, past)
	}
	return enrolment, ops
}

// someWrites is the ids of about half of the writes among ops, in ascending order.
func (t *scenario) someWrites(ops []*wire.Op) (ids []wire.ID) {
	for _, op := range ops {
		if op.Kind == wire.Rows && t.rng.IntN(2) == 0 {
			ids = append(ids, op.ID())
		}
	}
	slices.SortFunc(ids, wire.Compare)
	return ids
}

// amend drops or replaces a policy that a past has, or creates the one numbered n.
func (t *scenario) amend(scope string, past []*app.Rule, n int, most int64) *app.Rule {
	rule := &app.Rule{Verb: app.Create, Scope: scope, Policy: n, Low: 1, High: most, Past: slices.Clone(past)}
	if n < 2 {
		return rule
	}
	rule.Low = 1 + t.rng.Int64N(most/2+1)
	rule.High = most - t.rng.Int64N(most-rule.Low+1)
	policy := past[t.rng.IntN(len(past))].Policy
	dropped := slices.ContainsFunc(past, func(r *app.Rule) bool { return r.Policy == policy && r.Verb == app.Drop })
	if verb := []string{app.Create, app.Drop, app.Replace, app.Replace, app.Replace}[t.rng.IntN(5)]; verb != app.Create && !dropped {
		rule.Verb = verb
		rule.Policy = policy
	}
	return rule
}

// shuffle is any order of ops that has parents first.
func (t *scenario) shuffle(ops []*wire.Op) (order []*wire.Op) {
	for left := slices.Clone(ops); len(left) > 0; {
		i := t.rng.IntN(len(left))
		if !slices.ContainsFunc(left, func(op *wire.Op) bool { return slices.Contains(left[i].Parents, op.ID()) }) {
			order = append(order, left[i])
			left = slices.Delete(left, i, i+1)
		}
	}
	return order
}

// revokedReplica has the founders revoke the key of a replica that is writing, and later withdraw that.
func (t *scenario) revokedReplica() error {
	return t.repeat(t.Size.Rounds, func(int) error {
		victim := t.anyone()
		others := slices.Delete(slices.Clone(t.agents), victim.Index, victim.Index+1)
		// A write from before a restore may be lost, so the cut is a new one.
		via := t.other(victim)
		cut, err := t.newWriteReaches(victim, via)
		if err = cmp.Or(err, victim.Fetch(t.ctx, cut)); err != nil {
			return err
		}
		grant := victim.Grant()
		revocation := t.world.ByFounders(&wire.Op{Kind: wire.Revocation, Revokes: []wire.Ref{grant}, Cut: []wire.ID{cut}}, t.newKey())
		withdrawal := t.world.ByFounders(&wire.Op{Kind: wire.Withdrawal, Withdraws: revocation.ID()}, t.newKey())

		defer victim.Record.Span(record.Event{Kind: record.Fault, Name: record.RevokedKey})()
		if err := errors.Join(via.Import(t.ctx, revocation), t.reaches(revocation.ID(), others...), t.reaches(revocation.ID(), victim)); err != nil {
			return err
		}
		end := victim.Record.Span(record.Event{Kind: record.Excluded})
		pause(t.ctx, t.Hold+t.upTo(2*t.Hold))
		end()
		return errors.Join(via.Import(t.ctx, withdrawal), t.reaches(withdrawal.ID(), t.agents...))
	})
}
