package tidewatch_test

import (
	"bytes"
	"context"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: "Founders who are apart can both change the schema. Both changes hold".
//
// Each founder drops one of the two columns of a table that has no primary key. The merged table
// has none, SQLite refuses to create it, and the fold fails on every replica and at every start.
func TestBugConcurrentDropsLeaveATableWithNoColumns(t *testing.T) {
	knownbug.Expect(t, "merged-schema-stops-replicas")
	for name, table := range map[string]string{"control": `(line TEXT, level INTEGER, source TEXT)`, "two columns": `(line TEXT, level INTEGER)`} {
		t.Run(name, func(t *testing.T) {
			a, b, dir := noColumnsFounders(t, `CREATE TABLE shelters (id INTEGER PRIMARY KEY); CREATE TABLE scraps `+table)
			play(t, a, `ALTER TABLE scraps DROP COLUMN line`)
			play(t, b, `ALTER TABLE scraps DROP COLUMN level`)
			var file bytes.Buffer
			must(0, b.Export(t.Context(), &file, tidewatch.Holdings{}))
			noColumnsSurvives(t, a, dir, file.Bytes(), `SELECT * FROM shelters`)
		})
	}
}

// noColumnsFounders founds a database in which either of two founders may act alone.
func noColumnsFounders(t *testing.T, schema string) (a, b *tidewatch.DB, dirOfA string) {
	t.Helper()
	dirOfA, dirOfB := t.TempDir(), t.TempDir()
	id := must(tidewatch.InitShared(dirOfA, schema, []tidewatch.Key{must(tidewatch.DeviceKey(dirOfB))}, 1))
	a = must(tidewatch.Open(dirOfA, tidewatch.Options{Offline: true}))
	b = must(tidewatch.Open(dirOfB, tidewatch.Options{Offline: true, DB: id}))
	t.Cleanup(func() { a.Close(); b.Close() })
	exchange(t, a, b)
	return a, b, dirOfA
}

// noColumnsSurvives imports a file, and demands that the replica answers afterwards, and after a restart too.
func noColumnsSurvives(t *testing.T, db *tidewatch.DB, dir string, file []byte, query string) {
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

func noColumnsFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}
