package decide

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/decided"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

const (
	// stopGrace is how long a handover that has its quorum waits for the rest of the pair, so that it need not revoke the decider.
	stopGrace = 2 * time.Second
	// stopPatience is how long a handover waits for its quorum.
	stopPatience = 10 * time.Second
	// mostRepairs bounds the rounds of revocations. There is one for the strays and one for the decisions, unless more arrive meanwhile.
	mostRepairs = 4
)

// A handover is one call of Appoint.
type handover struct {
	*Service
	apitype.Appointment
	layout *decided.Layout

	ending []term // the terms that it ends
	tag    string // of its request; empty if it has made none
	report apitype.Appointed
}

// Appoint begins a new term in a group. If the device dies meanwhile, the group stays halted until Appoint is called here again.
func (s *Service) Appoint(ctx context.Context, a apitype.Appointment) (apitype.Appointed, error) {
	h := &handover{Service: s, Appointment: a, report: apitype.Appointed{Revoked: []op.Key{}}}
	err := s.host.Call(ctx, func(ctx context.Context) error {
		if err := s.appointing.acquire(ctx); err != nil {
			return err
		}
		defer s.appointing.release()
		if isInPlace, err := h.check(ctx); err != nil || isInPlace {
			return err
		}
		err := h.carryOut(ctx)
		if err != nil && h.tag != "" {
			err = errors.Join(err, h.withdraw(context.WithoutCancel(ctx)))
		}
		return err
	})
	return h.report, err
}

func (h *handover) carryOut(ctx context.Context) error {
	if len(h.ending) > 0 {
		silent, err := h.stopTerm(ctx)
		if err != nil {
			return err
		}
		if err := h.fence(ctx, silent); err != nil {
			return err
		}
	}
	if err := h.repair(ctx); err != nil {
		return err
	}
	// This follows the fence, which brings back the decisions of a key that is suspended.
	if err := h.inspect(ctx, h.Group, func(g *group, _ *replica.Snapshot) error { return h.checkLoss(g) }); err != nil {
		return err
	}
	if err := h.grant(ctx); err != nil {
		return err
	}
	return h.beginTerm(ctx)
}

// inspect runs f on a group as of the latest snapshot.
func (s *Service) inspect(ctx context.Context, name string, f func(*group, *replica.Snapshot) error) error {
	if err := s.mu.acquire(ctx); err != nil {
		return err
	}
	defer s.mu.release()
	latest := s.host.Latest()
	defer latest.Release()
	if err := s.audit.advance(ctx, latest); err != nil {
		return err
	}
	if s.audit.layout == nil {
		return errNoProcedures
	}
	return f(cmp.Or(s.audit.groups[name], newGroup(name)), latest)
}

// write stages transactions that depend on how the group stands.
func (h *handover) write(ctx context.Context, f func(*group, Stage) error) error {
	if err := h.mu.acquire(ctx); err != nil {
		return err
	}
	defer h.mu.release()
	return h.writeAudited(ctx, func(_ *replica.Snapshot, stage Stage) error { return f(h.audit.group(h.Group), stage) })
}

func refusal(format string, args ...any) error {
	return fmt.Errorf("%w: nobody was appointed, since %s", schema.ErrConstraint, fmt.Sprintf(format, args...))
}

// check refuses a pair that will not do, and reports whether the pair is at work already.
func (h *handover) check(ctx context.Context) (isInPlace bool, err error) {
	if h.layout, h.Group, err = h.resolve(h.Group, false); err != nil {
		return false, err
	}
	if h.Decider == (op.Key{}) || h.Witness == (op.Key{}) {
		return false, fmt.Errorf("%w: name a decider and a witness. One device may be both, but its loss or restore can then change answers", replica.ErrBadRequest)
	}
	switch h.Witness {
	case h.Decider:
		h.report.Warning = "with no witness of its own, answers can change if the decider is lost or restored"
	case h.key:
		h.report.Warning = "this device is both the witness and the appointer, so without it a handover must be forced"
	}
	err = h.inspect(ctx, h.Group, func(g *group, latest *replica.Snapshot) error {
		decider, err := holdingOf(ctx, latest, h.layout, h.Decider, h.Group)
		if err != nil {
			return err
		}
		if decider.wider != "" {
			return refusal("key %s is %s, so a handover could not revoke just its decisions if it were lost. Choose a device with no role above %s, and none of that role in '*'",
				h.Decider.Short(), decider.wider, h.layout.Role)
		}
		witness, err := holdingOf(ctx, latest, h.layout, h.Witness, h.Group)
		if err := cmp.Or(err, refuseShutOut(h.Decider, decider), refuseShutOut(h.Witness, witness), h.checkLate(g), h.checkFirst(ctx, g, latest)); err != nil {
			return err
		}
		h.ending, h.report.Term = slices.Clone(g.terms), g.number()
		isInPlace = g.mayDecide(h.Decider) && g.mayWitness(h.Witness) && decider.isEnough() && witness.isEnough()
		return nil
	})
	return isInPlace, err
}

