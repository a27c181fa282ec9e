package tables

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/limit"
	"tidewatch.example/tidewatch/internal/merge"
	"tidewatch.example/tidewatch/internal/op"
)

// Work is done in steps. A step first sorts its changes by row, and then visits
// each row once, parents' tables first and in key order. So a row that is
// written a thousand times, or deleted and inserted again, costs its net change.

// An action is what a step does with an operation's changes.
type action uint8

const (
	record action = 1 << iota // they are new to the history
	apply
	cancel
)

// An edit is one change waiting for its row's turn.
type edit struct {
	change *op.Change
	slots  []int // of the change's columns
	write  merge.Stamp
	action action
	next   int32 // the row's next edit
}

// A touch is a row that a step must visit. Edits are numbered from 1.
type touch struct {
	key         string
	first, last int32
}

// scratch is memory that is reused from row to row.
type scratch struct {
	row                      merge.Row
	items                    []merge.Item
	key, before, after, args []op.Value
	buf                      []byte
}

// enqueue adds an operation to the current step.
func (f *fold) enqueue(o *rowsOp, a action) {
	for place := range o.rows {
		c := &o.rows[place]
		b := f.bind(o.catalog.Tables[c.Table])
		if b.table == nil {
			return
		}
		write := merge.Stamp{Time: o.time + c.Lift, Depth: o.depth, Pos: o.pos, Place: place}
		f.edits = append(f.edits, edit{change: c, slots: b.slots, write: write, action: a})
		n, t := int32(len(f.edits)), b.table
		f.buf = t.layout.appendKey(f.buf[:0], c.Key)
		if i, ok := t.index[string(f.buf)]; ok {
			f.edits[t.touched[i].last-1].next, t.touched[i].last = n, n
			continue
		}
		if t.index == nil {
			t.index = map[string]int{}
		}
		key := string(f.buf)
		t.index[key], t.touched = len(t.touched), append(t.touched, touch{key, n, n})
	}
	f.stepBytes += o.bytes
}

func (f *fold) stepFull() bool {
	return len(f.edits) >= f.options.StepChanges || f.stepBytes >= limit.TableStepBytes
}

// settle finishes the current step.
func (f *fold) settle() {
	for _, t := range f.order {
		if len(t.touched) == 0 {
			continue
		}
		slices.SortFunc(t.touched, func(a, b touch) int {
			if c := strings.Compare(a.key, b.key); c != 0 {
				return c
			}
			return cmp.Compare(b.first, a.first) // keep the one with the edits
		})
		rows := slices.CompactFunc(t.touched, func(a, b touch) bool { return a.key == b.key })
		if rows = f.visit(t, rows); len(rows) > 0 {
			f.fetchWanted()
			if len(f.visit(t, rows)) > 0 {
				f.db.ok(fmt.Errorf("%w: a row of %s has a write that the log lacks", ErrDamaged, t.Name))
			}
		}
		if t.touched = recycle(t.touched); t.touched == nil {
			t.index = nil
		}
		clear(t.index)
	}
	f.edits, f.stepBytes, f.fetched = recycle(f.edits), 0, nil
	f.rows.trim(f.options.CacheBytes / 2)
}

// recycle empties a slice, and keeps its memory unless a burst made it large.
func recycle[T any](s []T) []T {
	if cap(s) > 8192 {
		return nil
	}
	clear(s)
	return s[:0]
}

// visit settles rows, and returns those that must first have f.wanted fetched.
func (f *fold) visit(t *table, rows []touch) (unsettled []touch) {
	for _, r := range rows {
		if f.db.err != nil {
			return nil
		}
		if !f.settleRow(t, r) {
			unsettled = append(unsettled, r)
		}
		f.rows.trim(2 * f.options.CacheBytes)
	}
	return unsettled
}

// settleRow makes a row's edits and shows the result. It changes nothing, and
// returns false, if it needs a value from the log.
func (f *fold) settleRow(t *table, r touch) bool {
	cached, row := f.rows.get(r.key), &f.row
	f.db.ok(asDamage(row.Decode(cached.state)))
	f.key = f.key[:0]
	if r.first != 0 {
		f.key = append(f.key, f.edits[r.first-1].change.Key...)
	} else {
		f.key = decodeKey(f.key, append(f.buf[:0], r.key...))
	}
	if row.Shown {
		f.before = t.values(f.before, f.key, row)
	}
	wanted := len(f.wanted)
	for n := r.first; n != 0; n = f.edits[n-1].next {
		f.edit(row, &f.edits[n-1])
	}
	if !f.db.ok(asDamage(row.Resolve(&f.archive, f))) || len(f.wanted) > wanted {
		return false
	}
	showed := row.Shown
	if row.Shown = row.Exists(); row.Shown {
		f.after = t.values(f.after, f.key, row)
		row.Shown = f.parentsShow(t, r.key)
	}
	if r.first == 0 && showed == row.Shown {
		return true
	}
	f.show(t, r.key, showed, row.Shown)
	f.db.ok(row.Spill(&f.archive, f.options.TailBytes))
	f.buf = row.Append(f.buf[:0])
	f.rows.put(cached, f.buf)
	return true
}

