package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A folder with half of the north has settled for the south. Its export then fills another folder of the same device.
func TestBugAPartThatIsExportedAndImportedCompletesADownload(t *testing.T) {
	knownbug.Expect(t, "exported-part-passes-for-whole")
	c := newHub(t, clerksTasks)
	dir, halfDir := c.newClerk("north", "south"), c.newClerk("north")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	must(0, c.halfFill(halfDir).Close())
	narrowed := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, narrowed)
	file := exportOf(t, narrowed)
	must(0, narrowed.Close())
	must(0, c.hub.Close())

	dir = keyOnly(t, dir)
	must(0, c.importInto(dir, file))
	restored := c.open(dir, tidewatch.Options{})
	phone := c.open(halfDir, tidewatch.Options{Peers: must(restored.Status()).Addrs})
	wantAllOrNoAnswer(t, phone, 4*limit.CatchUpPatience)
}
