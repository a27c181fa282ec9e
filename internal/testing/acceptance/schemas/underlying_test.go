package schemas_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests are of views and triggers under which columns change: beneath a star, by position, or in a table that is made anew.

const usersAndBans = `CREATE TABLE users (email TEXT PRIMARY KEY); CREATE TABLE banned (id INT PRIMARY KEY, email TEXT)`

// The ban may be refused, but must not delete a user who is not banned.
func TestAnEditUnderAStarViewLetsNoNameFallToAnOuterQuery(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules uint32) {
		a, b := twoFounders(t, usersAndBans+`; CREATE VIEW base AS SELECT id, email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
		Play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
		Play(t, b, `DROP VIEW base
		CREATE VIEW base AS SELECT id, email AS address FROM banned`)
		a, _ = mergedUnder(t, rules, a, b)
		_, err := a.Exec(t.Context(), `INSERT INTO banned VALUES (1, 'bob')`)
		t.Log("the ban gives", err)
		Play(t, a, `SELECT email FROM users => [["ann"]]`)
	})
}

func TestANewTriggerOutlivesAHarmlessEditUnderAStarView(t *testing.T) {
	t.Parallel()
	const tables = twoColumns + `; CREATE VIEW base AS SELECT id, a FROM t; CREATE VIEW whole AS SELECT * FROM base`
	const trigger = `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT a FROM whole; END`
	for _, edit := range []string{
		"DROP VIEW base\nCREATE VIEW base AS SELECT b, a FROM t",
		"DROP VIEW whole\nDROP VIEW base\nCREATE VIEW whole AS SELECT a FROM t",
	} {
		inEitherOrder(t, tables, trigger, edit, `INSERT INTO t VALUES (1, 'aa', 'bb')
			ALTER TABLE log ADD later TEXT
			SELECT m FROM log => [["aa"]]`)
	}
}

func TestANewTriggerFailsIfItTakesReorderedColumnsByPosition(t *testing.T) {
	t.Parallel()
	const (
		tables = twoColumns + `; CREATE TABLE pairs (a TEXT, b TEXT); CREATE VIEW base AS SELECT a, b FROM t; CREATE VIEW whole AS SELECT * FROM base`
		edit   = "DROP VIEW base\nCREATE VIEW base AS SELECT b, a FROM t"
		insert = `INSERT INTO t VALUES (1, 'aa', 'bb')`
		fails  = insert + " => !could not be respelt\nALTER TABLE log ADD later TEXT\n" + insert + " => !could not be respelt"
		works  = insert + "\n" + `SELECT a, b FROM pairs => [["aa" "bb"]]`
	)
	for query, check := range map[string]string{
		`SELECT * FROM base`:  fails,
		`SELECT * FROM whole`: fails,
		`SELECT a, b FROM whole WHERE EXISTS (SELECT * FROM base)`: works,
	} {
		inEitherOrder(t, tables, `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO pairs `+query+`; END`, edit, check)
	}
}

// The ban may be refused, but must not delete a user who is not banned.
func TestATableUnderAStarViewLetsNoNameFallToAnOuterQuery(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules uint32) {
		a, b := twoFounders(t, usersAndBans+`; CREATE VIEW base AS SELECT id, email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
		Play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
		Play(t, b, `DROP VIEW base
		CREATE TABLE base (id INT PRIMARY KEY, address TEXT)
		INSERT INTO base VALUES (1, 'bob')`)
		a, _ = mergedUnder(t, rules, a, b)
		_, err := a.Exec(t.Context(), `INSERT INTO banned VALUES (1, 'bob')`)
		t.Log("the ban gives", err)
		Play(t, a, `SELECT email FROM users => [["ann"]]`)
	})
}

func TestANewTriggerFailsIfWhatLiesUnderAStarViewChangesHands(t *testing.T) {
	t.Parallel()
	const (
		view    = `CREATE VIEW base AS SELECT id, email FROM banned`
		falls   = `DELETE FROM users WHERE email IN (SELECT email FROM whole)`
		catches = `DELETE FROM users WHERE EXISTS (SELECT 1 FROM whole WHERE email = 'bob')`
		ban     = `INSERT INTO banned VALUES (1, 'bob') => !could not be respelt`
	)
	for name, c := range map[string]struct{ base, statement, change, afterwards string }{
		"a table":           {view, falls, "DROP VIEW base\nCREATE TABLE base (address)", ""},
		"a later table":     {view, falls, "DROP VIEW base", "CREATE TABLE base (address)\n"},
		"a full-text index": {view, falls, "DROP VIEW base\nCREATE VIRTUAL TABLE base USING fts5(id, content = 'banned')", ""},
		"a table anew":      {`CREATE TABLE base (id)`, catches, "DROP TABLE base\nCREATE TABLE base (email)", ""},
		"a view":            {`CREATE TABLE base (id)`, catches, "DROP TABLE base\nCREATE VIEW base AS SELECT 'bob' AS email", ""},
	} {
		t.Run(name, func(t *testing.T) {
			inEitherOrder(t, usersAndBans+";"+c.base+`; CREATE VIEW middle AS SELECT base.* FROM base; CREATE VIEW whole AS SELECT * FROM middle`,
				`CREATE TRIGGER ban AFTER INSERT ON banned BEGIN `+c.statement+`; END`, c.change,
				c.afterwards+ban+"\nCREATE TABLE other (n)\n"+ban)
		})
	}
}

