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

// DDL creates an app's table, without its indexes. It has the table's constraints, which
// SQLite enforces on a Scratch, and nowhere else.
//
// The table is not STRICT, which would make adding a column scan it. Affinity converts
// what STRICT would, and a Scratch refuses what is left of another type.
func DDL(t *schema.Table) string { return t.SQLite() + ";\n" + keyGuards(t) }

// keyGuards creates triggers that refuse NULL in a key that was not declared NOT NULL.
// SQLite would store such a row, so OR IGNORE must not skip it silently.
func keyGuards(t *schema.Table) string {
	columns := t.NullableKey()
	if len(columns) == 0 {
		return ""
	}
	isNull := "new." + joinColumns(t, columns, " IS NULL", " OR new.")
	message := literal(op.Text("NOT NULL constraint failed: the primary key of " + t.Name))
	rest := fmt.Sprintf("ON %s WHEN %s BEGIN SELECT RAISE(ABORT, %s); END;\n", Quote(t.Name), isNull, message)
	return fmt.Sprintf("CREATE TRIGGER _tw_insert_%s BEFORE INSERT %s", t.ID, rest) +
		fmt.Sprintf("CREATE TRIGGER _tw_update_%s BEFORE UPDATE OF %s %s", t.ID, joinColumns(t, columns, "", ", "), rest)
}

// RedefineDDL brings a table up to t, which may have more columns at its end, and other
// constraints. It rewrites no rows: this is what ALTER TABLE does inside, without its limits.
// Creating a view is the way to tell every connection that the schema has changed.
func RedefineDDL(t *schema.Table) string {
	return fmt.Sprintf(`PRAGMA writable_schema=ON;
		UPDATE sqlite_schema SET sql = %s WHERE type = 'table' AND name = %s;
		PRAGMA writable_schema=RESET;
		CREATE VIEW _tw_touch AS SELECT 1; DROP VIEW _tw_touch`, literal(op.Text(t.SQLite())), literal(op.Text(t.Name)))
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
