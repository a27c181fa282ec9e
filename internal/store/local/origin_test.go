package local

import (
	"errors"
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

// After root has run a command in a service's folder, the service cannot read the mark.
func TestAFolderWhoseMarkCannotBeReadIsACopy(t *testing.T) {
	dir := t.TempDir()
	MarkOrigin(dir)
	mark := filepath.Join(dir, originFile)
	if err := errors.Join(os.Remove(mark), os.Mkdir(mark, 0o700)); err != nil {
		t.Fatal(err)
	}
	if !IsCopy(dir) {
		t.Error("the folder passes for the original")
	}
}
