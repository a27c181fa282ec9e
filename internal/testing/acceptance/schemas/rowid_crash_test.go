package schemas_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// A snapshot of an open folder is what a crash leaves. There are several rounds, since the tables may just have been flushed.
func TestACrashRenumbersNoRow(t *testing.T) {
	const numbers = `SELECT rowid, slug FROM posts ORDER BY slug`
	dir := t.TempDir()
	must(tidewatch.Init(dir, indexedPosts))
	db := OpenOffline(t, dir)
	for round := range 20 {
		must(db.Exec(t.Context(), `INSERT INTO posts VALUES (?, '')`, round))
		crashed := t.TempDir()
		if CopyUnnoticed(crashed, dir) != nil {
			continue // A file was replaced meanwhile.
		}
		must(0, os.Chmod(filepath.Join(crashed, "key"), 0o600))
		Play(t, OpenOffline(t, crashed), fmt.Sprint(numbers, " => ", must(db.Query(t.Context(), numbers)).Rows))
	}
}
