package tidewatch_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// An import must save what the file says, or report a problem. "tidewatch sql --format csv" writes both of
// these files, and sqlite3's .import reads them whole.
func TestBugCSVChangesRows(t *testing.T) {
	knownbug.Expect(t, "csv-changes-rows")
	for name, test := range map[string]struct{ file, want string }{
		"control":                          {"note\r\n\"a\nb\"\r\n", `[["a\nb"]]`},
		"a line break of CR LF in a field": {"note\n\"a\r\nb\"\n", `[["a\r\nb"]]`},
		"an empty field that is alone":     {"note\na\n\nb\n", `[[NULL] ["a"] ["b"]]`},
	} {
		t.Run(name, func(t *testing.T) {
			db := csvChangesFound(t, `CREATE TABLE notes (id INTEGER PRIMARY KEY, note TEXT)`)
			report := must(db.ImportCSV(t.Context(), strings.NewReader(test.file), tidewatch.CSVOptions{Table: "notes"}))
			if got := csvChangesRows(t, db, `SELECT note FROM notes ORDER BY note`); report.Failed == 0 && got != test.want {
				t.Fatalf("%q was saved as %s, want %s; the report is %+v", test.file, got, test.want, report)
			}
		})
	}
}

// csvChangesFound founds a database that stays off the network.
func csvChangesFound(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, schema); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func csvChangesRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
