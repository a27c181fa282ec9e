package schemas_test

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// exchange gives each of two replicas what the other has, and checks that they then agree.
func exchange(t *testing.T, a, b *tidewatch.DB) {
	t.Helper()
	for _, pair := range [][2]*tidewatch.DB{{a, b}, {b, a}} {
		var file bytes.Buffer
		must(0, pair[0].Export(t.Context(), &file, tidewatch.Holdings{}))
		must(pair[1].Import(t.Context(), &file, 0, nil))
		must(0, pair[1].Ready(t.Context()))
	}
	if must(a.Status()).StateHash != must(b.Status()).StateHash {
		t.Fatal("the replicas differ")
	}
}

func TestMigrationsWhileADeviceIsOffline(t *testing.T) {
	founder := Found(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE teams (id INTEGER PRIMARY KEY);
		CREATE TABLE scraps (line TEXT);
		CREATE TABLE jobs (id INTEGER PRIMARY KEY, title TEXT NOT NULL, size INT DEFAULT 1 CHECK (size < 5), note TEXT, email TEXT UNIQUE, n COUNTER);
		CREATE INDEX by_note ON jobs (note);
		CREATE POLICY work ON jobs USING (has_role('clerk')); CREATE POLICY work ON scraps USING (has_role('clerk'))`)
	phone := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	defer phone.Close()
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "clerk", Scope: "*"}))
	Play(t, founder, `INSERT INTO jobs (id, title, n) VALUES (1, 'sandbags', 10)`)
	exchange(t, founder, phone)

	Play(t, phone, `
		CREATE TABLE IF NOT EXISTS jobs (id) => !sole founder
		SELECT has_role('clerk', 'north'), has_role('founder') => [[1 0]]
		INSERT INTO jobs (id, title, note, email) VALUES (2, 'boats', 'lost', 'a@b'), (4, 'ropes', NULL, 'c@d')
		UPDATE jobs SET title = 'more sandbags', note = 'lost', n = n - 3 WHERE id = 1
		INSERT INTO scraps VALUES ('lost')`)
	Play(t, founder, `
		UPDATE jobs SET n = n + 1
		DROP INDEX by_note
		ALTER TABLE jobs DROP COLUMN note
		ALTER TABLE jobs RENAME title TO name
		ALTER TABLE jobs RENAME TO tasks
		ALTER TABLE tasks ALTER CHECK (size < 5) TO (size < 50)
		ALTER TABLE tasks ALTER size SET DEFAULT 20
		ALTER TABLE tasks ALTER name DROP NOT NULL
		ALTER TABLE tasks ADD team INTEGER REFERENCES teams
		ALTER TABLE tasks ADD state TEXT DEFAULT 'old'
		ALTER TABLE tasks ALTER state SET DEFAULT 'new'
		DROP TABLE scraps
		CREATE TABLE scraps (line TEXT)
		INSERT INTO tasks (id, email) VALUES (3, 'c@d')`)
	exchange(t, founder, phone)
	Play(t, phone, `
		SELECT * FROM tasks => [[1 "more sandbags" 1 NULL 8 NULL "old"] [2 "boats" 1 "a@b" 0 NULL "old"] [3 NULL 20 "c@d" 0 NULL "new"]]
		SELECT key, row ->> 'name' FROM tidewatch_hidden WHERE table_name = 'tasks' AND reason LIKE '%UNIQUE%' => [["[4]" "ropes"]]
		SELECT tidewatch_author('tasks', id) = author() FROM tasks WHERE id > 1 => [[1] [0]]
		SELECT count(*) FROM scraps => [[0]]
		INSERT INTO scraps VALUES ('x') => !no policies
		UPDATE tasks SET size = 49`)

	Play(t, founder, `ALTER TABLE tasks DROP UNIQUE (email)`)
	exchange(t, founder, phone)
	Play(t, phone, `SELECT id, size FROM tasks => [[1 49] [2 49] [3 49]]`)
	must(phone.Verify(t.Context(), nil))
}

// Migration tools send a schema one statement at a time, children before their parents.
func TestOtherToolsSchemasCanBeSentAsSQL(t *testing.T) {
	for tool, check := range map[string]string{
		"django":  `INSERT INTO auth_group (name) VALUES ('a'), ('a') => !UNIQUE`,
		"drizzle": `INSERT INTO users (email, age) VALUES ('a', 17) => !CHECK constraint failed: adult`,
		"prisma":  `INSERT INTO "_PostToTag" VALUES ('a', 1) => !FOREIGN KEY`,
	} {
		db := Found(t, `CREATE ROLE member GRANTED BY founder`)
		for _, sql := range tidewatch.SplitSQL(string(must(os.ReadFile("../../../core/schema/testdata/" + tool + ".sql")))) {
			if _, err := db.Exec(t.Context(), sql); err != nil {
				t.Fatalf("%s: %v", sql, err)
			}
		}
		Play(t, db, check)
	}
}

func TestDroppingAForeignKeyKeepsARowThatLostAUniqueValue(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE cots (id INTEGER PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, cot INTEGER UNIQUE REFERENCES cots ON DELETE SET NULL)`)
	Play(t, founder, `INSERT INTO cots VALUES (7)`)
	phone := volunteerOf(t, founder)
	Play(t, founder, `INSERT INTO t VALUES (1, 7)`)
	Play(t, phone, `INSERT INTO t VALUES (2, 7)`)
	exchange(t, founder, phone)
	Play(t, founder, `
		SELECT count(*), count(cot) FROM t => [[2 1]]
		ALTER TABLE t DROP FOREIGN KEY (cot)
		SELECT count(*), count(cot) FROM t => [[2 1]]`)
}

