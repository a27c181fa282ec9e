package tables

import (
	"cmp"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// An adjustment is a change that the writer adds by itself, so that a statement or a schema change does only what it says.
//
// An adjustment must never beat a person's write, even one that is still on its way. So a tie has no values, and any other has no
// time of its own. Its anchors put it just behind the writes that it replaces, and it has no effect once those are cancelled.
// Whatever would have beaten those writes beats the adjustment. Where no such place will do, the request is refused.

// An Adjuster works out adjustments under the tables' own catalog. It is good until the tables are advanced.
type Adjuster struct {
	tables  *Tables
	fold    *fold
	source  *conflictSource
	permits func(*op.Change) bool
	// hiding has, by row, the grounds on which its lives are hidden. See groundsAt.
	hiding map[string][]op.Ground
}

// NewAdjuster returns one for what has been advanced over. Permits reports whether the device may make a change.
func (t *Tables) NewAdjuster(permits func(*op.Change) bool) *Adjuster {
	return &Adjuster{t, t.fold, newConflictSource(t.fold), permits, map[string][]op.Ground{}}
}

// Err is the failure to read that has made the Adjuster's answers void, or nil.
func (a *Adjuster) Err() error {
	if err := cmp.Or(a.tables.store.Err(), a.fold.db.err); err != nil {
		return fmt.Errorf("read the tables: %w", err)
	}
	return nil
}

// Adjustments are changes for operations of op.AdjustmentTime.
type Adjustments struct {
	Changes []op.Change
	// Obstacles names each row that needs an adjustment and can have none, and says what a person can do.
	Obstacles []string
}

// Add appends further adjustments.
func (a *Adjustments) Add(more Adjustments) {
	a.Changes, a.Obstacles = append(a.Changes, more.Changes...), append(a.Obstacles, more.Obstacles...)
}

func obstacle(t *table, key []op.Value, remedy string) Adjustments {
	return Adjustments{Obstacles: []string{fmt.Sprintf("%s %v (%s)", t.Name, key, remedy)}}
}

// row is a row's merge state, which no other call disturbs.
func (a *Adjuster) row(t *table, key []op.Value) *merge.Row {
	row := new(merge.Row)
	a.fold.db.ok(asDamage(row.Decode(a.fold.rows.peek(string(t.layout.appendKey(nil, key))))))
	return row
}

// FirstWrite is the position of an early write to a row, which is usually its insert. Work on many rows should go in
// that order, so that a large operation is decoded once for all its rows.
func (a *Adjuster) FirstWrite(own *schema.Table, key []op.Value) Pos {
	_, first := merge.Glance(a.fold.rows.peek(string(a.fold.tableOf(own).layout.appendKey(nil, key))))
	return first
}

// familyOf reads the constrained columns of a row's lives, and any further ones.
func (a *Adjuster) familyOf(t *table, key []op.Value, row *merge.Row, further ...int) *family {
	columns := slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.constrained, further))))
	return a.fold.familyFetchedBy(t, key, row, columns, a.source.fetch)
}

// writesTo lists, in order, the live writes that set any of some columns of a row.
func (a *Adjuster) writesTo(t *table, key []op.Value, columns []int) []*conflict.Write {
	slots := t.slotsOf(columns)
	live, _ := a.source.writesAt(t, string(t.layout.appendKey(nil, key)), func(w merge.Write) bool {
		return slices.ContainsFunc(w.Items, func(it merge.Item) bool { return slices.Contains(slots, it.Slot) })
	})
	return live
}

// overwrite gives a row's values what a write sets.
func (t *table) overwrite(values []op.Value, w *conflict.Write) {
	for _, set := range w.Sets {
		if column := t.ColumnByID(w.Own.Columns[set.Column].ID); column >= 0 {
			values[column] = set.Value
		}
	}
}

// latest sorts some writes, last first, and returns those that are worth an anchor.
func (a *Adjuster) latest(writes []merge.Stamp) []merge.Stamp {
	const most = 16 // The earlier ones matter only if all of these are cancelled.
	slices.SortFunc(writes, func(x, y merge.Stamp) int { return y.Compare(x, a.fold.own) })
	writes = slices.Compact(writes)
	return writes[:min(len(writes), most)]
}

