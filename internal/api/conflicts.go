package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

type settleRequest struct {
	// The conflict's id. The part before the dot may be a prefix.
	Conflict string             `json:"conflict" jsonschema:"required"`
	Decision tidewatch.Decision `json:"decision" jsonschema:"required,enum=apply,enum=dismiss"`
	// The primary key of the row that a stranded write is applied to, if that is not its own.
	Row []tidewatch.Value `json:"row"`
	// Values that replace those of a stranded write or of a hidden row.
	Set map[string]tidewatch.Value `json:"set"`
	// The call waits up to 10 seconds until these operations are visible here.
	After opList `json:"after"`
	// A retry with the same id gets the first answer, and writes nothing.
	RequestID string `json:"request_id"`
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
