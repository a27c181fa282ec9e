package schemas_test

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// These tests hold that the same operations give the same tables, and that no valid row or
// merged schema stops a replica. The search in package tables looks for more such cases.

// openToVolunteers begins a schema whose table t any volunteer may write.
const openToVolunteers = `CREATE ROLE volunteer GRANTED BY founder ALLOWANCE 8 MB; CREATE POLICY own ON t USING (has_role('volunteer'));`

// volunteerOf enrols a second device, and gives it the whole history at once.
func volunteerOf(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	db := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { db.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: db.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, db)
	return db
}

// twoFounders founds a database in which either founder may act alone.
func twoFounders(t *testing.T, schema string) (a, b *tidewatch.DB) {
	t.Helper()
	dirOfA, dirOfB := t.TempDir(), t.TempDir()
	id := must(tidewatch.InitShared(dirOfA, schema, []tidewatch.Key{must(tidewatch.DeviceKey(dirOfB))}, 1))
	a = must(tidewatch.Open(dirOfA, tidewatch.Options{Offline: true}))
	b = must(tidewatch.Open(dirOfB, tidewatch.Options{Offline: true, DB: id}))
	t.Cleanup(func() { a.Close(); b.Close() })
	exchange(t, a, b)
	return a, b
}

// forgedInsert enrols a key as a volunteer, and returns a file in which it signs an insert into the first
// table that no SQL has vetted. The values are those of the columns after the key.
func forgedInsert(t *testing.T, db *tidewatch.DB, id int64, values ...op.Value) []byte {
	t.Helper()
	signer := ledgertest.Signer("forger", t.Name(), id)
	granted := must(db.Grant(t.Context(), tidewatch.Grant{Key: signer.Key(), Role: "volunteer", Scope: "north"}))
	for r := opfile.NewReader(bytes.NewReader(historyOf(t, db))); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	change := op.Change{Verb: op.Insert, Key: []op.Value{op.Int(id)}}
	for i, v := range values {
		change.Sets = append(change.Sets, op.Set{Column: 1 + i, Value: v})
	}
	author := &ledgertest.Author{Signer: signer, DB: must(db.Status()).DB, Uses: []op.GrantRef{{Op: *granted.Op}}}
	var file bytes.Buffer
	w := opfile.NewWriter(&file, author.DB)
	must(0, w.Write(author.Next(op.Rows{change}).Op()))
	must(0, w.Close())
	return file.Bytes()
}

func historyOf(t *testing.T, db *tidewatch.DB) []byte {
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
	return file.Bytes()
}

// foldFile imports a file, and waits until it shows. A replica whose fold fails would be waited for without end.
func foldFile(t *testing.T, db *tidewatch.DB, file []byte) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := db.Import(ctx, bytes.NewReader(file), 0, nil)
	if err == nil {
		err = db.Ready(ctx)
	}
	if err != nil {
		t.Fatalf("the replica has stopped: %v", err)
	}
}

// playEverywhere plays queries on a replica, and on a new one that folds its whole history, before and after a restart.
func playEverywhere(t *testing.T, db *tidewatch.DB, transcript string) {
	t.Helper()
	Play(t, db, transcript)
	dir, file := t.TempDir(), historyOf(t, db)
	for range 2 {
		other, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, DB: must(db.Status()).DB})
		if err != nil {
			t.Fatalf("the replica cannot start again: %v", err)
		}
		t.Cleanup(func() { other.Close() })
		foldFile(t, other, file)
		Play(t, other, transcript)
		must(0, other.Close())
	}
}

func TestOldRowsKeepTheDefaultThatAColumnWasAddedWith(t *testing.T) {
	const schema = openToVolunteers + `CREATE TABLE t (id INTEGER PRIMARY KEY, name TEXT)`
	const add = "ALTER TABLE t ADD COLUMN state TEXT NOT NULL DEFAULT 'open'\n"
	for _, alteration := range []string{"SET DEFAULT 'closed'", "DROP DEFAULT", "SET DEFAULT CURRENT_TIMESTAMP"} {
		t.Run(alteration, func(t *testing.T) {
			founder := Found(t, schema)
			Play(t, founder, `INSERT INTO t VALUES (1, 'school')`)
			phone := volunteerOf(t, founder)
			Play(t, founder, add+"ALTER TABLE t ALTER COLUMN state "+alteration)
			exchange(t, founder, phone)
			for _, db := range []*tidewatch.DB{founder, phone} {
				Play(t, db, `SELECT * FROM t => [[1 "school" "open"]]`)
			}
		})
	}
	t.Run("in one transaction", func(t *testing.T) {
		Play(t, Found(t, schema), `INSERT INTO t VALUES (1, 'school')
			BEGIN
			`+add+`ALTER TABLE t ALTER COLUMN state SET DEFAULT 'closed'
			UPDATE t SET name = name || ' is ' || state
			COMMIT
			SELECT name FROM t => [["school is open"]]`)
	})
}

