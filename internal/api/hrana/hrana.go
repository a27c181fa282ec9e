// Package hrana speaks libSQL's Hrana protocol over HTTP, in versions 2 and 3 with
// JSON, so that the clients and ORMs that exist for libSQL work with a replica.
//
// A stream is one SQL session. HTTP has no connections to tie it to, so each answer
// hands the client a baton, with which it continues the stream once.
package hrana

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/api/apijson"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
)

// A Server holds the streams that are between requests.
type Server struct {
	db     *tidewatch.DB
	memory *budget.Budget // for results until they are sent, and for stored texts

	mu     sync.Mutex
	parked map[string]*stream // by baton
}

// NewServer returns a server for a replica. It checks no token.
func NewServer(db *tidewatch.DB, memory *budget.Budget) *Server {
	return &Server{db: db, memory: memory, parked: map[string]*stream{}}
}

// A failure is how the protocol reports an error, of one request or of a whole call.
type failure struct {
	Message string `json:"message"`
	Code    string `json:"code,omitempty"`
}

func (f *failure) Error() string { return f.Message }

func failureOf(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	return &failure{err.Error(), tidewatch.SQLiteCode(err)}
}

func violation(format string, args ...any) error {
	return &failure{fmt.Sprintf(format, args...), "HRANA_PROTO_ERROR"}
}

// resume finds the stream that a baton continues, or opens one for no baton.
func (s *Server) resume(ctx context.Context, baton *string, readOnly bool) (*stream, error) {
	if baton == nil {
		// These clients do not retry, so wait for a replica that is starting. If it
		// takes longer, each statement says so.
		ctx, cancel := context.WithTimeout(ctx, limit.AfterWait)
		defer cancel()
		s.db.Ready(ctx)
		return newStream(s.db, s.memory, readOnly), nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	st := s.parked[*baton]
	if st == nil || st.readOnly != readOnly {
		return nil, &failure{"the stream has expired, and any transaction that it had open was rolled back", "STREAM_EXPIRED"}
	}
	delete(s.parked, *baton)
	st.expiry.Stop()
	return st, nil
}

// park keeps a stream for a while, and returns its baton, or nil if it is closed.
func (s *Server) park(st *stream) *string {
	if st.closed {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.parked) >= limit.HranaStreams {
		s.evict()
	}
	baton := rand.Text()
	s.parked[baton], st.parkedAt = st, time.Now()
	st.expiry = time.AfterFunc(limit.HranaIdle, func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.drop(baton)
	})
	return &baton
}

// evict drops the stream that has waited longest, sparing transactions if it can.
func (s *Server) evict() {
	s.drop(slices.MinFunc(slices.Collect(maps.Keys(s.parked)), func(a, b string) int {
		x, y := s.parked[a], s.parked[b]
		if x.session.InTransaction() == y.session.InTransaction() {
			return x.parkedAt.Compare(y.parkedAt)
		} else if x.session.InTransaction() {
			return 1
		}
		return -1
	}))
}

func (s *Server) drop(baton string) {
	if st := s.parked[baton]; st != nil {
		delete(s.parked, baton)
		st.expiry.Stop()
		st.close()
	}
}

// A continuation begins every answer.
type continuation struct {
	Baton   *string `json:"baton"`
	BaseURL *string `json:"base_url"`
}

type pipelineResult struct {
	Type     string    `json:"type"` // ok or error
	Response *response `json:"response,omitempty"`
	Error    *failure  `json:"error,omitempty"`
}

// Pipeline answers POST /v2/pipeline and /v3/pipeline. Every request runs, even
// after one has been refused for what it says.
func (s *Server) Pipeline(w http.ResponseWriter, r *http.Request, readOnly bool) {
	var in struct {
		Baton    *string   `json:"baton"`
		Requests []request `json:"requests"`
	}
	if !decode(w, r, &in) {
		return
	}
	st, err := s.resume(r.Context(), in.Baton, readOnly)
	if err != nil {
		refuse(w, http.StatusBadRequest, err)
		return
	}
	defer st.beginCall(s.memory).end()
	results := make([]pipelineResult, len(in.Requests))
	for i, request := range in.Requests {
		if response, err := st.handle(r.Context(), request); err != nil {
			results[i] = pipelineResult{Type: "error", Error: failureOf(err)}
		} else {
			results[i] = pipelineResult{Type: "ok", Response: &response}
		}
	}
	st.endCall(r.Context())
	reply(w, http.StatusOK, struct {
		continuation
		Results []pipelineResult `json:"results"`
	}{continuation{Baton: s.park(st)}, results})
}

type rowLine struct {
	Type string `json:"type"`
	Row  row    `json:"row"`
}

// Cursor answers POST /v3/cursor, which is a batch whose result comes line by line.
func (s *Server) Cursor(w http.ResponseWriter, r *http.Request, readOnly bool) {
	var in struct {
		Baton *string `json:"baton"`
		Batch batch   `json:"batch"`
	}
	if !decode(w, r, &in) {
		return
	}
	st, err := s.resume(r.Context(), in.Baton, readOnly)
	if err != nil {
		refuse(w, http.StatusBadRequest, err)
		return
	}
	defer st.beginCall(s.memory).end()
	result, err := st.runBatch(r.Context(), in.Batch)
	st.endCall(r.Context())
	reply(w, http.StatusOK, continuation{Baton: s.park(st)})
	type line = map[string]any
	send := func(line any) { apijson.Write(w, line) } // It fails only if the client has gone.
	if err != nil {
		send(line{"type": "error", "error": failureOf(err)})
		return
	}
	for step, done := range result.StepResults {
		if failed := result.StepErrors[step]; failed != nil {
			send(line{"type": "step_error", "step": step, "error": failed})
		}
		if done == nil {
			continue
		}
		send(line{"type": "step_begin", "step": step, "cols": done.Columns})
		for _, row := range done.Rows {
			send(rowLine{"row", row})
		}
		send(line{"type": "step_end", "affected_row_count": done.RowsAffected, "last_insert_rowid": done.LastInsertID})
	}
}

// decode reads a body, or answers that it cannot. The protocol has unknown fields ignored.
func decode(w http.ResponseWriter, r *http.Request, into any) bool {
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit.RequestBytes))
	if err == nil {
		err = apijson.Decode(body, into)
	}
	_, isLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case isLarge:
		refuse(w, http.StatusRequestEntityTooLarge, violation("a request may have %d bytes", limit.RequestBytes))
	case errors.Is(err, tidewatch.ErrTooLarge):
		refuse(w, http.StatusRequestEntityTooLarge, err)
	case errors.Is(err, tidewatch.ErrOverloaded):
		refuse(w, http.StatusServiceUnavailable, err)
	case err != nil:
		refuse(w, http.StatusBadRequest, violation("reading the request's JSON: %v", err))
	}
	return err == nil
}

func reply(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	apijson.Write(w, body) // fails only if the client has gone
}

// refuse answers a whole call with an error. The protocol calls its text "message", and libSQL's Go client looks for "error".
func refuse(w http.ResponseWriter, status int, err error) {
	f := failureOf(err)
	reply(w, status, struct {
		Message string `json:"message"`
		Code    string `json:"code,omitempty"`
		Error   string `json:"error"`
	}{f.Message, f.Code, f.Message})
}
