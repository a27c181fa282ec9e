package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A Result is what a write did. It is true once Commit has succeeded.
type Result struct {
	Op           *op.ID `json:"op"`
	RowsAffected int64  `json:"rows_affected"`
	// Warning says so if a revocation kept less than was asked. A retry does not repeat it.
	Warning string `json:"warning,omitempty"`
}

// answered returns the first answer to a request id, if it stands.
func (r *Replica) answered(requestID string) (Result, bool) {
	if requestID == "" {
		return Result{}, false
	}
	key := keyOfRequest(requestID)
	a, ok := r.requests.byKey[key]
	if i := slices.IndexFunc(r.answers, func(a answer) bool { return a.key == key }); i >= 0 {
		a, ok = r.answers[i], true
	}
	if !ok || r.Log.Find(a.witness) == 0 {
		return Result{}, false
	}
	return a.result(), true
}

// answer makes the result of an action that staged the operation at p, or of any
// write that staged none if p is zero, and has Commit remember it.
func (r *Replica) answer(requestID string, p Pos, rowsAffected int64) Result {
	a := answer{wrote: p != 0, rowsAffected: uint32(rowsAffected)}
	if !a.wrote {
		p = r.Log.Len()
	}
	a.witness = r.Log.ID(p)
	if requestID != "" {
		a.key = keyOfRequest(requestID)
		r.answers = append(r.answers, a)
	}
	return a.result()
}

func (a answer) result() Result {
	if !a.wrote {
		return Result{RowsAffected: int64(a.rowsAffected)}
	}
	return Result{Op: &a.witness, RowsAffected: int64(a.rowsAffected)}
}

// A Group stages transactions that will share one Commit. Each sees those before
// it, is exactly its SQL run on its causal past, and fails alone.
type Group struct {
	replica *Replica
	draft   *Draft
}

// NewGroup begins a group. Nothing may be staged, and latest must show the whole log.
func (r *Replica) NewGroup(latest *Snapshot) (*Group, error) {
	d, err := latest.NewDraft()
	if err != nil {
		return nil, err
	}
	r.tables.Forget() // the stamps of a group whose Commit failed
	return &Group{r, d}, nil
}

// Stage runs a transaction and stages its operation, unless its request id has
// been answered.
func (g *Group) Stage(ctx context.Context, now time.Time, statements []sandbox.Statement, requestID string) (Result, error) {
	r, d := g.replica, g.draft
	if result, ok := r.answered(requestID); ok {
		return result, nil
	}
	defer d.next()
	if err := d.ExecAll(ctx, statements); err != nil {
		return Result{}, err
	}
	rows, err := d.scratch.Changes()
	if err != nil {
		return Result{}, err
	}
	result, err := r.stageRows(now, d.base, editsOf(rows), requestID, d.rowsAffected)
	if err == nil {
		d.err = d.scratch.Keep() // later transactions must see this one, or not run at all
	}
	return result, err
}

// Err is why no further transaction can join the group, or nil.
func (g *Group) Err() error { return g.draft.err }

// Close frees the group. What it staged stays so.
func (g *Group) Close() { g.draft.Close() }

// stageRows stages, as an operation, the edits of a transaction that ran on base,
// unless there are none.
func (r *Replica) stageRows(now time.Time, base *Snapshot, edits []merge.Edit, requestID string, rowsAffected int64) (Result, error) {
	if len(edits) == 0 {
		return r.answer(requestID, 0, rowsAffected), nil
	}
	rows, keep, err := r.tables.Stamp(tables.Transaction{
		Catalog: base.view.Catalog, Edits: edits, Basis: base.Position(), TimeMs: millis(now), Cause: r.causes(),
	})
	if err != nil {
		return Result{}, err
	}
	a := answer{wrote: true, rowsAffected: uint32(rowsAffected)}
	var memo []byte
	if requestID != "" {
		a.key = keyOfRequest(requestID)
		memo = a.memo()
	}
	if a.inLog, err = r.Ledger.WriteRows(r.Signer, millis(now), rows, memo); err != nil {
		return Result{}, err
	}
	keep()
	if a.witness = r.Log.ID(a.inLog); memo != nil {
		r.answers = append(r.answers, a)
	}
	return a.result(), nil
}

