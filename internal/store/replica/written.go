package replica

import (
	"cmp"
	"context"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A versionMark has all that decides a snapshot's rows, but for the schema.
type versionMark struct {
	position     Pos
	cancelled    bitmap.Set
	following    ledger.Following
	disturbances tables.Disturbances
}

func (d *sqlDevice) Mark() any {
	s := d.snapshot
	return versionMark{s.Position(), s.view.Cancelled, s.view.Following, s.Disturbances()}
}

// ChangedSince lists the rows that were written, and those that the fold has disturbed, as when a hidden row shows again.
func (d *sqlDevice) ChangedSince(ctx context.Context, mark any, table *schema.Table) (keys [][]op.Value, isKnown bool, err error) {
	s, then := d.snapshot, mark.(versionMark)
	disturbed, isKnown := s.Disturbances().Since(then.disturbances)
	cancelled, revived := bitmap.Diff(then.cancelled, s.view.Cancelled)
	if !isKnown || len(cancelled)+len(revived) > 0 || !s.view.Following.HasSameGroups(then.following) {
		return nil, false, nil
	}
	for _, encoded := range disturbed { // These are of any table.
		if key := op.ReadValues(nil, []byte(encoded)); len(key) == len(table.Key) {
			keys = append(keys, key)
		}
	}
	written, err := s.writtenSince(ctx, then.position, table.ID)
	return append(keys, written...), true, err
}

// writtenSince lists the keys of a table that the operations after a position write.
func (s *Snapshot) writtenSince(ctx context.Context, position Pos, table schema.TableID) (keys [][]op.Value, err error) {
	isListed := map[merge.RowKey]bool{}
	for p := position + 1; p <= s.Position() && err == nil; p++ {
		if !s.log.Entry(p).Kind.MayHaveRows() {
			continue
		}
		record, unread := s.log.SkimAt(p)
		catalog, unknown := s.view.CatalogOf(s.log, p)
		if err := cmp.Or(unread, unknown, ctx.Err()); err != nil {
			return nil, err
		}
		var changes []op.RawChange
		_, changes, err = op.SplitRows(record.Seq, record.Rest)
		for _, c := range changes {
			if k := (merge.RowKey{Table: table, Key: string(c.Key)}); catalog.TableByNumber(c.Table).ID == table && !isListed[k] {
				isListed[k], keys = true, append(keys, op.ReadValues(nil, c.Key))
			}
		}
	}
	return keys, cmp.Or(err, s.log.Err())
}

// IsLarge reports whether reading every row may take long enough for other writes to notice.
func (s *Snapshot) IsLarge() bool { return s.state.Snapshot.Bytes() >= limit.StandInBytes }
