package conflict

import (
	"cmp"
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A trail is the outline of one key, cancelled writes included, sorted so that a view reads only what is near its own time.
type trail struct {
	catalog *schema.Catalog
	table   *schema.Table // as that catalog has it
	key     []op.Value
	writes  []*Write

	inserts, updates, deletes timeline
	lives                     map[op.Life]*lifeTrail
	// enders are the inserts of rules 1 that have causes.
	enders []*Write
	// bonds has, for each life, the ties in which it yields, and the inserts that part from it.
	bonds map[op.Life][]*Write
	// anchored are the writes whose places in the order depend on the view.
	anchored []*Write
	// removals are the live deletes and REPLACEs.
	removals []*Write

	// These are nil until they are needed.
	byOperation     map[bitmap.Pos][]*Write
	runs            []*run
	updatesByLife   map[op.Life][]*Write
	possibleOrphans []*Write
	ladders         map[ladderName]*ladder
	whole           *Row
	restoration     *restoration
}

// A lifeTrail is the inserts of one life: all of them, those that begin it, and those of a key that had been used.
type lifeTrail struct {
	inserts, beginnings, reuses timeline
	// end is nil until it has been sought, and if none is known.
	end         end
	isEndSought bool
}

func newTrail(catalog *schema.Catalog, table *schema.Table, key []op.Value, writes []*Write) *trail {
	t := &trail{catalog: catalog, table: table, key: key, writes: writes, lives: map[op.Life]*lifeTrail{}}
	for _, w := range writes {
		if w.Fate != Cancelled && (w.Verb == op.Delete || w.Entry == op.Replace) {
			t.removals = append(t.removals, w)
		}
		if len(w.Anchors) > 0 {
			t.anchored = append(t.anchored, w)
		}
		t.addBonds(w)
		switch {
		case w.Tie != nil:
		case w.Verb == op.Insert:
			t.addInsert(w)
		case w.Verb == op.Delete:
			t.deletes.add(w)
		case !w.IsApplication:
			t.updates.add(w)
		}
	}
	return t
}

// reordered is a copy of the trail whose writes have other times.
func (t *trail) reordered(placed func(*Write) *Write) *trail {
	writes := make([]*Write, len(t.writes))
	for i, w := range t.writes {
		writes[i] = placed(w)
	}
	slices.SortFunc(writes, (*Write).compare)
	return newTrail(t.catalog, t.table, t.key, writes)
}

// writtenBy lists the writes of one operation.
func (t *trail) writtenBy(p bitmap.Pos) []*Write {
	if t.byOperation == nil {
		t.byOperation = map[bitmap.Pos][]*Write{}
		for _, w := range t.writes {
			t.byOperation[w.Pos] = append(t.byOperation[w.Pos], w)
		}
	}
	return t.byOperation[p]
}

func (t *trail) addInsert(w *Write) {
	t.inserts.add(w)
	if len(w.Cause) > 0 {
		t.enders = append(t.enders, w)
	}
	for name := range w.Hosts.All() {
		if t.lives[name] == nil {
			t.lives[name] = new(lifeTrail)
		}
		life := t.lives[name]
		life.inserts.add(w)
		if !w.NamesLives() {
			life.beginnings.add(w)
		}
		if w.Entry == op.Again {
			life.reuses.add(w)
		}
	}
}

// A timeline is some writes to one key, in the order of writes.
type timeline struct {
	writes []*Write
	// floors has, for each write, the least position among it and the later writes. It is nil until it is needed.
	floors []bitmap.Pos
}

func (t *timeline) add(w *Write) { t.writes = append(t.writes, w) }

// backward yields the writes from the last one whose operation is at or before a position.
func (t *timeline) backward(horizon bitmap.Pos) iter.Seq2[int, *Write] {
	if t.floors == nil {
		t.floors = make([]bitmap.Pos, len(t.writes))
		floor := bitmap.Pos(bitmap.MaxPos)
		for i, w := range slices.Backward(t.writes) {
			floor = min(floor, w.Pos)
			t.floors[i] = floor
		}
	}
	end, _ := slices.BinarySearch(t.floors, horizon+1)
	return slices.Backward(t.writes[:end])
}

// follows reports whether a write comes after another in the order of writes. Every write follows nil.
func (w *Write) follows(other *Write) bool {
	return other == nil || w.compare(other) > 0
}

func (w *Write) compare(other *Write) int {
	return cmp.Or(cmp.Compare(w.OrderMs, other.OrderMs), w.compareDepths(&other.Change))
}

// compareDepths is the order of claims and of settlements, in which time plays no part.
func (c *Change) compareDepths(other *Change) int {
	return cmp.Or(cmp.Compare(c.Depth, other.Depth), c.ID.Op.Compare(other.ID.Op), cmp.Compare(c.ID.Place, other.ID.Place))
}

func (c *Change) isCoveredBy(seen op.Seen) bool {
	return seen.Covers(op.OriginOf(c.Author, c.ID.Op, c.Depth))
}

// valueOf is what a change gives a column of any catalog.
func (c *Change) valueOf(column *schema.Column) (_ op.Value, isSet bool) {
	for _, set := range c.Sets {
		if c.Own.Columns[set.Column].ID == column.ID {
			return set.Value, true
		}
	}
	return column.Default, c.Verb == op.Insert
}

// parentKey is the key at which a change points by a foreign key of its table, as any catalog has that. It is nil if there is none.
func (c *Change) parentKey(t *schema.Table, fk *schema.ForeignKey) []op.Value {
	key, isSet := make([]op.Value, len(fk.Columns)), false
	for i, column := range fk.Columns {
		value, sets := c.valueOf(t.Columns[column])
		if place := slices.Index(t.Key, column); place >= 0 {
			value = c.Key[place]
		}
		key[i], isSet = value, isSet || sets
	}
	if !isSet || slices.Contains(key, op.Value{}) {
		return nil
	}
	return key
}

// namedFor is the inserts that a change names for a foreign key of any catalog.
func (c *Change) namedFor(fk *schema.ForeignKey) (_ op.Seen, isSet bool) {
	for number, own := range c.Own.ForeignKeys {
		isItsColumn := func(set op.Set) bool { return slices.Contains(own.Columns, set.Column) }
		if own.ID == fk.ID && (c.Verb == op.Insert || slices.ContainsFunc(c.Sets, isItsColumn)) {
			return c.Own.Reference(c.Named(number)), true
		}
	}
	return "", false
}
