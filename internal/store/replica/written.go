package replica

import (
	"cmp"
	"context"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

func (d *sqlDevice) Position() int64 { return int64(d.snapshot.Position()) }

func (d *sqlDevice) WrittenSince(ctx context.Context, position int64, table schema.TableID) (keys [][]op.Value, err error) {
	s, isListed := d.snapshot, map[merge.RowKey]bool{}
	for p := Pos(position) + 1; p <= s.Position() && err == nil; p++ {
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
