package schemas_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of the refusal to drop a table whose rows the same transaction has copied.

func TestATableThatHasBeenCopiedCannotBeDropped(t *testing.T) {
	const tasks = `CREATE TABLE tasks (id TEXT PRIMARY KEY, title TEXT); CREATE POLICY p ON tasks USING (TRUE)`
	for _, copying := range []string{
		"CREATE TABLE tasks_v2 (id TEXT PRIMARY KEY, title TEXT NOT NULL, a, b, c)\nCREATE POLICY p ON tasks_v2 USING (TRUE)",
		"CREATE TABLE ef_temp_tasks (id TEXT PRIMARY KEY, title TEXT NOT NULL)",
		"CREATE TABLE scratch (id TEXT PRIMARY KEY, title TEXT NOT NULL)\nINSERT INTO scratch SELECT * FROM tasks",
		"BEGIN\nCREATE TABLE other (a, b)\nWITH old AS (SELECT * FROM tasks) INSERT INTO other SELECT * FROM old",
		"CREATE VIEW v AS SELECT * FROM tasks\nCREATE VIEW w AS SELECT * FROM v\nBEGIN\nCREATE TABLE other (a, b)\nINSERT INTO other SELECT * FROM w",
	} {
		db := Found(t, tasks)
		Play(t, db, copying+"\nDROP TABLE tasks => !seems to be a copy")
		must(db.Do(t.Context(), tidewatch.Action{Schema: `DROP VIEW IF EXISTS w; DROP VIEW IF EXISTS v; DROP TABLE tasks`}))
	}
	Play(t, Found(t, tasks), `CREATE TABLE tasks_done (id TEXT PRIMARY KEY, at INT)
		CREATE TABLE books (id TEXT PRIMARY KEY, title TEXT)
		CREATE POLICY p ON books USING (TRUE)
		DROP TABLE tasks`)
}

func TestATableThatATriggerHasCopiedCannotBeDropped(t *testing.T) {
	Play(t, Found(t, usersAndBans), `INSERT INTO users VALUES ('ann')
		BEGIN
		CREATE TABLE people (address TEXT PRIMARY KEY)
		CREATE TRIGGER fill AFTER INSERT ON banned BEGIN INSERT INTO people SELECT * FROM users; END
		INSERT INTO banned VALUES (1, 'bob')
		DROP TRIGGER fill
		DROP TABLE users => !seems to be a copy`)
}

func TestATableThatATriggerHasCopiedRowByRowCannotBeDropped(t *testing.T) {
	Play(t, Found(t, usersAndBans), `INSERT INTO users VALUES ('ann')
		BEGIN
		CREATE TABLE people (address TEXT PRIMARY KEY)
		CREATE TRIGGER fill AFTER DELETE ON users BEGIN INSERT INTO people VALUES (old.email); END
		DELETE FROM users
		DROP TRIGGER fill
		DROP TABLE users => !seems to be a copy`)
}

func TestACopyIsFollowedThroughTheRowsOfTriggers(t *testing.T) {
	const (
		tables = usersAndBans + `; CREATE TABLE people (address TEXT); CREATE VIEW everyone AS SELECT * FROM users;
			CREATE VIEW inlet AS SELECT '' AS address;
			CREATE TRIGGER pass INSTEAD OF INSERT ON inlet BEGIN INSERT INTO people VALUES (new.address); END`
		refused = "\nDROP TABLE users => !seems to be a copy"
	)
	for _, script := range []string{
		`INSERT INTO inlet SELECT * FROM users` + refused,
		"CREATE TRIGGER fill AFTER UPDATE ON users BEGIN INSERT INTO inlet VALUES (NEW.email); END\nUPDATE users SET email = 'bob'" + refused,
		"CREATE TRIGGER fill INSTEAD OF DELETE ON everyone BEGIN INSERT INTO people VALUES (old.email); END\nDELETE FROM everyone" + refused,
		// These copy nothing of the table in the transaction that drops it.
		"INSERT INTO inlet VALUES ('bob')\nDROP TABLE users",
		"CREATE TRIGGER note AFTER DELETE ON users BEGIN INSERT INTO people VALUES ('gone'); END\nDELETE FROM users\nDROP TABLE users",
		"CREATE TRIGGER audit AFTER DELETE ON users BEGIN INSERT INTO people VALUES (old.email); END\nDELETE FROM users\nCOMMIT\nDROP TABLE users",
	} {
		Play(t, Found(t, tables), "INSERT INTO users VALUES ('ann')\nBEGIN\n"+script)
	}
}

