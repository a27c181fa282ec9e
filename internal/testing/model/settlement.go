package model

import (
	"errors"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// validSettlement holds a marker to being first in its operation, and followed by one update of its table at most.
func validSettlement(n *node, rows op.Rows) error {
	if !slices.ContainsFunc(rows, func(c op.Change) bool { return c.Settles != 0 }) {
		return nil
	}
	if len(rows) > 2 || rows[0].Settles == 0 || rows[0].Table == n.catalog.Names.Number {
		return errors.New("its settlement is not the whole operation, or is of a name")
	}
	for _, c := range rows[1:] {
		canHide := func(set op.Set) bool { return isConstrained(n.catalog.TableByNumber(c.Table), set.Column) }
		if c.Settles != 0 || c.Verb != op.Update || c.Table != rows[0].Table || slices.ContainsFunc(c.Sets, canHide) {
			return errors.New("its settlement applies more than an update of free cells")
		}
	}
	return nil
}

// isApplication holds for the change that follows a marker.
func (w write) isApplication() bool { return w.place > 0 && op.RowsOf(w.by.Body)[0].Settles != 0 }

// isInRow holds if a life that shows has a write, and counts it if it writes a counter.
// Otherwise the write must name that life, or follow one of its inserts.
func (r *row) isInRow(w write) bool { return r.isInOneOf(r.shownLives(), w) }

// isInHiddenRow is isInRow for a key that does not show, and for its lives that exist and have an insert which no insert of a used key follows.
func (r *row) isInHiddenRow(w write) bool {
	isLatest := func(s share) bool {
		isLaterEntry := func(other write) bool { return other.Entry == op.Again && compareWrites(other, s.write) > 0 }
		return s.Verb == op.Insert && !slices.ContainsFunc(r.writes, isLaterEntry)
	}
	latest := slices.DeleteFunc(slices.Clone(r.lives), func(l *life) bool { return !l.exists || !slices.ContainsFunc(l.shares, isLatest) })
	return !r.shows() && r.isInOneOf(latest, w)
}

func (r *row) isInOneOf(lives []*life, w write) bool {
	isCount := func(set op.Set) bool { return r.columnOf(w, set) >= 0 && r.table.Columns[r.columnOf(w, set)].Counter }
	isEarlierInsert := func(s share) bool { return s.Verb == op.Insert && compareWrites(s.write, w) <= 0 }
	return slices.ContainsFunc(lives, func(l *life) bool {
		return l.has(w) && (slices.ContainsFunc(w.Sets, isCount) || slices.Contains(w.lives(), l.name) || slices.ContainsFunc(l.shares, isEarlierInsert))
	})
}

func (l *life) has(w write) bool {
	return slices.ContainsFunc(l.shares, func(s share) bool { return s.write == w }) && !l.uncounted[w]
}

// settles holds if a marker names a write of its row that it has seen, has its verb, and sets each of its columns that the marker's catalog has.
func (marker write) settles(w write) bool {
	isLeftOut := func(set op.Set) bool {
		column := marker.table().ColumnByID(w.table().Columns[set.Column].ID)
		return column >= 0 && !slices.ContainsFunc(marker.Sets, func(own op.Set) bool { return own.Column == column })
	}
	isSameRow := marker.table().ID == w.table().ID && spell(marker.Key) == spell(w.Key)
	hasVerb := marker.Verb == w.Verb || w.Verb == op.Delete && marker.Verb == op.Insert && len(op.RowsOf(marker.by.Body)) == 1
	return isSameRow && marker.Settles == w.name() && hasVerb && marker.hasSeen(w) &&
		!w.isApplication() && !slices.ContainsFunc(w.Sets, isLeftOut)
}

// settlementOf is the operation of the last live marker that settles a write, or nil.
func (db *database) settlementOf(w write) *node {
	markers := slices.DeleteFunc(slices.Clone(db.markers), func(marker write) bool { return !marker.settles(w) || marker.letsLapse() })
	if len(markers) == 0 {
		return nil
	}
	return slices.MaxFunc(markers, compareDepths).by
}

// applicationOf is the settlement of a write whose application may count, or nil.
func (db *database) applicationOf(w write) *node { return db.choose(w, true) }

func (db *database) choose(w write, heedsDismissals bool) *node {
	isOfRules3 := func(marker write) bool { return marker.by.catalog.Rules() >= 3 }
	dismisses := func(marker write) bool { return len(op.RowsOf(marker.by.Body)) == 1 }
	markers := slices.DeleteFunc(slices.Clone(db.markers), func(marker write) bool {
		return !marker.settles(w) || slices.ContainsFunc(db.markers, func(d write) bool {
			return d.settles(w) && dismisses(d) && isOfRules3(d) && (d == marker || heedsDismissals && d.hasSeen(marker))
		})
	})
	if len(markers) == 0 || dismisses(slices.MaxFunc(markers, compareDepths)) {
		return nil
	}
	applied := func(marker write) write {
		c := &op.RowsOf(marker.by.Body)[1]
		return write{c, marker.by, 1, marker.by.Time + c.Lift}
	}
	last := slices.MaxFunc(markers, compareDepths)
	twins := []write{applied(last)}
	for _, marker := range markers {
		if isOfRules3(last) && isOfRules3(marker) && !last.hasSeen(marker) && slices.Equal(applied(marker).Key, applied(last).Key) {
			twins = append(twins, applied(marker))
		}
	}
	return slices.MinFunc(twins, compareWrites).by
}

// countingFor is the settlement of a write whose application counts, or nil. Such an application can hide nothing in the view's catalog.
func (db *database) countingFor(r *row, w write) *node {
	n := db.choose(w, !r.isInRow(w))
	if n == nil {
		return nil
	}
	application := write{Change: &op.RowsOf(n.Body)[1], by: n}
	canHide := func(set op.Set) bool {
		column := r.columnOf(application, set)
		return column >= 0 && isConstrained(r.table, column)
	}
	hasReturned := r.isInRow(w) && !slices.Equal(application.Key, w.Key)
	if n.catalog.Rules() < 3 {
		hasReturned = slices.ContainsFunc(r.shownLives(), func(l *life) bool { return l.has(w) })
	}
	if slices.ContainsFunc(application.Sets, canHide) || hasReturned {
		return nil
	}
	return n
}

// settledBy is the write for which a settlement's application counts, or zero.
func (db *database) settledBy(n *node) write {
	if source := db.rowOf(write{Change: &op.RowsOf(n.Body)[0], by: n}); source != nil {
		for _, w := range source.writes {
			if db.countingFor(source, w) == n {
				return w
			}
		}
	}
	for _, w := range db.barred {
		if t := db.catalog.TableByID(w.table().ID); t != nil && n.catalog.Rules() >= 4 && db.countingFor(&row{table: t, key: w.Key}, w) == n {
			return w
		}
	}
	return write{}
}

// asCounted leaves out the applications that do not count, and the counters that the others withhold. It leaves the rows in an unknown state.
func (db *database) asCounted(writes []write) (counted []write) {
	returned := map[*node]write{} // by settlement
	writes = slices.DeleteFunc(slices.Clone(writes), func(w write) bool {
		if !w.isApplication() {
			return false
		}
		settled := db.settledBy(w.by)
		if settled.Change != nil && db.isInRow(settled) {
			returned[w.by] = settled
		}
		return settled.Change == nil
	})
	db.play(writes)
	for _, w := range writes {
		if _, hasReturned := returned[w.by]; hasReturned {
			r, application := db.rowOf(w), w
			w.Change = new(*w.Change)
			w.Sets = slices.DeleteFunc(slices.Clone(w.Sets), func(set op.Set) bool {
				return w.table().Columns[set.Column].Counter && !r.keepsCount(application, r.columnOf(w, set), returned)
			})
		}
		counted = append(counted, w)
	}
	return counted
}

// keepsCount holds if the application of a returned write is of rules 4, and the last recount before it in a counter follows
// that write. The recount must name one of the application's lives, or none of the write's.
func (r *row) keepsCount(application write, column int, returned map[*node]write) bool {
	if column < 0 || application.by.catalog.Rules() < 4 {
		return false
	}
	counts := r.counts(column)
	place := slices.IndexFunc(counts, func(c count) bool { return c.write == application })
	for _, c := range slices.Backward(counts[:max(place, 0)]) {
		if _, hasReturned := returned[c.by]; c.isAddition || hasReturned && !r.keepsCount(c.write, column, returned) {
			continue
		}
		w := returned[application.by]
		return compareWrites(c.write, w) > 0 && (c.sharesLife(application) || !c.sharesLife(w))
	}
	return false
}

func (w write) sharesLife(other write) bool {
	return slices.ContainsFunc(w.lives(), func(name op.Life) bool { return slices.Contains(other.lives(), name) })
}

// KeptCounts is how many counters the applications of returned writes write.
func (v *View) KeptCounts() (kept int) {
	db := v.database
	for _, rows := range db.rows {
		for _, r := range rows {
			for _, w := range r.writes {
				isCount := func(set op.Set) bool { return w.table().Columns[set.Column].Counter }
				if w.isApplication() && slices.ContainsFunc(w.Sets, isCount) && db.isInRow(db.settledBy(w.by)) {
					kept++
				}
			}
		}
	}
	return kept
}

// Applications says how many of the live settlements' applications count, and how many do not.
func (v *View) Applications() (counting, idle int) {
	for _, marker := range v.database.markers {
		rows := op.RowsOf(marker.by.Body)
		switch {
		case len(rows) == 1:
		case v.database.settledBy(marker.by).Change != nil:
			counting++
		default:
			idle++
		}
	}
	return counting, idle
}

// AppliedBarred is how many barred writes have applications that count.
func (v *View) AppliedBarred() (applied int) {
	for _, marker := range v.database.markers {
		if slices.Contains(v.database.barred, v.database.settledBy(marker.by)) {
			applied++
		}
	}
	return applied
}

// MostLives is the greatest number of lives that show under one key.
func (v *View) MostLives() (most int) {
	for _, rows := range v.database.rows {
		for _, r := range rows {
			most = max(most, len(r.shownLives()))
		}
	}
	return most
}
