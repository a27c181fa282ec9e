package tidewatch_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A first import is cut short, and the rest comes in a file that leaves out what the device holds.
func TestBugTheRestOfAFirstImportDoesNotFinishIt(t *testing.T) {
	knownbug.Expect(t, "rest-of-import-leaves-waiting")
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
	wantCutShort(t, c.importInto(dir, file[:len(file)/2]))
	phone := c.open(dir, tidewatch.Options{Offline: true})
	var rest bytes.Buffer
	must(0, c.hub.Export(t.Context(), &rest, must(phone.Holdings())))
	must(0, phone.Close())
	must(0, c.importInto(dir, rest.Bytes()))
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}
