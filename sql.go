package tidewatch

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"fmt"
	"iter"
	"reflect"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/watch"
)

// A Value is one SQL value. The zero Value is NULL, and == compares two. Read one with
// its methods Int, Real and Text, or with Any, which gives nil, an int64, a float64, a
// string or a []byte.
type Value = op.Value

// A Change says that an operation has become visible, or that something has become of an earlier one.
type Change struct {
	// Position is that of the operation, or of the later one that cancels, revives or overwrites it.
	Position int64    `json:"position"`
	Op       ID       `json:"op"`
	Author   Key      `json:"author"`
	Status   OpStatus `json:"status"`
	// Overwritten says that Op is this device's, and that the concurrent
	// operation By has beaten some of what it wrote.
	Overwritten bool `json:"overwritten,omitempty"`
	By          ID   `json:"by,omitzero"`
	// Conflict says that a change of Op, which is this device's, has come to be listed in
	// tidewatch_conflicts, with this id and this Kind. See [DB.Settle].
	Conflict string `json:"conflict,omitempty"`
	Kind     string `json:"kind,omitempty" jsonschema:"enum=stranded,enum=barred,enum=hidden,enum=entered_again,enum=saved_back,enum=copied"`
	// Resume is what to give [DB.ChangesFrom] in order to go on after this change.
	Resume Bookmark `json:"resume"`
}

// A Bookmark is a position together with a digest of the log up to there. It can be kept as text. A position
// alone names other operations once a group has been dropped, the log has been cut, or the folder has been restored.
// The zero Bookmark is the start of any log.
type Bookmark = watch.Bookmark

// A Result is what a write did.
type Result struct {
	// Op is nil if no row was written.
	Op           *ID   `json:"op" jsonschema_extras:"nullable=true"`
	RowsAffected int64 `json:"rows_affected"`
	// Ops lists the operations of an Action, of which Op is the last. A revocation
	// across groups takes several, and so does a grant with a name.
	Ops []ID `json:"ops,omitempty"`
	// Disputed lists the operations of [Cut.Disputed], for a revocation by time.
	Disputed []ID `json:"disputed,omitempty"`
	// Results has one entry for each statement given to Exec or Write.
	Results []StatementResult `json:"results,omitempty"`
	// ResultsLost is set, in place of Results, for the retry of a write that was saved before the device was restored.
	ResultsLost bool `json:"results_lost,omitempty"`
	// Warning says so if a revocation kept less than was asked, or if a counter was saved back
	// with its row at the value that it had, which is no recount.
	Warning string `json:"warning,omitempty"`
}

func resultOf(r replica.Result) Result {
	result := Result{Op: r.Op, Ops: r.Ops, Disputed: r.Disputed, RowsAffected: r.RowsAffected, ResultsLost: r.IsResultsLost && r.Results == nil, Warning: r.Warning}
	result.Results = slices.Grow(result.Results, len(r.Results))
	for _, each := range r.Results {
		result.Results = append(result.Results, statementResultOf(each))
	}
	return result
}

// A Statement is SQL and its arguments. An argument is whatever database/sql
// takes, sql.Named included, or a Value, an ID or a Key. A time.Time becomes text in UTC, spelt as
// CURRENT_TIMESTAMP is and with any fraction of a second, so it sorts in order of time among SQLite's own times.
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
	//
	// A restarted device can then write sooner. It is off because the statements read rows that may be out of date.
	// Set it for a write that does not depend on recent rows. The gain was not measured. See
	// journal/catching-up-and-repair.md.
	Stale bool
}

// A Query is a SELECT, and the version to run it on.
type Query struct {
	SQL  string
	Args []any
	// After makes it wait, for up to 10 seconds, until these are visible here.
	After []ID
	// Stale reads what is here even while the replica is catching up.
	//
	// A restarted device can then answer at once. It is off because a restored one may lack even its own writes. Set
	// it where old rows, marked as such, are better than none. The gain was not measured. See
	// journal/catching-up-and-repair.md.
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
			return db.unlessAnswered(ctx, t.RequestID, err)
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

// Answered gives the first answer to a request id, if a write with that id has been saved.
// [DB.Write] and [DB.Do] ask this themselves. It is for a caller who has to read in order
// to make up its write, which may no longer work when the write is tried again.
func (db *DB) Answered(ctx context.Context, requestID string) (first Result, found bool, err error) {
	result, found, err := db.node.Load().Answered(ctx, requestID)
	return resultOf(result), found, db.wrap(err)
}

// unlessAnswered refuses a write, unless it is the retry of one that was saved.
func (db *DB) unlessAnswered(ctx context.Context, requestID string, refusal error) (Result, error) {
	first, found, err := db.Answered(ctx, requestID)
	if found || err != nil {
		return first, err
	}
	return Result{}, refusal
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

// Subscribe yields a query's answer at once, and again whenever its rows change or it ceases or begins to be synced,
// until the loop stops or an error ends it. A slow reader skips answers, and
// holds nothing up. It fails with [ErrOverloaded] if all live queries' answers
// together would take more than 256 MB.
func (db *DB) Subscribe(ctx context.Context, q Query) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		query, err := q.bound()
		if err != nil {
			yield(Update{}, err)
			return
		}
		subscription := db.node.Load().Subscribe(query)
		defer subscription.Close()
		follow(ctx, db, subscription.Next, yield)
	}
}

