package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The table has one column, and has had one fewer than a table may have. To refuse a founder's column would also be right.
func TestBugAMergeDropsATablesLastColumn(t *testing.T) {
	knownbug.Expect(t, "merge-drops-last-column")
	a, b := twoFounders(t, "CREATE TABLE t (id INTEGER PRIMARY KEY)"+strings.Repeat("; ALTER TABLE t ADD c; ALTER TABLE t DROP c", limit.Columns-2))
	Play(t, a, "ALTER TABLE t ADD phone\nINSERT INTO t VALUES (1, 'phone')")
	Play(t, b, "ALTER TABLE t ADD warden\nINSERT INTO t VALUES (2, 'warden')")
	exchange(t, a, b)
	Play(t, a, `SELECT max(phone), max(warden) FROM t => [["phone" "warden"]]`)
}

func TestBugMergedForeignKeysRefuseInserts(t *testing.T) {
	knownbug.Expect(t, "merged-foreign-keys-refuse-inserts")
	var columns strings.Builder
	for i := range limit.TableParts - 1 {
		fmt.Fprintf(&columns, ", c%d INTEGER REFERENCES codes", i)
	}
	a, b := twoFounders(t, "CREATE TABLE codes (id INTEGER PRIMARY KEY); CREATE TABLE forms (id INTEGER PRIMARY KEY"+columns.String()+")")
	Play(t, a, "ALTER TABLE forms ADD a INTEGER REFERENCES codes")
	Play(t, b, "ALTER TABLE forms ADD b INTEGER REFERENCES codes")
	exchange(t, a, b)
	Play(t, a, "INSERT INTO codes VALUES (1)\nINSERT INTO forms (a, b) VALUES (1, 1)")
}
