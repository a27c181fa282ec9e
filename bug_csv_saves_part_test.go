package tidewatch_test

import (
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/api.md: "Every row is tried against the constraints and the policies, and none is saved unless all pass."
// The second row names a group that does not exist, so nobody may write it.
func TestBugCSVSavesPart(t *testing.T) {
	knownbug.Expect(t, "csv-saves-part")
	db := csvPartFound(t, `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE shelters (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY own ON shelters USING (has_role('member', org));`)
	must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "member", Scope: "north"}))
	const file = "org,id\nnorth,gym\nnorht,hall\nnorth,school\n"

	if report, err := db.ImportCSV(t.Context(), strings.NewReader(file), tidewatch.CSVOptions{Table: "shelters", DryRun: true}); err == nil && report.Failed == 0 {
		t.Errorf("the dry run finds nothing wrong: %+v", report)
	}
	report, err := db.ImportCSV(t.Context(), strings.NewReader(file), tidewatch.CSVOptions{Table: "shelters"})
	if got := csvPartRows(t, db, `SELECT * FROM shelters`); got != "[]" {
		t.Errorf("a file with a forbidden row has saved %s: %+v, %v", got, report, err)
	}
}

// csvPartFound founds a database that stays off the network.
func csvPartFound(t *testing.T, schema string) *tidewatch.DB {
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

func csvPartRows(t *testing.T, db *tidewatch.DB, sql string) string {
	t.Helper()
	rows, err := db.Query(t.Context(), sql)
	if err != nil {
		t.Fatalf("%s: %v", sql, err)
	}
	return fmt.Sprint(rows.Rows)
}
