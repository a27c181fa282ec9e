package tidewatch_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestEncryptRefusesAKeyThatIsALink(t *testing.T) {
	dir, elsewhere := t.TempDir(), t.TempDir()
	if _, err := tidewatch.DeviceKey(elsewhere); err != nil {
		t.Fatal(err)
	}
	if err := os.Symlink(filepath.Join(elsewhere, "key"), filepath.Join(dir, "key")); err != nil {
		t.Fatal(err)
	}
	if err := tidewatch.Encrypt(dir, []byte("secret")); err == nil || !strings.Contains(err.Error(), "link") || tidewatch.IsEncrypted(dir) {
		t.Errorf("encrypting gave %v", err)
	}
}

func TestEncryptRefusesASubfolderOfTheOwners(t *testing.T) {
	for _, subfolder := range []string{"backups", "values/old"} {
		dir := t.TempDir()
		if err := os.MkdirAll(filepath.Join(dir, subfolder), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := tidewatch.Encrypt(dir, []byte("secret")); err == nil || !strings.Contains(err.Error(), filepath.Base(subfolder)) || tidewatch.IsEncrypted(dir) {
			t.Errorf("encrypting a folder with %s gave %v", subfolder, err)
		}
	}
}

func TestAnEncryptedFolderWithoutItsKeysIsLeftAsItIs(t *testing.T) {
	openWithout(t, "key", "encryption", "encryption.copy")
	openWithout(t, "key", "encryption", "encryption.copy", "journal", "journal.facts", "journal.facts.copy")
}

// openWithout tries an encrypted folder while some of its files are away, and again once they are back.
func openWithout(t *testing.T, names ...string) {
	dir, safe := t.TempDir(), t.TempDir()
	moveKeys := func(from, to string) (err error) {
		for _, name := range names {
			err = errors.Join(err, os.Rename(filepath.Join(from, name), filepath.Join(to, name)))
		}
		return err
	}
	encrypting := tidewatch.Encrypt(dir, []byte("secret"))
	id, err := tidewatch.Init(dir, "CREATE TABLE notes (body TEXT)")
	if err := errors.Join(encrypting, err, moveKeys(dir, safe)); err != nil {
		t.Fatal(err)
	}
	if db, err := tidewatch.Open(dir, tidewatch.Options{DB: id, Offline: true}); err == nil {
		t.Error("the folder opened without its keys")
		db.Close()
	}
	restoring := moveKeys(safe, dir)
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	if err := errors.Join(restoring, err); err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if _, err := db.Query(t.Context(), "SELECT * FROM notes"); err != nil {
		t.Error(err)
	}
}
