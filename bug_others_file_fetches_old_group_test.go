package tidewatch_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A lead has an old south. The file was made for the founder's holdings, and its one write does not build on the settled one.
func TestBugAFileForAnothersHoldingsFetchesAGroup(t *testing.T) {
	knownbug.Expect(t, "others-file-fetches-old-group")
	c := newCounty(t)
	south, _ := c.enrol("coordinator", "south")
	away, _ := c.enrol("coordinator", "south")
	must(0, away.Pause())
	dir := t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "lead", "*")
	laptop, laptopDir := c.enrol("lead", "*")
	laptop = c.onlyNorth(laptop, laptopDir)
	await(t, c.hub, must(addTask(t, south, "south", "settled")))
	must(0, c.hub.Pause())
	lead := c.open(dir, tidewatch.Options{Offline: true})
	carry(t, laptop, lead)
	revocation := tidewatch.Revocation{Key: south.Key()}
	wantCode(t, tidewatch.ErrForbidden, second(lead.Revoke(t.Context(), revocation)))

	must(addTask(t, away, "south", "concurrent"))
	carry(t, away, south)
	var file bytes.Buffer
	must(0, south.Export(t.Context(), &file, must(c.hub.Holdings())))
	must(lead.Import(t.Context(), &file, 0, nil))
	if second(lead.Revoke(t.Context(), revocation)) == nil {
		t.Error("it revokes a key whose settled write it lacks")
	}
}
