package schemas_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/long"
)

// These tests are of views and triggers that a merge respells, because two things have one name.

func TestViewsAndTriggersKeepTheirOwnWhenTwoThingsHaveOneName(t *testing.T) {
	a, b := twoFounders(t, `CREATE TABLE one (id INTEGER PRIMARY KEY)`)
	Play(t, a, `INSERT INTO one VALUES (1)`)
	exchange(t, a, b)
	queries := []string{
		`SELECT due FROM due`,
		`SELECT "due".due FROM one, main.due WHERE due.due IN due`,
		`SELECT d.due FROM (one JOIN due d ON 1) ORDER BY id, due`,
		`SELECT * FROM twin`,
		`SELECT tag FROM one`,
		`WITH due AS (SELECT tag FROM one) SELECT * FROM due`,
	}
	for name, db := range map[string]*tidewatch.DB{"a": a, "b": b} {
		Play(t, db, strings.ReplaceAll(`CREATE TABLE due (due TEXT)
			CREATE VIEW twin AS SELECT '@'
			ALTER TABLE one ADD tag TEXT DEFAULT '@'
			CREATE TABLE inbox_@ (line TEXT)
			CREATE TRIGGER on_@ AFTER INSERT ON inbox_@ BEGIN INSERT INTO due (due) VALUES ('?'); UPDATE OR IGNORE due SET due = new.line; END`, "@", name))
		for i, query := range queries {
			Play(t, db, fmt.Sprintf("CREATE VIEW %s%d AS %s", name, i, query))
		}
	}
	a, _ = mergedUnder(t, 1, a, b)
	Play(t, a, "INSERT INTO inbox_a VALUES ('a')\nINSERT INTO inbox_b VALUES ('b')")
	var transcript string
	for i := range queries {
		transcript += fmt.Sprintf(`SELECT * FROM a%d, b%[1]d => [["a" "b"]]`+"\n", i)
	}
	playEverywhere(t, a, transcript)
}

func TestAViewKeepsItsOwnHoweverItNamesIt(t *testing.T) {
	a, b := twoFounders(t, `CREATE TABLE one (id INTEGER PRIMARY KEY)`)
	queries := []string{
		`SELECT body FROM search('word')`,
		`SELECT highlight(search, 0, '', '') FROM search WHERE search MATCH 'word'`,
		`SELECT body FROM 'notes' WHERE 'notes' = 'not' || 'es'`,
		`SELECT * FROM further_down`,
	}
	for name, db := range map[string]*tidewatch.DB{"a": a, "b": b} {
		text := `ALTER TABLE one ADD ` + name + `;
			CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
			CREATE VIRTUAL TABLE search USING fts5(body, content = notes, content_rowid = id);`
		for i, query := range queries {
			text += fmt.Sprintf("CREATE VIEW %s%d AS %s;", name, i, query)
		}
		must(db.Do(t.Context(), tidewatch.Action{Schema: text + `CREATE VIEW further_down AS SELECT 'word ` + name + `'`}))
		Play(t, db, `INSERT INTO notes VALUES (1, 'word `+name+`')`)
	}
	a, _ = mergedUnder(t, 1, a, b)
	for i, query := range queries {
		t.Run(query, func(t *testing.T) {
			Play(t, a, fmt.Sprintf(`SELECT * FROM a%d, b%[1]d => [["word a" "word b"]]`, i))
		})
	}
}

// mergedTwins has two founders play one transcript apart, each with its own letter for "@", and gives a replica that has both.
func mergedTwins(t *testing.T, transcript string) *tidewatch.DB {
	t.Helper()
	a, b := twoFounders(t, `CREATE TABLE one (id INTEGER PRIMARY KEY); CREATE TABLE log (line TEXT)`)
	Play(t, a, strings.ReplaceAll(transcript, "@", "a"))
	Play(t, b, strings.ReplaceAll(transcript, "@", "b"))
	a, _ = mergedUnder(t, 1, a, b)
	return a
}

