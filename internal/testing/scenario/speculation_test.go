package scenario

import (
	"errors"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// speculate begins or continues a speculation, some way ahead of the barrier that it is
// for. Batches, checkpoints, schema changes and crashes come between, and it is adopted
// at any time, so it is often wrong.
func (d *delivery) speculate(coming []op.Verified) {
	d.FlushSome(d.rng.IntN(4)) // the other work that goes on between batches
	if d.speculation == nil && d.rng.IntN(2) == 0 {
		d.applyAhead(coming)
	}
	if d.speculation == nil {
		cancelled, found := d.foresee(coming)
		if !found {
			return
		}
		d.speculation = must(d.Speculate(cancelled))
	}
	if d.rng.IntN(4) > 0 {
		check(d.speculation.Follow(d.t.Context(), d.shown))
	}
}

// applyAhead begins a speculation of the next valid row change, however little that touches.
func (d *delivery) applyAhead(coming []op.Verified) {
	i := slices.IndexFunc(coming, func(v op.Verified) bool {
		return v.Op().Body.Kind() == op.KindRows && d.g.refused[v.Op()] == nil
	})
	if i < 0 {
		return
	}
	o := coming[i].Op()
	d.speculation = must(d.Speculate(d.Ledger.Cancelled()))
	check(d.speculation.Follow(d.t.Context(), d.shown))
	err := d.speculation.ApplyAhead(d.t.Context(), o, d.g.history.Catalog(o.Parents))
	// A row may lack a NOT NULL column whose drop has yet to arrive. A node gives such a speculation up.
	if _, missing := d.Ledger.Resolve(o); len(missing) > 0 && o.Catalog != d.Ledger.Catalog().Hash() && errors.Is(err, sqlite3.CONSTRAINT_NOTNULL) {
		d.speculation.Close()
		d.speculation = nil
		return
	}
	check(err)
	d.reached.add("a row change applied ahead")
}

// foresee stages what is coming as far as a revocation or withdrawal, and forgets it.
func (d *delivery) foresee(coming []op.Verified) (cancelled bitmap.Set, found bool) {
	defer d.Abort()
	for _, v := range coming {
		parents, _ := d.Ledger.Resolve(v.Op())
		valid, err := d.Ledger.Check(v, parents)
		if errors.Is(err, ledger.ErrInvalid) || d.holds(v) {
			continue
		}
		check(err)
		if !valid.Revises() {
			d.Ledger.Append(valid)
			continue
		}
		cancelled = d.Ledger.Foresee(valid)
		p := d.Ledger.Append(valid)
		if d.Log.Len() > p {
			return cancelled, true // It has opened a fifth branch, and the proof of that was not foreseen.
		}
		if more, fewer := bitmap.Diff(cancelled, d.Ledger.Foresee()); len(fewer) > 0 || len(more) > 0 && !slices.Equal(more, []replica.Pos{p}) {
			panic("a barrier was foreseen to have another effect than it has when staged")
		}
		return cancelled, true
	}
	return cancelled, false
}

// showBatch adopts the speculation if that helps, and sometimes if it does not.
func (d *delivery) showBatch(saved replica.Saved) {
	if d.speculation == nil {
		d.show(saved)
		return
	}
	helps := d.Helps(d.speculation, saved)
	if !helps && d.rng.IntN(6) > 0 {
		d.show(saved)
		return
	}
	d.reached.when(helps, "a speculation that helped")
	d.reached.when(!helps, "a speculation that was wrong")
	d.reached.when(d.speculation.Position() < d.shown.Position(), "a speculation that was behind")
	d.replace(must(d.ShowFrom(d.speculation, saved)))
	d.speculation = nil
}
