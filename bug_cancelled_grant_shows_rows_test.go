package tidewatch_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer's grant is cancelled, since the coordinator who made it is revoked, and the phone learns that from a file.
// A group that an answer does not list must read as empty.
func TestBugADeviceWhoseGrantIsCancelledHidesItsGroup(t *testing.T) {
	knownbug.Expect(t, "cancelled-grant-shows-rows")
	c := newCounty(t)
	coordinator, _ := c.enrol("coordinator", "south")
	dir := t.TempDir()
	granted := must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*granted.Op}}))
	phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	must(0, phone.Pause())

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: coordinator.Key(), KeepNone: true}))
	var file bytes.Buffer
	must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	if rows := tasksOf(t, phone); len(rows.Groups) > 0 || len(rows.Rows) > 0 {
		t.Errorf("the answer covers the groups %v, and has the rows %v", rows.Groups, rows.Rows)
	}
}
