package rows_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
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
	} {
		db := Found(t, schema)
		must(db.Write(t.Context(), TransactionOf(`INSERT INTO orders VALUES (1); `+putBack+`; INSERT INTO parcels VALUES (9, 1)`)))
		for range 2 {
			must(db.Write(t.Context(), TransactionOf(sql)))
			WantRows(t, `[[40 7 9]]`, must(db.Query(t.Context(), `SELECT lines.n, notes.n, parcels.id FROM lines, notes, parcels`)))
		}
	}
}

func TestAnInsertedRowsCounterIsNettedAsAnUpdatedOnesIs(t *testing.T) {
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, note TEXT, q COUNTER);`
	runRaces(t, schema, `INSERT INTO t VALUES (1, 'n', 40), (2, 'm', 40)`, `UPDATE t SET q = q + 4`, `SELECT q FROM t WHERE id = 1`, []race{
		{`REPLACE INTO t VALUES (1, 'x', 40); UPDATE t SET q = q + 5`, `[[49]]`},
		{`UPDATE t SET q = q + 5; REPLACE INTO t VALUES (1, 'x', 45)`, `[[49]]`},
		{`UPDATE t SET q = recount(40); REPLACE INTO t VALUES (1, 'x', 40)`, `[[40]]`},
		{`REPLACE INTO t VALUES (1, 'x', 40); UPDATE t SET q = recount(30); UPDATE t SET q = q + 5`, `[[35]]`},
		{`UPDATE t SET q = q + 5; REPLACE INTO t VALUES (1, 'x', 45); UPDATE t SET q = recount(50)`, `[[50]]`},
		{`REPLACE INTO t VALUES (1, 'x', 30); UPDATE t SET q = q + 5`, refused},
		{`UPDATE t SET q = q + 5; REPLACE INTO t VALUES (1, 'x', 50)`, refused},
		{`UPDATE t SET id = 3 WHERE id = 1; UPDATE t SET id = 1 WHERE id = 2`, refused},
	})
	runRaces(t, schema, `INSERT INTO t VALUES (2, 'm', 0)`, `INSERT INTO t VALUES (1, 'n', 40)`, `SELECT q FROM t WHERE id = 1`, []race{
		{`INSERT OR IGNORE INTO t (id) VALUES (1); UPDATE t SET q = recount(40)`, `[[40]]`},
		{`INSERT OR IGNORE INTO t (id) VALUES (1); UPDATE t SET q = q + 5`, `[[45]]`},
		{`INSERT OR IGNORE INTO t (id) VALUES (1); REPLACE INTO t VALUES (1, 'x', 7)`, refused},
		{`INSERT INTO t VALUES (1, 'n', 5); UPDATE t SET note = 'x', q = 5 WHERE id = 1`, `[[45]]`},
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

// Task 1 goes with Ann, unless another device has given it to Cy.
const (
	ownedTasks = `CREATE TABLE people (id TEXT PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT REFERENCES people ON DELETE CASCADE, helper TEXT REFERENCES people, tag TEXT UNIQUE, n COUNTER);`
	ownedTaskRows = "INSERT INTO people VALUES ('ann'), ('bob'), ('cy')\nINSERT INTO t VALUES (1, 'ann', 'cy', 'a', 10), (2, 'cy', 'cy', 'b', 0)"
	giveTaskToCy  = `UPDATE t SET owner = 'cy' WHERE id = 1`
	deleteAnn     = `DELETE FROM people WHERE id = 'ann'`
)

func TestAnUpdateBeforeACascadeNeitherRevivesItsRowNorTakesAUniqueValue(t *testing.T) {
	runRaces(t, ownedTasks, ownedTaskRows, `UPDATE t SET n = n + 1 WHERE id = 2`, `SELECT id, tag FROM t`, []race{
		{`UPDATE t SET owner = 'ann' WHERE id = 1; REPLACE INTO people VALUES ('ann')`, `[[2 "b"]]`},
		{`UPDATE t SET n = n + 1 WHERE id = 2; UPDATE t SET tag = 'x' WHERE id = 1; ` + deleteAnn + `; UPDATE t SET tag = 'x'`, `[[2 "x"]]`},
		{`UPDATE t SET helper = 'bob' WHERE id = 1; ` + deleteAnn + `; DELETE FROM people WHERE id = 'bob'`, `[[2 "b"]]`},
	})
}

func TestARowThatOutlastsACascadeIsNotAdoptedByANewParent(t *testing.T) {
	mine, theirs := TwoFounded(t, ownedTasks, ownedTaskRows)
	Play(t, theirs, giveTaskToCy)
	must(mine.Write(t.Context(), TransactionOf(`INSERT INTO people VALUES ('di'); UPDATE t SET helper = 'di' WHERE id = 1; `+
		deleteAnn+`; DELETE FROM people WHERE id = 'di'`)))
	Play(t, mine, `INSERT INTO people VALUES ('di')`)
	Carry(t, theirs, mine)
	WantRows(t, `[]`, must(mine.Query(t.Context(), `SELECT id FROM t WHERE helper = 'di'`)))
}

// The delete of a board removes its cards, whose trigger lowers their list's total, and then the list.
func TestWhatATriggerDoesToARowThatItsCascadeRemovesIsNotSaved(t *testing.T) {
	const (
		schema = `CREATE TABLE boards (id TEXT PRIMARY KEY);
			CREATE TABLE lists (team TEXT, id TEXT, board TEXT REFERENCES boards ON DELETE CASCADE, n COUNTER NOT NULL DEFAULT 0, PRIMARY KEY (team, id)) %[1]s;
			CREATE TABLE t (team TEXT, id INTEGER, board TEXT REFERENCES boards ON DELETE CASCADE, list TEXT, PRIMARY KEY (team, id),
				FOREIGN KEY (team, list) REFERENCES lists ON DELETE CASCADE) %[1]s;
			CREATE TRIGGER up AFTER INSERT ON t BEGIN UPDATE lists SET n = n + 1 WHERE id = new.list; END;
			CREATE TRIGGER down AFTER DELETE ON t BEGIN UPDATE lists SET n = n - 1 WHERE id = old.list; END;`
		rows = `INSERT INTO boards VALUES ('x'), ('y')
			INSERT INTO lists VALUES ('north', 'l', 'x', 0)
			INSERT INTO t VALUES ('north', 1, 'x', 'l'), ('north', 2, 'x', 'l'), ('north', 3, 'x', 'l')`
		deleteBoard = `DELETE FROM boards WHERE id = 'x'`
		noLists     = "\nSELECT count(*) FROM lists => [[0]]"
	)
	t.Run("a list that was moved keeps its total", func(t *testing.T) {
		const move = "UPDATE lists SET board = 'y'\nUPDATE t SET board = 'y'"
		runRaces(t, fmt.Sprintf(schema, "")+`CREATE POLICY members ON lists USING (has_role('member'));`, rows, move,
			`SELECT n, (SELECT count(*) FROM t) FROM lists`, []race{{deleteBoard, `[[3 3]]`}})
	})
	t.Run("the list may be in a group", func(t *testing.T) {
		db := Found(t, `CREATE ROLE member GRANTED BY founder;`+fmt.Sprintf(schema, "PARTITION BY (team)"))
		must(db.Grant(t.Context(), tidewatch.Grant{Key: op.GenerateSigner().Key(), Role: "member", Scope: "north"}))
		Play(t, db, rows+"\n"+deleteBoard+noLists)
	})
	t.Run("the deleter need not be allowed to update the list", func(t *testing.T) {
		_, member := TwoFounded(t, fmt.Sprintf(schema, "")+`CREATE POLICY members ON boards FOR DELETE USING (has_role('member'));`, rows)
		Play(t, member, deleteBoard+noLists)
	})
}

// The other device has given the task to Cy, so it outlasts Ann.
func TestAnUpdateIsSavedThoughACascadeThenRemovesItsRow(t *testing.T) {
	runRaces(t, ownedTasks, ownedTaskRows, giveTaskToCy, `SELECT helper, tag, n FROM t WHERE id = 1`, []race{
		{`UPDATE t SET n = n + 1000; ` + deleteAnn, `[["cy" "a" 1010]]`},
		{`UPDATE t SET helper = 'bob', tag = 'x' WHERE id = 1; ` + deleteAnn, `[["bob" "x" 10]]`},
		{`UPDATE t SET owner = 'ann' WHERE id = 1; ` + deleteAnn, `[]`},
	})
}

func TestAReferenceToAReplacedParentIsSavedThoughACascadeThenRemovesItsRow(t *testing.T) {
	runRaces(t, ownedTasks, ownedTaskRows, giveTaskToCy, `SELECT helper FROM t WHERE id = 1`, []race{
		{`REPLACE INTO people VALUES ('bob'); UPDATE t SET helper = 'bob' WHERE id = 1; ` + deleteAnn, `[["bob"]]`},
	})
}

// The other device gives the task to Cy later by the clock, so it should outlast Ann.
func TestACascadeAfterAReplaceOnlyHidesTheRow(t *testing.T) {
	mine, theirs := TwoFounded(t, ownedTasks, ownedTaskRows)
	must(mine.Write(t.Context(), TransactionOf(`REPLACE INTO t VALUES (1, 'ann', 'cy', 'a', 10); `+deleteAnn)))
	time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
	Play(t, theirs, giveTaskToCy)
	Carry(t, theirs, mine)
	WantRows(t, `[[10]]`, must(mine.Query(t.Context(), `SELECT n FROM t WHERE id = 1`)))
}

// The other device's child names an insert of the old list that the writer has not seen.
func TestADeletedKeyInheritsNoChildThoughEveryForeignKeyCascades(t *testing.T) {
	const earlier = "REPLACE INTO lists VALUES ('current', 'older')\nINSERT INTO t VALUES (1, 'current')"
	for _, action := range []string{"CASCADE", "SET NULL"} {
		schema := `CREATE TABLE lists (id TEXT PRIMARY KEY, title TEXT); CREATE POLICY members ON lists USING (has_role('member'));
			CREATE TABLE t (id INTEGER PRIMARY KEY, list TEXT REFERENCES lists ON DELETE ` + action + `);`
		runRaces(t, schema, `INSERT INTO lists VALUES ('current', 'old')`, earlier, `SELECT t.id, title FROM t JOIN lists ON list = lists.id`, []race{
			{`DELETE FROM lists; INSERT INTO lists VALUES ('current', 'new')`, `[]`},
		})
	}
}

func TestATriggersUpdateIsSavedThoughItsNextStatementCascadesOverTheRow(t *testing.T) {
	const schema = ownedTasks + `CREATE VIEW leavers AS SELECT id FROM people;
		CREATE TRIGGER leave INSTEAD OF DELETE ON leavers BEGIN
			UPDATE t SET n = n + 1000 WHERE owner = old.id;
			DELETE FROM people WHERE id = old.id;
		END;`
	runRaces(t, schema, ownedTaskRows, giveTaskToCy, `SELECT n FROM t WHERE id = 1`, []race{{`DELETE FROM leavers WHERE id = 'ann'`, `[[1010]]`}})
}

func TestATriggerMayGiveANewRowItsKeyWithoutTheRightToDelete(t *testing.T) {
	const schema = `CREATE TABLE people (id TEXT PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, owner TEXT REFERENCES people);
		CREATE POLICY members ON people FOR INSERT, UPDATE USING (has_role('member'));
		CREATE TRIGGER lowering AFTER INSERT ON people BEGIN UPDATE people SET id = lower(id) WHERE id = new.id; END;`
	_, member := TwoFounded(t, schema, `INSERT INTO people VALUES ('ann')`)
	Play(t, member, `INSERT INTO people VALUES ('Bob')
		SELECT id FROM people ORDER BY id => [["ann"] ["bob"]]`)
}

// A thief has moved a card, or its list, onto a board. So only its write has the cascade remove that card.
func TestARowThatIsEnteredAgainWithItsCascadeGetsItsCountsBackFromAThief(t *testing.T) {
	const (
		schema = `CREATE TABLE boards (id TEXT PRIMARY KEY);
			CREATE TABLE lists (id INTEGER PRIMARY KEY, board TEXT REFERENCES boards ON DELETE CASCADE);
			CREATE TABLE t (id INTEGER PRIMARY KEY, list INTEGER REFERENCES lists ON DELETE CASCADE, n COUNTER);
			CREATE POLICY members ON lists USING (has_role('member'));`
		rows = `INSERT INTO boards VALUES ('old'), ('new')
			INSERT INTO lists VALUES (1, 'old'), (2, 'new'), (3, 'new')
			INSERT INTO t VALUES (1, 2, 400)`
	)
	for theft, removal := range map[string]string{
		`UPDATE t SET list = 1`:                       `DELETE FROM lists WHERE id = 1`,
		`UPDATE lists SET board = 'old' WHERE id = 2`: `DELETE FROM boards WHERE id = 'old'`,
	} {
		t.Run(theft, func(t *testing.T) {
			t.Parallel()
			mine, thief := TwoFounded(t, schema, rows)
			Play(t, thief, theft)
			Carry(t, thief, mine)
			must(mine.Write(t.Context(), TransactionOf(`UPDATE t SET n = n + 0; `+removal+`; INSERT INTO t VALUES (1, 3, 5)`)))
			Play(t, mine, `SELECT n FROM t => [[5]]`)
			must(mine.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			Play(t, mine, `SELECT n FROM t => [[405]]`)
		})
	}
}

// A thief has deleted the row, so only its cause can say that the transaction's cascade would have removed it.
func TestARowUnderAParentThatIsEnteredAgainWithItsCascadeInheritsNothing(t *testing.T) {
	t.Parallel()
	const (
		schema = `CREATE TABLE boards (id TEXT PRIMARY KEY);
			CREATE TABLE lists (id INTEGER PRIMARY KEY, board TEXT REFERENCES boards ON DELETE CASCADE);
			CREATE TABLE t (id INTEGER PRIMARY KEY, list INTEGER REFERENCES lists ON DELETE CASCADE, n COUNTER);`
		rows = `INSERT INTO boards VALUES ('old'), ('new')
			INSERT INTO lists VALUES (1, 'new')
			INSERT INTO t VALUES (1, 1, 40)
			UPDATE lists SET board = 'old'`
	)
	mine, thief := TwoFounded(t, schema, rows)
	Play(t, thief, `DELETE FROM t`)
	Carry(t, thief, mine)
	must(mine.Write(t.Context(), TransactionOf(`DELETE FROM boards WHERE id = 'old'; INSERT INTO lists VALUES (1, 'new'); INSERT INTO t VALUES (1, 1, 1)`)))
	must(mine.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	Play(t, mine, `SELECT n FROM t => [[1]]`)
}

// The row's first list goes only after the row has been entered elsewhere, so that is no reason for it to have gone.
func TestALaterDeleteInTheTransactionEndsNoRowThatWasEnteredAgain(t *testing.T) {
	const schema = `CREATE TABLE lists (id INTEGER PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, list INTEGER REFERENCES lists ON DELETE CASCADE, n COUNTER);`
	for sql, want := range map[string]string{
		`DELETE FROM lists WHERE id = 2; INSERT INTO t VALUES (1, 3, 5); DELETE FROM lists WHERE id = 1`:                                 `[[405]]`,
		`DELETE FROM lists WHERE id = 2; DELETE FROM lists WHERE id = 1; INSERT INTO t VALUES (1, 3, 5)`:                                 `[[5]]`,
		`DELETE FROM lists WHERE id = 2; INSERT INTO t VALUES (1, 3, 5); DELETE FROM lists WHERE id = 1; INSERT INTO t VALUES (2, 3, 7)`: `[[405] [7]]`,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			mine, thief := TwoFounded(t, schema, "INSERT INTO lists VALUES (1), (2), (3)\nINSERT INTO t VALUES (1, 1, 400), (2, 1, 30)")
			Play(t, thief, `UPDATE t SET list = 2`)
			Carry(t, thief, mine)
			must(mine.Write(t.Context(), TransactionOf(sql)))
			must(mine.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			// The old life still points at its first list, which has gone, and nobody knew to tie it.
			wantStranded(t, mine)
			want = strings.Replace(want, "405", "5", 1)
			WantRows(t, want, must(mine.Query(t.Context(), `SELECT n FROM t ORDER BY id`)))
		})
	}
}

// A thief has deleted the row, so the transaction's cascade stops short of it.
func TestARowThatACascadeWouldHaveReachedButForAThiefInheritsNothing(t *testing.T) {
	const schema = `CREATE TABLE t (id INTEGER PRIMARY KEY, up INTEGER REFERENCES t ON DELETE CASCADE, n COUNTER)`
	for sql, want := range map[string]string{
		`DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3, NULL, 5)`:                                      `[[5]]`,
		`DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3, NULL, 5), (2, NULL, 0)`:                        `[[5]]`,
		`UPDATE t SET n = n + 1; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3, NULL, 5)`:              `[[5]]`,
		`UPDATE t SET n = n + 1; INSERT INTO t VALUES (3, NULL, 5); DELETE FROM t WHERE id = 2`:              `[[405]]`,
		`INSERT INTO t VALUES (3, NULL, 5); DELETE FROM t WHERE id = 1`:                                      `[[405]]`,
		`UPDATE t SET up = NULL WHERE id = 2; DELETE FROM t WHERE id = 1; INSERT INTO t VALUES (3, NULL, 5)`: `[[405]]`,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			mine, thief := TwoFounded(t, schema, `INSERT INTO t VALUES (1, NULL, 0), (2, 1, 0), (3, 2, 400)`)
			Play(t, thief, `DELETE FROM t WHERE id = 3`)
			Carry(t, thief, mine)
			must(mine.Write(t.Context(), TransactionOf(sql)))
			must(mine.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			if !strings.Contains(sql, "up = NULL") { // The old life goes with its parent, whenever that does.
				wantStranded(t, mine)
				want = `[[5]]`
			}
			WantRows(t, want, must(mine.Query(t.Context(), `SELECT n FROM t WHERE id = 3`)))
		})
	}
}