func TestACheckOutlivesAColumnThatItNoLongerReads(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, capacity INTEGER, cots INTEGER, CHECK (capacity >= 0 AND cots <= capacity))`)
	phone := volunteerOf(t, founder)
	Play(t, phone, `INSERT INTO t VALUES (1, 5, 2)`)
	Play(t, founder, `
		ALTER TABLE t ALTER CHECK (capacity >= 0 AND cots <= capacity) TO (capacity >= 0)
		ALTER TABLE t DROP COLUMN cots
		INSERT INTO t VALUES (2, -5) => !CHECK`)
	exchange(t, founder, phone)
	Play(t, phone, "UPDATE t SET capacity = -1 => !CHECK\nSELECT * FROM t => [[1 5]]")
}

// Rows that passed the first wording need not hold JSON, even when only the second is left. They are hidden, and can come back.
func TestARewordedCheckDoesNotVouchForJSON(t *testing.T) {
	db := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, data TEXT, raw INTEGER, CHECK (raw OR json_valid(data)))`)
	phone := volunteerOf(t, db)
	Play(t, phone, `INSERT INTO t VALUES (1, 'not JSON', 1)`)
	Play(t, db, `
		ALTER TABLE t ALTER CHECK (raw OR json_valid(data)) TO (json_valid(data))
		ALTER TABLE t DROP COLUMN raw`)
	exchange(t, db, phone)
	Play(t, db, `SELECT count(*) FROM t => [[0]]
		CREATE INDEX by_kind ON t (data ->> 'kind')
		ALTER TABLE t ALTER CHECK (json_valid(data)) TO (data IS NOT NULL)
		SELECT data FROM t => [["not JSON"]]
		CREATE INDEX by_size ON t (data ->> 'size') => !malformed JSON`)
}

func TestACheckIsNotTightenedOverARowThatFailsIt(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, size INTEGER CHECK (size < 100))`)
	Play(t, db, `INSERT INTO t VALUES (1, 50), (2, NULL)
		ALTER TABLE t ALTER CHECK (size < 100) TO (size < 10) => !a row of t fails CHECK (size < 10)
		ALTER TABLE t ALTER CHECK (size < 100) TO (0) => !a row of t fails`)
	migration := tidewatch.Action{Schema: `CREATE TABLE t (id INTEGER PRIMARY KEY, size INTEGER CHECK (size < 10))`}
	_, err := db.Do(t.Context(), migration)
	WantCode(t, tidewatch.ErrConstraint, err)
	Play(t, db, `UPDATE t SET size = 5 WHERE id = 1`)
	must(db.Do(t.Context(), migration))
}

func TestANewCheckIsNotRewordedToFailTheDefault(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`)
	Play(t, db, `INSERT INTO t VALUES (1)`)
	const text = `ALTER TABLE t ADD size INTEGER DEFAULT 5 CHECK (size < 100); ALTER TABLE t ALTER CHECK (size < 100) TO (size < %d)`
	_, err := db.Do(t.Context(), tidewatch.Action{Schema: fmt.Sprintf(text, 5)})
	WantCode(t, tidewatch.ErrConstraint, err)
	must(db.Do(t.Context(), tidewatch.Action{Schema: fmt.Sprintf(text, 6)}))
}

func TestViewsAndTriggersKeepTheirOwnWhenTwoThingsHaveOneName(t *testing.T) {
	a, b := twoFoundersUnder(t, 1, `CREATE TABLE one (id INTEGER PRIMARY KEY)`)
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
	exchange(t, a, b)
	Play(t, a, "INSERT INTO inbox_a VALUES ('a')\nINSERT INTO inbox_b VALUES ('b')")
	var transcript string
	for i := range queries {
		transcript += fmt.Sprintf(`SELECT * FROM a%d, b%[1]d => [["a" "b"]]`+"\n", i)
	}
	playEverywhere(t, a, transcript)
}

func TestAViewKeepsItsOwnHoweverItNamesIt(t *testing.T) {
	a, b := twoFoundersUnder(t, 1, `CREATE TABLE one (id INTEGER PRIMARY KEY)`)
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
	exchange(t, a, b)
	for i, query := range queries {
		t.Run(query, func(t *testing.T) {
			Play(t, a, fmt.Sprintf(`SELECT * FROM a%d, b%[1]d => [["word a" "word b"]]`, i))
		})
	}
}

