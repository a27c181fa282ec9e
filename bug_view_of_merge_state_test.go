package tidewatch_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: views "may use any of SQLite's SQL", and tidewatch_author() and tidewatch_hidden "work in
// queries of the present". docs/api.md: a query with "at" reads the past of any table.
func TestBugViewOfMergeState(t *testing.T) {
	knownbug.Expect(t, "view-of-merge-state")
	db := viewMergeStateFound(t, `
		CREATE TABLE tasks (id TEXT PRIMARY KEY, title TEXT UNIQUE);
		CREATE VIEW task AS SELECT id, tidewatch_author('tasks', id) AS who FROM tasks;
		CREATE VIEW mine AS SELECT id FROM task WHERE who = author();
		CREATE VIEW lost AS SELECT key FROM tidewatch_hidden;
		CREATE VIEW number_missing AS SELECT count(*) FROM lost;`)
	written := must(db.Exec(t.Context(), `INSERT INTO tasks VALUES ('1', 'fetch water')`))
	for name, test := range map[string]struct {
		query tidewatch.Query
		want  string
	}{
		"control: one view":            {tidewatch.Query{SQL: `SELECT id FROM task WHERE who = author()`}, `[["1"]]`},
		"a view of a view of authors":  {tidewatch.Query{SQL: `SELECT id FROM mine`}, `[["1"]]`},
		"a view of a view of the rest": {tidewatch.Query{SQL: `SELECT * FROM number_missing`}, `[[0]]`},
		"the past of a plain table":    {tidewatch.Query{SQL: `SELECT id FROM tasks`, At: []tidewatch.ID{*written.Op}}, `[["1"]]`},
	} {
		t.Run(name, func(t *testing.T) {
			rows, err := db.Read(t.Context(), test.query)
			if got := fmt.Sprint(rows.Rows); err != nil || got != test.want {
				t.Fatalf("%s gives %s, %v; want %s", test.query.SQL, got, err, test.want)
			}
		})
	}
}

// viewMergeStateFound founds a database that stays off the network.
func viewMergeStateFound(t *testing.T, schema string) *tidewatch.DB {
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
