package tidewatch_test

import (
	"testing"
)

// These tests hold that statements mean in one transaction what they would in several.

func TestAStatementIsNeverTakenForAForeignKeysAction(t *testing.T) {
	const (
		people  = `CREATE TABLE people (id TEXT PRIMARY KEY);`
		rows    = "INSERT INTO people VALUES ('ann'), ('bob'), ('cy')\nINSERT INTO t VALUES (1, 'ann')"
		earlier = `UPDATE t SET owner = 'cy'`
		leave   = `DELETE FROM people WHERE id = 'ann'`
	)
	runRaces(t, people+`CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT REFERENCES people ON DELETE CASCADE);`, rows, earlier, `SELECT owner FROM t`, []race{
		{leave, `[["cy"]]`},
		{`UPDATE t SET owner = 'bob'; ` + leave + `; DELETE FROM t`, `[]`},
		{`UPDATE t SET owner = 'bob'; ` + leave + `; DELETE FROM people WHERE id = 'bob'`, `[]`},
		{leave + `; INSERT INTO t VALUES (1, 'bob'); DELETE FROM t`, `[]`},
		{leave + `; INSERT INTO people VALUES ('ann'); INSERT INTO t VALUES (1, 'ann'); DELETE FROM t`, `[]`},
	})
	runRaces(t, people+`CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT REFERENCES people ON DELETE SET NULL);`, rows, earlier, `SELECT ifnull(owner, '') FROM t`, []race{
		{leave, `[["cy"]]`},
		{`UPDATE t SET owner = NULL; ` + leave, `[[""]]`},
		{leave + `; UPDATE t SET owner = NULL`, `[[""]]`},
		{`UPDATE t SET owner = 'bob'; DELETE FROM people WHERE id < 'cy'`, `[[""]]`},
	})
}

func TestAKeyThatOneTransactionVacatesAndUsesInheritsNoChild(t *testing.T) {
	const (
		rows   = `INSERT INTO lists VALUES ('current', 'old'), ('next', 'other')`
		query  = `SELECT title FROM t JOIN lists ON list = lists.id`
		insert = `INSERT INTO lists VALUES ('current', 'new')`
	)
	for _, action := range []string{"ON DELETE CASCADE ON UPDATE CASCADE", "ON DELETE SET NULL", ""} {
		schema := `CREATE TABLE lists (id TEXT PRIMARY KEY, title TEXT); CREATE TABLE t (id INTEGER PRIMARY KEY, list TEXT REFERENCES lists ` + action + `);`
		replaced := `[]`
		if action == "" {
			replaced = `[["new"]]`
		}
		runRaces(t, schema, rows, `INSERT INTO t VALUES (1, 'current')`, query, []race{
			{`UPDATE lists SET id = 'archived' WHERE id = 'current'; ` + insert, `[]`},
			{`UPDATE lists SET id = 'archived' WHERE id = 'current'; UPDATE lists SET id = 'current' WHERE id = 'next'`, `[]`},
			{`DELETE FROM lists; ` + insert, `[]`},
			{`DELETE FROM lists; ` + insert + `; INSERT INTO t VALUES (2, 'current')`, `[["new"]]`},
			{`REPLACE INTO lists VALUES ('current', 'new')`, replaced},
		})
	}
}

// SQLite lets a child stay under a deferred key while its parent, and that one's parent, are taken away and put back.
func TestWhatATransactionPutsBackKeepsItsCountsAndChildren(t *testing.T) {
	const schema = `CREATE TABLE orders (id INTEGER PRIMARY KEY);
		CREATE TABLE lines (id INTEGER NOT NULL PRIMARY KEY REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE, n COUNTER);
		CREATE TABLE notes (id INTEGER PRIMARY KEY, n COUNTER, FOREIGN KEY (id) REFERENCES orders ON DELETE CASCADE ON UPDATE CASCADE);
		CREATE TABLE parcels (id INTEGER PRIMARY KEY, line INTEGER REFERENCES lines DEFERRABLE INITIALLY DEFERRED);`
	const putBack = `INSERT INTO lines VALUES (1, 40); INSERT INTO notes VALUES (1, 7)`
	for _, sql := range []string{
		`REPLACE INTO orders VALUES (1); ` + putBack,
		`DELETE FROM orders; INSERT INTO orders VALUES (1); ` + putBack,
		`UPDATE orders SET id = 2; UPDATE orders SET id = 1`,
	} {
		db := found(t, schema)
		must(db.Write(t.Context(), transactionOf(`INSERT INTO orders VALUES (1); `+putBack+`; INSERT INTO parcels VALUES (9, 1)`)))
		for range 2 {
			must(db.Write(t.Context(), transactionOf(sql)))
			wantRows(t, `[[40 7 9]]`, must(db.Query(t.Context(), `SELECT lines.n, notes.n, parcels.id FROM lines, notes, parcels`)))
		}
	}
}

