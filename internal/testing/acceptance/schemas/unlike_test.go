package schemas_test

import (
	"strings"
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAStatementIsRefusedIfAKeyMovesBeforeItIsVisited(t *testing.T) {
	t.Parallel()
	for _, search := range []string{"", "CREATE VIRTUAL TABLE search USING fts5(task, content = queue);"} {
		Play(t, Found(t, `CREATE TABLE queue (list TEXT, pos INT, task TEXT, done INT, PRIMARY KEY (list, pos));`+search+`
			CREATE TRIGGER close_gap AFTER DELETE ON queue BEGIN UPDATE queue SET pos = pos - 1 WHERE list = old.list AND pos > old.pos; END;
			CREATE TABLE sweeps (n INT);
			CREATE TRIGGER sweep AFTER INSERT ON sweeps BEGIN DELETE FROM queue WHERE done; END`), `
			INSERT INTO queue VALUES ('l', 1, 'sandbags', 1), ('l', 2, 'soup', 1), ('l', 3, 'insulin', 0), ('l', 4, 'blankets', 0)
			DELETE FROM queue WHERE done => !yet to reach
			DELETE FROM queue => !yet to reach
			INSERT INTO sweeps VALUES (1) => !yet to reach
			DELETE FROM queue AS q WHERE task = 'soup' OR EXISTS (SELECT 1 FROM sweeps WHERE n = q.pos) RETURNING pos => [[2]]
			INSERT INTO sweeps VALUES (1)
			SELECT pos, task FROM queue ORDER BY pos => [[1 "insulin"] [2 "blankets"]]`)
	}
	Play(t, Found(t, `CREATE TABLE places (org TEXT, id REAL, parent REAL, note TEXT, PRIMARY KEY (org, id), FOREIGN KEY (org, parent) REFERENCES places ON UPDATE CASCADE)`), `
		INSERT INTO places VALUES ('north', 1, NULL, ''), ('north', 2, 1, '')
		UPDATE places SET org = 'south', note = 'moved' WHERE org = 'north' => !yet to reach
		UPDATE places SET org = new_org FROM (SELECT 'south' AS new_org) WHERE parent IS NULL
		SELECT org FROM places => [["south"] ["south"]]`)
}

func TestOrIgnoreSkipsNoRowForAKeyThatSQLiteWouldTake(t *testing.T) {
	t.Parallel()
	Play(t, Found(t, `CREATE TABLE settings (id INTEGER PRIMARY KEY CHECK (id = 1), hotline TEXT);
		CREATE TABLE notes (id INTEGER PRIMARY KEY CHECK (id > 0), body TEXT CHECK (body IS NOT NULL)); CREATE TABLE pairs (k TEXT PRIMARY KEY, v);
		CREATE TABLE one (id INTEGER PRIMARY KEY, v INT, CHECK (id = 1 AND v > 0)); CREATE TABLE tree (id INTEGER PRIMARY KEY, up INT, CHECK (up <> id))`), `
		INSERT OR IGNORE INTO settings DEFAULT VALUES => !generated keys are random
		INSERT OR IGNORE INTO settings (id) VALUES (1) RETURNING id => [[1]]
		INSERT OR IGNORE INTO notes (body) VALUES ('a'), (NULL) RETURNING body => [["a"]]
		INSERT OR IGNORE INTO one (v) VALUES (1) => !generated keys are random
		INSERT OR IGNORE INTO tree (up) VALUES (1) RETURNING up => [[1]]
		INSERT INTO pairs VALUES ('a', 1)
		UPDATE OR IGNORE pairs SET (k, v) = (SELECT NULL, 5) => !assignment of its own`)
}

func TestAFullTextIndexRefusesARank(t *testing.T) {
	t.Parallel()
	Play(t, Found(t, `CREATE TABLE posts (id INTEGER PRIMARY KEY, title TEXT); CREATE VIRTUAL TABLE search USING fts5(title, content = posts, content_rowid = id)`), `
		INSERT INTO search (search, rank) VALUES ('rank', 'bm25(10.0)') => !ORDER BY bm25
		INSERT INTO search (search, rank) VALUES ('automerge', 8)
		INSERT INTO search (search) VALUES ('rebuild')`)
}

func TestAMigrationIsRefusedIfTheTableWouldNotBeAsItsTextSays(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE people (id TEXT PRIMARY KEY, note TEXT)`)
	for text, reason := range map[string]string{
		"people (id TEXT PRIMARY KEY, phone TEXT, note TEXT)": "put new columns last",
		"people (note TEXT, id TEXT PRIMARY KEY)":             "columns cannot move",
		"people (id TEXT PRIMARY KEY, Note TEXT)":             "is spelt note",
		"people (id TEXT PRIMARY KEY, note TEXT) STRICT":      "STRICT",
	} {
		if _, err := migrate(t, db, "CREATE TABLE "+text); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s gave %v", text, err)
		}
	}
	must(migrate(t, db, `CREATE TABLE people (id TEXT PRIMARY KEY, note TEXT, phone TEXT)`))
}

func TestAMigrationIsRefusedIfItsTextCanBeReadInTwoWays(t *testing.T) {
	t.Parallel()
	const people = "CREATE TABLE people (id TEXT PRIMARY KEY, phone TEXT);"
	for text, reason := range map[string]string{
		"DROP TABLE IF EXISTS people;" + people:                                                   "could be a whole schema",
		"DROP VIEW IF EXISTS v; CREATE TABLE IF NOT EXISTS people (id TEXT PRIMARY KEY, more)":    "could be a whole schema",
		people + "ALTER TABLE people RENAME phone TO landline; ALTER TABLE people ADD phone TEXT": "which column has its values",
		people + "ALTER TABLE people DROP phone; ALTER TABLE people ADD phone TEXT":               "which column has its values",
		people + "ALTER TABLE people RENAME TO former;" + people:                                  "which table has its rows",
	} {
		db := Found(t, people)
		Play(t, db, "INSERT INTO people VALUES ('ann', '555')")
		if _, err := migrate(t, db, text); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s gave %v", text, err)
		}
		must(migrate(t, db, "DROP TABLE people;"+people))
		Play(t, db, "SELECT count(*) FROM people => [[0]]")
	}
}
