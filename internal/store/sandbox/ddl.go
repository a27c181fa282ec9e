package sandbox

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
)

// Quote spells a name for SQLite.
func Quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// DDL creates an app's table, without its indexes.
//
// It has no CHECK and no foreign key, as SQLite does not decide those. Nor is it
// STRICT, which would make adding a column scan the table: affinity converts
// what STRICT would, and a Scratch refuses what is left of another type.
func DDL(t *schema.Table) string {
	var b strings.Builder
	fmt.Fprintf(&b, "CREATE TABLE %s (", Quote(t.Name))
	for _, c := range t.Columns {
		b.WriteString(columnDDL(c) + ", ")
	}
	fmt.Fprintf(&b, "PRIMARY KEY (%s)) WITHOUT ROWID", joinColumns(t, t.Key, "", ", "))
	return b.String()
}

// AddColumnDDL appends a column to a table. It rewrites no rows.
func AddColumnDDL(t *schema.Table, c *schema.Column) string {
	return fmt.Sprintf("ALTER TABLE %s ADD COLUMN %s", Quote(t.Name), columnDDL(c))
}

// IndexDDL creates one of a table's indexes.
func IndexDDL(t *schema.Table, ix schema.Index) string {
	columns := make([]string, len(ix.Columns))
	for i, n := range ix.Columns {
		columns[i] = Quote(t.Columns[n].Name)
		if i < len(ix.Descending) && ix.Descending[i] {
			columns[i] += " DESC"
		}
	}
	return fmt.Sprintf("CREATE INDEX %s ON %s (%s)", Quote(ix.Name), Quote(t.Name), strings.Join(columns, ", "))
}

func columnDDL(c *schema.Column) string {
	s := Quote(c.Name) + " " + c.Type.String()
	if c.NotNull {
		s += " NOT NULL"
	}
	if c.Default.Type() != op.TypeNull {
		s += " DEFAULT " + literal(c.Default)
	}
	return s
}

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
