package api

import (
	"net/http"
	"time"

	"tidewatch.example/tidewatch"
)

// longestCallWait keeps a call shorter than any client's or proxy's patience.
const longestCallWait = time.Minute

type decidedGroup struct {
	// It may be left out if the database has one decider for all its rows.
	Group string `json:"group"`
}

type callRequest struct {
	Procedure string `json:"procedure" jsonschema:"required"`
	decidedGroup
	Args map[string]tidewatch.Value `json:"args"`
	// Up to 64 bytes that name the call among this device's in the group. By default it is random.
	ID string `json:"id"`
	// How long to wait for the answer. The default is 5,000.
	WaitMs *int64 `json:"wait_ms" jsonschema:"minimum=0,maximum=60000"`
	// Save the call even while catching up.
	//
	// tidewatch.Transaction.Stale says what this gains, why it is off and when to turn it on. See journal/catching-up-and-repair.md.
	Stale bool `json:"stale"`
}

func (s *server) call(r *http.Request, in callRequest) (any, error) {
	c := tidewatch.Call{Procedure: in.Procedure, Group: in.Group, Args: tidewatch.Args{}, ID: in.ID, Stale: in.Stale}
	for name, value := range in.Args {
		c.Args[name] = value
	}
	switch {
	case in.WaitMs == nil:
	case *in.WaitMs < 0 || *in.WaitMs > longestCallWait.Milliseconds():
		return nil, badRequest(`"wait_ms" is from 0 to %d; to wait longer, call again with the same "id"`, longestCallWait.Milliseconds())
	case *in.WaitMs == 0:
		c.Wait = tidewatch.NoWait
	default:
		c.Wait = time.Duration(*in.WaitMs) * time.Millisecond
	}
	return s.db.CallWith(r.Context(), c)
}

type appointRequest struct {
	decidedGroup
	Decider prefix `json:"decider" jsonschema:"required"`
	Witness prefix `json:"witness" jsonschema:"required"`
	// Go ahead without the last term's devices, after witnessed decisions have been cancelled, or with a first appointment that is another device's to make. Answers may then change.
	//
	// tidewatch.Appointment says what this gains, why it is off and when to turn it on. See journal/decisions.md.
	Force bool `json:"force"`
}

func (s *server) appoint(r *http.Request, in appointRequest) (_ any, err error) {
	a := tidewatch.Appointment{Group: in.Group, Force: in.Force}
	if in.Decider != "" && in.Witness != "" { // Otherwise Appoint says what is missing.
		if a.Decider, err = s.findKey(in.Decider); err != nil {
			return nil, err
		}
		if a.Witness, err = s.findKey(in.Witness); err != nil {
			return nil, err
		}
	}
	return s.db.Appoint(r.Context(), a)
}

func (s *server) verifyDecisions(w http.ResponseWriter, r *http.Request) error {
	var in decidedGroup
	if err := decode(w, r, &in); err != nil {
		return err
	}
	return runJob(r, newStream(w, jsonLines), func(progress func(tidewatch.Progress)) (tidewatch.DecisionsReport, error) {
		return s.db.VerifyDecisions(r.Context(), in.Group, progress)
	})
}
