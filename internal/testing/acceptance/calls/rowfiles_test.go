package calls_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ncruces/go-sqlite3"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestCSVIsImportedAsItIsWritten(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT, tag TEXT)`)
	for file, want := range map[string]string{
		"note\r\n\"a\nb\"\r\n":                       `[["a\nb" NULL]] []`,
		"note\n\"a\r\nb\"\n":                         `[["a\r\nb" NULL]] []`,
		"note\na\n\r\n\"\"\nb":                       `[[NULL NULL] ["a" NULL] ["b" NULL]] []`,
		"note,tag\n\na\r,\"\"\"b,\"\r\n\nc,\r":       `[["a\r" "\"b,"] ["c" NULL]] []`,
		"note,tag\n\"a\n\",b\nc\nd\",e\n\"f\"g,\n\"": `[] [4 5 6 7]`,
	} {
		report := must(db.ImportCSV(t.Context(), strings.NewReader(file), tidewatch.CSVOptions{Table: "notes"}))
		var lines []int
		for _, problem := range report.Problems {
			lines = append(lines, problem.Line)
		}
		if got := fmt.Sprint(must(db.Query(t.Context(), `SELECT note, tag FROM notes ORDER BY note`)).Rows, lines); got != want {
			t.Errorf("%q gives the rows and the bad lines %s, want %s", file, got, want)
		}
		Play(t, db, `DELETE FROM notes`)
	}
}

func TestCSVWithARowThatNoGroupTakesSavesNothing(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE ROLE member GRANTED BY founder;
		CREATE TABLE shelters (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE TABLE log (line TEXT);
		CREATE TRIGGER logged AFTER INSERT ON shelters WHEN new.id = 'logged' BEGIN INSERT INTO log VALUES (new.id); END`)
	must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "member", Scope: "north"}))
	before := must(db.Status()).Position
	for _, row := range []string{"nroth,hall", "*,hall", "north,logged"} {
		for _, dryRun := range []bool{true, false} {
			file := strings.NewReader("org,id\nnorth,gym\n" + row)
			report, err := db.ImportCSV(t.Context(), file, tidewatch.CSVOptions{Table: "shelters", DryRun: dryRun})
			if err != nil || report.Failed != 1 || report.Problems[0].Line != 3 || must(db.Status()).Position != before {
				t.Fatalf("%s: %+v, %v", row, report, err)
			}
		}
	}
	must(db.ImportCSV(t.Context(), strings.NewReader("org,id\nnorth,gym\nnorth,hall"), tidewatch.CSVOptions{Table: "shelters"}))
	Play(t, db, `SELECT id FROM shelters => [["gym"] ["hall"]]`)
}

func TestTheSQLiteExportKeepsRowIDs(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE people (name TEXT); CREATE TABLE odd (rowid TEXT); CREATE TABLE beds (id TEXT PRIMARY KEY, person INTEGER, odd INTEGER);
		CREATE VIEW sleeping AS SELECT name FROM beds JOIN people ON people.rowid = person JOIN odd ON odd._rowid_ = beds.odd`)
	Play(t, db, `
		INSERT INTO people VALUES ('Ann')
		INSERT INTO odd VALUES ('x')
		INSERT INTO beds SELECT '7', people.rowid, odd._rowid_ FROM people, odd
		SELECT count(*) FROM sleeping => [[1]]`)
	var file bytes.Buffer
	path := filepath.Join(t.TempDir(), "export.sqlite")
	must(0, db.ExportSQLite(t.Context(), &file))
	must(0, os.WriteFile(path, file.Bytes(), 0o600))
	exported := must(sqlite3.Open(path))
	defer exported.Close()
	query, _, err := exported.Prepare(`SELECT count(*) FROM sleeping`)
	must(0, err)
	defer query.Close()
	if !query.Step() || query.ColumnInt(0) != 1 {
		t.Errorf("the view has %d rows in the export", query.ColumnInt(0))
	}
}

func TestCSVWithARowThatNoOperationHoldsSavesNothing(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE t (id TEXT PRIMARY KEY, a TEXT, b TEXT, c TEXT)`)
	text := "id,a,b,c\nsmall,,,\nlarge" + strings.Repeat(","+strings.Repeat("x", 400<<10), 3)
	for _, dryRun := range []bool{true, false} {
		report, err := db.ImportCSV(t.Context(), strings.NewReader(text), tidewatch.CSVOptions{Table: "t", DryRun: dryRun})
		if err != nil || report.Failed != 1 || report.Saved != 0 {
			t.Errorf("%+v, %v", report, err)
		}
	}
}

// A COUNTER keeps the exported table from being STRICT, and without that ANY has numeric affinity.
func TestTheSQLiteExportKeepsTextInAColumnOfAnyType(t *testing.T) {
	t.Parallel()
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, n COUNTER, v ANY) STRICT`)
	Play(t, db, `INSERT INTO t VALUES (1, 1, '007')`)
	var file bytes.Buffer
	path := filepath.Join(t.TempDir(), "export.sqlite")
	must(0, db.ExportSQLite(t.Context(), &file))
	must(0, os.WriteFile(path, file.Bytes(), 0o600))
	exported := must(sqlite3.Open(path))
	defer exported.Close()
	query, _, err := exported.Prepare(`SELECT quote(v) FROM t`)
	must(0, err)
	defer query.Close()
	if !query.Step() || query.ColumnText(0) != `'007'` {
		t.Errorf("the export has %s", query.ColumnText(0))
	}
}

// An index of over 2 MB is sorted in a temporary file.
func TestTheSQLiteExportNeedsNoTemporaryFolder(t *testing.T) {
	db := Found(t, `CREATE TABLE t (id INTEGER PRIMARY KEY, v TEXT); CREATE INDEX by_v ON t (v)`)
	for range 5 {
		must(db.Exec(t.Context(), `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)
			INSERT INTO t (v) SELECT hex(randomblob(400)) FROM n`))
	}
	dir := t.TempDir()
	for _, name := range []string{"TMPDIR", "SQLITE_TMPDIR"} {
		t.Setenv(name, filepath.Join(dir, "absent"))
	}
	var file bytes.Buffer
	must(0, db.ExportSQLite(t.Context(), &file))
	must(0, os.WriteFile(filepath.Join(dir, "export.sqlite"), file.Bytes(), 0o600))
	exported := must(sqlite3.Open(filepath.Join(dir, "export.sqlite")))
	defer exported.Close()
	query, _, err := exported.Prepare(`SELECT count(v) FROM t INDEXED BY by_v`)
	must(0, err)
	defer query.Close()
	if !query.Step() || query.ColumnInt(0) != 5000 {
		t.Errorf("the index has %d rows in the export", query.ColumnInt(0))
	}
}
