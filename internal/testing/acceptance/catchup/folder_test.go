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

func TestAReplicaStaysInItsFolderWhenTheAppChangesDirectory(t *testing.T) {
	home, elsewhere := t.TempDir(), t.TempDir()
	t.Chdir(home)
	must(tidewatch.Init("replica", clerksNotes))
	db := OpenOffline(t, "replica")
	t.Chdir(elsewhere)
	addNote(t, db, 1, "saved")
	must(db.Verify(t.Context(), nil))
	must(0, db.Close())
	if strays := must(os.ReadDir(elsewhere)); len(strays) > 0 {
		t.Errorf("the replica has written %v in the new directory", strays)
	}
	db = OpenOffline(t, filepath.Join(home, "replica"))
	WantRows(t, `[[1]]`, must(db.Query(t.Context(), `SELECT count(*) FROM notes`)))
}
