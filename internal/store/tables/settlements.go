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
	// returned has those whose applications count but write no counter, since their writes are back in that row. A checkpoint saves it.
	returned bitmap.Set
	// marked has the keys in _tw_markers. It is nil if every one of those is to be reviewed.
	marked map[string]bool
	// unreviewed has the marked keys that have changed since the last review.
	unreviewed map[string]bool
}

// touch is for a row whose lives may have changed.
func (s *settlements) touch(key string) {
	if s.marked[key] {
		s.unreviewed[key] = true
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

// wake folds every live settlement whole again, and leaves all to the next review. It precedes any change of verdicts or of the schema.
func (s *settlements) wake(f *fold) {
	s.refold(f, slices.Collect(s.idle.All()), apply)
	s.refold(f, slices.Collect(s.returned.All()), apply|onlyCounters)
	s.marked, s.unreviewed = nil, nil
}

// takenOut is the set of the settlements that lack the part which an action concerns.
func (s *settlements) takenOut(a action) *bitmap.Set {
	if a&onlyCounters != 0 {
		return &s.returned
	}
	return &s.idle
}

// refold takes some settlements, at ascending positions, out of the rows or puts them back.
func (s *settlements) refold(f *fold, positions []Pos, a action) {
	out := s.takenOut(a)
	f.readEach(positions, func(o *rowsOp) bool {
		if a&cancel != 0 {
			*out = out.With([]Pos{o.pos}, nil)
		} else {
			*out = out.With(nil, []Pos{o.pos})
		}
		f.enqueue(o, a)
		if f.stepFull() {
			f.settle()
		}
		return true
	})
	if len(positions) > 0 {
		f.settle()
	}
}

// review decides which applications count. No step may be open.
//
// It takes a second round only if a schema change has let an application hide rows. The first makes that one idle for good.
func (s *settlements) review(f *fold) {
	if s.marked == nil {
		s.marked = map[string]bool{}
		f.db.each(getMarkedKeys, func(row *sqlite3.Stmt) { s.marked[string(row.ColumnRawBlob(0))] = true })
		s.unreviewed = maps.Clone(s.marked)
	}
	for len(s.unreviewed) > 0 && f.db.err == nil {
		due := map[action][]Pos{}
		for key := range s.unreviewed {
			for p, extent := range s.verdictsAt(f, key) {
				note := func(part action, isOut bool) {
					if wasOut := s.takenOut(part).Has(p); wasOut && !isOut {
						due[part|apply] = append(due[part|apply], p)
					} else if isOut && !wasOut {
						due[part|cancel] = append(due[part|cancel], p)
					}
				}
				note(0, extent == conflict.Idle)
				note(onlyCounters, extent == conflict.WithoutCounters)
			}
		}
		clear(s.unreviewed)
		for _, a := range []action{apply, apply | onlyCounters, cancel, cancel | onlyCounters} {
			slices.Sort(due[a])
			s.refold(f, due[a], a)
		}
	}
}

// verdictsAt says of each live settlement of a key that has an application how much of that counts.
func (s *settlements) verdictsAt(f *fold, key string) map[Pos]conflict.Extent {
	t := f.numbered[tableNumber([]byte(key))]
	if t == nil || t.dropped {
		return nil
	}
	source := newConflictSource(f)
	row := &conflict.Row{Table: t.Table, Settlements: source.settlementsAt(key)}
	verdicts, named := map[Pos]conflict.Extent{}, map[op.Life]bool{}
	for _, settlement := range row.Settlements {
		if settlement.Application != nil {
			verdicts[settlement.Marker.Pos], named[settlement.Marker.Settles] = conflict.Idle, true
		}
	}
	if len(verdicts) == 0 {
		return nil
	}
	row.Writes = source.writesAt(t, key, func(w merge.Write) bool { return named[op.LifeOf(f.log.ID(w.Pos), w.Place)] })
	maps.Insert(verdicts, row.Counting(source))
	return verdicts
}
