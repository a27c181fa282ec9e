package hrana

import (
	"context"
	"database/sql"
	"slices"
	"strconv"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
)

// A stream is a session, and the SQL texts that its client has stored. It belongs
// to one request at a time.
type stream struct {
	session  *tidewatch.Session
	readOnly bool
	closed   bool

	stored      map[int32]string
	storedBytes int
	storedShare budget.Share

	call *call // the present one, or nil

	// The Server sets these while the stream is between requests.
	parkedAt time.Time
	expiry   *time.Timer
}

func newStream(db *tidewatch.DB, memory *budget.Budget, readOnly bool) *stream {
	st := &stream{session: db.Session(), readOnly: readOnly, stored: map[int32]string{}, storedShare: memory.Share()}
	if readOnly {
		st.session.ForbidWrites()
	}
	return st
}

func (st *stream) close() {
	st.session.Close()
	st.storedShare.Release()
	st.closed, st.stored = true, nil
}

// A text is SQL, or the number under which it was stored.
type text struct {
	SQL   *string `json:"sql"`
	SQLID *int32  `json:"sql_id"`
}

// A request has the fields that its Type calls for.
type request struct {
	Type string `json:"type"`
	text
	Statement statement `json:"stmt"`
	Batch     batch     `json:"batch"`
}

type response struct {
	Type         string `json:"type"`
	Result       any    `json:"result,omitempty"`
	IsAutocommit *bool  `json:"is_autocommit,omitempty"`
}

func (st *stream) handle(ctx context.Context, r request) (out response, err error) {
	if st.closed {
		return out, &failure{"the stream is closed", "STREAM_CLOSED"}
	}
	out.Type = r.Type
	switch r.Type {
	case "execute":
		out.Result, err = st.execute(ctx, r.Statement)
	case "batch":
		out.Result, err = st.runBatch(ctx, r.Batch)
	case "sequence":
		err = st.runScript(ctx, r.text)
	case "describe":
		out.Result, err = st.describe(ctx, r.text)
	case "store_sql":
		err = st.store(r.text)
	case "close_sql":
		st.forget(r.SQLID)
	case "get_autocommit":
		out.IsAutocommit = new(!st.session.InTransaction())
	case "close":
		st.close()
	default:
		err = violation("there is no request of the type %.40q", r.Type)
	}
	return out, err
}

func (st *stream) store(t text) error {
	if t.SQL == nil || t.SQLID == nil {
		return violation("store_sql needs sql and sql_id")
	}
	if _, taken := st.stored[*t.SQLID]; taken {
		return violation("the SQL text %d is stored already", *t.SQLID)
	}
	bytes := st.storedBytes + len(*t.SQL)
	if len(st.stored) >= limit.HranaTexts || bytes > limit.RequestBytes {
		return &failure{"this stream has stored too many SQL texts; close some", "SQL_STORE_TOO_MANY"}
	}
	if !st.storedShare.Hold(bytes) {
		st.call.setback = errMemory // A later statement may be this text.
		return errMemory
	}
	st.stored[*t.SQLID] = *t.SQL
	st.storedBytes = bytes
	return nil
}

func (st *stream) forget(id *int32) {
	if id != nil {
		st.storedBytes -= len(st.stored[*id])
		st.storedShare.Hold(st.storedBytes)
		delete(st.stored, *id)
	}
}

func (st *stream) lookUp(t text) (string, error) {
	switch {
	case (t.SQL == nil) == (t.SQLID == nil):
		return "", violation("give either sql or sql_id")
	case t.SQL != nil:
		return *t.SQL, nil
	}
	stored, ok := st.stored[*t.SQLID]
	if !ok {
		return "", violation("no SQL text %d is stored", *t.SQLID)
	}
	return stored, nil
}

type statement struct {
	text
	Args      []value `json:"args"`
	NamedArgs []struct {
		Name  string `json:"name"`
		Value value  `json:"value"`
	} `json:"named_args"`
	WantRows *bool `json:"want_rows"`
}

type column struct {
	Name string  `json:"name"`
	Type *string `json:"decltype"`
}

func columnsOf(names, types []string) []column {
	columns := make([]column, len(names))
	for i, name := range names {
		columns[i].Name = name
		if i < len(types) && types[i] != "" {
			columns[i].Type = &types[i]
		}
	}
	return columns
}

type statementResult struct {
	Columns      []column `json:"cols"`
	Rows         []row    `json:"rows"`
	RowsAffected int64    `json:"affected_row_count"`
	LastInsertID *string  `json:"last_insert_rowid"`
	RowsRead     int      `json:"rows_read"`
	RowsWritten  int64    `json:"rows_written"`
	DurationMs   float64  `json:"query_duration_ms"`
}

func (st *stream) execute(ctx context.Context, s statement) (*statementResult, error) {
	text, err := st.lookUp(s.text)
	if err != nil {
		return nil, err
	}
	args := make([]any, 0, len(s.Args)+len(s.NamedArgs))
	for i := range s.Args {
		args = append(args, (*op.Value)(&s.Args[i]))
	}
	for _, arg := range s.NamedArgs {
		args = append(args, sql.Named(arg.Name, op.Value(arg.Value)))
	}
	began := time.Now()
	a := &answer{result: new(statementResult), wantRows: s.WantRows == nil || *s.WantRows}
	if err := st.run(ctx, tidewatch.Statement{SQL: text, Args: args}, a); err != nil {
		return nil, err
	}
	a.result.DurationMs = time.Since(began).Seconds() * 1000
	return a.result, nil
}

// resultOf is the result of the statement that the session has just run, with those of its rows that are wanted.
func (st *stream) resultOf(done tidewatch.StatementResult, rows [][]tidewatch.Value) statementResult {
	result := statementResult{
		Columns: columnsOf(done.Columns, done.Types), Rows: make([]row, len(rows)),
		RowsAffected: done.RowsAffected, RowsRead: len(done.Rows), RowsWritten: done.RowsAffected,
	}
	if id, err := st.session.LastInsertID(); err == nil && done.RowsAffected > 0 {
		result.LastInsertID = new(strconv.FormatInt(id, 10))
	}
	for i := range rows {
		result.Rows[i] = rows[i]
	}
	return result
}

// runScript runs statements until one fails.
func (st *stream) runScript(ctx context.Context, t text) error {
	script, err := st.lookUp(t)
	if err != nil {
		return err
	}
	for _, statement := range tidewatch.SplitSQL(script) {
		if err := st.run(ctx, tidewatch.Statement{SQL: statement}, new(answer)); err != nil {
			return err
		}
	}
	return nil
}

type parameter struct {
	Name *string `json:"name"`
}

type description struct {
	Params   []parameter `json:"params"`
	Columns  []column    `json:"cols"`
	Explain  bool        `json:"is_explain"`
	ReadOnly bool        `json:"is_readonly"`
}

func (st *stream) describe(ctx context.Context, t text) (description, error) {
	text, err := st.lookUp(t)
	if err != nil {
		return description{}, err
	}
	if err := st.call.refusal(); err != nil {
		return description{}, err
	}
	d, err := st.session.Describe(ctx, text)
	if tooMuch := st.call.charge(budget.SizeOf(slices.Concat(d.Params, d.Columns), nil), err); tooMuch != nil {
		return description{}, tooMuch
	}
	params := make([]parameter, len(d.Params))
	for i := range params {
		if d.Params[i] != "" {
			params[i].Name = &d.Params[i]
		}
	}
	return description{params, columnsOf(d.Columns, d.Types), d.Explain, d.ReadOnly}, err
}