func TestATriggerOutlivesChangesUnderAViewThatCannotMoveItsNames(t *testing.T) {
	t.Parallel()
	const (
		tables  = twoColumns + `; CREATE TABLE base (n); CREATE VIEW whole AS SELECT * FROM base; CREATE VIEW total AS SELECT count(*) * 2 AS k FROM base;`
		anew    = "DROP TABLE base\nCREATE TABLE base (n)"
		check   = "INSERT INTO t (id) VALUES (1)\nSELECT count(*) FROM log => [[1]]"
		onWhole = `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT max(n) || new.a FROM whole; END`
	)
	inEitherOrder(t, tables, `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT k FROM total; END`, anew, check)
	inEitherOrder(t, tables, `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) VALUES ('whole'); END`, anew, check)
	inEitherOrder(t, tables, onWhole, `ALTER TABLE base RENAME TO other`, check)

	// The founder who replaces the table knows of the trigger.
	inEitherOrder(t, tables+onWhole, `ALTER TABLE t RENAME a TO x`, anew, check)
	inEitherOrder(t, tables+onWhole, `ALTER TABLE base RENAME TO other`, anew, check)
	inEitherOrder(t, tables+onWhole, "ALTER TABLE base RENAME TO other\nALTER TABLE t RENAME a TO x", anew, check)
}

// The migration may be refused.
func TestOnlyWhatAStarStandsForLiesUnderIt(t *testing.T) {
	t.Parallel()
	const (
		other   = `CREATE TABLE u (uid INT PRIMARY KEY)`
		trigger = `CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT count(*) FROM v; END`
		works   = `INSERT INTO t VALUES (1, 'aa', 'bb')`
		fails   = works + " => !could not be respelt"
	)
	for view, check := range map[string]string{
		`SELECT t.* FROM t JOIN u ON u.uid = id`:                   works,
		`SELECT id FROM t WHERE EXISTS (SELECT * FROM u)`:          works,
		`SELECT * FROM t WHERE id IN (SELECT uid FROM u)`:          works,
		`SELECT * FROM (SELECT uid FROM u)`:                        works,
		`SELECT t.*, x.* FROM t JOIN main.u x ON uid = id`:         fails,
		`SELECT id, * FROM t LEFT JOIN (log, "U") ON 1`:            fails,
		`SELECT x.* FROM t, (log JOIN u) AS x`:                     fails,
		`SELECT x.* FROM (SELECT * FROM u) x`:                      fails,
		`WITH x AS (SELECT u.* FROM u) SELECT x.* FROM x`:          fails,
		`SELECT * FROM u WHERE uid NOT IN (SELECT uid + 1 FROM u)`: fails,
	} {
		t.Run(view, func(t *testing.T) {
			inEitherOrder(t, twoColumns+"; "+other+"; CREATE VIEW v AS "+view, trigger, "DROP TABLE u\n"+other, check)
		})
	}
}

// The new view may fail, but must not give one column's values under the other's name.
func TestANewViewDoesNotSwapTheColumnsOfAReorderedView(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules uint32) {
		a, b := twoFounders(t, twoColumns+`; CREATE VIEW base AS SELECT a, b FROM t`)
		Play(t, a, `INSERT INTO t VALUES (1, 'aa', 'bb')
		CREATE VIEW named (a, b) AS SELECT * FROM base`)
		Play(t, b, `DROP VIEW base
		CREATE VIEW base AS SELECT b, a FROM t`)
		a, _ = mergedUnder(t, rules, a, b)
		if _, err := a.Exec(t.Context(), `SELECT a, b FROM named`); err == nil {
			Play(t, a, `SELECT a, b FROM named => [["aa" "bb"]]`)
		}
	})
}

