package sqldriver

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A conn holds nothing but its transaction, so any number may be open.
type conn struct {
	db      *tidewatch.DB
	session *tidewatch.Session
	// failed says that the last call failed, and so its caller knows that something is amiss.
	failed bool
	// abandoned is shared by the pool. It says that a transaction was rolled back without anyone being told.
	abandoned *atomic.Bool
	// held has statements of the open transaction that have not run yet: see gorm.go.
	held []string
}

var _ interface {
	driver.ConnBeginTx
	driver.ExecerContext
	driver.QueryerContext
	driver.NamedValueChecker
	driver.Pinger
	driver.SessionResetter
	driver.Validator
} = (*conn)(nil)

func (c *conn) Ping(ctx context.Context) error     { return c.ready(ctx) }
func (c *conn) ResetSession(context.Context) error { return nil }

// IsValid is called when the connection goes back to the pool. A transaction must not go
// with it, or the next caller's writes would join one that nobody commits.
func (c *conn) IsValid() bool {
	if c.session.InTransaction() && !c.failed {
		c.abandoned.Store(true)
	}
	c.session.Close()
	return true
}

// CheckNamedValue leaves arguments for the replica to convert or refuse.
func (c *conn) CheckNamedValue(*driver.NamedValue) error { return nil }

func (c *conn) Close() error {
	c.session.Close()
	return nil
}

// run runs a script, as SQLite's drivers do, and gives the last statement's result. Only
// a single statement may have arguments. The script may leave a transaction open only if the connection isKept.
func (c *conn) run(ctx context.Context, text string, named []driver.NamedValue, isKept func() bool) (result tidewatch.StatementResult, err error) {
	wasOpen := c.session.InTransaction()
	if !wasOpen && c.abandoned.Swap(false) {
		return result, errAbandoned
	}
	defer func() { c.failed = err != nil }()
	statements := []string{text}
	if len(named) == 0 && strings.Contains(text, ";") {
		statements = tidewatch.SplitSQL(text)
	}
	defer c.reportSaved(ctx, c.session.Commits())
	if result, err = c.runAll(ctx, statements, arguments(named)); err != nil {
		return result, withExtendedCode(err)
	}
	if !wasOpen && c.session.InTransaction() && !isKept() {
		c.session.Close()
		return result, errLeftOpen
	}
	return result, nil
}

// runAll runs statements until one fails. A transaction that they have opened begins again after a rebuild that it needs, since the caller has seen nothing of it.
func (c *conn) runAll(ctx context.Context, statements []string, args []any) (result tidewatch.StatementResult, err error) {
	opener := -1 // the statement that has opened the present transaction, if that is one of these
	for i := 0; i < len(statements) && err == nil; i++ {
		wasOpen := c.session.InTransaction()
		result, err = c.runOrHold(ctx, statements[i], args)
		switch {
		case !c.session.InTransaction():
			opener = -1
		case !wasOpen:
			opener = i
		case opener >= 0 && errors.Is(err, sandbox.ErrRebuilding):
			i, err = opener, c.session.Restart(ctx)
		}
	}
	return result, err
}

// reportSaved fills in the result of WithResult, even if a later statement of the call has failed.
// The connection is pooled, so what it saved before the call may be another caller's.
func (c *conn) reportSaved(ctx context.Context, commitsBefore int) {
	if r, ok := ctx.Value(resultKey{}).(*tidewatch.Result); ok && c.session.Commits() > commitsBefore {
		*r = c.session.Saved()
	}
}

// ready waits for the replica. If the context ends first, the error says what the replica was waiting for.
func (c *conn) ready(ctx context.Context) error {
	err := c.db.Ready(ctx)
	if err == nil || ctx.Err() == nil {
		return err
	}
	if status, _ := c.db.Status(); status.Reason != "" {
		return fmt.Errorf("%w: %s", err, status.Reason)
	}
	return err
}

// These bound the rest between two tries of a statement. A replica that is ready may still be waiting for one group.
const (
	shortestRest = 5 * time.Millisecond
	longestRest  = 500 * time.Millisecond
)

// runWhenReady repeats a statement that the replica was not ready for. Such a statement
// has saved nothing.
func (c *conn) runWhenReady(ctx context.Context, text string, args []any) (tidewatch.StatementResult, error) {
	if c.session.InTransaction() {
		return c.session.Run(ctx, text, args...)
	}
	return whileCatchingUp(ctx, c.awaitBriefly, func() (tidewatch.StatementResult, error) { return c.session.Run(ctx, text, args...) })
}