func TestAMergedSchemaCanBeGivenBackThoughNoOneTextCouldSayIt(t *testing.T) {
	t.Parallel()
	columns := func(prefix string) (text string) {
		for i := range 130 {
			text += fmt.Sprintf("ALTER TABLE t ADD %s%d INTEGER;", prefix, i)
		}
		return text
	}
	const parent = `ALTER TABLE t ADD z; CREATE TABLE parent (id %s PRIMARY KEY)`
	for name, c := range map[string]struct{ a, b string }{
		"too many columns":           {columns("a"), columns("b")},
		"a policy on part of a cell": {`ALTER TABLE t ADD UNIQUE (x, y)`, `ALTER TABLE t ADD z; CREATE POLICY p ON t FOR UPDATE OF x USING (has_role('founder'))`},
		"a UNIQUE without the scope": {`ALTER TABLE t ADD UNIQUE (x)`, `ALTER TABLE t ADD z; CREATE POLICY p ON t USING (has_role('founder', id))`},
		"a parent that fits":         {fmt.Sprintf(parent, "INTEGER"), ""},
		"a parent that does not fit": {fmt.Sprintf(parent, "TEXT"), ""},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoFounders(t, `CREATE TABLE t (id TEXT PRIMARY KEY, x TEXT, y TEXT)`)
			must(a.Do(t.Context(), tidewatch.Action{Schema: c.a}))
			if c.b == "" {
				Play(t, b, `CREATE TABLE child (id INTEGER PRIMARY KEY, p INTEGER REFERENCES parent)`)
			} else {
				must(b.Do(t.Context(), tidewatch.Action{Schema: c.b}))
			}
			exchange(t, a, b)
			printed := must(a.Schema(t.Context()))
			if effect, err := a.DryRun(t.Context(), tidewatch.Action{Schema: printed}); err != nil || len(effect.Steps) > 0 {
				t.Fatalf("the printed schema differs by %q, %v", effect.Steps, err)
			}
			for _, bad := range []string{
				`CREATE TABLE more (x REFERENCES nothing)`,
				`CREATE TABLE more (x INTEGER REFERENCES t)`,
				`CREATE TABLE more (id TEXT PRIMARY KEY, x UNIQUE); CREATE POLICY p ON more USING (has_role('founder', id))`,
			} {
				if _, err := a.DryRun(t.Context(), tidewatch.Action{Schema: printed + bad}); err == nil {
					t.Errorf("%s is accepted", bad)
				}
			}
			must(a.Do(t.Context(), tidewatch.Action{Schema: printed + `CREATE TABLE more (x)`}))
			Play(t, a, `INSERT INTO more VALUES (1)`)
		})
	}
}

func TestACheckInALaterRunMayNotReadAColumnThatIsSetToNull(t *testing.T) {
	_, err := tidewatch.Init(t.TempDir(), `CREATE TABLE shelters (id INTEGER PRIMARY KEY);
		CREATE TABLE guests (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES shelters ON DELETE SET NULL, address TEXT);
		DROP VIEW IF EXISTS old_guests;
		ALTER TABLE guests ADD CHECK (shelter IS NOT NULL OR address IS NOT NULL)`)
	if err == nil || !strings.Contains(err.Error(), "cannot clear shelter") {
		t.Errorf("got %v", err)
	}
}

func TestAColumnsNewDefinitionHoldsOrIsRefused(t *testing.T) {
	const schema = `CREATE TABLE teams (id INTEGER PRIMARY KEY);
		CREATE TABLE t (id INTEGER PRIMARY KEY, a INTEGER NOT NULL DEFAULT 1, b TEXT CHECK (b <> 'x'), c INTEGER REFERENCES teams, d TEXT UNIQUE, e TEXT, UNIQUE (e))`
	Play(t, Found(t, schema), `
		ALTER TABLE t ALTER a TO a INTEGER NOT NULL ON CONFLICT IGNORE DEFAULT 1
		ALTER TABLE t ALTER a SET DEFAULT 2
		INSERT INTO t (a) VALUES (NULL)
		SELECT count(*) FROM t => [[0]]
		ALTER TABLE t ALTER id TO id INTEGER => !has PRIMARY KEY
		ALTER TABLE t ALTER b TO b TEXT => !has a CHECK
		ALTER TABLE t ALTER c TO c INTEGER => !has REFERENCES
		ALTER TABLE t ALTER c TO c INTEGER REFERENCES teams ON DELETE CASCADE => !has REFERENCES
		ALTER TABLE t ALTER d TO d TEXT => !has UNIQUE
		ALTER TABLE t ALTER id TO id INTEGER PRIMARY KEY AUTOINCREMENT => !has PRIMARY KEY
		ALTER TABLE t ALTER b TO b TEXT CONSTRAINT renamed CHECK (b <> 'x') => !has a CHECK
		ALTER TABLE t ALTER c TO c INTEGER REFERENCES teams (nothing) => !has REFERENCES
		ALTER TABLE t ALTER c TO c INTEGER REFERENCES teams (id)
		ALTER TABLE t ALTER b TO b TEXT DEFAULT 'b' CHECK (b <> 'x')
		ALTER TABLE t ALTER c TO c INT REFERENCES teams
		ALTER TABLE t ALTER d TO d TEXT UNIQUE DEFAULT 'd'
		ALTER TABLE t ALTER e TO e TEXT DEFAULT 'e'
		INSERT INTO t DEFAULT VALUES RETURNING a, b, d, e => [[2 "b" "d" "e"]]
		INSERT INTO t (d) VALUES ('other') => !UNIQUE`)

	const counted = `CREATE TABLE t (id INTEGER %s PRIMARY KEY AUTOINCREMENT, b %s CONSTRAINT named UNIQUE)`
	must(Found(t, fmt.Sprintf(counted, "", "TEXT")).Do(t.Context(), tidewatch.Action{Schema: fmt.Sprintf(counted, "NOT NULL", "VARCHAR(9)")}))

	db := Found(t, schema)
	wanted := strings.NewReplacer("NOT NULL", "NOT NULL ON CONFLICT IGNORE", "TEXT", "VARCHAR(9)", "c INTEGER", "c INT", "PRIMARY KEY, a", "NOT NULL PRIMARY KEY, a").Replace(schema)
	must(db.Do(t.Context(), tidewatch.Action{Schema: wanted}))
	if steps := must(db.DryRun(t.Context(), tidewatch.Action{Schema: wanted})).Steps; len(steps) > 0 {
		t.Errorf("the migration has left %q undone", steps)
	}
}

func TestANewUniqueMayNotLeaveAPolicyWithPartOfACell(t *testing.T) {
	Play(t, Found(t, `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE beds (id INTEGER PRIMARY KEY, guest TEXT);
		CREATE POLICY assign ON beds FOR UPDATE OF guest USING (has_role('volunteer'))`), `
		ALTER TABLE beds ADD COLUMN night TEXT
		CREATE UNIQUE INDEX one_bed ON beds (guest, night) => !lists night too
		CREATE OR REPLACE POLICY assign ON beds FOR UPDATE OF guest, night USING (has_role('volunteer'))
		CREATE UNIQUE INDEX one_bed ON beds (guest, night)`)
}

// What another constraint does to a row may be a thief's doing, and must end with the thief's revocation.
func TestDroppingAForeignKeyLeavesAloneWhatOtherConstraintsDo(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ action, theft string }{
		"a cascade hides the row": {"CASCADE", `DELETE FROM t`},
		"a UNIQUE hides the row":  {"CASCADE", `INSERT INTO guests VALUES (2, NULL, NULL, 'A1')`},
		"another key reads NULL":  {"SET NULL", `DELETE FROM t`},
	} {
		t.Run(name, func(t *testing.T) {
			founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY);
				CREATE TABLE cots (id INTEGER PRIMARY KEY);
				CREATE TABLE guests (id INTEGER PRIMARY KEY, shelter INTEGER REFERENCES t ON DELETE `+c.action+`,
					cot INTEGER REFERENCES cots ON DELETE SET NULL, badge TEXT UNIQUE ON CONFLICT REPLACE);
				CREATE POLICY own ON guests USING (has_role('volunteer'))`)
			Play(t, founder, "INSERT INTO t VALUES (1)\nINSERT INTO cots VALUES (7)")
			thief := volunteerOf(t, founder)
			Play(t, founder, "INSERT INTO guests VALUES (1, 1, 7, 'A1')\nDELETE FROM cots")
			// The first writes make the theft the later claim to the badge.
			Play(t, thief, "INSERT INTO t VALUES (2)\nINSERT INTO t VALUES (3)\n"+c.theft)
			exchange(t, founder, thief)
			Play(t, founder, `SELECT count(shelter) FROM guests => [[0]]
				ALTER TABLE guests DROP FOREIGN KEY (cot)
				SELECT count(shelter) FROM guests => [[0]]`)
			must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			playEverywhere(t, founder, `SELECT * FROM guests => [[1 1 NULL "A1"]]`)
		})
	}
}

// mergedTwins has two founders play one transcript apart, each with its own letter for "@", and gives a replica that has both.
func mergedTwins(t *testing.T, transcript string) *tidewatch.DB {
	t.Helper()
	a, b := twoFoundersUnder(t, 1, `CREATE TABLE one (id INTEGER PRIMARY KEY); CREATE TABLE log (line TEXT)`)
	Play(t, a, strings.ReplaceAll(transcript, "@", "a"))
	Play(t, b, strings.ReplaceAll(transcript, "@", "b"))
	exchange(t, a, b)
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
	t.Parallel()
	db := mergedTwins(t, `ALTER TABLE one ADD n TEXT DEFAULT '@'
		CREATE VIEW of_@ AS SELECT n FROM one WHERE n IN (n`+strings.Repeat(",n", 25_000)+`)`)
	Play(t, db, `ALTER TABLE one ADD other TEXT`)
}

// An open transaction holds the write lock, so its row is saved after the migration has begun.
func TestAMigrationIsVettedAgainstTheWritesBeforeIt(t *testing.T) {
	t.Parallel()
	for _, change := range []string{`ALTER TABLE t ADD UNIQUE (x)`, `ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`} {
		db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER CHECK (x < 100))`)
		session := db.Session()
		defer session.Close()
		must(session.Run(t.Context(), `BEGIN`))
		must(session.Run(t.Context(), `INSERT INTO t VALUES (1, 50)`))
		migrated := make(chan error, 1)
		go func() {
			_, err := db.Do(t.Context(), tidewatch.Action{Schema: change})
			migrated <- err
		}()
		for range 30 { // The pauses only give a migration that does not wait the time to show it.
			time.Sleep(20 * time.Millisecond)
			must(session.Run(t.Context(), `SELECT 1`))
		}
		_, committed := session.Run(t.Context(), `COMMIT`)
		if err := <-migrated; committed != nil || err == nil {
			t.Fatalf("%s: the commit gives %v, and the migration %v", change, committed, err)
		}
		Play(t, db, `SELECT x FROM t => [[50]]`)
	}
}

