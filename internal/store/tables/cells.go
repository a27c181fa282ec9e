package tables

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// Cells visits some columns of each row that a table shows. It gives the position of the write that
// set the cell, which is 0 for a default. S must come from Flush. It is safe on any goroutine.
func Cells(ctx context.Context, s *State, log *oplog.Reader, id schema.TableID,
	isWanted func(*schema.Column) bool, visit func(key []op.Value, cell op.Value, written oplog.Pos),
) error {
	return onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		t := f.tableOf(s.Catalog.TableByID(id))
		var values []op.Value
		f.scanRows(t, func(key []op.Value, row *merge.Row) {
			if !row.Shown || f.hides(t, key) {
				return
			}
			values = t.values(values, key, row)
			for n, column := range t.Columns {
				switch {
				case !isWanted(column):
				case column.Cell < 0:
					visit(key, values[n], row.LastInsert().Pos)
				default:
					visit(key, values[n], row.Winner(t.slots[n]).Pos)
				}
			}
		})
	})
}
