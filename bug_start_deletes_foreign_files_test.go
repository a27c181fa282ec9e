package tidewatch_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Init accepts a folder that has other files, as in "tidewatch init --dir . --schema draft.sql".
// It may refuse such a folder, but must not delete what is not its own.
func TestBugAReplicaDeletesNoFileThatIsNotItsOwn(t *testing.T) {
	knownbug.Expect(t, "start-deletes-foreign-files")
	const schema = `CREATE TABLE notes (id TEXT PRIMARY KEY);`
	dir := t.TempDir()
	files := []string{"control.sql", "draft.sql", "draft.docx", "exporting-notes/plan.txt"}
	for _, name := range files {
		must(0, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o700))
		must(0, os.WriteFile(filepath.Join(dir, name), []byte(schema), 0o600))
	}
	if _, err := tidewatch.Init(dir, schema); err == nil {
		must(0, must(tidewatch.Open(dir, tidewatch.Options{Offline: true})).Close())
	}
	for _, name := range files {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			t.Errorf("the user's file %s is gone", name)
		}
	}
}