func TestAStoredColumnKeepsItsValuesWhenAnotherComesBeforeIt(t *testing.T) {
	a, b := twoFounders(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, capacity INTEGER)`)
	Play(t, a, `INSERT INTO t VALUES (1, 100)`)
	exchange(t, a, b)
	Play(t, b, `ALTER TABLE t ADD COLUMN closed INTEGER NOT NULL DEFAULT 0`)
	// The write makes this schema change the deeper one.
	Play(t, a, "UPDATE t SET capacity = 200\nALTER TABLE t ADD COLUMN meals INTEGER AS (3 * capacity) STORED")
	exchange(t, a, b)
	for _, db := range []*tidewatch.DB{a, b} {
		Play(t, db, `SELECT capacity, closed, meals FROM t => [[200 0 600]]`)
	}
}

func TestAFunctionGivesNullWhereSQLitesFails(t *testing.T) {
	for name, c := range map[string]struct {
		column, expression string
		value              op.Value
	}{
		"malformed JSON":          {"x TEXT", `x ->> 'depth'`, op.Text(`{"depth": deep`)},
		"a long number in hex":    {"x TEXT", `json_extract(x, '$.depth')`, op.Text(`{"depth":0xFFFFFFFFFFFFFFFFF}`)},
		"malformed JSONB":         {"x", `x -> 'a' ->> '$'`, op.Blob([]byte("\x6c\x19a5e00"))},
		"now and a NUL":           {"x DATETIME", `date(x)`, op.Blob([]byte("now\x00"))},
		"now and an escaped NUL":  {"x TEXT CHECK (json_valid(x))", `date(x ->> 'seen', '+1 day')`, op.Text(`{"seen":"now\u0000"}`)},
		"the least INTEGER":       {"x INTEGER", `abs(x)`, op.Int(math.MinInt64)},
		"two long blobs, trimmed": {"x BLOB", `trim(x, x)`, op.Blob(bytes.Repeat([]byte{0xff}, 100))},
	} {
		for _, use := range []string{`ALTER TABLE t ADD g AS (%s)`, `ALTER TABLE t ADD g AS (%s) STORED`, `CREATE INDEX i ON t (%s); ALTER TABLE t ADD g`} {
			t.Run(name+"/"+use, func(t *testing.T) {
				t.Parallel()
				db := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, `+c.column+`);`+fmt.Sprintf(use, c.expression))
				values := []op.Value{c.value}
				if strings.HasSuffix(use, "ADD g") {
					values = append(values, op.Value{})
				}
				if _, err := db.Exec(t.Context(), `INSERT INTO t (x) VALUES (?)`, c.value.Any()); err == nil {
					t.Error("an honest writer may store the value")
				}
				foldFile(t, db, forgedInsert(t, db, 1, values...))
				playEverywhere(t, db, `SELECT id, g FROM t => [[1 NULL]]`)
				Play(t, db, "DELETE FROM t\nSELECT count(*) FROM t => [[0]]")
			})
		}
	}
}

func TestAMigrationOutlivesAValueThatAnOfflineDeviceWrote(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, data TEXT)`)
	phone := volunteerOf(t, founder)
	Play(t, founder, `ALTER TABLE t ADD COLUMN depth AS (data ->> 'depth')`)
	Play(t, phone, `INSERT INTO t VALUES (1, '{"depth":0xFFFFFFFFFFFFFFFFF}'), (2, '{depth:0xFF}')`)
	foldFile(t, founder, historyOf(t, phone))
	playEverywhere(t, founder, `SELECT depth FROM t ORDER BY id => [[NULL] [255]]`)
}

func TestACheckOfJSONKeepsOutWhatSQLiteTakesForJSONB(t *testing.T) {
	db := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, data JSON CHECK (json_valid(data)), value AS (data ->> '$'))`)
	for id, blob := range []string{"false  ", `{"a":12}`, "[1]"} {
		foldFile(t, db, forgedInsert(t, db, int64(id), op.Blob([]byte(blob))))
	}
	playEverywhere(t, db, `SELECT id, json_valid(data), value FROM t ORDER BY id => [[1 1 "{\"a\":12}"] [2 1 "[1]"]]`)
}

func TestAbsOfTheLeastRealIsANumber(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, level REAL, size AS (abs(level)))`), `
		INSERT INTO t VALUES (1, -1e19), (2, -9223372036854775808.0)
		SELECT size IS abs(level) FROM t => [[1] [1]]`)
}

func TestAMigrationFailsOnARowThatAsksForTheClock(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, due TEXT, title TEXT)`), `
		INSERT INTO t VALUES (1, 'now', 'Sandbags')
		ALTER TABLE t ADD COLUMN day AS (date(due)) => !non-deterministic
		CREATE INDEX by_day ON t (date(due)) => !non-deterministic
		ALTER TABLE t ADD COLUMN day AS (due ->> 'day') => !malformed JSON`)
}