// Each column is named for a word that the trigger also uses in another sense.
func TestARespeltTriggerKeepsItsKeywords(t *testing.T) {
	for column, statement := range map[string]string{
		"end":       `INSERT INTO log VALUES (CASE WHEN 1 THEN new."end" END)`,
		"End":       `INSERT INTO log SELECT CASE WHEN end > '' THEN end END FROM one`,
		"desc":      `INSERT INTO log SELECT desc FROM one ORDER BY desc DESC`,
		"like":      `INSERT INTO log SELECT like FROM one WHERE like LIKE like AND NOT like NOT LIKE '_'`,
		"replace":   `INSERT OR REPLACE INTO log SELECT replace(replace, 'x', 'y') FROM one`,
		"order":     `INSERT INTO log SELECT "order" FROM one ORDER BY 1`,
		"null":      `INSERT INTO log SELECT coalesce(NULL, "null") FROM one WHERE typeof(NULL) = 'null'`,
		"offset":    `INSERT INTO log SELECT offset FROM one LIMIT 1 OFFSET 0`,
		"ignore":    `INSERT OR IGNORE INTO log SELECT iif(ignore = '', RAISE(IGNORE), ignore) FROM one`,
		"rows":      `INSERT INTO log SELECT max(rows) OVER (ROWS UNBOUNDED PRECEDING) FROM one`,
		"partition": `INSERT INTO log SELECT max(partition) OVER (PARTITION BY partition) FROM one`,
		"row":       `INSERT INTO log SELECT max(row) OVER (ORDER BY row ROWS CURRENT ROW) FROM one`,
		"nocase":    `INSERT INTO log SELECT nocase COLLATE NOCASE FROM one`,
		"date":      `INSERT INTO log SELECT coalesce(date(date), date) FROM one`,
	} {
		t.Run(column, func(t *testing.T) {
			t.Parallel()
			db := mergedTwins(t, `ALTER TABLE one ADD "`+column+`" TEXT DEFAULT '@'
				CREATE TRIGGER on_@ AFTER INSERT ON one FOR EACH ROW BEGIN `+statement+`; END`)
			Play(t, db, `INSERT INTO one (id) VALUES (1)
				SELECT line FROM log ORDER BY line => [["a"] ["b"]]`)
		})
	}
}

// Both founders add one.line, and the table log has a column with that name too. Each view
// must give what it gave on its author's device.
func TestRespellingFollowsTheScopeOfEachName(t *testing.T) {
	for _, view := range []string{
		`AS SELECT line || (SELECT line FROM log) FROM one`,
		`AS SELECT one.line || log.line FROM one, log`,
		`AS SELECT x.line || one.line FROM main.one x JOIN log AS one ON 1`,
		`AS SELECT line || (SELECT line FROM (SELECT line FROM log)) FROM one`,
		`AS SELECT line || (SELECT line FROM (SELECT '!' line)) FROM one`,
		`AS SELECT x.line || y.line FROM (SELECT o.* FROM one o) x, (SELECT * FROM log) y`,
		`AS SELECT (SELECT one.line || line FROM log) FROM one`,
		`AS SELECT line || '!' FROM all_@`,
		`AS SELECT line || (SELECT line FROM logged_@) FROM some_@`,
		`AS WITH x AS (SELECT line FROM one), y (line) AS (SELECT line FROM log) SELECT x.line || y.line FROM x, y`,
		`(line) AS SELECT line || '!' FROM one WHERE line NOT IN (SELECT line FROM log)`,
		`AS SELECT line FROM (SELECT iif(n = 2, line || '!', 'z') AS line FROM one, (SELECT 1 n UNION SELECT 2) ORDER BY line LIMIT 1)`,
	} {
		t.Run(view, func(t *testing.T) {
			t.Parallel()
			db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
				CREATE VIEW all_@ AS SELECT * FROM one
				CREATE VIEW some_@ AS SELECT line FROM one
				CREATE VIEW logged_@ AS SELECT line FROM log
				CREATE VIEW of_@ `+view)
			Play(t, db, `INSERT INTO one (id) VALUES (1)
				INSERT INTO log VALUES ('!')
				SELECT * FROM of_a UNION ALL SELECT * FROM of_b => [["a!"] ["b!"]]`)
		})
	}
	for _, body := range []string{
		`INSERT INTO log (line) VALUES (new.line)`,
		`INSERT INTO log (line) SELECT line FROM one`,
		`INSERT INTO log VALUES (''); UPDATE log SET line = one.line FROM one WHERE log.line = ''`,
		`INSERT INTO log VALUES (new.line), (''); DELETE FROM log WHERE line = ''`,
		`INSERT INTO one (id, line) SELECT 1, line FROM one WHERE 1 ON CONFLICT DO UPDATE SET line = excluded.line; INSERT INTO log SELECT line FROM one`,
	} {
		t.Run(body, func(t *testing.T) {
			t.Parallel()
			db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
				CREATE TRIGGER on_@ AFTER INSERT ON one WHEN new.line = '@' BEGIN `+body+`; END`)
			Play(t, db, `INSERT INTO one (id) VALUES (1)
				SELECT line FROM log ORDER BY line => [["a"] ["b"]]`)
		})
	}
}

