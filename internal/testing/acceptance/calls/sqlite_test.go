package calls_test

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

const family = `
CREATE TABLE p (id INTEGER PRIMARY KEY, n COUNTER, size INTEGER CHECK (size > 0));
CREATE TABLE plain (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p);
CREATE TABLE cascading (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE CASCADE);
CREATE TABLE following (id TEXT PRIMARY KEY, p INTEGER REFERENCES p ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED);`

func TestForeignKeysRefuseWhatSQLiteRefuses(t *testing.T) {
	// A row with a counter may not change its key.
	Play(t, Found(t, strings.ReplaceAll(family, "COUNTER", "INTEGER")), `
		INSERT INTO p (id) VALUES (1), (2), (3)
		INSERT INTO plain VALUES (1, 1)
		INSERT INTO cascading VALUES (1, 2), (2, 2)
		INSERT INTO following VALUES ('a', 3)
		DELETE FROM p WHERE id = 1 => !FOREIGN KEY
		UPDATE p SET id = 9 WHERE id = 2 => !FOREIGN KEY
		UPDATE p SET id = 9 WHERE id = 3
		SELECT p FROM following => [[9]]
		DELETE FROM p WHERE id = 2
		SELECT changes(), count(*) FROM cascading => [[1 0]]
		BEGIN
		INSERT INTO following VALUES ('b', 7)
		COMMIT => !FOREIGN KEY
		INSERT INTO p (id) VALUES (7)
		COMMIT
		SELECT id FROM following ORDER BY id => [["a"] ["b"]]`)
}

func TestSavepoints(t *testing.T) {
	Play(t, Found(t, family), `
		SAVEPOINT outer
		INSERT INTO p (id, n) VALUES (1, 10)
		SAVEPOINT inner
		UPDATE p SET n = n + 5
		INSERT INTO p (id) VALUES (2)
		ROLLBACK TO inner
		INSERT INTO p (id) VALUES (3), (1) => !UNIQUE
		INSERT OR FAIL INTO p (id) VALUES (4), (1) => !UNIQUE
		RELEASE inner
		RELEASE outer
		ROLLBACK => !no transaction is active
		SELECT id, n FROM p => [[1 10] [4 0]]`)
}

func TestAReleaseThatFailsLeavesItsTransactionOpen(t *testing.T) {
	Play(t, Found(t, family), `
		INSERT INTO p (id) VALUES (1)
		SAVEPOINT "A"
		SAVEPOINT b
		SAVEPOINT a
		INSERT INTO following VALUES ('x', 7)
		RELEASE a
		RELEASE a => !FOREIGN KEY
		DELETE FROM p
		ROLLBACK TO b
		INSERT INTO following VALUES ('y', 8)
		RELEASE SAVEPOINT a; => !FOREIGN KEY
		INSERT INTO p (id) VALUES (8)
		RELEASE a
		ROLLBACK => !no transaction is active
		SELECT id, (SELECT count(*) FROM p) FROM following => [["y" 2]]`)
}

func TestDeferringKeysInOneTransactionSparesNoRestrictInTheNext(t *testing.T) {
	db := Found(t, `
		CREATE TABLE p (id INTEGER PRIMARY KEY, v INT);
		CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE RESTRICT);`)
	Play(t, db, `
		INSERT INTO p VALUES (1, 0)
		INSERT INTO c VALUES (1, 1)`)
	const replace = `REPLACE INTO p VALUES (1, ?)`
	must(db.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: `PRAGMA defer_foreign_keys = ON`}, {SQL: replace, Args: []any{1}}}}))
	_, err := db.Exec(t.Context(), replace, 2)
	WantCode(t, tidewatch.ErrConstraint, err)
}

func TestNoQuerySetsAPragmaForOthers(t *testing.T) {
	Play(t, Found(t, family), `
		EXPLAIN PRAGMA case_sensitive_like = 1; sqlite_master => !forbidden
		EXPLAIN QUERY PLAN PRAGMA legacy_alter_table = 1; sqlite_master => !forbidden
		PRAGMA foreign_keys = ''
		PRAGMA foreign_keys => [[1]]
		PRAGMA legacy_alter_table => [[0]]
		SELECT name FROM sqlite_master WHERE name LIKE 'PLAIN' => [["plain"]]`)
}

func TestAMissingRowIDDoesNotFallToAnOuterQuery(t *testing.T) {
	Play(t, Found(t, `
		CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT);
		CREATE TABLE msgs (id TEXT PRIMARY KEY, user INT);
		CREATE TABLE orders (id TEXT PRIMARY KEY, oid INT);
		CREATE VIEW latest AS SELECT (SELECT id FROM msgs WHERE user = users.id ORDER BY rowid DESC) AS id FROM users;
		CREATE TRIGGER tidy AFTER DELETE ON orders BEGIN DELETE FROM users WHERE NOT EXISTS (SELECT 1 FROM msgs WHERE _rowid_ > 1); END;`), `
		INSERT INTO users VALUES (1, 'ann')
		INSERT INTO msgs VALUES ('a', 1), ('b', 1)
		INSERT INTO orders VALUES ('o', 5)
		SELECT (SELECT count(rowid) FROM msgs WHERE user = users.id) FROM users => !msgs has no rowid
		DELETE FROM users WHERE NOT EXISTS (SELECT 1 FROM main.msgs m WHERE (SELECT "OID") > 1) => !msgs has no rowid
		SELECT * FROM latest => !msgs has no rowid
		DELETE FROM orders => !msgs has no rowid
		DELETE FROM users WHERE rowid IN (SELECT rowid AS rowid FROM msgs) => !msgs has no rowid
		SELECT (SELECT count(*) FROM 'msgs' t WHERE t.rowid > 1) FROM users t => !msgs has no rowid
		SELECT (SELECT count(*) FROM tidewatch_grants), (SELECT max(rowid) FROM msgs) FROM users => !msgs has no rowid
		SELECT * FROM (SELECT oid FROM (SELECT * FROM orders), msgs), (SELECT id oid FROM msgs) LIMIT 1 => [[5 "a"]]
		UPDATE msgs SET user = u.id FROM (SELECT rowid AS id FROM users) u
		SELECT (SELECT count(*) FROM msgs WHERE user = users.rowid), rowid FROM users => [[2 1]]
		SELECT (SELECT oid FROM msgs, orders), (SELECT id AS oid FROM msgs ORDER BY oid DESC) FROM users => [[5 "b"]]
		SELECT count(*) FROM msgs WHERE user IN (SELECT user FROM msgs INTERSECT SELECT rowid FROM users) => [[2]]`)
}

func TestAMissingRowIDIsNoticedBesideASystemTableOrAnAlias(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE users (id INTEGER PRIMARY KEY); CREATE TABLE msgs (id TEXT PRIMARY KEY, user INT); CREATE TABLE orders (id TEXT PRIMARY KEY, oid INT)`), `
		INSERT INTO msgs VALUES ('a', 2)
		SELECT (SELECT count(*) FROM msgs t WHERE t.rowid > 1) FROM users t WHERE EXISTS (SELECT 1 FROM tidewatch_grants) => !msgs has no rowid
		SELECT id, user AS oid FROM msgs WHERE oid = 2 => !msgs has no rowid
		SELECT user AS oid FROM msgs ORDER BY oid => [[2]]
		SELECT count(oid) FROM orders JOIN tidewatch_grants ON key = oid => [[0]]
		SELECT name FROM sqlite_master WHERE name = 'tidewatch_grants' => []`)
}

func TestAnInsertFromSeveralArmsKeepsEachArmsValues(t *testing.T) {
	Play(t, Found(t, `
		CREATE TABLE gauges (level REAL, total INTEGER);
		CREATE TABLE readings (id INTEGER PRIMARY KEY, label TEXT);
		CREATE TABLE words (word TEXT COLLATE NOCASE);`), `
		INSERT INTO words VALUES ('a'), ('A')
		INSERT INTO gauges VALUES (1.5, 1799164800000000001)
		INSERT INTO readings SELECT 1, level FROM gauges UNION ALL SELECT 2, total FROM gauges ORDER BY level
		INSERT INTO readings WITH g AS (SELECT * FROM gauges) SELECT 3, level FROM g WHERE 0 UNION SELECT 4, 5 LIMIT 2
		INSERT INTO readings VALUES (5, (SELECT level FROM gauges)), (6, max(6, 1))
		INSERT INTO readings VALUES (7, (SELECT level FROM gauges)), (8, 8) EXCEPT SELECT 7, 1.5 WHERE 1 ON CONFLICT DO NOTHING
		INSERT INTO readings VALUES (9, NULL), (10, CAST(1 AS REAL)), (11, 11)
		SELECT label FROM readings ORDER BY id => [["1.5"] ["1799164800000000001"] ["5"] ["1.5"] ["6"] ["8"] [NULL] ["1.0"] ["11"]]
		INSERT INTO readings (label) SELECT word FROM words UNION SELECT 'b' ORDER BY 1 COLLATE BINARY
		SELECT changes() => [[2]]`)
}

func TestGeneratedKeysAndConflictClauses(t *testing.T) {
	Play(t, Found(t, family), `
		INSERT OR IGNORE INTO p (size) VALUES (1), (-1) RETURNING size => [[1]]
		SELECT size FROM p WHERE id = last_insert_rowid() => [[1]]
		INSERT OR IGNORE INTO p VALUES (NULL, 0, 2)
		INSERT INTO p DEFAULT VALUES
		SELECT count(*) FROM p WHERE rowid BETWEEN 1000 AND 9007199254740991 => [[3]]
		INSERT OR IGNORE INTO following VALUES (NULL, NULL) => !NOT NULL
		INSERT INTO following VALUES ('a', NULL)
		SELECT last_insert_rowid() => !use RETURNING`)
}

func TestARetryGetsTheFirstResults(t *testing.T) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, family))
	var answers []string
	for range 2 {
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
		for i, sql := range []string{`INSERT INTO p (size) VALUES (5) RETURNING id, 0.5, x'00'`, `DELETE FROM plain`} {
			request := tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: sql}}, RequestID: fmt.Sprint(i)}
			result := must(db.Write(t.Context(), request)).Results[0]
			if i == 0 && *result.LastInsertID != result.Rows[0][0].Int() {
				t.Errorf("the last insert's id is %d, and it returned %v", *result.LastInsertID, result.Rows)
			}
			answers = append(answers, fmt.Sprint(result.Columns, result.Rows, result.RowsAffected))
		}
		must(0, db.Close())
	}
	if answers[0] != answers[2] || answers[1] != answers[3] {
		t.Errorf("the answers were %q", answers)
	}
}

func TestRacingClientsAreSerial(t *testing.T) {
	db := Found(t, family)
	ctx := t.Context()
	Play(t, db, `INSERT INTO p (id, size) VALUES (1, 1)`)
	const clients, rounds = 6, 20
	var racers sync.WaitGroup
	for client := range clients {
		racers.Go(func() {
			for done := 0; done < rounds; {
				if client%2 == 0 {
					must(db.Exec(ctx, `UPDATE p SET size = size + 1`))
					done++
					continue
				}
				tx := must(db.Begin(ctx))
				size := must(tx.Query(ctx, `SELECT size FROM p`)).Rows[0][0].Int()
				if _, err := tx.Exec(ctx, `UPDATE p SET size = ?`, size+1); !errors.Is(err, tidewatch.ErrOverloaded) {
					must(tx.Commit())
					done++
				}
				tx.Rollback()
			}
		})
	}
	racers.Wait()
	Play(t, db, fmt.Sprintf(`SELECT size FROM p => [[%d]]`, 1+clients*rounds))
}

func TestAnIdleTransactionGivesWay(t *testing.T) {
	t.Parallel()
	db := Found(t, family)
	tx := must(db.Begin(t.Context()))
	must(tx.Exec(t.Context(), `INSERT INTO p (id) VALUES (1)`))
	Play(t, db, `INSERT INTO p (id) VALUES (2)`)
	WantCode(t, tidewatch.ErrTimeout, second(tx.Commit()))
	Play(t, db, `SELECT id FROM p => [[2]]`)
}

// Each of these is a single instruction of SQLite's, which would run for many minutes.
func TestOneLongCallStopsAtItsLimit(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("SQLite cannot be halted here")
	}
	db := Found(t, family)
	const text = `printf('%.*c', 8000000, 'a')`
	for _, call := range []string{
		`instr(` + text + `, printf('%.*cb', 4000000, 'a'))`,
		text + ` LIKE printf('%%%.*cb', 40000, 'a')`,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		WantCode(t, tidewatch.ErrTimeout, second(db.Exec(ctx, `INSERT INTO p (n) SELECT `+call)))
		cancel()
		ctx, cancel = context.WithTimeout(t.Context(), 500*time.Millisecond)
		WantCode(t, tidewatch.ErrTimeout, second(db.Query(ctx, `SELECT `+call)))
		cancel()
	}
	Play(t, db, `INSERT INTO p (id) VALUES (1) RETURNING (SELECT count(*) FROM p) => [[1]]`)
}

func TestAReferenceNeedsExactlyItsParent(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE p (id INTEGER PRIMARY KEY, boss INTEGER REFERENCES p ON DELETE SET NULL);
		CREATE TABLE names (name TEXT COLLATE NOCASE PRIMARY KEY); CREATE TABLE uses (name REFERENCES names)`), `
		REPLACE INTO p VALUES (2, 4) => !FOREIGN KEY
		INSERT INTO p VALUES (2, 2)
		REPLACE INTO p VALUES (2, 4) => !FOREIGN KEY
		INSERT INTO names VALUES ('Ann')
		INSERT INTO uses VALUES ('ANN') => !exactly that key
		INSERT INTO uses VALUES ('Ann') RETURNING * => [["Ann"]]
		UPDATE names SET name = 'ANN' => !exactly that key
		INSERT INTO names VALUES ('Bo'), ('Cy')
		UPDATE OR REPLACE names SET name = 'Cy' WHERE name > 'Ann' => !one row at a time`)
}

func TestTriggersAndCyclesBreakNoForeignKey(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE teams (id INTEGER PRIMARY KEY, lead INTEGER REFERENCES people ON DELETE SET NULL);
		CREATE TABLE people (id INTEGER PRIMARY KEY, team INTEGER REFERENCES teams ON DELETE CASCADE, tenured INT);
		CREATE TRIGGER stay BEFORE DELETE ON people WHEN old.tenured BEGIN SELECT RAISE(IGNORE); END`), `
		BEGIN
		REPLACE INTO teams VALUES (1, 9) => !FOREIGN KEY
		ROLLBACK
		INSERT INTO teams VALUES (1, NULL), (2, NULL)
		INSERT INTO people VALUES (1, 1, 1), (2, 2, 0)
		REPLACE INTO teams VALUES (1, NULL) => !update the parent instead
		REPLACE INTO teams VALUES (2, NULL)
		SELECT id FROM people => [[1]]`)
}

func TestMovingRowsThatPointAtEachOtherOrphansNoChild(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE p (id INTEGER PRIMARY KEY, boss INTEGER REFERENCES p ON DELETE SET NULL ON UPDATE SET NULL);
		CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE RESTRICT)`), `
		INSERT INTO p VALUES (1, 1), (3, NULL), (4, 1), (5, NULL)
		INSERT INTO c VALUES (1, 1)
		UPDATE OR REPLACE p SET id = id - 1 => !FOREIGN KEY
		SELECT * FROM c => [[1 1]]`)
}

func TestRestrictStopsADropAsItStopsADelete(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, boss INTEGER REFERENCES t ON DELETE RESTRICT)`), `
		INSERT INTO t VALUES (1, NULL), (2, 1)
		DROP TABLE t => !FOREIGN KEY
		DELETE FROM t WHERE id = 2
		DROP TABLE t`)
}

func TestACascadeThatFailsHalfwaySavesNothing(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (id INTEGER PRIMARY KEY, p INTEGER REFERENCES p ON DELETE CASCADE);
		CREATE TRIGGER stay BEFORE DELETE ON c BEGIN SELECT RAISE(FAIL, 'no'); END`), `
		INSERT INTO p VALUES (1)
		INSERT INTO c VALUES (1, 1)
		BEGIN
		DELETE FROM p WHERE id = 1 => !FOREIGN KEY
		SELECT * FROM p, c => [[1 1 1]]
		INSERT INTO p VALUES (2)
		COMMIT
		SELECT * FROM p, c ORDER BY p.id => [[1 1 1] [2 1 1]]`)
}

func TestARenameKeepsTheOrderOfTriggers(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE log (line TEXT); CREATE TABLE notes (body TEXT);
		CREATE TRIGGER b AFTER INSERT ON notes BEGIN INSERT INTO log VALUES (new.body); END;
		CREATE TRIGGER a AFTER INSERT ON notes BEGIN SELECT RAISE(IGNORE); END`), `
		INSERT INTO notes VALUES ('before')
		ALTER TABLE notes RENAME body TO words
		INSERT INTO notes VALUES ('after')
		SELECT count(*) FROM log => [[0]]`)
}

func TestAClientChangesTheSchema(t *testing.T) {
	Play(t, Found(t, family), `
		CREATE TABLE posts (id INTEGER PRIMARY KEY, author REFERENCES people, title VARCHAR(80), at DATETIME DEFAULT CURRENT_TIMESTAMP)
		INSERT INTO posts (title) VALUES ('early') => !no such table
		BEGIN
		CREATE TABLE people (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT NOT NULL)
		CREATE VIEW bylines AS SELECT name, title FROM posts JOIN people ON people.id = author
		CREATE TRIGGER welcome AFTER INSERT ON people BEGIN INSERT INTO posts (author, title) VALUES (new.id, 'Hello, ' || new.name); END
		INSERT INTO people (name) VALUES ('Ann')
		SAVEPOINT s
		ALTER TABLE posts DROP COLUMN at
		SELECT at FROM posts => !no such column
		DROP VIEW bylines
		ROLLBACK TO s
		ALTER TABLE people RENAME name TO called
		ALTER TABLE people RENAME TO authors
		INSERT INTO authors (called) VALUES ('Bo')
		COMMIT
		SELECT * FROM bylines ORDER BY 1 => [["Ann" "Hello, Ann"] ["Bo" "Hello, Bo"]]
		SELECT count(at) FROM posts => [[2]]
		CREATE TABLE IF NOT EXISTS posts (other)
		CREATE TRIGGER broken AFTER INSERT ON posts BEGIN SELEC 1; END => !syntax error
		CREATE UNIQUE INDEX one ON authors (called) => !have values
		SELECT name FROM pragma_table_info('authors') => [["id"] ["called"]]
		PRAGMA foreign_key_list(posts) => [[0 0 "authors" "author" "id" "NO ACTION" "NO ACTION" "NONE"]]
		SELECT type, name FROM sqlite_master WHERE tbl_name IN ('authors', 'bylines') => [["table" "authors"] ["view" "bylines"] ["trigger" "welcome"]]
		CREATE TABLE applied (id SERIAL PRIMARY KEY, hash text)
		INSERT INTO applied (hash) VALUES ('x') RETURNING typeof(id) => [["integer"]]
		CREATE TABLE __new_posts (id INTEGER PRIMARY KEY, title TEXT)
		DROP TABLE posts => !seems to be a copy`)
}

func TestFullTextIndexesKeepThemselves(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE notes (id TEXT PRIMARY KEY, body TEXT);
		CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes');
		CREATE TRIGGER feed AFTER INSERT ON notes BEGIN INSERT INTO search (rowid, body) VALUES (new.rowid, new.body); END`), `
		BEGIN
		INSERT INTO notes VALUES ('a', 'the river is rising'), ('b', 'no water')
		SELECT count(*) FROM search('river') => [[1]]
		COMMIT
		UPDATE notes SET body = 'river water' WHERE id = 'b'
		INSERT INTO search (search) VALUES ('rebuild')
		ALTER TABLE notes RENAME TO memos
		DELETE FROM memos WHERE id = 'a'
		SELECT id, highlight(search, 0, '[', ']') FROM search JOIN memos ON memos.rowid = search.rowid WHERE search MATCH 'river' => [["b" "[river] water"]]`)
}

