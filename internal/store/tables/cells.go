package tables

import (
	"cmp"
	"context"
	"slices"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// Cells looks up what has become of the cells that changes wrote.
type Cells struct{ source *conflictSource }

// WithCells lends work the Cells of a state, which must come from Flush. It is safe on any goroutine.
// If following has groups that the state does not show, it first builds all their rows on a private copy.
func WithCells(ctx context.Context, s *State, log *oplog.Reader, following ledger.Following, work func(Cells)) error {
	if err := s.Unready().Err(); err != nil && !following.Equal(s.view.Following) {
		return err
	}
	return onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		if v := s.view; !following.Equal(v.Following) {
			v.Following = following
			f.db.begin()
			f.showGroups(following)
			f.travel(ctx, v)
			f.db.commit()
		}
		work(Cells{newConflictSource(f)})
	})
}

// Find looks for a wanted cell in the row of one change of an operation. The cell counts if it shows, or if settling a
// listed conflict could show it. Find gives the row's group and the write that set the cell, which is 0 if there is no such cell.
func (c Cells) Find(p Pos, place int, isWanted func(*schema.Column, op.Value) bool) (group string, written Pos) {
	s := c.source
	defer s.trim()
	t, key := s.rowOfChange(p, place)
	if t == nil {
		return "", 0
	}
	row, primary := s.rowAt(key), decodeKey(nil, []byte(key))
	group = t.partitionOf(primary)
	for n, cell := range t.values(nil, primary, row) {
		if !row.Exists() || !isWanted(t.Columns[n], cell) {
			continue
		}
		written = row.LastInsert().Pos
		if t.Columns[n].Cell >= 0 {
			written = cmp.Or(row.Winner(t.slots[n]).Pos, written)
		}
		if row.Shown || c.mayBeRestored(t, key, map[string]bool{}) {
			return group, cmp.Or(written, p)
		}
		break
	}
	if !s.isSuspect(key, s.rowAt(key)) && !s.fold.view.IsBarred(p) {
		return "", 0
	}
	whole := s.rowWith(t, key)
	if own := slices.IndexFunc(whole.Writes, func(w *conflict.Write) bool { return w.Pos == p && w.ID.Place == place }); own >= 0 {
		for _, set := range whole.Writes[own].Sets { // The change may be in a hidden life, which gives the row no value.
			n := whole.ColumnOf(&whole.Writes[own].Change, set)
			if n >= 0 && isWanted(t.Columns[n], set.Value) && s.scan.MayReturn(whole, own, set) {
				return group, p
			}
		}
	}
	for _, listed := range s.scan.In(whole, anyWrite) {
		for _, set := range listed.Write.Sets {
			if n := listed.Row.ColumnOf(&listed.Write.Change, set); n >= 0 && isWanted(t.Columns[n], set.Value) {
				return group, listed.Write.Pos
			}
		}
	}
	return "", 0
}

// Bears reports whether one of some operations may bear on the row of a change, be that operation live or cancelled. If it cannot tell, it reports true.
func (c Cells) Bears(p Pos, place int, isAmongThem func(Pos) bool) bool {
	t, key := c.source.rowOfChange(p, place)
	if t == nil {
		return isAmongThem(p)
	}
	budget := mostBearingWrites
	writes, isClosed := c.source.fold.writesBearingOn(key, func(Pos) bool { return false }, &budget)
	return !isClosed || isAmongThem(p) || slices.ContainsFunc(writes, func(w merge.Stamp) bool { return isAmongThem(w.Pos) })
}

// mostBearingWrites bounds the search of Bears for one row.
const mostBearingWrites = 1 << 16

// mayBeRestored reports whether a row is hidden, and is listed as a conflict or descends from a hidden row that is.
func (c Cells) mayBeRestored(t *table, key string, visited map[string]bool) bool {
	s := c.source
	row := s.rowAt(key)
	if visited[key] || row.Shown || !row.Exists() {
		return false
	}
	visited[key] = true
	values := t.values(nil, decodeKey(nil, []byte(key)), row)
	parents := map[string]*table{}
	for _, fk := range t.ForeignKeys {
		var primary []op.Value
		for _, n := range fk.Columns {
			primary = append(primary, values[n])
		}
		parent := s.fold.tableOf(s.fold.catalog.TableByID(fk.Parent))
		parents[string(parent.layout.appendKey(nil, primary))] = parent
	}
	for parentKey, parent := range parents {
		// The row may be the child of an earlier life of that key.
		if c.mayBeRestored(parent, parentKey, visited) && s.scan.MayShow(s.rowWith(t, key)) {
			return true
		}
	}
	return slices.ContainsFunc(s.conflictsAt(t, key, anyWrite), func(listed conflict.Conflict) bool { return listed.Kind == conflict.Hidden })
}