func TestAMigrationTriesItsExpressionsOnColumnsThatItAddsOrRenames(t *testing.T) {
	migrate := func(text string) error {
		db := Found(t, `CREATE TABLE t (data TEXT)`)
		Play(t, db, `INSERT INTO t VALUES ('{"due":"now"}')`)
		_, err := db.Do(t.Context(), tidewatch.Action{Schema: text})
		return err
	}
	for text, want := range map[string]string{
		`ALTER TABLE t RENAME data TO doc; CREATE INDEX i ON t (date(doc ->> 'due'))`:                                           "non-deterministic",
		`ALTER TABLE t ADD day AS (date(due)); ALTER TABLE t ADD due AS (raw || ''); ALTER TABLE t ADD raw AS (data ->> 'due')`: "non-deterministic",
		`ALTER TABLE t ADD doc TEXT DEFAULT 'none'; CREATE INDEX i ON t (doc ->> 'due')`:                                        "malformed JSON",
	} {
		if err := migrate(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want an error with %q", text, err, want)
		}
	}
	must(0, migrate(`ALTER TABLE t ADD due AS (data ->> 'due'); CREATE INDEX i ON t (date(due || '?'))`))
}

func TestWhatIsComputedForARowHasABoundedSize(t *testing.T) {
	const table = openToVolunteers + `CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT);`
	widened := func(times int) string {
		return strings.Repeat("replace(", times) + "body" + strings.Repeat(`, 'a', 'aaaaaaaaaaaaaaaa')`, times)
	}
	var copies strings.Builder
	for i := range 240 {
		fmt.Fprintf(&copies, "ALTER TABLE t ADD copy%d AS (body || body) STORED;", i)
	}
	long := strings.Repeat("a", 512<<10)
	for name, c := range map[string]struct{ columns, body string }{
		"too large for the fold":  {`ALTER TABLE t ADD g AS (` + widened(3) + `)`, long},
		"too large for a reader":  {`ALTER TABLE t ADD g AS (length(` + widened(2) + `))`, long[:100<<10]},
		"too many for one record": {copies.String() + `ALTER TABLE t ADD g AS (body)`, long},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			db := Found(t, table+c.columns)
			Play(t, db, `INSERT INTO t (id, body) VALUES (1, 'aa')`)
			if _, err := db.Exec(t.Context(), `INSERT INTO t (body) VALUES (?)`, c.body); err == nil || !strings.Contains(err.Error(), "could grow too large") {
				t.Errorf("an honest writer gets %v", err)
			}
			foldFile(t, db, forgedInsert(t, db, 2, op.Text(c.body)))
			playEverywhere(t, db, "SELECT * FROM t\nSELECT id, g IS NULL FROM t ORDER BY id => [[1 0] [2 1]]")
		})
	}
	t.Run("a founder is refused such an index", func(t *testing.T) {
		Play(t, Found(t, table), `CREATE INDEX i ON t (length(`+widened(3)+`)) => !more memory`)
	})
}

// SQLite's own trim would take a quarter of an hour for this row.
func TestATrimOfTwoLongColumnsDoesNotStallTheFold(t *testing.T) {
	const size = 400 << 10
	db := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT, padding TEXT, bare AS (trim(body, padding)))`)
	foldFile(t, db, forgedInsert(t, db, 1, op.Text(strings.Repeat("a", size)+"c"), op.Text(strings.Repeat("b", size)+"a")))
	Play(t, db, `SELECT bare FROM t => [["c"]]`)
	must(0, db.ExportSQLite(t.Context(), new(bytes.Buffer)))
}

func TestAnIndexComparesByTheCollationThatSQLiteDoes(t *testing.T) {
	for expression, want := range map[string]string{
		`(first || ' ' || last) COLLATE NOCASE`: "!UNIQUE",
		`first || ' ' || last COLLATE NOCASE`:   "[]",
		`trim(last COLLATE NOCASE)`:             "[]",
		`+nick`:                                 "[]",
		`nick`:                                  "!UNIQUE",
	} {
		db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, first TEXT, last TEXT, nick TEXT COLLATE NOCASE);
			CREATE UNIQUE INDEX by_name ON t (`+expression+`)`)
		Play(t, db, `INSERT INTO t VALUES (1, 'Ann', 'DeVries', 'A')
			INSERT INTO t VALUES (2, 'Ann', 'Devries', 'a') => `+want+`
			SELECT min(id) FROM t => [[1]]
			SELECT count(*) FROM tidewatch_hidden => [[0]]`)
	}
}

func TestAUniqueOnSubstrGivesOneRowInAnyOrder(t *testing.T) {
	a := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, number TEXT, start INTEGER);
		CREATE UNIQUE INDEX by_local ON t (substr(number, start))`)
	files := [][]byte{
		forgedInsert(t, a, 1, op.Text("111"), op.Int(math.MinInt64)),
		forgedInsert(t, a, 2, op.Text("112"), op.Int(math.MinInt64)),
	}
	var shown []string
	for _, db := range []*tidewatch.DB{volunteerOf(t, a), a} {
		for _, file := range files {
			foldFile(t, db, file)
		}
		slices.Reverse(files)
		shown = append(shown, fmt.Sprint(must(db.Query(t.Context(), `SELECT id FROM t`)).Rows))
		Play(t, db, `SELECT count(*), (SELECT count(*) FROM tidewatch_hidden) FROM t => [[1 1]]`)
	}
	if shown[0] != shown[1] {
		t.Errorf("the replicas show %q", shown)
	}
}

func TestARowForWhichAUniqueCannotBeComputedDoesNotShow(t *testing.T) {
	const table = openToVolunteers + `CREATE TABLE t (id INTEGER PRIMARY KEY, slug TEXT, body TEXT);`
	body := strings.Repeat("&", 512<<10)
	for _, condition := range []string{`body || ' ' || body <> ' '`, `replace(body, '&', '&amp;') <> ''`} {
		t.Run(condition, func(t *testing.T) {
			founder := Found(t, table)
			phone := volunteerOf(t, founder)
			Play(t, founder, `CREATE UNIQUE INDEX by_slug ON t (slug) WHERE `+condition+"\nINSERT INTO t VALUES (1, 'gym', 'short')")

			// An honest writer is refused, and so is a liar.
			_, err := founder.Exec(t.Context(), `INSERT INTO t VALUES (2, 'barn', ?)`, body)
			if err == nil || !strings.Contains(err.Error(), "would compute a text") {
				t.Errorf("an honest writer gets %v", err)
			}
			foldFile(t, founder, forgedInsert(t, founder, 3, op.Text("gym"), op.Text(body)))

			// A device that has not heard of the index cannot be. Its rows are hidden, and listed.
			must(phone.Exec(t.Context(), `INSERT INTO t VALUES (4, 'gym', ?)`, body))
			must(phone.Exec(t.Context(), `INSERT INTO t VALUES (5, 'gym', ?)`, body))
			exchange(t, founder, phone)
			for _, db := range []*tidewatch.DB{founder, phone} {
				Play(t, db, `SELECT id FROM t => [[1]]
					SELECT key FROM tidewatch_hidden => [["[4]"] ["[5]"]]`)
			}
		})
	}
}

func TestConcurrentSchemaChangesMergeIntoOneThatWorks(t *testing.T) {
	const search = `CREATE VIRTUAL TABLE search USING fts5(name, grade, content = 'people')`
	const find = `INSERT INTO people VALUES ('b', 'Bob', 'medic')
		SELECT name FROM search('medic') ORDER BY 1 => [["Ann"] ["Bob"]]`
	for name, c := range map[string]struct{ a, b, after string }{
		"an indexed column called rank":        {`ALTER TABLE people RENAME grade TO rank`, search, find},
		"an indexed column called rowid":       {`ALTER TABLE people RENAME grade TO rowid`, search, find},
		"an indexed column named as its index": {`ALTER TABLE people RENAME grade TO search`, search, find},
		"a key called rowid":                   {`ALTER TABLE people RENAME id TO rowid`, search, find},
		"a rename that sorts after the index":  {"UPDATE people SET name = name\nALTER TABLE people RENAME grade TO rank", search, find},
		"columns with every name of the rowid": {
			"ALTER TABLE people ADD rowid\nALTER TABLE people ADD oid\nALTER TABLE people ADD _rowid_",
			"UPDATE people SET name = name\n" + search,
			"INSERT INTO people (id, grade) VALUES ('b', 'cook')\nSELECT id FROM search('cook') s JOIN people p ON p.rowid = s.rowid => [[\"b\"]]",
		},
		"no column left": {
			`ALTER TABLE scraps DROP line`, `ALTER TABLE scraps DROP level`,
			`INSERT INTO scraps VALUES (7)
			SELECT count(*), min(rowid) FROM scraps => [[2 7]]
			ALTER TABLE scraps ADD line TEXT DEFAULT 'new'
			SELECT * FROM scraps => [["new"] ["new"]]`,
		},
		"two conflict clauses": {
			`ALTER TABLE scraps ADD UNIQUE (level) ON CONFLICT IGNORE`, `ALTER TABLE scraps ADD UNIQUE (level) ON CONFLICT REPLACE`,
			"INSERT INTO scraps VALUES ('b', 2)\nSELECT count(*) FROM scraps => [[2]]",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a, b := twoFounders(t, `CREATE TABLE people (id TEXT PRIMARY KEY, name TEXT, grade TEXT); CREATE TABLE scraps (line TEXT, level INTEGER)`)
			Play(t, a, "INSERT INTO people VALUES ('a', 'Ann', 'medic')\nINSERT INTO scraps VALUES ('a', NULL)")
			exchange(t, a, b)
			Play(t, a, c.a)
			Play(t, b, c.b)
			foldFile(t, a, historyOf(t, b))
			playEverywhere(t, a, `SELECT name FROM people => [["Ann"]]
				SELECT count(*) FROM pragma_table_info('people') WHERE name = 'name' => [[1]]`)
			if _, err := a.DryRun(t.Context(), tidewatch.Action{Schema: must(a.Schema(t.Context())) + "CREATE TABLE more (x)"}); err != nil {
				t.Errorf("adding to the schema that the database prints: %v", err)
			}
			if err := a.ExportSQLite(t.Context(), new(bytes.Buffer)); err != nil {
				t.Errorf("exporting: %v", err)
			}
			Play(t, a, c.after)
		})
	}
}

func TestAFounderMayNotTakeANameThatAFullTextIndexNeeds(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, body TEXT, source TEXT); CREATE VIRTUAL TABLE search USING fts5(body, content = 't')`), `
		INSERT INTO t VALUES ('a', 'water', 'radio')
		ALTER TABLE t RENAME source TO rowid => !choose another name
		ALTER TABLE t ADD rowid TEXT => !choose another name
		ALTER TABLE t RENAME body TO rank => !rank
		SELECT count(*) FROM search('water') => [[1]]`)
}

func TestAFullTextIndexAndItsTableMayBeCalledOldOrNew(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"search", "old"}, {"search", "new"}, {"new", "notes"}, {"old", "new"}} {
		t.Run(fmt.Sprint(names), func(t *testing.T) {
			index, table := names[0], names[1]
			founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, body TEXT);
				CREATE VIRTUAL TABLE `+index+` USING fts5(body, content = 't', content_rowid = 'id')`)
			Play(t, founder, `INSERT INTO t VALUES (1, 'water'), (2, 'water'), (4, 'water')`)
			phone := volunteerOf(t, founder)
			Play(t, founder, "ALTER TABLE t RENAME TO "+table)
			Play(t, phone, "UPDATE t SET body = 'food' WHERE id = 2\nINSERT INTO t VALUES (3, 'water')")
			foldFile(t, founder, historyOf(t, phone))
			Play(t, founder, "DELETE FROM "+table+" WHERE id = 4\nINSERT INTO "+table+" VALUES (5, 'food')\nUPDATE "+table+" SET body = 'water' WHERE id = 5")
			playEverywhere(t, founder, "SELECT rowid FROM "+index+"('water') ORDER BY 1 => [[1] [3] [5]]")
		})
	}
}

func TestAFullTextIndexHearsOfAnUpdateToAnEqualNumber(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, value); CREATE VIRTUAL TABLE search USING fts5(value, content = 't', content_rowid = 'id')`)
	Play(t, db, "INSERT INTO t VALUES (1, 5)\nUPDATE t SET value = 5.0")
	playEverywhere(t, db, `SELECT rowid FROM search('0') => [[1]]`)
}

func TestAMigrationThatDependsOnRowsNeedsEveryGroup(t *testing.T) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, `CREATE ROLE coordinator GRANTED BY founder;
		CREATE TABLE shelters (id TEXT PRIMARY KEY, code TEXT);
		CREATE TABLE tasks (org TEXT, id TEXT, shelter TEXT REFERENCES shelters ON DELETE CASCADE, code TEXT, PRIMARY KEY (org, id)) PARTITION BY (org)`))
	following := func(groups []string, use func(*tidewatch.DB)) {
		db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Follow: groups}))
		defer db.Close()
		use(db)
	}
	following(nil, func(db *tidewatch.DB) {
		must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "coordinator", Scope: "south"}))
		Play(t, db, `INSERT INTO shelters (id) VALUES ('gym'), ('barn')
			INSERT INTO tasks VALUES ('south', 'boats', 'gym', 'S1'), ('south', 'hay', 'barn', 'S2')
			DELETE FROM shelters WHERE id = 'barn'`)
	})
	following([]string{"north"}, func(db *tidewatch.DB) {
		Play(t, db, `CREATE UNIQUE INDEX by_code ON tasks (org, code) => !follows only some
			ALTER TABLE tasks DROP FOREIGN KEY (shelter) => !follows only some
			ALTER TABLE tasks DROP shelter => !follows only some
			ALTER TABLE tasks ADD kind AS (code ->> 'kind') => !follows only some
			CREATE INDEX by_code ON tasks (code)
			CREATE UNIQUE INDEX by_shelter_code ON shelters (code)`)
		migration := tidewatch.Action{Schema: `ALTER TABLE tasks ADD UNIQUE (org, code)`}
		if _, err := db.Do(t.Context(), migration); err == nil {
			t.Error("migrate adds the UNIQUE")
		}
		migration.Schema = `ALTER TABLE tasks ADD tag TEXT; ALTER TABLE tasks ADD UNIQUE (org, tag)`
		must(db.Do(t.Context(), migration))
	})
	following(nil, func(db *tidewatch.DB) { Play(t, db, `SELECT id FROM tasks => [["boats"]]`) })
}

func TestNamesComeAndGoWithTheirGroup(t *testing.T) {
	c := NewCounty(t)
	name := func(name string) {
		must(c.Hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "south", Name: name}))
	}
	dir := t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "steward", "*")
	name("Sam")
	for _, stage := range []struct {
		follow []string
		names  string
	}{{nil, `[["Sam"]]`}, {[]string{"north"}, `[]`}, {nil, `[["Sam"] ["Vera"]]`}} {
		db := c.Open(dir, tidewatch.Options{Offline: true, Follow: stage.follow})
		foldFile(t, db, historyOf(t, c.Hub))
		Play(t, db, `SELECT name FROM tidewatch_grants WHERE name IN ('Sam', 'Vera') ORDER BY 1 => `+stage.names)
		if report := must(db.Verify(t.Context(), nil)); !report.OK {
			t.Errorf("following %v, verify says %q", stage.follow, report.Problems)
		}
		if stage.follow != nil {
			name("Vera")
		} else if must(db.Status()).StateHash != must(c.Hub.Status()).StateHash {
			t.Error("the state hashes differ")
		}
		must(0, db.Close())
	}
}

func TestGeneratedMathIsRoundedToTheNearestFloat(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, level REAL, flow REAL AS (exp(level)) STORED)`)
	Play(t, db, `INSERT INTO t WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500) SELECT i, i / 100.0 FROM n
		SELECT count(*) FROM t WHERE flow <> exp(level) => [[0]]`)
	// Only one float is the nearest, so no processor can give another.
	for _, row := range must(db.Query(t.Context(), `SELECT level, flow FROM t`)).Rows {
		const bits = 200
		level, term, sum := big.NewFloat(row[0].Real()), big.NewFloat(1).SetPrec(bits), big.NewFloat(1).SetPrec(bits)
		for n := 1.0; n < 100; n++ {
			sum.Add(sum, term.Quo(term.Mul(term, level), big.NewFloat(n)))
		}
		if want, _ := sum.Float64(); row[1].Real() != want {
			t.Fatalf("exp(%v) is %v, want %v", row[0], row[1], want)
		}
	}
}

func TestAGeneratedColumnThatIsNotNullNeverReadsNull(t *testing.T) {
	const people = openToVolunteers + `CREATE TABLE t (id INTEGER PRIMARY KEY, phone TEXT, email TEXT, n INTEGER%s);`
	const columns = `, contact TEXT AS (coalesce(phone, email)) NOT NULL, size AS (abs(n)) NOT NULL`
	t.Run("under two writes that each pass, or a liar's", func(t *testing.T) {
		founder := Found(t, fmt.Sprintf(people, columns))
		Play(t, founder, `INSERT INTO t VALUES (1, '555', 'a@b', 1)
			UPDATE t SET phone = NULL, email = NULL => !constraint`)
		phone := volunteerOf(t, founder)
		Play(t, founder, `UPDATE t SET phone = NULL`)
		Play(t, phone, `UPDATE t SET email = NULL`)
		exchange(t, founder, phone)
		foldFile(t, founder, forgedInsert(t, founder, 2, op.Value{}, op.Value{}, op.Int(1)))
		foldFile(t, founder, forgedInsert(t, founder, 3, op.Text("555"), op.Value{}, op.Int(math.MinInt64)))
		playEverywhere(t, founder, `SELECT id, typeof(contact), size FROM t => [[1 "text" 1]]`)
		if effect := must(founder.DryRun(t.Context(), tidewatch.Action{Schema: must(founder.Schema(t.Context()))})); len(effect.Steps) > 0 {
			t.Errorf("the printed schema differs by %q", effect.Steps)
		}
		Play(t, founder, "ALTER TABLE t DROP contact\nUPDATE t SET phone = NULL, email = NULL")
	})
	t.Run("over rows that exist", func(t *testing.T) {
		Play(t, Found(t, fmt.Sprintf(people, "")), `INSERT INTO t VALUES (1, NULL, NULL, NULL)
			ALTER TABLE t ADD contact TEXT AS (coalesce(phone, email)) NOT NULL => !leave out NOT NULL`)
	})
	t.Run("over a key that may be cleared", func(t *testing.T) {
		Play(t, Found(t, fmt.Sprintf(people, "")),
			`CREATE TABLE u (id INTEGER PRIMARY KEY, t INTEGER REFERENCES t ON DELETE SET NULL, g AS (t) NOT NULL) => !cannot clear`)
	})
}

func TestAFailingExpressionDoesNotStopTheExport(t *testing.T) {
	founder := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, data TEXT, due TEXT) STRICT`)
	phone := volunteerOf(t, founder)
	Play(t, founder, `CREATE INDEX by_depth ON t (data ->> 'depth')
		CREATE INDEX by_due ON t (due)
		ALTER TABLE t ADD depth INTEGER AS (data ->> 'depth')
		ALTER TABLE t ADD twice INTEGER AS (2 * depth)
		ALTER TABLE t ADD day TEXT AS (date(due)) STORED`)
	Play(t, phone, `INSERT INTO t VALUES (1, 'knee deep', 'now'), (2, '{"depth":3}', '2027-01-05 10:00'), (3, '{"depth":"deep"}', NULL)`)
	exchange(t, founder, phone)

	path := filepath.Join(t.TempDir(), "export.db")
	file := must(os.Create(path))
	defer file.Close()
	if err := founder.ExportSQLite(t.Context(), file); err != nil {
		t.Fatal(err)
	}
	exported := must(sqlite3.Open(path))
	defer exported.Close()
	const query = `SELECT (SELECT group_concat(concat_ws(',', id, depth, twice, day), ' ') FROM t), (SELECT group_concat(name ORDER BY name) FROM pragma_index_list('t')),
		(SELECT * FROM pragma_integrity_check), (SELECT group_concat(name) FROM tidewatch_omitted)`
	s, _, err := exported.Prepare(query)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	s.Step()
	if got, want := fmt.Sprint(s.ColumnText(0), "; ", s.ColumnText(1), "; ", s.ColumnText(2)), "1 2,3,6,2027-01-05 3,deep,0; by_depth,by_due; ok"; got != want {
		t.Errorf("the export has %s, want %s; %v", got, want, s.Err())
	}
	if got, want := s.ColumnText(3), "t.depth,t.day,by_depth"; got != want {
		t.Errorf("the export says that it lacks %s, want %s", got, want)
	}
}

