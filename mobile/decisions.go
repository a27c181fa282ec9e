package mobile

import (
	"cmp"
	"encoding/json"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
)

// An Answer is what has become of a call of a procedure.
type Answer struct {
	// ID names the call. To ask again, make the same call with this id, or watch the view answers.
	ID string
	// State is pending, confirmed, refused or undone.
	State string
	// Reason says why the call was refused, and is otherwise "".
	Reason string
}

// CallProcedure has a group's decider run a procedure, whose arguments are a JSON object. The call is saved at once, offline too, and is
// pending if no answer comes within waitMs. An id makes a retry safe, and may be "".
func (r *Replica) CallProcedure(procedure, group, args, id string, waitMs int64) (*Answer, error) {
	var named map[string]tidewatch.Value
	if err := json.Unmarshal([]byte(cmp.Or(strings.TrimSpace(args), "{}")), &named); err != nil {
		return nil, badRequest("the arguments must be a JSON object: " + err.Error())
	}
	wait := cmp.Or(time.Duration(waitMs)*time.Millisecond, tidewatch.NoWait)
	c := tidewatch.Call{Procedure: procedure, Group: group, Args: tidewatch.Args{}, ID: id, Wait: wait, Stale: r.stale}
	for name, v := range named {
		c.Args[name] = v
	}
	a, err := onceInTime(r, func() (tidewatch.Answer, error) { return r.db.CallWith(r.session, c) })
	if err != nil {
		return nil, coded(err)
	}
	return &Answer{a.ID, string(a.State), a.Reason}, nil
}

// Appoint hands a group's calls to a decider and a witness, as [tidewatch.DB.Appoint] does, and returns {"term", "revoked", "warning"}.
// A phone that sleeps makes a poor decider or witness.
func (r *Replica) Appoint(group, decider, witness string, force bool) (string, error) {
	return r.callWith("/v1/appointments", map[string]any{"group": group, "decider": decider, "witness": witness, "force": force})
}

func (r *Replica) callWith(path string, body map[string]any) (string, error) {
	text, err := toJSON(body, nil)
	if err != nil {
		return "", err
	}
	return r.Call("POST", path, text)
}

// VerifyDecisions runs a group's decisions again, and returns {"ok", "decisions", "undecided", "problems"}.
func (r *Replica) VerifyDecisions(group string) (string, error) {
	return toJSON(r.db.VerifyDecisions(r.life, group, nil))
}
