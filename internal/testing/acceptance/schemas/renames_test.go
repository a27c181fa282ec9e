package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// These tests are of what views and triggers mean after a rename or a drop of something that they name.

func TestARenameLeavesViewsAndTriggersWhatTheyAre(t *testing.T) {
	const derived = `SELECT name FROM sqlite_master WHERE type IN ('view', 'trigger') ORDER BY 1 => `
	const all = derived + `[["notes"] ["other"] ["total"]]`
	for second, transcript := range map[string]string{
		`ALTER TABLE sales RENAME memo TO details`: all + "\nUPDATE sales SET remark = 'r'\nUPDATE sales SET details = 'd'\n" +
			`SELECT * FROM totals, notes => [[1 205 "r" "d"]]`,
		`ALTER TABLE sales RENAME note TO remark`: all + "\n" + `SELECT * FROM totals, notes => [[1 5 "n" "m"]]`,
		`ALTER TABLE sales RENAME note TO text`:   all + "\n" + `SELECT * FROM totals, notes => [[1 5 "n" "m"]]`,
		`ALTER TABLE sales RENAME memo TO remark`: all + "\n" + `SELECT * FROM totals, notes => [[1 5 "n" "m"]]`,
		`ALTER TABLE sales RENAME TO deals; CREATE VIEW sales AS SELECT * FROM deals; ` +
			`CREATE TRIGGER pass INSTEAD OF INSERT ON sales BEGIN INSERT INTO deals VALUES (new.id, new.amount, 'n', 'm'); END`: `SELECT * FROM totals, notes => [[1 5 "n" "m"]]`,
		`DROP TRIGGER total`: derived + `[["notes"] ["other"]]` + "\nSELECT n FROM totals => [[0]]",
		`DROP TRIGGER other`: derived + `[["notes"] ["total"]]`,
		`DROP VIEW notes`:    derived + `[["other"] ["total"]]`,
		`CREATE TRIGGER clear INSTEAD OF DELETE ON notes BEGIN DELETE FROM sales; END`: "DELETE FROM notes\nSELECT count(*) FROM sales => [[0]]",
	} {
		t.Run(second, func(t *testing.T) {
			t.Parallel()
			a, b := twoFounders(t, `CREATE TABLE sales (id TEXT PRIMARY KEY, amount INT, note TEXT, memo TEXT);
				CREATE TABLE totals (id INT PRIMARY KEY, n COUNTER);
				CREATE VIEW notes AS SELECT note, memo FROM sales;
				CREATE TRIGGER total AFTER INSERT ON sales BEGIN UPDATE totals SET n = n + new.amount; END;
				CREATE TRIGGER other AFTER UPDATE OF note, memo ON sales BEGIN UPDATE totals SET n = n + 100; END`)
			Play(t, a, `ALTER TABLE sales RENAME note TO remark -- with a comment`)
			Play(t, b, strings.ReplaceAll(second, "; CREATE", "\nCREATE"))
			a, _ = mergedUnder(t, 1, a, b)
			Play(t, a, "INSERT INTO totals VALUES (1, 0)\nINSERT INTO sales VALUES ('s', 5, 'n', 'm')\n"+transcript)
		})
	}
}

const twoColumns = `CREATE TABLE t (id INTEGER PRIMARY KEY, a TEXT, b TEXT); CREATE TABLE log (id INTEGER PRIMARY KEY AUTOINCREMENT, m TEXT UNIQUE)`

