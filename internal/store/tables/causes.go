package tables

import (
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An insert's generation counts only while its cause is in force. _tw_causes lists,
// for each operation, the rows that have an insert with that cause.
const (
	addCause  literal = `INSERT OR IGNORE INTO _tw_causes VALUES (?, ?)`
	getCaused literal = `SELECT key FROM _tw_causes WHERE cause = ?`
	nextCause literal = `SELECT cause FROM _tw_causes WHERE cause > ? LIMIT 1`
)

// parentsByID is an operation's parents in the order in which its body numbers them.
func parentsByID(log *oplog.Reader, p Pos) ([]Pos, error) {
	record, err := log.Read(p)
	if err != nil {
		return nil, err
	}
	ids := make(map[Pos]op.ID, len(record.Parents))
	for _, parent := range record.Parents {
		ids[parent] = log.ID(parent)
	}
	slices.SortFunc(record.Parents, func(a, b Pos) int { return ids[a].Compare(ids[b]) })
	return record.Parents, nil
}

// causeOf is the position of the cause of one of o's changes, or zero.
func (f *fold) causeOf(o *rowsOp, c *op.RawChange) Pos {
	if c.Cause == 0 {
		return 0
	}
	if o.parents == nil {
		var err error
		o.parents, err = parentsByID(f.log, o.pos)
		if !f.db.ok(err) {
			return 0
		}
	}
	return o.parents[c.Cause-1]
}

// A causeCursor goes through operations that have come into force or left it, in the
// log's order. It skips from one cause to the next, as most operations are none.
type causeCursor struct {
	fold *fold
	next Pos // no operation between the last one and this is a cause
}

// verdictChanged has the current step work out again the generations that depend on p.
func (c *causeCursor) verdictChanged(p Pos) {
	if p < c.next {
		return
	}
	f, cause := c.fold, op.Int(int64(p))
	f.db.each(getCaused, func(s *sqlite3.Stmt) {
		f.revisit(touch{key: string(s.ColumnRawBlob(0)), recheck: true, reconsider: true})
	}, cause)
	c.next = math.MaxInt64
	f.db.each(nextCause, func(s *sqlite3.Stmt) { c.next = Pos(s.ColumnInt64(0)) }, cause)
}

// lapse changes which live operations are not in force.
func (f *fold) lapse(next bitmap.Set) {
	lapsed, restored := bitmap.Diff(f.lapsed, next)
	f.lapsed = next
	for _, positions := range [][]Pos{lapsed, restored} {
		causes := causeCursor{fold: f}
		for _, p := range positions {
			causes.verdictChanged(p)
		}
	}
	if len(lapsed)+len(restored) > 0 {
		f.settle()
	}
}
