package tidewatch

import (
	"context"
	"errors"
	"iter"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/watch/rowstream"
)

// Package [apitype] describes these types.
type (
	RowEvent     = apitype.RowEvent
	RowEventKind = apitype.RowEventKind
	RowMark      = apitype.RowMark
)

// The values of a [RowEventKind].
const (
	RowsReset    = apitype.RowsReset
	RowsResumed  = apitype.RowsResumed
	TableCreated = apitype.TableCreated
	TableDropped = apitype.TableDropped
	RowsInserted = apitype.RowsInserted
	RowsUpdated  = apitype.RowsUpdated
	RowsDeleted  = apitype.RowsDeleted
	RowsMarked   = apitype.RowsMarked
)

// A RowStream chooses the tables for [DB.FollowRows], and where to begin.
type RowStream struct {
	// Tables names the tables. With none, the stream has all of the app's tables, and those that are created later.
	Tables []string
	// After is the Resume of a mark from a stream of the same tables. If it is empty, the stream begins with all rows.
	After string
}

var errLoopLeft = errors.New("the loop has been left")

// FollowRows yields the rows that appear, change and vanish, from whatever cause, until the loop stops or an error ends it.
// A copy that takes the events in order equals the tables at each [RowsMarked], and need not in between. So commit
// the copy at marks, together with their Resume, and roll it back after an error.
//
// It fails with [ErrNotFound] if it cannot resume from After. The reader must then begin again without that.
// A slow reader gets fewer marks, and holds nothing up. The reader owns each event.
func (db *DB) FollowRows(ctx context.Context, stream RowStream) iter.Seq2[RowEvent, error] {
	return func(yield func(RowEvent, error) bool) {
		send := func(event RowEvent) error {
			if !yield(event, nil) {
				return errLoopLeft
			}
			return nil
		}
		n := db.node.Load()
		err := node.CheckToken(ctx, n)
		if err != nil {
			yield(RowEvent{}, db.wrap(err))
			return
		}
		if refusal := node.AsStream(n, func() { err = rowstream.Follow(unchecked(ctx), node.RowSource(n), rowstream.Request(stream), send) }); refusal != nil {
			err = refusal
		}
		if !errors.Is(err, errLoopLeft) {
			yield(RowEvent{}, db.wrap(err))
		}
	}
}
