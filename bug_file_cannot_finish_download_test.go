package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A first download is cut off, and a whole export is then carried to the device.
func TestBugAWholeFileDoesNotFinishAFirstDownload(t *testing.T) {
	knownbug.Expect(t, "file-cannot-finish-download")
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	must(0, c.importInto(dir, exportOf(t, c.hub)))
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}
