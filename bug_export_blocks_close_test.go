package tidewatch_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// exportBlocksStall begins an export whose reader takes one byte, and then no more.
func exportBlocksStall(t *testing.T, db *tidewatch.DB) {
	r, w := io.Pipe()
	t.Cleanup(func() { r.Close() })
	go db.Export(context.Background(), w, tidewatch.Holdings{})
	must(r.Read(make([]byte, 1)))
}

func TestBugCloseEndsAnExportWhoseReaderStalls(t *testing.T) {
	knownbug.Expect(t, "export-blocks-close")
	db, _ := foundPantry(t)
	exportBlocksStall(t, db)
	closed := make(chan error, 1)
	go func() { closed <- db.Close() }()
	select {
	case <-closed:
	case <-time.After(15 * time.Second):
		t.Error("Close has not returned after 15 seconds")
	}
}

func TestBugARepairDoesNotWaitForAnExportWhoseReaderStalls(t *testing.T) {
	knownbug.Expect(t, "export-blocks-close")
	db, dir := foundPantry(t)
	must(db.Exec(t.Context(), `INSERT INTO items WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n LIMIT 2000) SELECT 'home', i, 1 FROM n`))
	must(0, db.Close())
	db = must(tidewatch.Open(dir, tidewatch.Options{}))
	t.Cleanup(func() { db.Close() })
	exportBlocksStall(t, db)

	must(0, os.Truncate(filepath.Join(dir, "tables.db"), 0))
	wantCode(t, tidewatch.ErrCatchingUp, second(db.Query(t.Context(), `SELECT sum(count) FROM items`)))
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	if err := db.Ready(ctx); err != nil {
		t.Errorf("the replica still refuses every call after 15 seconds: %v", db.CatchingUp())
	}
}
