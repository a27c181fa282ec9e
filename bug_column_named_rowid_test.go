package tidewatch_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A full-text index finds its rows by rowid, so a table that has a column of that name cannot be given
// one. But a column can take the name afterwards. The index is then filled from that column, and a fold
// that has to fill it fails: on a device that joins, on one that rebuilds, and at the next change of the index.
func TestBugAColumnRenamedToRowIDHaltsNewReplicas(t *testing.T) {
	knownbug.Expect(t, "column-named-rowid")
	for _, name := range []string{"control", "rowid"} {
		t.Run(name, func(t *testing.T) {
			founder := found(t, `CREATE TABLE notes (slug TEXT PRIMARY KEY, body TEXT, sheet_row TEXT);
				CREATE VIRTUAL TABLE search USING fts5(body, content = 'notes')`)
			play(t, founder, `INSERT INTO notes VALUES ('a', 'sandbags', 'B7')`)
			if _, err := founder.Exec(t.Context(), `ALTER TABLE notes RENAME sheet_row TO `+name); err != nil {
				return // refusing the name keeps the promise
			}
			var file bytes.Buffer
			must(0, founder.Export(t.Context(), &file, tidewatch.Holdings{}))
			dir := t.TempDir()
			joiner := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
			namedRowIDSurvives(t, joiner, dir, file.Bytes(), `SELECT * FROM notes`)
		})
	}
}

// namedRowIDSurvives imports a file, and demands that the replica answers afterwards, and after a restart too.
func namedRowIDSurvives(t *testing.T, db *tidewatch.DB, dir string, file []byte, query string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	report, err := db.Import(ctx, bytes.NewReader(file), 0, nil)
	t.Logf("import: %+v, %v", report, err)
	if _, err := db.Query(ctx, query); err != nil {
		t.Errorf("after the import: %v", err)
	}
	db.Close()
	if db, err = tidewatch.Open(dir, tidewatch.Options{Offline: true}); err != nil {
		t.Fatalf("the replica cannot start again: %v", err)
	}
	defer db.Close()
	ctx, cancel = context.WithTimeout(t.Context(), 8*time.Second)
	defer cancel()
	if err = db.Ready(ctx); err == nil {
		_, err = db.Query(ctx, query)
	}
	if err != nil {
		t.Fatalf("after a restart: %v", err)
	}
}
