package tidewatch_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer was enrolled by a coordinator, who is then revoked with a cut that cancels the volunteer's grant.
func TestBugAVolunteerHearsThatItsGrantInAGroupIsCancelled(t *testing.T) {
	knownbug.Expect(t, "cancelled-grant-unheard")
	c := newCounty(t)
	coordinator, _ := c.enrol("coordinator", "south")
	dir := t.TempDir()
	granted := must(coordinator.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "volunteer", Scope: "south"}))
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*granted.Op}}))
	must(0, coordinator.Close())
	phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))
	write := *must(phone.Exec(t.Context(), `INSERT INTO supplies (org, shelter_org, shelter, item) VALUES ('south', 'north', 'gym', 'cots')`)).Op
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{write}}))

	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: coordinator.Key(), KeepNone: true}))
	if !cancelledGrantSoon(20*time.Second, func() bool { return must(phone.Op(t.Context(), write)).Status == tidewatch.Cancelled }) {
		_, err := phone.Exec(t.Context(), `UPDATE supplies SET note = 'later'`)
		s := must(phone.Status())
		t.Errorf("the phone never hears: its write is still live there, a new one gives %v, synced is %t, and its peers are %+v", err, s.Synced, s.Peers)
	}
}

// cancelledGrantSoon reports whether something comes about within that time.
func cancelledGrantSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