func TestSQLKnowsWhoWrites(t *testing.T) {
	db := Found(t, `CREATE ROLE clerk GRANTED BY founder; CREATE TABLE t (id TEXT PRIMARY KEY, who TEXT DEFAULT (author()), n COUNTER)`)
	Play(t, db, `
		INSERT INTO t (id) VALUES ('a')
		UPDATE t SET n = n + 1
		SELECT has_role('clerk', 'north'), who = author(), tidewatch_author('t', id) = who FROM t => [[1 1 1]]
		SELECT abs(tidewatch_time('t', 'a') / 1000 - unixepoch()) < 600, tidewatch_time('t', 'none') => [[1 NULL]]
		SELECT has_role('nobody') => !no role`)
}

func TestDroppingAForeignKeyBringsNoRowBack(t *testing.T) {
	const parent = `CREATE TABLE p (id INTEGER PRIMARY KEY);`
	db := Found(t, parent+`CREATE TABLE c (id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE, q REFERENCES p ON DELETE SET NULL)`)
	Play(t, db, `
		INSERT INTO p VALUES (1), (2)
		INSERT INTO c VALUES (1, 1, 2), (2, 2, 1)
		BEGIN
		DELETE FROM p WHERE id = 1
		ALTER TABLE c DROP COLUMN p => !commit those first
		COMMIT
		SELECT table_name, key, hidden, row ->> 'q' FROM tidewatch_hidden WHERE reason LIKE '%has gone' ORDER BY key => [["c" "[1]" 1 2] ["c" "[2]" 0 1]]
		ALTER TABLE c DROP COLUMN p
		SELECT * FROM c => [[2 NULL]]`)
	must(db.Do(t.Context(), tidewatch.Action{Schema: parent + `CREATE TABLE c (id INTEGER PRIMARY KEY, q)`}))
	Play(t, db, `
		SELECT * FROM c => [[2 NULL]]
		SELECT count(*) FROM tidewatch_hidden => [[0]]`)
}

func TestACommitWhoseContextHasEndedSavesNothing(t *testing.T) {
	db := Found(t, family)
	session := db.Session()
	defer session.Close()
	must(session.Run(t.Context(), `BEGIN`))
	must(session.Run(t.Context(), `INSERT INTO p (id) VALUES (1)`))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	WantCode(t, tidewatch.ErrTimeout, second(session.Run(ended, `COMMIT`)))
	must(session.Run(ended, `ROLLBACK`))
	Play(t, db, `SELECT id FROM p => []`)
}