func TestARespeltTriggerOutlivesTheRenameOfATable(t *testing.T) {
	t.Parallel()
	const clash = `ALTER TABLE t ADD line TEXT DEFAULT '@'
		CREATE TRIGGER on_@ AFTER INSERT ON t BEGIN DELETE FROM log WHERE m = 'old'; INSERT INTO log (m) VALUES (new.line); END`
	for rename, use := range map[string]string{
		`ALTER TABLE t RENAME TO u`:       "INSERT INTO u (id) VALUES (1)\nSELECT m FROM log",
		`ALTER TABLE log RENAME TO audit`: "INSERT INTO t (id) VALUES (1)\nSELECT m FROM audit",
	} {
		t.Run(rename, func(t *testing.T) {
			inEitherOrder(t, twoColumns, strings.ReplaceAll(clash, "@", "a"), strings.ReplaceAll(clash, "@", "b"), rename+"\n"+use+` ORDER BY m => [["a"] ["b"]]`)
		})
	}
}

func TestARespeltTriggerReadsAViewThatHasBeenReplaced(t *testing.T) {
	t.Parallel()
	const clash = `ALTER TABLE t ADD line TEXT DEFAULT '@'
		CREATE TRIGGER on_@ AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT new.line || k FROM n; END`
	for _, query := range []string{
		`SELECT count(y) k FROM t`,
		`SELECT count(line) k FROM t`,
		`SELECT * FROM (SELECT count(y) k FROM t)`,
	} {
		t.Run(query, func(t *testing.T) {
			inEitherOrder(t, twoColumns+"; CREATE VIEW n AS SELECT count(*) k FROM t", strings.ReplaceAll(clash, "@", "a"), strings.ReplaceAll(clash, "@", "b"),
				`ALTER TABLE t RENAME b TO y
				DROP VIEW n
				CREATE VIEW n AS `+query+`
				INSERT INTO t (id, y) VALUES (1, 'y')
				SELECT m FROM log ORDER BY m => [["a1"] ["b1"]]`)
		})
	}
}

func TestARespeltTriggerFollowsTheRenamesOfWhatHasReplacedItsTable(t *testing.T) {
	const clash = `ALTER TABLE t ADD line TEXT DEFAULT '@'
		CREATE TRIGGER on_@ AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.line); END`
	inEitherOrder(t, twoColumns, strings.ReplaceAll(clash, "@", "a"), strings.ReplaceAll(clash, "@", "b"), `DROP TABLE log
		CREATE TABLE log (m TEXT)
		ALTER TABLE log RENAME m TO message
		ALTER TABLE log RENAME TO audit
		INSERT INTO t (id) VALUES (1)
		SELECT message FROM audit ORDER BY 1 => [["a"] ["b"]]`)
}

func TestATriggerThatFeedsAFullTextIndexOutlivesConcurrentRenames(t *testing.T) {
	inEitherOrder(t, twoColumns+`; CREATE VIRTUAL TABLE f USING fts5(a, b, content = 't', content_rowid = 'id');
		CREATE TRIGGER feed AFTER INSERT ON t BEGIN INSERT INTO f (rowid, a, b) VALUES (new.id, new.a, new.b); END`,
		`ALTER TABLE t RENAME a TO x`, `ALTER TABLE t RENAME b TO y`,
		"INSERT INTO t VALUES (1, 'p', 'q')\nSELECT rowid FROM f('q') => [[1]]")
}

func TestAColumnThatATriggerTestsMayBeCalledBegin(t *testing.T) {
	db := Found(t, twoColumns+`; CREATE TRIGGER g BEFORE INSERT ON t WHEN new.a > new.b BEGIN SELECT RAISE(ABORT, 'backwards'); END`)
	Play(t, db, `ALTER TABLE t RENAME a TO begin
		INSERT INTO t VALUES (1, '1', '2')
		INSERT INTO t VALUES (2, '2', '1') => !backwards
		CREATE TRIGGER h BEFORE INSERT ON t WHEN new.begin = '' BEGIN SELECT RAISE(ABORT, 'empty'); END
		INSERT INTO t VALUES (3, '', '1') => !empty`)
}

