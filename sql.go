package tidewatch

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"iter"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

type (
	// A Value is one SQL value. Read it with Int, Real, Text or Any.
	Value = op.Value
	// Rows is a query's answer, from one snapshot: its Columns, its Rows of
	// Values, the snapshot's Position, and whether the replica had Synced.
	Rows = node.Rows
	// An Update is a live query's whole Answer, and the rows Added and Removed
	// since the last. With Reset, as on the first, there is only the Answer.
	Update = node.Update
	// A Change says that an operation became visible, or that its status flipped.
	Change = node.Change
)

// A Result is what a write did.
type Result struct {
	// Op is nil if no row was written.
	Op           *ID   `json:"op"`
	RowsAffected int64 `json:"rows_affected"`
	// Results has one entry for each statement given to Exec or Write.
	Results []StatementResult `json:"results,omitempty"`
	// Warning says so if a revocation kept less than was asked. A retry does not repeat it.
	Warning string `json:"warning,omitempty"`
}

func resultOf(r replica.Result) Result {
	result := Result{Op: r.Op, RowsAffected: r.RowsAffected, Warning: r.Warning}
	for _, each := range r.Results {
		result.Results = append(result.Results, statementResultOf(each))
	}
	return result
}

// A Statement is SQL and its arguments. An argument is whatever database/sql
// takes, sql.Named included, or a Value, an ID or a Key. A time.Time becomes
// RFC 3339 text, in UTC and with nine decimals, which sorts in order of time.
type Statement struct {
	SQL  string
	Args []any
}

// A Transaction is statements that take effect together, as one operation.
type Transaction struct {
	Statements []Statement
	// After makes it wait, for up to 10 seconds, until these are visible here.
	After []ID
	// RequestID makes a retry safe: it gets the first answer, and writes nothing.
	RequestID string
	// Stale writes even while the replica is catching up, once that cannot fork its chain.
	Stale bool
}

// A Query is a SELECT, and the version to run it on.
type Query struct {
	SQL  string
	Args []any
	// After makes it wait, for up to 10 seconds, until these are visible here.
	After []ID
	// Stale reads what is here even while the replica is catching up.
	Stale bool
	// At and From ask for a past view: the operations up to At, judged by the
	// revocations up to From. Each defaults to all that is visible.
	At, From []ID
}

// Exec runs one INSERT, UPDATE or DELETE. When it returns, the write is on disk
// and every read here sees it.
func (db *DB) Exec(ctx context.Context, sql string, args ...any) (Result, error) {
	return db.Write(ctx, Transaction{Statements: []Statement{{sql, args}}})
}

// Write is Exec for a whole transaction.
func (db *DB) Write(ctx context.Context, t Transaction) (Result, error) {
	statements := make([]sandbox.Statement, len(t.Statements))
	for i, s := range t.Statements {
		var err error
		if statements[i], err = bind(s.SQL, s.Args); err != nil {
			return Result{}, err
		}
	}
	n := db.node.Load()
	execute := n.Execute
	if t.Stale {
		execute = n.ExecuteStale
	}
	result, err := execute(ctx, statements, t.After, t.RequestID)
	return resultOf(result), db.wrap(err)
}

// Query runs a SELECT.
func (db *DB) Query(ctx context.Context, sql string, args ...any) (Rows, error) {
	return db.Read(ctx, Query{SQL: sql, Args: args})
}

// Read is Query with options.
func (db *DB) Read(ctx context.Context, q Query) (Rows, error) {
	query, err := q.bound()
	if err != nil {
		return Rows{}, err
	}
	rows, err := db.node.Load().Query(ctx, query)
	return rows, db.wrap(err)
}

func (q Query) bound() (node.Query, error) {
	statement, err := bind(q.SQL, q.Args)
	return node.Query{Statement: statement, After: q.After, Stale: q.Stale, At: q.At, From: q.From}, err
}

// Subscribe yields a query's answer at once, and again whenever it changes,
// until the loop stops or an error ends it. A slow reader skips answers, and
// holds nothing up.
func (db *DB) Subscribe(ctx context.Context, q Query) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		query, err := q.bound()
		if err != nil {
			yield(Update{}, err)
			return
		}
		follow(ctx, db, db.node.Load().Subscribe(query).Next, yield)
	}
}

