package scenario

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// rehearse begins or continues a rehearsal, some way ahead of the barrier that it is
// for. Batches, checkpoints, schema changes and crashes come between, and it is adopted
// at any time, so it is often wrong.
func (d *delivery) rehearse(coming []op.Verified) {
	d.FlushSome(d.rng.IntN(4)) // the other work that goes on between batches
	if d.rehearsal == nil && d.rng.IntN(2) == 0 {
		d.speculate(coming)
	}
	if d.rehearsal == nil {
		cancelled, found := d.foresee(coming)
		if !found {
			return
		}
		d.rehearsal = must(d.Rehearse(cancelled))
	}
	if d.rng.IntN(4) > 0 {
		check(d.rehearsal.Follow(d.t.Context(), d.shown))
	}
}

// speculate begins a rehearsal of the next valid row change, however little that touches.
func (d *delivery) speculate(coming []op.Verified) {
	i := slices.IndexFunc(coming, func(v op.Verified) bool {
		return v.Op().Body.Kind() == op.KindRows && d.g.refused[v.Op()] == nil
	})
	if i < 0 {
		return
	}
	o := coming[i].Op()
	d.rehearsal = must(d.Rehearse(d.Ledger.Cancelled()))
	check(d.rehearsal.Follow(d.t.Context(), d.shown))
	check(d.rehearsal.Speculate(d.t.Context(), o, d.g.history.Catalog(o.Parents)))
	d.reached.add("a row change rehearsed")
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

// showBatch adopts the rehearsal if that helps, and sometimes if it does not.
func (d *delivery) showBatch(saved replica.Saved) {
	if d.rehearsal == nil {
		d.show(saved)
		return
	}
	helps := d.Helps(d.rehearsal, saved)
	if !helps && d.rng.IntN(6) > 0 {
		d.show(saved)
		return
	}
	d.reached.when(helps, "a rehearsal that helped")
	d.reached.when(!helps, "a rehearsal that was wrong")
	d.reached.when(d.rehearsal.Position() < d.shown.Position(), "a rehearsal that was behind")
	d.replace(must(d.ShowFrom(d.rehearsal, saved)))
	d.rehearsal = nil
}