func TestAMigrationHidesNoWriteThatRacesWithIt(t *testing.T) {
	db := Found(t, `CREATE TABLE other (id INTEGER PRIMARY KEY)`)
	for round := range 20 {
		Play(t, db, `CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER)`)
		migrated := make(chan error, 1)
		go func() {
			_, err := db.Do(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t ADD UNIQUE (x)`})
			migrated <- err
		}()
		time.Sleep(time.Duration(round) * 200 * time.Microsecond)
		Play(t, db, `INSERT INTO t VALUES (1, 50)`)
		<-migrated // It is refused if the insert came first.
		Play(t, db, "SELECT x FROM t => [[50]]\nDROP TABLE t")
	}
}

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
			a, b := twoFoundersUnder(t, 1, `CREATE TABLE sales (id TEXT PRIMARY KEY, amount INT, note TEXT, memo TEXT);
				CREATE TABLE totals (id INT PRIMARY KEY, n COUNTER);
				CREATE VIEW notes AS SELECT note, memo FROM sales;
				CREATE TRIGGER total AFTER INSERT ON sales BEGIN UPDATE totals SET n = n + new.amount; END;
				CREATE TRIGGER other AFTER UPDATE OF note, memo ON sales BEGIN UPDATE totals SET n = n + 100; END`)
			Play(t, a, `ALTER TABLE sales RENAME note TO remark -- with a comment`)
			Play(t, b, strings.ReplaceAll(second, "; CREATE", "\nCREATE"))
			exchange(t, a, b)
			Play(t, a, "INSERT INTO totals VALUES (1, 0)\nINSERT INTO sales VALUES ('s', 5, 'n', 'm')\n"+transcript)
		})
	}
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
	a, b := twoFoundersUnder(t, 1, `CREATE TABLE one (id INTEGER PRIMARY KEY); CREATE TABLE log (n INTEGER PRIMARY KEY, line TEXT); CREATE TABLE plain (word TEXT)`)
	Play(t, a, "INSERT INTO one VALUES (1), (2)\nINSERT INTO log VALUES (7, 'a1'), (8, 'b1'), (9, 'b2')\nINSERT INTO plain VALUES ('a15')")
	exchange(t, a, b)
	before = map[string]string{}
	for letter, db := range map[string]*tidewatch.DB{"a": a, "b": b} {
		Play(t, db, strings.ReplaceAll("ALTER TABLE one ADD line TEXT\nUPDATE one SET line = '@' || id\nCREATE VIEW of_@ AS "+query, "@", letter))
		before["of_"+letter] = fmt.Sprint(must(db.Query(t.Context(), "SELECT * FROM of_"+letter)).Rows)
	}
	exchange(t, a, b)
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
	a, b := twoFoundersUnder(t, 1, tables)
	must(a.Do(t.Context(), tidewatch.Action{Schema: strings.ReplaceAll(change, "@", "a")}))
	must(b.Do(t.Context(), tidewatch.Action{Schema: strings.ReplaceAll(change, "@", "b")}))
	exchange(t, a, b)
	Play(t, a, reading)
}

// inEitherOrder has two founders play a transcript each while apart, and then checks the merge. It does so once with each sorting later.
// The check is for rules 1. Under rules 2 a text may fail clearly instead.
func inEitherOrder(t *testing.T, schema, first, second, check string) {
	t.Helper()
	for db := range mergedInEitherOrder(t, 1, schema, first, second) {
		Play(t, db, check)
	}
	for db := range mergedInEitherOrder(t, 2, schema, first, second) {
		playUnlessStale(t, db, check)
	}
}

// mergedInEitherOrder yields a replica in which one founder's changes sort first, and then one in which the other's do.
func mergedInEitherOrder(t *testing.T, rules uint32, schema, first, second string) iter.Seq[*tidewatch.DB] {
	return func(yield func(*tidewatch.DB) bool) {
		for later := range 2 {
			a, b := twoFoundersUnder(t, rules, schema+"; CREATE TABLE padding (n)")
			Play(t, []*tidewatch.DB{a, b}[later], strings.Repeat("INSERT INTO padding VALUES (1)\n", 6))
			Play(t, a, first)
			Play(t, b, second)
			exchange(t, a, b)
			if !yield(a) {
				return
			}
		}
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

func wantRefusedMigration(t *testing.T, db *tidewatch.DB, migration, reason string) {
	t.Helper()
	if _, err := db.Do(t.Context(), tidewatch.Action{Schema: migration}); err == nil || !strings.Contains(err.Error(), reason) {
		t.Fatalf("%s gives %v", migration, err)
	}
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
	must(db.Do(t.Context(), tidewatch.Action{Schema: rename}))
	Play(t, db, `INSERT INTO t (x) VALUES ('x')
		INSERT INTO u VALUES (1, 'u')
		SELECT * FROM top, other => [["x" "u"]]
		SELECT * FROM broken => !no such column`)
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
	a, b := twoFoundersUnder(t, 1, twoColumns)
	Play(t, a, `CREATE VIEW v AS SELECT a FROM t`)
	Play(t, b, `INSERT INTO t VALUES (1, 'aa', 'bb')
		ALTER TABLE t RENAME a TO x
		ALTER TABLE t RENAME b TO a`) // The insert makes these sort later.
	exchange(t, a, b)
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
	a, b := twoFoundersUnder(t, 1, schema)
	for _, db := range []*tidewatch.DB{a, b} {
		Play(t, db, "ALTER TABLE t ADD line TEXT\nCREATE TRIGGER g AFTER UPDATE ON t BEGIN SELECT new.line FROM v10; END")
	}
	exchange(t, a, b)
	Play(t, a, "INSERT INTO t (id) VALUES (1)\nUPDATE t SET c0 = 1 => !could not be respelt")
}

func TestAProposalIsVettedAgainstRowsThatWereWrittenSinceItsDrafting(t *testing.T) {
	for _, change := range []string{
		`ALTER TABLE t ADD UNIQUE (x)`,
		`ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`,
		`DROP INDEX IF EXISTS i; CREATE INDEX i ON t (json_extract(note, '$.a'))`,
	} {
		t.Run(change, func(t *testing.T) {
			db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, x INTEGER CHECK (x < 100), note TEXT)`)
			file := must(db.Propose(t.Context(), tidewatch.Action{Schema: change})).File
			Play(t, db, `INSERT INTO t VALUES (1, 50, 'no JSON')`)
			if warning := must(db.ReviewProposal(t.Context(), file)).Warning; !strings.Contains(warning, "do not fit") {
				t.Errorf("the dry run's warning is %q", warning)
			}
			if _, err := db.Submit(t.Context(), file); !errors.Is(err, tidewatch.ErrConstraint) {
				t.Fatalf("submitting gives %v", err)
			}
			Play(t, db, `SELECT x FROM t => [[50]]`)
			if warning := must(db.ForceSubmit(t.Context(), file)).Warning; !strings.Contains(warning, "do not fit") {
				t.Errorf("a forced submission's warning is %q", warning)
			}
			must(db.Submit(t.Context(), file))
		})
	}
}

