package tables

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/codec"
	"tidewatch.example/tidewatch/internal/core/merge"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/btree"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// A table is one of the app's tables, as the current catalog has it.
type table struct {
	*schema.Table
	layout      *layout
	slots       []int         // by column; unused in the key
	hashOrder   []int         // the columns outside the key, by id
	parents     []*foreignKey // its own
	children    []*foreignKey // those that point at it
	uniques     []unique
	hidingSlots []int // of their columns, and of those that its filters read
	constrained []int // the columns outside the key that its foreign keys, UNIQUE constraints and filters read
	stratum     *stratum
	dropped     bool // see fold.droppedTable; a stand-in sets it for a table that it has closed

	// trees has the B-trees of the table and its indexes, or is nil if only SQLite can write them. See findTrees.
	trees         []btree.Tree
	areTreesKnown bool

	touched  []touch        // what the current step has yet to settle
	index    map[string]int // in touched, by key
	usual    int            // how many the last step had
	presumed []touch        // rows that show only on the presumption that their parents do: see fold.admits
}

// A row's key, everywhere here, is its table's local number and
// then its primary key's values.

func (l *layout) appendKey(b []byte, key []op.Value) []byte {
	b = binary.BigEndian.AppendUint16(b, l.Number)
	for _, v := range key {
		b = op.AppendValue(b, v)
	}
	return b
}

func (l *layout) keyOf(k merge.RowKey) string {
	return string(l.appendKey(make([]byte, 0, keyPrefix), nil)) + k.Key
}

const keyPrefix = 2

func tableNumber(key []byte) uint16 { return binary.BigEndian.Uint16(key) }

func decodeKey(values []op.Value, key []byte) []op.Value {
	for in := codec.NewReader(bytes.Clone(key[keyPrefix:])); in.Len() > 0; {
		values = append(values, op.ReadStoredValue(&in))
	}
	return values
}

// values reuses dst for a row's values, by column. See also null.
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

// keyOf picks the primary key out of a row's values.
func (t *table) keyOf(values []op.Value) (key []op.Value) {
	for _, c := range t.Key {
		key = append(key, values[c])
	}
	return key
}

// null clears the values of the foreign keys that read NULL.
func (t *table) null(values []op.Value, row *merge.Row) {
	for _, fk := range t.parents {
		if row.Nulled(fk.slot) {
			for _, c := range fk.Columns {
				values[c] = op.Value{}
			}
		}
	}
}

// hasNulled reports whether one of a row's foreign keys reads NULL.
func (t *table) hasNulled(row *merge.Row) bool {
	return slices.ContainsFunc(t.parents, func(fk *foreignKey) bool { return row.Nulled(fk.slot) })
}

// A columnMask has a bit for each of the first 63 columns, and one for the rest.
type columnMask uint64

func maskOf(column int) columnMask { return 1 << min(column, 63) }

// differences has the columns in which two versions of a row differ.
func (t *table) differences(before, after []op.Value) (m columnMask) {
	for _, c := range t.hashOrder {
		if before[c] != after[c] {
			m |= maskOf(c)
		}
	}
	return m
}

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
	// insertRow and updateRow write a row that owns its UNIQUE values. If SQLite finds
	// a clash all the same, they do nothing: see fold.loosen.
	insertRow struct{ *table }
	deleteRow struct{ *table }
	// updateRow sets only what changed, or SQLite would rewrite every index.
	updateRow struct {
		*table
		columns columnMask
	}
)

func (q insertRow) sql() string {
	columns, values := q.allColumns(), "?"+strings.Repeat(", ?", len(q.Columns)-1)
	if q.HasLocalRowID() { // see withRowID
		columns, values = columns+", rowid", values+", "+q.freeRowID(len(q.Columns)+1)
	}
	return fmt.Sprintf("INSERT%s INTO %s (%s) VALUES (%s)", q.onConflict(), sandbox.Quote(q.Name), columns, values)
}

func (q deleteRow) sql() string {
	return fmt.Sprintf("DELETE FROM %s WHERE %s", sandbox.Quote(q.Name), q.isRow(1))
}

func (q updateRow) sql() string {
	columns := q.masked(q.columns)
	return fmt.Sprintf("UPDATE%s %s SET %s WHERE %s",
		q.onConflict(), sandbox.Quote(q.Name), q.list(columns, " = ?", ", "), q.isRow(len(columns)+1))
}

func (t *table) onConflict() string {
	if len(t.Uniques) == 0 {
		return ""
	}
	return " OR IGNORE"
}

func (t *table) allColumns() string {
	columns := make([]int, len(t.Columns))
	for i := range columns {
		columns[i] = i
	}
	return t.list(columns, "", ", ")
}

// isRow tests for the key whose values are the parameters from first on. A key that has
// a collation is a UNIQUE constraint too, and may be equal by that to another row's.
func (t *table) isRow(first int) string {
	var tests []string
	for i, c := range t.Key {
		test := fmt.Sprintf("%s = ?%d", sandbox.Quote(t.Columns[c].Name), first+i)
		tests = append(tests, test)
		if len(t.Uniques) > 0 {
			tests = append(tests, test+" COLLATE BINARY")
		}
	}
	return strings.Join(tests, " AND ")
}
