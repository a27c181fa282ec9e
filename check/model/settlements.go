package model

import (
	"slices"

	"tidewatch.example/tidewatch/check/wire"
)

// This file follows "Settlements" in docs/protocol/tables.md.

// application is that of a marker's operation, or nil if the marker dismisses.
func (marker *write) application() *write {
	if len(marker.writes) == 0 {
		return nil
	}
	return marker.writes[0]
}

func (w *write) isApplication() bool { return w.place > 0 && w.Changes[0].Settles != [8]byte{} }

// isInRow reports whether a live write belongs to a life that shows, and counts there if it writes a counter.
// If it writes none, it must name that life or follow one of the life's inserts.
func (m *Model) isInRow(w *write) bool {
	return slices.ContainsFunc(m.showingLives(w.row), func(l showing) bool {
		place, isInsert := slices.Index(l.own, w), func(earlier *write) bool { return earlier.Verb == wire.Insert }
		return place >= 0 && (w.count != nil || slices.Contains(w.lives, l.name) || slices.ContainsFunc(l.own[:place], isInsert))
	})
}

// isOverrun is for a write that is not in its row.
func (m *Model) isOverrun(w *write) bool {
	return slices.ContainsFunc(m.showingLives(w.row), func(l showing) bool { return slices.Contains(l.own, w) })
}

// markersOf lists the live markers that settle a write, by depth and id.
func (m *Model) markersOf(w *write) (markers []*write) {
	for _, marker := range w.row.markers {
		isLeftOut := func(set wire.Set) bool {
			return !slices.ContainsFunc(marker.Sets, func(own wire.Set) bool { return own.Column == set.Column })
		}
		isCopy := marker.Settles == wire.ChangeName(w.ID, w.place) && marker.Verb == w.Verb && !slices.ContainsFunc(w.Sets, isLeftOut)
		if marker.live && isCopy && !w.isApplication() && m.hasSeen(marker.entry, w.entry) {
			markers = append(markers, marker)
		}
	}
	slices.SortFunc(markers, breakTie)
	return markers
}

// chosen is a write's chosen application, or nil.
func (m *Model) chosen(w *write, isInRow bool) *write {
	all := m.markersOf(w)
	markers := slices.DeleteFunc(slices.Clone(all), func(marker *write) bool {
		return slices.ContainsFunc(all, func(other *write) bool {
			dismisses := other.rulesNumber >= 3 && other.application() == nil
			return dismisses && (other == marker || !isInRow && m.hasSeen(other.entry, marker.entry))
		})
	})
	if len(markers) == 0 {
		return nil
	}
	last := markers[len(markers)-1].application()
	if last == nil || last.rulesNumber < 3 {
		return last
	}
	rivals := []*write{last}
	for _, marker := range markers {
		if marker.rulesNumber >= 3 && marker.application().row == last.row && !m.hasSeen(last.entry, marker.entry) {
			rivals = append(rivals, marker.application())
		}
	}
	return slices.MinFunc(rivals, compare)
}

// An extent is how much of a write counts. Only an application's is ever less than whole.
type extent int

const (
	whole extent = iota
	withoutCounters
	idle
)

// reviewSettlements gives each application its extent. None bears on whether another counts.
func (m *Model) reviewSettlements() {
	extents, returned := map[*write]extent{}, map[*write]*write{}
	for _, r := range m.settled {
		for _, marker := range r.markers {
			if application := marker.application(); application != nil {
				extents[application] = idle
			}
		}
		for _, w := range r.liveWrites() {
			isInRow := m.isInRow(w)
			switch application := m.chosen(w, isInRow); {
			case application == nil, !isInRow && application.rulesNumber < 3 && m.isOverrun(w):
			case !isInRow:
				extents[application] = whole
			case application.rulesNumber >= 3 && application.row == r:
				extents[application], returned[application] = withoutCounters, w
			}
		}
		for _, w := range r.writes {
			if w.live || !w.upheld {
				continue
			}
			if application := m.chosen(w, false); application != nil && application.rulesNumber >= 4 { // The write is barred.
				extents[application] = whole
			}
		}
	}
	for application, extent := range extents {
		m.setExtent(application, extent)
	}
	for application := range returned {
		m.keepCounts(application.row, returned)
	}
}

func (m *Model) setExtent(application *write, extent extent) {
	if application.extent != extent {
		application.extent = extent
		m.touch(application.row)
	}
}

// keepCounts has the applications in a row keep their counters where they must. Returned has their writes.
func (m *Model) keepCounts(r *row, returned map[*write]*write) {
	meet := func(a, b *write) bool {
		return slices.ContainsFunc(a.lives, func(name wire.Life) bool { return slices.Contains(b.lives, name) })
	}
	writes, recounted := r.liveWrites(), -1
	for place, w := range writes {
		if w.count == nil || !m.isInRow(w) {
			continue
		}
		if own := returned[w]; own != nil && w.rulesNumber >= 4 && recounted > slices.Index(writes, own) {
			if recount := writes[recounted]; meet(recount, w) || !meet(recount, own) {
				m.setExtent(w, whole)
			}
		}
		if !w.count.Add && w.extent == whole {
			recounted = place
		}
	}
}
