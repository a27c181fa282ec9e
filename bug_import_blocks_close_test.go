package tidewatch_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// stalledImport begins an import from a source that has sent the start of a file, and then sends no more.
func stalledImport(t *testing.T, db *tidewatch.DB) {
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
	r, w := io.Pipe()
	t.Cleanup(func() { w.Close() })
	go db.Import(context.Background(), r, 0, nil)
	must(w.Write(file.Bytes()[:file.Len()/2]))
	must(w.Write(file.Bytes()[file.Len()/2:][:1])) // so the import is past the header
}

func TestBugCloseEndsAnImportWhoseSourceStalls(t *testing.T) {
	knownbug.Expect(t, "import-blocks-close")
	db, _ := foundPantry(t)
	stalledImport(t, db)
	closed := make(chan error, 1)
	go func() { closed <- db.Close() }()
	select {
	case <-closed:
	case <-time.After(15 * time.Second):
		t.Error("Close has not returned after 15 seconds")
	}
}

func TestBugARepairDoesNotWaitForAnImportWhoseSourceStalls(t *testing.T) {
	knownbug.Expect(t, "import-blocks-close")
	db, dir := foundPantry(t)
	must(db.Exec(t.Context(), `INSERT INTO items WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 2000) SELECT 'home', i, 1 FROM n`))
	must(0, db.Close())
	db = must(tidewatch.Open(dir, tidewatch.Options{}))
	t.Cleanup(func() { db.Close() })
	stalledImport(t, db)

	must(0, os.Truncate(filepath.Join(dir, "tables.db"), 0))
	wantCode(t, tidewatch.ErrCatchingUp, second(db.Query(t.Context(), `SELECT sum(count) FROM items`)))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := db.Ready(ctx); err != nil {
		t.Errorf("the replica still refuses every call after 15 seconds: %v", db.CatchingUp())
	}
}
