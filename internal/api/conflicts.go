package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

type settleRequest struct {
	Conflict  string                     `json:"conflict"`
	Decision  tidewatch.Decision         `json:"decision"`
	Row       []tidewatch.Value          `json:"row"`
	Set       map[string]tidewatch.Value `json:"set"`
	After     opList                     `json:"after"`
	RequestID string                     `json:"request_id"`
}

func (in settleRequest) retryID() string { return in.RequestID }

func (settleRequest) answer(r tidewatch.Result) any { return Written{Op: r.Op} }

func (s *server) settle(r *http.Request, in settleRequest) (_ any, err error) {
	settlement := tidewatch.Settlement{Conflict: in.Conflict, Decision: in.Decision, Set: map[string]any{}, RequestID: in.RequestID}
	if settlement.After, err = s.findOps(in.After); err != nil {
		return nil, err
	}
	if in.Row != nil {
		settlement.Row = make([]any, len(in.Row))
	}
	for i, value := range in.Row {
		settlement.Row[i] = value
	}
	for column, value := range in.Set {
		settlement.Set[column] = value
	}
	result, err := s.db.Settle(r.Context(), settlement)
	return in.answer(result), err
}
