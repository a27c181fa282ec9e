package copying_test

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A tableCopy has a table's rows as text, by their keys as text.
type tableCopy struct {
	shape tidewatch.Table
	rows  map[string]string
}

// A tablesCopy has some tables by name.
type tablesCopy map[string]tableCopy

func (c tablesCopy) clone() tablesCopy {
	clone := tablesCopy{}
	for name, table := range c {
		clone[name] = tableCopy{table.shape, maps.Clone(table.rows)}
	}
	return clone
}

// spell keeps the values' types.
func spell(values []tidewatch.Value) string {
	var text []byte
	for _, v := range values {
		text = append(v.AppendJSON(text), ' ')
	}
	return string(text)
}

func keyOf(shape tidewatch.Table, row []tidewatch.Value) string {
	var key []tidewatch.Value
	for _, name := range shape.Key {
		key = append(key, row[slices.IndexFunc(shape.Columns, func(c tidewatch.Column) bool { return c.Name == name })])
	}
	return spell(key)
}

// queried reads some tables, or all, by plain queries.
func queried(t *testing.T, db *tidewatch.DB, names ...string) tablesCopy {
	c := tablesCopy{}
	for _, shape := range must(db.Catalog(t.Context())).Tables {
		if len(names) > 0 && !slices.Contains(names, shape.Name) {
			continue
		}
		var columns []string
		for _, column := range shape.Columns {
			columns = append(columns, `"`+column.Name+`"`)
		}
		c[shape.Name] = tableCopy{shape, map[string]string{}}
		for _, row := range must(db.Query(t.Context(), fmt.Sprintf(`SELECT %s FROM "%s"`, strings.Join(columns, ", "), shape.Name))).Rows {
			c[shape.Name].rows[keyOf(shape, row)] = spell(row)
		}
	}
	return c
}

// A reader builds a copy from a stream alone, and fails the test at any event that does not fit the copy.
type reader struct {
	t      *testing.T
	tables []string

	working, committed tablesCopy
	mark               tidewatch.RowMark
	told               map[string]bool // the rows that an event has had since that mark
	counts             map[tidewatch.RowEventKind]int

	next func() (tidewatch.RowEvent, error, bool)
	stop func()
}

func newReader(t *testing.T, tables ...string) *reader {
	r := &reader{t: t, tables: tables, counts: map[tidewatch.RowEventKind]int{}, stop: func() {}}
	t.Cleanup(func() { r.stop() })
	return r
}

// open begins a stream from the last mark, if there is one, and takes the first event.
func (r *reader) open(db *tidewatch.DB) error {
	r.stop()
	r.next, r.stop = iter.Pull2(db.FollowRows(context.Background(), tidewatch.RowStream{Tables: r.tables, After: r.mark.Resume}))
	event, err, _ := r.next()
	if err == nil {
		r.take(event)
	}
	return err
}

// step takes one event, and reports whether that was a mark.
func (r *reader) step() bool {
	r.t.Helper()
	event, err, _ := r.next()
	if err != nil {
		r.t.Fatal(err)
	}
	r.take(event)
	return event.Kind == tidewatch.RowsMarked
}

// catchUp reads on to a mark of the present position, at which the copy must equal the tables.
func (r *reader) catchUp(db *tidewatch.DB) {
	r.t.Helper()
	for position := must(db.Query(r.t.Context(), `SELECT 1`)).Position; !r.step() || r.mark.Position < position; {
	}
	r.want(queried(r.t, db, r.tables...))
}

func (r *reader) want(tables tablesCopy) {
	r.t.Helper()
	if !reflect.DeepEqual(r.committed, tables) {
		r.t.Fatalf("at position %d the copy has\n%.3000s\nand the tables have\n%.3000s", r.mark.Position, fmt.Sprint(r.committed), fmt.Sprint(tables))
	}
}

func (r *reader) take(event tidewatch.RowEvent) {
	r.t.Helper()
	r.counts[event.Kind] += max(1, len(event.Rows)+len(event.Keys))
	switch event.Kind {
	case tidewatch.RowsReset:
		r.working, r.told = tablesCopy{}, map[string]bool{}
		return
	case tidewatch.RowsResumed:
		r.working, r.told = r.committed.clone(), map[string]bool{}
		return
	case tidewatch.RowsMarked:
		r.committed, r.mark, r.told = r.working.clone(), *event.Mark, map[string]bool{}
		return
	}
	name := event.Table.Name
	table, isThere := r.working[name]
	if isThere == (event.Kind == tidewatch.TableCreated) || isThere && !reflect.DeepEqual(table.shape, *event.Table) {
		r.t.Fatalf("%s of %v, where the copy has %v", event.Kind, event.Table, table.shape)
	}
	change := func(key, row string) {
		r.t.Helper()
		old, hasRow := table.rows[key]
		if hasRow == (event.Kind == tidewatch.RowsInserted) || old == row || r.told[name+key] {
			r.t.Fatalf("%s of %s %.200s: the copy has %.200q, and has been told since its mark: %v", event.Kind, name, key, old, r.told[name+key])
		}
		table.rows[key], r.told[name+key] = row, true
	}
	for _, row := range event.Rows {
		change(keyOf(table.shape, row), spell(row))
	}
	for _, key := range event.Keys {
		change(spell(key), "")
		delete(table.rows, spell(key))
	}
	switch event.Kind {
	case tidewatch.TableCreated:
		r.working[name] = tableCopy{*event.Table, map[string]string{}}
	case tidewatch.TableDropped:
		delete(r.working, name)
	}
}
