package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A hub that has been narrowed to north hears nothing more of south. So south must read as empty, in the tables that
// describe the network too: they would otherwise call a revoked thief's grant live, in an answer that is synced.
func TestBugAGroupThatIsNotFollowedReadsAsEmptyInEveryTable(t *testing.T) {
	knownbug.Expect(t, "unfollowed-grants-show")
	c := newCounty(t)
	thief := must(tidewatch.DeviceKey(t.TempDir()))
	c.grant(thief, "volunteer", "south")
	must(c.hub.Exec(t.Context(), `INSERT INTO shelters VALUES ('south', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(c.hub.Exec(t.Context(), `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('south', 'hidden', 'Cots', 'south', 'hall')`))
	must(c.hub.Exec(t.Context(), `DELETE FROM shelters WHERE id = 'hall'`))
	laptop, dir := c.enrol("lead", "*")
	must(0, laptop.Close())

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief}))
	laptop = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"north"}})
	must(0, laptop.Ready(t.Context()))
	if rows := must(laptop.Query(t.Context(), `SELECT scope, status FROM tidewatch_grants WHERE key = ?`, thief)); len(rows.Rows) > 0 {
		t.Errorf("an answer that covers %v, with synced %t, has the revoked grant as %v", rows.Groups, rows.Synced, rows.Rows)
	}
	if rows := must(laptop.Query(t.Context(), `SELECT * FROM tidewatch_hidden`)); len(rows.Rows) > 0 {
		t.Errorf("an answer that covers %v has the hidden rows %v", rows.Groups, rows.Rows)
	}
}
