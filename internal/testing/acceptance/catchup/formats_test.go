package catchup_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestAFolderOfAnEarlierFormatIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	for _, header := range []string{"tidewatch log 4\n\x5a\x32\x69\x00", "tidewatch log 5\n\x2d\xaa\xcb\x13", "tidewatch log 6\n\xb4\x02\x2c\x27", "tidewatch log 7\n\xc3\x9a\x8e\x34", "tidewatch log 8\n\x3e\x90\xf7\xd3"} {
		checkRefusedUntouched(t, []byte(header+", and then its operations"))
	}
}

func checkRefusedUntouched(t *testing.T, log []byte) {
	t.Helper()
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "ops.log"), log, 0o600))

	_, opening := tidewatch.Open(dir, tidewatch.Options{Offline: true})
	_, founding := tidewatch.Init(dir, Pantry)
	for _, err := range []error{opening, founding} {
		if err == nil || !strings.Contains(err.Error(), "export --sqlite") {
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

func TestAnExportOfAnEarlierFormatIsRefusedAsSuch(t *testing.T) {
	db, _ := FoundPantry(t)
	for _, magic := range []string{"tidewatch ops 2\n", "tidewatch ops 3\n", "tidewatch ops 4\n", "tidewatch ops 5\n", "tidewatch ops 6\n"} {
		file := magic + strings.Repeat("x", 64)
		if _, err := db.Import(t.Context(), strings.NewReader(file), 0, nil); err == nil || !strings.Contains(err.Error(), "older build") {
			t.Errorf("the import of a %q gave %v", magic, err)
		}
	}
}
