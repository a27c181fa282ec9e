package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A lead of every group hears from a northern device that the east has been opened, and cannot fetch it.
func TestBugARevokerIsToldOfANewGroupThatItHasNeverFetched(t *testing.T) {
	knownbug.Expect(t, "revoke-misses-unfetched-new-group")
	c := newCounty(t)
	north, _ := c.enrol("coordinator", "north")
	volunteer := must(tidewatch.DeviceKey(t.TempDir()))
	c.grant(volunteer, "volunteer", "north")
	lead, dir := c.enrol("lead", "*")
	must(0, lead.Close())

	c.grant(must(tidewatch.DeviceKey(t.TempDir())), "coordinator", "east")
	c.grant(volunteer, "volunteer", "east")
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('east', 'hall', 'Hall', 50, 1, 100, 'open')`))
	hasHeard := func(db *tidewatch.DB) func() bool {
		return func() bool {
			rows, err := db.Query(t.Context(), `SELECT id FROM shelters`)
			return err == nil && len(rows.Rows) == 2
		}
	}
	eventually(t, "the north has heard", hasHeard(north))
	must(0, c.hub.Close())
	lead = c.open(dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	eventually(t, "the lead has heard", hasHeard(lead))

	if _, err := lead.Revoke(t.Context(), tidewatch.Revocation{Key: volunteer, KeepNone: true}); err == nil {
		t.Error("the revocation, which leaves the eastern grant live, is not refused")
	}
}
