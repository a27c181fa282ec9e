package tidewatch_test

import (
	"bytes"
	"context"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The first download is cut off, and a run that follows only the north imports all that the hub has.
func TestBugAWholeFileDoesNotFinishANarrowedDownload(t *testing.T) {
	knownbug.Expect(t, "narrowed-download-ignores-file")
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	phone := c.open(dir, tidewatch.Options{Offline: true, Follow: []string{"north"}})
	must(phone.Import(t.Context(), bytes.NewReader(exportOf(t, c.hub)), 0, nil))

	brief, cancel := context.WithTimeout(t.Context(), 2*limit.CatchUpPatience)
	defer cancel()
	if phone.Ready(brief) != nil {
		t.Fatalf("it does not answer: %s", must(phone.Status()).Reason)
	}
}
