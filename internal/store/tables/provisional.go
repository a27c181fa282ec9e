package tables

import (
	"context"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// A speculation can fold an operation that is not in the log yet, to get a large cascade out
// of the way. Nobody knows which position that will have, so it takes a provisional one.
// Once it is in the log, one step cancels it under that position and applies it under the
// true one, which changes no row. The provisional writes stay in their rows' histories,
// cancelled for ever.

// firstProvisional is above any position of a log.
const firstProvisional = bitmap.MaxPos + 1

// A provisionalOp is an operation that has been folded under a provisional position.
type provisionalOp struct {
	author    op.Key
	partition string
	rowsOp
	live bool
}

// foldProvisional folds a valid operation, whose catalog is c.
func (f *fold) foldProvisional(o *op.Op, c *schema.Catalog) {
	time, rows, err := op.SplitRows(o.Seq, o.Rest())
	f.db.ok(err)
	s := &provisionalOp{author: o.Author, partition: o.Partition, live: true}
	s.rowsOp = rowsOp{pos: firstProvisional + f.position, id: o.ID, depth: o.Depth, time: time, rows: rows, catalog: c}
	f.provisional = s
	f.enqueue(&s.rowsOp, record|apply)
	f.arrive(s.pos)
	f.settle()
}

// findProvisional is where the operation that was folded ahead is among those that the fold has
// yet to follow up to v, or zero.
func (f *fold) findProvisional(log *oplog.Reader, v ledger.View) Pos {
	for p, e := range log.Entries(f.position+1, v.Len) {
		if e.ID == f.provisional.id {
			return p
		}
	}
	return 0
}

// confirm follows the log up to the operation that was folded ahead, and gives that its
// true position. The verdicts stay as they are, so no row needs its provisional writes again.
func (f *fold) confirm(v ledger.View) {
	s, at := f.provisional, f.findProvisional(f.log, v)
	v.Cancelled = f.cancelled
	f.judge(v)
	f.replay(context.Background(), at-1)
	f.settle()

	o, err := read(f.log, v, at)
	f.db.ok(err)
	s.live = false
	f.enqueue(&s.rowsOp, cancel)
	f.append(&o)
	f.settle()
	f.provisional = nil
}