// awaitBriefly waits only a little for the replica, since one that is not ready may come to answer for some groups.
func (c *conn) awaitBriefly(ctx context.Context) error {
	brief, cancel := context.WithTimeout(ctx, longestRest)
	defer cancel()
	if err := c.ready(brief); brief.Err() == nil || ctx.Err() != nil {
		return err
	}
	return nil
}

// whileCatchingUp tries again after each refusal, once it has rested and has waited for the replica.
func whileCatchingUp[T any](ctx context.Context, ready func(context.Context) error, try func() (T, error)) (T, error) {
	for rest := shortestRest; ; rest = min(2*rest, longestRest) {
		result, refusal := try()
		if !errors.Is(refusal, tidewatch.ErrCatchingUp) {
			return result, refusal
		}
		select {
		case <-time.After(rest):
		case <-ctx.Done():
			return result, fmt.Errorf("%w: %w", ctx.Err(), &tidewatch.Error{Code: tidewatch.ErrTimeout, Message: refusal.Error()})
		}
		if err := ready(ctx); err != nil {
			return result, err
		}
	}
}

func (c *conn) ExecContext(ctx context.Context, text string, named []driver.NamedValue) (driver.Result, error) {
	return statement{c, text, callerKeepsConn}.ExecContext(ctx, named)
}

func (s statement) ExecContext(ctx context.Context, named []driver.NamedValue) (driver.Result, error) {
	result, err := s.conn.run(ctx, s.text, named, s.isKept)
	if err != nil {
		return nil, err
	}
	id, noID := s.conn.session.LastInsertID()
	return counts{id, result.RowsAffected, noID}, nil
}

type counts struct {
	lastInsertID, rowsAffected int64
	noID                       error // why there is no lastInsertID, or nil
}

func (c counts) LastInsertId() (int64, error) { return c.lastInsertID, c.noID }
func (c counts) RowsAffected() (int64, error) { return c.rowsAffected, nil }

func (c *conn) QueryContext(ctx context.Context, text string, named []driver.NamedValue) (driver.Rows, error) {
	return statement{c, text, callerKeepsConn}.QueryContext(ctx, named)
}

func (s statement) QueryContext(ctx context.Context, named []driver.NamedValue) (driver.Rows, error) {
	result, err := s.conn.run(ctx, s.text, named, s.isKept)
	if err != nil {
		return nil, err
	}
	return &rows{columns: result.Columns, types: result.Types, left: result.Rows}, nil
}

func arguments(named []driver.NamedValue) []any {
	args := make([]any, len(named))
	for i, arg := range named {
		args[i] = arg.Value
		if arg.Name != "" {
			args[i] = sql.Named(arg.Name, arg.Value)
		}
	}
	return args
}

type resultKey struct{}

// WithResult returns a context that makes a write, or the Commit of a
// transaction begun with it, store what it did in r. That is how to learn the
// operation's id, and whether a write was saved though its call or its answer has failed. Of a script, r gets the last write that was saved.
func WithResult(ctx context.Context, r *tidewatch.Result) context.Context {
	return context.WithValue(ctx, resultKey{}, r)
}

type transaction struct {
	conn *conn
	ctx  context.Context
}

func (c *conn) Begin() (driver.Tx, error) { return c.BeginTx(context.Background(), driver.TxOptions{}) }

func (c *conn) BeginTx(ctx context.Context, o driver.TxOptions) (driver.Tx, error) {
	if level := sql.IsolationLevel(o.Isolation); level > sql.LevelRepeatableRead {
		return nil, badRequest("isolation level %v cannot be had, as the transactions of different devices merge: use the default", level)
	}
	begin := "BEGIN"
	if o.ReadOnly {
		begin = "BEGIN READONLY"
	}
	if _, err := c.run(ctx, begin, nil, func() bool { return true }); err != nil {
		return nil, err
	}
	return transaction{c, ctx}, nil
}

func (t transaction) Commit() error {
	defer t.Rollback()
	_, err := t.conn.run(t.ctx, "COMMIT", nil, callerKeepsConn)
	return err
}

func (t transaction) Rollback() error { return t.conn.Close() }

// A statement is only its text: the replica keeps compiled statements itself.
type statement struct {
	conn *conn
	text string
	// isKept reports whether the connection stays with the caller after each run.
	isKept func() bool
}

func (c *conn) Prepare(text string) (driver.Stmt, error) {
	isKept := callerKeepsConn()
	return statement{c, text, func() bool { return isKept }}, nil
}

func (s statement) Close() error  { return nil }
func (s statement) NumInput() int { return -1 }

// database/sql calls only the forms with a context.
func (s statement) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }
func (s statement) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }
