package rows_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of the changes that a writer adds by itself. In each, the founder's request comes later by the
// clock than a write of the member's that it has not heard of.

func TestATieUndoesNoConcurrentWrite(t *testing.T) {
	const selectAll = `SELECT id, shelter, tag, hours FROM t ORDER BY id`
	for _, c := range []struct{ unheard, request, want string }{
		{`UPDATE t SET shelter = NULL`, `DELETE FROM shelters WHERE id = 'gym'`, `[["sweep" NULL "b" 405]]`},
		{`UPDATE t SET tag = 'c'`, `DELETE FROM towns WHERE id = 'east'`, `[["sweep" "hall" "c" 405]]`},
		{
			`UPDATE t SET tag = 'c'; INSERT INTO t VALUES ('dust', NULL, 'b', 1)`, `INSERT INTO t VALUES ('mop', NULL, 'a', 0)`,
			`[["dust" NULL "b" 1] ["mop" NULL "a" 0] ["sweep" "hall" "c" 405]]`,
		},
	} {
		t.Run(c.request, func(t *testing.T) {
			p := twinTasks(t, "")
			p.write(p.member, c.unheard)
			p.write(p.founder, `INSERT INTO towns VALUES ('north')`, c.request) // so that the tie is the deeper too
			p.want(c.want, selectAll)
			p.want(`[]`, `SELECT * FROM tidewatch_conflicts WHERE kind <> 'entered_again'`)
		})
	}
}

func TestADroppedForeignKeyUndoesNoConcurrentWrite(t *testing.T) {
	const removed = `INSERT INTO t VALUES ('sweep', 'gym', 'a', 400); DELETE FROM shelters WHERE id = 'gym'`
	const entered, edited = `INSERT INTO t VALUES ('sweep', 'hall', 'b', 5)`, `UPDATE t SET tag = 'c', hours = hours + 100`
	for name, c := range map[string]struct{ heard, unheard []string }{
		"a row that was entered again":     {[]string{removed, entered}, []string{edited}},
		"and within one transaction":       {[]string{removed + "; " + entered}, []string{edited}},
		"a row that is entered again then": {[]string{removed}, []string{entered, edited}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)`)
			p.write(p.founder, c.heard...)
			Carry(t, p.founder, p.member)
			p.write(p.member, c.unheard...)
			p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (shelter)`)
			p.want(`[["hall" "c" 105 0]]`, selectTask)
			p.want(`[]`, `SELECT * FROM tidewatch_conflicts WHERE kind = 'stranded'`)
		})
	}
}

func TestTheNullOfADroppedForeignKeyUndoesNoConcurrentMove(t *testing.T) {
	t.Parallel()
	p := newPair(t, `CREATE TABLE shelters (id TEXT PRIMARY KEY); CREATE TABLE t (id TEXT PRIMARY KEY, shelter TEXT REFERENCES shelters ON DELETE SET NULL);`, `
		INSERT INTO shelters VALUES ('gym'), ('hall')
		INSERT INTO t VALUES ('mop', 'gym'), ('sweep', 'gym')
		DELETE FROM shelters WHERE id = 'gym'`)
	p.write(p.member, `UPDATE t SET shelter = 'hall' WHERE id = 'sweep'`)
	p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (shelter)`)
	p.want(`[["mop" NULL] ["sweep" "hall"]]`, `SELECT * FROM t ORDER BY id`)
}

func TestAReplaceCascadesInTheTransactionThatDropsAForeignKey(t *testing.T) {
	const removed = `INSERT INTO t VALUES ('sweep', 'gym', 'a', 400); DELETE FROM shelters WHERE id = 'gym'`
	const entered = `INSERT INTO t VALUES ('sweep', 'hall', 'b', 5); INSERT INTO assignments VALUES ('sweep', 'sam')`
	for name, history := range map[string][]string{"an older life": {removed, entered}, "a life of the same transaction": {removed + "; " + entered}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)`)
			p.write(p.founder, history...)
			p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (shelter); REPLACE INTO t VALUES ('sweep', 'barn', 'b', 5); UPDATE t SET hours = recount(7)`)
			p.want(`[["barn" "b" 7 0]]`, selectTask)
		})
	}
}

func TestAConstraintThatEveryRowPassesChangesNoRowOfSeveralLives(t *testing.T) {
	for _, change := range []string{`ALTER TABLE t ALTER CHECK (beds >= 0) TO (beds > 0)`, `CREATE UNIQUE INDEX phones ON t (phone)`} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, `CREATE TABLE t (id TEXT PRIMARY KEY, beds INTEGER CHECK (beds >= 0), phone TEXT, people COUNTER);`, `SELECT 1`)
			p.write(p.member, `INSERT INTO t VALUES ('hall', 0, '555', 20)`)
			p.write(p.founder, `INSERT INTO t VALUES ('hall', 50, '1', 3)`, `UPDATE t SET phone = NULL`)
			p.want(`[["hall" 50 NULL 23]]`, `SELECT * FROM t`)
			p.write(p.member, `UPDATE t SET beds = 60`)
			p.write(p.founder, change)
			p.want(`[["hall" 60 NULL 23]]`, `SELECT * FROM t`)
		})
	}
}

func TestARowThatACascadeRemovedIsNoConflictOnceItsParentsTableIsDropped(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters, `
		INSERT INTO shelters VALUES ('gym', NULL)
		INSERT INTO t VALUES ('sweep', 'gym', 'a', 400)
		INSERT INTO assignments VALUES ('sweep', 'sam')`)
	p.write(p.member, `UPDATE t SET hours = hours + 7`)
	p.write(p.founder, `DELETE FROM shelters`)
	Carry(t, p.member, p.founder)
	p.write(p.founder, `ALTER TABLE t DROP FOREIGN KEY (shelter)`, `DROP TABLE shelters`)
	p.want(`[[7]]`, `SELECT amounts ->> 'hours' FROM tidewatch_conflicts`)
}

func TestARowThatACascadeRemovedIsNoConflictOnceItsValueIsTaken(t *testing.T) {
	t.Parallel()
	p := newPair(t, tasksAtShelters, `
		INSERT INTO shelters VALUES ('gym', NULL)
		INSERT INTO t VALUES ('sweep', 'gym', 'a', 400)
		DELETE FROM shelters
		INSERT INTO t VALUES ('mop', NULL, 'a', 0)`)
	p.want(`[]`, `SELECT kind FROM tidewatch_conflicts`)
}

func TestATieLapsesWithTheThiefWhoseValueItRepeats(t *testing.T) {
	for request, want := range map[string]string{
		`DELETE FROM shelters WHERE id = 'gym'`:      `[["stranded" "gym" "a"]]`,
		`INSERT INTO t VALUES ('mop', NULL, 'a', 0)`: `[["hidden" "gym" "a"]]`,
	} {
		t.Run(request, func(t *testing.T) {
			t.Parallel()
			p := newPair(t, tasksAtShelters, `INSERT INTO shelters VALUES ('gym', NULL), ('hall', NULL)`)
			p.write(p.founder, `INSERT INTO t VALUES ('sweep', 'gym', 'a', 0)`)
			p.write(p.member, `INSERT INTO t VALUES ('sweep', 'hall', 'b', 0)`)
			Carry(t, p.member, p.founder)
			p.write(p.founder, request)
			must(p.founder.Revoke(t.Context(), tidewatch.Revocation{Key: p.member.Key(), KeepNone: true}))
			Play(t, p.founder, selectTask+` => []
				SELECT kind, written ->> 'shelter', written ->> 'tag' FROM tidewatch_conflicts => `+want)
		})
	}
}
