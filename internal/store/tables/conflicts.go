package tables

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// Unsettled visits a table's conflicts, in an order that is the same on every replica, until visit returns false.
// It reads the merge state of every row, and the writes of each whose past is not plain.
// S must come from Flush. It is safe on any goroutine.
func Unsettled(ctx context.Context, s *State, log *oplog.Reader, id schema.TableID, visit func(conflict.Conflict) bool) error {
	if s.Catalog == nil || s.Catalog.TableByID(id) == nil {
		return fmt.Errorf("there is no table with id %v", id)
	}
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		source := newConflictSource(f)
		for _, key := range source.suspectKeys(f.tableOf(s.Catalog.TableByID(id))) {
			for _, c := range conflict.In(source, source.Row(id, decodeKey(nil, []byte(key)))) {
				if !f.db.ok(log.Err()) || !visit(c) {
					return
				}
			}
			if !f.db.ok(ctx.Err()) {
				return
			}
			source.trim()
		}
	})
	if err != nil {
		return fmt.Errorf("list the conflicts: %w", err)
	}
	return nil
}

// ConflictKinds gives the kind of each of some changes that is a conflict. S must come from Flush. It is safe on any goroutine.
func ConflictKinds(ctx context.Context, s *State, log *oplog.Reader, ids []conflict.ID) (map[conflict.ID]conflict.Kind, error) {
	kinds := map[conflict.ID]conflict.Kind{}
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		source, isExamined := newConflictSource(f), map[string]bool{}
		for _, id := range ids {
			t, key := source.rowOf(id)
			if t == nil || isExamined[key] || !f.db.ok(ctx.Err()) || !source.isSuspect(key, f.own.decode(f.rows.peek(key))) {
				continue
			}
			isExamined[key] = true
			for _, c := range conflict.In(source, source.Row(t.ID, decodeKey(nil, []byte(key)))) {
				kinds[c.Write.ID] = c.Kind
			}
			source.trim()
		}
	})
	if err != nil {
		return nil, fmt.Errorf("look for conflicts: %w", err)
	}
	return kinds, nil
}

// A FoundConflict is a conflict, and what it takes to settle it.
type FoundConflict struct {
	conflict.Conflict
	Hidden HiddenRow // if it is of that kind
}

// A HiddenRow is the lives of a key that a lost UNIQUE value or a filter hides.
type HiddenRow struct {
	Lives  op.Lives   // empty under rules 1
	Values []op.Value // by column
	// Faults has the columns of each constraint that one of the lives breaks.
	Faults [][]int
}

// FindConflict looks a conflict up in what has been advanced over.
func (t *Tables) FindConflict(id conflict.ID) (found FoundConflict, isListed bool, err error) {
	f := t.fold
	f.db.guard(func() {
		source := newConflictSource(f)
		table, key := source.rowOf(id)
		if table == nil {
			return
		}
		for _, c := range conflict.In(source, source.Row(table.ID, decodeKey(nil, []byte(key)))) {
			if c.Write.ID == id {
				found.Conflict, isListed = c, true
				found.Hidden, _ = source.hiddenAt(table, key)
			}
		}
	})
	if err := cmp.Or(t.store.Err(), f.db.err, f.log.Err()); err != nil {
		return FoundConflict{}, false, fmt.Errorf("read the tables: %w", err)
	}
	return found, isListed, nil
}

// A conflictSource is a fold as package conflict reads it. It is good until the fold changes.
type conflictSource struct {
	fold       *fold
	rows       map[string]*conflict.Row
	ancestries map[Pos]*oplog.Ancestry
	writes     int // how many the rows have
}

func newConflictSource(f *fold) *conflictSource {
	return &conflictSource{fold: f, rows: map[string]*conflict.Row{}, ancestries: map[Pos]*oplog.Ancestry{}}
}

// trim bounds the memory of a scan, between one row and the next.
func (s *conflictSource) trim() {
	const keptWrites = 1 << 12
	if s.writes > keptWrites {
		clear(s.rows)
		s.writes = 0
	}
	clear(s.ancestries)
	s.fold.rows.trim(s.fold.options.CacheBytes)
}

