package local

import (
	"os"
	"path/filepath"
	"testing"
)

// As on a full disk, the files that are there can be overwritten, and none can be replaced.
func TestAFolderStaysMarkedWhenNoFileCanBeReplaced(t *testing.T) {
	dir, backup := t.TempDir(), t.TempDir()
	MarkOrigin(dir)
	for _, name := range []string{originFile, stampFile} {
		if err := os.MkdirAll(filepath.Join(dir, name+".tmp", "obstacle"), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	MarkOrigin(dir)
	if err := os.CopyFS(backup, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	if IsCopy(dir) || !IsCopy(backup) {
		t.Errorf("the folder is taken for a copy: %t, and so is its backup: %t", IsCopy(dir), IsCopy(backup))
	}
}