func TestATriggerThatARenameHasMissedDoesNotFallSilent(t *testing.T) {
	const (
		guard  = `CREATE TRIGGER g BEFORE UPDATE OF a ON t BEGIN SELECT RAISE(ABORT, 'frozen ' || old.b); END`
		rename = `ALTER TABLE t RENAME a TO x`
		check  = `INSERT INTO t VALUES (1, 'aa', 'bb')
			UPDATE t SET x = 'changed' => !could not be respelt
			ALTER TABLE t RENAME b TO y
			UPDATE t SET x = 'changed' => !could not be respelt
			DROP TRIGGER g
			UPDATE t SET x = 'changed'`
	)
	inEitherOrder(t, twoColumns, guard, rename, check)

	db := Found(t, twoColumns+";"+guard)
	wantRefusedMigration(t, db, rename, "the trigger g would change its meaning") // A migration rewrites no text.
	Play(t, db, "INSERT INTO t VALUES (1, 'aa', 'bb')\nUPDATE t SET a = 'changed' => !frozen")
}

func TestAMigrationThatSwapsNamesChangesNoView(t *testing.T) {
	const (
		columns = `ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME b TO a; ALTER TABLE t RENAME x TO b;`
		tables  = `ALTER TABLE t RENAME TO x; ALTER TABLE u RENAME TO t; ALTER TABLE x RENAME TO u;`
	)
	db := Found(t, twoColumns+`; CREATE TABLE u (a TEXT); CREATE VIEW v AS SELECT a FROM t; CREATE VIEW seeming AS SELECT id, 'a' FROM t`)
	Play(t, db, `INSERT INTO t VALUES (1, 'aa', 'bb')`)
	for _, swap := range []string{columns, tables} {
		wantRefusedMigration(t, db, swap, "the view v would change its meaning")
	}
	must(db.Do(t.Context(), tidewatch.Action{Schema: columns + `DROP VIEW v; CREATE VIEW v AS SELECT b FROM t`}))
	Play(t, db, `SELECT * FROM v, seeming => [["aa" 1 "a"]]`)

	// A view follows its name to what the migration itself makes.
	must(db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t RENAME b TO old; ALTER TABLE t ADD b TEXT DEFAULT 'new'`}))
	Play(t, db, `SELECT * FROM v => [["new"]]`)
}

func TestAMigrationsRenameLetsNoNameFallToSomethingElse(t *testing.T) {
	const (
		tables = twoColumns + `; CREATE TABLE u (id INT PRIMARY KEY, a TEXT); CREATE VIEW base AS SELECT id, a FROM t;`
		rename = `ALTER TABLE t RENAME a TO x; DROP VIEW base; CREATE VIEW base AS SELECT id, x AS a FROM t;`
	)
	for text, more := range map[string]string{
		`TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM u WHERE a IN (SELECT a FROM t); END`: "",
		`VIEW v AS SELECT b AS a FROM t WHERE a = 'aa'`:                                     "",
		`VIEW v AS SELECT count(*) FROM t NATURAL JOIN u`:                                   "",
		`VIEW v AS SELECT a FROM t, log`:                                                    `ALTER TABLE log RENAME m TO a`,
		`VIEW v AS SELECT a FROM log, t`:                                                    `ALTER TABLE log ADD a TEXT`,
	} {
		wantRefusedMigration(t, Found(t, tables+"CREATE "+text), rename+more, "would change its meaning")
	}

	db := Found(t, tables+`CREATE VIEW top AS SELECT a FROM base; CREATE VIEW other AS SELECT u.a FROM u, t; CREATE VIEW broken AS SELECT a FROM t`)
	wantRefusedMigration(t, db, rename, "the view broken would stop working")
	must(db.Do(t.Context(), tidewatch.Action{Schema: rename + `DROP VIEW broken`}))
	Play(t, db, `INSERT INTO t (x) VALUES ('x')
		INSERT INTO u VALUES (1, 'u')
		SELECT * FROM top, other => [["x" "u"]]`)
}

func TestANewTextReadsAViewThatIsEditedConcurrently(t *testing.T) {
	t.Parallel()
	const (
		tables = twoColumns + `; CREATE VIEW base AS SELECT id, a FROM t; CREATE VIRTUAL TABLE s USING fts5(a, content = 't', content_rowid = 'id')`
		texts  = `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT a || new.b FROM base; END
			CREATE VIEW whole AS SELECT * FROM base
			CREATE VIEW nested AS SELECT id FROM t WHERE a IN (SELECT a FROM base)
			CREATE VIEW outside AS SELECT (SELECT b FROM base) FROM t
			CREATE VIEW search AS SELECT a FROM s WHERE s MATCH 'aa'`
	)
	inEitherOrder(t, tables, texts, `DROP VIEW base
		CREATE VIEW base AS SELECT b, upper(a) AS a, id FROM t
		DROP TABLE s
		CREATE VIRTUAL TABLE s USING fts5(a, b, content = 't', content_rowid = 'id')`,
		`INSERT INTO t VALUES (1, 'aa', 'bb')
		SELECT m FROM log => [["AAbb"]]
		SELECT * FROM whole, search => [["bb" "AA" 1 "aa"]]
		SELECT * FROM outside => !could not be respelt
		ALTER TABLE log ADD later TEXT
		DELETE FROM t
		INSERT INTO t VALUES (2, 'c', 'd')`)

	// A name must not fall to the outer query.
	inEitherOrder(t, tables, texts, `DROP VIEW base
		CREATE VIEW base AS SELECT id FROM t
		DROP TABLE s
		CREATE VIRTUAL TABLE s USING fts5(b, content = 't', content_rowid = 'id')`,
		`SELECT * FROM nested => !could not be respelt
		SELECT * FROM search => !could not be respelt
		SELECT * FROM whole, outside => []`)
}

func TestAnOlderTriggerFollowsATableThatIsMadeAnewDuringARename(t *testing.T) {
	t.Parallel()
	const tables = twoColumns + `; CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.a); END`
	const drop, create, check = "DROP TABLE log\n", "CREATE TABLE log (m TEXT)\n", "INSERT INTO t (a) VALUES ('a')\nSELECT m FROM log => [[\"a\"]]"
	for _, rename := range []string{`ALTER TABLE log RENAME TO audit`, `ALTER TABLE log RENAME m TO x`, "ALTER TABLE log RENAME TO x\nALTER TABLE x RENAME TO y"} {
		inEitherOrder(t, tables, rename, drop+create, check)
		inEitherOrder(t, tables, rename, drop, create+check)
	}
}

func TestAViewFailsIfWhatItNamesIsDroppedConcurrently(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ query, change string }{
		{`SELECT a FROM t`, "ALTER TABLE t DROP COLUMN a\nALTER TABLE t ADD a TEXT DEFAULT 'new'"},
		{`SELECT a FROM t`, "ALTER TABLE t DROP COLUMN a\nALTER TABLE t RENAME b TO a"},
		{`SELECT m FROM log`, "DROP TABLE log\nCREATE TABLE log (m TEXT)"},
		{`SELECT (SELECT a FROM t) FROM (SELECT 1 a)`, "ALTER TABLE t DROP COLUMN a"},
		{`SELECT id FROM t NATURAL JOIN (SELECT 1 a)`, "ALTER TABLE t DROP COLUMN a"},
	} {
		t.Run(c.query, func(t *testing.T) {
			inEitherOrder(t, twoColumns, `CREATE VIEW v AS `+c.query, c.change,
				"INSERT INTO t (id) VALUES (1)\nSELECT * FROM v => !could not be respelt\nCREATE TABLE other (n)\nSELECT * FROM v => !could not be respelt")
		})
	}
}

func TestAConcurrentDropSparesTextsThatDoNotDependOnIt(t *testing.T) {
	t.Parallel()
	inEitherOrder(t, twoColumns, `CREATE VIEW v AS SELECT b AS a, 'log' FROM (SELECT * FROM t)
		CREATE TRIGGER g AFTER INSERT ON t BEGIN UPDATE t SET b = 'a'; END`, "ALTER TABLE t DROP COLUMN a\nDROP TABLE log",
		"INSERT INTO t (id) VALUES (1)\nSELECT * FROM v => [[\"a\" \"log\"]]")

	// The founder who replaces the table knows of the trigger.
	inEitherOrder(t, twoColumns+`; CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.a); END`,
		`ALTER TABLE t RENAME a TO x`, "DROP TABLE log\nCREATE TABLE log (m TEXT)",
		"INSERT INTO t (x) VALUES ('x')\nSELECT m FROM log => [[\"x\"]]")
}

func TestAConcurrentChangeCapturesNoNameInASubquery(t *testing.T) {
	t.Parallel()
	for _, change := range []string{`ALTER TABLE log RENAME m TO a`, `ALTER TABLE log ADD a TEXT`} {
		inEitherOrder(t, twoColumns, "CREATE VIEW v AS SELECT (SELECT a FROM log) FROM t\nCREATE VIEW sound AS SELECT t.a FROM t, log", change,
			"SELECT * FROM v => !could not be respelt\nSELECT * FROM sound => []")
	}
}

func TestAJoinByNameFollowsLaterChangesToItsTable(t *testing.T) {
	const join = "ALTER TABLE t ADD m TEXT\nCREATE VIEW v AS SELECT * FROM t JOIN log USING (m)"
	inEitherOrder(t, twoColumns, `ALTER TABLE t ADD m TEXT`, join+"\nALTER TABLE t ADD y TEXT", `ALTER TABLE t ADD z TEXT
		SELECT y, z FROM v => []
		ALTER TABLE t DROP COLUMN b
		SELECT b FROM v => !no such column
		SELECT a, z FROM v => []`)
}

// Both renames follow the merge, and the view does not name the column.
func TestRenamingAColumnKeepsEarlierRenamesInAJoinByName(t *testing.T) {
	inEitherOrder(t, twoColumns, `ALTER TABLE t ADD m TEXT`,
		"ALTER TABLE t ADD m TEXT\nCREATE VIEW v AS SELECT t.id FROM t JOIN log USING (m)",
		`ALTER TABLE log RENAME TO audit
		SELECT * FROM v => []
		ALTER TABLE t RENAME a TO x
		SELECT * FROM v => []`)
}

func TestATriggerOutlivesATableThatIsRenamedAndThenMadeAnew(t *testing.T) {
	inEitherOrder(t, twoColumns, `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.b); END`,
		`ALTER TABLE t RENAME TO u`,
		`ALTER TABLE log RENAME TO audit
		DROP TABLE audit
		CREATE TABLE audit (m TEXT)
		INSERT INTO u (id, b) VALUES (1, 'b')
		SELECT m FROM audit => [["b"]]`)
}

func TestARespeltTriggerReadsALaterViewThatSelectsAll(t *testing.T) {
	const clash = `ALTER TABLE t ADD line TEXT DEFAULT '@'
		CREATE TRIGGER on_@ AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT new.line || k FROM n; END`
	inEitherOrder(t, twoColumns+"; CREATE VIEW n AS SELECT count(*) k FROM t", strings.ReplaceAll(clash, "@", "a"), strings.ReplaceAll(clash, "@", "b"),
		`DROP VIEW n
		CREATE VIEW n AS SELECT * FROM (SELECT count(line) k FROM t)
		INSERT INTO t (id) VALUES (1)
		SELECT m FROM log ORDER BY m => [["a1"] ["b1"]]`)
}

func TestAViewThatARenameHasMissedReadsNoOtherColumn(t *testing.T) {
	a, b := twoFounders(t, twoColumns)
	Play(t, a, `CREATE VIEW v AS SELECT a FROM t`)
	Play(t, b, `INSERT INTO t VALUES (1, 'aa', 'bb')
		ALTER TABLE t RENAME a TO x
		ALTER TABLE t RENAME b TO a`) // The insert makes these sort later.
	a, _ = mergedUnder(t, 1, a, b)
	playEverywhere(t, a, `SELECT * FROM v => !could not be respelt`)
}

func TestAConcurrentRenameSparesTextsThatOnlySeemToNameTheColumn(t *testing.T) {
	inEitherOrder(t, twoColumns, `CREATE VIEW v AS SELECT b AS a FROM t
		CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES ('a'); END`, `ALTER TABLE t RENAME a TO x`,
		"INSERT INTO t VALUES (1, 'aa', 'bb')\nSELECT a, m FROM v, log => [[\"bb\" \"a\"]]")
}

func TestAJoinByNameOutlivesChangesToOtherColumns(t *testing.T) {
	t.Parallel()
	for _, change := range []string{`ALTER TABLE t RENAME b TO y`, `ALTER TABLE t DROP COLUMN b`} {
		t.Run(change, func(t *testing.T) {
			inEitherOrder(t, twoColumns, `ALTER TABLE t ADD m TEXT DEFAULT 'other'`,
				"ALTER TABLE t ADD m TEXT DEFAULT 'own'\nCREATE VIEW v AS SELECT t.id FROM t JOIN log USING (m)\n"+change,
				"INSERT INTO t (id) VALUES (1)\nINSERT INTO log (m) VALUES ('own')\nSELECT * FROM v => [[1]]")
		})
	}
}

// The trigger reads the table a thousand times over, and is compiled once for each of 200 columns.
func TestTheCheckOfARespellingGivesUpOnATextThatIsSlowToCompile(t *testing.T) {
	t.Parallel()
	schema := `CREATE TABLE log (n); CREATE VIEW v0 AS SELECT n FROM log WHERE n + n + n + n + n + n + n + n; CREATE TABLE t (id INTEGER PRIMARY KEY`
	for i := range 200 {
		schema += fmt.Sprintf(", c%d INTEGER", i)
	}
	schema += ")"
	for i := range 10 {
		schema += fmt.Sprintf("; CREATE VIEW v%d AS SELECT (SELECT n FROM v%d) + (SELECT n FROM v%[2]d) AS n", i+1, i)
	}
	a, b := twoFounders(t, schema)
	for _, db := range []*tidewatch.DB{a, b} {
		Play(t, db, "ALTER TABLE t ADD line TEXT\nCREATE TRIGGER g AFTER UPDATE ON t BEGIN SELECT new.line FROM v10; END")
	}
	a, _ = mergedUnder(t, 1, a, b)
	Play(t, a, "INSERT INTO t (id) VALUES (1)\nUPDATE t SET c0 = 1 => !could not be respelt")
}

// The migration may be refused.
func TestAMigrationsRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery(t *testing.T) {
	db := Found(t, usersAndBans)
	_, err := db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE banned ADD reason TEXT;
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM banned); END;
		ALTER TABLE banned RENAME email TO address`})
	t.Log("the migration gives", err)
	Play(t, db, `INSERT INTO users VALUES ('ann')
		INSERT INTO banned (id) VALUES (1)
		SELECT email FROM users => [["ann"]]`)
}

