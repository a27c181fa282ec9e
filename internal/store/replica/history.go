package replica

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/conflict"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/tables"
)

// A search is a LogFilter in the log's own terms.
type search struct {
	apitype.LogFilter
	*Snapshot
	table *schema.Table
}

// List returns the operations that f picks, among a bounded stretch of the log.
func (s *Snapshot) List(ctx context.Context, f apitype.LogFilter) (apitype.LogPage, error) {
	search, err := s.newSearch(f)
	if err != nil {
		return apitype.LogPage{}, err
	}
	page, most := apitype.LogPage{Ops: []apitype.Entry{}}, int(min(cmp.Or(max(f.Limit, 0), 50), limit.Listed))
	p := int64(s.Position())
	if f.Before > 0 {
		p = min(p, f.Before-1)
	}
	for end := max(p-limit.SearchedOps, 0); p > end && len(page.Ops) < most && ctx.Err() == nil; p-- {
		if ok, err := search.picks(Pos(p)); err != nil {
			return apitype.LogPage{}, err
		} else if ok {
			e, err := s.describe(Pos(p))
			if err != nil {
				return apitype.LogPage{}, err
			}
			page.Ops = append(page.Ops, e.Entry)
		}
	}
	if p > 0 {
		page.Next = p + 1
	}
	return page, cmp.Or(ctx.Err(), s.log.Err())
}

func (s *Snapshot) newSearch(f apitype.LogFilter) (_ *search, err error) {
	search := &search{LogFilter: f, Snapshot: s}
	if !slices.Contains([]apitype.OpStatus{"", apitype.Live, apitype.Cancelled, apitype.Waiting}, f.Status) {
		return nil, fmt.Errorf("%w: a status is live, cancelled or waiting, not %q", ErrBadRequest, f.Status)
	}
	if f.Table != "" || len(f.Row) > 0 {
		search.table, err = s.table(f.Table)
	}
	if err == nil && len(f.Row) > 0 {
		search.Row, err = keyIn(search.table, f.Row)
	}
	return search, err
}

func (s *search) picks(p Pos) (bool, error) {
	if s.LogFilter.Status != "" && s.Snapshot.Status(p) != s.LogFilter.Status {
		return false, nil
	}
	e := s.log.Entry(p)
	if s.Author != nil && s.log.KeyOf(e.Author) != *s.Author {
		return false, nil
	}
	if s.table == nil || !e.Kind.MayHaveRows() {
		return s.table == nil, nil
	}
	record, err := s.log.SkimAt(p)
	if err != nil {
		return false, err
	}
	_, rows, err := op.ReadRows(record.Seq, record.Rest)
	if err != nil {
		return false, err
	}
	catalog, err := s.view.CatalogOf(s.log, p)
	return err == nil && slices.ContainsFunc(rows, func(c op.Change) bool {
		return catalog.TableByNumber(c.Table).ID == s.table.ID && (len(s.Row) == 0 || slices.Equal(c.Key, s.Row))
	}), err
}

func (s *Snapshot) table(name string) (*schema.Table, error) {
	if name == "" {
		return nil, fmt.Errorf("%w: say which table the row is in", ErrBadRequest)
	}
	if names := s.view.Catalog.Names; name == names.Name {
		return names, nil
	}
	if t := s.view.Catalog.Table(name); t != nil {
		return t, nil
	}
	return nil, fmt.Errorf("%w: there is no table %q", ErrNotFound, name)
}

// keyIn checks a primary key, and converts its values as a write would.
func keyIn(t *schema.Table, key []op.Value) ([]op.Value, error) {
	if len(key) != len(t.Key) {
		names := mapped(t.Key, func(c int) string { return t.Columns[c].Name })
		return nil, fmt.Errorf("%w: a row of %s is named by %q, and %d values were given", ErrBadRequest, t.Name, names, len(key))
	}
	key = slices.Clone(key)
	for i, v := range key {
		c := t.Columns[t.Key[i]]
		key[i] = c.Convert(v)
		if !c.Holds(key[i]) {
			return nil, fmt.Errorf("%w: %s.%s is %s, and cannot hold %s", ErrBadRequest, t.Name, c.Name, c.TypeName(), v)
		}
	}
	return key, nil
}

// NewWriteFinder opens a finder, which the caller must Close before it releases s. S must come from Flush.
func (s *Snapshot) NewWriteFinder() (*tables.WriteFinder, error) {
	return tables.NewWriteFinder(s.state, s.log)
}

// Losses says what other devices have taken from some changes. See tables.Losses. S must come from Flush.
func (s *Snapshot) Losses(ctx context.Context, changes []conflict.Spot, isNews func(Pos) bool, known tables.KnownPasts) ([]tables.Loss, error) {
	return tables.Losses(ctx, s.state, s.log, changes, isNews, known)
}

// History lists the latest writes to a row, in the order in which they take
// precedence. S must come from Flush.
func (s *Snapshot) History(ctx context.Context, table string, key []op.Value) ([]apitype.RowWrite, error) {
	t, err := s.table(table)
	if err != nil {
		return nil, err
	}
	if key, err = keyIn(t, key); err != nil {
		return nil, err
	}
	h, err := tables.History(ctx, s.state, s.log, t.ID, key, limit.RowWrites)
	if err != nil {
		return nil, err
	}
	writes := make([]apitype.RowWrite, len(h.Writes))
	for i, w := range h.Writes {
		e, err := s.describe(w.Pos)
		if err != nil {
			return nil, err
		}
		sets := mapped(w.Sets, func(s tables.Set) apitype.RowSet {
			return apitype.RowSet{Set: apitype.Set{Column: s.Column, Value: s.Value, Add: s.Add}, Won: s.Won}
		})
		writes[i] = apitype.RowWrite{Entry: e.Entry, Verb: w.Verb.String(), Won: w.Won, Sets: sets}
	}
	return writes, nil
}