// Both founders add one.line, and each joins its own to log.line.
func TestAJoinByNameKeepsItsColumnInAMerge(t *testing.T) {
	for _, query := range []string{
		`SELECT log.line FROM one NATURAL JOIN log`,
		`SELECT log.line FROM one JOIN log USING (line)`,
		`SELECT line FROM log JOIN main.one USING (line) WHERE one.line = line AND one.id = 1`,
		`SELECT line FROM log FULL JOIN one AS x USING (line) WHERE x.id = 1`,
		`SELECT line FROM (SELECT * FROM one NATURAL JOIN log)`,
		`SELECT log.line FROM (SELECT * FROM one) NATURAL JOIN log`,
		`SELECT line FROM (SELECT line FROM one) x JOIN log USING (line)`,
		`SELECT log.line FROM all_@ JOIN log USING (line)`,
		`WITH x AS (SELECT * FROM one) SELECT x.line FROM x NATURAL JOIN log`,
		`SELECT line FROM one x NATURAL JOIN one y`,
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
				CREATE VIEW all_@ AS SELECT * FROM one
				CREATE VIEW of_@ AS `+query)
			Play(t, db, `INSERT INTO one (id) VALUES (1)
				INSERT INTO log VALUES ('a'), ('b')
				SELECT * FROM of_a UNION ALL SELECT * FROM of_b => [["a"] ["b"]]`)
		})
	}
	t.Run("the text does not name the column", func(t *testing.T) {
		db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
			CREATE VIEW of_@ AS SELECT count(*) FROM one NATURAL JOIN log`)
		Play(t, db, `INSERT INTO one (id) VALUES (1)
			INSERT INTO log VALUES ('a'), ('b'), ('b')
			SELECT * FROM of_a UNION ALL SELECT * FROM of_b => [[1] [2]]`)
	})
}

func TestAViewKeepsWhatALaterChangeGivesItsNames(t *testing.T) {
	for name, transcript := range map[string]string{
		"a table": `CREATE VIEW of_@ AS SELECT line FROM due
			CREATE TABLE due (line TEXT)
			INSERT INTO due VALUES ('@')`,
		"a view": `CREATE VIEW of_@ AS SELECT line FROM due
			CREATE VIEW due AS SELECT '@' AS line`,
		"a column": `CREATE VIEW of_@ AS SELECT DISTINCT tag FROM one
			ALTER TABLE one ADD tag TEXT DEFAULT '@'
			INSERT INTO one (id) VALUES (NULL)`,
		"a trigger's table": `CREATE TABLE inbox_@ (line TEXT)
			CREATE TRIGGER on_@ AFTER INSERT ON inbox_@ BEGIN INSERT INTO due VALUES (new.line); END
			CREATE TABLE due (line TEXT)
			CREATE VIEW of_@ AS SELECT line FROM due`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := mergedTwins(t, transcript)
			if strings.Contains(transcript, "inbox") {
				Play(t, db, "INSERT INTO inbox_a VALUES ('a')\nINSERT INTO inbox_b VALUES ('b')")
			}
			playEverywhere(t, db, `SELECT * FROM of_a, of_b => [["a" "b"]]`)
		})
	}
}

func TestRespellingMayMakeAViewLongerThanASchemaChange(t *testing.T) {
	long.Test(t)
	t.Parallel()
	db := mergedTwins(t, `ALTER TABLE one ADD n TEXT DEFAULT '@'
		CREATE VIEW of_@ AS SELECT n FROM one WHERE n IN (n`+strings.Repeat(",n", 25_000)+`)`)
	Play(t, db, `ALTER TABLE one ADD other TEXT`)
}

