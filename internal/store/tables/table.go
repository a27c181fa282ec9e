package tables

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A table is one of the app's tables, as the current catalog has it.
type table struct {
	*schema.Table
	layout    *layout
	slots     []int      // by column; unused in the key
	hashOrder []int      // the columns outside the key, by id
	foreign   columnMask // the columns of its foreign keys
	parents   []*table
	children  []reference

	touched []touch        // what the current step has to settle
	index   map[string]int // in touched, by key
	usual   int            // how many the last step had
}

// A reference is one of a table's foreign keys.
type reference struct {
	from *table
	key  int
}

// A row's key, in _tw_rows and everywhere here, is its table's local number and
// then its primary key's values.

func (l *layout) appendKey(b []byte, key []op.Value) []byte {
	b = binary.BigEndian.AppendUint16(b, l.Number)
	for _, v := range key {
		b = op.AppendValue(b, v)
	}
	return b
}

const keyPrefix = 2

func decodeKey(values []op.Value, key []byte) []op.Value {
	for r := codec.NewReader(key[keyPrefix:]); r.Len() > 0; {
		values = append(values, op.ReadValue(&r))
	}
	return values
}

// values reuses dst for a row's values, by column.
func (t *table) values(dst, key []op.Value, row *merge.Row) []op.Value {
	dst = slices.Grow(dst[:0], len(t.Columns))[:len(t.Columns)]
	for i, c := range t.Key {
		dst[c] = key[i]
	}
	for _, c := range t.hashOrder {
		initial := t.Columns[c].Default
		if t.Columns[c].Counter {
			initial = op.Int(0) // an insert adds the default like any other amount
		}
		dst[c] = row.Value(t.slots[c], initial)
	}
	return dst
}

// A columnMask has a bit for each of the first 63 columns, and one for the rest.
type columnMask uint64

func maskOf(column int) columnMask { return 1 << min(column, 63) }

func (t *table) masked(m columnMask) []int {
	return slices.DeleteFunc(slices.Clone(t.hashOrder), func(c int) bool { return m&maskOf(c) == 0 })
}

// list spells each column's name followed by suffix, with a separator between.
func (t *table) list(columns []int, suffix, separator string) string {
	parts := make([]string, len(columns))
	for i, c := range columns {
		parts[i] = sandbox.Quote(t.Columns[c].Name) + suffix
	}
	return strings.Join(parts, separator)
}

type (
	insertRow struct{ *table }
	deleteRow struct{ *table }
	// updateRow sets only what changed, or SQLite would rewrite every index.
	updateRow struct {
		*table
		columns columnMask
	}
	selectChildren reference
)

func (q insertRow) sql() string {
	return fmt.Sprintf("INSERT INTO %s VALUES (?%s)", sandbox.Quote(q.Name), strings.Repeat(", ?", len(q.Columns)-1))
}

func (q deleteRow) sql() string {
	return fmt.Sprintf("DELETE FROM %s WHERE %s", sandbox.Quote(q.Name), q.list(q.Key, " = ?", " AND "))
}

func (q updateRow) sql() string {
	return fmt.Sprintf("UPDATE %s SET %s WHERE %s",
		sandbox.Quote(q.Name), q.list(q.masked(q.columns), " = ?", ", "), q.list(q.Key, " = ?", " AND "))
}

func (q selectChildren) sql() string {
	t := q.from
	return fmt.Sprintf("SELECT %s FROM %s WHERE %s",
		t.list(t.Key, "", ", "), sandbox.Quote(t.Name), t.list(t.ForeignKeys[q.key].Columns, " = ?", " AND "))
}

// recheck has the current step look again at whether a row shows.
func (t *table) recheck(key string) { t.touched = append(t.touched, touch{key: key, recheck: true}) }

// recheckChildren is recheck for every row that shows and points at a parent.
func (r reference) recheckChildren(d *db, parentKey []op.Value) {
	var values []op.Value
	var key []byte
	d.each(selectChildren(r), func(s *sqlite3.Stmt) {
		values = readColumns(values[:0], s)
		key = r.from.layout.appendKey(key[:0], values)
		r.from.recheck(string(key))
	}, parentKey...)
}
