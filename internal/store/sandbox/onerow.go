package sandbox

import (
	"maps"
	"slices"
	"strings"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// These make statements about one row of a table. Values are by column number.

// SelectKey gives the row's primary key as it is stored, or no row.
func SelectKey(t *schema.Table, key []op.Value) Statement { return SelectColumns(t, key, t.Key) }

// SelectColumns gives some of the row's values, or no row.
func SelectColumns(t *schema.Table, key []op.Value, columns []int) Statement {
	sql := "SELECT " + joinColumns(t, columns, "", ", ") + " FROM " + Quote(t.Name) + " WHERE " + joinColumns(t, t.Key, " = ?", " AND ")
	return Statement{SQL: sql, Params: key}
}

// UpdateRow sets some values, and fails on any clash. A counter's value is a recount.
func UpdateRow(t *schema.Table, key []op.Value, values map[int]op.Value) Statement {
	columns, params := inColumnOrder(values)
	sets := make([]string, len(columns))
	for i, n := range columns {
		sets[i] = Quote(t.Columns[n].Name) + " = ?"
		if t.Columns[n].Counter {
			sets[i] = Quote(t.Columns[n].Name) + " = recount(?)"
		}
	}
	sql := "UPDATE OR ABORT " + Quote(t.Name) + " SET " + strings.Join(sets, ", ") + " WHERE " + joinColumns(t, t.Key, " = ?", " AND ")
	return Statement{SQL: sql, Params: append(params, key...)}
}

// DeleteRow deletes the row, with whatever its foreign keys and triggers do.
func DeleteRow(t *schema.Table, key []op.Value) Statement {
	return Statement{SQL: "DELETE FROM " + Quote(t.Name) + " WHERE " + joinColumns(t, t.Key, " = ?", " AND "), Params: key}
}

// InsertRow fails on any clash, and returns every stored column.
func InsertRow(t *schema.Table, key []op.Value, values map[int]op.Value) Statement {
	columns, params := inColumnOrder(values)
	columns = append(columns, t.Key...)
	all := make([]int, len(t.Columns))
	for column := range all {
		all[column] = column
	}
	marks := strings.Repeat(", ?", len(columns))[2:]
	sql := "INSERT OR ABORT INTO " + Quote(t.Name) + " (" + joinColumns(t, columns, "", ", ") + ") VALUES (" + marks + ") RETURNING " + joinColumns(t, all, "", ", ")
	return Statement{SQL: sql, Params: append(params, key...)}
}

func inColumnOrder(values map[int]op.Value) (columns []int, params []op.Value) {
	columns = slices.Sorted(maps.Keys(values))
	for _, column := range columns {
		params = append(params, values[column])
	}
	return columns, params
}