func TestANewViewFailsOnlyIfItTakesReorderedColumnsByPosition(t *testing.T) {
	t.Parallel()
	const (
		tables = twoColumns + `; CREATE VIEW base AS SELECT a, b FROM t; CREATE VIEW whole AS SELECT * FROM base; CREATE VIEW wide AS SELECT id FROM t`
		edit   = "DROP VIEW base\nCREATE VIEW base AS SELECT b, a FROM t\nDROP VIEW wide\nCREATE VIEW wide AS SELECT 1 AS more, id FROM t"
		fails  = `!could not be respelt`
		works  = `[["aa" "bb"]]`
	)
	views, checks := "INSERT INTO t VALUES (1, 'aa', 'bb')", "ALTER TABLE log ADD later TEXT"
	for i, c := range []struct{ text, answer string }{
		{`(a, b) AS SELECT * FROM whole`, fails},
		{`AS SELECT a, b FROM t UNION SELECT * FROM base`, fails},
		{`AS WITH named (a, b) AS (SELECT * FROM base) SELECT * FROM named`, fails},
		{`AS SELECT a, b FROM t WHERE (a, b) IN (SELECT * FROM base)`, fails},
		{`AS SELECT * FROM base ORDER BY 1 LIMIT 1`, fails},
		{`(a, b) AS SELECT a, b FROM whole`, works},
		{`AS SELECT * FROM whole`, works},
		{`AS SELECT * FROM base WHERE a > '' ORDER BY b LIMIT 1`, works},
		{`AS SELECT * FROM wide, base`, works},
		{`AS SELECT * FROM base, base AS twin`, works},
		{`AS SELECT base.* FROM t LEFT JOIN base USING (a)`, works},
		{`AS SELECT a, max(b) AS b FROM whole GROUP BY a`, works},
		{`AS SELECT a, max(b) OVER (ORDER BY a) AS b FROM whole`, works},
		{`AS SELECT DISTINCT a, b FROM base UNION SELECT a, b FROM whole`, works},
	} {
		views += fmt.Sprintf("\nCREATE VIEW v%d %s", i, c.text)
		checks += fmt.Sprintf("\nSELECT a, b FROM v%d => %s", i, c.answer)
	}
	inEitherOrder(t, tables, views, edit, checks)
}

// One of the two new things keeps the name, and the older texts go on using that name.
func TestAnOlderTextOutlivesWhatBothFoundersMakeAnew(t *testing.T) {
	t.Parallel()
	const (
		tables = twoColumns + `; CREATE VIEW base AS SELECT a FROM t; CREATE VIEW whole AS SELECT * FROM base;
			CREATE TRIGGER g AFTER INSERT ON t BEGIN INSERT INTO log (m) SELECT a || new.b FROM whole; END`
		check = `INSERT INTO t VALUES (1, 'aa', 'bb')
			ALTER TABLE t ADD later TEXT
			SELECT m, a FROM log, whole => [["aabb" "aa"]]`
	)
	for _, anew := range []string{"DROP TABLE log\nCREATE TABLE log (m TEXT)", "DROP VIEW base\nCREATE VIEW base AS SELECT id, a FROM t"} {
		inEitherOrder(t, tables, anew, anew, check)
		inEitherOrder(t, tables, anew, anew+"\nALTER TABLE t RENAME b TO y", check)
	}
}

// The second founder does not know of the trigger, so its view cannot vouch for it.
func TestANewTriggerFallsToNoViewThatAnotherFounderMadeAnew(t *testing.T) {
	a, b := twoFounders(t, usersAndBans+`; CREATE VIEW base AS SELECT email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
	Play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END
		DROP VIEW base
		CREATE VIEW base AS SELECT id, email FROM banned`)
	Play(t, b, "DROP VIEW base\nCREATE VIEW base AS SELECT id FROM banned")
	a, _ = mergedUnder(t, 1, a, b)
	Play(t, a, `INSERT INTO banned VALUES (1, 'bob') => !could not be respelt`)
}

