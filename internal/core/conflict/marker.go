package conflict

import (
	"iter"
	"slices"

	"tidewatch.example/tidewatch/internal/core/op"
)

// SetsOf is what a write sets, in the present catalog.
func (r *Row) SetsOf(w *Write) (sets []op.Set) {
	for _, set := range w.Sets {
		if set.Column = r.ColumnOf(&w.Change, set); set.Column >= 0 {
			sets = append(sets, set)
		}
	}
	return byColumn(sets)
}

func byColumn(sets []op.Set) []op.Set {
	return slices.SortedFunc(slices.Values(sets), func(a, b op.Set) int { return a.Column - b.Column })
}

// MarkerOf is a copy of a write, so that the policies judge its settler as they would its writer.
// Columns that the present catalog adds to the write's cells, or to an insert, have their defaults.
func (r *Row) MarkerOf(w *Write) *op.Change {
	sets := r.SetsOf(w)
	for number, column := range r.Table.Columns {
		isSet := slices.ContainsFunc(sets, func(set op.Set) bool { return set.Column == number })
		isNeeded := w.Verb == op.Insert || slices.ContainsFunc(sets, func(set op.Set) bool { return r.Table.Columns[set.Column].Cell == column.Cell })
		if column.Cell >= 0 && isNeeded && !isSet {
			sets = append(sets, op.Set{Column: number, Value: column.Default})
		}
	}
	return &op.Change{Table: r.Table.Number, Verb: w.Verb, Key: w.Key, Sets: byColumn(sets), Settles: w.ID.Name()}
}

// Returned lists the writes that are in their row again, and whose applications would count once more if the row went.
func (r *Row) Returned(source Source) []*Write {
	return slices.DeleteFunc(slices.Clone(r.Writes), func(w *Write) bool { return w.Fate == InNoRow || r.applicationOf(source, w) == nil })
}

// AtRiskOfInsert gives the applications of rules 2 that would stop counting if the key were entered, since that would overrun their writes.
func (r *Row) AtRiskOfInsert(source Source) iter.Seq2[*Write, *Settlement] {
	return func(yield func(*Write, *Settlement) bool) {
		for _, w := range r.Writes {
			s := r.countingFor(source, w)
			isCount := func(set op.Set) bool { return r.Table.Columns[set.Column].Counter }
			beginsItsLife := func(insert *Write) bool {
				return insert.Verb == op.Insert && (!insert.NamesLives() || insert == w) && insert.Hosts.Meets(w.Hosts)
			}
			isAtRisk := s != nil && !s.isOfRules3() && !slices.ContainsFunc(r.SetsOf(w), isCount) && !slices.ContainsFunc(r.Writes, beginsItsLife)
			if isAtRisk && !yield(w, s) {
				return
			}
		}
	}
}

// rivalsFor lists the settlements of a write. The dismissals of rules 3 are apart, since those only take away the applications that they have seen.
func (r *Row) rivalsFor(source Source, w *Write) (rivals, dismissals []*Settlement) {
	for _, s := range r.Settlements {
		switch {
		case !s.settles(source, w):
		case s.Application == nil && s.isOfRules3():
			dismissals = append(dismissals, s)
		default:
			rivals = append(rivals, s)
		}
	}
	return rivals, dismissals
}
