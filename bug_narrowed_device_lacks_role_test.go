package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugANarrowedDeviceDeniesARoleThatItHolds(t *testing.T) {
	knownbug.Expect(t, "narrowed-device-lacks-role")
	c := newCounty(t)
	laptop, dir := c.enrol("observer", "*")
	await(t, laptop, must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: laptop.Key(), Role: "volunteer", Scope: "south"})))
	const query = `SELECT has_role('volunteer', 'south'), has_role('volunteer')`
	wantRows(t, `[[1 1]]`, must(laptop.Query(t.Context(), query)))

	laptop = c.onlyNorth(laptop, dir, c.hub)
	must(0, laptop.Ready(t.Context()))
	wantRows(t, `[[1 1]]`, must(laptop.Query(t.Context(), query)))
}
