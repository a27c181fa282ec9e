package catchup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The hub has a task of the north already. A member whose log is cut brings the first two of its four, and says that it lacks more.
func TestBugAWorkingHubPassesOnAPartAsWhole(t *testing.T) {
	knownbug.Expect(t, "working-hub-passes-on-part")
	c := newHub(t, clerksTasks)
	memberDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	offline := tidewatch.Options{Offline: true}
	stick := func(from *tidewatch.DB, readerDir string) []byte {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, tidewatch.Holdings{Key: new(must(tidewatch.DeviceKey(readerDir)))}))
		return file.Bytes()
	}
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 9, 'earlier')`))
	must(0, importInto(c, memberDir, stick(c.Hub, memberDir)))
	member := c.Open(memberDir, offline)
	for id, body := range []string{"first", "before", decaying, "after"} {
		must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body))
	}
	must(0, member.Close())
	decay(memberDir, decaying)
	must(0, os.Remove(filepath.Join(memberDir, "tables.db"))) // so that the start reads the whole log

	must(c.Hub.Import(t.Context(), bytes.NewReader(stick(c.Open(memberDir, offline), c.Dir)), 0, nil))
	must(0, importInto(c, newDir, stick(c.Hub, newDir)))
	wantPartRefused(c, newDir)
}
