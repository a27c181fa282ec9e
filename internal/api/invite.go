package api

import (
	"net/http"
	"time"

	"tidewatch.example/tidewatch"
)

type inviteRequest struct {
	Role    string   `json:"role"`
	Scope   string   `json:"scope"`
	Seconds uint32   `json:"seconds"`
	Addrs   []string `json:"addrs"`
}

// An Invite is the answer of POST /v1/invites.
type Invite struct {
	Ticket  string    `json:"ticket"`
	Expires time.Time `json:"expires"`
	Addrs   []string  `json:"addrs"`
}

func (s *server) invite(r *http.Request, in inviteRequest) (any, error) {
	if in.Role == "" || in.Scope == "" {
		return nil, badRequest(`an invite needs "role" and "scope"`)
	}
	life := time.Duration(in.Seconds) * time.Second
	t, err := s.db.Invite(r.Context(), tidewatch.Invitation{Role: in.Role, Scope: in.Scope, Life: life, Addrs: in.Addrs})
	return Invite{t.String(), t.Expires, t.Addrs}, err
}

type joinRequest struct {
	Ticket string   `json:"ticket"`
	Addrs  []string `json:"addrs"`
}

func (s *server) join(r *http.Request, in joinRequest) (any, error) {
	t, err := tidewatch.ParseTicket(in.Ticket)
	if err != nil {
		return nil, err
	}
	if len(in.Addrs) > 0 {
		t.Addrs = in.Addrs
	}
	return s.db.Join(r.Context(), t)
}