// docs/schema.md says that only a device that follows every group may reword a CHECK of a partitioned table.
func TestADeviceThatLacksAGroupSubmitsNoCheckOverItsRowsUnlessForced(t *testing.T) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE t (org TEXT, id INTEGER, x INTEGER CHECK (x < 100), PRIMARY KEY (org, id)) PARTITION BY (org)`))
	var file []byte
	following := func(groups []string, use func(*tidewatch.DB)) {
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Follow: groups}))
		defer db.Close()
		use(db)
	}
	following(nil, func(db *tidewatch.DB) {
		must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "south"}))
		file = must(db.Propose(t.Context(), tidewatch.Action{Schema: `ALTER TABLE t ALTER CHECK (x < 100) TO (x < 10)`})).File
		Play(t, db, `INSERT INTO t VALUES ('south', 1, 50)`)
	})
	following([]string{"north"}, func(db *tidewatch.DB) {
		if warning := must(db.ReviewProposal(t.Context(), file)).Warning; !strings.Contains(warning, "follows only some") {
			t.Errorf("the dry run's warning is %q", warning)
		}
		if _, err := db.Submit(t.Context(), file); !errors.Is(err, tidewatch.ErrConstraint) {
			t.Errorf("submitting gives %v", err)
		}
	})
	following(nil, func(db *tidewatch.DB) { Play(t, db, `SELECT x FROM t => [[50]]`) })
	following([]string{"north"}, func(db *tidewatch.DB) { must(db.ForceSubmit(t.Context(), file)) })
}

// The member has not heard of the columns when it gives Ann's bed to Bob.
func TestARowFromAnOlderSchemaInheritsNothingInANewColumn(t *testing.T) {
	const (
		schema = `CREATE TABLE t (id INT PRIMARY KEY, guest TEXT); CREATE TABLE nurses (id TEXT PRIMARY KEY);`
		insert = `INSERT INTO t VALUES (1, 'Bob')`
		query  = `SELECT guest, medicine, ifnull(nurse, '') FROM t`
	)
	for name, transactions := range map[string][]string{
		"two transactions": {`DELETE FROM t`, insert},
		"one transaction":  {`DELETE FROM t; ` + insert},
		"a REPLACE":        {`REPLACE INTO t VALUES (1, 'Bob')`},
	} {
		t.Run(name, func(t *testing.T) {
			founder, member := TwoFounded(t, schema, "INSERT INTO t VALUES (1, 'Ann')\nINSERT INTO nurses VALUES ('cy')")
			Play(t, founder, `ALTER TABLE t ADD COLUMN medicine TEXT DEFAULT 'none'
				ALTER TABLE t ADD COLUMN nurse TEXT REFERENCES nurses ON DELETE CASCADE
				UPDATE t SET medicine = 'insulin', nurse = 'cy'`)
			time.Sleep(2 * time.Millisecond) // so that the clocks tell the writes apart
			for _, sql := range transactions {
				must(member.Write(t.Context(), TransactionOf(sql)))
			}
			Carry(t, founder, member)
			WantRows(t, `[["Bob" "none" ""]]`, must(member.Query(t.Context(), query)))
			Play(t, founder, `DELETE FROM nurses`)
			Carry(t, member, founder)
			WantRows(t, `[["Bob" "none" ""]]`, must(founder.Query(t.Context(), query)))

			must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: member.Key(), KeepNone: true}))
			WantRows(t, `[]`, must(founder.Query(t.Context(), query))) // Ann has gone with her nurse.
		})
	}
}

// The member writes while the founder's transaction changes the policies. Those before it and those after it allow id 1.
func TestATransactionThatChangesPoliciesCancelsOnlyWhatItsOutcomeForbids(t *testing.T) {
	t.Parallel()
	const (
		drop   = "DROP POLICY own ON t;"
		rule   = " ON t USING (has_role('volunteer') AND id < 2);"
		create = "CREATE POLICY own" + rule
	)
	for _, sql := range []string{
		drop + create,
		drop + "CREATE POLICY other" + rule,
		drop + "ALTER TABLE t RENAME x TO y; ALTER TABLE t ADD z; DROP POLICY own ON u;" + create + "CREATE POLICY own ON u USING (TRUE)",
		"INSERT INTO u VALUES (1);" + drop + create + "INSERT INTO u (id) VALUES (2)",
		"CREATE OR REPLACE POLICY own ON t USING (FALSE); CREATE POLICY other" + rule,
		drop + "SAVEPOINT s; CREATE POLICY own ON t USING (FALSE); ROLLBACK TO s;" + create,
		"DROP POLICY own ON u; INSERT INTO u VALUES (1);" + drop + create,
	} {
		t.Run(sql, func(t *testing.T) {
			founder := Found(t, openToVolunteers+`CREATE TABLE t (id INT PRIMARY KEY, x); CREATE TABLE u (id INT PRIMARY KEY); CREATE POLICY own ON u USING (TRUE)`)
			member := volunteerOf(t, founder)
			Play(t, member, "INSERT INTO t (id) VALUES (1)\nINSERT INTO t (id) VALUES (2)")
			Play(t, founder, "BEGIN\n"+strings.ReplaceAll(strings.TrimSuffix(sql, ";"), ";", "\n")+"\nCOMMIT")
			exchange(t, founder, member)
			Play(t, founder, `SELECT id FROM t => [[1]]`)
			Play(t, member, `SELECT id FROM t => [[1]]`)
		})
	}
}

func TestAPolicyIsRefusedIfItCannotShareAnOperationWithAnEarlierDrop(t *testing.T) {
	const (
		schema = openToVolunteers + `CREATE TABLE t (id INT PRIMARY KEY)`
		around = "BEGIN\nDROP POLICY own ON t\nINSERT INTO t VALUES (1)\nCREATE POLICY own ON t USING (TRUE)"
	)
	underRules1, _ := twoFoundersUnder(t, 1, schema)
	Play(t, underRules1, around+" => !would cancel")

	// Under rules 2 a write may stand between them, and they still cancel nothing.
	founder := Found(t, schema)
	phone := volunteerOf(t, founder)
	Play(t, phone, `INSERT INTO t VALUES (2)`)
	Play(t, founder, around+"\nCOMMIT")
	exchange(t, founder, phone)
	Play(t, founder, `SELECT id FROM t ORDER BY id => [[1] [2]]
		BEGIN
		CREATE OR REPLACE POLICY own ON t USING (FALSE)
		DROP POLICY own ON t
		CREATE POLICY other ON t USING (TRUE) => !would cancel
		ROLLBACK
		BEGIN
		DROP POLICY own ON t
		CREATE TABLE keyless (a)
		ALTER TABLE keyless ADD b
		CREATE POLICY own ON t USING (TRUE) => !would cancel
		ROLLBACK`)
}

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
		must(db.Do(t.Context(), tidewatch.Action{Schema: `DROP TABLE tasks`}))
	}
	Play(t, Found(t, tasks), `CREATE TABLE tasks_done (id TEXT PRIMARY KEY, at INT)
		CREATE TABLE books (id TEXT PRIMARY KEY, title TEXT)
		CREATE POLICY p ON books USING (TRUE)
		DROP TABLE tasks`)
}

const usersAndBans = `CREATE TABLE users (email TEXT PRIMARY KEY); CREATE TABLE banned (id INT PRIMARY KEY, email TEXT)`

// The ban may be refused, but must not delete a user who is not banned.
func TestAnEditUnderAStarViewLetsNoNameFallToAnOuterQuery(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules uint32) {
		a, b := twoFoundersUnder(t, rules, usersAndBans+`; CREATE VIEW base AS SELECT id, email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
		Play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
		Play(t, b, `DROP VIEW base
		CREATE VIEW base AS SELECT id, email AS address FROM banned`)
		exchange(t, a, b)
		_, err := a.Exec(t.Context(), `INSERT INTO banned VALUES (1, 'bob')`)
		t.Log("the ban gives", err)
		Play(t, a, `SELECT email FROM users => [["ann"]]`)
	})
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

