package tidewatch_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const rbineSchema = `CREATE TABLE notes (id TEXT PRIMARY KEY);`

// docs/api.md: a repair ends once the replica "has got everything back by an import". Without serve,
// the command that finds the damage and the one that imports are two runs.
func TestBugAnImportInALaterRunEndsTheRepair(t *testing.T) {
	knownbug.Expect(t, "repair-by-import-never-ends")
	for name, restart := range map[string]bool{"control: in one run": false, "in two runs": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			must(tidewatch.Init(dir, rbineSchema))
			open := func() *tidewatch.DB {
				db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
				t.Cleanup(func() { db.Close() })
				must(0, db.Ready(t.Context()))
				return db
			}
			db := open()
			for i := range 5 {
				must(db.Exec(t.Context(), `INSERT INTO notes VALUES (?)`, fmt.Sprint("note-number-", i)))
			}
			var backup bytes.Buffer
			must(0, db.Export(t.Context(), &backup, tidewatch.Holdings{}))
			want := must(db.Status())
			must(0, db.Close())
			time.Sleep(10 * time.Millisecond)

			path := filepath.Join(dir, "ops.log")
			log := must(os.ReadFile(path))
			log[bytes.Index(log, []byte("note-number-2"))] ^= 1
			must(0, os.WriteFile(path, log, 0o600))

			db = open()
			if restart {
				must(0, db.Close())
				db = open()
			}
			must(db.Import(t.Context(), &backup, 0, nil))
			if got := must(db.Status()); got.StateHash != want.StateHash || got.Position != want.Position {
				t.Fatalf("the import did not bring everything back: %+v", got)
			}
			for deadline := time.Now().Add(15 * time.Second); must(db.Status()).Reason != "" && time.Now().Before(deadline); {
				time.Sleep(50 * time.Millisecond)
			}
			if report := must(db.Verify(t.Context(), nil)); !report.OK {
				t.Errorf("every operation is back, and verify still fails: %q", report.Problems)
			}
		})
	}
}
