package tables

import (
	"math"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An insert ends what it has seen only while its cause holds. _tw_causes lists, for each
// operation, the rows that have an insert whose cause mentions it. _tw_awaited does the
// same for the ids that had not come by then, which need never come. Both give a row by its
// number in _tw_retyped, since a key may be a thousand times as long as a term.
const (
	addRetyped literal = `INSERT INTO _tw_retyped (key, partition) VALUES (?, ?)
		ON CONFLICT DO UPDATE SET partition = excluded.partition RETURNING number`

	addCause  literal = `INSERT OR IGNORE INTO _tw_causes VALUES (?, ?)`
	getCaused literal = `SELECT key FROM _tw_causes CROSS JOIN _tw_retyped USING (number) WHERE cause = ?`
	nextCause literal = `SELECT cause FROM _tw_causes WHERE cause > ? LIMIT 1`

	addAwaited  literal = `INSERT OR IGNORE INTO _tw_awaited VALUES (?, ?)`
	getAwaiting literal = `SELECT key, partition, number FROM _tw_awaited CROSS JOIN _tw_retyped USING (number) WHERE id = ?`
	dropAwaited literal = `DELETE FROM _tw_awaited WHERE id = ?`
	anyAwaited  literal = `SELECT 1 FROM _tw_awaited LIMIT 1`
)

// mayBeCause reports whether the operation at p can be live for a cause in a partition. One
// in another group cannot, since what a partition shows depends on it and the root alone.
func (f *fold) mayBeCause(p Pos, partition string) bool {
	own := f.partitionOfOp(p)
	return own == schema.Root || own == partition
}

// watchCause gives the terms of a cause in o their positions. It has the row reconsidered
// whenever one of those operations comes, or the verdict on it changes.
func (f *fold) watchCause(o *rowsOp, cause op.Cause, row []byte) merge.Cause {
	partition := f.partitionOfOp(o.pos)
	if o.found == nil {
		o.found = map[op.ID]Pos{}
	}
	var number op.Value
	f.db.each(addRetyped, func(s *sqlite3.Stmt) { number = op.Int(s.ColumnInt64(0)) }, op.Blob(row), op.Text(partition))
	alternatives, isWatched := make([][]merge.Term, len(cause)), map[op.ID]bool{}
	for i, terms := range cause {
		for _, term := range terms {
			p, isKnown := o.found[term.Op]
			if !isKnown {
				if p = f.log.Find(term.Op); p > f.position || p != 0 && !f.mayBeCause(p, partition) {
					p = 0
				}
				o.found[term.Op] = p
			}
			alternatives[i] = append(alternatives[i], merge.Term{Pos: p, Awaited: term.Op, Cancelled: term.Cancelled})
			switch {
			case isWatched[term.Op]:
			case p != 0:
				f.addCause(p, number)
			default:
				f.db.exec(addAwaited, op.Blob(term.Op[:]), number)
				f.awaits = true
			}
			isWatched[term.Op] = true
		}
	}
	return merge.MakeCause(alternatives)
}

// addCause notes that the row with that number has a cause which mentions the operation at p.
func (f *fold) addCause(p Pos, number op.Value) {
	f.db.exec(addCause, op.Int(int64(p)), number)
}

func (f *fold) partitionOfOp(p Pos) string {
	if p >= firstProvisional {
		return f.provisional.partition
	}
	return f.log.PartitionOf(f.log.Entry(p).Author)
}

// arrive tells the rows whose causes await the operation at p that it has come. If that position
// is provisional, they go on awaiting its true one.
func (f *fold) arrive(p Pos) {
	id := f.own.ID(p)
	type retyped struct {
		key    string
		number int64
	}
	var rows []retyped
	wasAwaited := false
	f.db.each(getAwaiting, func(s *sqlite3.Stmt) {
		wasAwaited = true
		if f.mayBeCause(p, s.ColumnText(1)) {
			rows = append(rows, retyped{string(s.ColumnRawBlob(0)), s.ColumnInt64(2)})
		}
	}, op.Blob(id[:]))
	for _, r := range rows {
		cached, state := f.rows.get(r.key)
		row := f.own.decode(state)
		row.NoteArrival(p)
		f.rows.put(cached, row.Append(nil))
		f.rows.trim(f.options.burstBytes())
		f.addCause(p, op.Int(r.number))
		f.reconsider(r.key)
	}
	if wasAwaited && p < firstProvisional {
		f.db.exec(dropAwaited, op.Blob(id[:]))
		f.loadAwaits()
	}
}

func (f *fold) loadAwaits() {
	f.awaits = false
	f.db.each(anyAwaited, func(*sqlite3.Stmt) { f.awaits = true })
}

// reconsider has the current step work out again what a row's inserts end.
func (f *fold) reconsider(key string) { f.revisit(touch{key: key, recheck: true, reconsider: true}) }

// A causeCursor goes through operations whose verdicts have changed, in the
// log's order. It skips from one cause to the next, as most operations are in none.
type causeCursor struct {
	fold *fold
	next Pos // no operation between the last one and this is in a cause
}

// verdictChanged has the current step reconsider the rows whose causes mention p.
func (c *causeCursor) verdictChanged(p Pos) {
	if p < c.next {
		return
	}
	f, cause := c.fold, op.Int(int64(p))
	f.db.each(getCaused, func(s *sqlite3.Stmt) { f.reconsider(string(s.ColumnRawBlob(0))) }, cause)
	c.next = math.MaxInt64
	f.db.each(nextCause, func(s *sqlite3.Stmt) { c.next = Pos(s.ColumnInt64(0)) }, cause)
}
