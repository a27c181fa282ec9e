package tables

import (
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An insert's generation counts only while its cause holds. _tw_causes lists, for each
// operation, the rows that have an insert whose cause mentions it.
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

// causeOf gives the terms of the cause of one of o's changes their positions.
func (f *fold) causeOf(o *rowsOp, c *op.RawChange) (cause [][]merge.Term) {
	if len(c.Cause) > 0 && o.parents == nil {
		var err error
		o.parents, err = parentsByID(f.log, o.pos)
		if !f.db.ok(err) {
			return nil
		}
	}
	for _, raw := range c.Cause {
		terms := make([]merge.Term, len(raw))
		for i, term := range raw {
			terms[i] = merge.Term{Pos: o.parents[term.Parent], Cancelled: term.Cancelled}
		}
		cause = append(cause, terms)
	}
	return cause
}

// watchCause has a row reconsidered whenever the verdict changes on an operation in a cause.
func (f *fold) watchCause(cause [][]merge.Term, row []byte) {
	var positions []Pos
	for _, terms := range cause {
		for _, term := range terms {
			positions = append(positions, term.Pos)
		}
	}
	slices.Sort(positions)
	for _, p := range slices.Compact(positions) {
		f.db.exec(addCause, op.Int(int64(p)), op.Blob(row))
	}
}

// A causeCursor goes through operations whose verdicts have changed, in the
// log's order. It skips from one cause to the next, as most operations are in none.
type causeCursor struct {
	fold *fold
	next Pos // no operation between the last one and this is in a cause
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
