package tidewatch_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidewatch.example/tidewatch"
)

// isOnlyInCache reports whether a power cut would take some of a file's contents.
func isOnlyInCache(t *testing.T, path string) bool {
	file := must(os.Open(path))
	defer file.Close()
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &pages, 0); err != nil {
		t.Skip("this system does not say which pages are unwritten:", err)
	}
	return pages.Dirty > 0
}

func TestFilesThatTheOwnerHasPutBackAreDurableOnceTheFolderIsOpen(t *testing.T) {
	original := t.TempDir()
	id := must(tidewatch.Init(original, "CREATE TABLE photos (id TEXT PRIMARY KEY, photo ERASABLE TEXT);"))
	db := must(tidewatch.Open(original, tidewatch.Options{Offline: true}))
	must(db.Exec(t.Context(), "INSERT INTO photos VALUES ('a', ?)", must(db.PutValue(t.Context(), "", make([]byte, 100_000)))))
	must(0, db.Close())
	key := must(os.ReadFile(filepath.Join(original, "key")))
	putKey := func(dir string) { must(0, os.WriteFile(filepath.Join(dir, "key"), key, 0o600)) }

	copied, withKeyAlone := t.TempDir(), t.TempDir()
	must(0, os.CopyFS(copied, os.DirFS(original)))
	putKey(withKeyAlone)
	must(0, os.Remove(filepath.Join(original, "key")))
	putKey(original)
	values := must(fs.Glob(os.DirFS(copied), "values/*"))
	if len(values) == 0 {
		t.Fatal("the copy has no values")
	}
	for dir, given := range map[string][]string{copied: append(values, "key", "database-id"), withKeyAlone: {"key"}, original: {"key"}} {
		if !isOnlyInCache(t, filepath.Join(dir, "key")) {
			continue // The system has written the file already, or keeps the folder in memory.
		}
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: id, Offline: true}))
		for _, name := range given {
			if isOnlyInCache(t, filepath.Join(dir, name)) {
				t.Errorf("a power cut would empty %s", filepath.Join(dir, name))
			}
		}
		must(0, db.Close())
	}
}