// Now is the position for [DB.Changes] that skips the history.
const Now = -1

// Changes yields, in batches, every operation after a position as it becomes
// visible, and any operation whose status changes or that is overwritten, until the loop stops or an
// error ends it. The first batch comes at once, and may be empty. A batch is
// valid until the next.
//
// A position beyond the log's end is [ErrNotFound]. After a restore, a repair or a dropped group,
// the stream may begin earlier than asked, as [DB.Bookmark] says. To resume, use [DB.ChangesFrom].
func (db *DB) Changes(ctx context.Context, after int64) iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		bookmark, err := db.Bookmark(ctx, after)
		if err != nil {
			yield(nil, err)
			return
		}
		db.ChangesFrom(ctx, bookmark)(yield)
	}
}

// Bookmark marks a position of the present log, or [Now]. If the position may have named another
// operation before a restore, a repair or a dropped group, it marks the last one that cannot have.
func (db *DB) Bookmark(ctx context.Context, position int64) (Bookmark, error) {
	bookmark, err := watch.Mark(ctx, db.node.Load().Watched(), position)
	return bookmark, db.wrap(err)
}

// ChangesFrom is [DB.Changes] after a bookmark. It fails with [ErrNotFound] if the log is no longer
// the one that was marked. The reader must then begin again from 0, or it may miss changes.
func (db *DB) ChangesFrom(ctx context.Context, after Bookmark) iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		if err := node.CheckToken(ctx, db.node.Load()); err != nil {
			yield(nil, db.wrap(err))
			return
		}
		var batch []Change
		follow(unchecked(ctx), db, watch.NewCursor(db.node.Load().Watched(), after).Next, func(found []watch.Change, err error) bool {
			batch = batch[:0]
			for _, c := range found {
				batch = append(batch, Change(c))
			}
			return yield(batch, err)
		})
	}
}

func follow[T any](ctx context.Context, db *DB, next func(context.Context) (T, error), yield func(T, error) bool) {
	refusal := node.AsStream(db.node.Load(), func() {
		for {
			item, err := next(ctx)
			if !yield(item, db.wrap(err)) || err != nil {
				return
			}
		}
	})
	if refusal != nil {
		var none T
		yield(none, db.wrap(refusal))
	}
}

// A Tx is an interactive transaction. It works on a private copy of the tables.
//
// As in SQLite, its first write makes this replica's other writes wait until it ends,
// and fails with [ErrOverloaded] if one of them has changed what it read. If it then
// leaves them waiting for 5 seconds without a call, it is rolled back. It never holds up
// reads or syncing: what other devices write meanwhile merges with it as concurrent writes do.
// But if one of those has written a value that it replaces, or replaced a row that it points
// at, Commit fails with [ErrOverloaded], and the transaction can be run again.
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
	return &Tx{db: db, tx: tx, tally: sandbox.UnknownTally()}, nil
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
	s := sandbox.Statement{SQL: text, Params: make([]Value, 0, len(args)), Tally: sandbox.UnknownTally()}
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
			if earlier, isGiven := s.Named[named.Name]; isGiven && earlier != v {
				return s, errorf(ErrBadRequest, "the parameter %.80s is given two values", named.Name)
			}
			s.Named[named.Name] = v
		}
	}
	return s, nil
}

// timeValue spells a time as SQLite does: a whole second has no decimals, and any other time has three at least.
func timeValue(t time.Time) (Value, error) {
	t = t.UTC()
	if t.Year() < 0 || t.Year() > 9999 {
		return Value{}, fmt.Errorf("the year %d is outside SQLite's times, which are from 0 to 9999 in UTC", t.Year())
	}
	layout := time.DateTime + ".999999999"
	if t.Nanosecond() != 0 && t.Nanosecond()%int(time.Millisecond) == 0 {
		layout = time.DateTime + ".000"
	}
	return op.Text(t.Format(layout)), nil
}

func valueOf(arg any) (Value, error) {
	switch arg := arg.(type) {
	case Value:
		return arg, nil
	case *Value:
		if arg != nil {
			return *arg, nil
		}
	case ID:
		return op.Text(arg.String()), nil
	case Key:
		return op.Text(arg.String()), nil
	}
	plain, err := driver.DefaultParameterConverter.ConvertValue(arg)
	if err != nil {
		return Value{}, err
	}
	// The converter leaves a decimal as it is, for the drivers that have such a type.
	if decimal, ok := plain.(driver.Valuer); ok {
		if v := reflect.ValueOf(decimal); v.Kind() == reflect.Pointer && v.IsNil() {
			return Value{}, nil
		}
		if plain, err = decimal.Value(); err != nil {
			return Value{}, err
		}
	}
	switch plain := plain.(type) {
	case nil:
		return Value{}, nil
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
		return timeValue(plain)
	case bool:
		if plain {
			return op.Int(1), nil
		}
		return op.Int(0), nil
	}
	return Value{}, fmt.Errorf("unsupported type %T; give it as text or as a number", arg)
}