func (s *conflictSource) HasSeen(later, earlier Pos) bool {
	const keptAncestries = 64
	if len(s.ancestries) > keptAncestries {
		clear(s.ancestries)
	}
	if s.ancestries[earlier] == nil {
		s.ancestries[earlier] = s.fold.log.AncestryOf(earlier)
	}
	return s.ancestries[earlier].IsKnownTo(later)
}

// suspectKeys lists, in order, the keys of a table that may have conflicts.
func (s *conflictSource) suspectKeys(t *table) (keys []string) {
	s.fold.scanRows(t, func(primary []op.Value, row *merge.Row) {
		if key := string(t.layout.appendKey(nil, primary)); !s.fold.hides(t, primary) && s.isSuspect(key, row) {
			keys = append(keys, key)
		}
	})
	slices.Sort(keys)
	return keys
}

func (s *conflictSource) isSuspect(key string, row *merge.Row) (isSuspect bool) {
	f := s.fold
	isPlain, err := row.HasPlainPast(&f.own.archive, f.own)
	f.db.ok(asDamage(err))
	if !isPlain || !row.Shown {
		return true
	}
	f.db.each(getSaved, func(*sqlite3.Stmt) { isSuspect = true }, blobOf(key))
	return isSuspect
}

// rowOf finds the row of a change. The table is nil if there is no such change, or no query shows its row's table and group.
func (s *conflictSource) rowOf(id conflict.ID) (_ *table, key string) {
	f := s.fold
	p := f.log.Find(id.Op)
	if p == 0 || p > f.position {
		return nil, ""
	}
	o, err := read(f.log, f.view, p)
	if !f.db.ok(err) || id.Place >= len(o.rows) {
		return nil, ""
	}
	c := s.changeAt(&o, id.Place)
	current := f.catalog.TableByID(c.Own.ID)
	if current == nil || current == f.catalog.Names || f.hides(f.tableOf(current), c.Key) {
		return nil, ""
	}
	return f.tableOf(current), string(f.tableOf(current).layout.appendKey(nil, c.Key))
}

func (s *conflictSource) Row(id schema.TableID, primary []op.Value) *conflict.Row {
	t := s.fold.tableOf(s.fold.catalog.TableByID(id))
	key := string(t.layout.appendKey(nil, primary))
	if s.rows[key] == nil {
		row := &conflict.Row{Table: t.Table, Key: primary, Settlements: s.settlementsAt(key)}
		row.Writes = s.writesAt(t, key, func(conflict.ID) bool { return true })
		var hidden HiddenRow
		hidden, row.Takers = s.hiddenAt(t, key)
		row.IsRestorable = hidden.Values != nil
		s.rows[key], s.writes = row, s.writes+1+len(row.Writes)
	}
	return s.rows[key]
}

func (s *conflictSource) changeAt(o *rowsOp, place int) conflict.Change {
	raw, log := &o.rows[place], s.fold.log
	e := log.Entry(o.pos)
	return conflict.Change{
		Change: op.Change{
			Verb: raw.Verb, Entry: raw.Entry, Key: op.ReadValues(nil, raw.Key), Sets: slices.Collect(raw.Sets.All()),
			Saved: raw.Saved, Settles: raw.Settles,
		},
		ID: conflict.ID{Op: e.ID, Place: place}, Pos: o.pos, Author: log.KeyOf(e.Author), Partition: log.PartitionOf(e.Author),
		Depth: o.depth, TimeMs: o.time, Own: o.catalog.TableByNumber(raw.Table),
	}
}

// settlementsAt lists the live settlements whose markers are on a key.
func (s *conflictSource) settlementsAt(key string) (settlements []*conflict.Settlement) {
	f := s.fold
	var positions []Pos
	f.db.each(getMarkers, func(row *sqlite3.Stmt) { positions = append(positions, Pos(row.ColumnInt64(0))) }, blobOf(key))
	f.readEach(slices.DeleteFunc(positions, func(p Pos) bool { return !f.own.IsJudgedLive(p) }), func(o *rowsOp) bool {
		settlement := &conflict.Settlement{Marker: s.changeAt(o, 0)}
		if len(o.rows) > 1 {
			settlement.Application = new(s.changeAt(o, 1).Change)
		}
		settlements = append(settlements, settlement)
		return true
	})
	return settlements
}

