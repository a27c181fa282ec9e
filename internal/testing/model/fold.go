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
}

// compareWrites is the one order in which writes take effect.
func compareWrites(a, b write) int {
	return cmp.Or(
		cmp.Compare(a.by.Time+a.Lift, b.by.Time+b.Lift),
		cmp.Compare(a.by.depth, b.by.depth),
		a.by.ID.Compare(b.by.ID),
		cmp.Compare(a.place, b.place))
}

// A row outlasts its deletion: only exists is cleared.
type row struct {
	key    []op.Value
	exists bool
	values []op.Value // by column, the key's too
}

// A database has every row that was ever written, by table and spelt key.
type database struct {
	catalog *schema.Catalog
	rows    map[schema.TableID]map[string]*row
}

// fold sorts the live writes and plays them from the first to the last. A cell
// is always written whole, so it needs no care here.
func fold(catalog *schema.Catalog, live []*node) []*Table {
	var writes []write
	for _, n := range live {
		rows, _ := n.Body.(op.Rows)
		for i := range rows {
			writes = append(writes, write{&rows[i], n, i})
		}
	}
	slices.SortFunc(writes, compareWrites)

	db := database{catalog, map[schema.TableID]map[string]*row{}}
	for _, t := range catalog.Tables {
		db.rows[t.ID] = map[string]*row{}
	}
	for _, w := range writes {
		db.play(w)
	}
	tables := make([]*Table, len(catalog.Tables))
	for i, t := range catalog.Tables {
		tables[i] = db.show(t)
	}
	return tables
}

func (db database) play(w write) {
	own := w.by.catalog.Tables[w.Table] // as the writer numbered it
	t := db.catalog.TableByID(own.ID)
	r := db.rows[t.ID][spell(w.Key)]
	if r == nil {
		r = newRow(t, w.Key)
		db.rows[t.ID][spell(w.Key)] = r
	}
	if w.Verb != op.Update {
		r.exists = w.Verb == op.Insert
	}
	for _, s := range w.Sets {
		value := &r.values[t.ColumnByID(own.Columns[s.Column].ID)]
		if s.Add {
			*value = op.Int(value.Int() + s.Value.Int())
		} else {
			*value = s.Value
		}
	}
}

// newRow has what no write has touched: counters at 0, and defaults.
func newRow(t *schema.Table, key []op.Value) *row {
	r := &row{key: key, values: make([]op.Value, len(t.Columns))}
	for i, c := range t.Columns {
		if r.values[i] = c.Default; c.Counter {
			r.values[i] = op.Int(0)
		}
	}
	for i, column := range t.Key {
		r.values[column] = key[i]
	}
	return r
}

// shows holds if r exists and the rows that its foreign keys point at show.
func (db database) shows(t *schema.Table, r *row) bool {
	if r == nil || !r.exists {
		return false
	}
	for _, fk := range t.ForeignKeys {
		var key []op.Value
		for _, column := range fk.Columns {
			key = append(key, r.values[column])
		}
		pointsAtNothing := slices.Contains(key, op.Value{})
		if !pointsAtNothing && !db.shows(db.catalog.TableByID(fk.Parent), db.rows[fk.Parent][spell(key)]) {
			return false
		}
	}
	return true
}

func (db database) show(t *schema.Table) *Table {
	shown := &Table{Name: t.Name}
	for _, c := range t.Columns {
		shown.Columns = append(shown.Columns, c.Name)
	}
	byKey := func(a, b *row) int { return slices.CompareFunc(a.key, b.key, compareValues) }
	for _, r := range slices.SortedFunc(maps.Values(db.rows[t.ID]), byKey) {
		if db.shows(t, r) {
			shown.Rows = append(shown.Rows, r.values)
		} else if r.exists {
			shown.Hidden++
		}
	}
	return shown
}