func TestSQLiteMasterCannotBeJoinedWithATable(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE kept (name TEXT PRIMARY KEY); CREATE TABLE json_kept (name TEXT); CREATE VIEW seen AS SELECT * FROM kept;
		CREATE VIRTUAL TABLE search USING fts5(name, content = 'kept')`), `
		INSERT INTO kept VALUES ('kept')
		SELECT m.name FROM sqlite_master m JOIN kept k ON k.name = m.name => !no other table
		SELECT name FROM sqlite_master JOIN kept USING (name) => !no other table
		SELECT name FROM sqlite_master NATURAL JOIN kept => !no other table
		SELECT name FROM sqlite_master NATURAL JOIN seen => !no other table
		SELECT name FROM sqlite_master JOIN search USING (name) => !no other table
		SELECT j.name FROM sqlite_master, json_kept j => !no other table
		SELECT name FROM pragma_table_list JOIN kept USING (name) => !no other table
		SELECT p.name FROM sqlite_master m, pragma_table_info(m.name) p WHERE m.name = 'kept' => [["name"]]`)
}

func TestEveryKindOfKeyHasAHistory(t *testing.T) {
	for kind, key := range map[string]any{"UUID": "7f3a-01", "DATE": "2027-01-04", "NUMERIC": "7", "": 7, "REAL": 7, "BLOB": []byte{7}} {
		db := Found(t, `CREATE TABLE t (id `+kind+` PRIMARY KEY)`)
		must(db.Exec(t.Context(), `INSERT INTO t VALUES (?)`, key))
		if writes, err := db.History(t.Context(), "t", key); len(writes) != 1 {
			t.Errorf("a key of the type %q has %d writes: %v", kind, len(writes), err)
		}
	}
}

func TestAReferenceThatReadsNullHasNotWon(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, up TEXT REFERENCES t ON DELETE SET NULL)`)
	winners := func() (columns []string) {
		for _, write := range must(db.History(t.Context(), "t", "child")) {
			for _, set := range write.Sets {
				if set.Won {
					columns = append(columns, set.Column)
				}
			}
		}
		return columns
	}
	Play(t, db, `INSERT INTO t VALUES ('parent', '', NULL), ('child', 'kept', 'parent')`)
	before := winners()
	Play(t, db, `DELETE FROM t WHERE id = 'parent'`)
	if got := fmt.Sprint(before, winners()); got != "[note up] [note]" {
		t.Errorf("before and after the parent's delete, the sets that have won are %s", got)
	}
}

func TestViewsMayAskWhoWroteARow(t *testing.T) {
	db := Found(t, `CREATE TABLE tasks (id TEXT PRIMARY KEY, next TEXT REFERENCES tasks);
		CREATE VIEW task AS SELECT id, tidewatch_author('tasks', id) AS who FROM tasks;
		CREATE VIEW mine AS SELECT id FROM task WHERE who = author();
		CREATE VIEW lost AS SELECT * FROM tidewatch_hidden;
		CREATE VIEW losses AS SELECT count(*) FROM lost`)
	Play(t, db, `
		INSERT INTO tasks VALUES ('a', NULL)
		SELECT id FROM mine => [["a"]]
		INSERT INTO tasks VALUES ('b', NULL)
		SELECT * FROM losses => [[0]]`)
	heads := must(db.Status()).Heads
	WantRows(t, `[[2]]`, must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT count(*) AS task FROM tasks`, At: heads})))
	for _, view := range []string{"mine", "losses"} {
		WantCode(t, tidewatch.ErrBadRequest, second(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT * FROM ` + view, At: heads})))
	}
}

// This test is not parallel, since under the race detector its last query takes seconds of a statement's time.
func TestHiddenRowsMayExceedOneResult(t *testing.T) {
	db := Found(t, `CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE, body TEXT)`)
	Play(t, db, `INSERT INTO p VALUES (1)`)
	for i := range 24 { // As JSON, each of these characters takes six bytes.
		must(db.Exec(t.Context(), `INSERT INTO c VALUES (?, 1, printf('%.*c', 500000, char(1)))`, i))
	}
	Play(t, db, `
		DELETE FROM p
		SELECT key FROM tidewatch_hidden LIMIT 1 => [["[0]"]]
		SELECT count(*) FROM tidewatch_hidden WHERE table_name = 'c' => [[24]]
		SELECT row FROM tidewatch_hidden => !too large`)
}

