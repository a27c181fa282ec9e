package replica

import (
	"context"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// ListChanges has the snapshots after s know which rows have changed, until stop is called.
func (s *Snapshot) ListChanges() (stop func()) { return s.state.ListChanges() }

// ChangedSince lists the rows that may differ from those of an earlier or a rewound snapshot. It reports false if they are not known.
func (s *Snapshot) ChangedSince(earlier *Snapshot) (rows []merge.RowKey, isKnown bool) {
	return s.state.ChangedSince(earlier.state)
}

func (d *sqlDevice) Mark() any { return d.snapshot.state }

func (d *sqlDevice) ChangedSince(mark any, table schema.TableID) (keys [][]op.Value, isKnown bool) {
	rows, isKnown := d.snapshot.state.ChangedSince(mark.(*tables.State))
	isListed := map[string]bool{}
	for _, row := range rows {
		if row.Table == table && !isListed[row.Key] {
			isListed[row.Key], keys = true, append(keys, op.ReadValues(nil, []byte(row.Key)))
		}
	}
	return keys, isKnown
}

// IsLarge reports whether reading every row may take long enough for other writes to notice.
func (s *Snapshot) IsLarge() bool { return s.state.Snapshot.Bytes() >= limit.StandInBytes }

// RowsHash covers the schema and every row that shows.
func (s *Snapshot) RowsHash() [32]byte { return s.state.RowsHash() }

// Rewound gives the tables of a past view, with all their rows. S must come from Flush, at the position at which the view was begun.
func (s *Snapshot) Rewound(ctx context.Context, past *ledger.Past) (*Snapshot, error) {
	view, err := past.View(ctx)
	if err != nil {
		return nil, err
	}
	state, err := tables.Past(ctx, s.state, s.log, view)
	if err != nil {
		return nil, err
	}
	return &Snapshot{state: state, view: view, log: s.log, box: s.box}, nil
}

// Outline gives a table's name and shape.
func Outline(t *schema.Table) apitype.Table { return outlineTable(t) }
