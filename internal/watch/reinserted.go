package watch

import (
	"cmp"
	"errors"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A delete that precedes one of this device's updates still ends its row, unless the row has been
// inserted again since. That insert may be anywhere in the log, so an overwriteWatch asks the row's history.

// An insertFinder asks a source about the inserts of a row. Each call takes a flush, and fails with tables.ErrNoTable after a drop.
type insertFinder struct{ source Source }

func (f insertFinder) list(table schema.TableID, key string) ([]oplog.Pos, error) {
	latest, err := f.source.Flushed()
	if err != nil {
		return nil, err
	}
	defer latest.Release()
	return latest.Inserts(f.source.Life(), table, []byte(key))
}

// isInsertedAfter reports whether a live insert of own's row, among the operations that
// have been taken, follows a delete in the order of writes. A failure is kept in w.err.
func (w *overwriteWatch) isInsertedAfter(deleted merge.Stamp, own *ownChange) bool {
	ids := idsOf{log: w.log}
	if own.inserted.After(deleted, ids) {
		return true
	}
	w.err = cmp.Or(w.err, w.findInserts(own))
	return own.inserted.After(deleted, ids)
}

// findInserts brings own.inserted up to date.
func (w *overwriteWatch) findInserts(own *ownChange) error {
	found, err := w.inserts.list(own.table, own.key)
	if errors.Is(err, tables.ErrNoTable) {
		return w.searchForInserts(own)
	}
	for _, p := range found {
		if err == nil && p <= w.taken && p != own.inserted.Pos {
			err = w.noteInserts(p, own)
		}
	}
	return err
}

// searchForInserts is findInserts for a table that has been dropped, with the histories of its rows.
// One pass over the log serves all the watched changes.
func (w *overwriteWatch) searchForInserts(own *ownChange) error {
	for p := own.searched + 1; p <= w.taken; p++ {
		if err := w.noteInserts(p, own); err != nil {
			return err
		}
	}
	from := own.searched
	for _, watched := range w.queue {
		if watched.searched >= from {
			watched.searched = w.taken
		}
	}
	return nil
}

// noteInserts records the inserts of the operation at p, if it is live, in own and in the watched changes.
// So an operation that inserts many of their rows is read once.
func (w *overwriteWatch) noteInserts(p oplog.Pos, own *ownChange) error {
	if w.view.Cancelled.Has(p) {
		return nil
	}
	return w.readChanges(p, func(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) {
		note := func(change *ownChange) {
			isOfItsRow := table.ID == change.table && string(raw.Key) == change.key
			if raw.Verb == op.Insert && isOfItsRow && stamp.After(change.inserted, idsOf{log: w.log}) {
				change.inserted = stamp
			}
		}
		note(own) // It may be a copy.
		for _, watched := range w.byKey[string(raw.Key)] {
			note(watched)
		}
	})
}
