package node

import (
	"cmp"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A delete that precedes one of this device's updates still ends its row, unless the row has been
// inserted again since. That insert may be anywhere in the log, so an overwriteWatch asks the row's history.

// An insertFinder lists the operations that insert a row, live or not.
type insertFinder func(table schema.TableID, key string) ([]oplog.Pos, error)

// insertsOf is the node's insertFinder. It takes a flush.
func (n *Node) insertsOf(table schema.TableID, key string) ([]oplog.Pos, error) {
	latest, err := locked(n, n.projector.flushed)
	if err != nil {
		return nil, err
	}
	defer latest.Release()
	return latest.Inserts(n.life, table, []byte(key))
}

// isInsertedAfter reports whether a live insert of own's row, among the operations that
// have been taken, follows a delete in the order of writes. A failure is kept in w.err.
func (w *overwriteWatch) isInsertedAfter(deleted merge.Stamp, own *ownChange) bool {
	ids := idsOf{log: w.log}
	if own.inserted.After(deleted, ids) {
		return true
	}
	ops, err := w.inserts(own.table, own.key)
	for _, p := range ops {
		if err != nil || p > w.taken || w.view.Cancelled.Has(p) {
			continue
		}
		err = w.readChanges(p, func(table *schema.Table, raw *op.RawChange, stamp merge.Stamp) {
			isInsert := raw.Verb == op.Insert && table.ID == own.table && string(raw.Key) == own.key
			if isInsert && stamp.After(own.inserted, ids) {
				own.inserted = stamp
			}
		})
	}
	w.err = cmp.Or(w.err, err)
	return own.inserted.After(deleted, ids)
}
