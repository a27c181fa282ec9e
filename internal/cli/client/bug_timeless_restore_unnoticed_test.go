package client

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The log is backed up during a run, grows, and is put back after that run was killed. The stamp is the same in the backup, and is skipped.
func TestBugARestoreThatSkipsFilesAndKeepsNoTimesIsNotNoticed(t *testing.T) {
	knownbug.Expect(t, "timeless-restore-unnoticed")
	dir := t.TempDir()
	MarkOrigin(dir)
	for _, log := range []string{"first", "first, second", "first"} {
		if err := os.WriteFile(filepath.Join(dir, "ops.log"), []byte(log), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	NoteRestore(dir)
	if !IsCopy(dir) {
		t.Error("the folder is not taken for a copy")
	}
}
