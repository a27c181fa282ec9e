package values_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The author hears of a thief's deletion, and then runs with no link. The thief is revoked at once.
func TestADeviceWithNoLinkDoesNotEraseTheOnlyCopyOfALivePhoto(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	author, thief, photo := c.enrol("north", 1<<20), c.enrol("north", 1<<20), photoOf("roof", 99_000)
	handle := author.admit("north", "ana", photo)
	acceptance.Spread(c.County, author.exec(`UPDATE people SET bed = '1' WHERE id = 'ana'`), thief.DB)
	acceptance.Spread(c.County, thief.exec(`DELETE FROM people WHERE id = 'ana'`), author.DB, c.Hub)
	author.restart(tidewatch.Options{Offline: true, Values: quickly})
	revocation := must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	time.Sleep(5 * quickly.EraseAfter)
	c.eventually("the erasure is called overdue", func() bool { return author.alert("overdue_erasure") != "" })
	author.restart(tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	acceptance.Await(t, author.DB, revocation)
	if !author.has(handle) {
		t.Error("the row is back, and its only photo is erased")
	}
}
