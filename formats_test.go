package tidewatch_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
)

func TestAFolderOfTheSecondVersionIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	log := []byte("tidewatch log 4\n\x5a\x32\x69\x00, and then its operations")
	must(0, os.WriteFile(filepath.Join(dir, "ops.log"), log, 0o600))

	_, opening := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	_, founding := tidewatch.Init(dir, pantry)
	for _, err := range []error{opening, founding} {
		if err == nil || !strings.Contains(err.Error(), "import --csv") {
			t.Errorf("the error does not say what to do: %v", err)
		}
	}
	if files := must(os.ReadDir(dir)); len(files) != 1 {
		t.Errorf("the folder now holds %v", files)
	}
	if after := must(os.ReadFile(filepath.Join(dir, "ops.log"))); string(after) != string(log) {
		t.Errorf("the log is now %q", after)
	}
}

func TestAnExportOfTheSecondVersionIsRefusedAsSuch(t *testing.T) {
	db, _ := foundPantry(t)
	file := "tidewatch ops 2\n" + strings.Repeat("x", 64)
	if _, err := db.Import(t.Context(), strings.NewReader(file), 0, nil); err == nil || !strings.Contains(err.Error(), "older build") {
		t.Errorf("the import gave %v", err)
	}
}
