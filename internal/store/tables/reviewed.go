package tables

import (
	"slices"

	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Most changes of a table's constraints can alter few rows. A row that is no suspect has one life, and shows with nothing nulled. It goes on doing so
// when a constraint is dropped, and when one is added that it has no value for. So only a new filter can hide it. Such a table keeps its rows,
// and the fold reviews its suspects and the rows that fail a new filter. See journal/migrations-that-do-not-stall.md.

// spareRows moves such tables from m.rejudged to m.reviewed. The fold must still have the former catalog.
func (f *fold) spareRows(m *migration, c *schema.Catalog, d direction) {
	grounds := c.Grounds()
	m.reviewed = map[*layout][]schema.Filter{}
	for _, former := range f.tables {
		l, next := former.layout, c.TableByID(former.ID)
		if !m.rejudged[l] || l.Columns == nil || f.differsInGrounds(l, grounds) || !l.keepsPlainRows(former.Table, next) {
			continue
		}
		delete(m.rejudged, l)
		f.endNulls(former, next)
		m.compareColumns(l, next, d)
		m.reviewed[l] = slices.DeleteFunc(slices.Clone(next.Filters), func(filter schema.Filter) bool {
			return slices.ContainsFunc(former.Filters, func(known schema.Filter) bool { return known.ID == filter.ID })
		})
	}
}

// endNulls has the rows that read NULL under a foreign key which is about to be dropped show what they hold. All such rows are suspects.
func (f *fold) endNulls(former *table, next *schema.Table) {
	kept := *former
	kept.parents = slices.DeleteFunc(slices.Clone(former.parents), func(fk *foreignKey) bool { return endsNulls(former.Table, *fk.ForeignKey, next) })
	if len(kept.parents) == len(former.parents) {
		return
	}
	f.eachSuspect(former, func(key string, row *merge.Row) bool {
		defer f.rows.trim(f.options.CacheBytes)
		primary := decodeKey(nil, []byte(key))
		if !row.Shown || !former.hasNulled(row) || f.hides(former, primary) {
			return true
		}
		before, after := former.values(nil, primary, row), former.values(nil, primary, row)
		former.null(before, row)
		if kept.null(after, row); !slices.Equal(before, after) {
			f.hash.note(former.partitionOf(primary), former.element(before, &f.buf), false)
			f.hash.note(former.partitionOf(primary), former.element(after, &f.buf), true)
			f.changed.note(former, key)
			f.emit(former, before, after)
		}
		return true
	})
	f.writeOutput()
	f.db.forget()
}

// endsNulls reports whether a table's foreign key has SET NULL, and the next catalog's table lacks that key.
func endsNulls(former *schema.Table, fk schema.ForeignKey, next *schema.Table) bool {
	return fk.Nulls() && !hasKey(next, fk, former)
}

// hasKey reports whether a table has a foreign key of the table own, which is of another catalog.
func hasKey(t *schema.Table, fk schema.ForeignKey, own *schema.Table) bool {
	return slices.ContainsFunc(t.ForeignKeys, func(other schema.ForeignKey) bool {
		return slices.Equal(appendKeyIDs(nil, t, other), appendKeyIDs(nil, own, fk))
	})
}

// keepsPlainRows reports whether a table's next foreign keys and UNIQUE constraints hide no row that is not a suspect,
// and give no row that shows a UNIQUE value which it only held.
func (l *layout) keepsPlainRows(former, next *schema.Table) bool {
	isUnset := func(column int) bool { return l.isUnset(next.Columns[column]) }
	freesValues := slices.ContainsFunc(former.ForeignKeys, func(fk schema.ForeignKey) bool {
		readsKey := func(u schema.Unique) bool {
			return slices.ContainsFunc(u.Columns, func(column int) bool { return slices.Contains(fk.Columns, column) })
		}
		return endsNulls(former, fk, next) && slices.ContainsFunc(former.Uniques, readsKey)
	})
	gainsKey := slices.ContainsFunc(next.ForeignKeys, func(fk schema.ForeignKey) bool { return !hasKey(former, fk, next) && !isUnset(fk.Columns[0]) })
	gainsUnique := slices.ContainsFunc(next.Uniques, func(u schema.Unique) bool {
		isKnown := slices.ContainsFunc(former.Uniques, func(known schema.Unique) bool { return known.ID == u.ID })
		return !isKnown && !slices.ContainsFunc(u.PlainColumns(), isUnset)
	})
	return !freesValues && !gainsKey && !gainsUnique
}

// review judges afresh a table's suspects, and the rows that fail one of its new filters.
func (f *fold) review(t *table, filters []schema.Filter) {
	keys := f.suspectsIn(t)
	if len(filters) > 0 {
		t.eachRow(f.db, func(_ string, values []op.Value) {
			if slices.ContainsFunc(filters, func(filter schema.Filter) bool { return !filter.Admits(values) }) {
				keys = append(keys, string(t.layout.appendKey(nil, t.keyOf(values))))
			}
		})
	}
	for some := range slices.Chunk(keys, f.options.StepChanges) {
		f.rejudge(some)
	}
}
