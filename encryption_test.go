package tidewatch_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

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
