package tidewatch_test

import (
	"io"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md lets a device that has not heard of a migration write a value on which a generated
// column or an index would fail: "the function gives NULL". One such row makes the export to SQLite fail.
func TestBugOneRowStopsTheExportToSQLite(t *testing.T) {
	knownbug.Expect(t, "export-fails")
	for _, c := range []struct{ name, migration, data string }{
		{"control", `CREATE INDEX by_depth ON reports (data ->> 'depth')`, `{"depth":1}`},
		{"an index", `CREATE INDEX by_depth ON reports (data ->> 'depth')`, `knee deep`},
		{"a generated column", `ALTER TABLE reports ADD COLUMN depth AS (data ->> 'depth')`, `knee deep`},
	} {
		t.Run(c.name, func(t *testing.T) {
			founder := found(t, `CREATE ROLE volunteer GRANTED BY founder;
				CREATE TABLE reports (id INTEGER PRIMARY KEY, data TEXT);
				CREATE POLICY report ON reports USING (has_role('volunteer'))`)
			phone := exportFailsPeer(t, founder)
			play(t, founder, c.migration)
			must(phone.Exec(t.Context(), `INSERT INTO reports VALUES (1, ?)`, c.data))
			exchange(t, founder, phone)
			play(t, founder, `SELECT count(*) FROM reports => [[1]]`)
			if err := founder.ExportSQLite(t.Context(), io.Discard); err != nil {
				t.Fatal(err)
			}
		})
	}
}

// exportFailsPeer enrols a second device, and gives it the history.
func exportFailsPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