// causes returns a function that names the operation that removed a row. If the row
// went because a write was cancelled, that is the barrier that cancels it.
func (r *Replica) causes() func(merge.Blame) op.ID {
	known := map[merge.Blame]op.ID{{}: op.UnknownCause}
	return func(blame merge.Blame) op.ID {
		if _, ok := known[blame]; !ok && blame.Cancelled {
			known[blame] = cmp.Or(r.Ledger.Explain(blame.Pos).By, op.UnknownCause)
		} else if !ok {
			known[blame] = r.Log.ID(blame.Pos)
		}
		return known[blame]
	}
}

// A Draft is a transaction on a private copy of a snapshot. Until Stage it needs
// nothing of the Replica, so it can take its time.
type Draft struct {
	base         *Snapshot
	scratch      *sandbox.Scratch
	begun        bool
	rowsAffected int64
	err          error
}

// NewDraft begins a transaction. The caller must Close it.
func (s *Snapshot) NewDraft() (*Draft, error) {
	scratch, err := s.box.Scratch(s.state.Snapshot, s.view.Catalog)
	if err != nil {
		return nil, err
	}
	return &Draft{base: s.Retain(), scratch: scratch}, nil
}

func (d *Draft) begin() error {
	if !d.begun && d.err == nil {
		d.begun, d.err = true, d.scratch.Begin()
	}
	return d.err
}

// next undoes the transaction unless it was kept, and makes way for another.
func (d *Draft) next() {
	d.scratch.Undo()
	d.begun, d.rowsAffected = false, 0
}

// Exec runs a statement, and says how many rows it affected.
func (d *Draft) Exec(ctx context.Context, st sandbox.Statement) (int64, error) {
	if err := d.begin(); err != nil {
		return 0, err
	}
	n, err := d.scratch.Exec(ctx, st)
	d.rowsAffected += n
	return n, err
}

// ExecAll runs statements until one fails.
func (d *Draft) ExecAll(ctx context.Context, statements []sandbox.Statement) error {
	for i, st := range statements {
		if _, err := d.Exec(ctx, st); err != nil && len(statements) > 1 {
			return fmt.Errorf("statement %d: %w", i+1, err)
		} else if err != nil {
			return err
		}
	}
	return d.begin()
}

// Query runs a statement that returns rows.
func (d *Draft) Query(ctx context.Context, st sandbox.Statement) (sandbox.Result, error) {
	if err := d.begin(); err != nil {
		return sandbox.Result{}, err
	}
	return d.scratch.Query(ctx, st)
}

// Position is that of the snapshot that the draft began on.
func (d *Draft) Position() Pos { return d.base.Position() }

// Close frees the draft.
func (d *Draft) Close() {
	d.scratch.Close()
	d.base.Release()
}

// Stage stages the draft's operation in r, unless its request id has been
// answered. Nothing may be staged, and the tables must show the whole log.
//
// The operation descends from what arrived since the draft began, but has the
// effect of a concurrent write with a later time.
func (d *Draft) Stage(ctx context.Context, r *Replica, now time.Time, requestID string) (Result, error) {
	if result, ok := r.answered(requestID); ok {
		return result, nil
	}
	if err := d.begin(); err != nil {
		return Result{}, err
	}
	rows, err := d.scratch.Changes()
	if err != nil {
		return Result{}, err
	}
	catalog := d.base.view.Catalog
	if len(rows) > 0 && catalog.Hash() != r.Ledger.Catalog().Hash() {
		return Result{}, ErrSchemaChanged
	}
	r.tables.Forget()
	return r.stageRows(now, d.base, editsOf(rows), requestID, d.rowsAffected)
}

func editsOf(rows op.Rows) []merge.Edit {
	return mapped(rows, func(c op.Change) merge.Edit { return merge.Edit{Change: c} })
}
