package groups_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugADropOfASmallGroupAddsToTheTimesOfAllThatStays(t *testing.T) {
	knownbug.Expect(t, "drop-makes-the-folder-larger")
	c := acceptance.NewCounty(t)
	fill(c, "north", 200)
	hub, dir := c.Enrol("lead", "*")
	must(0, hub.Close())
	timesBytes := func() int64 { return must(os.Stat(filepath.Join(dir, "journal.times"))).Size() }
	before := timesBytes()

	hub = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"north"}})
	acceptance.Eventually(t, "the device is synced", func() bool { return must(hub.Status()).Synced })
	must(0, hub.DropGroup(t.Context(), "south"))
	must(0, hub.Close())
	if after := timesBytes(); after > before*5/4 {
		t.Errorf("journal.times has grown from %d bytes to %d", before, after)
	}
}