func TestTheExportKeepsAnIndexThatFailsOnSomeRows(t *testing.T) {
	for key, columns := range map[string]string{
		"a rowid":     `a INTEGER, b TEXT, data TEXT`,
		"two columns": `a INTEGER, b TEXT, data TEXT, PRIMARY KEY (b, a)`,
	} {
		t.Run(key, func(t *testing.T) {
			founder := Found(t, openToVolunteers+`CREATE TABLE t (`+columns+`)`)
			phone := volunteerOf(t, founder)
			Play(t, founder, `CREATE INDEX by_depth ON t (a, data ->> 'depth')
				CREATE INDEX by_day ON t (date(data))
				CREATE INDEX by_shape ON t (a) WHERE json_type(data) = 'object'`)
			Play(t, phone, `WITH n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 600) INSERT INTO t SELECT i, 'it''s', iif(i % 250 = 0, 'now', '{}') FROM n`)
			exchange(t, founder, phone)

			file := must(os.Create(filepath.Join(t.TempDir(), "export.db")))
			defer file.Close()
			must(0, founder.ExportSQLite(t.Context(), file))
			exported := must(sqlite3.Open(file.Name()))
			defer exported.Close()
			must(0, exported.Exec(`ANALYZE`))
			s, _, err := exported.Prepare(`SELECT (SELECT count(*) FROM t) || ' ' || (SELECT * FROM pragma_integrity_check) || ' ' ||
				(SELECT group_concat(idx || ':' || CAST(stat AS INTEGER) ORDER BY idx) FROM sqlite_stat1 WHERE idx GLOB 'by_*')`)
			must(0, err)
			defer s.Close()
			s.Step()
			if got, want := s.ColumnText(0), "600 ok by_day:598,by_depth:598,by_shape:598"; got != want {
				t.Errorf("the export has %q, want %q; %v", got, want, s.Err())
			}
		})
	}
}

// Each text was valid beside a concurrent one that created a parent, and the merge then split the replicas.
func TestAPendingForeignKeyIsHeldToTheRulesOfSetNull(t *testing.T) {
	Play(t, Found(t, `CREATE TABLE other (id INTEGER PRIMARY KEY)`), `
		CREATE TABLE t (id INTEGER PRIMARY KEY, p INTEGER REFERENCES a ON DELETE SET NULL REFERENCES b ON DELETE CASCADE) => !in another foreign key
		CREATE TABLE t (id INTEGER PRIMARY KEY, p INTEGER REFERENCES a ON DELETE SET NULL, q INTEGER REFERENCES b ON DELETE SET NULL)
		CREATE UNIQUE INDEX u ON t (coalesce(p, 0)) => !may not compute with them
		CREATE UNIQUE INDEX u ON t (p, q) => !one foreign key
		CREATE UNIQUE INDEX u ON t (p)`)
}

func TestAConcurrentParentThatDoesNotFitLeavesTheSchemaOpenToChange(t *testing.T) {
	a, b := twoFounders(t, `CREATE TABLE other (id INTEGER PRIMARY KEY)`)
	Play(t, a, `CREATE TABLE child (id INTEGER PRIMARY KEY, p INTEGER REFERENCES parent)`)
	Play(t, b, `CREATE TABLE parent (id TEXT PRIMARY KEY)`)
	exchange(t, a, b)
	Play(t, a, `ALTER TABLE parent RENAME TO misfit
		ALTER TABLE misfit RENAME TO parent => !unlike parent.id
		ALTER TABLE other RENAME TO parent
		INSERT INTO parent VALUES (1)
		INSERT INTO child VALUES (1, 1)`)
	playEverywhere(t, a, `SELECT * FROM child => [[1 1]]`)
}