func TestARenameReachesAViewThatAMergeHasRespelt(t *testing.T) {
	for _, rename := range []string{`RENAME line TO line_@`, `RENAME line TO text`, `RENAME id TO number`} {
		db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
			CREATE VIEW of_@ AS SELECT line FROM one WHERE id = 1
			ALTER TABLE one `+rename)
		Play(t, db, `INSERT INTO one (rowid) VALUES (1)
			SELECT * FROM of_a, of_b => [["a" "b"]]`)
	}
}

// twinLines has two founders each add one.line while apart, and make a view of a query. In it, "@" is the founder's letter.
// It gives a replica that has both, and what each view gave on its author's device.
func twinLines(t *testing.T, query string) (merged *tidewatch.DB, before map[string]string) {
	t.Helper()
	a, b := twoFounders(t, `CREATE TABLE one (id INTEGER PRIMARY KEY); CREATE TABLE log (n INTEGER PRIMARY KEY, line TEXT); CREATE TABLE plain (word TEXT)`)
	Play(t, a, "INSERT INTO one VALUES (1), (2)\nINSERT INTO log VALUES (7, 'a1'), (8, 'b1'), (9, 'b2')\nINSERT INTO plain VALUES ('a15')")
	exchange(t, a, b)
	before = map[string]string{}
	for letter, db := range map[string]*tidewatch.DB{"a": a, "b": b} {
		Play(t, db, strings.ReplaceAll("ALTER TABLE one ADD line TEXT\nUPDATE one SET line = '@' || id\nCREATE VIEW of_@ AS "+query, "@", letter))
		before["of_"+letter] = fmt.Sprint(must(db.Query(t.Context(), "SELECT * FROM of_"+letter)).Rows)
	}
	a, _ = mergedUnder(t, 1, a, b)
	return a, before
}

func TestARespeltViewAnswersAsItDidForItsAuthor(t *testing.T) {
	for _, query := range []string{
		`SELECT count(*) FILTER (WHERE line = '@1') FROM one`,
		`SELECT n FROM log WHERE line IN (SELECT line FROM (SELECT DISTINCT(line) FROM one))`,
		`SELECT line FROM (SELECT line COLLATE NOCASE FROM one)`,
		`SELECT line FROM one UNION ALL SELECT word FROM plain ORDER BY line`,
		`WITH one AS (SELECT * FROM main.one) SELECT line FROM one`,
		`SELECT line FROM one WHERE id IN (WITH one AS (SELECT 1 id) SELECT id FROM one)`,
		`SELECT (WITH c AS (SELECT * FROM one) SELECT max(line) FROM c), (WITH c AS (SELECT * FROM log) SELECT max(line) FROM c)`,
		`SELECT -id AS line FROM one ORDER BY (line)`,
		`SELECT one.'line', o.line FROM one, one 'o'`,
		`SELECT j.line FROM (one JOIN plain ON 1) j`,
		`SELECT id FROM one WHERE EXISTS (SELECT 1 FROM plain one WHERE one.line = '@1')`,
		`WITH c AS (SELECT id, line FROM one) SELECT * FROM c JOIN log USING (line)`,
		`SELECT one.rowid, main.one.id FROM main.one NOT INDEXED JOIN log USING ('line')`,
		`SELECT line, has_role('founder'), tidewatch_time('one', id) > 0 FROM one`,
	} {
		t.Run(query, func(t *testing.T) {
			t.Parallel()
			db, before := twinLines(t, query)
			for view, rows := range before {
				Play(t, db, "SELECT * FROM "+view+" => "+rows)
			}
		})
	}
}

func TestARespeltTriggerDoesWhatItDidForItsAuthor(t *testing.T) {
	for _, body := range []string{
		`INSERT INTO log SELECT max(line) FILTER (WHERE line = '@') FROM one`,
		`INSERT INTO one AS o (id) VALUES (1) ON CONFLICT DO UPDATE SET line = o.line; INSERT INTO log SELECT line FROM one`,
		`INSERT INTO log VALUES ('@'); UPDATE one SET id = 1 FROM log JOIN one o USING (line)`,
		`INSERT INTO signed_@ (line) SELECT line FROM one; INSERT INTO log SELECT line FROM signed_@`,
		`INSERT INTO passed_@ SELECT line FROM one`,
	} {
		t.Run(body, func(t *testing.T) {
			t.Parallel()
			db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
				CREATE TABLE signed_@ (line TEXT NOT NULL UNIQUE CHECK (line <> ''), by TEXT DEFAULT (author()), n COUNTER, loud AS (upper(line)))
				CREATE VIEW passed_@ AS SELECT line FROM one
				CREATE TRIGGER pass_@ INSTEAD OF INSERT ON passed_@ BEGIN INSERT INTO log VALUES (new.line); END
				CREATE TABLE inbox_@ (id INTEGER PRIMARY KEY)
				CREATE TRIGGER on_@ AFTER INSERT ON inbox_@ BEGIN `+body+`; END`)
			Play(t, db, `INSERT INTO one (id) VALUES (1)
				INSERT INTO inbox_a VALUES (1)
				INSERT INTO inbox_b VALUES (1)
				SELECT line FROM log ORDER BY line => [["a"] ["b"]]`)
		})
	}
}

