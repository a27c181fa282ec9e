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

	writes []write // the live ones, in order
	// named is what the last write to set each foreign key names, by the key's id. For one inside
	// the primary key, it is what every insert names.
	named map[[16]byte][]op.Seen
	// startsAfresh says that the next opening sets the counters to 0, unless it is a REPLACE.
	startsAfresh bool
	// sources has those of the openings since the counters last became 0.
	sources []uint64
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

// isSameMove reports whether another source has the origin of the write's, and its branch or its old key.
func (w write) isSameMove(source uint64) bool {
	differ := w.Source ^ source
	return w.Source != 0 && source != 0 && differ>>32 == 0 && (uint16(differ>>16) == 0 || uint16(differ) == 0)
}

func (w write) usesKeyAgain() bool { return w.Verb == op.Delete || w.Entry == op.Again }

// A database has every row that was ever written, by table and spelt key.
type database struct {
	catalog *schema.Catalog
	rows    map[schema.TableID]map[string]*row
	live    []*node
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
func fold(catalog *schema.Catalog, live []*node) []*Table {
	var writes []write
	for _, n := range live {
		rows, _ := n.Body.(op.Rows)
		for i := range rows {
			writes = append(writes, write{&rows[i], n, i, n.Time + rows[i].Lift})
		}
	}
	liftByAnchors(writes)
	slices.SortFunc(writes, compareWrites)

	db := database{catalog, map[schema.TableID]map[string]*row{}, live, map[claim]claimant{}}
	for _, t := range catalog.Stored() {
		db.rows[t.ID] = map[string]*row{}
	}
	for _, w := range writes {
		if _, r := db.rowOf(w); r != nil {
			r.writes = append(r.writes, w)
			r.startsAfresh = r.startsAfresh || w.usesKeyAgain()
		}
	}
	for _, w := range writes {
		db.play(w)
	}
	db.decideWhatShows()
	tables := make([]*Table, len(catalog.Tables))
	for i, t := range catalog.Tables {
		tables[i] = db.show(t)
	}
	if names := db.show(catalog.Names); len(names.Rows) > 0 {
		tables = append(tables, names)
	}
	return tables
}

// rowOf finds or makes the row of a write, unless its table has been dropped.
func (db database) rowOf(w write) (*schema.Table, *row) {
	t := db.catalog.TableByID(w.by.catalog.TableByNumber(w.Table).ID)
	if t == nil {
		return nil, nil
	}
	if db.rows[t.ID][spell(w.Key)] == nil {
		db.rows[t.ID][spell(w.Key)] = newRow(t, w.Key)
	}
	return t, db.rows[t.ID][spell(w.Key)]
}

func (db database) play(w write) {
	own := w.by.catalog.TableByNumber(w.Table) // as the writer numbered it
	t, r := db.rowOf(w)
	if r == nil {
		return
	}
	if w.Verb != op.Update {
		r.exists = w.Verb == op.Insert
	}
	isEnded := db.isEnded(r, w)
	isOpening := w.Verb == op.Insert && !isEnded
	isBirth := isOpening && r.startsAfresh && w.Entry != op.Replace
	if isBirth {
		r.sources = nil
	}
	isRepeat := slices.ContainsFunc(r.sources, w.isSameMove)
	if isOpening {
		r.sources = append(r.sources, w.Source)
	}
	for i, c := range t.Columns {
		if c.Counter && isBirth {
			r.values[i] = op.Int(0)
		}
		if w.Verb == op.Insert && !c.Counter && !slices.Contains(t.Key, i) {
			r.values[i] = c.Default // It stays so if the writer has not heard of the column.
		}
	}
	for _, fk := range t.ForeignKeys {
		if w.Verb == op.Insert && !isInKey(t, fk) {
			r.named[fk.ID] = nil
		}
	}
	r.startsAfresh = w.Verb == op.Delete || r.startsAfresh && !isOpening
	for _, s := range w.Sets {
		column := t.ColumnByID(own.Columns[s.Column].ID)
		switch {
		case column < 0: // It has been dropped.
		case t.Columns[column].Counter && isEnded:
		case s.Add && isRepeat:
		case s.Add:
			r.values[column] = op.Int(r.values[column].Int() + s.Value.Int())
		default:
			r.values[column] = s.Value
		}
	}
	db.claim(w, own, r)
	for number, fk := range own.ForeignKeys {
		setsColumn := func(s op.Set) bool { return slices.Contains(fk.Columns, s.Column) }
		outsideKey := func(column int) bool { return !slices.Contains(own.Key, column) }
		switch {
		case w.Verb != op.Insert && !slices.ContainsFunc(w.Sets, setsColumn):
		case slices.ContainsFunc(fk.Columns, outsideKey):
			r.named[fk.ID] = []op.Seen{w.Named(number)}
		default:
			r.named[fk.ID] = append(r.named[fk.ID], w.Named(number))
		}
	}
}

// isEnded reports whether an insert of r, whose cause holds, has seen w.
func (db database) isEnded(r *row, w write) bool {
	return slices.ContainsFunc(r.writes, func(by write) bool { return w.isCoveredBy(by.Ends) && db.causeHolds(by) })
}

// causeHolds is true of a cause with an alternative that has no false term.
func (db database) causeHolds(w write) bool {
	isFalse := func(term op.Term) bool {
		isNamed := func(n *node) bool {
			return n.ID == term.Op && (n.Partition == schema.Root || n.Partition == w.by.Partition)
		}
		return slices.ContainsFunc(db.live, isNamed) == term.Cancelled
	}
	return slices.ContainsFunc(w.Cause, func(terms []op.Term) bool { return !slices.ContainsFunc(terms, isFalse) })
}

func isInKey(t *schema.Table, fk schema.ForeignKey) bool {
	return !slices.ContainsFunc(fk.Columns, func(column int) bool { return !slices.Contains(t.Key, column) })
}

// admits reports whether a reference to a row that exists holds, if that row shows.
func (db database) admits(parent *row, named []op.Seen, cascades bool) bool {
	replaces := func(w write) bool { return cascades && w.Entry == op.Replace }
	if !slices.ContainsFunc(parent.writes, write.usesKeyAgain) && !slices.ContainsFunc(parent.writes, replaces) {
		return true
	}
	var inserts []write // since the last delete
	for _, w := range parent.writes {
		switch w.Verb {
		case op.Insert:
			inserts = append(inserts, w)
		case op.Delete:
			inserts = nil
		}
	}
	for i, w := range inserts {
		isReplaced := slices.ContainsFunc(inserts, func(by write) bool { return replaces(by) && w.isCoveredBy(by.Ends) })
		stands := i == len(inserts)-1 || !isReplaced && !db.isEnded(parent, w)
		if stands && slices.ContainsFunc(named, w.isCoveredBy) {
			return true
		}
	}
	return false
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
	r := &row{key: key, values: make([]op.Value, len(t.Columns)), named: map[[16]byte][]op.Seen{}}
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
	return !db.admits(parent, r.named[fk.ID], fk.OnDelete == schema.Cascade || fk.OnDelete == schema.SetNull)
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
	}
	return shown
}
