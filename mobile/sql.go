package mobile

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"

	"tidewatch.example/tidewatch"
)

// A Result is what a write did.
type Result struct {
	// Op is the operation's id, or "" if no row was written.
	Op           string
	RowsAffected int64
	// Warning says so if the write did less than it may seem to, and is otherwise "".
	Warning string
}

func resultOf(r tidewatch.Result, err error) (*Result, error) {
	if err != nil {
		return nil, coded(err)
	}
	return &Result{opOf(r), r.RowsAffected, r.Warning}, nil
}

// Execute runs one INSERT, UPDATE or DELETE. When it returns, the write is on disk.
func (r *Replica) Execute(statement, params string) (*Result, error) {
	args, err := arguments(params)
	if err != nil {
		return nil, err
	}
	t := tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: statement, Args: args}}, Stale: r.stale}
	return resultOf(onceInTime(r, func() (tidewatch.Result, error) { return r.db.Write(r.session, t) }))
}

// onceInTime makes a write, and makes it again for as long as it comes too early.
func onceInTime[T any](r *Replica, write func() (T, error)) (T, error) {
	deadline := time.Now().Add(stalePatience)
	for {
		result, err := write()
		tooEarly := r.stale && errors.Is(err, tidewatch.ErrCatchingUp)
		if !tooEarly || time.Now().After(deadline) {
			return result, err
		}
		time.Sleep(staleRetryGap)
	}
}

// A restarted phone learns from its peers whether a write would fork its chain, or gives up
// on them after 5 seconds. Execute waits that out, so that an app need not try again.
const (
	stalePatience = 10 * time.Second
	staleRetryGap = 20 * time.Millisecond
)

// Query runs a SELECT, and returns {"columns", "rows", "position", "synced"}.
func (r *Replica) Query(statement, params string) (string, error) {
	args, err := arguments(params)
	if err != nil {
		return "", err
	}
	return toJSON(r.db.Read(r.session, tidewatch.Query{SQL: statement, Args: args, Stale: r.stale}))
}

// A Transaction is statements that take effect together, as one operation.
// Always end it, with Commit or Rollback.
type Transaction struct{ tx *tidewatch.Tx }

// Begin starts a transaction. Once it has written, this device's other writes wait for it.
func (r *Replica) Begin() (*Transaction, error) {
	tx, err := r.db.Begin(r.session)
	if err != nil {
		return nil, coded(err)
	}
	return &Transaction{tx}, nil
}

// Execute runs one INSERT, UPDATE or DELETE, and says how many rows it affected.
func (t *Transaction) Execute(statement, params string) (int64, error) {
	args, err := arguments(params)
	if err != nil {
		return 0, err
	}
	n, err := t.tx.Exec(context.Background(), statement, args...)
	return n, coded(err)
}

// Query runs a SELECT that sees the transaction's own writes.
func (t *Transaction) Query(statement, params string) (string, error) {
	args, err := arguments(params)
	if err != nil {
		return "", err
	}
	return toJSON(t.tx.Query(context.Background(), statement, args...))
}

// Commit checks the writes against the policies, and saves them.
func (t *Transaction) Commit() (*Result, error) { return resultOf(t.tx.Commit()) }

// Rollback discards the transaction. It does nothing after Commit.
func (t *Transaction) Rollback() { t.tx.Rollback() }

// A Listener hears a live query. Its calls come one at a time, on a background
// thread, and may use the replica. A slow one skips answers.
type Listener interface {
	// OnRows gets the whole answer, as from Query: at first, and when it changes, be it only in "synced".
	OnRows(answer string)
	// OnError says why the subscription has ended, unless it was cancelled.
	OnError(code, message string)
}

// A Subscription is a live query.
type Subscription struct{ cancel context.CancelFunc }

// Cancel ends it. A call to the listener that is under way may yet finish.
func (s *Subscription) Cancel() { s.cancel() }

// Subscribe starts a live query, and returns at once. It waits for a replica
// that is catching up, and lasts through pauses and repairs.
func (r *Replica) Subscribe(statement, params string, listener Listener) (*Subscription, error) {
	args, err := arguments(params)
	if err != nil {
		return nil, err
	}
	if listener == nil {
		return nil, badRequest("the listener is null")
	}
	ctx, cancel := context.WithCancel(r.session)
	go func() {
		defer cancel()
		if err := r.follow(ctx, tidewatch.Query{SQL: statement, Args: args, Stale: r.stale}, listener); ctx.Err() == nil {
			listener.OnError(string(codeOf(err)), err.Error())
		}
	}()
	return &Subscription{cancel}, nil
}

// resubscribeGap is the pause before a live query asks again a replica that is catching up. That may answer for the query's group before it is ready.
const resubscribeGap = 250 * time.Millisecond

// follow returns the error that ends a live query. While the replica does not answer, the listener has the last rows, marked as not synced.
func (r *Replica) follow(ctx context.Context, q tidewatch.Query, listener Listener) error {
	var last tidewatch.Rows
	tell := func(rows tidewatch.Rows) error {
		answer, err := json.Marshal(rows)
		if err = errors.Join(err, ctx.Err()); err == nil {
			last = rows
			listener.OnRows(string(answer))
		}
		return err
	}
	for {
		for update, err := range r.db.Subscribe(ctx, q) {
			if errors.Is(err, tidewatch.ErrCatchingUp) {
				break
			} else if err != nil {
				return err
			}
			if err := tell(update.Answer); err != nil {
				return err
			}
		}
		if outdated := last; last.Synced || !slices.Equal(last.UnsyncedGroups, last.Groups) {
			outdated.Synced, outdated.UnsyncedGroups = false, last.Groups
			if err := tell(outdated); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(resubscribeGap):
		}
	}
}

// arguments reads parameters from JSON.
func arguments(params string) (args []any, err error) {
	var listed []tidewatch.Value
	var named map[string]tidewatch.Value
	params = strings.TrimSpace(params)
	if strings.HasPrefix(params, "{") {
		err = json.Unmarshal([]byte(params), &named)
	} else if params != "" {
		err = json.Unmarshal([]byte(params), &listed)
	}
	if err != nil {
		return nil, badRequest("the parameters must be a JSON array or object: " + err.Error())
	}
	for _, v := range listed {
		args = append(args, v)
	}
	for name, v := range named {
		args = append(args, sql.Named(name, v))
	}
	return args, nil
}

func badRequest(message string) error {
	return coded(&tidewatch.Error{Code: tidewatch.ErrBadRequest, Message: message})
}
