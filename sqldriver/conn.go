package sqldriver

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A conn holds nothing but its transaction, so any number may be open.
type conn struct {
	db *tidewatch.DB
	tx *transaction // nil outside one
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

func (c *conn) Ping(ctx context.Context) error     { return c.db.Ready(ctx) }
func (c *conn) ResetSession(context.Context) error { return nil }
func (c *conn) IsValid() bool                      { return true }

// CheckNamedValue leaves arguments for the replica to convert or refuse.
func (c *conn) CheckNamedValue(*driver.NamedValue) error { return nil }

func (c *conn) Close() error {
	if c.tx != nil {
		return c.tx.Rollback()
	}
	return nil
}

// whenReady repeats a call that the replica was not ready for. Such a call has
// saved nothing.
func whenReady[T any](ctx context.Context, db *tidewatch.DB, call func() (T, error)) (T, error) {
	for {
		out, err := call()
		if !errors.Is(err, tidewatch.ErrCatchingUp) {
			return out, err
		}
		if err := db.Ready(ctx); err != nil {
			return out, err
		}
	}
}

func (c *conn) ExecContext(ctx context.Context, text string, named []driver.NamedValue) (driver.Result, error) {
	args := arguments(named)
	if c.tx != nil {
		if err := c.tx.permits(text); err != nil {
			return nil, err
		}
		n, err := c.tx.tx.Exec(ctx, text, args...)
		return driver.RowsAffected(n), err
	}
	result, err := whenReady(ctx, c.db, func() (tidewatch.Result, error) { return c.db.Exec(ctx, text, args...) })
	return driver.RowsAffected(result.RowsAffected), report(ctx, result, err)
}

func (c *conn) QueryContext(ctx context.Context, text string, named []driver.NamedValue) (driver.Rows, error) {
	answer, err := c.query(ctx, text, arguments(named))
	if err != nil {
		return nil, err
	}
	return &rows{answer.Columns, answer.Rows}, nil
}

func (c *conn) query(ctx context.Context, text string, args []any) (tidewatch.Rows, error) {
	switch {
	case c.tx != nil:
		if err := c.tx.permits(text); err != nil {
			return tidewatch.Rows{}, err
		}
		return c.tx.tx.Query(ctx, text, args...)
	case sandbox.IsWrite(text):
		return c.writeReturning(ctx, text, args)
	}
	return whenReady(ctx, c.db, func() (tidewatch.Rows, error) { return c.db.Query(ctx, text, args...) })
}

// writeReturning runs a write with a RETURNING clause in a transaction of its own.
func (c *conn) writeReturning(ctx context.Context, text string, args []any) (tidewatch.Rows, error) {
	tx, err := c.BeginTx(ctx, driver.TxOptions{})
	if err != nil {
		return tidewatch.Rows{}, err
	}
	answer, err := c.query(ctx, text, args)
	if err != nil {
		tx.Rollback()
		return answer, err
	}
	return answer, tx.Commit()
}

func arguments(named []driver.NamedValue) []any {
	args := make([]any, len(named))
	for i, arg := range named {
		if args[i] = arg.Value; arg.Name != "" {
			args[i] = sql.Named(arg.Name, arg.Value)
		}
	}
	return args
}

type resultKey struct{}

// WithResult returns a context that makes a write, or the Commit of a
// transaction begun with it, store what it did in r. That is how to learn the
// operation's id.
func WithResult(ctx context.Context, r *tidewatch.Result) context.Context {
	return context.WithValue(ctx, resultKey{}, r)
}

func report(ctx context.Context, result tidewatch.Result, err error) error {
	if r, ok := ctx.Value(resultKey{}).(*tidewatch.Result); ok && err == nil {
		*r = result
	}
	return err
}

type transaction struct {
	conn     *conn
	ctx      context.Context
	tx       *tidewatch.Tx
	readOnly bool
}

func (c *conn) Begin() (driver.Tx, error) { return c.BeginTx(context.Background(), driver.TxOptions{}) }

func (c *conn) BeginTx(ctx context.Context, o driver.TxOptions) (driver.Tx, error) {
	if level := sql.IsolationLevel(o.Isolation); level > sql.LevelRepeatableRead {
		return nil, badRequest("isolation level %v cannot be had, as concurrent transactions merge: use the default", level)
	}
	tx, err := whenReady(ctx, c.db, func() (*tidewatch.Tx, error) { return c.db.Begin(ctx) })
	if err != nil {
		return nil, err
	}
	c.tx = &transaction{c, ctx, tx, o.ReadOnly}
	return c.tx, nil
}

func (t *transaction) permits(text string) error {
	if t.readOnly && sandbox.IsWrite(text) {
		return badRequest("the transaction is read-only")
	}
	return nil
}

func (t *transaction) Commit() error {
	defer t.Rollback()
	result, err := t.tx.Commit()
	return report(t.ctx, result, err)
}

func (t *transaction) Rollback() error {
	t.conn.tx = nil
	t.tx.Rollback()
	return nil
}

// A statement is only its text: the replica keeps compiled statements itself.
type statement struct {
	conn *conn
	text string
}

func (c *conn) Prepare(text string) (driver.Stmt, error) { return statement{c, text}, nil }

func (s statement) Close() error  { return nil }
func (s statement) NumInput() int { return -1 }

func (s statement) ExecContext(ctx context.Context, args []driver.NamedValue) (driver.Result, error) {
	return s.conn.ExecContext(ctx, s.text, args)
}

func (s statement) QueryContext(ctx context.Context, args []driver.NamedValue) (driver.Rows, error) {
	return s.conn.QueryContext(ctx, s.text, args)
}

// database/sql calls only the forms with a context.
func (s statement) Exec([]driver.Value) (driver.Result, error) { return nil, errors.ErrUnsupported }
func (s statement) Query([]driver.Value) (driver.Rows, error)  { return nil, errors.ErrUnsupported }
