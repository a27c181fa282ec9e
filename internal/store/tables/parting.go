package tables

import (
	"maps"
	"math"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// This file has the adjustments that keep hidden lives out of their row, once no constraint hides them.
//
// A delete ends every life that was entered before it. So a delete just behind a hidden life's inserts ends that life, with
// its counts and children, and spares any row that was entered later. A life that is no older than its row cannot be ended.
// That life may rejoin the row if it would only add amounts to it, each of which is then taken back.

const enterAgain = "first delete it, and enter it again"

// KeepOut sees to it that some hidden lives of a key give nothing to any row. If the key does not show, that is all of its lives.
// It reports whether a life rejoins the row, so that its children would return.
func (a *Adjuster) KeepOut(own *schema.Table, key []op.Value, lives map[op.Life]bool) (_ Adjustments, rejoins bool) {
	f, t := a.fold, a.fold.tableOf(own)
	defer a.source.trim()
	row := a.row(t, key)
	f.own.layout = t.layout
	census, err := row.Census(&f.own.archive, f.own)
	if !f.db.ok(asDamage(err)) {
		return Adjustments{}, false
	}
	enteredMs := int64(math.MaxInt64)
	for _, life := range census.Present {
		if row.IsMember(life.Name) {
			enteredMs = min(enteredMs, life.PresentInserts()[0].Time)
		}
	}
	var ended []merge.Stamp
	returning := map[*merge.Life]bool{}
	for _, life := range census.Present {
		if !row.Shown || lives[life.Name] && life.LastInsert().Time < enteredMs {
			ended = append(ended, life.PresentInserts()...)
		} else if lives[life.Name] {
			returning[life] = true
		}
	}
	if hasAdopted, err := census.MayHaveAdopted(); f.db.ok(asDamage(err)) && row.Shown && hasAdopted {
		return obstacle(t, key, enterAgain), false
	}
	// A delete that ends nothing still makes counters start from 0. So an amount is not taken back once it has been cancelled.
	kept := Adjustments{Changes: []op.Change{{Table: t.Number, Verb: op.Delete, Key: key, Anchors: a.behind(ended...)}}}
	if len(returning) > 0 {
		kept.Add(a.takeBack(t, key, row, census, returning))
	}
	return kept, len(returning) > 0
}

// takeBack undoes what some returning lives would add to their row.
func (a *Adjuster) takeBack(t *table, key []op.Value, row *merge.Row, census *merge.Census, returning map[*merge.Life]bool) (taken Adjustments) {
	writes, err := census.Writes()
	a.fold.db.ok(asDamage(err))
	overwritten, isBrought := map[int]bool{}, map[conflict.ID]bool{}
	for _, w := range writes {
		o := a.source.read(w.Pos)
		if o == nil || w.Verb == op.Delete {
			continue
		}
		written := a.source.changeAt(o, w.Place)
		undo := op.Change{Table: t.Number, Verb: op.Update, Key: key}
		for _, it := range a.itemsByColumn(t, o, w) {
			if !census.WouldBring(returning, w, it) {
				continue
			}
			isBrought[written.ID] = true
			switch column := slices.Index(t.slots, it.Slot); {
			case !w.After(row.Winner(it.Slot), a.fold.own):
			case it.Effect == merge.Add && it.Value.Int() != 0:
				undo.Sets = append(undo.Sets, op.Set{Column: column, Add: true, Value: op.Int(-it.Value.Int())})
			case it.Effect == merge.Recount || it.Effect == merge.Set && w.After(row.LastInsert(), a.fold.own):
				overwritten[column] = true
			}
		}
		if len(undo.Sets) > 0 {
			undo.Lives, undo.Anchors = written.Hosts, a.behind(w.Stamp)
			taken.Changes = append(taken.Changes, undo)
		}
	}
	if remedy := a.conflictAmong(t, key, isBrought); remedy != "" {
		return obstacle(t, key, remedy)
	}
	if len(overwritten) > 0 {
		return setByHand(t, key, slices.Sorted(maps.Keys(overwritten)))
	}
	return taken
}

// itemsByColumn lists what a write does to a table's present columns. An insert sets even those that it has not heard of.
func (a *Adjuster) itemsByColumn(t *table, o *rowsOp, w merge.Write) (items []merge.Item) {
	written := a.fold.own.bindItems(nil, o, w.Place)
	for n, column := range t.Columns {
		if i := slices.IndexFunc(written, func(it merge.Item) bool { return it.Slot == t.slots[n] }); column.Cell >= 0 && i >= 0 {
			items = append(items, written[i])
		} else if column.Cell >= 0 && w.Verb == op.Insert && !column.Counter {
			items = append(items, merge.Item{Slot: t.slots[n]})
		}
	}
	return items
}

// conflictAmong gives a remedy if one of some writes is a conflict, or has been applied. Once its life has rejoined
// the row, such a write would be neither listed nor applied, and yet have no effect.
func (a *Adjuster) conflictAmong(t *table, primary []op.Value, writes map[conflict.ID]bool) (remedy string) {
	key := string(t.layout.appendKey(nil, primary))
	isAmong := func(w *conflict.Write) bool { return writes[w.ID] }
	if listed := a.source.conflictsAt(t, key, isAmong); len(listed) > 0 {
		return "first dismiss the conflict " + listed[0].Write.ID.String()
	}
	row := &conflict.Row{Table: t.Table, Settlements: a.source.settlementsAt(key)}
	row.Writes = a.source.writesAt(t, key, func(w merge.Write) bool { return writes[conflict.ID{Op: a.fold.own.ID(w.Pos), Place: w.Place}] })
	if len(row.Counting(a.source)) > 0 {
		return enterAgain
	}
	return ""
}