func TestAnOlderTriggerFollowsATableThatIsMadeAnewDuringTwoRenames(t *testing.T) {
	inEitherOrder(t, twoColumns+`; CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES (new.a); END`,
		"ALTER TABLE log RENAME TO audit\nALTER TABLE t RENAME a TO x",
		"DROP TABLE log\nCREATE TABLE log (m TEXT)",
		`INSERT INTO t (x) VALUES ('x')
		SELECT m FROM log => [["x"]]`)
}

func TestAMigrationMayCreateTextsAroundARenameThatSparesThem(t *testing.T) {
	db := Found(t, twoColumns)
	must(db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t ADD c TEXT DEFAULT 'c';
		CREATE TABLE u (a TEXT);
		CREATE VIEW early AS SELECT u.a, c FROM u, t;
		CREATE VIEW ahead AS SELECT x FROM t;
		ALTER TABLE t RENAME a TO x;
		CREATE VIEW late AS SELECT x FROM t;
		ALTER TABLE t RENAME b TO y`}))
	Play(t, db, `INSERT INTO t (x) VALUES ('x')
		INSERT INTO u VALUES ('u')
		SELECT * FROM early, ahead, late => [["u" "c" "x" "x"]]`)
}

func TestAMigrationsSecondRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery(t *testing.T) {
	db := Found(t, `CREATE TABLE users (email TEXT PRIMARY KEY); CREATE TABLE banned (id INT PRIMARY KEY, email TEXT, note TEXT); CREATE TABLE sweeps (n INT)`)
	_, err := db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE banned ADD reason TEXT;
		CREATE TRIGGER ban AFTER INSERT ON sweeps BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END;
		ALTER TABLE banned RENAME note TO remark;
		CREATE VIEW whole AS SELECT * FROM banned;
		ALTER TABLE banned RENAME email TO address`})
	if err != nil {
		t.Log("the migration gives", err)
		return
	}
	Play(t, db, `INSERT INTO users VALUES ('ann')
		INSERT INTO banned (id) VALUES (1)
		INSERT INTO sweeps VALUES (1)
		SELECT email FROM users => [["ann"]]`)
}

