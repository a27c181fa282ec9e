package api

import (
	"net/http"
	"time"

	"tidewatch.example/tidewatch"
)

// longestCallWait keeps a call shorter than any client's or proxy's patience.
const longestCallWait = time.Minute

type callRequest struct {
	Procedure string                     `json:"procedure"`
	Group     string                     `json:"group"`
	Args      map[string]tidewatch.Value `json:"args"`
	ID        string                     `json:"id"`
	WaitMs    *int64                     `json:"wait_ms"`
	// tidewatch.Transaction says what this gains, why it is off and when to turn it on. See journal/catching-up-and-repair.md.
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
	Group   string `json:"group"`
	Decider string `json:"decider"`
	Witness string `json:"witness"`
	// tidewatch.Appointment says what this gains, why it is off and when to turn it on. See journal/decisions.md.
	Force bool `json:"force"`
}

func (s *server) appoint(r *http.Request, in appointRequest) (_ any, err error) {
	a := tidewatch.Appointment{Group: in.Group, Force: in.Force}
	if in.Decider != "" && in.Witness != "" { // Otherwise Appoint says what is missing.
		if a.Decider, err = s.db.FindKey(in.Decider); err != nil {
			return nil, err
		}
		if a.Witness, err = s.db.FindKey(in.Witness); err != nil {
			return nil, err
		}
	}
	return s.db.Appoint(r.Context(), a)
}

func (s *server) verifyDecisions(w http.ResponseWriter, r *http.Request) error {
	var in struct {
		Group string `json:"group"`
	}
	if err := decode(w, r, &in); err != nil {
		return err
	}
	return runJob(newStream(w, jsonLines), func(progress func(tidewatch.Progress)) (tidewatch.DecisionsReport, error) {
		return s.db.VerifyDecisions(r.Context(), in.Group, progress)
	})
}
