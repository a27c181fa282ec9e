package sandbox

import (
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/store/sqlvalue"
)

// Quote spells a name for SQLite.
func Quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

func literal(v op.Value) string {
	switch v.Type() {
	case op.TypeReal:
		return strconv.FormatFloat(v.Real(), 'e', -1, 64)
	case op.TypeText:
		return "'" + strings.ReplaceAll(v.Text(), "'", "''") + "'"
	}
	return v.String()
}

// joinColumns lists some of a table's columns, each followed by suffix.
func joinColumns(t *schema.Table, columns []int, suffix, separator string) string {
	names := make([]string, len(columns))
	for i, n := range columns {
		names[i] = Quote(t.Columns[n].Name) + suffix
	}
	return strings.Join(names, separator)
}

// Bind sets a parameter, counted from 1.
func Bind(stmt *sqlite3.Stmt, param int, v op.Value) error { return sqlvalue.Bind(stmt, param, v) }

// Column reads a column of the current row, counted from 0.
func Column(stmt *sqlite3.Stmt, column int) op.Value { return sqlvalue.Of(stmt.ColumnValue(column)) }
