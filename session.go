package tidewatch

import (
	"context"
	"errors"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A StatementResult is what one statement returned and did.
type StatementResult struct {
	Columns []string `json:"columns"`
	// Types has each column's declared type, or "" for an expression.
	Types []string  `json:"-"`
	Rows  [][]Value `json:"rows"`
	// RowsAffected leaves out what triggers and foreign keys did, as SQLite does.
	RowsAffected int64 `json:"rows_affected"`
	// LastInsertID is the INTEGER PRIMARY KEY of the last row that it inserted, or nil.
	LastInsertID *int64 `json:"last_insert_id" jsonschema_extras:"nullable=true"`
}

func statementResultOf(r sandbox.Result) StatementResult {
	return StatementResult{r.Columns, r.Types, r.Rows, r.RowsAffected, r.LastInsertID}
}

// A Session takes SQL as a SQLite connection does: each statement is a transaction of
// its own, unless BEGIN or SAVEPOINT has opened one. It is what a driver is built on. It
// is for one goroutine at a time, and holds nothing between transactions.
//
// Its calls carry its [SessionToken], unless their contexts have another.
type Session struct {
	db       *DB
	token    *SessionToken
	tally    sandbox.Tally
	saved    Result
	commits  int
	readOnly bool

	tx *node.Tx // nil outside a transaction
	// savepoints names those that are open, if SAVEPOINT opened the transaction. Releasing the first then commits it.
	savepoints []string
	// tallyAtBegin is the tally from before the last transaction that was opened.
	tallyAtBegin sandbox.Tally
	// needsRebuilt is set if the last statement has failed because a table is being rebuilt.
	needsRebuilt bool
}

// Session opens a session. The caller must Close it.
func (db *DB) Session() *Session { return db.SessionWith(new(SessionToken)) }

// SessionWith opens a session that goes on from an earlier one's token, or shares a token with others.
func (db *DB) SessionWith(token *SessionToken) *Session { return &Session{db: db, token: token} }

// Token is the session's token, which each call brings up to date.
func (s *Session) Token() *SessionToken { return s.token }

// withToken gives a call the session's token, unless its context has one.
func (s *Session) withToken(ctx context.Context) context.Context {
	if SessionOf(ctx) != nil {
		return ctx
	}
	return WithSession(ctx, s.token)
}

// ForbidWrites makes the session refuse, from its next transaction on, whatever would change the database.
//
// A client that is trusted only to read can then be given the session. It is off because most sessions write. Call
// it for such a client. The gain was not measured. See journal/small-switches.md.
func (s *Session) ForbidWrites() { s.readOnly = true }

// InTransaction reports whether a transaction is open. One that has been aborted, or
// has timed out, refuses every statement until it is ended.
func (s *Session) InTransaction() bool { return s.tx != nil }

// Saved is the outcome of the last transaction that the session committed.
func (s *Session) Saved() Result { return s.saved }

// Commits counts the transactions that the session has committed. It tells whether Saved is of a statement that has just run.
func (s *Session) Commits() int { return s.commits }

// LastInsertID is what last_insert_rowid() would say. It fails if the last insert failed,
// or was into a table whose key is not generated.
func (s *Session) LastInsertID() (int64, error) {
	id, err := s.tally.RowID()
	if err != nil { // This follows most statements of a driver, so it does not search for the code.
		return 0, &Error{ErrSyntax, err.Error(), err}
	}
	return id, nil
}

// Close rolls back any open transaction.
func (s *Session) Close() {
	if s.tx != nil {
		s.tx.Rollback()
		s.tx = nil
	}
}

// Run runs one statement of any kind. BEGIN may also end in READONLY.
func (s *Session) Run(ctx context.Context, sql string, args ...any) (StatementResult, error) {
	statement, err := bind(sql, args)
	if err != nil {
		return StatementResult{}, err
	}
	statement.Tally = s.tally
	result, err := s.run(s.withToken(ctx), statement)
	if s.needsRebuilt = errors.Is(err, sandbox.ErrRebuilding); err != nil {
		return StatementResult{}, s.db.wrap(err)
	}
	return statementResultOf(result), nil
}

func (s *Session) run(ctx context.Context, st sandbox.Statement) (sandbox.Result, error) {
	kind := sandbox.KindOf(st.SQL)
	switch {
	case ctx.Err() != nil && kind != sandbox.Rollback:
		// Above all a COMMIT must not go ahead, since earlier statements may have failed for the same reason.
		return sandbox.Result{}, ctx.Err()
	case kind == sandbox.Begin || kind == sandbox.Commit || kind == sandbox.Rollback:
		return sandbox.Result{}, s.control(ctx, kind, st.SQL)
	case s.tx != nil:
		defer s.tally.KeepKeysOff(s.tallyAtBegin)
		return s.runInside(ctx, kind, st)
	case kind == sandbox.Savepoint:
		return s.beginBySavepoint(ctx, node.Deferred, st)
	case kind == sandbox.Pragma: // which may change the tally
		if err := s.begin(ctx, node.Deferred); err != nil {
			return sandbox.Result{}, err
		}
		defer s.Close()
		return s.runInside(ctx, kind, st)
	case kind == sandbox.Read:
		rows, err := s.db.node.Load().Query(ctx, node.Query{Statement: st, IsUnmarked: true})
		return sandbox.Result{Columns: rows.Columns, Types: rows.Types, Rows: rows.Rows}, err
	case s.readOnly:
		return sandbox.Result{}, errorf(ErrForbidden, "this session may only read")
	}
	saved, err := s.db.node.Load().Execute(ctx, []sandbox.Statement{st}, nil, "")
	if err != nil {
		s.tally.Changes = 0
		return sandbox.Result{}, err
	}
	s.saved, s.tally = resultOf(saved), saved.Results[0].Tally
	s.commits++
	return saved.Results[0], nil
}

// runInside runs a statement in the open transaction.
func (s *Session) runInside(ctx context.Context, kind sandbox.Kind, st sandbox.Statement) (sandbox.Result, error) {
	name, named := "", -1
	if len(s.savepoints) > 0 && (kind == sandbox.Savepoint || kind == sandbox.Release || kind == sandbox.RollbackTo) {
		name = sandbox.SavepointName(st.SQL)
		for i, open := range s.savepoints {
			if open == name {
				named = i
			}
		}
	}
	commits := kind == sandbox.Release && named == 0
	if commits {
		// If this fails, the savepoints must still be there to roll back to.
		if err := s.mendable(); err != nil {
			return sandbox.Result{}, err
		}
	}
	result, _, err := s.tx.Run(ctx, st)
	s.tally = result.Tally
	switch {
	case err != nil || len(s.savepoints) == 0:
	case commits:
		err = s.commit(ctx)
	case kind == sandbox.Savepoint:
		s.savepoints = append(s.savepoints, name)
	case kind == sandbox.Release && named > 0:
		s.savepoints = s.savepoints[:named]
	case kind == sandbox.RollbackTo && named >= 0:
		s.savepoints = s.savepoints[:named+1]
	}
	return result, err
}

// control carries out BEGIN, COMMIT or ROLLBACK.
func (s *Session) control(ctx context.Context, kind sandbox.Kind, sql string) error {
	mode, err := modeOf(kind, sql)
	switch {
	case err != nil:
		return err
	case kind == sandbox.Begin && s.tx != nil:
		return errorf(ErrSyntax, "cannot start a transaction within a transaction")
	case kind == sandbox.Begin:
		return s.begin(ctx, mode)
	case kind == sandbox.Commit && s.tx == nil:
		return errorf(ErrSyntax, "cannot commit - no transaction is active")
	case kind == sandbox.Commit:
		return s.commit(ctx)
	case s.tx == nil:
		return errorf(ErrSyntax, "cannot rollback - no transaction is active")
	}
	s.Close()
	return nil
}

var txModes = map[string]node.TxMode{
	"": node.Deferred, "DEFERRED": node.Deferred, "IMMEDIATE": node.Immediate, "EXCLUSIVE": node.Immediate, "READONLY": node.ReadOnly,
}

// modeOf reads the words that follow BEGIN, COMMIT or ROLLBACK.
func modeOf(kind sandbox.Kind, sql string) (node.TxMode, error) {
	words := slices.DeleteFunc(sandbox.Words(sql)[1:], func(word string) bool { return word == "TRANSACTION" })
	mode, known := txModes[strings.Join(words, " ")]
	if !known || kind != sandbox.Begin && len(words) > 0 {
		return 0, errorf(ErrSyntax, "near %.40q: syntax error", words[0])
	}
	return mode, nil
}

func (s *Session) begin(ctx context.Context, mode node.TxMode) (err error) {
	if s.readOnly {
		mode = node.ReadOnly
	}
	s.tx, err = s.db.node.Load().BeginMode(ctx, context.WithoutCancel(ctx), mode)
	s.savepoints, s.tallyAtBegin = nil, s.tally
	return err
}

func (s *Session) beginBySavepoint(ctx context.Context, mode node.TxMode, st sandbox.Statement) (sandbox.Result, error) {
	if err := s.begin(ctx, mode); err != nil {
		return sandbox.Result{}, err
	}
	s.savepoints = []string{sandbox.SavepointName(st.SQL)}
	result, _, err := s.tx.Run(ctx, st)
	if err != nil {
		s.Close()
	}
	return result, err
}

// mendable is the error of a broken deferred foreign key. As in SQLite, the client may mend that, and commit again.
func (s *Session) mendable() error {
	if err := s.tx.CheckDeferred(); errors.Is(err, schema.ErrConstraint) && !errors.Is(err, sandbox.ErrAborted) {
		return err
	}
	return nil
}

// commit ends the transaction, unless the client can still mend it.
func (s *Session) commit(ctx context.Context) error {
	if err := s.mendable(); err != nil {
		return err
	}
	defer s.Close()
	saved, err := s.tx.CommitFor(SessionOf(ctx))
	if err == nil {
		s.saved = resultOf(saved)
		s.commits++
	}
	return err
}

// Restart empties the open transaction, and gives it the write lock. It is for a driver that is about to
// run the transaction's statements again, since its client has seen none of their results yet.
// If the last statement has failed because a table is being rebuilt, it first waits for that.
func (s *Session) Restart(ctx context.Context) (err error) {
	old, savepoints := s.tx, s.savepoints
	if old == nil {
		return errorf(ErrBadRequest, "there is no transaction to run again")
	}
	s.Close()
	s.tally = s.tallyAtBegin
	ctx = unchecked(ctx) // The transaction has checked the token.
	if s.needsRebuilt {
		err = node.AwaitRebuild(ctx, s.db.node.Load())
	}
	switch {
	case err != nil:
	case len(savepoints) == 0:
		err = s.begin(ctx, node.Immediate)
	default:
		_, err = s.beginBySavepoint(ctx, node.Immediate, sandbox.Statement{SQL: "SAVEPOINT " + sandbox.Quote(savepoints[0]), Tally: s.tally})
	}
	if err != nil {
		s.tx = old // It refuses the later statements, which would otherwise each be saved alone.
	}
	return s.db.wrap(err)
}

// Rerun runs the statements of a transaction whose COMMIT has just failed, as one that is sent whole, which nothing
// that arrives can overtake. It is for a driver whose client has seen none of their results yet. Once they are saved,
// it gives each new result to replace, during which LastInsertID answers as it would have after that statement.
func (s *Session) Rerun(ctx context.Context, statements []Statement, replace func(i int, result StatementResult)) error {
	if s.tx != nil || s.readOnly || len(statements) == 0 {
		return errorf(ErrBadRequest, "there is no transaction to run again")
	}
	bound := make([]sandbox.Statement, len(statements))
	for i, st := range statements {
		var err error
		if bound[i], err = bind(st.SQL, st.Args); err != nil {
			return err
		}
	}
	bound[0].Tally = s.tallyAtBegin
	saved, err := s.db.node.Load().Execute(s.withToken(ctx), bound, nil, "")
	if err != nil {
		return s.db.wrap(err)
	}
	s.saved = resultOf(saved)
	s.commits++
	for i, result := range saved.Results {
		s.tally = result.Tally
		replace(i, statementResultOf(result))
	}
	return nil
}

// Describe compiles a statement without running it.
func (s *Session) Describe(ctx context.Context, sql string) (Description, error) {
	if s.tx == nil {
		if err := s.begin(ctx, node.Deferred); err != nil {
			return Description{}, s.db.wrap(err)
		}
		defer s.Close()
	}
	d, err := s.tx.Describe(ctx, sql)
	return d, s.db.wrap(err)
}

// SplitSQL cuts a script into its statements.
func SplitSQL(script string) []string {
	statements, rest := sandbox.Split(script)
	if rest != "" {
		statements = append(statements, rest)
	}
	return statements
}

// SQLiteCode is the name of the result code that SQLite would give for an error, such
// as SQLITE_CONSTRAINT_UNIQUE.
func SQLiteCode(err error) string {
	if refusal, ok := errors.AsType[*sandbox.Refusal](err); ok {
		return refusal.Code()
	}
	if e, ok := errors.AsType[*Error](err); ok && sqliteCodes[e.Code] != "" {
		return sqliteCodes[e.Code]
	}
	return "SQLITE_ERROR"
}

var sqliteCodes = map[Code]string{
	ErrConstraint: "SQLITE_CONSTRAINT", ErrForbidden: "SQLITE_AUTH", ErrTooLarge: "SQLITE_TOOBIG", ErrDiskFull: "SQLITE_FULL",
	ErrOverloaded: "SQLITE_BUSY", ErrCatchingUp: "SQLITE_BUSY", ErrLostWrite: "SQLITE_ABORT", ErrTimeout: "SQLITE_INTERRUPT",
}