func (f *fold) edit(row *merge.Row, e *edit) {
	f.items = appendItems(f.items[:0], e.change, e.slots)
	if e.action&record != 0 {
		row.Record(e.write, f.items)
		f.db.ok(row.Spill(&f.archive, 5*f.options.TailBytes))
	}
	if e.action&apply != 0 {
		row.Apply(e.write, f.items, f)
	}
	if e.action&cancel != 0 {
		row.Cancel(e.write, f.items, f)
	}
}

func appendItems(items []merge.Item, c *op.Change, slots []int) []merge.Item {
	switch c.Verb {
	case op.Insert:
		items = append(items, merge.Item{Slot: merge.Existence, Value: merge.Present})
	case op.Delete:
		items = append(items, merge.Item{Slot: merge.Existence, Value: merge.Absent})
	}
	for _, s := range c.Sets {
		items = append(items, merge.Item{Slot: slots[s.Column], Add: s.Add, Value: s.Value})
	}
	return items
}

// show brings the app's table and the hash from f.before to f.after.
func (f *fold) show(t *table, key string, showed, shows bool) {
	switch {
	case showed && shows:
		f.update(t)
	case showed:
		f.db.exec(deleteRow{t}, f.key...)
		f.hash.note(t, f.before, false)
		for _, child := range t.children {
			child.recheckChildren(f.db, f.key)
		}
	case shows:
		f.db.exec(insertRow{t}, f.after...)
		f.hash.note(t, f.after, true)
		if len(t.children) > 0 {
			f.wake(key)
		}
	}
}

func (f *fold) update(t *table) {
	var changed columnMask
	for _, c := range t.hashOrder {
		if f.before[c] != f.after[c] {
			changed |= maskOf(c)
		}
	}
	if changed == 0 {
		return
	}
	f.args = f.args[:0]
	for _, c := range t.hashOrder {
		if changed&maskOf(c) != 0 {
			f.args = append(f.args, f.after[c])
		}
	}
	f.args = append(f.args, f.key...)
	f.db.exec(updateRow{t, changed}, f.args...)
	f.hash.note(t, f.before, false)
	f.hash.note(t, f.after, true)
}

// Children that show are found through the app's table. Every row that exists
// but is hidden has an entry in _tw_waiting under one parent that does not show.
// Entries may outlive their reason, which costs only a needless look.
const (
	addWaiting    literal = `INSERT OR IGNORE INTO _tw_waiting VALUES (?, ?)`
	selectWaiting literal = `SELECT child FROM _tw_waiting WHERE parent = ?`
	deleteWaiting literal = `DELETE FROM _tw_waiting WHERE parent = ?`
)

// parentsShow reports whether every row that f.after points at shows. If not,
// the row waits for one that does not.
func (f *fold) parentsShow(t *table, key string) bool {
	for i, fk := range t.ForeignKeys {
		f.args = f.args[:0]
		for _, c := range fk.Columns {
			f.args = append(f.args, f.after[c])
		}
		if slices.Contains(f.args, op.Value{}) {
			continue
		}
		f.buf = t.parents[i].layout.appendKey(f.buf[:0], f.args)
		if parent := f.rows.get(string(f.buf)); !merge.Shown(parent.state) {
			f.db.exec(addWaiting, blobOf(parent.key), blobOf(key))
			return false
		}
	}
	return true
}

// wake rechecks the rows that waited for a parent.
func (f *fold) wake(parent string) {
	found := false
	f.db.each(selectWaiting, func(s *sqlite3.Stmt) {
		found = true
		key := s.ColumnRawBlob(0)
		if t := f.numbered[binary.BigEndian.Uint16(key)]; t != nil {
			t.recheck(string(key))
		}
	}, blobOf(parent))
	if found {
		f.db.exec(deleteWaiting, blobOf(parent))
	}
}
