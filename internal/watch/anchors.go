package watch

import (
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// An anchorFinder works out from the log alone whether an anchor holds.
type anchorFinder struct {
	find func(op.ID) oplog.Pos

	// writes has what some operations wrote, so that a large one is not read for each anchor on it.
	writes map[oplog.Pos]map[signedWrite]bool
	size   int

	// These keep the times of one row's writes, by position and place, under one generation of verdicts. See times.go.
	findTimes  timeFinder
	times      map[merge.Stamp]int64
	timesOf    merge.RowKey
	timesUnder uint64
}

// A signedWrite is a row, and the time of a change to it without its anchors.
type signedWrite struct {
	table  schema.TableID
	key    string
	timeMs int64
}

func newAnchorFinder(s Source) *anchorFinder {
	return &anchorFinder{findTimes: timesIn(s), find: func(id op.ID) oplog.Pos {
		return inspect(s, func(r *replica.Replica) oplog.Pos { return r.Log.Find(id) })
	}}
}

// holds reports whether an anchor of a change to a row names a live write.
func (f *anchorFinder) holds(log *oplog.Reader, view *ledger.View, anchor op.Anchor, table schema.TableID, key []byte) bool {
	p := f.find(anchor.Op)
	isLive := p != 0 && p <= view.Len && !view.Cancelled.Has(p)
	return isLive && f.writesOf(log, view, p)[signedWrite{table, string(key), anchor.Time}]
}

// writesOf is empty if the log cannot be read, and the reader then keeps the error.
func (f *anchorFinder) writesOf(log *oplog.Reader, view *ledger.View, p oplog.Pos) map[signedWrite]bool {
	if writes, found := f.writes[p]; found || !log.Entry(p).Kind.MayHaveRows() {
		return writes
	}
	writes := map[signedWrite]bool{}
	err := visitWrites(log, view, p, func(table *schema.Table, c *op.RawChange, at merge.Stamp) {
		writes[signedWrite{table.ID, string(c.Key), at.Time + c.Lift}] = true
	})
	if err != nil {
		return nil
	}
	if f.writes == nil || f.size > limit.Changes {
		f.writes, f.size = map[oplog.Pos]map[signedWrite]bool{}, 0
	}
	f.writes[p], f.size = writes, f.size+len(writes)
	return writes
}