func TestARenameIsCheckedWhicheverStatementGaveTheNameItsMeaning(t *testing.T) {
	const (
		tables  = usersAndBans + `; CREATE TABLE sweeps (n INT);`
		trigger = `CREATE TRIGGER ban AFTER INSERT ON sweeps BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END;`
		other   = `ALTER TABLE sweeps RENAME n TO m;`
		rename  = `ALTER TABLE whole RENAME email TO address`
	)
	for name, c := range map[string]struct{ older, migration string }{
		"a rename":         {"", trigger + `ALTER TABLE banned RENAME TO whole;` + rename},
		"a new table":      {"", trigger + other + `CREATE TABLE whole (email);` + rename},
		"a new column":     {`CREATE TABLE whole (id)`, trigger + other + `ALTER TABLE whole ADD email;` + rename},
		"an older trigger": {`CREATE TABLE whole (email);` + trigger, `DROP TABLE whole; CREATE TABLE whole (email);` + rename},
	} {
		t.Run(name, func(t *testing.T) {
			wantRefusedMigration(t, Found(t, tables+c.older), `ALTER TABLE banned ADD reason TEXT;`+c.migration, "the trigger ban would change its meaning")
		})
	}
}

func TestTheCheckOfEachRenameSparesSoundMigrations(t *testing.T) {
	db := Found(t, twoColumns+`; CREATE VIEW v AS SELECT a FROM t;
		CREATE TABLE u (id INT PRIMARY KEY, p TEXT, q TEXT); CREATE POLICY edit ON u FOR UPDATE OF p USING (TRUE)`)
	Play(t, db, `INSERT INTO t VALUES (1, 'aa', 'bb')`)
	for _, migration := range []string{
		// A new column takes the place of an old one.
		`ALTER TABLE t ADD fresh TEXT DEFAULT 'new'; ALTER TABLE t RENAME a TO stale; ALTER TABLE t RENAME fresh TO a`,
		// A name comes back to its column.
		`ALTER TABLE t RENAME a TO x; ALTER TABLE t RENAME x TO a`,
		// The statements before the RENAME would not be valid by themselves.
		`ALTER TABLE t ADD c TEXT; CREATE UNIQUE INDEX pair ON u (p, q); ALTER TABLE t RENAME b TO y; CREATE OR REPLACE POLICY edit ON u FOR UPDATE OF p, q USING (TRUE)`,
	} {
		must(db.Do(t.Context(), tidewatch.Action{Schema: migration}))
		Play(t, db, `SELECT * FROM v => [["new"]]`)
	}
}