func TestANewTextFailsIfItTakesAConcurrentlyDroppedColumnByPosition(t *testing.T) {
	t.Parallel()
	const (
		tables = twoColumns + `; CREATE TABLE pairs (a TEXT, b TEXT, ab TEXT AS (b || b)) STRICT; CREATE TABLE twins (a TEXT, b TEXT); CREATE TABLE spares (a TEXT, b TEXT);
			CREATE VIEW whole AS SELECT * FROM twins; CREATE VIEW named (x, y) AS SELECT * FROM twins`
		inPairs  = "ALTER TABLE pairs ADD c TEXT\nALTER TABLE pairs DROP a"
		inTwins  = "DROP VIEW named\nALTER TABLE twins ADD c TEXT\nALTER TABLE twins DROP a\nCREATE VIEW named (x, y) AS SELECT c, b FROM twins"
		inSpares = "ALTER TABLE spares ADD c TEXT\nALTER TABLE spares DROP a"
		works    = `INSERT INTO t VALUES (1, 'aa', 'bb')`
		fails    = works + " => !could not be respelt"
	)
	trigger := func(statement string) string {
		return `CREATE TRIGGER g AFTER INSERT ON t BEGIN ` + statement + `; END`
	}
	for _, c := range []struct{ text, change, check string }{
		{trigger(`INSERT INTO pairs VALUES (new.a, new.b)`), inPairs, fails + "\nDROP TRIGGER g\n" + trigger(`INSERT INTO pairs VALUES (new.b, new.a)`) + "\n" + works},
		{trigger(`INSERT INTO pairs VALUES (new.a, new.b)`), "ALTER TABLE pairs DROP a", "ALTER TABLE pairs ADD c TEXT\n" + fails},
		{trigger(`INSERT INTO spares (a, b) SELECT * FROM whole`), inTwins, fails},
		{`CREATE VIEW v (x, y) AS SELECT * FROM twins`, inTwins, `SELECT * FROM v => !could not be respelt`},
		{`CREATE VIEW v AS SELECT * FROM twins`, inTwins, `SELECT b, c FROM v => []`},
		{trigger(`INSERT INTO pairs (b) VALUES (new.b)`), inPairs, works},
		{trigger(`INSERT INTO pairs VALUES (new.a, new.b)`), "ALTER TABLE pairs DROP ab", works},
		{trigger(`INSERT INTO pairs VALUES (new.a, new.b)`), "ALTER TABLE pairs ADD c TEXT\nALTER TABLE pairs DROP c", works},
		{trigger(`INSERT INTO log (m) SELECT y FROM named`), inTwins, works},
		{trigger(`INSERT INTO spares SELECT * FROM twins`), inTwins + "\n" + inSpares, works},
	} {
		t.Run(c.text, func(t *testing.T) { inEitherOrder(t, tables, c.text, c.change, c.check) })
	}

	// The founder who drops the column knows of the trigger.
	inEitherOrder(t, tables+";"+trigger(`INSERT INTO pairs VALUES (new.a, new.b)`), `ALTER TABLE t RENAME a TO x`, inPairs, works)
}

// The new view may fail, but must not sort by another column.
func TestANewViewSortsByTheColumnThatItsAuthorNumbered(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules uint32) {
		a, b := twoFounders(t, twoColumns+`; CREATE VIEW base AS SELECT a, b FROM t`)
		Play(t, a, `INSERT INTO t VALUES (1, 'first', 'z'), (2, 'second', 'y')
		CREATE VIEW v AS SELECT * FROM base ORDER BY 1 LIMIT 1`)
		Play(t, b, "DROP VIEW base\nCREATE VIEW base AS SELECT b, a, id FROM t")
		a, _ = mergedUnder(t, rules, a, b)
		if _, err := a.Exec(t.Context(), `SELECT a FROM v`); err == nil {
			Play(t, a, `SELECT a FROM v => [["first"]]`)
		}
	})
}

