package local

import (
	"os"
	"path/filepath"
	"testing"
)

// A restore like that of rsync -r puts back only the files whose size or time differs, and keeps no times.
func TestARestoreThatComparesTimesHasToRewriteThePulse(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, pulseFile)
	MarkOrigin(dir)
	backup, err := os.Stat(path)
	if err != nil {
		t.Fatal(err)
	}
	Pulse(dir, 0, 1)
	if NoteRestore(dir); IsCopy(dir) {
		t.Fatal("a save is taken for a restore")
	}
	if live, _ := os.Stat(path); live.Size() != backup.Size() || !live.ModTime().Equal(backup.ModTime()) {
		os.WriteFile(path, []byte("as it was"), 0o600)
	}
	if NoteRestore(dir); !IsCopy(dir) {
		t.Error("the folder is not taken for a copy")
	}
}
