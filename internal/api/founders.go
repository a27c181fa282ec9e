package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
)

type foundersRequest struct {
	tidewatch.Succession
	actionOptions
}

func (s *server) changeFounders(r *http.Request, in foundersRequest) (any, error) {
	return s.act(r, tidewatch.Action{Founders: &in.Succession}, in.actionOptions)
}
