package model

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A write is one row change of a live operation.
type write struct {
	*op.Change
	by    *node
	place int
	time  int64 // see liftByAnchors
}

// name is the name of the change, and of the life that it may begin.
func (w write) name() op.Life { return op.LifeOf(w.by.ID, w.place) }

// table is the write's table, as its writer's catalog has it.
func (w write) table() *schema.Table { return w.by.catalog.TableByNumber(w.Table) }

// compareWrites is the one order in which writes take effect.
func compareWrites(a, b write) int {
	return cmp.Or(cmp.Compare(a.time, b.time), compareDepths(a, b))
}

// compareDepths is the order of claims and of settlements, in which time plays no part.
func compareDepths(a, b write) int {
	return cmp.Or(cmp.Compare(a.by.depth, b.by.depth), a.by.ID.Compare(b.by.ID), cmp.Compare(a.place, b.place))
}

// liftByAnchors raises the time of each live write that has an anchor on another in its row.
func liftByAnchors(writes []write) {
	rowOf := func(w write) (schema.TableID, string) { return w.table().ID, spell(w.Key) }
	for i, w := range writes {
		for _, anchor := range w.Anchors {
			table, key := rowOf(w)
			isNamed := func(other write) bool {
				if other.by.Time+other.Lift != anchor.Time || other.by.ID != anchor.Op {
					return false
				}
				otherTable, otherKey := rowOf(other)
				return otherTable == table && otherKey == key
			}
			if slices.ContainsFunc(writes, isNamed) {
				writes[i].time = max(writes[i].time, anchor.To)
			}
		}
	}
	based := slices.Clone(writes)
	for i, w := range writes {
		for _, anchor := range w.Anchors {
			for _, other := range based {
				if !anchor.NamesAuthor() || binary.BigEndian.Uint64(other.by.Author[:]) != anchor.Author || other.by.depth >= w.by.depth {
					continue
				}
				if other.table().ID == w.table().ID && spell(other.Key) == spell(w.Key) {
					writes[i].time = max(writes[i].time, min(other.time, anchor.Time, math.MaxInt64-1)+1)
				}
			}
		}
	}
}

func (w write) isCoveredBy(seen op.Seen) bool {
	origin := op.OriginOf(w.by.Author, w.by.ID, w.by.depth)
	return slices.ContainsFunc(seen.AppendDots(nil), func(dot op.Dot) bool {
		if dot.Depth == 0 {
			return dot.Tag == origin.Op
		}
		return (dot.Tag == origin.Author || dot.Tag == op.Anyone) && dot.Depth >= origin.Depth
	})
}

// A row is all that has been written under one key of a table.
type row struct {
	table  *schema.Table // as the view's catalog has it
	key    []op.Value
	writes []write // the live ones, in order
	lives  []*life
}

// A database has every row that was ever written, by table and spelt key.
type database struct {
	catalog  *schema.Catalog
	live     []*node
	rows     map[schema.TableID]map[string]*row
	markers  []write             // of the live settlements
	vain     map[changeName]bool // see findVain
	barred   []write             // of the operations that only a policy change cancels
	isFormer bool                // it judges a parting of another database, and no parting holds in it

	// Only the conflicts need these.
	history  *History
	verdicts *judge
	writes   []write // the live ones, of dropped tables too
	sights   map[*node]*sight
}

// fold gives the database of some live operations. Whether a settlement counts depends on
// which changes are in no row, and no settlement bears on that. So it folds twice.
func fold(catalog *schema.Catalog, live, barred []*node, vain map[changeName]bool) *database {
	db := &database{catalog: catalog, live: live, vain: vain}
	var writes []write
	writes, db.markers = db.writesOf(live)
	db.barred, _ = db.writesOf(barred)
	db.play(slices.DeleteFunc(slices.Clone(writes), write.isApplication))
	if slices.ContainsFunc(writes, write.isApplication) {
		db.play(db.asCounted(writes))
	}
	return db
}