// refuseShutOut keeps an appointment from granting the role to a key that has been revoked.
func refuseShutOut(device op.Key, held holding) error {
	if held.isShutOut {
		return refusal("key %s has been revoked, and may be a thief's. Choose another device, or first grant that one a role if it is to come back", device.Short())
	}
	return nil
}

// checkLate refuses to accept a late write unless the handover is forced.
func (h *handover) checkLate(g *group) error {
	if len(g.late.found) > 0 && !h.Force {
		return refusal("%s. Force the handover to keep those rows as they are now, although they may not fit the answers. Or revoke that key with a cut before that operation", describeLate(g.late.found[0]))
	}
	return nil
}

// checkLoss refuses to have answered calls decided again unless the handover is forced.
func (h *handover) checkLoss(g *group) error {
	loss := g.loss()
	if loss == "" {
		return nil
	}
	if !h.Force {
		return refusal("%s. %s", loss, lossAdvice)
	}
	h.warn("witnessed decisions have been cancelled, so their answers may change")
	return nil
}

// checkUnchanged fails if another superior has begun a term.
func (h *handover) checkUnchanged(g *group) error {
	if !slices.EqualFunc(g.terms, h.ending, func(a, b term) bool { return a.id == b.id }) {
		return refusal("another appointment has arrived meanwhile. Look at the table terms, and try again if need be")
	}
	return nil
}