func TestASearchDoesNotFindARowThatWasReplaced(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE notes (name TEXT PRIMARY KEY, tag TEXT UNIQUE, body TEXT);
		CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes');
		CREATE TABLE counts (n INTEGER);
		CREATE TRIGGER counting AFTER INSERT ON notes BEGIN INSERT INTO counts SELECT count(*) FROM search('flooded') WHERE new.body = 'open'; END`), `
		INSERT INTO notes VALUES ('a', '1', 'flooded'), ('b', '2', 'flooded'), ('c', '3', 'flooded'), ('d', '4', 'dry')
		BEGIN
		DELETE FROM counts
		SAVEPOINT s
		REPLACE INTO notes VALUES ('a', '2', 'open')
		SELECT n FROM counts => [[1]]
		UPDATE OR REPLACE notes SET tag = '3' WHERE name = 'd'
		SELECT count(*) FROM search('flooded') => [[0]]
		SELECT body FROM search ORDER BY 1 => [["dry"] ["open"]]
		ROLLBACK TO s
		SELECT count(*) FROM search('flooded') => [[3]]
		CREATE TABLE more (id INTEGER)
		REPLACE INTO notes VALUES ('a', '1', 'open')
		SELECT count(*) FROM search('flooded') => [[2]]
		COMMIT
		SELECT count(*) FROM search('flooded') => [[2]]`)
}

func TestOpenTransactionsKeepNoWriteOut(t *testing.T) {
	t.Parallel()
	db := Found(t, family)
	holdAll := func(prepare func(*tidewatch.Session)) {
		for {
			session := db.Session()
			t.Cleanup(session.Close)
			prepare(session)
			if _, err := session.Run(t.Context(), `BEGIN`); err != nil {
				WantCode(t, tidewatch.ErrOverloaded, err)
				return
			}
		}
	}
	holdAll((*tidewatch.Session).ForbidWrites)
	Play(t, db, `
		PRAGMA foreign_keys = ON
		BEGIN
		INSERT INTO p (id, size) VALUES (1, 1)
		COMMIT`)

	holdAll(func(*tidewatch.Session) {})
	Play(t, db, `
		INSERT INTO p (id) VALUES (2)
		CREATE TABLE more (id INTEGER)`)
	var clients sync.WaitGroup
	for range 40 {
		clients.Go(func() {
			session := db.Session()
			defer session.Close()
			for _, sql := range []string{`BEGIN IMMEDIATE`, `UPDATE p SET size = size + 1`, `COMMIT`} {
				if _, err := session.Run(t.Context(), sql); err != nil {
					t.Errorf("%s: %v", sql, err)
					return
				}
			}
		})
	}
	clients.Wait()
	Play(t, db, `SELECT size FROM p WHERE id = 1 => [[41]]`)
}

// SQLite runs one scan for each arm of the OR, and must not take rows of different scans for one.
func TestAQueryThatCombinesScansFindsEveryHiddenRow(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE p (id INTEGER PRIMARY KEY);
		CREATE TABLE c (id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE);
		CREATE TABLE d (id INTEGER PRIMARY KEY, p REFERENCES p ON DELETE CASCADE)`), `
		INSERT INTO p VALUES (1)
		INSERT INTO c VALUES (1, 1), (2, 1), (3, 1)
		INSERT INTO d VALUES (1, 1), (2, 1)
		DELETE FROM p
		SELECT count(*) FROM tidewatch_hidden => [[5]]
		SELECT count(*) FROM tidewatch_hidden WHERE (table_name = 'c' AND hidden = 1) OR (table_name = 'd' AND key <> '') => [[5]]
		SELECT count(*) FROM (SELECT 'd' n) RIGHT JOIN tidewatch_hidden ON table_name = n WHERE n IS NULL AND table_name = 'c' => [[3]]`)
}

// Requests share no connection, so the second cannot know what the first inserted. Zero would be saved as a key.
func TestARequestDoesNotGuessAtWhatAnEarlierOneDid(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE tasks (id INTEGER PRIMARY KEY); CREATE TABLE notes (n INTEGER)`)
	const task = `INSERT INTO tasks VALUES (7)`
	must(db.Exec(t.Context(), task))
	for _, function := range []string{"last_insert_rowid()", "changes()"} {
		if _, err := db.Exec(t.Context(), `INSERT INTO notes VALUES (`+function+`)`); err == nil {
			t.Errorf("a write has saved %s", function)
		}
		if rows, err := db.Query(t.Context(), `SELECT `+function); err == nil {
			t.Errorf("a query gives %v for %s", rows.Rows, function)
		}
	}
	must(db.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{
		{SQL: `INSERT INTO tasks VALUES (8)`}, {SQL: `INSERT INTO notes VALUES (last_insert_rowid() * 10 + changes())`},
	}}))
	WantRows(t, `[[81]]`, must(db.Query(t.Context(), `SELECT n FROM notes`)))
}

func TestChangesInATriggerCountsItsOwnStatementThatChangedNothing(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE sales (item TEXT); CREATE TABLE totals (item TEXT PRIMARY KEY, n INTEGER);
		CREATE TRIGGER tally AFTER INSERT ON sales BEGIN
			UPDATE totals SET n = n + 1 WHERE item = new.item;
			INSERT INTO totals SELECT new.item, 1 WHERE changes() = 0;
		END`)
	must(db.Exec(t.Context(), `INSERT INTO sales VALUES ('a')`))
	must(db.Write(t.Context(), tidewatch.Transaction{Statements: []tidewatch.Statement{
		{SQL: `INSERT INTO sales VALUES ('a')`}, {SQL: `INSERT INTO sales VALUES ('b')`},
	}}))
	WantRows(t, `[["a" 2] ["b" 1]]`, must(db.Query(t.Context(), `SELECT * FROM totals ORDER BY item`)))
	if rows, err := db.Query(t.Context(), `SELECT total_changes()`); err == nil {
		t.Errorf("a query gives %v for total_changes()", rows.Rows)
	}
}

