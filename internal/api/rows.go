package api

import (
	"net/http"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/apijson"
)

// rows sends a stream of rows, with one event on each line. A failure after the first line is the last line.
func (s *server) rows(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	out := newStream(w, jsonLines)
	defer out.beat(r)()
	for event, err := range s.db.FollowRows(r.Context(), tidewatch.RowStream{Tables: query["table"], After: query.Get("after")}) {
		if err != nil {
			if err = stopping(r, err); out.hasBegun() {
				out.line(failure(err))
			}
			return out.fail(err)
		}
		line, err := apijson.Encode(event)
		if err != nil {
			out.line(failure(err))
			return out.fail(err)
		}
		if _, err := out.Write(append(line, '\n')); err != nil {
			break
		}
	}
	return nil
}