// writesAt lists the wanted ones among a key's live writes, in order.
func (s *conflictSource) writesAt(t *table, key string, isWanted func(conflict.ID) bool) []*conflict.Write {
	f := s.fold
	f.own.layout = t.layout
	census, err := f.own.decode(f.rows.peek(key)).Census(&f.own.archive, f.own)
	if !f.db.ok(asDamage(err)) {
		return nil
	}
	merged, err := census.Writes()
	f.db.ok(asDamage(err))
	merged = slices.DeleteFunc(merged, func(w merge.Write) bool { return !isWanted(conflict.ID{Op: f.log.ID(w.Pos), Place: w.Place}) })

	writes, byPos := make([]*conflict.Write, len(merged)), map[Pos][]*conflict.Write{}
	var positions []Pos
	for i, w := range merged {
		writes[i] = &conflict.Write{OrderMs: w.Time, Fate: fateOf(t, census, w)}
		writes[i].ID.Place = w.Place
		positions, byPos[w.Pos] = append(positions, w.Pos), append(byPos[w.Pos], writes[i])
	}
	slices.Sort(positions)
	f.readEach(slices.Compact(positions), func(o *rowsOp) bool {
		for _, w := range byPos[o.pos] {
			w.Change, w.IsApplication = s.changeAt(o, w.ID.Place), o.rows[0].Settles != 0
		}
		return true
	})
	if f.db.err != nil {
		return nil
	}
	return writes
}

func fateOf(t *table, census *merge.Census, w merge.Write) conflict.Fate {
	isCount := func(it merge.Item) bool {
		column := slices.Index(t.slots, it.Slot)
		return column >= 0 && t.Columns[column].Counter
	}
	switch {
	case w.Verb == op.Delete || !census.IsInRow(w, slices.ContainsFunc(w.Items, isCount)):
		return conflict.InNoRow
	case census.IsRepeat(w):
		return conflict.Repeated
	}
	return conflict.InRow
}

// hiddenAt describes the lives of a key that hide themselves, and lists the writes that have taken their UNIQUE values.
// The HiddenRow is zero if there are no such lives, or the key shows.
func (s *conflictSource) hiddenAt(t *table, key string) (hidden HiddenRow, takers []*conflict.Write) {
	f := s.fold
	row, primary := f.own.decode(f.rows.peek(key)), decodeKey(nil, []byte(key))
	if row.Shown || !row.Exists() {
		return HiddenRow{}, nil
	}
	var names []op.Life
	family := f.fetchedFamilyOf(t, primary, row)
	for _, life := range family.lives {
		breaches := f.conflictOfLife(t, primary, row, family, life)
		var faults [][]int
		for _, u := range t.uniques {
			if u.nulls == nil && slices.Contains(breaches.Lost, u.ID) {
				faults, takers = append(faults, u.Columns), s.appendTaker(takers, u, key, life.values)
			}
		}
		if len(faults) == 0 && t.Admits(life.values) {
			continue
		}
		for _, fk := range t.parents {
			if !fk.Nulls() && slices.Contains(breaches.Broken, fk.ID) {
				faults = append(faults, fk.Columns)
			}
		}
		names, hidden.Faults = append(names, life.Name), append(hidden.Faults, faults...)
		hidden.Values = t.values(hidden.Values, primary, row)
		for _, column := range t.constrained {
			hidden.Values[column] = life.values[column]
		}
	}
	if f.catalog.HasLives() {
		hidden.Lives = op.MakeLives(names[:min(len(names), limit.Lives)]...)
	}
	return hidden, takers
}

// appendTaker appends the last claim to a row's UNIQUE value, if that is another key's.
func (s *conflictSource) appendTaker(takers []*conflict.Write, u unique, key string, values []op.Value) []*conflict.Write {
	f := s.fold
	claim, _ := merge.ClaimOf(u.Unique, values)
	state := f.parentRow(claimKey(claim))
	last := state.Winner(merge.OwnerSlot)
	isListed := func(w *conflict.Write) bool { return w.Pos == last.Pos && w.ID.Place == last.Place }
	if last.Pos == 0 || ownerOf(state) == key || slices.ContainsFunc(takers, isListed) {
		return takers
	}
	o, err := read(f.log, f.view, last.Pos)
	if !f.db.ok(err) {
		return takers
	}
	return append(takers, &conflict.Write{Change: s.changeAt(&o, last.Place)})
}
