package api

import (
	"context"
	"database/sql"
	"net/http"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/budget"
)

// params is a statement's arguments: a list, or an object for named ones.
type params []any

func (p *params) UnmarshalJSONFrom(d *jsontext.Decoder) error {
	if d.PeekKind() == '{' {
		var named map[string]tidewatch.Value
		err := json.UnmarshalDecode(d, &named)
		for name, v := range named {
			*p = append(*p, sql.Named(name, v))
		}
		return err
	}
	values := make([]tidewatch.Value, 0, 8)
	err := json.UnmarshalDecode(d, &values)
	*p = slices.Grow(*p, len(values))
	for i := range values {
		*p = append(*p, &values[i])
	}
	return err
}

type statement struct {
	SQL    string `json:"sql" jsonschema:"required"`
	Params params `json:"params"`
}

type executeRequest struct {
	Statements []statement `json:"statements" jsonschema:"required"`
	// The call waits up to 10 seconds until these operations are visible here.
	After opList `json:"after"`
	// A retry with the same id gets the first answer, and writes nothing.
	RequestID string `json:"request_id"`
	// Write while catching up, once that cannot fork this device's chain.
	//
	// tidewatch.Transaction.Stale says what this gains, why it is off and when to turn it on. See journal/catching-up-and-repair.md.
	Stale bool `json:"stale"`
}

func (in executeRequest) retryID() string { return in.RequestID }

func (executeRequest) answer(r tidewatch.Result) any { return r }

func (s *server) execute(r *http.Request, in executeRequest) (any, error) {
	if len(in.Statements) == 0 {
		return nil, badRequest(`give "statements": [{"sql": "...", "params": [...]}]`)
	}
	after, err := s.findOps(in.After)
	if err != nil {
		return nil, err
	}
	t := tidewatch.Transaction{After: after, RequestID: in.RequestID, Stale: in.Stale, Statements: make([]tidewatch.Statement, len(in.Statements))}
	for i, st := range in.Statements {
		t.Statements[i] = tidewatch.Statement{SQL: st.SQL, Args: st.Params}
	}
	return s.db.Write(r.Context(), t)
}

type queryRequest struct {
	statement
	// The call waits up to 10 seconds until these operations are visible here.
	After opList `json:"after"`
	// Read at once, even while catching up.
	//
	// tidewatch.Query.Stale says what this gains, why it is off and when to turn it on. See journal/catching-up-and-repair.md.
	Stale bool `json:"stale"`
	// A past view, of these operations and their ancestors.
	At opList `json:"at"`
	// The past view is judged by the revocations among these operations and their ancestors.
	From opList `json:"from"`
}

// resolveQuery also checks the session, and returns the context in which to run the query.
func (s *server) resolveQuery(ctx context.Context, in queryRequest) (_ context.Context, q tidewatch.Query, err error) {
	if in.SQL == "" {
		return nil, q, badRequest(`give "sql": "SELECT ..."`)
	}
	if ctx, err = s.checkSession(ctx, in.Stale); err != nil {
		return nil, q, err
	}
	q = tidewatch.Query{SQL: in.SQL, Args: in.Params, Stale: in.Stale}
	if q.After, err = s.findOps(in.After); err != nil {
		return nil, q, err
	}
	if q.At, err = s.findOps(in.At); err != nil {
		return nil, q, err
	}
	q.From, err = s.findOps(in.From)
	return ctx, q, err
}

// query charges for its answer until that is sent, since a client may read it slowly, or never.
func (s *server) query(w http.ResponseWriter, r *http.Request) error {
	var in queryRequest
	if err := decode(w, r, &in); err != nil {
		return err
	}
	ctx, q, err := s.resolveQuery(r.Context(), in)
	if err != nil {
		return err
	}
	rows, err := s.db.Read(ctx, q)
	share := s.clienteleOf(r).answers.Share()
	defer share.Release()
	if !share.Hold(budget.SizeOf(rows.Columns, rows.Rows) + budget.EscapesIn(rows.Rows)) {
		return errorf(tidewatch.ErrOverloaded, "too many large answers are still being sent; try again, or ask for fewer rows")
	}
	return answer(w, rows, err)
}
