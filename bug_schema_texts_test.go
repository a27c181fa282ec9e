package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const usersAndBans = `CREATE TABLE users (email TEXT PRIMARY KEY); CREATE TABLE banned (id INT PRIMARY KEY, email TEXT)`

// The ban may be refused, but must not delete a user who is not banned.
func TestBugAnEditUnderAStarViewLetsNoNameFallToAnOuterQuery(t *testing.T) {
	knownbug.Expect(t, "star-view-hides-edit")
	a, b := twoFounders(t, usersAndBans+`; CREATE VIEW base AS SELECT id, email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
	play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
	play(t, b, `DROP VIEW base
		CREATE VIEW base AS SELECT id, email AS address FROM banned`)
	exchange(t, a, b)
	_, err := a.Exec(t.Context(), `INSERT INTO banned VALUES (1, 'bob')`)
	t.Log("the ban gives", err)
	play(t, a, `SELECT email FROM users => [["ann"]]`)
}

// The migration may be refused.
func TestBugAMigrationsRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery(t *testing.T) {
	knownbug.Expect(t, "migration-renames-under-own-trigger")
	db := found(t, usersAndBans)
	_, err := db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE banned ADD reason TEXT;
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM banned); END;
		ALTER TABLE banned RENAME email TO address`})
	t.Log("the migration gives", err)
	play(t, db, `INSERT INTO users VALUES ('ann')
		INSERT INTO banned (id) VALUES (1)
		SELECT email FROM users => [["ann"]]`)
}

func TestBugAnOlderTriggerFollowsATableThatIsMadeAnewDuringTwoRenames(t *testing.T) {
	knownbug.Expect(t, "second-rename-fails-trigger")
	inEitherOrder(t, twoColumns+`; CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.a); END`,
		"ALTER TABLE log RENAME TO audit\nALTER TABLE t RENAME a TO x",
		"DROP TABLE log\nCREATE TABLE log (m TEXT)",
		`INSERT INTO t (x) VALUES ('x')
		SELECT m FROM log => [["x"]]`)
}

func TestBugATableThatATriggerHasCopiedCannotBeDropped(t *testing.T) {
	knownbug.Expect(t, "copy-by-trigger-drop-allowed")
	play(t, found(t, usersAndBans), `INSERT INTO users VALUES ('ann')
		BEGIN
		CREATE TABLE people (address TEXT PRIMARY KEY)
		CREATE TRIGGER fill AFTER INSERT ON banned BEGIN INSERT INTO people SELECT * FROM users; END
		INSERT INTO banned VALUES (1, 'bob')
		DROP TRIGGER fill
		DROP TABLE users => !seems to be a copy`)
}
