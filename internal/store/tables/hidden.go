package tables

import (
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/pages"
)

// Conflicts visits each row of a table that exists, and breaks a foreign key, fails a filter or has lost
// a UNIQUE value, until visit returns false. It reads the merge state of every row. S must
// come from Flush. It is safe on any goroutine.
func Conflicts(ctx context.Context, s *State, log *oplog.Reader, table schema.TableID, visit func(merge.Conflict) bool) error {
	if s.Catalog == nil || s.Catalog.TableByID(table) == nil {
		return fmt.Errorf("there is no table with id %v", table)
	}
	err := onFork(ctx, s, log, func(f *fold, _ *pages.Conn) {
		t := f.tableOf(s.Catalog.TableByID(table))
		for _, key := range f.conflictingKeys(t) {
			row := f.own.decode(f.rows.peek(key))
			if f.db.err != nil || !visit(f.conflictOf(t, decodeKey(nil, []byte(key)), row)) {
				return
			}
			f.rows.trim(f.options.CacheBytes)
		}
	})
	if err != nil {
		return fmt.Errorf("list the hidden rows: %w", err)
	}
	return nil
}

// conflictingKeys lists the rows that Conflicts visits, in an order that is the same on every replica.
func (f *fold) conflictingKeys(t *table) (keys []string) {
	f.scanRows(t, func(key []op.Value, row *merge.Row) {
		nulled := slices.ContainsFunc(t.parents, func(fk *foreignKey) bool { return row.Nulled(fk.slot) })
		if row.Exists() && (!row.Shown || nulled) && !f.hides(t, key) {
			keys = append(keys, string(t.layout.appendKey(nil, key)))
		}
	})
	slices.Sort(keys)
	return keys
}

func (f *fold) conflictOf(t *table, key []op.Value, row *merge.Row) merge.Conflict {
	c := merge.Conflict{Key: slices.Clone(key), Values: t.values(nil, key, row), Hidden: !row.Shown}
	for _, fk := range t.parents {
		parent, points := fk.parentKey(nil, c.Values)
		if !points {
			continue
		}
		if p := f.parentRow(string(parent)); !p.Shown || !f.admits(p, string(parent), fk, row) {
			c.Broken = append(c.Broken, fk.ID)
		}
	}
	for _, u := range t.uniques {
		if lost, _ := f.lost(u, string(t.layout.appendKey(nil, key)), c.Values); lost {
			c.Lost = append(c.Lost, u.ID)
		}
	}
	return c
}
