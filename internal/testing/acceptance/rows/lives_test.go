package rows_test

import (
	"context"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of keys that have several lives. The table t has tasks, which have hours and assignments.

const tasksAtShelters = `CREATE TABLE towns (id TEXT PRIMARY KEY);
	CREATE TABLE shelters (id TEXT PRIMARY KEY, town TEXT REFERENCES towns ON DELETE CASCADE);
	CREATE TABLE t (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE CASCADE, tag TEXT UNIQUE, hours COUNTER);
	CREATE TABLE assignments (task TEXT REFERENCES t ON DELETE CASCADE, who TEXT, PRIMARY KEY (task, who));
	CREATE POLICY members ON assignments USING (has_role('member'));`

const selectTask = `SELECT shelter, tag, hours, (SELECT count(*) FROM assignments) FROM t WHERE id = 'sweep'`

// twinTasks has two devices enter one task at two shelters, and then meet.
func twinTasks(t *testing.T, moreSchema string) pair {
	t.Parallel()
	p := newPair(t, tasksAtShelters+moreSchema, "INSERT INTO towns VALUES ('east'), ('west')\nINSERT INTO shelters VALUES ('gym', 'east'), ('hall', 'west')")
	p.write(p.member, `INSERT INTO t VALUES ('sweep', 'gym', 'a', 400); INSERT INTO assignments VALUES ('sweep', 'vera')`)
	p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)`)
	p.want(`[["hall" "b" 405 1]]`, selectTask)
	return p
}

func TestAStatementDoesToARowOfSeveralLivesWhatSQLiteDoes(t *testing.T) {
	const whole = `[["hall" "b" 405 1]]`
	for sql, want := range map[string]string{
		`DELETE FROM shelters WHERE id = 'gym'`:            whole,
		`REPLACE INTO shelters VALUES ('gym', 'east')`:     whole,
		`DELETE FROM towns WHERE id = 'east'`:              whole,
		`UPDATE shelters SET id = 'x' WHERE id = 'gym'`:    whole,
		`INSERT INTO t VALUES ('mop', 'gym', 'a', 0)`:      whole,
		`DELETE FROM shelters WHERE id = 'hall'`:           `[]`,
		`DELETE FROM towns WHERE id = 'west'`:              `[]`,
		`UPDATE t SET hours = hours + 1`:                   `[["hall" "b" 406 1]]`,
		`REPLACE INTO t VALUES ('sweep', 'gym', 'c', 405)`: `[["gym" "c" 405 0]]`,

		`UPDATE t SET shelter = 'gym'; DELETE FROM shelters WHERE id = 'hall'`:                               `[["gym" "b" 405 1]]`,
		`DELETE FROM shelters WHERE id = 'hall'; INSERT INTO t VALUES ('sweep', 'gym', 'a', 1)`:              `[["gym" "a" 1 0]]`,
		`CREATE TABLE other (v TEXT); DELETE FROM shelters WHERE id = 'gym'`:                                 whole,
		`UPDATE t SET hours = hours + 0; CREATE TABLE other (v TEXT); DELETE FROM shelters WHERE id = 'gym'`: whole,

		`UPDATE t SET shelter = 'gym'; DELETE FROM shelters WHERE id = 'gym'; INSERT INTO t VALUES ('sweep', 'hall', 'b', 1)`: `[["hall" "b" 1 0]]`,
	} {
		t.Run(sql, func(t *testing.T) {
			p := twinTasks(t, "")
			p.write(p.founder, sql)
			p.want(want, selectTask)
		})
	}
}

// The member may delete shelters, and may not update tasks.
func TestAWriterWhoMayNotTieTheLivesMayNotDeleteTheParent(t *testing.T) {
	p := twinTasks(t, `CREATE ROLE closer GRANTED BY founder; CREATE POLICY closing ON shelters FOR DELETE USING (has_role('closer'));`)
	closer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{DB: must(p.founder.Status()).DB, Offline: true}))
	defer closer.Close()
	must(p.founder.Grant(t.Context(), tidewatch.Grant{Key: closer.Key(), Role: "closer", Scope: "*"}))
	Carry(t, p.founder, closer)
	must(0, closer.Ready(t.Context()))
	Play(t, closer, `DELETE FROM shelters WHERE id = 'gym' => !t ["sweep"] (use a device that may
		`+selectTask+` => [["hall" "b" 405 1]]`)
	p.write(p.founder, `UPDATE t SET shelter = 'hall'`)
	Carry(t, p.founder, closer)
	Play(t, closer, `DELETE FROM shelters WHERE id = 'gym'
		`+selectTask+` => [["hall" "b" 405 1]]
		SELECT kind FROM tidewatch_conflicts => [["entered_again"]]`)
}

// wantStranded checks that the insert of 400 is listed as stranded.
func wantStranded(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	found := must(db.Query(t.Context(), `SELECT id FROM tidewatch_conflicts WHERE kind = 'stranded' AND amounts ->> 'n' = 400`))
	if len(found.Rows) != 1 {
		t.Errorf("the stranded writes of 400 are %v, want one", found.Rows)
	}
}

func TestARowThatItsOwnCascadeRemovedIsNoConflict(t *testing.T) {
	const remove, enter = `DELETE FROM shelters WHERE id = 'gym'; `, `INSERT INTO t VALUES ('sweep', 'hall', 'a', 5)`
	for _, sql := range []string{
		remove + enter,
		`UPDATE t SET hours = hours + 1; ` + remove + enter,
		remove + enter + `; INSERT INTO shelters VALUES ('gym', NULL)`,
		`UPDATE t SET tag = 'b'; REPLACE INTO shelters VALUES ('gym', NULL); INSERT INTO t VALUES ('sweep', 'hall', 'a', 400); UPDATE t SET hours = recount(5)`,
	} {
		t.Run(sql, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters, `
				INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)
				INSERT INTO t VALUES ('sweep', 'gym', 'a', 400)
				INSERT INTO assignments VALUES ('sweep', 'vera')`)
			p.write(p.founder, sql, `REPLACE INTO shelters VALUES ('gym', NULL)`, `DELETE FROM shelters WHERE id = 'gym'`)
			p.want(`[["hall" "a" 5 0]]`, selectTask)
			p.want(`[]`, `SELECT * FROM tidewatch_conflicts`)
		})
	}
}

func TestAHiddenLifeDoesNotRejoinItsRowWhenAConstraintIsDropped(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters+`CREATE TABLE notes (id INTEGER PRIMARY KEY, task TEXT REFERENCES t ON DELETE SET NULL);`, `
		INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)
		INSERT INTO t VALUES ('sweep', 'gym', 'a', 400)
		INSERT INTO assignments VALUES ('sweep', 'vera'), ('sweep', 'sam')
		INSERT INTO notes VALUES (1, 'sweep')
		DELETE FROM shelters WHERE id = 'gym'
		INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)
		INSERT INTO assignments VALUES ('sweep', 'sam')`)
	p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (shelter)`)
	p.want(`[["hall" "b" 5 1]]`, selectTask)
	p.want(`[["sam" 1]]`, `SELECT who, task_is_null FROM assignments, (SELECT task IS NULL AS task_is_null FROM notes)`)
}

// A retyped row leaves an addition out only once the delete of its old parent is revived.
func TestAWriterHearsThatARevivedCascadeHasStrandedItsAddition(t *testing.T) {
	vera, position := reviveACascadeOverAnAddition(t)
	WantRows(t, `[["stranded"]]`, must(vera.Query(t.Context(), `SELECT kind FROM tidewatch_conflicts WHERE author = author()`)))
	ctx, cancel := context.WithTimeout(t.Context(), Convergence)
	defer cancel()
	for batch, err := range vera.Changes(ctx, position) {
		if err != nil {
			t.Fatalf("she is never told: %v", err)
		}
		if slices.ContainsFunc(batch, func(c tidewatch.Change) bool { return c.Kind == "stranded" }) {
			return
		}
	}
	t.Error("she is never told")
}
