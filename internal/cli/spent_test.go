package cli

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// spendAcceptance runs a new database with --accept-old-disk, as a user who has a cache folder of its own.
func spendAcceptance(t *testing.T) (dir, home string) {
	dir, home = t.TempDir(), t.TempDir()
	for _, name := range []string{"HOME", "XDG_CACHE_HOME", "LocalAppData"} {
		t.Setenv(name, filepath.Join(home, "user"))
	}
	options := tidewatch.Options{Offline: true, AcceptOldDisk: true}
	if _, err := tidewatch.Init(dir, "CREATE TABLE notes (id INTEGER PRIMARY KEY);"); err != nil || spentMarksOf(dir).dropStale(&options) {
		t.Fatalf("the first word does not count: %v", err)
	}
	db, err := tidewatch.Open(dir, options)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	spentMarksOf(dir).spend(t.Context(), db, options)
	return dir, home
}

// counts reports whether serve passes the word on to a folder, which may have been restored since and know nothing of it.
func counts(dir string, isGiven bool) bool {
	options := tidewatch.Options{AcceptOldDisk: isGiven}
	spentMarksOf(dir).dropStale(&options)
	return options.AcceptOldDisk
}

func TestAStandingFlagIsIgnoredWhateverTheFolderRemembers(t *testing.T) {
	dir, _ := spendAcceptance(t)
	if counts(dir, true) {
		t.Error("a flag that was left in place counts again")
	}
	if counts(dir, false); !counts(dir, true) {
		t.Error("a flag that was taken out and given anew does not count")
	}
}

// This test sets the environment, and so needs a process of its own, which knownbug gives it.
func TestBugAStandingFlagIsIgnoredAfterTheWholeDiskIsRestored(t *testing.T) {
	knownbug.Expect(t, "standing-flag")
	dir, home := spendAcceptance(t)
	if err := os.RemoveAll(filepath.Join(home, "user")); err != nil || counts(dir, true) {
		t.Errorf("a flag that was left in place counts again: %v", err)
	}
}
