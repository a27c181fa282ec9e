package groups_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/flat"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

var outsiders = flag.Int("outsiders", 1000, "how many volunteers the other groups have; journal/membership-in-the-root.md has 40000")

// A footprint is what a phone takes, in bytes.
type footprint struct {
	dir                      string
	download, folder, tables int64
}

func joinAndMeasure(c *County) (f footprint) {
	phone, dir := c.Enrol("volunteer", "north")
	f.dir, f.download = dir, int64(must(phone.Status()).Peers[0].BytesIn)
	must(0, phone.Close())
	for _, file := range must(os.ReadDir(dir)) {
		f.folder += must(file.Info()).Size()
	}
	f.tables = must(os.Stat(filepath.Join(dir, "tables.db"))).Size()
	return f
}

func memoryInUse() (heap, mapped int64) {
	live := int64(flat.LiveBytes())
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc), live - int64(stats.HeapAlloc)
}

// logRestart goes by the memory of the whole process, so its figures mean something only if no other test is running.
func logRestart(c *County, f footprint) {
	heapBefore, mappedBefore := memoryInUse()
	began := time.Now()
	phone := c.Open(f.dir, tidewatch.Options{Offline: true})
	must(phone.Read(c.T.Context(), tidewatch.Query{SQL: `SELECT 1`, Stale: true}))
	took := time.Since(began)
	heap, mapped := memoryInUse()
	c.T.Logf("download %d, folder %d, tables %d; a restart takes %v, %d of heap and %d of mappings",
		f.download, f.folder, f.tables, took, heap-heapBefore, mapped-mappedBefore)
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
	must(0, c.Hub.Close())
	logRestart(c, before)
	logRestart(c, after)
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

	phone = OnlyNorth(c, phone, dir, c.Hub)
	must(0, phone.Ready(t.Context()))
	wantListed(`[["north"]]`)
	WantRows(t, `[[1]]`, must(phone.Query(t.Context(), `SELECT has_role('volunteer', 'south')`)))
}
