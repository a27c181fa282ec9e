package replica

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"time"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// An insert into a table with no trigger, no conflict clause and no foreign key to itself reads only that table and its parents. It bears on another
// such insert only if the two have one key or one UNIQUE value. So they can be tried apart, on several cores. And while nothing else
// changes those tables, their SQL would give the same rows again, so the trial's rows are saved as they are. See journal/what-calls-cost.md.

// ErrInsertsOutdated says that what a trial has kept is of no more use, so its SQL must run again.
var ErrInsertsOutdated = errors.New("the tables have changed since the trial")

// Inserts are the rows that a trial's writes have inserted, one for each write.
type Inserts struct {
	catalog *schema.Catalog
	table   *schema.Table
	// chunks have the rows that have not been taken: for each its key, and then for each column outside the key whether it adds, and its value.
	chunks [][]byte
	// claims has a hash of each key and UNIQUE value, until the first rows are taken.
	claims map[uint64]struct{}
	seed   maphash.Seed

	// These belong to Stage: the tables as it last found them, and the keys that it then staged.
	basis  *tables.State
	staged map[string]bool
}

// NewInserts is nil unless inserts into the table can be tried apart. The fold must be listing its changes: see Snapshot.ListChanges.
func (t *Trial) NewInserts(table *schema.Table) *Inserts {
	isOwn := func(fk schema.ForeignKey) bool { return fk.Parent == table.ID }
	if t.Catalog().HasTriggersOn(table) || table.HasConflictClause() || slices.ContainsFunc(table.ForeignKeys, isOwn) {
		return nil
	}
	return &Inserts{catalog: t.Catalog(), table: table, claims: map[uint64]struct{}{}, seed: maphash.MakeSeed(), basis: t.draft.base.state}
}

// Fork begins another trial on the same snapshot, for another goroutine. The caller must Close it.
func (t *Trial) Fork() (_ *Trial, err error) {
	fork := &Trial{held: t.held, sign: t.sign, signed: map[string]uint64{}}
	fork.draft, err = t.draft.base.NewDraft()
	return fork, err
}

// TriedInserts are some writes that have passed by themselves.
type TriedInserts struct {
	Footprint
	chunk  []byte
	claims []uint64
}

// TryApart is Trial.Try, but leaves the trial as it was. It gives nil unless the writes pass, and each inserts one row and does nothing else.
// It is safe on several goroutines, each with a trial of its own.
func (in *Inserts) TryApart(ctx context.Context, t *Trial, writes [][]sandbox.Statement) *TriedInserts {
	defer t.draft.next()
	f, edits, err := t.run(ctx, writes)
	if err != nil || len(edits) != len(writes) || slices.Contains(f.Affects, false) {
		return nil
	}
	chunk, claims := make([]byte, 0, f.Bytes), make([]uint64, 0, len(edits))
	for i := range edits {
		e, start := &edits[i], len(chunk)
		if e.Table != in.table.Number || e.Verb != op.Insert || e.Prior != merge.Absent || len(e.Sets) != len(in.table.Columns)-len(e.Key) {
			return nil
		}
		for _, v := range e.Key {
			chunk = op.AppendValue(chunk, v)
		}
		claims = append(claims, maphash.Bytes(in.seed, chunk[start:]))
		for _, claim := range merge.ClaimsOf(in.table, &e.Change) {
			claims = append(claims, maphash.Bytes(in.seed, claim[:]))
		}
		for _, set := range e.Sets {
			adds := byte(0)
			if set.Add {
				adds = 1
			}
			chunk = op.AppendValue(append(chunk, adds), set.Value)
		}
	}
	return &TriedInserts{f, chunk, claims}
}

// Add appends some rows. It reports false if one may clash with an earlier row, and the inserts are then of no use.
func (in *Inserts) Add(tried *TriedInserts) bool {
	want := len(in.claims) + len(tried.claims)
	for _, claim := range tried.claims {
		in.claims[claim] = struct{}{}
	}
	in.chunks = append(in.chunks, tried.chunk)
	return len(in.claims) == want
}

// An InsertBatch is some kept rows that are to be one operation.
type InsertBatch struct {
	from  *Inserts
	edits []merge.Edit
	keys  map[string]bool
}

// Take removes the next rows, which must be there. It may run while an earlier batch is staged.
func (in *Inserts) Take(rows int) *InsertBatch {
	t := in.table
	in.claims = nil
	b := &InsertBatch{from: in, edits: make([]merge.Edit, rows), keys: make(map[string]bool, rows)}
	keys, sets := make([]op.Value, 0, rows*len(t.Key)), make([]op.Set, 0, rows*(len(t.Columns)-len(t.Key)))
	for i := range b.edits {
		r, firstKey, firstSet := codec.NewReader(in.chunks[0]), len(keys), len(sets)
		for range t.Key {
			keys = append(keys, op.ReadValue(&r))
		}
		b.keys[string(in.chunks[0][:len(in.chunks[0])-r.Len()])] = true
		for number, column := range t.Columns {
			if column.Cell >= 0 {
				sets = append(sets, op.Set{Column: number, Add: r.Byte() == 1, Value: op.ReadValue(&r)})
			}
		}
		b.edits[i].Change = op.Change{Table: t.Number, Verb: op.Insert, Key: slices.Clip(keys[firstKey:]), Sets: slices.Clip(sets[firstSet:])}
		if in.chunks[0] = r.Take(r.Len()); len(in.chunks[0]) == 0 {
			in.chunks[0], in.chunks = nil, in.chunks[1:]
		}
	}
	return b
}

// Stage stages the batch. Nothing may be staged, and latest must show the whole log. Batches are staged in order, each once the last is saved.
func (b *InsertBatch) Stage(r *Replica, latest *Snapshot, now time.Time) (Result, error) {
	in := b.from
	if !in.holdIn(latest) {
		return Result{}, ErrInsertsOutdated
	}
	r.tables.Forget()
	stamped, err := r.stamp(now, latest.Position(), sandbox.Step{Edits: b.edits, Catalog: in.catalog})
	if err != nil {
		return Result{}, err
	}
	p, err := r.stageStamped(now, stamped, op.Receipt{})
	if err != nil {
		return Result{}, err
	}
	in.basis, in.staged = latest.state, b.keys
	return r.answer("", p, int64(len(b.edits)), nil, ""), nil
}

// holdIn reports whether the table and its parents are as the trial had them, but for the rows that have been staged from it.
func (in *Inserts) holdIn(latest *Snapshot) bool {
	changed, isKnown := latest.state.ChangedSince(in.basis)
	if !isKnown || latest.IsFenced() || latest.IsRebuilding() || latest.view.Catalog.Hash() != in.catalog.Hash() {
		return false
	}
	return !slices.ContainsFunc(changed, func(row merge.RowKey) bool {
		if row.Table == in.table.ID {
			isOurs := in.staged[row.Key]
			delete(in.staged, row.Key) // A second change to that row is another write's.
			return !isOurs
		}
		return slices.ContainsFunc(in.table.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Parent == row.Table })
	})
}
