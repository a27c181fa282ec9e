package tables

import (
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/bitmap"
	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
)

// _tw_markers lists the settlements under the keys of their markers, whether or not they are live.
// _tw_saved lists the keys that have a marker, or in which a change has saved values back: a counter, a row that it hands over, or a NULL that its row only read.
const (
	createConflictIndexes = `
	CREATE TABLE _tw_markers (key BLOB, position INTEGER, PRIMARY KEY (key, position)) WITHOUT ROWID;
	CREATE TABLE _tw_suspects (key BLOB PRIMARY KEY) WITHOUT ROWID;
	CREATE TABLE _tw_saved (key BLOB PRIMARY KEY) WITHOUT ROWID;`

	addMarker     literal = `INSERT OR IGNORE INTO _tw_markers VALUES (?, ?)`
	getMarkers    literal = `SELECT position FROM _tw_markers WHERE key = ? ORDER BY position`
	getMarkedKeys literal = `SELECT DISTINCT key FROM _tw_markers`
	anyMarker     literal = `SELECT 1 FROM _tw_markers LIMIT 1`
	addSaved      literal = `INSERT OR IGNORE INTO _tw_saved VALUES (?)`
	getSaved      literal = `SELECT 1 FROM _tw_saved WHERE key = ?`
)

// settlements keeps out of the rows the applications that must not count.
//
// An application is folded like any write. At the end of an advance, the settlements of each key whose lives
// may have changed are reviewed. One that does not count is made idle, and the rows then take it for cancelled.
// No application bears on which lives show, so the outcome does not depend on the order of arrival.
type settlements struct {
	// idle has the live settlements whose applications do not count. A checkpoint saves it.
	idle bitmap.Set
	// returned has those whose applications count though their writes are back in that row. A checkpoint saves it.
	returned bitmap.Set
	// withheld has, by slot, those of returned whose applications leave that counter to their writes. A checkpoint saves it.
	withheld []bitmap.Set
	// refoldedSlot is the counter that the edits of the present step concern, if their action has onlyCounter.
	refoldedSlot int

	// marked has the keys in _tw_markers. It is nil if every one of those is to be reviewed.
	marked map[string]bool
	// unreviewed has the marked keys that have changed since the last review.
	unreviewed map[string]bool
	// appliedMs has the marked keys to which a write had returned at their last review, each with the time of its last application.
	appliedMs map[string]int64
}

func (s *settlements) withholds(p Pos, slot int) bool {
	return slot < len(s.withheld) && s.withheld[slot].Has(p)
}

// touch is for a row whose lives may have changed.
func (s *settlements) touch(key string) {
	if s.marked[key] {
		s.unreviewed[key] = true
	}
}

// touchCounts is for any row that has changed. What the application of a returned write counts depends on the recounts before it.
func (s *settlements) touchCounts(o *outcome) {
	if timeMs, hasReturned := s.appliedMs[o.key]; hasReturned && o.sameRecountsBeforeMs <= timeMs {
		s.touch(o.key)
	}
}

func (f *fold) keyOfChange(o *rowsOp, c *op.RawChange) string {
	layout := f.binding(o.catalog.TableByNumber(c.Table)).table.layout
	return string(append(layout.appendKey(nil, nil), c.Key...))
}

func (f *fold) noteSaved(key string) {
	f.db.exec(addSaved, blobOf(key))
	f.suspect(key)
}

// record indexes a change that is new to the history, if it is a marker or has saved values back.
func (s *settlements) record(f *fold, o *rowsOp, c *op.RawChange) {
	isAdjustment := len(c.Anchors) > 0 && c.Verb == op.Update && o.time+c.Lift == op.AdjustmentTime
	if c.Settles == 0 && len(c.Saved) == 0 && !isAdjustment || o.pos >= firstProvisional {
		return
	}
	key := f.keyOfChange(o, c)
	if f.noteSaved(key); c.Settles == 0 {
		return
	}
	f.disturb(key)
	f.db.exec(addMarker, blobOf(key), op.Int(int64(o.pos)))
	if s.marked != nil {
		s.marked[key], s.unreviewed[key] = true, true
	}
}

// A part is the counter in one slot of an application, or the whole application.
type part int

const whole part = -1

// wake folds every live settlement whole again, and leaves all to the next review. It precedes any change of verdicts or of the schema.
func (s *settlements) wake(f *fold) {
	for p := whole; int(p) < len(s.withheld); p++ {
		s.refold(f, slices.Collect(s.takenOut(p).All()), p, apply)
	}
	s.returned, s.marked, s.unreviewed, s.appliedMs = bitmap.Set{}, nil, nil, nil
}

// takenOut is the set of the settlements that lack a part.
func (s *settlements) takenOut(p part) *bitmap.Set {
	if p == whole {
		return &s.idle
	}
	for len(s.withheld) <= int(p) {
		s.withheld = append(s.withheld, bitmap.Set{})
	}
	return &s.withheld[p]
}

