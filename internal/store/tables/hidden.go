package tables

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/lsm"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// Conflicts visits each row of some of the state's tables that exists, and breaks a foreign key, fails a filter or has lost
// a UNIQUE value, until visit returns false. S must come from Flush. It is safe on any goroutine.
func Conflicts(ctx context.Context, s *State, log *oplog.Reader, listed []*schema.Table, visit func(*schema.Table, merge.Conflict) bool) error {
	var source *conflictSource
	return visitSuspects(ctx, s, log, listed, func(f *fold, t *table, key []op.Value, row *merge.Row) bool {
		if row.Shown && !t.hasNulled(row) {
			return true
		}
		c := f.conflictOf(t, key, row)
		if source == nil {
			source = newConflictSource(f)
		}
		if c.Hidden && source.hasMarkers && len(source.settlersOf(string(t.layout.appendKey(nil, key)))) > 0 {
			for _, set := range source.Row(t.ID, key).DoubledWhileHidden(source) {
				c.Values[set.Column] = op.Int(c.Values[set.Column].Int() - set.Value.Int())
			}
			source.trim()
		}
		return visit(t.Table, c)
	})
}

// HiddenLives is Conflicts for the hidden lives of the keys that have had several.
func HiddenLives(ctx context.Context, s *State, log *oplog.Reader, listed []*schema.Table, visit func(*schema.Table, merge.Conflict) bool) error {
	return visitSuspects(ctx, s, log, listed, func(f *fold, t *table, key []op.Value, row *merge.Row) bool {
		if !row.IsDivided() {
			return true
		}
		family := f.fetchedFamilyOf(t, key, row)
		for _, life := range family.lives {
			if row.Shown && row.IsMember(life.Name) {
				continue
			}
			c := f.conflictOfLife(t, key, row, family, life)
			c.Life, c.Hidden = op.MakeLives(life.Name), true
			if !visit(t.Table, c) {
				return false
			}
		}
		return true
	})
}

// Rejoining rehearses a schema change on a copy of the tables, to find where it would make one row of several.
// It visits each hidden life that would join a row which shows and was entered in its place, and each hidden row that
// would return with such a life. S must come from Flush. It is safe on any goroutine.
func Rejoining(ctx context.Context, s *State, log *oplog.Reader, next *schema.Catalog, visit func(*schema.Table, merge.Conflict)) error {
	if err := s.Unready().Err(); err != nil {
		return err
	}
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		m := f.planMigration(next, forwards)
		var shaken []string
		var suspects []lsm.Entry
		for _, t := range f.tables {
			if m.rejudged[t.layout] {
				m.addDescendants(t)
			}
		}
		for _, t := range f.tables {
			if !m.rejudged[t.layout] {
				continue
			}
			f.eachSuspect(t, func(key string, row *merge.Row) bool {
				if shaken = append(shaken, key); !row.IsOneLife() {
					suspects = append(suspects, lsm.Entry{Key: []byte(key), Value: row.Append(nil)})
				}
				return true
			})
		}
		if len(suspects) == 0 {
			return
		}
		slices.SortFunc(suspects, func(a, b lsm.Entry) int { return bytes.Compare(a.Key, b.Key) })
		former, source := maps.Clone(f.numbered), newConflictSource(f)
		f.db.begin()
		f.rehearse(next, shaken)
		for _, suspect := range suspects {
			t := former[tableNumber(suspect.Key)]
			for _, c := range f.rejoined(suspect, source) {
				visit(t.Table, c)
			}
		}
	})
	if err != nil {
		return fmt.Errorf("rehearse the schema change: %w", err)
	}
	return nil
}

// rehearse adopts a catalog under which every row that shows stays so, and judges only some keys again. Those must include every suspect
// whose constraints change. Afterwards the merge state is right, and the app's tables are of no use.
func (f *fold) rehearse(next *schema.Catalog, keys []string) {
	f.db.forget()
	f.describe(next)
	f.db.do(sandbox.DropDerived)
	for _, l := range f.layouts {
		f.db.do(l.Shape.Abandon)
		l.Columns, l.Constraints = nil, nil
	}
	for _, t := range f.tables {
		f.db.do(func(conn *sqlite3.Conn) error { return t.layout.Shape.Complete(conn, t.Table, func() {}) })
	}
	f.unshow(keys)
	f.rejudge(keys)
	f.parted.review(f)
}

// rejoined compares a row with the state that it had before the change. See Rejoining.
func (f *fold) rejoined(was lsm.Entry, source *conflictSource) (found []merge.Conflict) {
	t, key := f.splitKey(string(was.Key))
	row := f.own.decode(f.rows.peek(string(was.Key)))
	var before merge.Row
	if t == nil || !row.Shown || f.hides(t, key) || !f.db.ok(asDamage(before.Decode(was.Value))) {
		return nil
	}
	members := slices.DeleteFunc(f.fetchedFamilyOf(t, key, row).lives, func(life judgedLife) bool { return !row.IsMember(life.Name) })
	const mostCompared = 64 // so that a crowded key costs in proportion to its lives
	latest := slices.DeleteFunc(slices.Clone(members), func(life judgedLife) bool { return before.Shown && !before.IsMember(life.Name) })
	slices.SortStableFunc(latest, func(a, b judgedLife) int { return b.Era - a.Era })
	latest = latest[:min(len(latest), mostCompared)]
	for _, life := range members {
		if before.Shown && before.IsMember(life.Name) {
			continue
		}
		var entries []merge.Stamp // of the row that the life would join
		for _, other := range latest {
			if before.Shown || other.Era > life.Era {
				entries = append(entries, other.PresentInserts()...)
			}
		}
		switch {
		case !source.mayHaveReplaced(entries, life.Life):
		case before.Shown:
			found = append(found, merge.Conflict{Key: key, Life: op.MakeLives(life.Name), Hidden: true})
		default:
			return []merge.Conflict{{Key: key, Hidden: true}}
		}
	}
	return found
}

