package tables

import (
	"fmt"

	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An outcome is what a step's edits make of one row. Working it out changes
// nothing, so it can be done on any core; fold.commit does the rest.
type outcome struct {
	touch
	cached *cachedRow
	stored storedRow
	loaded bool          // stored came from SQLite, and is not in the cache yet
	spare  []byte        // for that
	wanted []merge.Stamp // if any, the rest is void: fetch these and try again

	showed, exists  bool
	primary, values []op.Value // values only if it exists
	changed         columnMask // if it showed and exists
	was, is         lthash.Element
	state           []byte
	tail            int
}

func (o *outcome) begin(t touch, rows *rowCache) {
	o.touch = t
	o.cached, o.stored = rows.find(t.key)
}

// A merger works out outcomes. It only reads its fold, and is its rows' merge.Log.
type merger struct {
	fold    *fold
	db      *db
	archive archive

	row    merge.Row
	items  []merge.Item
	before []op.Value
	wanted []merge.Stamp // all that Value needs from fold.fetched
	lacks  bool          // some of them were not fetched
	buf    []byte

	layout    *layout     // of the row's table
	read      merge.Stamp // the write that was last read from the log
	readItems []merge.Item
	slots     []int
}

func newMerger(f *fold, d *db) *merger { return &merger{fold: f, db: d, archive: archive{db: d}} }

// decode's result is good until the next call.
func (m *merger) decode(state []byte) *merge.Row {
	m.db.ok(asDamage(m.row.Decode(state)))
	return &m.row
}

// merge fills in an outcome that has begun. It returns false after an error.
func (m *merger) merge(t *table, o *outcome) bool {
	if o.loaded = o.cached == nil; o.loaded {
		o.stored = loadRow(m.db, o.key, o.spare)
		o.spare = o.stored.state
	}
	row, edits := m.decode(o.stored.state), m.fold.edits
	o.primary = decodeKey(o.primary[:0], []byte(o.key))
	if o.showed = row.Shown; o.showed {
		m.before = t.values(m.before, o.primary, row)
	}
	for n := o.first; n != 0; n = edits[n-1].next {
		m.edit(row, &edits[n-1])
	}
	m.layout, m.wanted, m.lacks, o.wanted = t.layout, nil, false, nil
	if m.db.ok(asDamage(row.Resolve(&m.archive, m))); m.lacks {
		o.wanted = m.wanted
	} else {
		m.describe(t, o, row)
	}
	return m.db.err == nil
}

func (m *merger) describe(t *table, o *outcome, row *merge.Row) {
	o.state, o.tail, o.changed = row.Append(o.state[:0]), row.Tail(), 0
	if o.exists = row.Exists(); o.exists {
		o.values = t.values(o.values, o.primary, row)
	}
	if o.showed && o.exists {
		for _, c := range t.hashOrder {
			if m.before[c] != o.values[c] {
				o.changed |= maskOf(c)
			}
		}
	}
	if o.showed {
		o.was = t.element(m.before, &m.buf)
	}
	if o.exists && (!o.showed || o.changed != 0) {
		o.is = t.element(o.values, &m.buf)
	}
}

func (m *merger) edit(row *merge.Row, e *edit) {
	m.items = appendItems(m.items[:0], e.verb, m.fold.sets[e.from:e.to], e.slots)
	if e.action&record != 0 {
		row.Record(e.write, m.items)
	}
	if e.action&apply != 0 {
		row.Apply(e.write, m.items, m)
	}
	if e.action&cancel != 0 {
		row.Cancel(e.write, m.items, m)
	}
}

func appendItems(items []merge.Item, verb op.Verb, sets op.RawSets, slots []int) []merge.Item {
	switch verb {
	case op.Insert:
		items = append(items, merge.Item{Slot: merge.Existence, Value: merge.Inserted})
	case op.Delete:
		items = append(items, merge.Item{Slot: merge.Existence, Value: merge.Deleted})
	}
	for s := range sets.All() {
		items = append(items, merge.Item{Slot: slots[s.Column], Add: s.Add, Value: s.Value})
	}
	return items
}

func (m *merger) ID(p Pos) op.ID { return m.fold.log.ID(p) }

func (m *merger) Live(p Pos) bool {
	if p <= m.fold.flipped {
		return !m.fold.next.Has(p)
	}
	return !m.fold.cancelled.Has(p)
}

// directPlaces is how many of an operation's changes are each read on the spot.
// Doing so for all would decode an operation of 10,000 changes 10,000 times.
const directPlaces = 2

// itemsOf reports false for a write that has to be fetched first.
func (m *merger) itemsOf(write merge.Stamp) ([]merge.Item, bool) {
	if write.Place >= directPlaces {
		m.wanted = append(m.wanted, write)
		items, ok := m.fold.fetched[write]
		return items, ok
	}
	if write != m.read {
		m.read, m.readItems = write, m.readItems[:0]
		if o, err := read(m.fold.log, m.fold.view, write.Pos); m.db.ok(err) && write.Place < len(o.rows) {
			c := &o.rows[write.Place]
			m.slots = m.layout.knownSlots(m.slots[:0], o.catalog.Tables[c.Table])
			m.readItems = appendItems(m.readItems, c.Verb, c.Sets, m.slots)
		}
	}
	return m.readItems, true
}

func (m *merger) Value(write merge.Stamp, slot int) (op.Value, error) {
	items, ok := m.itemsOf(write)
	if !ok {
		m.lacks = true
		return op.Value{}, nil
	}
	for _, it := range items {
		if it.Slot == slot {
			return it.Value, nil
		}
	}
	return op.Value{}, fmt.Errorf("%w: operation %d lacks a write that a row's history has", ErrDamaged, write.Pos)
}
