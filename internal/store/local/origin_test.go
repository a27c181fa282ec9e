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

func TestAFolderThatTheReleaseMarkedOnWindowsIsACopyOnlyOnAnotherMachine(t *testing.T) {
	host, _ := os.Hostname()
	for name, want := range map[string]bool{host: false, host + "2": true} {
		dir := t.TempDir()
		MarkOrigin(dir)
		if err := os.WriteFile(filepath.Join(dir, originFile), []byte(markOf("on "+name)), 0o600); err != nil {
			t.Fatal(err)
		}
		if IsCopy(dir) != want {
			t.Errorf("marked on %q, it is a copy: %t", name, !want)
		}
	}
}
