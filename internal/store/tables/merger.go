package tables

import (
	"fmt"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/lthash"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/lsm"
	"tidewatch.example/tidewatch/internal/store/oplog"
)

// An outcome is what a step's edits make of one row. Working it out changes
// nothing, so it can be done on any core; fold.commit does the rest.
type outcome struct {
	touch
	cached  *cachedRow
	stored  []byte        // its state before the edits
	loaded  bool          // stored came from the tree, and is not in the cache yet
	hash    lsm.Hash      // of the key, if it was loaded
	spare   []byte        // for that
	wanted  []merge.Stamp // if any, the rest is void: fetch these and try again
	needed  []merge.Stamp // the fetched writes that it has used
	samples []Pos         // see Reread

	showed bool
	shift  merge.Shift
	// links says that whether the row shows, or its children do, may have changed.
	// Then changed and is have yet to be worked out, and no value is nulled.
	links bool
	// isEntered says that one of its edits is an insert, and no REPLACE.
	isEntered bool
	// updatesLinks says that one of its edits is an update of a cell that a constraint reads.
	updatesLinks bool
	// sameRecountsBeforeMs is a time before which its edits leave the row's recounts as they were, unless links is set.
	sameRecountsBeforeMs int64

	primary []op.Value
	before  []op.Value // if it showed
	values  []op.Value // if it exists
	changed columnMask // if it showed and shows
	was, is lthash.Element
	state   []byte
	tail    int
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
	wanted []merge.Stamp // all that Value needs from fold.fetched
	lacks  bool          // some of them were not fetched
	buf    []byte

	sampler sampler // of the writes that resolving a row weighs

	layout    *layout     // of the row's table
	read      merge.Stamp // the write that was last read from the log
	readItems []merge.Item
}

func newMerger(f *fold, d *db) *merger { return &merger{fold: f, db: d, archive: archive{db: d}} }

// decode's result is good until the next call.
func (m *merger) decode(state []byte) *merge.Row {
	m.db.ok(asDamage(m.row.Decode(state)))
	return &m.row
}

// merge fills in an outcome that has begun. Index describes the states in m.db. It returns
// false after an error.
func (m *merger) merge(t *table, o *outcome, index lsm.Index) bool {
	o.loaded = o.cached == nil
	if o.loaded {
		o.hash, o.stored = m.fold.rows.load(m.db, index, o.key)
		o.spare = append(o.spare[:0], o.stored...)
		o.stored = o.spare
	}
	row, edits := m.decode(o.stored), m.fold.edits
	o.primary = decodeKey(o.primary[:0], []byte(o.key))
	o.showed = row.Shown && !t.dropped
	o.links, o.isEntered, o.updatesLinks = o.recheck, false, false
	o.sameRecountsBeforeMs = math.MaxInt64
	if o.showed {
		o.before = t.values(o.before, o.primary, row)
		t.null(o.before, row)
		o.was = t.element(o.before, &m.buf)
	}
	wasFirstUse := row.IsFirstUse()
	for n := o.first; n != 0; n = edits[n-1].next {
		e := &edits[n-1]
		links := m.edit(row, e, e.action)
		o.links = o.links || links
		o.updatesLinks = o.updatesLinks || links && e.verb == op.Update
		o.isEntered = o.isEntered || e.verb == op.Insert && e.entry != op.Replace
		if e.action&record == 0 {
			o.sameRecountsBeforeMs = math.MinInt64
		} else if slices.ContainsFunc(m.items, isRecount) {
			o.sameRecountsBeforeMs = min(o.sameRecountsBeforeMs, e.write.Time)
		}
	}
	o.links = o.links || row.IsReordered()               // Then any of its writes may have come to prevail.
	o.links = o.links || wasFirstUse != row.IsFirstUse() // Then it becomes a suspect.
	if o.reconsider {
		row.Reconsider()
	}
	m.layout, m.wanted, m.lacks, o.wanted = t.layout, nil, false, nil
	m.sampler.isOn = true
	m.db.ok(asDamage(row.Resolve(&m.archive, m)))
	o.samples = m.sampler.stop()
	o.shift = row.Shift()
	o.links = o.links || o.shift != merge.Shift{} || row.NeedsJoin()
	o.needed = m.wanted
	if m.lacks {
		o.wanted = m.wanted
	} else {
		m.describe(t, o, row)
	}
	return m.db.err == nil
}

func (m *merger) describe(t *table, o *outcome, row *merge.Row) {
	o.state, o.tail = row.Append(o.state[:0]), row.Tail()
	if t.dropped {
		o.links = false
		return
	}
	if row.Exists() {
		o.values = t.values(o.values, o.primary, row)
	}
	if !o.links {
		m.compare(t, o, row)
	}
}

// compare finishes an outcome, once it is settled whether the row shows.
func (m *merger) compare(t *table, o *outcome, row *merge.Row) {
	o.changed = 0
	if !row.Shown {
		return
	}
	t.null(o.values, row)
	if o.showed {
		o.changed = t.differences(o.before, o.values)
	}
	if !o.showed || o.changed != 0 {
		o.is = t.element(o.values, &m.buf)
	}
}