// Now is the position for [DB.Changes] that skips the history.
const Now = -1

// Changes yields, in batches, every operation after a position as it becomes
// visible, and any operation whose status flips, until the loop stops or an
// error ends it. The first batch comes at once, and may be empty. A batch is
// valid until the next.
func (db *DB) Changes(ctx context.Context, after int64) iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		follow(ctx, db, db.node.Load().Changes(after).Next, yield)
	}
}

func follow[T any](ctx context.Context, db *DB, next func(context.Context) (T, error), yield func(T, error) bool) {
	for {
		item, err := next(ctx)
		if !yield(item, db.wrap(err)) || err != nil {
			return
		}
	}
}

// A Tx is an interactive transaction. It works on a private copy of the tables.
//
// As in SQLite, its first write makes this replica's other writes wait until it ends,
// and fails with [ErrOverloaded] if one of them has changed what it read. If it then
// leaves them waiting for 5 seconds without a call, it is rolled back. It never holds up
// reads or syncing: what other devices write meanwhile merges with it as concurrent writes do.
type Tx struct {
	db    *DB
	tx    *node.Tx
	tally sandbox.Tally
}

// Begin starts a transaction. It is rolled back if ctx ends first.
func (db *DB) Begin(ctx context.Context) (*Tx, error) {
	tx, err := db.node.Load().Begin(ctx)
	if err != nil {
		return nil, db.wrap(err)
	}
	return &Tx{db: db, tx: tx}, nil
}

// Exec runs one statement, and says how many rows it affected.
func (t *Tx) Exec(ctx context.Context, sql string, args ...any) (int64, error) {
	result, _, err := t.run(ctx, sql, args)
	return result.RowsAffected, err
}

// Query runs a SELECT that sees the transaction's own writes, or a write with RETURNING.
func (t *Tx) Query(ctx context.Context, sql string, args ...any) (Rows, error) {
	_, rows, err := t.run(ctx, sql, args)
	return rows, err
}

func (t *Tx) run(ctx context.Context, sql string, args []any) (sandbox.Result, Rows, error) {
	statement, err := bind(sql, args)
	if err != nil {
		return sandbox.Result{}, Rows{}, err
	}
	statement.Tally = t.tally
	result, rows, err := t.tx.Run(ctx, statement)
	t.tally = result.Tally
	return result, rows, t.db.wrap(err)
}

// Commit checks the writes against the policies, and saves them as one operation.
func (t *Tx) Commit() (Result, error) {
	result, err := t.tx.Commit()
	return resultOf(result), t.db.wrap(err)
}

// Rollback discards the transaction. It does nothing after Commit.
func (t *Tx) Rollback() { t.tx.Rollback() }

func bind(text string, args []any) (sandbox.Statement, error) {
	s := sandbox.Statement{SQL: text, Params: make([]Value, 0, len(args))}
	for i, arg := range args {
		named, isNamed := arg.(sql.NamedArg)
		if isNamed {
			arg = named.Value
		}
		v, err := valueOf(arg)
		switch {
		case err != nil:
			return s, errorf(ErrBadRequest, "argument %d: %v", i+1, err)
		case !isNamed:
			s.Params = append(s.Params, v)
		case s.Named == nil:
			s.Named = map[string]Value{named.Name: v}
		default:
			s.Named[named.Name] = v
		}
	}
	return s, nil
}

// sortableTime keeps the trailing zeros that time.RFC3339Nano drops.
const sortableTime = "2006-01-02T15:04:05.000000000Z"

func valueOf(arg any) (Value, error) {
	switch arg := arg.(type) {
	case Value:
		return arg, nil
	case ID:
		return op.Text(arg.String()), nil
	case Key:
		return op.Text(arg.String()), nil
	}
	plain, err := driver.DefaultParameterConverter.ConvertValue(arg)
	switch plain := plain.(type) {
	case int64:
		return op.Int(plain), nil
	case float64:
		return op.Real(plain), nil
	case string:
		return op.Text(plain), nil
	case []byte:
		if plain == nil {
			return Value{}, nil
		}
		return op.Blob(plain), nil
	case time.Time:
		return op.Text(plain.UTC().Format(sortableTime)), nil
	case bool:
		if plain {
			return op.Int(1), nil
		}
		return op.Int(0), nil
	}
	return Value{}, err
}
