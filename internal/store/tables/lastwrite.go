package tables

import (
	"cmp"
	"fmt"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// A WriteFinder answers questions about the writes to single rows of one state. It is for one goroutine at a time.
type WriteFinder struct {
	conn *pages.Conn
	fold *fold
}

// NewWriteFinder opens a finder, which the caller must Close. S must come from Flush.
func NewWriteFinder(s *State, log *oplog.Reader) (*WriteFinder, error) {
	if !s.flushed {
		return nil, ErrUnflushed
	}
	if err := s.standIn.refuseIfClosed(); err != nil {
		return nil, err
	}
	conn, err := s.Snapshot.Store().NewConn()
	if err != nil {
		return nil, err
	}
	w := &WriteFinder{conn: conn, fold: newFold(conn, Options{}.withDefaults())}
	if err = conn.Attach(s.Snapshot); err == nil {
		err = w.fold.resume(s, log)
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// Close frees the finder.
func (w *WriteFinder) Close() { _ = w.conn.Close() }

// Last is the last live write to a row in the order of merging. It is zero if the row does not show,
// or is in a group that is not followed. The table must be in the state's catalog.
func (w *WriteFinder) Last(table schema.TableID, key []op.Value) (last merge.Stamp, err error) {
	f := w.fold
	f.db.guard(func() {
		row := f.own.decode(f.rows.peek(string(f.layoutOf(table).appendKey(nil, key))))
		if !row.Shown || f.hides(f.tableOf(f.catalog.TableByID(table)), key) {
			return
		}
		f.own.layout = f.layoutOf(table)
		last, err = row.LastLive(&f.own.archive, f.own)
	})
	if err = cmp.Or(asDamage(err), w.conn.Cause(f.db.err)); err != nil {
		return merge.Stamp{}, fmt.Errorf("find a row's last write: %w", err)
	}
	return last, nil
}
