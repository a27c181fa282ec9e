package replica

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A PastView answers queries on a past view, and builds only as much of its tables as they need.
// It is for one goroutine at a time, but the snapshots that it gives are for any.
type PastView struct {
	// RowBudget is what may still be spent on single rows. It starts at the cost of building all the tables,
	// so no series of queries costs more than twice that.
	RowBudget int

	present *Snapshot
	view    ledger.View
	built   *tables.State // the last that was, or nil
	row     merge.RowKey  // the only row that is right in built, or zero if all are
}

// Past finishes a view's verdicts. S must come from Flush, at the position at which the view was begun.
// The caller must Close the result.
func (s *Snapshot) Past(ctx context.Context, past *ledger.Past) (*PastView, error) {
	if err := s.state.Unready().Err(); err != nil {
		return nil, err
	}
	view, err := past.View(ctx)
	if err != nil {
		return nil, err
	}
	return &PastView{RowBudget: tables.PastCost(s.state, view), present: s.Retain(), view: view}, nil
}

// Present is the snapshot from which the view was begun.
func (p *PastView) Present() *Snapshot { return p.present }

// For gives a snapshot on which a query has the view's answer. Other queries may get wrong answers there.
func (p *PastView) For(ctx context.Context, st sandbox.Statement) (*Snapshot, error) {
	row, _ := sandbox.SoleRow(p.view.Catalog, st)
	if p.built == nil || p.row != row && p.row != (merge.RowKey{}) {
		if err := p.build(ctx, row); err != nil {
			return nil, err
		}
	}
	return (&Snapshot{p.built, p.view, p.present.log, nil, p.present.box}).Retain(), nil
}

// build builds at least a row, or all of them if that is zero.
func (p *PastView) build(ctx context.Context, row merge.RowKey) (err error) {
	var state *tables.State
	if row != (merge.RowKey{}) {
		state, err = tables.PastRow(ctx, p.present.state, p.present.log, p.view, row, &p.RowBudget)
	}
	if state == nil && err == nil {
		row = merge.RowKey{}
		state, err = tables.Past(ctx, p.present.state, p.present.log, p.view)
	}
	if p.built != nil {
		p.built.Release()
	}
	p.built, p.row = state, row
	return err
}

// Close frees the view. The snapshots that it has given stay good.
func (p *PastView) Close() {
	if p.built != nil {
		p.built.Release()
	}
	p.present.Release()
}
