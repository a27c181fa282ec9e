package catchup_test

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAFolderStaysLockedWithoutItsLockFile(t *testing.T) {
	_, dir := FoundPantry(t)
	if err := os.Remove(filepath.Join(dir, "lock")); err != nil {
		t.Skipf("the system protects the file: %v", err)
	}
	WantCode(t, tidewatch.ErrLocked, second(tidewatch.Open(dir, tidewatch.Options{Offline: true})))
}

func TestAReplicaDeletesNoFileThatIsNotItsOwn(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	files := []string{"draft.sql", "draft.docx", "draft.ops.backup", "ops.ids.txt", "exporting-notes/plan.txt", "exporting-2026/plan.txt", "verifying/plan.txt"}
	for _, name := range files {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(Pantry), 0o600))
	}
	must(tidewatch.Init(dir, Pantry))
	db := OpenOffline(t, dir)
	must(db.Verify(t.Context(), nil))
	must(0, db.ExportSQLite(t.Context(), io.Discard))
	must(0, db.Close())
	for _, name := range files {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Errorf("the user's file %s is gone", name)
		}
	}
}