func TestAnInsertedRowsCounterIsNettedAsAnUpdatedOnesIs(t *testing.T) {
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, q COUNTER);`
	runRaces(t, schema, `INSERT INTO t VALUES (1, 'n', 40), (2, 'm', 40)`, `UPDATE t SET q = q + 4`, `SELECT q FROM t WHERE id = 1`, []race{
		{`REPLACE INTO t VALUES (1, 'x', 40); UPDATE t SET q = q + 5`, `[[49]]`},
		{`UPDATE t SET q = q + 5; REPLACE INTO t VALUES (1, 'x', 45)`, `[[49]]`},
		{`UPDATE t SET q = 40; REPLACE INTO t VALUES (1, 'x', 40)`, `[[40]]`},
		{`REPLACE INTO t VALUES (1, 'x', 30); UPDATE t SET q = q + 5`, `[[35]]`},
		{`UPDATE t SET q = q + 5; REPLACE INTO t VALUES (1, 'x', 50)`, `[[50]]`},
		{`UPDATE t SET id = 3 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2`, `[[40]]`},
	})
	runRaces(t, schema, `INSERT INTO t VALUES (2, 'm', 0)`, `INSERT INTO t VALUES (1, 'n', 40)`, `SELECT q FROM t WHERE id = 1`, []race{
		{`INSERT OR IGNORE INTO t (id) VALUES (1); UPDATE t SET q = 40`, `[[40]]`},
		{`INSERT OR IGNORE INTO t (id) VALUES (1); UPDATE t SET q = q + 5`, `[[45]]`},
		{`INSERT INTO t VALUES (1, 'n', 5); UPDATE t SET note = 'x', q = 5`, `[[45]]`},
	})
}

// The other device's child names an insert of the old list that the writer has not seen.
func TestAVacatedKeyInheritsNoChildOfAnUnseenInsert(t *testing.T) {
	const (
		schema = `CREATE TABLE lists (id TEXT PRIMARY KEY, title TEXT); CREATE POLICY members ON lists USING (has_role('member'));
			CREATE TABLE t (id INTEGER PRIMARY KEY, list TEXT REFERENCES lists);`
		earlier = "REPLACE INTO lists VALUES ('current', 'older')\nINSERT INTO t VALUES (1, 'current')"
		insert  = `INSERT INTO lists VALUES ('current', 'new')`
	)
	runRaces(t, schema, `INSERT INTO lists VALUES ('current', 'old')`, earlier, `SELECT t.id, title FROM t JOIN lists ON list = lists.id`, []race{
		{`UPDATE lists SET id = 'archived'; ` + insert, `[]`},
		{`DELETE FROM lists; ` + insert, `[]`},
		{`DELETE FROM lists; ` + insert + `; INSERT INTO t VALUES (2, 'current')`, `[[2 "new"]]`},
		{`REPLACE INTO lists VALUES ('current', 'new')`, `[[1 "new"]]`},
	})
}

func TestARowThatMovesOntoAKeyGetsNoAdditionsOfTheOldRow(t *testing.T) {
	const (
		schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER);`
		move   = `DELETE FROM t WHERE id = 2; UPDATE t SET id = 2`
	)
	runRaces(t, schema, `INSERT INTO t VALUES (1, 10), (2, 10)`, `UPDATE t SET n = n + 4 WHERE id = 2`, `SELECT n FROM t`, []race{
		{move, `[[10]]`},
		{move + `; UPDATE t SET n = n + 1000`, `[[1010]]`},
		{`UPDATE OR REPLACE t SET id = 2 WHERE id = 1; UPDATE t SET n = n + 1000`, `[[1010]]`},
	})
}

// The other device has given the task to Cy, so it outlasts Ann.
func TestAnUpdateIsKeptThoughACascadeThenRemovesItsRow(t *testing.T) {
	const (
		schema = `CREATE TABLE people (id TEXT PRIMARY KEY);
			CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT REFERENCES people ON DELETE CASCADE, helper TEXT REFERENCES people, tag TEXT UNIQUE, n COUNTER);`
		rows  = "INSERT INTO people VALUES ('ann'), ('bob'), ('cy')\nINSERT INTO t VALUES (1, 'ann', 'cy', 'a', 10), (2, 'cy', 'cy', 'b', 0)"
		leave = `; DELETE FROM people WHERE id = 'ann'`
	)
	runRaces(t, schema, rows, `UPDATE t SET owner = 'cy' WHERE id = 1`, `SELECT helper, tag, n FROM t WHERE id = 1`, []race{
		{`UPDATE t SET n = n + 1000` + leave, `[["cy" "a" 1010]]`},
		{`UPDATE t SET helper = 'bob', tag = 'x' WHERE id = 1` + leave, `[["bob" "x" 10]]`},
		{`UPDATE t SET owner = 'ann' WHERE id = 1` + leave, `[]`},
	})
	// Such an update neither brings its row back, nor takes a value from a row that shows.
	runRaces(t, schema, rows, `UPDATE t SET n = n + 1 WHERE id = 2`, `SELECT id, tag FROM t`, []race{
		{`UPDATE t SET owner = 'ann' WHERE id = 1; REPLACE INTO people VALUES ('ann')`, `[[2 "b"]]`},
		{`UPDATE t SET n = n + 1 WHERE id = 2; UPDATE t SET tag = 'x' WHERE id = 1` + leave + `; UPDATE t SET tag = 'x'`, `[[2 "x"]]`},
		{`UPDATE t SET helper = 'bob' WHERE id = 1` + leave + `; DELETE FROM people WHERE id = 'bob'`, `[[2 "b"]]`},
	})
}