// refold takes a part of some settlements, at ascending positions, out of the rows or puts it back.
func (s *settlements) refold(f *fold, positions []Pos, p part, a action) {
	if len(positions) == 0 {
		return
	}
	if p != whole {
		a, s.refoldedSlot = a|onlyCounter, int(p)
	}
	out := s.takenOut(p)
	f.readEach(positions, func(o *rowsOp) bool {
		*out = withOrWithout(*out, o.pos, a&cancel != 0)
		f.enqueue(o, a)
		if f.stepFull() {
			f.settle()
		}
		return true
	})
	f.settle()
}

func withOrWithout(set bitmap.Set, p Pos, isIn bool) bitmap.Set {
	if isIn {
		return set.With([]Pos{p}, nil)
	}
	return set.With(nil, []Pos{p})
}

// review decides how much of each application counts. No step may be open.
//
// A further round follows if an application that this one has woken or made idle is a recount, or has a write that has returned.
// It also does if a schema change has let an application hide rows. The first round makes that one idle for good.
func (s *settlements) review(f *fold) {
	if s.marked == nil {
		s.marked, s.appliedMs = map[string]bool{}, map[string]int64{}
		f.db.each(getMarkedKeys, func(row *sqlite3.Stmt) { s.marked[string(row.ColumnRawBlob(0))] = true })
		s.unreviewed = maps.Clone(s.marked)
	}
	for len(s.unreviewed) > 0 && f.db.err == nil {
		due := refolds{apply: {}, cancel: {}}
		for key := range s.unreviewed {
			s.reviewKey(f, key, due)
		}
		clear(s.unreviewed)
		for _, a := range []action{apply, cancel} {
			for _, p := range slices.Sorted(maps.Keys(due[a])) {
				slices.Sort(due[a][p])
				s.refold(f, due[a][p], p, a)
			}
		}
	}
}

// refolds lists, for apply and for cancel, the settlements in which that is to be done to each part.
type refolds map[action]map[part][]Pos

// reviewKey adds what is due for the settlements whose markers are on a key.
func (s *settlements) reviewKey(f *fold, key string, due refolds) {
	t := f.numbered[tableNumber([]byte(key))]
	if t == nil || t.dropped {
		return
	}
	delete(s.appliedMs, key)
	extents, appliedMs := extentsAt(f, t, key)
	for pos, extent := range extents {
		note := func(p part, wasOut, isOut bool) {
			if wasOut && !isOut {
				due[apply][p] = append(due[apply][p], pos)
			} else if isOut && !wasOut {
				due[cancel][p] = append(due[cancel][p], pos)
			}
		}
		note(whole, s.idle.Has(pos), !extent.Counts)
		for number, column := range t.Columns {
			if slot := t.slots[number]; column.Counter {
				note(part(slot), s.withholds(pos, slot), slices.Contains(extent.Withheld, number))
			}
		}
		if extent.HasReturned != s.returned.Has(pos) {
			s.returned = withOrWithout(s.returned, pos, extent.HasReturned)
		}
		if extent.HasReturned {
			s.appliedMs[key] = appliedMs
		}
	}
}

// extentsAt says of each live settlement of a key that has an application how much of that counts.
// It also gives the time of the last application in the key's row whose write has returned, or 0.
func extentsAt(f *fold, t *table, key string) (_ map[Pos]conflict.Extent, appliedMs int64) {
	source := newConflictSource(f)
	row := &conflict.Row{Table: t.Table, Settlements: source.settlementsAt(key)}
	extents, named := map[Pos]conflict.Extent{}, map[op.Life]bool{}
	for _, settlement := range row.Settlements {
		if settlement.Application != nil {
			extents[settlement.Marker.Pos], named[settlement.Marker.Settles] = conflict.Extent{}, true
		}
	}
	if len(extents) == 0 {
		return nil, 0
	}
	isSettled := func(w merge.Write) bool { return named[op.LifeOf(f.log.ID(w.Pos), w.Place)] }
	row.Writes, row.Barred = source.writesAt(t, key, isSettled)
	if first := slices.IndexFunc(row.Writes, (*conflict.Write).IsInRow); first >= 0 {
		sinceMs := row.Writes[first].OrderMs
		row.Writes, row.Barred = source.writesAt(t, key, func(w merge.Write) bool {
			_, isApplication := extents[w.Pos]
			return w.Time >= sinceMs && (isApplication || slices.ContainsFunc(w.Items, isRecount)) || isSettled(w)
		})
	}
	maps.Copy(extents, row.Counting(source))
	for _, w := range row.Writes {
		if extents[w.Pos].HasReturned {
			appliedMs = w.OrderMs
		}
	}
	return extents, appliedMs
}