// behind gives the anchors of an adjustment that replaces some writes, which it sorts.
func (a *Adjuster) behind(replaced ...merge.Stamp) (anchors []op.Anchor) {
	replaced = a.latest(replaced)
	var inherited []op.Anchor
	for i, write := range replaced {
		o := a.source.read(write.Pos)
		if o == nil {
			return nil
		}
		signed := o.time + o.rows[write.Place].Lift
		anchors = append(anchors, op.Anchor{Time: signed, Op: o.id, To: signed})
		if i == 0 {
			inherited = o.rows[write.Place].Anchors
		}
	}
	onWrites := len(slices.DeleteFunc(slices.Clone(inherited), op.Anchor.NamesAuthor))
	if onWrites == limit.Anchors { // There is no room for those, so one anchor states their outcome.
		anchors[0].To = replaced[0].Time
		return anchors
	}
	return append(anchors[:min(len(anchors), limit.Anchors-onWrites)], inherited...)
}

// sharesItsTime reports whether a write has its time from another's clock, which was ahead. All the writes that follow that
// clock have one time, and their depths order them. An adjustment is deep, so it would beat those that are on their way.
func (a *Adjuster) sharesItsTime(write merge.Stamp) bool {
	o := a.source.read(write.Pos)
	isItsSource := func(anchor op.Anchor) bool {
		return anchor.To >= write.Time && (anchor.NamesAuthor() || o.time != op.AdjustmentTime)
	}
	return o != nil && write.Time > o.time+o.rows[write.Place].Lift && slices.ContainsFunc(o.rows[write.Place].Anchors, isItsSource)
}

// lastToSet is the write that gives a row one of its columns.
func (a *Adjuster) lastToSet(t *table, row *merge.Row, column int) merge.Stamp {
	if last := row.Winner(t.slots[column]); row.OutlastsInsert(t.slots[column]) || last.After(row.LastInsert(), a.fold.own) {
		return last
	}
	return row.LastInsert()
}

// update is the adjustment that sets one cell.
func (a *Adjuster) update(t *table, key []op.Value, row *merge.Row, sets []op.Set, anchors ...op.Anchor) op.Change {
	c := op.Change{Table: t.Number, Verb: op.Update, Key: key, Sets: sets, Anchors: anchors}
	c.Lives = a.fold.livesToName(merge.KeyOf(t.ID, key), row, merge.CautiousSpares)
	nameParents(&c, t.Table, func(_ int, parent merge.RowKey) op.Seen {
		return asReference(a.fold.insertsSeen(a.fold.layoutOf(parent.Table).keyOf(parent)))
	})
	return c
}

// Clear writes, in whole cells, the NULLs that a row only reads.
func (a *Adjuster) Clear(own *schema.Table, key []op.Value, sets []op.Set) (cleared Adjustments) {
	t := a.fold.tableOf(own)
	row := a.row(t, key)
	for _, cell := range t.Cells {
		inCell := slices.DeleteFunc(slices.Clone(sets), func(set op.Set) bool { return !slices.Contains(cell.Columns, set.Column) })
		switch last := a.lastToSet(t, row, cell.Columns[0]); {
		case len(inCell) == 0:
		case row.Shown && a.sharesItsTime(last):
			cleared.Add(obstacle(t, key, "first set its "+t.list(cell.Columns, "", ", ")+" with UPDATE"))
		default:
			cleared.Changes = append(cleared.Changes, a.update(t, key, row, inCell, a.behind(last)...))
		}
	}
	return cleared
}

// RecountAt gives the change that recounts just behind the write of a conflict about counts, and that write's signed time.
// It reports false if there is no such place.
func (a *Adjuster) RecountAt(c conflict.Conflict) (recount op.Change, signedMs int64, hasPlace bool) {
	t := a.fold.tableOf(c.Row.Table)
	signedMs, anchors, hasPlace := a.Behind(c.Write)
	return a.update(t, c.Row.Key, a.row(t, c.Row.Key), c.RecountsAtWrite(), anchors...), signedMs, hasPlace
}

// Behind gives the signed time and the anchors that put a change just behind a write.
func (a *Adjuster) Behind(w *conflict.Write) (signedMs int64, anchors []op.Anchor, hasPlace bool) {
	write := merge.Stamp{Time: w.OrderMs, Depth: w.Depth, Pos: w.Pos, Place: w.ID.Place}
	return w.TimeMs + w.Lift, a.behind(write), !a.sharesItsTime(write)
}
