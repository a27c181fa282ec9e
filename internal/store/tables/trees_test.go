package tables

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
)

func TestOnlyPlainTablesAreWrittenWithoutSQLite(t *testing.T) {
	r := founded(t, `
		CREATE TABLE pragma_index_list (id TEXT PRIMARY KEY, a TEXT);
		CREATE TABLE plain_with_rowids (id INTEGER PRIMARY KEY, a REAL);
		CREATE INDEX i1 ON plain_with_rowids (a);
		CREATE TABLE plain_counted (id INTEGER PRIMARY KEY AUTOINCREMENT, a TEXT);
		CREATE TABLE distinct_values (id TEXT PRIMARY KEY, a TEXT UNIQUE);
		CREATE TABLE computed (id TEXT PRIMARY KEY, a TEXT, b TEXT AS (upper(a)));
		CREATE TABLE descending (id TEXT PRIMARY KEY, a TEXT);
		CREATE INDEX i2 ON descending (a DESC);
		CREATE TABLE collated (id TEXT PRIMARY KEY, a TEXT COLLATE NOCASE);
		CREATE INDEX i3 ON collated (a);
		CREATE TABLE filtered (id TEXT PRIMARY KEY, a TEXT);
		CREATE INDEX i4 ON filtered (a) WHERE a > 'm';
		CREATE TABLE by_expression (id TEXT PRIMARY KEY, a TEXT);
		CREATE INDEX i5 ON by_expression (lower(a));`)
	for _, declared := range r.state.Catalog.Tables {
		key := op.Text("k")
		if declared.GeneratesKey {
			key = op.Int(7)
		}
		r.write(founder, 1, op.Rows{{Table: declared.Number, Verb: op.Insert, Key: []op.Value{key}, Sets: []op.Set{set(1, op.Value{})}}})
		if isEdited := r.tables.fold.tableOf(declared).trees != nil; isEdited != strings.HasPrefix(declared.Name, "p") {
			t.Errorf("%s is written without SQLite: %t", declared.Name, isEdited)
		}
		r.expect("SELECT count(*) FROM "+declared.Name, "1")
	}
}

// An edit counts on the room that the old record frees, and a record from before a column was added frees less.
func TestRecordsThatLackAColumnAreUpdated(t *testing.T) {
	r := founded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY); CREATE TABLE u (id INT PRIMARY KEY) WITHOUT ROWID;`)
	writeAll := func(verb op.Verb, sets ...op.Set) {
		var rows op.Rows
		for i := range 4000 {
			rows = append(rows, op.Change{Table: i / 2000, Verb: verb, Key: []op.Value{op.Int(int64(i))}, Sets: sets})
		}
		r.write(founder, 1, rows)
		check(t, r.tables.Checkpoint()())
	}
	writeAll(op.Insert)
	r.write(founder, 1, op.Schema{Text: `ALTER TABLE t ADD a TEXT DEFAULT 'a long default'; ALTER TABLE u ADD a TEXT DEFAULT 'a long default';`})
	writeAll(op.Update, set(1, op.Text("short")))
	r.expect(`SELECT count(*) FROM (SELECT a FROM t UNION ALL SELECT a FROM u) WHERE a = 'short'`, "4000")
}