func TestANewTextFailsIfAConcurrentChangePutsAnotherColumnInAPlaceThatItUses(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const (
		tables = twoColumns + `; CREATE TABLE twins (a TEXT, b TEXT); CREATE TABLE spares (a TEXT, b TEXT); CREATE TABLE dated (a TEXT, b TEXT, day TEXT);
			CREATE VIEW one AS SELECT a, b FROM t; CREATE VIEW two AS SELECT a, b FROM t; CREATE VIEW whole AS SELECT * FROM twins;
			CREATE VIRTUAL TABLE search USING fts5(a, b, content = 't', content_rowid = 'id')`
		works = "INSERT INTO t VALUES (1, 'aa', 'bb')\nSELECT count(*) >= 0 FROM v => [[1]]"
		fails = "SELECT * FROM v => !could not be respelt"
		stops = "INSERT INTO t VALUES (1, 'aa', 'bb') => !could not be respelt"
		view  = "CREATE VIEW v AS "
	)
	trigger := func(statement string) string {
		return view + "SELECT 1\nCREATE TRIGGER g AFTER INSERT ON t BEGIN " + statement + "; END"
	}
	edit := func(name, columns string) string {
		return fmt.Sprintf("DROP VIEW %s\nCREATE VIEW %[1]s AS SELECT %s FROM t\n", name, columns)
	}
	index := func(columns string) string {
		return "DROP TABLE search\nCREATE VIRTUAL TABLE search USING fts5(" + columns + ", content = 't', content_rowid = 'id')"
	}
	for _, c := range []struct{ text, change, check string }{
		{view + `SELECT * FROM one ORDER BY 2`, edit("one", "a, id, b"), fails},
		{view + `SELECT * FROM one ORDER BY a, (+0x2) DESC`, edit("one", "a, id, b"), fails},
		{view + `SELECT * FROM one, twins GROUP BY 3`, edit("one", "a, b, id"), fails},
		{view + `SELECT * FROM one UNION ALL SELECT * FROM two`, edit("one", "a, b, id") + edit("two", "id, a, b"), fails},
		{view + `SELECT * FROM one UNION ALL SELECT * FROM two`, edit("one", "a") + edit("two", "b"), fails},
		{view + `SELECT * FROM whole ORDER BY 1`, "ALTER TABLE twins DROP a", fails},
		{view + `SELECT * FROM twins, log ORDER BY 3`, "ALTER TABLE twins ADD c TEXT", fails},
		{view + `SELECT highlight(search, 0, '[', ']') FROM search('aa')`, index("b, a"), fails},
		{trigger(`INSERT INTO spares SELECT * FROM twins`), "ALTER TABLE twins DROP a\nALTER TABLE spares DROP b", stops},
		{trigger(`INSERT INTO dated SELECT *, 'today' FROM twins`), "ALTER TABLE twins ADD c TEXT\nALTER TABLE dated ADD c TEXT", stops},

		{view + `SELECT * FROM one ORDER BY 1 LIMIT 5, 9`, edit("one", "a, id, b"), works},
		{view + `SELECT DISTINCT * FROM one ORDER BY substr(b, 2)`, edit("one", "id, a, b"), works},
		{view + `SELECT a, b FROM one ORDER BY 2`, edit("one", "id, a, b"), works},
		{view + `SELECT * FROM one UNION ALL SELECT * FROM two`, edit("one", "id, a, b") + edit("two", "id, a, b"), works},
		{view + `SELECT * FROM whole ORDER BY 2`, "ALTER TABLE twins ADD c TEXT", works},
		{view + `SELECT * FROM whole ORDER BY 1`, "ALTER TABLE twins DROP b", works},
		{view + `SELECT a FROM search('aa') ORDER BY rank`, index("b, a"), works},
		{trigger(`INSERT INTO dated (a, b) SELECT a, b FROM whole`), "ALTER TABLE twins ADD c TEXT\nALTER TABLE dated ADD c TEXT", works},
		// Later changes do not alter the verdict, and so are not refused for its sake.
		{trigger(`INSERT INTO spares SELECT * FROM twins`), "ALTER TABLE twins ADD c TEXT\nALTER TABLE spares ADD c TEXT",
			"ALTER TABLE twins ADD d TEXT\nALTER TABLE spares ADD d TEXT\n" + works},
	} {
		t.Run(c.text, func(t *testing.T) { inEitherOrder(t, tables, c.text, strings.TrimSpace(c.change), c.check) })
	}
}

// Each founder leaves the trigger sound, but the merge can put the first's star over the second's view, which has no email.
func TestAnOlderTriggerLetsNoNameFallBetweenTwoFoundersEdits(t *testing.T) {
	t.Parallel()
	underBothRules(t, func(t *testing.T, rules uint32) {
		for padding := range 6 {
			for _, afterwards := range []string{"", "\nALTER TABLE sweeps ADD email TEXT"} {
				a, b := twoFounders(t, usersAndBans+`; CREATE TABLE sweeps (n INT);
				CREATE VIEW base AS SELECT email FROM banned; CREATE VIEW whole AS SELECT * FROM base;
				CREATE TRIGGER ban AFTER INSERT ON sweeps BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
				Play(t, a, "DROP VIEW whole\nCREATE VIEW whole AS SELECT * FROM base WHERE TRUE\nINSERT INTO users VALUES ('ann')\nINSERT INTO banned VALUES (1, 'bob')"+afterwards)
				for i := range padding {
					Play(t, b, fmt.Sprintf("INSERT INTO banned VALUES (%d, 'eve')", 2+i))
				}
				must(b.Do(t.Context(), tidewatch.Action{Schema: `DROP VIEW whole; DROP VIEW base;
				CREATE VIEW base AS SELECT email AS address FROM banned; CREATE VIEW whole AS SELECT address AS email FROM base`}))
				a, _ = mergedUnder(t, rules, a, b)
				if _, err := a.Exec(t.Context(), `INSERT INTO sweeps (n) VALUES (1)`); err == nil {
					Play(t, a, `SELECT email FROM users => [["ann"]]`)
				}
			}
		}
	})
}
