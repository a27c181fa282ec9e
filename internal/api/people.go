package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

func (s *server) person(r *http.Request) (any, error) {
	key, err := s.db.FindKey(r.PathValue("key"))
	if err != nil {
		return nil, err
	}
	return s.db.Person(r.Context(), key)
}

// A moveRequest gives each of a person's devices its roles in another scope, and ends its grants in the first.
type moveRequest struct {
	// Any of the person's devices.
	Key  prefix `json:"key" jsonschema:"required"`
	From string `json:"from" jsonschema:"required"`
	To   string `json:"to" jsonschema:"required"`
	// Move only this role.
	Role string `json:"role"`
	// Go ahead although a device is not linked, and cancel any work in the old scope that it has not sent. Without it, that is refused.
	//
	// tidewatch.Move.CancelUnsent says what this gains, why it is off and when to turn it on. See journal/people.md.
	CancelUnsent bool `json:"cancel_unsent"`
	// Go ahead although this unseats a decider or a witness. Without it, that is refused.
	//
	// tidewatch.Revocation.ChangeAnswers says what this gains, why it is off and when to turn it on. See journal/answers-stand.md.
	ChangeAnswers bool `json:"change_answers"`
	actionOptions
}

func (s *server) move(r *http.Request, in moveRequest) (any, error) {
	key, err := s.findKey(in.Key)
	if err != nil {
		return nil, err
	}
	move := tidewatch.Move{Key: key, From: in.From, To: in.To, Role: in.Role, CancelUnsent: in.CancelUnsent}
	return s.act(r, tidewatch.Action{Move: &move, ChangeAnswers: in.ChangeAnswers}, in.actionOptions)
}
