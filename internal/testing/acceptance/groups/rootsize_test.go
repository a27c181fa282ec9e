package groups_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var outsiders = flag.Int("outsiders", 1000, "how many volunteers the other groups have; journal/membership-in-the-root.md has 40000")

// A footprint is what a phone takes, in bytes.
type footprint struct{ download, folder, tables int64 }

func joinAndMeasure(c *County) (f footprint) {
	phone, dir := c.Enrol("volunteer", "north")
	f.download = int64(must(phone.Status()).Peers[0].BytesIn)
	must(0, phone.Close())
	for _, file := range must(os.ReadDir(dir)) {
		f.folder += must(file.Info()).Size()
	}
	f.tables = must(os.Stat(filepath.Join(dir, "tables.db"))).Size()
	return f
}

// Each grant has an operation of its own, and a tenth of them are revoked.
func TestOtherGroupsMembersTakeNoRoomInAPhonesTables(t *testing.T) {
	c := NewCounty(t)
	before := joinAndMeasure(c)
	for i := range *outsiders {
		key := tidewatch.Key(ledgertest.Signer(i).Key())
		c.Grant(key, "volunteer", fmt.Sprint("group-", i%600))
		if i%10 == 0 {
			must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: key, KeepNone: true}))
		}
	}
	after := joinAndMeasure(c)
	t.Logf("without them %+v, and with them %+v", before, after)
	// A listed grant takes over 600 bytes.
	if grown := after.tables - before.tables; grown > int64(*outsiders)*30 {
		t.Errorf("the tables have grown by %d bytes", grown)
	}
}

// One operation makes the grants of both groups, and another revokes one in each.
func TestADeviceListsTheGrantsOfItsOwnGroups(t *testing.T) {
	c := NewCounty(t)
	rover := tidewatch.Key(ledgertest.Signer("rover").Key())
	must(c.Hub.Grant(t.Context(), tidewatch.Grant{Key: rover, Role: "observer", Scope: "south"}, tidewatch.Grant{Key: rover, Role: "observer", Scope: "north"}))
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: rover, KeepNone: true}))
	phone, dir := c.Enrol("volunteer", "north")
	wantListed := func(scopes string) {
		t.Helper()
		WantRows(t, scopes, must(phone.Query(t.Context(), `SELECT scope FROM tidewatch_grants WHERE key = ? AND status = 'revoked' ORDER BY 1`, rover)))
		WantRows(t, scopes, must(phone.Query(t.Context(), `SELECT scope FROM tidewatch_revocations r
			WHERE key = ?1 AND grant_id IN (SELECT id FROM tidewatch_grants WHERE key = ?1) ORDER BY 1`, rover)))
		if report := must(phone.Verify(t.Context(), nil)); !report.OK {
			t.Errorf("verify gives %+v", report)
		}
	}
	wantListed(`[["north"]]`)
	WantRows(t, `[[2]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM tidewatch_grants WHERE role = 'coordinator'`)))

	c.Grant(phone.Key(), "volunteer", "south")
	Eventually(t, "the phone follows both groups", Follows(t, phone, "north", "south"))
	wantListed(`[["north"] ["south"]]`)

	// An operation that was cancelled when the phone stopped is listed once it is live again.
	lead, _ := c.Enrol("lead", "north")
	recruit := tidewatch.Key(ledgertest.Signer("recruit").Key())
	must(0, phone.Pause())
	Await(t, c.Hub, must(lead.Grant(t.Context(), tidewatch.Grant{Key: recruit, Role: "observer", Scope: "north"})))
	dismissal := must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepNone: true}))
	Carry(t, c.Hub, phone)
	must(0, phone.Close())
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Await(t, phone, must(c.Hub.Do(t.Context(), tidewatch.Action{Withdraw: dismissal.Op})))
	WantRows(t, `[["live"]]`, must(phone.Query(t.Context(), `SELECT status FROM tidewatch_grants WHERE key = ?`, recruit)))
	wantListed(`[["north"] ["south"]]`)

	phone = OnlyNorth(c, phone, dir, c.Hub)
	must(0, phone.Ready(t.Context()))
	wantListed(`[["north"]]`)
	WantRows(t, `[[1]]`, must(phone.Query(t.Context(), `SELECT has_role('volunteer', 'south')`)))
}
