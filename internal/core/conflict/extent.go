package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
)

// An applied write can return to its row, as when the thief who stranded it is revoked. Each of its counts then has one effect.
// That is at the write's own place in the order, unless the application has put the count on top of a recount which replaces it there.

// An Extent says how much of an application counts. The zero Extent is that of an idle application.
type Extent struct {
	Counts bool
	// HasReturned says that the application's write is back in the same row.
	HasReturned bool
	// Withheld has the counters, by present column, that the application then leaves to that write.
	Withheld []int
}

// Counting gives, by their settlements' operations, the extents of the applications that are not idle.
// If a write has returned, the row must have its application, and every recount that follows the write.
func (r *Row) Counting(source Source) map[bitmap.Pos]Extent {
	extents, returned := map[bitmap.Pos]Extent{}, map[bitmap.Pos]*Write{}
	for _, w := range slices.Concat(r.Writes, r.Barred) {
		s := r.countingFor(source, w)
		if s == nil {
			continue
		}
		extent := Extent{Counts: true, HasReturned: w.IsInRow()}
		if extent.HasReturned {
			extent.Withheld = r.countersAppliedBy(s)
		}
		if extent.HasReturned && s.isOfRules4() {
			returned[s.Marker.Pos] = w
		}
		extents[s.Marker.Pos] = extent
	}
	r.keepCountsOverRecounts(extents, returned)
	return extents
}

// DoubledWhileHidden lists, by present column, the additions that a hidden row has twice: from a write, and from its application.
// An application leaves its counts to its write only in a row that shows, so the row would have each once if it came back.
func (r *Row) DoubledWhileHidden(source Source) (doubled []op.Set) {
	hidden := slices.DeleteFunc(slices.Clone(r.Writes), func(w *Write) bool { return !w.IsInHiddenRow })
	for place, w := range hidden {
		s := r.countingFor(source, w)
		applied := slices.IndexFunc(hidden, func(other *Write) bool { return s != nil && other.Pos == s.Marker.Pos })
		if applied < 0 {
			continue
		}
		for _, set := range r.SetsOf(hidden[applied]) {
			recounts := func(later *Write) bool {
				return slices.ContainsFunc(r.SetsOf(later), func(other op.Set) bool { return other.Column == set.Column && !other.Add })
			}
			if set.Add && !slices.ContainsFunc(hidden[min(place, applied):], recounts) {
				doubled = append(doubled, set)
			}
		}
	}
	return doubled
}

// countersAppliedBy lists the present counters that a settlement's application writes.
func (r *Row) countersAppliedBy(s *Settlement) (counters []int) {
	for _, set := range s.Application.Sets {
		if column := r.ColumnOf(&s.Marker, set); column >= 0 && r.Table.Columns[column].Counter {
			counters = append(counters, column)
		}
	}
	return counters
}

// keepCountsOverRecounts has the applications of some returned writes withhold no count that they have put on top of a recount.
// It goes in the order of writes, since an application that keeps a recount is itself what the next count is put on top of.
func (r *Row) keepCountsOverRecounts(extents map[bitmap.Pos]Extent, returned map[bitmap.Pos]*Write) {
	recounts := map[int]*Write{} // by present column: the last so far
	for _, w := range r.Writes {
		if !w.IsInRow() {
			continue
		}
		for _, set := range r.SetsOf(w) {
			extent := extents[w.Pos]
			if place := slices.Index(extent.Withheld, set.Column); place >= 0 {
				if !recounts[set.Column].liesBetween(returned[w.Pos], w) {
					continue
				}
				extent.Withheld = slices.Delete(extent.Withheld, place, place+1)
				extents[w.Pos] = extent
			}
			if r.Table.Columns[set.Column].Counter && !set.Add {
				recounts[set.Column] = w
			}
		}
	}
}

// liesBetween reports whether a recount replaces a returned write's count, and is what the write's application was put on top of.
// A recount that has come back along with the write is not. The recount and the returned write may be nil.
func (w *Write) liesBetween(returned, application *Write) bool {
	if w == nil || returned == nil || !w.follows(returned) {
		return false
	}
	return w.Hosts.Meets(application.Hosts) || !w.Hosts.Meets(returned.Hosts)
}

// countingFor is the settlement of a write whose application counts, or nil.
//
// A write that returns to its row has its own place in the order, which may be before the insert that it was applied over.
// So under rules 3 its application to that row stays. Dismissals are then of the write's other conflicts, and must change no row.
func (r *Row) countingFor(source Source, w *Write) (s *Settlement) {
	if w.IsInRow() {
		rivals, _ := r.rivalsFor(source, w)
		s = chosenAmong(source, rivals)
	} else {
		s = r.applicationOf(source, w)
	}
	if s == nil || r.canHide(s) || !s.mayCountFor(w) {
		return nil
	}
	return s
}

// mayCountFor reports whether the rules of a settlement let its application count, by what has become of its write.
func (s *Settlement) mayCountFor(w *Write) bool {
	switch {
	case w.Fate == Cancelled:
		return s.isOfRules4()
	case w.IsInRow():
		return s.isOfRules3() && slices.Equal(s.Application.Key, w.Key)
	}
	return s.isOfRules3() || !w.IsOverrun
}

// canHide reports whether a schema change has constrained a cell that a settlement's application sets.
// Such an application could bear on whether it counts itself.
func (r *Row) canHide(s *Settlement) bool {
	return slices.ContainsFunc(s.Application.Sets, func(set op.Set) bool {
		column := r.ColumnOf(&s.Marker, set)
		return column >= 0 && r.Table.IsConstrained(column)
	})
}
