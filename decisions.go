package tidewatch

import (
	"cmp"
	"context"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/decide"
)

// Package [apitype] describes these types.
type (
	Answer          = apitype.Answer
	Appointed       = apitype.Appointed
	Appointment     = apitype.Appointment
	CallState       = apitype.CallState
	DecisionsReport = apitype.DecisionsReport
)

// The values of a [CallState].
const (
	Pending   = apitype.Pending
	Confirmed = apitype.Confirmed
	Refused   = apitype.Refused
	Undone    = apitype.Undone
)

// Args has a procedure's arguments, by name. Each is whatever a [Statement] takes, and is converted as a column of the parameter's type would.
type Args map[string]any

// A Call asks a group's decider to run a procedure.
type Call struct {
	Procedure string
	Group     string // may be empty if the database has one decider for all its rows
	Args      Args
	// ID, of up to 64 bytes, makes a retry safe: the call runs once, and each try gets its answer. It is random if left out.
	ID string
	// Wait is how long to wait for the answer. Zero means [DefaultCallWait], and [NoWait] not at all.
	Wait time.Duration
	// Stale is as in a [Transaction]. An answer that a restored device has lost then reads as pending.
	Stale bool
}

// These are values for [Call.Wait].
const (
	DefaultCallWait               = 5 * time.Second
	NoWait          time.Duration = -1
)

// Call has a group's decider run a procedure, and waits for the witnessed answer. If that takes longer than [DefaultCallWait]
// or than ctx lasts, as it does offline, the answer is [Pending]. The call is saved all the same, and the view answers will show what becomes of it.
func (db *DB) Call(ctx context.Context, procedure, group string, args Args) (Answer, error) {
	return db.CallWith(ctx, Call{Procedure: procedure, Group: group, Args: args})
}

// CallWith is Call with options.
func (db *DB) CallWith(ctx context.Context, c Call) (Answer, error) {
	r := decide.Request{Procedure: c.Procedure, Group: c.Group, Args: map[string]Value{}, ID: c.ID, Wait: cmp.Or(c.Wait, DefaultCallWait), IsStale: c.Stale}
	for name, arg := range c.Args {
		v, err := valueOf(arg)
		if err != nil {
			return Answer{}, errorf(ErrBadRequest, "the argument %.80s: %v", name, err)
		}
		r.Args[name] = v
	}
	return withDecisions(db, func(s *decide.Service) (Answer, error) { return s.Call(ctx, r) })
}

// Appoint hands a group to a decider and a witness, and grants them the role if they lack it. Each starts work by itself while its
// replica is open. This device must outrank the role.
//
// If the group has had a decider, two of three devices must be in reach: that decider, its witness, and the device that appointed
// them. Appoint waits up to 10 seconds for those, and otherwise fails with [ErrConstraint]. It also mends a group that has halted.
func (db *DB) Appoint(ctx context.Context, a Appointment) (Appointed, error) {
	return withDecisions(db, func(s *decide.Service) (Appointed, error) { return s.Appoint(ctx, a) })
}

// VerifyDecisions runs a group's decisions again, and names each that is not what its procedure gives. Progress may be nil.
func (db *DB) VerifyDecisions(ctx context.Context, group string, progress func(Progress)) (DecisionsReport, error) {
	return withDecisions(db, func(s *decide.Service) (DecisionsReport, error) { return s.Verify(ctx, group, progress) })
}

func withDecisions[T any](db *DB, f func(*decide.Service) (T, error)) (T, error) {
	var none T
	s := db.node.Load().Decisions
	if s == nil {
		return none, errorf(ErrClosed, "the database is closed")
	}
	out, err := f(s)
	if err != nil {
		return none, db.wrap(err)
	}
	return out, nil
}
