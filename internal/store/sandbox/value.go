package sandbox

import (
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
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
func Bind(stmt *sqlite3.Stmt, param int, v op.Value) error {
	switch v.Type() {
	case op.TypeInt:
		return stmt.BindInt64(param, v.Int())
	case op.TypeReal:
		return stmt.BindFloat(param, v.Real())
	case op.TypeText:
		return stmt.BindText(param, v.Text())
	case op.TypeBlob:
		return stmt.BindBlob(param, []byte(v.Text()))
	}
	return stmt.BindNull(param)
}

// Column reads a column of the current row, counted from 0.
func Column(stmt *sqlite3.Stmt, column int) op.Value { return valueOf(stmt.ColumnValue(column)) }

func valueOf(v sqlite3.Value) op.Value {
	switch v.Type() {
	case sqlite3.INTEGER:
		return op.Int(v.Int64())
	case sqlite3.FLOAT:
		return op.Real(v.Float())
	case sqlite3.TEXT:
		return op.Text(string(v.RawBlob()))
	case sqlite3.BLOB:
		return op.Blob(v.RawBlob())
	}
	return op.Value{}
}

func setResult(ctx sqlite3.Context, v op.Value) {
	switch v.Type() {
	case op.TypeInt:
		ctx.ResultInt64(v.Int())
	case op.TypeReal:
		ctx.ResultFloat(v.Real())
	case op.TypeText:
		ctx.ResultText(v.Text())
	case op.TypeBlob:
		ctx.ResultBlob([]byte(v.Text()))
	}
}