// Whichever parent sorts first gets the key, so on one founder's replica the key changes parents.
func TestReplicasAgreeWhenTwoVersionsGiveAPendingKeyItsParent(t *testing.T) {
	t.Parallel()
	for action, want := range map[string]string{"SET NULL": "[[3 2]]", "CASCADE": "[[2 2]]", "NO ACTION": "[[2 2]]"} {
		t.Run(action, func(t *testing.T) {
			a, b := twoFounders(t, `CREATE TABLE other (id INTEGER PRIMARY KEY)`)
			Play(t, a, `CREATE TABLE child (id INTEGER PRIMARY KEY, p INTEGER REFERENCES parent ON DELETE `+action+`)`)
			exchange(t, a, b)
			const create = "CREATE TABLE parent (id INTEGER PRIMARY KEY)\n"
			Play(t, a, create+"INSERT INTO parent VALUES (1), (3)\nINSERT INTO child VALUES (1, 1), (3, 3)")
			Play(t, b, create+"INSERT INTO parent VALUES (2), (3)\nINSERT INTO child VALUES (2, 2)")
			exchange(t, a, b)
			const orphans = "SELECT count(*) FROM child WHERE p NOT IN parent => [[0]]\n"
			for _, db := range []*tidewatch.DB{a, b} {
				playEverywhere(t, db, orphans+`SELECT count(*), count(p) FROM child => `+want)
			}
		})
	}
}

func TestNoJSONPathExhaustsTheStack(t *testing.T) {
	column := func(steps int) string {
		return `ALTER TABLE t ADD g AS (x -> '$` + strings.Repeat("[0]", steps) + `') STORED`
	}
	db := Found(t, openToVolunteers+`CREATE TABLE t (id INTEGER PRIMARY KEY, x TEXT CHECK (json_valid(x)))`)
	Play(t, db, column(999)+" => !may have 64 steps\n"+column(64))
	foldFile(t, db, forgedInsert(t, db, 1, op.Text(strings.Repeat("[", 1000)+strings.Repeat("]", 1000))))
	playEverywhere(t, db, `SELECT length(g) FROM t => [[1872]]`)
}

func TestNoBoundOnAGeneratedColumnBreaksItsNotNull(t *testing.T) {
	t.Parallel()
	const table = openToVolunteers + `CREATE TABLE t (id INTEGER PRIMARY KEY, x, y, g AS (%s) NOT NULL)`
	binary, half := op.Blob(bytes.Repeat([]byte{0xff}, 100)), strings.Repeat("a", 400<<10)
	for expression, values := range map[string][]op.Value{
		`trim(x, y)`:       {binary, binary},
		`(x || y) ->> '$'`: {op.Text(`"` + half), op.Text(half + `"`)},
	} {
		t.Run(expression, func(t *testing.T) {
			db := Found(t, fmt.Sprintf(table, expression))
			foldFile(t, db, forgedInsert(t, db, 1, values...))
			Play(t, db, `INSERT INTO t VALUES (2, '1', '2')
				SELECT id, g IS NULL FROM t => [[2 0]]`)
		})
	}
	t.Run("other columns take the budget", func(t *testing.T) {
		var copies strings.Builder
		for i := range 40 {
			fmt.Fprintf(&copies, "; ALTER TABLE t ADD copy%d AS (x || x) STORED", i)
		}
		db := Found(t, fmt.Sprintf(table, "x || y")+copies.String())
		foldFile(t, db, forgedInsert(t, db, 1, op.Text(half), op.Text(half)))
		playEverywhere(t, db, `SELECT g IS NULL, copy0 IS NULL FROM t => [[0 1]]`)
	})
	t.Run("it could pass the budget by itself", func(t *testing.T) {
		const widened = `replace(replace(x, 'a', 'aaaaaaaaaaaaaaaa'), 'b', 'bbbbbbbbbbbbbbbb')`
		Play(t, Found(t, fmt.Sprintf(table, "x")), `
			CREATE TABLE u (x TEXT, g AS (`+widened+`) NOT NULL) => !NOT NULL or in a CHECK
			CREATE TABLE u (x TEXT, g AS (`+widened+`), h AS (length(g)), CHECK (h IS NOT NULL)) => !NOT NULL or in a CHECK
			CREATE TABLE u (x TEXT, g AS (`+widened+`))`)
	})
}

func TestATableMayHaveTheNameOfAPragma(t *testing.T) {
	db := Found(t, `CREATE TABLE pragma_table_info (id INTEGER PRIMARY KEY, note TEXT)`)
	Play(t, db, `INSERT INTO pragma_table_info VALUES (1, 'mine')
		SELECT * FROM pragma_table_info => [[1 "mine"]]
		SELECT count(*) FROM pragma_table_xinfo('pragma_table_info') => [[2]]`)
}

func TestAColumnMayHaveTheNameOfAPragma(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, pragma_encoding TEXT)`)
	Play(t, db, `INSERT INTO t (id, pragma_encoding) VALUES (1, 'a')
		UPDATE t SET id = 1, pragma_encoding = 'b' WHERE 'b' IS DISTINCT FROM pragma_encoding
		SELECT id, t.pragma_encoding, 2 AS pragma_table_list FROM t ORDER BY id, pragma_encoding => [[1 "b" 2]]
		SELECT count(*) FROM (SELECT 1 WHERE 1), (main.pragma_table_info('t')) => [[2]]
		SELECT 'UTF-8' IN pragma_encoding => [[1]]`)
	must(0, db.ExportSQLite(t.Context(), new(bytes.Buffer)))
}