func TestACopyIsFollowedThroughUpdatesAndOlderTables(t *testing.T) {
	const (
		tables = `CREATE TABLE staging (line TEXT); CREATE TABLE spare (line TEXT);` + usersAndBans + `; CREATE TABLE people (address TEXT)`
		stage  = "INSERT INTO staging SELECT email FROM users\n"
		drop   = "\nDROP TABLE users"
		fails  = drop + " => !seems to be a copy"
	)
	for _, script := range []string{
		`UPDATE people SET address = (SELECT email FROM users)` + fails,
		`UPDATE people SET address = email FROM users` + fails,
		`WITH found AS (SELECT email FROM users) UPDATE people SET (address) = (SELECT * FROM found)` + fails,
		"CREATE TRIGGER fill AFTER DELETE ON users BEGIN UPDATE people SET address = old.email; END\nDELETE FROM users" + fails,
		stage + `INSERT INTO people SELECT * FROM staging` + fails,
		stage + "INSERT INTO spare SELECT * FROM staging\nUPDATE people SET address = line FROM spare" + fails,
		"CREATE TRIGGER pass AFTER INSERT ON staging BEGIN INSERT INTO people SELECT * FROM staging; END\n" + stage + "DROP TRIGGER pass" + fails,
		// These bring no value of the table into a newer one.
		`UPDATE people SET address = NULL WHERE address IN (SELECT email FROM users)` + drop,
		"INSERT INTO people SELECT * FROM staging\n" + stage + "DELETE FROM staging" + drop,
		"CREATE TABLE aside (line TEXT)\nINSERT INTO aside SELECT email FROM users\nUPDATE users SET email = upper(line) FROM aside\nDROP TABLE aside",
	} {
		t.Run(script, func(t *testing.T) {
			Play(t, Found(t, tables), "INSERT INTO users VALUES ('ann')\nINSERT INTO people VALUES ('')\nBEGIN\n"+script)
		})
	}
}

func TestOnlyATableThatIsReadCountsAsCopied(t *testing.T) {
	const (
		tables = `CREATE TABLE tags (name TEXT PRIMARY KEY); CREATE TABLE posts (id INTEGER PRIMARY KEY, tags TEXT)`
		fails  = " => !seems to be a copy"
	)
	for write, outcome := range map[string]string{
		`UPDATE posts SET tags = lower(tags)`:                                              "",
		`UPDATE posts SET tags = 'tags' IS DISTINCT FROM tags`:                             "",
		`UPDATE posts SET tags = (SELECT value FROM json_each(tags))`:                      "",
		`INSERT INTO posts (tags) SELECT tags FROM posts ORDER BY id, tags`:                "",
		`UPDATE posts SET tags = (SELECT name FROM 'tags')`:                                fails,
		`UPDATE posts SET tags = name FROM tags`:                                           fails,
		`UPDATE posts SET tags = name FROM (SELECT 1 WHERE 1), tags`:                       fails,
		`UPDATE posts SET tags = tags IN tags`:                                             fails,
		`UPDATE posts SET (tags) = (SELECT name FROM tags)`:                                fails,
		`WITH c AS (SELECT name FROM tags) UPDATE posts SET tags = (SELECT * FROM c)`:      fails,
		`INSERT INTO posts (tags) SELECT name FROM main.'tags'`:                            fails,
		`INSERT INTO posts (tags) SELECT name FROM ((tags), posts)`:                        fails,
		`INSERT INTO posts (tags) SELECT name FROM posts p JOIN posts q ON 1 IN (1), tags`: fails,
	} {
		t.Run(write, func(t *testing.T) { Play(t, Found(t, tables), "BEGIN\n"+write+"\nDROP TABLE tags"+outcome) })
	}
}
