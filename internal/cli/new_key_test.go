package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
)

// The folder is made as by the command id, and copied to its device. Its owner then says there that the key is new.
func TestACopiedFolderKeepsANewKeyFileThatWasWrittenByHand(t *testing.T) {
	staging, dir := t.TempDir(), t.TempDir()
	key, err := tidewatch.DeviceKey(staging)
	if err != nil {
		t.Fatal(err)
	}
	if err := os.CopyFS(dir, os.DirFS(staging)); err != nil {
		t.Fatal(err)
	}
	note := filepath.Join(dir, "new-key")
	if err := os.WriteFile(note, fmt.Appendln(nil, key), 0o600); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := os.Stat(note); err != nil {
		t.Errorf("the owner's word is gone: %v", err)
	}
}