// writesOf gives the writes of some operations in order, and their markers.
func (db *database) writesOf(nodes []*node) (writes, markers []write) {
	for _, n := range nodes {
		rows := op.RowsOf(n.Body)
		for i := range rows {
			if w := (write{&rows[i], n, i, n.Time + rows[i].Lift}); w.Settles != 0 {
				markers = append(markers, w)
			} else {
				writes = append(writes, w)
			}
		}
	}
	liftByAnchors(writes)
	writes = slices.DeleteFunc(writes, func(w write) bool { return db.vain[changeName{w.by, w.place}] })
	slices.SortFunc(writes, compareWrites)
	return writes, markers
}

// play makes the rows of some writes, which are in order.
func (db *database) play(writes []write) {
	db.rows = map[schema.TableID]map[string]*row{}
	for _, t := range db.catalog.Stored() {
		db.rows[t.ID] = map[string]*row{}
	}
	for _, w := range writes {
		t := db.catalog.TableByID(w.table().ID)
		if t == nil { // It has been dropped.
			continue
		}
		if db.rowOf(w) == nil {
			db.rows[t.ID][spell(w.Key)] = &row{table: t, key: w.Key}
		}
		db.rowOf(w).writes = append(db.rowOf(w).writes, w)
	}
	for _, rows := range db.rows {
		for _, r := range rows {
			r.divide()
			for _, l := range r.lives {
				l.play(db)
			}
		}
	}
	db.findParted()
	db.decideWhatShows(nil)
}

// rowOf is nil if the write's key has no row.
func (db *database) rowOf(w write) *row { return db.rows[w.table().ID][spell(w.Key)] }

// sortedRows lists a table's rows, whether or not they show, in the order of the primary key.
func (db *database) sortedRows(t *schema.Table) []*row {
	byKey := func(a, b *row) int { return slices.CompareFunc(a.key, b.key, compareValues) }
	return slices.SortedFunc(maps.Values(db.rows[t.ID]), byKey)
}

func (r *row) shownLives() []*life {
	return slices.DeleteFunc(slices.Clone(r.lives), func(l *life) bool { return !l.shows })
}

func (r *row) shows() bool { return len(r.shownLives()) > 0 }

// counts lists, in order, the additions and recounts of a counter in the lives that show. Each comes once.
func (r *row) counts(column int) (counts []count) {
	for _, l := range r.shownLives() {
		counts = append(counts, l.counts[column]...)
	}
	slices.SortFunc(counts, func(a, b count) int { return compareWrites(a.write, b.write) })
	return slices.Compact(counts)
}

func total(counts []count) (sum int64) {
	for _, c := range counts {
		if !c.isAddition {
			sum = 0
		}
		sum += c.amount
	}
	return sum
}

// read makes one row of the lives that show. A cell is always written whole, so it needs no care here.
func (db *database) read(r *row) []op.Value {
	values := initialValues(r.table, r.key)
	for column, c := range r.table.Columns {
		if c.Counter {
			values[column] = op.Int(total(r.counts(column)))
		} else if !slices.Contains(r.table.Key, column) {
			values[column] = db.latestValue(r, column)
		}
	}
	return values
}

// latestValue is what the last write to a column gave it, or NULL if it reads so in every life that has that write.
func (db *database) latestValue(r *row, column int) op.Value {
	byWinner := func(a, b *life) int { return comparePlaces(a, b, column) }
	latest := slices.MaxFunc(r.shownLives(), byWinner)
	for _, l := range r.shownLives() {
		if byWinner(l, latest) == 0 && !db.readsNull(l, column) {
			return l.values[column]
		}
	}
	return op.Value{}
}

func (db *database) tables() []*Table {
	tables := make([]*Table, len(db.catalog.Tables))
	for i, t := range db.catalog.Tables {
		tables[i] = db.show(t)
	}
	if names := db.show(db.catalog.Names); len(names.Rows) > 0 {
		tables = append(tables, names)
	}
	return tables
}

func (db *database) show(t *schema.Table) *Table {
	shown := &Table{Name: t.Name}
	for _, c := range t.Columns {
		shown.Columns = append(shown.Columns, c.Name)
	}
	for _, r := range db.sortedRows(t) {
		if r.shows() {
			shown.Rows = append(shown.Rows, db.read(r))
		} else if slices.ContainsFunc(r.lives, func(l *life) bool { return l.exists }) {
			shown.Hidden++
		}
	}
	return shown
}
