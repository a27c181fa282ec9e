package rowstream

import (
	"context"
	"maps"
	"reflect"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/replica"
)

type row = []op.Value

// sendDifference sends what leads from the copy to a later snapshot.
func (s *stream) sendDifference(ctx context.Context, next *replica.Snapshot) error {
	if next == s.copied {
		return nil
	}
	if s.copied != nil {
		if err := s.chosen.checkRenames(s.copied.View().Catalog, next.View().Catalog); err != nil {
			return err
		}
	}
	tables := s.chosen.in(next.View().Catalog)
	kept, err := s.sendDrops(tables)
	if err != nil {
		return err
	}
	changed, isKnown := s.changedKeys(next)
	for _, t := range tables {
		if kept[t.ID] && isKnown && len(changed[t.ID]) == 0 {
			continue
		}
		c := &comparison{stream: s, reader: newReader(s.source, t), next: next}
		switch {
		case !kept[t.ID]:
			err = c.sendWhole(ctx)
		case isKnown:
			err = c.sendKeys(ctx, changed[t.ID])
		default:
			err = c.sendRanges(ctx)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sendDrops drops the copy's tables that are not among some others in the same shape, and says which are left.
func (s *stream) sendDrops(next []*schema.Table) (kept map[schema.TableID]bool, err error) {
	if s.copied == nil {
		return nil, nil
	}
	kept = map[schema.TableID]bool{}
	for _, old := range s.chosen.in(s.copied.View().Catalog) {
		kept[old.ID] = slices.ContainsFunc(next, func(t *schema.Table) bool { return hasSameShape(old, t) })
		if !kept[old.ID] {
			if err := s.send(apitype.RowEvent{Kind: apitype.TableDropped, Table: new(replica.Outline(old))}); err != nil {
				return nil, err
			}
		}
	}
	return kept, nil
}

func hasSameShape(a, b *schema.Table) bool {
	return a == b || a.ID == b.ID && reflect.DeepEqual(replica.Outline(a), replica.Outline(b))
}

// changedKeys gives each table's encoded keys whose rows may differ. It reports false if any row may.
func (s *stream) changedKeys(next *replica.Snapshot) (keys map[schema.TableID]map[string]bool, isKnown bool) {
	if s.copied == nil || s.copied.View().Catalog.Hash() != next.View().Catalog.Hash() {
		return nil, false
	}
	rows, isKnown := next.ChangedSince(s.copied)
	keys = map[schema.TableID]map[string]bool{}
	for _, changed := range rows {
		if keys[changed.Table] == nil {
			keys[changed.Table] = map[string]bool{}
		}
		keys[changed.Table][changed.Key] = true
	}
	return keys, isKnown
}

// A comparison sends what has changed in one table, between the stream's copy and the next snapshot.
type comparison struct {
	*stream
	*reader
	next *replica.Snapshot
}

func (c *comparison) sendRows(kind apitype.RowEventKind, rows []row) error {
	if len(rows) == 0 {
		return nil
	}
	event := apitype.RowEvent{Kind: kind, Table: new(replica.Outline(c.table)), Rows: rows}
	if kind == apitype.RowsDeleted {
		event.Rows, event.Keys = nil, rows
	}
	return c.send(event)
}

// sendWhole sends a table that the copy lacks.
func (c *comparison) sendWhole(ctx context.Context) error {
	if err := c.send(apitype.RowEvent{Kind: apitype.TableCreated, Table: new(replica.Outline(c.table))}); err != nil {
		return err
	}
	return c.eachPage(ctx, c.next, nil, nil, func(page []row) error { return c.sendRows(apitype.RowsInserted, page) })
}

// sendKeys compares the rows that have some encoded keys.
func (c *comparison) sendKeys(ctx context.Context, encoded map[string]bool) error {
	var keys []row
	for _, key := range slices.Sorted(maps.Keys(encoded)) {
		keys = append(keys, decodeKey(key))
	}
	// Under a collation, two keys can find the same row.
	var told map[string]bool
	if c.table.HasCollatedKey() {
		told = map[string]bool{}
	}
	isTold := func(r row) bool { return told[c.encodedKey(r)] }
	for len(keys) > 0 {
		before, after, taken, err := c.lookUp(ctx, c.copied, c.next, keys)
		if err != nil {
			return err
		}
		keys = keys[taken:]
		if told != nil {
			before, after = slices.DeleteFunc(before, isTold), slices.DeleteFunc(after, isTold)
			for _, r := range slices.Concat(before, after) {
				told[c.encodedKey(r)] = true
			}
		}
		m := c.newMatch(after)
		if err := m.sendOld(before); err != nil {
			return err
		}
		if err := m.sendRest(); err != nil {
			return err
		}
	}
	return nil
}

// sendRanges compares every row. Each page of the new rows is set against the old rows in the same range of keys.
func (c *comparison) sendRanges(ctx context.Context) error {
	var from row
	err := c.eachPage(ctx, c.next, nil, nil, func(page []row) error {
		m, to := c.newMatch(page), c.keyOf(page[len(page)-1])
		if err := c.eachPage(ctx, c.copied, from, to, m.sendOld); err != nil {
			return err
		}
		from = to
		return m.sendRest()
	})
	if err != nil {
		return err
	}
	return c.eachPage(ctx, c.copied, from, nil, c.newMatch(nil).sendOld)
}

// A match sets some new rows against the old rows that may have their keys.
type match struct {
	*comparison
	rows      []row
	unmatched map[string]int // the places in rows of those that no old row has matched, by encoded key
}

func (c *comparison) newMatch(rows []row) *match {
	m := &match{c, rows, make(map[string]int, len(rows))}
	for i, r := range rows {
		m.unmatched[c.encodedKey(r)] = i
	}
	return m
}

// sendOld sends what has become of some old rows.
func (m *match) sendOld(old []row) error {
	var deleted, updated []row
	for _, was := range old {
		key := m.encodedKey(was)
		i, isThere := m.unmatched[key]
		if !isThere {
			deleted = append(deleted, m.keyOf(was))
			continue
		}
		if !slices.Equal(was, m.rows[i]) {
			updated = append(updated, m.rows[i])
		}
		delete(m.unmatched, key)
		m.rows[i] = nil
	}
	if err := m.sendRows(apitype.RowsDeleted, deleted); err != nil {
		return err
	}
	return m.sendRows(apitype.RowsUpdated, updated)
}

// sendRest sends the new rows that no old row has matched.
func (m *match) sendRest() error {
	return m.sendRows(apitype.RowsInserted, slices.DeleteFunc(m.rows, func(r row) bool { return r == nil }))
}

func decodeKey(encoded string) (key row) {
	for in := codec.NewReader([]byte(encoded)); in.Len() > 0; {
		key = append(key, op.ReadStoredValue(&in))
	}
	return key
}