// edit does an action with an edit's change, and reports whether that bears on constraints.
func (m *merger) edit(row *merge.Row, e *edit, a action) (links bool) {
	change := op.RawChange{Verb: e.verb, Sets: m.fold.sets[e.from:e.to], Entry: e.entry, Ends: e.extras.ends, Source: e.extras.source, References: e.extras.references}
	change.Tie, change.Partings = e.extras.tie, e.extras.partings
	if e.namesLives {
		change.Lives = e.lives
	}
	m.items, links = e.binding.appendItems(m.items[:0], &change, e.extras.cause)
	if slots := e.binding.table.hidingSlots; len(slots) > 0 && !links {
		links = slices.ContainsFunc(m.items, func(it merge.Item) bool { return slices.Contains(slots, it.Slot) })
	}
	if a&onlyCounter != 0 {
		m.items = slices.DeleteFunc(m.items, func(it merge.Item) bool { return it.Slot != m.fold.settlements.refoldedSlot })
	}
	a.do(row, e.write, e.extras.anchors, e.lives, m.items, m)
	return links
}

func isRecount(it merge.Item) bool { return it.Effect == merge.Recount }

// entry is the log's Entry. A failure to read is an error of the merger's db.
func (m *merger) entry(p Pos) oplog.Entry {
	e := m.fold.log.Entry(p)
	if e.Seq == 0 {
		m.db.ok(m.fold.log.Err())
	}
	return e
}

func (m *merger) ID(p Pos) op.ID {
	if p < firstProvisional {
		return m.entry(p).ID
	}
	if s := m.fold.provisional; s != nil && s.pos == p {
		return s.id
	}
	return op.ID{} // it is cancelled for ever, so its place in the order does not matter
}

func (m *merger) Origin(p Pos) op.Origin {
	if p < firstProvisional {
		e := m.entry(p)
		return op.OriginOf(m.fold.log.KeyOf(e.Author), e.ID, e.Depth)
	}
	if s := m.fold.provisional; s != nil && s.pos == p {
		return op.OriginOf(s.author, s.id, s.depth)
	}
	return op.Origin{} // it is cancelled for ever
}

func (m *merger) Author(p Pos) uint32 {
	if p >= firstProvisional {
		return 0
	}
	return uint32(m.entry(p).Author) + 1
}

func (m *merger) IsLeftover(p Pos) bool { return m.fold.view.Leftover.Has(p) }

func (m *merger) HasLeftovers() bool { return m.fold.view.Leftover.Len() > 0 }

func (m *merger) Live(p Pos) bool { return m.IsJudgedLive(p) && !m.fold.settlements.idle.Has(p) }

func (m *merger) Counts(p Pos, slot int) bool {
	return m.Live(p) && !m.fold.settlements.withholds(p, slot)
}

func (m *merger) IsInVain(w merge.Stamp) bool { return m.fold.purges.vain[w.Pos].has(w.Place) }

func (m *merger) IsJudgedLive(p Pos) bool {
	isLive := m.isLive(p)
	if m.sampler.isOn {
		m.sampler.note(p, isLive)
	}
	return isLive
}

func (m *merger) isLive(p Pos) bool {
	if p >= firstProvisional {
		s := m.fold.provisional
		return s != nil && s.pos == p && s.live
	}
	if p <= m.fold.changedTo {
		return !m.fold.next.Has(p)
	}
	return !m.fold.cancelled.Has(p)
}

func (m *merger) Constrains(write merge.Stamp, slot int) bool {
	var catalog *schema.Catalog
	var err error
	if s := m.fold.provisional; s != nil && s.pos == write.Pos {
		catalog = s.catalog
	} else if catalog, err = m.fold.view.CatalogOf(m.fold.log, write.Pos); !m.db.ok(err) {
		return false
	}
	own := catalog.TableByID(m.layout.ID)
	column := own.ColumnByID(m.layout.Slots[slot-merge.FirstSlot])
	return column < 0 || own.IsConstrained(column) // A slot that is no column's is a foreign key's.
}

// directPlaces is how many of an operation's changes are each read on the spot.
// Doing so for all would decode an operation of 10,000 changes 10,000 times.
const directPlaces = 2

// itemsOf reports false for a write that has to be fetched first.
func (m *merger) itemsOf(write merge.Stamp) ([]merge.Item, bool) {
	if s := m.fold.provisional; s != nil && s.pos == write.Pos {
		return m.bindItems(nil, &s.rowsOp, write.Place), true
	}
	if write.Place >= directPlaces {
		m.wanted = append(m.wanted, write)
		items, ok := m.fold.fetched[write]
		return items, ok
	}
	if write != m.read {
		m.read, m.readItems = write, m.readItems[:0]
		if o, err := read(m.fold.log, m.fold.view, write.Pos); m.db.ok(err) && write.Place < len(o.rows) {
			m.readItems = m.bindItems(m.readItems, &o, write.Place)
		}
	}
	return m.readItems, true
}

// bindItems appends what one of an operation's changes does to the row.
func (m *merger) bindItems(items []merge.Item, o *rowsOp, place int) []merge.Item {
	c := &o.rows[place]
	items, _ = bind(o.catalog.TableByNumber(c.Table), m.layout.knownSlot).appendItems(items, c, "")
	return items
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
