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

type moveRequest struct {
	Key  string `json:"key"`
	From string `json:"from"`
	To   string `json:"to"`
	Role string `json:"role"`
	actionOptions
}

func (s *server) move(r *http.Request, in moveRequest) (any, error) {
	key, err := s.db.FindKey(in.Key)
	if err != nil {
		return nil, err
	}
	return s.act(r, tidewatch.Action{Move: &tidewatch.Move{Key: key, From: in.From, To: in.To, Role: in.Role}}, in.actionOptions)
}