func TestChangesInATriggerCountsItsWriteToAView(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE sales (item TEXT); CREATE TABLE totals (item TEXT PRIMARY KEY, n INTEGER);
		CREATE VIEW shown AS SELECT * FROM totals;
		CREATE TRIGGER through INSTEAD OF UPDATE ON shown BEGIN UPDATE totals SET n = new.n WHERE item = old.item; END;
		CREATE TRIGGER tally AFTER INSERT ON sales BEGIN
			UPDATE shown SET n = n + 1 WHERE item = new.item;
			INSERT INTO totals SELECT new.item, 1 WHERE changes() = 0 AND total_changes() >= 0;
		END`)
	must(db.Exec(t.Context(), `INSERT INTO sales VALUES ('a')`))
	WantRows(t, `[["a" 1]]`, must(db.Query(t.Context(), `SELECT * FROM totals`)))
}

func TestTheFirstListOfTablesMayHaveAView(t *testing.T) {
	t.Parallel()
	for _, query := range []string{`SELECT * FROM pragma_table_list`, `PRAGMA table_list`} {
		db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, n INTEGER); CREATE VIEW v AS SELECT * FROM t`)
		if rows := fmt.Sprint(must(db.Query(t.Context(), query)).Rows); !strings.Contains(rows, `"v" "view" 2`) {
			t.Errorf("%s gives %s", query, rows)
		}
		WantCode(t, tidewatch.ErrForbidden, second(db.Query(t.Context(), `SELECT * FROM pragma_table_list, v`)))
	}
}

func TestAStatementAfterAPragmaIsRefusedAndNotDropped(t *testing.T) {
	t.Parallel()
	db, _ := TwoFounded(t, `CREATE TABLE t (id TEXT PRIMARY KEY)`, `INSERT INTO t VALUES ('k')`)
	for _, pragma := range []string{"foreign_keys = ON", "busy_timeout == 5", "main.cache_size = -2000", "journal_mode('wal')", "defer_foreign_keys = ON"} {
		must(db.Exec(t.Context(), "; PRAGMA "+pragma+";; -- alone"))
		_, err := db.Exec(t.Context(), "PRAGMA "+pragma+"; INSERT INTO t VALUES ('l')")
		WantCode(t, tidewatch.ErrSyntax, err)
		_, err = db.Query(t.Context(), "PRAGMA "+pragma+"; SELECT 1")
		WantCode(t, tidewatch.ErrSyntax, err)
		_, err = db.Exec(t.Context(), "PRAGMA "+pragma+"\nINSERT INTO t VALUES ('l');")
		WantCode(t, tidewatch.ErrSyntax, err)
	}
}

func TestATransactionDoesNotGuessAnEarlierRequestsRowID(t *testing.T) {
	t.Parallel()
	db, _ := TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, earlier INTEGER)`, `INSERT INTO t (id) VALUES (7)`)
	tx := must(db.Begin(t.Context()))
	defer tx.Rollback()
	if _, err := tx.Exec(t.Context(), `INSERT INTO t VALUES (8, last_insert_rowid())`); err == nil {
		t.Error("the transaction took a row id of which it knows nothing")
	}
	must(tx.Exec(t.Context(), `INSERT INTO t (id) VALUES (9)`))
	if got := must(tx.Query(t.Context(), `SELECT last_insert_rowid()`)).Rows[0][0].Int(); got != 9 {
		t.Errorf("its own last row id is %d", got)
	}
}

func TestForeignKeyCheckDoesNotPassABrokenKey(t *testing.T) {
	t.Parallel()
	db, _ := TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, parent INTEGER REFERENCES t DEFERRABLE INITIALLY DEFERRED)`, `INSERT INTO t (id) VALUES (1)`)
	tx := must(db.Begin(t.Context()))
	defer tx.Rollback()
	must(tx.Exec(t.Context(), `INSERT INTO t VALUES (2, 3)`))
	_, err := tx.Query(t.Context(), `PRAGMA foreign_key_check`)
	WantCode(t, tidewatch.ErrConstraint, err)
	must(tx.Exec(t.Context(), `INSERT INTO t VALUES (3, 1)`))
	must(tx.Query(t.Context(), `PRAGMA foreign_key_check`))
	must(tx.Commit())
}

func TestACountFromAQueryOfATriggersRowIsNoAddition(t *testing.T) {
	db := Found(t, `
		CREATE TABLE stock (id TEXT PRIMARY KEY, qty COUNTER);
		CREATE TABLE counts (id TEXT PRIMARY KEY, found INT);
		CREATE TRIGGER take AFTER INSERT ON counts BEGIN UPDATE stock SET qty = c.total FROM (SELECT new.found AS total) c; END;`)
	Play(t, db, `
		INSERT INTO stock VALUES ('rice', 100)
		INSERT INTO counts VALUES ('monday', 100)
		SELECT qty FROM stock => [[100]]`)
	WantCode(t, tidewatch.ErrConstraint, second(db.Exec(t.Context(), `INSERT INTO counts VALUES ('tuesday', 40)`)))
}
