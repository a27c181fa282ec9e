package model

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// lapsedValues has, by column name, the values that a write in its row has lost, though no person has replaced them or let them go.
func (db *database) lapsedValues(r *row, w write) map[string]op.Value {
	lapsed, replacers := map[string]op.Value{}, []write{}
	if !r.isInRow(w) || w.isApplication() {
		return nil
	}
	for number, column := range r.table.Columns {
		if column.Counter || slices.Contains(r.table.Key, number) {
			continue
		}
		var last, personal, filled write
		for _, other := range r.writes {
			own := other.table().ColumnByID(column.ID)
			isBlank := other.Verb == op.Insert && (own < 0 && other.isModest() || own >= 0 && other.leavesBlank(own))
			if _, isSet := other.valueOf(column); isSet && !isBlank && r.isInRow(other) {
				if last = other; !other.isAdjustment() {
					personal = other
				}
				if !other.leavesEmpty(own) {
					filled = other
				}
			}
		}
		if last.Change == nil {
			continue
		}
		shown, _ := last.valueOf(column)
		if n := db.applicationOf(w); n != nil && last != w {
			applied := write{Change: &op.RowsOf(n.Body)[1], by: n, place: 1}
			value, isSet := applied.valueOf(column)
			if isSet && value != shown && slices.Equal(applied.Key, w.Key) && applied.hasSeen(last) && db.countingFor(r, w) == nil {
				lapsed[column.Name], replacers = value, append(replacers, last)
			}
		}
		isOtherInsert := func(other write) bool { return other != last && other.Verb == op.Insert && r.isInRow(other) }
		isEmptied := w == filled && !w.isAdjustment() && slices.ContainsFunc(r.writes, isOtherInsert)
		if value, _ := w.valueOf(column); value != shown && (isEmptied || db.hasPassed(last, r, w, column) || w == personal && db.hasClearedInVain(last, w, column)) {
			lapsed[column.Name], replacers = value, append(replacers, last)
		}
	}
	for _, marker := range db.markers {
		isUnseen := func(replacer write) bool { return !marker.hasSeen(replacer) }
		if len(lapsed) > 0 && marker.letsLapse() && marker.settles(w) && !slices.ContainsFunc(replacers, isUnseen) {
			return nil
		}
	}
	return lapsed
}

func (w write) valueOf(column *schema.Column) (_ op.Value, isSet bool) {
	for _, set := range w.Sets {
		if w.table().Columns[set.Column].ID == column.ID {
			return set.Value, true
		}
	}
	return column.Default, w.Verb == op.Insert
}

// hasClearedInVain holds if the live past of an adjustment has a write's value in a SET NULL column, and does not read NULL there.
func (db *database) hasClearedInVain(adjustment, w write, column *schema.Column) bool {
	number := adjustment.table().ColumnByID(column.ID)
	isItsKey := func(fk schema.ForeignKey) bool {
		return fk.OnDelete == schema.SetNull && slices.Contains(fk.Columns, number)
	}
	if !slices.ContainsFunc(adjustment.table().ForeignKeys, isItsKey) {
		return false
	}
	held := closure(adjustment.by.parents)
	past := db.replay(adjustment.by.catalog, func(n *node) bool { return held[n.ID] && slices.Contains(db.live, n) })
	return past.rowOf(w) != nil && slices.ContainsFunc(past.rowOf(w).lives, func(l *life) bool {
		return l.exists && l.winners[number].name() == w.name() && !past.readsNull(l, number)
	})
}

func (marker write) letsLapse() bool { return marker.Lift != 0 && len(op.RowsOf(marker.by.Body)) == 1 }

// hasPassed holds if the last write to a column is the application of a write in its row, and w is the last to set the column after that in one of its lives.
func (db *database) hasPassed(last write, r *row, w write, column *schema.Column) bool {
	if !last.isApplication() || !db.isInRow(db.settledBy(last.by)) {
		return false
	}
	returned := db.settledBy(last.by)
	var latest write
	for _, other := range r.writes {
		_, isSet := other.valueOf(column)
		isSet = isSet && !(other.isModest() && other.leavesEmpty(other.table().ColumnByID(column.ID)))
		if isSet && other.sharesLife(returned) && r.isInRow(other) && !other.isApplication() && !other.isAdjustment() {
			latest = other
		}
	}
	return w == latest && compareWrites(w, returned) > 0 && db.settlementOf(w) == nil
}
