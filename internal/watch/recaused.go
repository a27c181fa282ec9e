package watch

import (
	"cmp"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An insert after a cascade leaves this device's additions out only while its cause holds. That
// can begin long after the insert came, when an operation on some other row is rejudged or
// arrives. This file has an overwriteWatch find that out.

// cascadeBefore is where in the log the cause of the insert at p came to hold, or zero if it does not hold.
func (w *overwriteWatch) cascadeBefore(cause op.Cause, p oplog.Pos) (cascade oplog.Pos) {
	for _, terms := range cause {
		last, holds := oplog.Pos(0), true
		for _, term := range terms {
			at := w.log.Find(term.Op)
			if at == 0 || at > w.view.Len {
				at, w.awaited[term.Op] = 0, true
			}
			w.mentioned[at] = true
			isLive := at != 0 && !w.view.Cancelled.Has(at) && slices.Contains([]string{schema.Root, w.partitionAt(p)}, w.partitionAt(at))
			last, holds = max(last, at), holds && isLive != term.Cancelled
		}
		if holds {
			last = cmp.Or(last, p)
			cascade = min(cmp.Or(cascade, last), last)
		}
	}
	return cascade
}

// mentionsNews reports whether a cause mentions an operation for which the log is being read again.
func (w *overwriteWatch) mentionsNews(cause op.Cause) bool {
	return w.isNews != nil && slices.ContainsFunc(slices.Concat(cause...), func(term op.Term) bool { return w.isNews(w.log.Find(term.Op)) })
}

// watchesCounts reports whether a watched change may have counts that a cause can leave out.
func (w *overwriteWatch) watchesCounts() bool {
	return slices.ContainsFunc(w.queue, func(own *ownChange) bool {
		t := w.view.Catalog.TableByID(own.table)
		if t == nil || len(t.ForeignKeys)+len(t.Uniques) == 0 {
			return false
		}
		return slices.ContainsFunc(own.columns, func(write columnWrite) bool { return isCounter(t, write.id) })
	})
}

func isCounter(t *schema.Table, id schema.ColumnID) bool {
	column := t.ColumnByID(id)
	return column >= 0 && t.Columns[column].Counter
}

// mayBeCauses reports whether one of some operations may be in a cause that leaves a watched count out.
func (w *overwriteWatch) mayBeCauses(ops []oplog.Pos) bool {
	isMentioned := func(p oplog.Pos) bool { return w.mentioned[p] }
	return (w.unread || slices.ContainsFunc(ops, isMentioned)) && w.watchesCounts()
}

// noteArrival is told of each operation that is taken.
func (w *overwriteWatch) noteArrival(p oplog.Pos) {
	w.isStale = w.isStale || w.awaited[w.log.Entry(p).ID]
}

// takeAwaited follows a scan of the operations from one position up to another. It returns what earlier inserts
// overwrite because their causes mention one of those, and the watch to go on with. A watch that was
// resumed does not know what is awaited, and goes by the last operation that any cause mentions.
func (w *overwriteWatch) takeAwaited(from, lastCause oplog.Pos, tips func() []oplog.Pos, upto oplog.Pos) (*overwriteWatch, []overwrite, error) {
	isStale := w.isStale || w.unread && from <= min(lastCause, upto)
	w.isStale = false
	if !isStale || !w.watchesCounts() {
		return w, nil, nil
	}
	again, found, err := w.reread(tips(), upto, upto, func(p oplog.Pos) bool { return p >= from })
	return again, slices.DeleteFunc(found, func(o overwrite) bool { return o.by >= from || !again.recaused[o] }), err
}