// stopTerm asks the term's devices to stop, waits for enough of them, and lists the deciders that have not.
func (h *handover) stopTerm(ctx context.Context) (silent []op.Key, _ error) {
	defer h.host.Attend()()
	tag := newTag()
	err := h.write(ctx, func(g *group, stage Stage) error {
		if err := h.checkUnchanged(g); err != nil {
			return err
		}
		return stage.all(g.name, statement(`INSERT INTO handovers VALUES (?, ?, ?, ?)`, g.name, g.number(), tag, h.key))
	})
	if err != nil {
		return nil, err
	}
	h.tag = tag
	began := time.Now()
	for {
		var seen *ledger.View
		var until time.Time
		err := h.inspect(ctx, h.Group, func(g *group, latest *replica.Snapshot) (err error) {
			seen, silent = latest.View(), g.silentDeciders(tag)
			until, err = h.judgeStops(g, began)
			return err
		})
		if err != nil || until.IsZero() {
			return silent, err
		}
		h.awaitNews(ctx, seen, until)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
}

// judgeStops says until when to wait for more stops. That is zero if the handover can go ahead.
func (h *handover) judgeStops(g *group, began time.Time) (until time.Time, _ error) {
	if err := h.checkUnchanged(g); err != nil {
		return until, err
	}
	if rival := g.rivalOf(h.key); rival != nil && !h.Force {
		return until, refusal("key %s is handing the group over too. Let it finish, or run appoint there again. If that device is gone for good, force the handover", rival.signer.Short())
	}
	var awaited []string
	for _, t := range g.terms {
		for _, seat := range seatsOf(t.decider, t.witness) {
			if !g.hasStopped(h.tag, seat.key) {
				awaited = append(awaited, fmt.Sprintf("the %s %s", seat.title, seat.key.Short()))
			}
		}
	}
	var voteless op.Key
	if g.isVoter(h.key) && !h.hasVote(g) {
		voteless = h.key
	}
	hasQuorum, waited := g.hasQuorum(h.tag, voteless), time.Since(began)
	switch {
	case hasQuorum && (len(awaited) == 0 || waited >= stopGrace):
		return until, nil
	case hasQuorum:
		return began.Add(stopGrace), nil
	case waited < stopPatience:
		return began.Add(stopPatience), nil
	case h.Force:
		h.warn("too few devices have stopped, so any answer that has not reached this one may change")
		return until, nil
	}
	return until, refusal("%s did not answer within %v. A handover needs two of the decider, the witness and the device that appointed them, "+
		"and the witness if the decisions need mending. A device that has accepted an old disk during the term does not count. "+
		"Link this device to the others, or force it if they are lost", cmp.Or(strings.Join(awaited, " and "), "the appointer"), stopPatience)
}

// revoke ends some of a key's grants of the role, or all if only is nil. The pair has been told to stop, so only a cancelled answer is an obstacle.
func (h *handover) revoke(ctx context.Context, r apitype.Revocation, only []op.GrantRef) error {
	r.Role, r.Scope = h.layout.Role, h.Group
	guard := func(latest *replica.Snapshot, outcome ledger.Outcome) error {
		done, err := harmOf(ctx, latest, h.layout, act{cancelled: outcome.Cancelled})
		if err != nil || len(done.cancelled) == 0 {
			return err
		}
		if !h.Force {
			return refusal("the group can be mended only by cancelling decisions that callers may have been told of (%s). "+
				"Force the handover to have those calls decided again, perhaps differently", counted(done.cancelled))
		}
		h.warn("witnessed decisions have been cancelled, so their answers may change")
		return nil
	}
	if _, err := h.host.Do(ctx, replica.Action{Revoke: &r, OnlyGrants: only, ChangeAnswers: true, Guard: guard}); err != nil {
		return err
	}
	if !slices.Contains(h.report.Revoked, r.Key) {
		h.report.Revoked = append(h.report.Revoked, r.Key)
	}
	return nil
}

func (h *handover) warn(warning string) {
	if !strings.Contains(h.report.Warning, warning) {
		h.report.Warning = strings.TrimSuffix(warning+"; "+h.report.Warning, "; ")
	}
}

func (h *handover) holding(ctx context.Context, device op.Key) (holding, error) {
	latest := h.host.Latest()
	defer latest.Release()
	return holdingOf(ctx, latest, h.layout, device, h.Group)
}

// fence ends some keys' role, which cancels whatever they have decided that is not here.
func (h *handover) fence(ctx context.Context, silent []op.Key) error {
	for _, decider := range silent {
		held, err := h.holding(ctx, decider)
		if err != nil {
			return err
		}
		if held.wider != "" && !h.Force {
			return refusal("key %s has become %s, and could go on deciding. Revoke it first", decider.Short(), held.wider)
		}
		if held.hasOwn {
			if err := h.revoke(ctx, apitype.Revocation{Key: decider, KeepCancelled: true}, nil); err != nil {
				return err
			}
		}
	}
	return nil
}

// repair revokes the role of whoever has written what makes the group unsound.
func (h *handover) repair(ctx context.Context) error {
	var cutKeys []op.Key
	var done []signed
	for range mostRepairs {
		var actions []replica.Action
		err := h.inspect(ctx, h.Group, func(g *group, latest *replica.Snapshot) error {
			doomed := g.doomed(precedenceIn(latest))
			cuts, beyond := cutsOf(latest, doomed, h.layout.Role, h.Group)
			if len(doomed) > 0 && slices.Contains(done, doomed[0]) {
				beyond = &doomed[0]
			}
			if beyond != nil {
				return refusal("%s. Revoke the key %s with a cut before the operation %s, and try again", g.fault(), beyond.signer.Short(), beyond.id.Short())
			}
			for _, c := range cuts {
				done = append(done, c.firstDoomed...)
				actions = append(actions, replica.Action{Revoke: &apitype.Revocation{Key: c.key(), Tips: c.tips(latest), CancelBystanders: h.Force}, OnlyGrants: []op.GrantRef{c.grant}})
			}
			return latest.Log().Err()
		})
		if err != nil {
			return err
		}
		if len(actions) == 0 {
			break
		}
		for _, a := range actions {
			if err := h.revoke(ctx, *a.Revoke, a.OnlyGrants); err != nil {
				return err
			}
			cutKeys = append(cutKeys, a.Revoke.Key)
		}
	}
	// A key may have other grants of the role than those that were cut. BeginTerm refuses if a fault is left.
	return h.fence(ctx, cutKeys)
}

func (h *handover) grant(ctx context.Context) error {
	own, err := h.holding(ctx, h.key)
	if err != nil {
		return err
	}
	var grants []apitype.Grant
	for _, device := range slices.Compact([]op.Key{h.Decider, h.Witness}) {
		held, err := h.holding(ctx, device)
		if err != nil {
			return err
		}
		if !slices.Contains(h.report.Revoked, device) { // A revocation may have arrived during the handover.
			if err := refuseShutOut(device, held); err != nil {
				return err
			}
		}
		if !held.isEnough() {
			grants = append(grants, apitype.Grant{Key: device, Role: h.layout.Role, Scope: h.Group})
			if len(held.granters) > 0 && !slices.Contains(held.granters, h.key) && !own.isFounder {
				h.warn(fmt.Sprintf("calls stay pending until key %s has run accept, since its other grants are not from this device", device.Short()))
			}
		}
	}
	if len(grants) == 0 {
		return nil
	}
	_, err = h.host.Do(ctx, replica.Action{Grants: grants})
	return err
}

// beginTerm writes in the group, so whoever has the term also has the decisions that were kept, and the revocations.
func (h *handover) beginTerm(ctx context.Context) error {
	return h.write(ctx, func(g *group, stage Stage) error {
		if err := cmp.Or(h.checkUnchanged(g), h.checkLate(g), h.checkLoss(g)); err != nil {
			return err
		}
		if !g.isMended() {
			return refusal("%s, which arrived during the handover. Try again", g.fault())
		}
		h.report.Term = g.nextNumber()
		return stage.all(g.name, statement(`INSERT INTO terms VALUES (?, ?, ?, ?, ?, ?, ?)`, g.name, h.report.Term, newTag(), h.Decider, h.Witness, h.key, g.turns))
	})
}

// withdraw lets the old pair go on. It also withdraws the requests of this device's earlier runs.
func (h *handover) withdraw(ctx context.Context) error {
	return h.write(ctx, func(g *group, stage Stage) error {
		for _, r := range g.requests {
			if r.signer != h.key {
				continue
			}
			if err := stage.all(g.name, statement(h.layout.SQL(`DELETE FROM handovers WHERE {group} = ? AND tag = ?`), g.name, r.tag)); err != nil {
				return err
			}
		}
		return nil
	})
}
