package tidewatch_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const lfrSchema = `CREATE TABLE notes (id TEXT PRIMARY KEY);`

// docs/operating.md says of the file "lock" that if it is lost, "nothing is harmed".
func TestBugLosingTheLockFileLosesNoWrite(t *testing.T) {
	knownbug.Expect(t, "lock-file-removed")
	dir, options := t.TempDir(), tidewatch.Options{Offline: true}
	must(tidewatch.Init(dir, lfrSchema))
	first := must(tidewatch.Open(dir, options))
	defer first.Close()
	os.Remove(filepath.Join(dir, "lock"))

	other, err := tidewatch.Open(dir, options) // as any command does that finds the folder unlocked
	if err != nil {
		return // The folder is still held, as it should be.
	}
	var saved []tidewatch.ID
	if result, err := other.Exec(t.Context(), `INSERT INTO notes VALUES ('by a command')`); err == nil {
		saved = append(saved, *result.Op)
	}
	other.Close()
	if result, err := first.Exec(t.Context(), `INSERT INTO notes VALUES ('by serve')`); err == nil {
		saved = append(saved, *result.Op)
	}
	first.Close()

	db := must(tidewatch.Open(dir, options))
	defer db.Close()
	must(0, db.Ready(t.Context()))
	for _, id := range saved {
		if _, err := db.Op(t.Context(), id); err != nil {
			t.Errorf("a write that was answered is gone: %v; the status's reason is %q", err, must(db.Status()).Reason)
		}
	}
}
