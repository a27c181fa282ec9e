package schemas_test

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAWriteThatARewordedCheckWouldHideIsRefused(t *testing.T) {
	t.Parallel()
	Play(t, Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, note TEXT, details TEXT, CONSTRAINT beds CHECK (details IS NOT NULL))`), `
		INSERT INTO t VALUES ('gym', '', '{"beds": 40}')
		ALTER TABLE t ALTER CHECK (details IS NOT NULL) TO (details ->> '$.beds' > 0)
		UPDATE t SET details = '{"beds": 50,}' => !CHECK constraint failed
		INSERT INTO t VALUES ('hall', '', '{"beds": 50,}') => !CHECK constraint failed
		UPDATE t SET note = 'dry'
		SELECT id, note FROM t => [["gym" "dry"]]`)
}

func TestADeleteThatWouldFireTriggersInAnUnseenGroupIsRefused(t *testing.T) {
	t.Parallel()
	const refused = " => !follows only some"
	for _, c := range []struct{ action, event, want string }{
		{"CASCADE", "BEFORE DELETE", refused},
		{"CASCADE", "AFTER UPDATE", ""},
		{"SET NULL", "AFTER DELETE", ""},
		{"SET NULL", "AFTER UPDATE", refused},
		{"SET NULL", "AFTER UPDATE OF note, shelter", refused},
		{"SET NULL", "AFTER UPDATE OF note", ""},
	} {
		dir := t.TempDir()
		must(tidewatch.Init(dir, `CREATE TABLE shelters (id TEXT PRIMARY KEY);
			CREATE TABLE tasks (org TEXT, id TEXT, note TEXT, shelter TEXT REFERENCES shelters ON DELETE `+c.action+`, PRIMARY KEY (org, id)) PARTITION BY (org);
			CREATE TRIGGER guard `+c.event+` ON tasks BEGIN SELECT RAISE(ABORT, 'the task is open'); END`))
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Follow: []string{"north"}}))
		Play(t, db, "INSERT INTO shelters VALUES ('gym')\nDELETE FROM shelters"+c.want)
		must(0, db.Close())
	}
}

func TestAGeneratedColumnsJSONStaysJSON(t *testing.T) {
	t.Parallel()
	Play(t, Found(t, `CREATE TABLE t (details TEXT, needs AS (json_extract(details, '$.needs')), name AS (json_extract(details, '$.name')))`), `
		INSERT INTO t VALUES ('{"needs": ["water"], "name": "[1]"}')
		SELECT json_type(json_array(needs), '$[0]'), json_type(json_array(name), '$[0]') FROM t => [["array" "text"]]`)
}

// insertJSON has an upsert say whether it got the new row's JSON as JSON.
func insertJSON(t *testing.T, key, source string) tidewatch.Rows {
	db := Found(t, `CREATE TABLE t (id `+key+`, needs); CREATE TABLE one (n INT)`)
	Play(t, db, `INSERT INTO one VALUES (1)
		INSERT INTO t VALUES (1, NULL), (2, NULL)
		INSERT INTO t `+source+` ON CONFLICT DO UPDATE SET needs = json_type(json_array(excluded.needs), '$[0]')`)
	return must(db.Query(t.Context(), `SELECT needs FROM t ORDER BY id`))
}

// An insert into a table whose key is INT NOT NULL goes to SQLite unchanged.
func checkJSONOfInsert(t *testing.T, sources ...string) {
	for _, source := range sources {
		got, want := insertJSON(t, "INTEGER PRIMARY KEY", source).Rows, insertJSON(t, "INT NOT NULL PRIMARY KEY", source).Rows
		if len(want) == 0 || !reflect.DeepEqual(got, want) {
			t.Errorf("%s gives an upsert %v, and SQLite gives it %v", source, got, want)
		}
	}
}

func TestAnInsertsJSONStaysJSON(t *testing.T) {
	t.Parallel()
	checkJSONOfInsert(t, `VALUES (1, json_object('a', 1))`, `VALUES (1, json_object('a', 1)), (2, json_array())`)
}

func TestAnUpsertMustSayThatWhatASelectGaveIsJSON(t *testing.T) {
	t.Parallel()
	Play(t, Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, needs); CREATE TABLE one (n INT)`), `
		INSERT INTO one VALUES (1)
		INSERT INTO t VALUES (1, '[]')
		INSERT INTO t SELECT n, json_object('a', n) FROM one WHERE 1 ON CONFLICT DO UPDATE SET needs = json_type(json_array(excluded.needs), '$[0]') => !write json(excluded.needs)
		INSERT INTO t SELECT n, json_array(n) FROM one ORDER BY n ON CONFLICT DO UPDATE SET needs = json_array(excluded.needs) => !write json(excluded.needs)
		INSERT INTO t SELECT 1, json_array() WHERE 1 ON CONFLICT DO UPDATE SET needs = json_array(CAST(excluded.needs AS TEXT)) => !write json(excluded.needs)
		INSERT INTO t SELECT 1, json_array() WHERE 1 ON CONFLICT DO UPDATE SET needs = json_array(likely(+excluded.needs COLLATE NOCASE)) => !write json(excluded.needs)
		INSERT INTO t SELECT 1, json_array() UNION ALL SELECT 2, json_array() ON CONFLICT DO UPDATE SET needs = json_insert(needs, '$[#]', coalesce(excluded.needs, 0)) => !write json(excluded.needs)
		INSERT INTO t SELECT n, json_object('a', n) FROM one WHERE 1 ON CONFLICT DO UPDATE SET needs = json_insert(needs, '$[#]', json(excluded.needs)) RETURNING needs ->> '$[0].a' => [[1]]
		INSERT INTO t SELECT n, json_object('a', n) FROM one WHERE 1 ON CONFLICT DO UPDATE SET needs = json_set(excluded.needs, '$.b', excluded.id + 0) RETURNING needs ->> 'b' => [[1]]`)
}

func TestAnExportListsWhatAPlainSQLiteCannotUse(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE t (who TEXT, photo ERASABLE TEXT); CREATE VIEW mine AS SELECT * FROM t WHERE who = author(); CREATE VIEW every AS SELECT * FROM t;
		CREATE TRIGGER sign AFTER UPDATE OF photo ON t BEGIN UPDATE t SET who = author(); END`)
	file := must(os.Create(filepath.Join(t.TempDir(), "export.db")))
	defer file.Close()
	must(0, db.ExportSQLite(t.Context(), file))
	exported := must(sqlite3.Open(file.Name()))
	defer exported.Close()
	listing, _, err := exported.Prepare(`SELECT group_concat(name ORDER BY name) FROM tidewatch_omitted`)
	if err != nil {
		t.Fatal(err)
	}
	defer listing.Close()
	if !listing.Step() || listing.ColumnText(0) != "mine,t,t.photo" {
		t.Errorf("the export lists %q", listing.ColumnText(0))
	}
}

func TestNoCheckOutlivesTheColumnThatDeclaredIt(t *testing.T) {
	t.Parallel()
	Play(t, Found(t, `CREATE TABLE t (a INT CHECK (b > 0), b INT, c INT CHECK (c > 0))`), `
		ALTER TABLE t DROP COLUMN c
		ALTER TABLE t DROP COLUMN a => !DROP CHECK
		ALTER TABLE t DROP CHECK (b > 0)
		ALTER TABLE t DROP COLUMN a
		INSERT INTO t VALUES (-1)`)
}