// mayHaveReplaced reports whether one of some inserts was made in the place of a hidden life: its writer held the life, or could not part from it.
// Otherwise they are concurrent inserts of one key. Those add up and are listed, as they would be had the inserts come after the schema change.
func (s *conflictSource) mayHaveReplaced(inserts []merge.Stamp, hidden *merge.Life) bool {
	return slices.ContainsFunc(inserts, func(insert merge.Stamp) bool {
		isHeld := func(old merge.Stamp) bool {
			return old.Pos == insert.Pos || old.Pos < insert.Pos && s.HasSeen(insert.Pos, old.Pos)
		}
		catalog := s.CatalogOf(insert.Pos)
		return catalog == nil || !catalog.HasBonds() || slices.ContainsFunc(hidden.PresentInserts(), isHeld)
	})
}

// visitSuspects visits the suspects of some tables that exist and are followed, in an order that is the same on every replica.
func visitSuspects(ctx context.Context, s *State, log *oplog.Reader, listed []*schema.Table, visit func(*fold, *table, []op.Value, *merge.Row) bool) error {
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		for _, declared := range listed {
			t := f.tableOf(f.catalog.TableByID(declared.ID))
			wantsMore := f.eachSuspect(t, func(key string, row *merge.Row) bool {
				defer f.rows.trim(f.options.CacheBytes)
				primary := decodeKey(nil, []byte(key))
				return f.hides(t, primary) || visit(f, t, primary, row)
			})
			if !wantsMore {
				return
			}
		}
	})
	if err != nil {
		return fmt.Errorf("list the hidden rows: %w", err)
	}
	return nil
}

// conflictOf describes a row that exists. Of a divided row, it gives the constraints that its members break.
func (f *fold) conflictOf(t *table, key []op.Value, row *merge.Row) merge.Conflict {
	encoded, values := string(t.layout.appendKey(nil, key)), t.values(nil, key, row)
	if !row.IsDivided() {
		c := f.breaches(t, subject{key: encoded, row: row, child: row, values: values}, func(u unique) bool {
			lost, _ := f.lost(u, encoded, values)
			return lost
		})
		c.Key, c.Hidden = slices.Clone(key), !row.Shown
		return c
	}
	c := merge.Conflict{Key: slices.Clone(key), Values: values, Hidden: !row.Shown}
	readsNull := func(fk *foreignKey) bool { return fk != nil && row.Nulled(fk.slot) }
	family := f.fetchedFamilyOf(t, key, row)
	for _, life := range family.lives {
		if !row.IsMember(life.Name) {
			continue
		}
		own := f.conflictOfLife(t, key, row, family, life)
		for _, fk := range t.parents {
			if slices.Contains(own.Broken, fk.ID) && !slices.Contains(c.Broken, fk.ID) && (!row.Shown || readsNull(fk)) {
				c.Broken = append(c.Broken, fk.ID)
			}
		}
		for _, u := range t.uniques {
			if slices.Contains(own.Lost, u.ID) && !slices.Contains(c.Lost, u.ID) && (!row.Shown || readsNull(u.nulls)) {
				c.Lost = append(c.Lost, u.ID)
			}
		}
	}
	return c
}

// conflictOfLife has only the values that constraints read.
func (f *fold) conflictOfLife(t *table, key []op.Value, row *merge.Row, family *family, life judgedLife) merge.Conflict {
	encoded := string(t.layout.appendKey(nil, key))
	c := f.breaches(t, life.subject(encoded, row), func(u unique) bool { return f.lifeHasLost(t, u, encoded, family, life) })
	c.Key = slices.Clone(key)
	return c
}

// breaches gives a subject's values, and the constraints that it breaks.
func (f *fold) breaches(t *table, s subject, isLost func(unique) bool) merge.Conflict {
	c := merge.Conflict{Values: s.values}
	for _, fk := range t.parents {
		parent, points := fk.parentKey(nil, s.values)
		if !points || s.mayBeExcused(fk.ID) {
			continue
		}
		if p := f.parentRow(string(parent)); !p.Shown || !f.admits(p, standingKey{row: string(parent), plain: fk.Plain()}, fk, s) {
			c.Broken = append(c.Broken, fk.ID)
		}
	}
	for _, u := range t.uniques {
		if !s.mayBeExcused(u.ID) && isLost(u) {
			c.Lost = append(c.Lost, u.ID)
		}
	}
	return c
}
