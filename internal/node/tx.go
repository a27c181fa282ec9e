package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

var (
	errTxDone     = fmt.Errorf("%w: the transaction has ended", replica.ErrBadRequest)
	errTxReadOnly = fmt.Errorf("%w: the transaction is read-only", replica.ErrBadRequest)
	errTxIdle     = fmt.Errorf("%w: the transaction was rolled back, because it was idle for too long", context.DeadlineExceeded)
	// ErrTxOutdated is the error of a first write that comes too late. The transaction stays open.
	ErrTxOutdated = fmt.Errorf("%w: database is locked: another write here has changed what this transaction read; roll back and try again, or use BEGIN IMMEDIATE", ErrOverloaded)
)

// A TxMode says when a transaction takes the write lock.
type TxMode uint8

const (
	Deferred  TxMode = iota // at its first write
	Immediate               // at once
	ReadOnly                // never
)

// A Tx is an interactive transaction. As in SQLite, only one at a time may write, so
// the transactions of one replica are serial. Syncing goes on meanwhile.
type Tx struct {
	node    *Node
	ctx     context.Context
	mode    TxMode
	covered Coverage

	mu       sync.Mutex
	draft    *replica.Draft
	ended    error // why it can no longer be used, or nil
	unwatch  func()
	places   *txPlaces // where it has a place, or nil
	idle     *time.Timer
	lastUsed time.Time
	hasLock  bool
	hasRun   bool // it has run a statement
	// definitions are its statements, until it runs one that is no successful change of the schema, and so is bound to its snapshot.
	definitions []sandbox.Statement
	isBound     bool

	// Until it has the write lock, it has these.
	epoch uint64 // the lock's, from before the draft began
	reads []read
}

// A read is a statement that ran before its transaction had the write lock.
type read struct {
	statement sandbox.Statement
	digest    [sha256.Size]byte // of its rows
}

