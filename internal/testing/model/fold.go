package model

import (
	"cmp"
	"maps"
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

// compareWrites is the one order in which writes take effect.
func compareWrites(a, b write) int {
	return cmp.Or(
		cmp.Compare(a.time, b.time),
		cmp.Compare(a.by.depth, b.by.depth),
		a.by.ID.Compare(b.by.ID),
		cmp.Compare(a.place, b.place))
}

// liftByAnchors raises the time of each live write that has an anchor on another in its row.
func liftByAnchors(writes []write) {
	rowOf := func(w write) (schema.TableID, string) { return w.by.catalog.TableByNumber(w.Table).ID, spell(w.Key) }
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
}

// A row outlasts its deletion: only exists is cleared.
type row struct {
	key    []op.Value
	exists bool
	values []op.Value // by column, the key's too
	shows  bool
	unmade bool // it does not exist, and an insert or a delete of it has been cancelled

	generation, plainGeneration uint32
	named                       map[[16]byte]uint32 // by the foreign key's id
	// ended says, by column, that the row has had an ending since the last insert that opened that counter.
	ended []bool
	// reinserted is the generation of the last ending, if that was an insert.
	reinserted uint32
}

// A database has every row that was ever written, by table and spelt key.
type database struct {
	catalog *schema.Catalog
	rows    map[schema.TableID]map[string]*row
	isLive  map[op.ID]bool
	claims  map[claim]claimant // the last live write of each UNIQUE value
}

type claim struct {
	unique [16]byte
	value  string
}

type claimant struct {
	write
	row *row
}

// fold sorts the live writes and plays them from the first to the last. A cell
// is always written whole, so it needs no care here.
func fold(catalog *schema.Catalog, live, cancelled []*node, isLive map[op.ID]bool) []*Table {
	var writes []write
	for _, n := range live {
		rows, _ := n.Body.(op.Rows)
		for i := range rows {
			writes = append(writes, write{&rows[i], n, i, n.Time + rows[i].Lift})
		}
	}
	liftByAnchors(writes)
	slices.SortFunc(writes, compareWrites)

	db := database{catalog, map[schema.TableID]map[string]*row{}, isLive, map[claim]claimant{}}
	for _, t := range catalog.Stored() {
		db.rows[t.ID] = map[string]*row{}
	}
	for _, w := range writes {
		db.play(w)
	}
	db.decideWhatShows()
	for _, n := range cancelled {
		db.noteCancelled(n)
	}
	tables := make([]*Table, len(catalog.Tables))
	for i, t := range catalog.Tables {
		tables[i] = db.show(t)
	}
	if names := db.show(catalog.Names); len(names.Rows) > 0 {
		tables = append(tables, names)
	}
	return tables
}

func (db database) play(w write) {
	own := w.by.catalog.TableByNumber(w.Table) // as the writer numbered it
	t := db.catalog.TableByID(own.ID)
	if t == nil {
		return // it has been dropped
	}
	r := db.rows[t.ID][spell(w.Key)]
	if r == nil {
		r = newRow(t, w.Key)
		db.rows[t.ID][spell(w.Key)] = r
	}
	if w.Verb != op.Update {
		r.exists = w.Verb == op.Insert
	}
	isReplace := w.Verb == op.Insert && w.Generation != 0 && len(w.Cause) == 0
	if db.holds(w.Cause) {
		r.generation = max(r.generation, w.Generation)
		if w.Generation != 0 && !isReplace {
			r.plainGeneration = max(r.plainGeneration, w.Generation)
			if w.Verb == op.Delete || w.Generation != r.reinserted {
				r.ended = slices.Repeat([]bool{true}, len(r.ended))
			}
			r.reinserted = 0
			if w.Verb == op.Insert {
				r.reinserted = w.Generation
			}
		}
	}
	for _, s := range w.Sets {
		column := t.ColumnByID(own.Columns[s.Column].ID)
		if column < 0 {
			continue // it has been dropped
		}
		value := &r.values[column]
		opens := s.Add && w.Verb == op.Insert && !isReplace
		if opens && r.ended[column] {
			*value, r.ended[column] = op.Int(0), false
		}
		if s.Add {
			*value = op.Int(value.Int() + s.Value.Int())
		} else {
			*value = s.Value
		}
	}
	db.claim(w, own, r)
	for number, fk := range own.ForeignKeys {
		setsColumn := func(s op.Set) bool { return slices.Contains(fk.Columns, s.Column) }
		outsideKey := func(column int) bool { return !slices.Contains(own.Key, column) }
		switch {
		case w.Verb != op.Insert && !slices.ContainsFunc(w.Sets, setsColumn):
		case slices.ContainsFunc(fk.Columns, outsideKey):
			r.named[fk.ID] = w.Named(number)
		default:
			r.named[fk.ID] = max(r.named[fk.ID], w.Named(number))
		}
	}
}

// holds is true of no cause, and of one with an alternative that has no false term.
func (db database) holds(cause op.Cause) bool {
	isFalse := func(term op.Term) bool { return db.isLive[term.Op] == term.Cancelled }
	return len(cause) == 0 || slices.ContainsFunc(cause, func(terms []op.Term) bool { return !slices.ContainsFunc(terms, isFalse) })
}

// claim gives r each UNIQUE value that w writes, unless a write that is later by depth,
// id and place has it.
func (db database) claim(w write, own *schema.Table, r *row) {
	written := newRow(own, w.Key).values
	for _, s := range w.Sets {
		written[s.Column] = s.Value
	}
	for _, u := range own.Uniques {
		setsColumn := func(s op.Set) bool { return slices.Contains(u.Columns, s.Column) }
		value, has := u.Value(nil, written)
		if !has || w.Verb != op.Insert && !slices.ContainsFunc(w.Sets, setsColumn) {
			continue
		}
		c := claim{u.ID, string(value)}
		rival, taken := db.claims[c]
		if !taken || cmp.Or(cmp.Compare(w.by.depth, rival.by.depth), w.by.ID.Compare(rival.by.ID), cmp.Compare(w.place, rival.place)) > 0 {
			db.claims[c] = claimant{w, r}
		}
	}
}

// lost lists, for each UNIQUE value of r that is not its own, the SET NULL foreign key
// among that constraint's columns, or nil if there is none.
func (db database) lost(t *schema.Table, r *row) (givesWay []*schema.ForeignKey) {
	for _, u := range t.Uniques {
		value, has := u.Value(nil, r.values)
		if !has || db.claims[claim{u.ID, string(value)}].row == r {
			continue
		}
		var among *schema.ForeignKey
		for _, fk := range t.ForeignKeys {
			if fk.OnDelete == schema.SetNull && slices.ContainsFunc(fk.Columns, func(c int) bool { return slices.Contains(u.Columns, c) }) {
				among = &fk
			}
		}
		givesWay = append(givesWay, among)
	}
	return givesWay
}

// newRow has what no write has touched: counters at 0, and defaults.
func newRow(t *schema.Table, key []op.Value) *row {
	r := &row{key: key, values: make([]op.Value, len(t.Columns)), named: map[[16]byte]uint32{}, ended: make([]bool, len(t.Columns))}
	for i, c := range t.Columns {
		r.values[i] = c.Default
		if c.Counter {
			r.values[i] = op.Int(0)
		}
	}
	for i, column := range t.Key {
		r.values[column] = key[i]
	}
	return r
}

// decideWhatShows starts from the rows that exist and pass their filters, and takes away those with a
// reference that does not hold, or a value that they have lost, until there is none.
func (db database) decideWhatShows() {
	for _, rows := range db.rows {
		for _, r := range rows {
			r.shows = r.exists
		}
	}
	for _, t := range db.catalog.Tables {
		for _, r := range db.rows[t.ID] {
			r.shows = r.shows && t.Admits(r.values)
		}
	}
	for again := true; again; {
		again = false
		for _, t := range db.catalog.Tables {
			for _, r := range db.rows[t.ID] {
				hides := func(fk schema.ForeignKey) bool { return fk.OnDelete != schema.SetNull && db.broken(r, fk) }
				if r.shows && (slices.ContainsFunc(t.ForeignKeys, hides) || slices.Contains(db.lost(t, r), nil)) {
					r.shows, again = false, true
				}
			}
		}
	}
}

// broken holds if a foreign key of r is a reference, and does not hold.
func (db database) broken(r *row, fk schema.ForeignKey) bool {
	var key []op.Value
	for _, column := range fk.Columns {
		key = append(key, r.values[column])
	}
	if slices.Contains(key, op.Value{}) {
		return false
	}
	parent := db.rows[fk.Parent][spell(key)]
	if parent == nil || !parent.shows {
		return true
	}
	if fk.OnDelete == schema.Cascade || fk.OnDelete == schema.SetNull {
		return r.named[fk.ID] < parent.generation
	}
	return r.named[fk.ID] < parent.plainGeneration
}

// read is the values of a row that shows, with NULL for each reference that is broken or gives way.
func (db database) read(t *schema.Table, r *row) []op.Value {
	values := slices.Clone(r.values)
	for _, fk := range t.ForeignKeys {
		if db.broken(r, fk) || slices.ContainsFunc(db.lost(t, r), func(lost *schema.ForeignKey) bool { return lost.ID == fk.ID }) {
			for _, column := range fk.Columns {
				values[column] = op.Value{}
			}
		}
	}
	return values
}

// noteCancelled marks the rows that a cancelled operation inserts or deletes. That changes no table.
func (db database) noteCancelled(n *node) {
	rows, _ := n.Body.(op.Rows)
	for _, c := range rows {
		t := db.catalog.TableByID(n.catalog.TableByNumber(c.Table).ID)
		if t == nil || c.Verb == op.Update {
			continue
		}
		r := cmp.Or(db.rows[t.ID][spell(c.Key)], newRow(t, c.Key))
		r.unmade = !r.exists
		db.rows[t.ID][spell(c.Key)] = r
	}
}

func (db database) reachesUnmade(t *schema.Table, r *row, visited map[*row]bool) bool {
	if r == nil || r.shows || visited[r] {
		return false
	}
	visited[r] = true
	return r.unmade || r.exists && slices.ContainsFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool {
		var key []op.Value
		for _, column := range fk.Columns {
			key = append(key, r.values[column])
		}
		return db.reachesUnmade(db.catalog.TableByID(fk.Parent), db.rows[fk.Parent][spell(key)], visited)
	})
}

func (db database) show(t *schema.Table) *Table {
	shown := &Table{Name: t.Name}
	for _, c := range t.Columns {
		shown.Columns = append(shown.Columns, c.Name)
	}
	byKey := func(a, b *row) int { return slices.CompareFunc(a.key, b.key, compareValues) }
	for _, r := range slices.SortedFunc(maps.Values(db.rows[t.ID]), byKey) {
		if r.shows {
			shown.Rows = append(shown.Rows, db.read(t, r))
		} else if r.exists {
			shown.Hidden++
		}
		if !r.shows && db.reachesUnmade(t, r, map[*row]bool{}) {
			shown.Unmade = append(shown.Unmade, r.values)
		}
	}
	return shown
}
