package conflict

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// A write that is in its row can lose a value which no person has replaced. Such a value has lapsed, and the write is listed as stranded.
// It takes a change of verdicts after a settlement or an adjustment, each of which was right for the verdicts of its time.
// Under rules 2, so does a second insert of the row that leaves the column out.

// A lapse is the values that one write has lost, by present column, and the writes that stand in their way.
type lapse struct {
	sets      []op.Set
	replacers []*Write
}

// IsOfValues reports whether a stranded write is in its row, and only the values in Recounts are missing there.
func (c *Conflict) IsOfValues() bool { return c.Kind == Stranded && c.Write.Fate != InNoRow }

// lapseOf is zero for a write that has lost no value.
func (f *finder) lapseOf(w *Write) lapse {
	if f.lapses == nil {
		f.lapses = map[*Write]lapse{}
		mayReplace := func(w *Write) bool {
			return w.isAdjustment() || w.Verb == op.Insert && !w.NamesLives() && w.Catalog.Rules() == 2
		}
		if len(f.row.Settlements) > 0 || slices.ContainsFunc(f.row.Writes[1:], mayReplace) {
			f.findLapses()
		}
	}
	return f.lapses[w]
}

func (f *finder) findLapses() {
	undone := f.undoneApplications()
	for number, column := range f.row.Table.Columns {
		if column.Cell < 0 || column.Counter {
			continue
		}
		setters := slices.DeleteFunc(slices.Clone(f.row.Writes), func(w *Write) bool {
			_, isSet := w.valueOf(column)
			return !isSet || w.Fate == InNoRow || w.leavesBlank(column)
		})
		if len(setters) == 0 {
			continue
		}
		last := setters[len(setters)-1]
		shown, _ := last.valueOf(column)
		note := func(w *Write, value op.Value) {
			if l := f.lapses[w]; value != shown {
				f.lapses[w] = lapse{append(l.sets, op.Set{Column: number, Value: value}), slices.Compact(append(l.replacers, last))}
			}
		}
		for w, s := range undone {
			applied := Change{Change: *s.Application, Own: s.Marker.Own}
			if value, isSet := applied.valueOf(column); isSet && last != w && f.source.HasSeen(s.Marker.Pos, last.Pos) {
				note(w, value)
			}
		}
		if w := f.clearedAmong(setters, column); w != nil {
			value, _ := w.valueOf(column)
			note(w, value)
		}
	}
}

// clearedAmong is that one of the writes which set a column whose value the last has cleared by accident, or nil.
func (f *finder) clearedAmong(setters []*Write, column *schema.Column) *Write {
	last := setters[len(setters)-1]
	if last.IsApplication && last.Fate == Repeated {
		return f.passedBy(last, setters)
	}
	isEnteredTwice := slices.ContainsFunc(f.row.Writes, func(w *Write) bool { return w != last && w.Verb == op.Insert && w.Fate != InNoRow })
	for _, w := range slices.Backward(setters) {
		switch {
		case last.leavesEmpty(column) && w.leavesEmpty(column), last.isAdjustment() && w.isAdjustment():
		case last.leavesEmpty(column) && isEnteredTwice && !w.isAdjustment(), last.isAdjustment() && f.hasClearedInVain(last, w, column):
			return w
		default:
			return nil
		}
	}
	return nil
}

// passedBy is for an application whose write has returned. It gives the last of some writes that follows that write in one of its lives, unless that is settled.
func (f *finder) passedBy(application *Write, setters []*Write) *Write {
	place := slices.IndexFunc(f.row.Writes, func(w *Write) bool {
		s := f.row.countingFor(f.source, w)
		return s != nil && s.Marker.Pos == application.Pos
	})
	if place < 0 { // A read has failed.
		return nil
	}
	returned := f.row.Writes[place]
	for _, w := range slices.Backward(setters) {
		if w.IsApplication || w.isAdjustment() || !w.Hosts.Meets(returned.Hosts) {
			continue
		}
		if w.follows(returned) && f.row.settlementOf(f.source, w) == nil {
			return w
		}
		break
	}
	return nil
}

// Dismissal is the marker that dismisses the conflict. That of lapsed values has a lift, so that it settles nothing else of their write.
func (c *Conflict) Dismissal() *op.Change {
	if c.Write.Verb == op.Delete { // No marker is a delete. To keep the row takes the right to enter it.
		marker := c.Row.MarkerOf(c.Row.lastEntry())
		marker.Settles = c.Write.ID.Name()
		return marker
	}
	marker := c.Row.MarkerOf(c.Write)
	if c.IsOfValues() {
		marker.Lift = 1
	}
	return marker
}

func (s *Settlement) letsLapse() bool { return s.Application == nil && s.Marker.Lift != 0 }

// hasLetLapse reports whether such a dismissal of a write has seen what replaced the write's lapsed values.
func (f *finder) hasLetLapse(w *Write) bool {
	return slices.ContainsFunc(f.row.Settlements, func(s *Settlement) bool {
		isUnseen := func(replacer *Write) bool { return !f.source.HasSeen(s.Marker.Pos, replacer.Pos) }
		return s.letsLapse() && s.settles(f.source, w) && !slices.ContainsFunc(f.lapseOf(w).replacers, isUnseen)
	})
}

// undoneApplications finds the writes that are back in their row, and whose applications to that row have ceased to count.
func (f *finder) undoneApplications() map[*Write]*Settlement {
	undone := map[*Write]*Settlement{}
	for _, w := range f.row.Returned(f.source) {
		if s := f.row.applicationOf(f.source, w); slices.Equal(s.Application.Key, w.Key) && f.row.countingFor(f.source, w) == nil {
			undone[w] = s
		}
	}
	return undone
}

// hasClearedInVain reports whether an adjustment has written over a SET NULL reference that its writer would have seen, by the present verdicts.
func (f *finder) hasClearedInVain(adjustment, w *Write, column *schema.Column) bool {
	t := adjustment.Own
	i := slices.IndexFunc(t.ForeignKeys, func(fk schema.ForeignKey) bool {
		return fk.Nulls() && slices.Contains(fk.Columns, t.ColumnByID(column.ID))
	})
	if i < 0 {
		return false
	}
	fk := &t.ForeignKeys[i]
	return f.hindsightOf(&adjustment.Change).at(t.ID, w.Key).hasLife(func(l *life) bool {
		return l.winner(column).ID == w.ID && l.showsReference(t, fk)
	})
}

// A livePast is the operations in the past of one that are live at present.
type livePast struct {
	source Source
	of     bitmap.Pos
}

func (k livePast) Has(p bitmap.Pos) bool {
	return p < k.of && k.source.Has(p) && k.source.HasSeen(k.of, p)
}

func (k livePast) Horizon(string) bitmap.Pos { return k.of }