func digestOf(result sandbox.Result) [sha256.Size]byte {
	hash := sha256.New()
	var b []byte
	for _, row := range result.Rows {
		for _, v := range row {
			b = op.AppendValue(b[:0], v)
			hash.Write(b)
		}
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

// Begin starts a transaction on the latest snapshot. It is rolled back if ctx
// ends or the node stops.
func (n *Node) Begin(ctx context.Context) (*Tx, error) { return n.BeginMode(ctx, ctx, Deferred) }

// BeginMode is Begin for a transaction that may outlive the call: it lasts until life ends.
func (n *Node) BeginMode(ctx, life context.Context, mode TxMode) (*Tx, error) {
	return call(ctx, n, func(ctx context.Context) (*Tx, error) {
		if err := n.prepareIf(ctx, nil, n.mayRunSQL); err != nil {
			return nil, err
		}
		t := &Tx{node: n, ctx: life, mode: mode, covered: n.coverage(), epoch: n.writeLock.epoch()}
		t.mu.Lock()
		defer t.mu.Unlock()
		if err := t.open(ctx); err != nil {
			return nil, err
		}
		t.covered = t.covered.of(t.draft.Following())
		n.busy.Add(1) // until end
		t.lastUsed, t.idle = time.Now(), time.AfterFunc(limit.ContestedIdleTime, t.expire)
		caller, node := context.AfterFunc(life, t.Rollback), context.AfterFunc(n.life, t.Rollback)
		t.unwatch = func() { caller(); node() }
		return t, nil
	})
}

// open takes the transaction's first draft. One that waits for the write lock holds none meanwhile.
func (t *Tx) open(ctx context.Context) (err error) {
	if t.mode == Immediate {
		return t.lock(ctx)
	}
	places, user := &t.node.shown.deferred, sandbox.Client
	if t.mode == ReadOnly {
		places, user = &t.node.shown.readOnly, sandbox.Reader
	}
	if err := places.take(ctx); err != nil {
		return err
	}
	if t.draft, err = t.node.shown.newDraft(user); err != nil {
		places.leave()
		return err
	}
	t.places = places
	return nil
}

// within runs one of the transaction's calls. The token was checked when the transaction took its snapshot.
func within[T any](ctx context.Context, t *Tx, f func(context.Context) (T, error)) (T, error) {
	return call(receipt.WithoutCheck(ctx), t.node, func(ctx context.Context) (out T, err error) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if err := t.ctx.Err(); err != nil {
			return out, err
		}
		if t.ended != nil {
			return out, t.ended
		}
		defer func() { t.lastUsed = time.Now() }()
		return f(ctx)
	})
}

// Run runs a statement. It also gives the rows as a query's answer. The result has a
// Tally even if the statement fails.
func (t *Tx) Run(ctx context.Context, st sandbox.Statement) (result sandbox.Result, rows apitype.Rows, err error) {
	result.Tally = st.Tally
	rows, err = within(ctx, t, func(ctx context.Context) (_ apitype.Rows, err error) {
		if err := t.node.mayRunSQL(); err != nil { // A peer may have shown meanwhile that the disk is old.
			return apitype.Rows{}, err
		}
		result, err = t.runOrStepAside(ctx, st)
		for !t.hasRun && errors.Is(err, sandbox.ErrRebuilding) {
			if err := t.reopenAfterRebuild(ctx); err != nil {
				return apitype.Rows{}, err
			}
			result, err = t.runOrStepAside(ctx, st)
		}
		t.hasRun, t.isBound = true, t.isBound || err != nil || !changesSchema(st)
		if !t.isBound {
			t.definitions = append(t.definitions, st)
		}
		if t.ended != nil {
			return apitype.Rows{}, err
		}
		return newRows(result, t.draft.Position(), t.covered), err
	})
	return result, rows, err
}

// runOrStepAside is run, but a transaction that has only changed the schema gives up the write lock while a further change scans a large table.
// It has shown its client no row, so it can begin again afterwards. It ends if that fails.
func (t *Tx) runOrStepAside(ctx context.Context, st sandbox.Statement) (sandbox.Result, error) {
	if !t.isWriting() || t.isBound || !changesSchema(st) || !t.node.shown.isLarge() {
		return t.run(ctx, st)
	}
	result, err := t.run(sandbox.RefusingScans(ctx), st)
	if !errors.Is(err, sandbox.ErrScanDue) {
		return result, err
	}
	t.letGo()
	ctx, refusal := scanAheadOf(ctx, &t.node.shown, append(slices.Clip(t.definitions), st))
	if err := t.beginAgain(ctx); err != nil {
		t.end(err)
		return result, err
	}
	if refusal != nil {
		return result, refusal
	}
	return t.run(ctx, st)
}

// beginAgain takes the write lock, and repeats the transaction's definitions on the latest snapshot.
func (t *Tx) beginAgain(ctx context.Context) error {
	if err := t.lock(ctx); err != nil {
		return err
	}
	for _, st := range t.definitions {
		if _, err := t.draft.Run(ctx, st); err != nil {
			return fmt.Errorf("%w: the transaction was rolled back, because another write came while its change of the schema was checked against the rows (%v); try again", ErrOverloaded, err)
		}
	}
	return nil
}

func (t *Tx) run(ctx context.Context, st sandbox.Statement) (_ sandbox.Result, err error) {
	if !t.isWriting() && t.mode != ReadOnly && changesSchema(st) {
		if ctx, err = scanAheadOf(ctx, &t.node.shown, []sandbox.Statement{st}); err != nil {
			return sandbox.Result{Tally: st.Tally}, err
		}
	}
	if !t.isWriting() && sandbox.IsWrite(st.SQL) {
		if err := t.lock(ctx); err != nil {
			return sandbox.Result{Tally: st.Tally}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
	defer cancel()
	if err := t.vet(ctx, st); err != nil {
		return sandbox.Result{Tally: st.Tally}, err
	}
	result, err := t.draft.Run(ctx, st)
	if err == nil && !t.isWriting() && t.mode != ReadOnly {
		t.reads = append(t.reads, read{st, digestOf(result)})
	}
	return result, err
}

// reopenAfterRebuild begins again a transaction that has done nothing yet. It holds nothing while it waits, and ends if it fails.
func (t *Tx) reopenAfterRebuild(ctx context.Context) error {
	t.letGo()
	err := t.node.shown.awaitRebuild(ctx)
	if t.epoch = t.node.writeLock.epoch(); err == nil {
		err = t.open(ctx)
	}
	if err != nil {
		t.end(err)
	}
	return err
}

// AwaitRebuild waits until no table is being rebuilt, for a caller who is about to begin a transaction again.
func AwaitRebuild(ctx context.Context, n *Node) error { return n.do(ctx, n.shown.awaitRebuild) }

// vet refuses a statement whose answer would lack rows that the transaction's schema changes bring back.
func (t *Tx) vet(ctx context.Context, st sandbox.Statement) error {
	if !t.draft.MayMissRows(st.SQL) {
		return nil
	}
	flushed, err := t.node.projector.Flushed()
	if err != nil {
		return err
	}
	defer flushed.Release()
	return flushed.VetStatement(ctx, t.draft)
}

func (t *Tx) isWriting() bool { return t.hasLock }

// lock takes the write lock. If there have been local writes since the transaction
// began, it moves to a snapshot that has them, provided that it would have read the same.
func (t *Tx) lock(ctx context.Context) error {
	if t.mode == ReadOnly {
		return errTxReadOnly
	}
	lock := &t.node.writeLock
	if err := lock.acquire(ctx, exclusive); err != nil {
		return err
	}
	if lock.epoch() != t.epoch || len(t.reads) == 0 {
		if err := t.moveToLatest(ctx); err != nil {
			lock.release(exclusive)
			return err
		}
	}
	t.reads, t.hasLock = nil, true
	return nil
}

func (t *Tx) moveToLatest(ctx context.Context) error {
	draft, err := t.node.shown.newDraft(sandbox.Writer)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
	defer cancel()
	for _, r := range t.reads {
		result, err := draft.Run(ctx, r.statement)
		if err != nil || digestOf(result) != r.digest {
			draft.Close()
			return ErrTxOutdated
		}
	}
	if t.draft != nil {
		t.draft.Close()
	}
	t.draft = draft
	return nil
}

// expire rolls the transaction back if it has been idle for too long.
func (t *Tx) expire() {
	t.mu.Lock()
	defer t.mu.Unlock()
	idle := time.Since(t.lastUsed)
	holdsOthersUp := t.isWriting() && idle >= limit.ContestedIdleTime && t.node.writeLock.isContested()
	switch {
	case t.ended != nil:
	case holdsOthersUp || idle >= limit.IdleTime:
		t.end(errTxIdle)
	default:
		t.idle.Reset(limit.ContestedIdleTime / 10)
	}
}

// Describe compiles a statement, and says what it takes and gives.
func (t *Tx) Describe(ctx context.Context, sql string) (apitype.Description, error) {
	return within(ctx, t, func(ctx context.Context) (apitype.Description, error) {
		ctx, cancel := context.WithTimeout(ctx, limit.StatementTime)
		defer cancel()
		return t.draft.Describe(ctx, sql)
	})
}

// CheckDeferred fails if a deferred foreign key is broken, and leaves the transaction open.
func (t *Tx) CheckDeferred() error {
	_, err := within(t.ctx, t, func(context.Context) (struct{}, error) { return struct{}{}, t.draft.CheckDeferred() })
	return err
}

// Commit saves the transaction as one operation. It ends it either way.
func (t *Tx) Commit() (replica.Result, error) { return t.CommitFor(receipt.FromContext(t.ctx)) }

// CommitFor is Commit for a client whose token is not the one that the transaction began with. The token may be nil.
func (t *Tx) CommitFor(token *receipt.Token) (replica.Result, error) {
	return within(receipt.NewContext(t.ctx, token), t, func(ctx context.Context) (replica.Result, error) {
		if !t.isWriting() {
			t.end(errTxDone)
			return replica.Result{}, nil
		}
		commit := func() (replica.Result, error) {
			defer t.end(errTxDone)
			result, err := t.node.saveDraft(ctx, t.draft, "")
			return warnIfDisowned(result, t.node.engine), err
		}
		if t.draft.HasChangedSchema() {
			return migrating(ctx, &t.node.shown, commit)
		}
		return commit()
	})
}

// Rollback discards the transaction, unless it has ended.
func (t *Tx) Rollback() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended == nil {
		t.end(errTxDone)
	}
}

func (t *Tx) end(reason error) {
	t.ended = reason
	t.unwatch()
	t.idle.Stop()
	t.letGo()
	t.node.busy.Done()
}

// letGo gives up the draft, the place and the write lock, as far as the transaction has those.
func (t *Tx) letGo() {
	if t.draft != nil {
		t.draft.Close()
	}
	if t.places != nil {
		t.places.leave()
	}
	if t.isWriting() {
		t.node.writeLock.release(exclusive)
	}
	t.draft, t.places, t.hasLock = nil, nil, false
}
