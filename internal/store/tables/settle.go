package tables

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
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
	slots    []int // of the change's columns
	write    merge.Stamp
	from, to uint32 // in fold.sets
	verb     op.Verb
	action   action
	next     int32 // the row's next edit
}

// A touch is a row that a step must visit. Edits are numbered from 1.
type touch struct {
	key         string
	first, last int32
	recheck     bool // a row that it points at has come or gone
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
		from := len(f.sets)
		f.sets = append(f.sets, c.Sets...)
		f.edits = append(f.edits, edit{slots: b.slots, write: write, from: uint32(from), to: uint32(len(f.sets)), verb: c.Verb, action: a})
		n, t := int32(len(f.edits)), b.table
		f.buf = append(t.layout.appendKey(f.buf[:0], nil), c.Key...)
		if i, ok := t.index[string(f.buf)]; ok {
			f.edits[t.touched[i].last-1].next, t.touched[i].last = n, n
			continue
		}
		if t.index == nil {
			t.index, t.touched = make(map[string]int, t.usual), slices.Grow(t.touched, t.usual)
		}
		key := string(f.buf)
		t.index[key], t.touched = len(t.touched), append(t.touched, touch{key: key, first: n, last: n})
	}
	f.stepBytes += o.bytes
}

func (f *fold) stepFull() bool {
	return len(f.edits) >= f.options.StepChanges || f.stepBytes >= f.options.StepBytes
}

// settle finishes the current step.
func (f *fold) settle() {
	defer f.crew.dismiss()
	for _, t := range f.order {
		if len(t.touched) == 0 {
			continue
		}
		t.usual = len(t.index)
		f.settleTable(t)
		if t.touched = recycle(t.touched); t.touched == nil {
			t.index = nil
		}
		clear(t.index)
	}
	if f.sets = f.sets[:0]; cap(f.sets) > keptSets {
		f.sets = nil
	}
	f.edits, f.stepBytes, f.fetched = recycle(f.edits), 0, nil
	f.rows.trim(f.options.CacheBytes / 2)
}

// settleTable visits the touched rows, and then again those that lost a winner
// and need the next one's value from a large operation.
func (f *fold) settleTable(t *table) {
	rows, wanted := f.visit(t, distinct(t.touched))
	for len(rows) > 0 && f.db.err == nil {
		f.fetched = map[merge.Stamp][]merge.Item{}
		f.fetch(wanted[0], math.MaxInt) // so that every round settles a row
		f.fetch(slices.Concat(wanted[1:]...), f.options.StepBytes)
		before := len(rows)
		if rows, wanted = f.visit(t, rows); len(rows) == before {
			f.db.ok(fmt.Errorf("%w: a row of %s has a write that the log lacks", ErrDamaged, t.Name))
		}
	}
}

// distinct sorts rows by key, and makes one touch of each row's.
func distinct(rows []touch) []touch {
	slices.SortFunc(rows, func(a, b touch) int { return strings.Compare(a.key, b.key) })
	kept := rows[:1]
	for _, r := range rows[1:] {
		if last := &kept[len(kept)-1]; last.key == r.key {
			last.first, last.recheck = max(last.first, r.first), true // only one has edits
		} else {
			kept = append(kept, r)
		}
	}
	return kept
}

const keptSets = 64 << 10

// recycle empties a slice, and keeps its memory unless a burst made it large.
func recycle[T any](s []T) []T {
	if cap(s) > 8192 {
		return nil
	}
	clear(s)
	return s[:0]
}

// visit settles rows, but for those that must first have writes fetched.
func (f *fold) visit(t *table, rows []touch) (again []touch, wanted [][]merge.Stamp) {
	// A row that was not cached will probably not be written again soon. In a
	// small step it is saved while its pages are at hand, which costs the same
	// as later and keeps flushes short. A large step gains more by sorting.
	writeThrough := len(rows) < f.options.CrewRows
	finish := func(o *outcome) {
		if o.loaded {
			o.cached = f.rows.add(o.key, o.stored)
		}
		if len(o.wanted) > 0 {
			again, wanted = append(again, o.touch), append(wanted, o.wanted)
			return
		}
		if f.commit(t, o); writeThrough && o.loaded && o.cached.dirty {
			f.rows.save(&f.rows.young, o.cached)
		}
	}
	for len(rows) > 0 && f.db.err == nil {
		n := f.crew.merge(f, t, rows, finish)
		if n == 0 {
			f.outcome.begin(rows[0], &f.rows)
			if n = 1; f.own.merge(t, &f.outcome) {
				finish(&f.outcome)
			}
		}
		rows = rows[n:]
		f.rows.trim(2 * f.options.CacheBytes)
	}
	return again, wanted
}

// commit stores an outcome, and brings the app's table and the hash into line.
func (f *fold) commit(t *table, o *outcome) {
	sameParents := o.showed && !o.recheck && o.changed&t.foreign == 0
	shows := o.exists && (sameParents || f.parentsShow(t, o))
	switch {
	case o.showed && shows:
		f.update(t, o)
	case o.showed:
		f.db.exec(deleteRow{t}, o.primary...)
		f.hash.note(o.was, false)
		for _, child := range t.children {
			child.recheckChildren(f.db, o.primary)
		}
	case shows:
		f.db.exec(insertRow{t}, o.values...)
		f.hash.note(o.is, true)
		if len(t.children) > 0 {
			f.wake(o.key)
		}
	}
	if o.first == 0 && o.showed == shows {
		return
	}
	if o.tail > f.options.TailBytes {
		row := f.own.decode(o.state)
		f.db.ok(row.Spill(&f.own.archive))
		o.state = row.Append(o.state[:0])
	}
	merge.SetShown(o.state, shows)
	f.rows.put(o.cached, o.state)
}

func (f *fold) update(t *table, o *outcome) {
	if o.changed == 0 {
		return
	}
	f.args = f.args[:0]
	for _, c := range t.hashOrder {
		if o.changed&maskOf(c) != 0 {
			f.args = append(f.args, o.values[c])
		}
	}
	f.args = append(f.args, o.primary...)
	f.db.exec(updateRow{t, o.changed}, f.args...)
	f.hash.note(o.was, false)
	f.hash.note(o.is, true)
}

// Children that show are found through the app's table. Every row that exists
// but is hidden has an entry in _tw_waiting under one parent that does not show.
// Entries may outlive their reason, which costs only a needless look.
const (
	addWaiting    literal = `INSERT OR IGNORE INTO _tw_waiting VALUES (?, ?)`
	selectWaiting literal = `SELECT child FROM _tw_waiting WHERE parent = ?`
	deleteWaiting literal = `DELETE FROM _tw_waiting WHERE parent = ?`
)

// parentsShow reports whether every row that a row points at shows. If not,
// it waits for one that does not.
func (f *fold) parentsShow(t *table, o *outcome) bool {
	for i, fk := range t.ForeignKeys {
		f.args = f.args[:0]
		for _, c := range fk.Columns {
			f.args = append(f.args, o.values[c])
		}
		if slices.Contains(f.args, op.Value{}) {
			continue
		}
		f.buf = t.parents[i].layout.appendKey(f.buf[:0], f.args)
		if parent := string(f.buf); !merge.Shown(f.rows.get(parent)) {
			f.db.exec(addWaiting, blobOf(parent), blobOf(o.key))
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
