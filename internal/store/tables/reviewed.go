package tables

import (
	"slices"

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
		m.compareColumns(l, next, d)
		m.reviewed[l] = slices.DeleteFunc(slices.Clone(next.Filters), func(filter schema.Filter) bool {
			return slices.ContainsFunc(former.Filters, func(known schema.Filter) bool { return known.ID == filter.ID })
		})
	}
}

// keepsPlainRows reports whether a table's next foreign keys and UNIQUE constraints hide no row that is not a suspect, and read the same values out of every row that shows.
func (l *layout) keepsPlainRows(former, next *schema.Table) bool {
	isUnset := func(column int) bool { return l.isUnset(next.Columns[column]) }
	isIn := func(t *schema.Table, fk schema.ForeignKey, own *schema.Table) bool {
		return slices.ContainsFunc(t.ForeignKeys, func(other schema.ForeignKey) bool {
			return slices.Equal(appendKeyIDs(nil, t, other), appendKeyIDs(nil, own, fk))
		})
	}
	endsNulls := slices.ContainsFunc(former.ForeignKeys, func(fk schema.ForeignKey) bool { return fk.Nulls() && !isIn(next, fk, former) })
	gainsKey := slices.ContainsFunc(next.ForeignKeys, func(fk schema.ForeignKey) bool { return !isIn(former, fk, next) && !isUnset(fk.Columns[0]) })
	gainsUnique := slices.ContainsFunc(next.Uniques, func(u schema.Unique) bool {
		isKnown := slices.ContainsFunc(former.Uniques, func(known schema.Unique) bool { return known.ID == u.ID })
		return !isKnown && !slices.ContainsFunc(u.PlainColumns(), isUnset)
	})
	return !endsNulls && !gainsKey && !gainsUnique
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