func TestARespeltViewMayReadTheEnginesTables(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	query := `SELECT line FROM one`
	for _, table := range strings.Fields("grants issued revocations forks names hidden") {
		columns := must(db.Query(t.Context(), "SELECT * FROM tidewatch_"+table)).Columns
		query += fmt.Sprintf(` WHERE NOT EXISTS (SELECT "%s" FROM tidewatch_%s e WHERE 0) UNION SELECT line FROM one`, strings.Join(columns, `" || "`), table)
	}
	db, before := twinLines(t, query)
	for view, rows := range before {
		Play(t, db, "SELECT * FROM "+view+" => "+rows)
	}
}

// The respelling cannot join this subquery by the column's old name, and leave its * as it was.
const misreadLines = `SELECT line FROM (SELECT * FROM (SELECT * FROM one) JOIN log USING (line))`

func TestAViewThatCannotBeRespeltFailsClearly(t *testing.T) {
	db, before := twinLines(t, `SELECT n FROM log WHERE line IN (`+misreadLines+`)`)
	var refused []string
	for view, rows := range before {
		result, err := db.Query(t.Context(), "SELECT * FROM "+view)
		if err != nil {
			refused = append(refused, view)
		} else if fmt.Sprint(result.Rows) != rows {
			t.Fatalf("%s gives %v, and gave %s", view, result.Rows, rows)
		}
	}
	if len(refused) != 1 {
		t.Fatalf("the refused views are %v, though one column has a suffix", refused)
	}
	playEverywhere(t, db, "SELECT * FROM "+refused[0]+" => !could not be respelt")
	var export bytes.Buffer
	must(0, db.ExportSQLite(t.Context(), &export))
	if !bytes.Contains(export.Bytes(), []byte(refused[0]+"it is left out, since it could not be respelt")) {
		t.Errorf("the export does not list %s as left out", refused[0])
	}
	Play(t, db, strings.ReplaceAll(`ALTER TABLE log RENAME n TO number
		SELECT * FROM @ => !could not be respelt
		DROP VIEW @
		CREATE VIEW @ AS SELECT 1
		SELECT * FROM @ => [[1]]`, "@", refused[0]))
}

func TestATriggerThatCannotBeRespeltRefusesItsWrites(t *testing.T) {
	db := mergedTwins(t, `ALTER TABLE one ADD line TEXT DEFAULT '@'
		CREATE TABLE inbox_@ (id INTEGER PRIMARY KEY)
		CREATE TRIGGER on_@ AFTER INSERT ON inbox_@ BEGIN DELETE FROM log WHERE line IN (`+misreadLines+`); END`)
	Play(t, db, "INSERT INTO one (id) VALUES (1)\nINSERT INTO log VALUES ('a'), ('b')")
	session := db.Session()
	defer session.Close()
	var kept string
	for _, letter := range []string{"a", "b"} {
		_, err := session.Run(t.Context(), "INSERT INTO inbox_"+letter+" VALUES (1)")
		if err != nil && strings.Contains(err.Error(), "could not be respelt") {
			kept += letter
		}
	}
	Play(t, db, `SELECT line FROM log => [["`+kept+`"]]`)
}

// Longer names move SQLite's pages, which must not count as another meaning.
func TestRespellingHoldsInASchemaOfManyPages(t *testing.T) {
	t.Parallel()
	var tables, change, reading string
	for i := range 60 {
		number := strings.NewReplacer("#", fmt.Sprint(i))
		tables += number.Replace("CREATE TABLE t# (id INTEGER PRIMARY KEY);")
		change += number.Replace("ALTER TABLE t# ADD line TEXT; CREATE VIEW of_@# AS SELECT line FROM t#;")
		reading += number.Replace("SELECT a.line, b.line FROM of_a# a, of_b# b => []\n")
	}
	a, b := twoFounders(t, tables)
	must(a.Do(t.Context(), tidewatch.Action{Schema: strings.ReplaceAll(change, "@", "a")}))
	must(b.Do(t.Context(), tidewatch.Action{Schema: strings.ReplaceAll(change, "@", "b")}))
	a, _ = mergedUnder(t, 1, a, b)
	Play(t, a, reading)
}
