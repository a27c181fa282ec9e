package tables

import (
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// An Estimator says about how many rows a change would make the fold visit, before the
// change is in the log. One small operation can show or hide any number of rows, and
// whoever admits it may want to apply it speculatively first.
//
// An estimate decides nothing but that. It stops at a limit, so it costs no more than
// that many rows, and after an error it is simply low. It does not foresee the children
// of a row that loses a UNIQUE value.
//
// An Estimator is for one goroutine at a time. The zero Estimator is ready for use.
type Estimator struct {
	conn *pages.Conn
	db   *db

	// These are of the estimate in progress.
	state    *State
	attached bool
	left     int       // rows until the limit
	queue    []subtree // rows whose children have yet to be counted
}

// A subtree is a row, and which of its descendants to count.
type subtree struct {
	table  *table
	key    []byte
	hidden bool   // those that wait for it, and not those that show
	named  uint32 // the least depth of an insert that they name
}

// Close frees its connection.
func (e *Estimator) Close() {
	if e.conn != nil {
		_ = e.conn.Close() // it has only read
	}
	*e = Estimator{}
}

// MayCascade reports whether any of some changes could show or hide rows that it does not write.
func (s *State) MayCascade(c *schema.Catalog, changes op.Rows) bool {
	for i := range changes {
		own := c.TableByNumber(changes[i].Table)
		if t := s.parentTable(own); t != nil && t.mayShowOrHide(own, &changes[i]) {
			return true
		}
	}
	return false
}

// Awaits reports whether a cause mentions an operation that has not come. Any operation may then show or hide rows.
func (s *State) Awaits() bool { return s.awaits }

// parentTable finds a table of some operation's catalog, if any foreign key points at it.
func (s *State) parentTable(own *schema.Table) *table { return s.parents[own.ID] }

// mayShowOrHide reports whether a change may do so to its own row. Own is the table as its author had it,
// which may lack a filter.
func (t *table) mayShowOrHide(own *schema.Table, change *op.Change) bool {
	isFiltered := func(s op.Set) bool { return t.IsFiltered(t.ColumnByID(own.Columns[s.Column].ID)) }
	return change.Verb != op.Update || own.SetsForeignKey(change.Sets) || slices.ContainsFunc(change.Sets, isFiltered)
}

// Cascade counts, up to most, the other rows that a new operation would show or hide in s.
func (e *Estimator) Cascade(s *State, c *schema.Catalog, o *op.Op, most int) int {
	return e.estimate(s, most, func() {
		changes, _ := o.Body.(op.Rows)
		e.addCascades(c, changes, o.Depth, false)
		if s.awaits {
			e.addCaused(getAwaiting, op.Blob(o.ID[:]))
		}
	})
}

// VerdictChanges counts, up to most, the rows that the operations at some positions write, and
// those that changing their verdicts would show or hide in s. The log must have them.
func (e *Estimator) VerdictChanges(s *State, log *oplog.Reader, positions []Pos, most int) int {
	return e.estimate(s, most, func() {
		if len(positions) > 0 {
			const visitsPerPurge = 2 * limit.OpBytes / (8 * limit.KeyBytes) // Judging a change takes about two visits.
			e.left -= visitsPerPurge * len(purgesAfter(s.purges, slices.Min(positions)))
		}
		for _, p := range positions {
			if e.left <= 0 || p > s.Position {
				continue
			}
			e.addCaused(getCaused, op.Int(int64(p)))
			if log.Entry(p).Kind != op.KindRows {
				continue
			}
			record, err := log.Read(p)
			if err != nil {
				return
			}
			_, changes, _ := op.ReadRows(record.Seq, record.Rest)
			e.left -= len(changes) + len(record.Rest)/bytesPerVisit
			if c, err := s.view.CatalogOf(log, p); err == nil {
				e.addCascades(c, changes, record.Depth, true)
			}
		}
	})
}

func (e *Estimator) estimate(s *State, most int, count func()) int {
	e.state, e.left = s, most
	count()
	if e.attached && e.db.err == nil {
		e.conn.Detach()
	} else if e.attached {
		e.conn.Close()
		e.conn = nil
	}
	e.state, e.attached, e.queue = nil, false, nil
	return most - max(e.left, 0)
}

func (e *Estimator) addCascades(c *schema.Catalog, changes op.Rows, depth uint32, eitherWay bool) {
	for i := 0; i < len(changes) && e.left > 0; i++ {
		change := &changes[i]
		own := c.TableByNumber(change.Table)
		t := e.state.parentTable(own)
		if t == nil || !t.mayShowOrHide(own, change) {
			continue
		}
		key := t.layout.appendKey(nil, change.Key)
		if !e.state.referenced.mayHave(key) {
			continue
		}
		if eitherWay {
			e.count(subtree{table: t, key: key}, subtree{table: t, key: key, hidden: true})
			continue
		}
		// An insert that ends nothing counts too, since it may leave an earlier one ended, or the key reused.
		e.count(subtree{table: t, key: key})
		switch {
		case change.Entry != op.First:
			e.count(subtree{table: t, key: key, hidden: true, named: depth})
		case change.Verb != op.Delete:
			e.count(subtree{table: t, key: key, hidden: true})
		}
	}
}

// addCaused counts the rows whose causes mention an operation, as a query lists them, and their descendants.
func (e *Estimator) addCaused(list literal, operation op.Value) {
	if !e.attach() {
		return
	}
	var roots []subtree
	e.db.guard(func() {
		e.db.each(list+` LIMIT ?`, func(s *sqlite3.Stmt) {
			e.left--
			key := slices.Clone(s.ColumnRawBlob(0))
			if t := e.state.numbered[tableNumber(key)]; t != nil && len(t.children) > 0 {
				roots = append(roots, subtree{table: t, key: key}, subtree{table: t, key: key, hidden: true})
			}
		}, operation, op.Int(int64(max(e.left, 0))))
	})
	e.count(roots...)
}

// count goes through subtrees breadth first. The limit ends a cycle.
func (e *Estimator) count(roots ...subtree) {
	if !e.attach() {
		return
	}
	e.db.guard(func() {
		for e.queue = roots; len(e.queue) > 0 && e.left > 0; e.queue = e.queue[1:] {
			if row := e.queue[0]; row.hidden {
				e.countHidden(row)
			} else {
				e.countShown(row)
			}
		}
	})
}

func (e *Estimator) attach() bool {
	if e.conn == nil {
		conn, err := e.state.Snapshot.Store().NewConn()
		if err != nil {
			return false
		}
		e.conn, e.db = conn, newDB(conn)
	}
	if !e.attached {
		e.attached = true
		e.db.ok(e.conn.Attach(e.state.Snapshot))
		e.db.exec(literal(`BEGIN`))
	}
	return e.db.err == nil
}

type someChildren struct{ selectChildren }

func (q someChildren) sql() string { return q.selectChildren.sql() + " LIMIT ?" }

func (e *Estimator) countShown(row subtree) {
	for _, fk := range row.table.children {
		e.db.each(someChildren{selectChildren{fk}}, func(s *sqlite3.Stmt) {
			e.left--
			if len(fk.child.children) > 0 && !fk.Nulls() {
				e.queue = append(e.queue, subtree{table: fk.child, key: fk.child.layout.appendKey(nil, readColumns(nil, s))})
			}
		}, append(decodeKey(nil, row.key), op.Int(int64(max(e.left, 0))))...)
	}
}

func (e *Estimator) countHidden(row subtree) {
	const someWaiting literal = `SELECT child FROM _tw_waiting WHERE parent = ? AND plain IN (0, 1) AND named >= ? LIMIT ?`
	e.db.each(someWaiting, func(s *sqlite3.Stmt) {
		e.left--
		key := s.ColumnRawBlob(0)
		if t := e.state.numbered[tableNumber(key)]; t != nil && len(t.children) > 0 {
			e.queue = append(e.queue, subtree{table: t, key: slices.Clone(key), hidden: true})
		}
	}, op.Blob(row.key), op.Int(int64(row.named)), op.Int(int64(e.left)))
}
