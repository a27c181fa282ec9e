package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The table has one column, and has had one fewer than a table may have.
func TestAMergeKeepsATablesLastColumns(t *testing.T) {
	for _, rules := range []uint32{2, limit.Rules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			a, b := twoFounders(t, "CREATE TABLE t (id INTEGER PRIMARY KEY)"+strings.Repeat("; ALTER TABLE t ADD c; ALTER TABLE t DROP c", limit.Columns-2))
			a, b = mergedUnder(t, rules, a, b)
			Play(t, a, "ALTER TABLE t ADD phone\nINSERT INTO t VALUES (1, 'phone')")
			Play(t, b, "ALTER TABLE t ADD warden\nINSERT INTO t VALUES (2, 'warden')")
			exchange(t, a, b)
			Play(t, a, `SELECT max(phone), max(warden) FROM t => [["phone" "warden"]]`)
		})
	}
}

func TestForeignKeysBeyondTheLimitOfOneFounderWork(t *testing.T) {
	var columns strings.Builder
	for i := range limit.TableParts - 1 {
		fmt.Fprintf(&columns, ", c%d INTEGER REFERENCES codes", i)
	}
	for _, rules := range []uint32{2, limit.Rules} {
		t.Run(fmt.Sprint("rules ", rules), func(t *testing.T) {
			a, b := twoFounders(t, "CREATE TABLE codes (id INTEGER PRIMARY KEY); CREATE TABLE forms (id INTEGER PRIMARY KEY"+columns.String()+")")
			Play(t, a, "ALTER TABLE forms ADD a INTEGER REFERENCES codes")
			Play(t, b, "ALTER TABLE forms ADD b INTEGER REFERENCES codes")
			Play(t, a, "INSERT INTO codes VALUES (1), (2), (3)")
			a, b = mergedUnder(t, rules, a, b)
			Play(t, a, "INSERT INTO forms (id, a, b) VALUES (1, 1, 1), (2, 2, 1), (3, 1, 3)")
			Play(t, b, "DELETE FROM codes WHERE id > 1\nINSERT INTO codes VALUES (2), (3)")
			exchange(t, a, b)
			Play(t, b, "SELECT id FROM forms => [[1]]")
		})
	}
}
