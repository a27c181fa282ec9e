package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The other device's child names an insert of the old list that the writer has not seen.
func TestBugADeletedKeyInheritsAChildIfEveryForeignKeyCascades(t *testing.T) {
	knownbug.Expect(t, "one-transaction-still-inherits")
	const earlier = "REPLACE INTO lists VALUES ('current', 'older')\nINSERT INTO t VALUES (1, 'current')"
	for _, action := range []string{"CASCADE", "SET NULL"} {
		schema := `CREATE TABLE lists (id TEXT PRIMARY KEY, title TEXT); CREATE POLICY members ON lists USING (has_role('member'));
			CREATE TABLE t (id INTEGER PRIMARY KEY, list TEXT REFERENCES lists ON DELETE ` + action + `);`
		runRaces(t, schema, `INSERT INTO lists VALUES ('current', 'old')`, earlier, `SELECT t.id, title FROM t JOIN lists ON list = lists.id`, []race{
			{`DELETE FROM lists; INSERT INTO lists VALUES ('current', 'new')`, `[]`},
		})
	}
}