func TestATableThatATriggerHasCopiedCannotBeDropped(t *testing.T) {
	Play(t, Found(t, usersAndBans), `INSERT INTO users VALUES ('ann')
		BEGIN
		CREATE TABLE people (address TEXT PRIMARY KEY)
		CREATE TRIGGER fill AFTER INSERT ON banned BEGIN INSERT INTO people SELECT * FROM users; END
		INSERT INTO banned VALUES (1, 'bob')
		DROP TRIGGER fill
		DROP TABLE users => !seems to be a copy`)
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
		a, b := twoFoundersUnder(t, rules, usersAndBans+`; CREATE VIEW base AS SELECT id, email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
		Play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
		Play(t, b, `DROP VIEW base
		CREATE TABLE base (id INT PRIMARY KEY, address TEXT)
		INSERT INTO base VALUES (1, 'bob')`)
		exchange(t, a, b)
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

// The new view may fail, but must not give one column's values under the other's name.
func TestANewViewDoesNotSwapTheColumnsOfAReorderedView(t *testing.T) {
	underBothRules(t, func(t *testing.T, rules uint32) {
		a, b := twoFoundersUnder(t, rules, twoColumns+`; CREATE VIEW base AS SELECT a, b FROM t`)
		Play(t, a, `INSERT INTO t VALUES (1, 'aa', 'bb')
		CREATE VIEW named (a, b) AS SELECT * FROM base`)
		Play(t, b, `DROP VIEW base
		CREATE VIEW base AS SELECT b, a FROM t`)
		exchange(t, a, b)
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
	a, b := twoFoundersUnder(t, 1, usersAndBans+`; CREATE VIEW base AS SELECT email FROM banned; CREATE VIEW whole AS SELECT * FROM base`)
	Play(t, a, `INSERT INTO users VALUES ('ann')
		CREATE TRIGGER ban AFTER INSERT ON banned BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END
		DROP VIEW base
		CREATE VIEW base AS SELECT id, email FROM banned`)
	Play(t, b, "DROP VIEW base\nCREATE VIEW base AS SELECT id FROM banned")
	exchange(t, a, b)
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
		a, b := twoFoundersUnder(t, rules, twoColumns+`; CREATE VIEW base AS SELECT a, b FROM t`)
		Play(t, a, `INSERT INTO t VALUES (1, 'first', 'z'), (2, 'second', 'y')
		CREATE VIEW v AS SELECT * FROM base ORDER BY 1 LIMIT 1`)
		Play(t, b, "DROP VIEW base\nCREATE VIEW base AS SELECT b, a, id FROM t")
		exchange(t, a, b)
		if _, err := a.Exec(t.Context(), `SELECT a FROM v`); err == nil {
			Play(t, a, `SELECT a FROM v => [["first"]]`)
		}
	})
}

func TestANewTextFailsIfAConcurrentChangePutsAnotherColumnInAPlaceThatItUses(t *testing.T) {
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
				a, b := twoFoundersUnder(t, rules, usersAndBans+`; CREATE TABLE sweeps (n INT);
				CREATE VIEW base AS SELECT email FROM banned; CREATE VIEW whole AS SELECT * FROM base;
				CREATE TRIGGER ban AFTER INSERT ON sweeps BEGIN DELETE FROM users WHERE email IN (SELECT email FROM whole); END`)
				Play(t, a, "DROP VIEW whole\nCREATE VIEW whole AS SELECT * FROM base WHERE TRUE\nINSERT INTO users VALUES ('ann')\nINSERT INTO banned VALUES (1, 'bob')"+afterwards)
				for i := range padding {
					Play(t, b, fmt.Sprintf("INSERT INTO banned VALUES (%d, 'eve')", 2+i))
				}
				must(b.Do(t.Context(), tidewatch.Action{Schema: `DROP VIEW whole; DROP VIEW base;
				CREATE VIEW base AS SELECT email AS address FROM banned; CREATE VIEW whole AS SELECT address AS email FROM base`}))
				exchange(t, a, b)
				if _, err := a.Exec(t.Context(), `INSERT INTO sweeps (n) VALUES (1)`); err == nil {
					Play(t, a, `SELECT email FROM users => [["ann"]]`)
				}
			}
		}
	})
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

// Each policy is judged alone, so two founders cannot add concurrently what would be refused together.
func TestATablesOnlyPolicyCannotReserveRowsThatAMemberCouldHide(t *testing.T) {
	for _, columns := range []string{`k TEXT COLLATE NOCASE PRIMARY KEY, v TEXT`, `k TEXT PRIMARY KEY, v TEXT UNIQUE`} {
		Play(t, Found(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (`+columns+`)`),
			`CREATE POLICY clerks ON t USING (has_role('clerk') AND k NOT GLOB 'sys.*') => !anyone could hide another's row`)
	}
}
