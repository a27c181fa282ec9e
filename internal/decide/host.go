package decide

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A Host is the running replica on which a Service works. The caller releases each snapshot.
type Host interface {
	// Key is this device's key.
	Key() op.Key
	// Call runs f with the replica's files open. Every other method is called only within f.
	Call(ctx context.Context, f func(context.Context) error) error
	// CatchingUp says why the replica does not answer yet, or returns nil. WaitReady waits for that.
	CatchingUp() error
	WaitReady(ctx context.Context) error
	// OldDiskAcceptedMs is when the owner last had the replica go on with a disk that may be old, or 0.
	OldDiskAcceptedMs() int64

	// Latest is the snapshot that readers get now.
	Latest() *replica.Snapshot
	// Follow waits for a snapshot that wants accepts.
	Follow(ctx context.Context, wants func(*replica.Snapshot) bool) error
	// Past is the database as an operation with those parents had it.
	Past(ctx context.Context, parents []op.ID) (*replica.Snapshot, error)
	// Watch gives each answer of a live query to isLast, until that returns true.
	Watch(ctx context.Context, query sandbox.Statement, isStale bool, isLast func(rows [][]op.Value) bool) error

	// Write saves one statement.
	Write(ctx context.Context, st sandbox.Statement, isStale bool) (replica.Result, error)
	// WriteSeries makes a save of the transactions that f stages, and waits until they show. The first runs on latest, which
	// has all that they will descend from, and each sees those before it. A failure of f saves none.
	WriteSeries(ctx context.Context, f func(latest *replica.Snapshot, stage Stage) error) error
	// Do carries out a grant or a revocation.
	Do(ctx context.Context, a replica.Action) (replica.Result, error)

	// Attend has the replica take in and show what arrives without its usual pauses, until done is called.
	Attend() (done func())
}

// A Stage runs one transaction of a series, under the time limit for SQL. If that fails, the series can go on without it.
// The transaction may write the decided rows and the tables of procedures in one group.
type Stage func(group string, transaction func(context.Context, *replica.Draft) error) error

// statement binds some values to SQL. They may be of the types string, int64, op.Key and op.Value.
func statement(sql string, values ...any) sandbox.Statement {
	st := sandbox.Statement{SQL: sql, Params: make([]op.Value, len(values))}
	for i, v := range values {
		switch v := v.(type) {
		case string:
			st.Params[i] = op.Text(v)
		case int64:
			st.Params[i] = op.Int(v)
		case op.Key:
			st.Params[i] = op.Text(v.String())
		default:
			st.Params[i] = v.(op.Value)
		}
	}
	return st
}

// all stages some statements as one transaction.
func (stage Stage) all(group string, statements ...sandbox.Statement) error {
	return stage(group, func(ctx context.Context, d *replica.Draft) error { return d.RunAll(ctx, statements) })
}
