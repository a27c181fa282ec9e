package values_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func (d *device) leaveSouth() {
	d.restart(tidewatch.Options{Follow: []string{"north"}, Peers: must(d.camp.hub.Status()).Addrs, Values: quickly})
	must(0, d.Ready(d.camp.T.Context()))
}

func TestAnAuthorThatHasLeftErasesItsValueOnceTheRowIsDeleted(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("*", 0)
	handle, live := leaver.admit("south", "ana", []byte("diabetes")), leaver.admit("south", "ben", []byte("asthma"))
	ofChild, moved := leaver.put("south", []byte("diabetes too")), leaver.admit("south", "cem", []byte("Cem"))
	acceptance.Await(t, c.Hub, leaver.exec(`INSERT INTO photos VALUES ('south', 'ana', ?)`, ofChild))
	c.hub.awaitValue(handle)
	leaver.leaveSouth()
	c.hub.exec(`UPDATE people SET id = 'moved' WHERE id = 'cem'`)
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.eventually("the author has erased the values", func() bool { return leaver.filesWith("diabetes") == nil })
	if leaver.outwait(); !leaver.has(live) || !leaver.has(moved) {
		t.Error("the author has erased a live row's value")
	}
	if rows := must(leaver.Query(t.Context(), `SELECT id FROM people WHERE org = 'south'`)); len(rows.Rows) > 0 {
		t.Errorf("the group shows again: %v", rows)
	}
}

// The hub has a thief's deletion, and lacks all that keeps the other values named. So it says just what a liar would.
func TestAnAuthorThatHasLeftGoesByItsOwnLog(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	leaver, other, photo := c.enrol("*", 0), c.enrol("south", 1<<20), photoOf("roof", 99_000)
	must(0, other.Pause())
	for i := range 9 { // The deeper claim keeps the bed.
		other.exec(`UPDATE people SET bed = ? WHERE org = 'south'`, fmt.Sprint(i))
	}
	hidden := leaver.put("south", photo)
	leaver.exec(`INSERT INTO people VALUES ('south', 'ana', '8', ?)`, hidden)
	deleted, copied := leaver.admit("south", "ben", photo), leaver.admit("south", "cem", photo)
	other.exec(`INSERT INTO photos VALUES ('south', 'first', ?)`, copied)
	acceptance.Await(t, c.Hub, leaver.exec(`DELETE FROM people WHERE id IN ('ben', 'cem')`))
	must(0, leaver.Pause())
	must(leaver.take(other.export(must(leaver.Holdings()))))

	leaver.leaveSouth()
	c.eventually("the deleted row's value is erased", func() bool { return !leaver.has(deleted) })
	if leaver.outwait(); !leaver.has(hidden) || !leaver.has(copied) {
		t.Errorf("whether a listed conflict's value is here is %v, and a live row's, %v", leaver.has(hidden), leaver.has(copied))
	}
}

func TestAnAuthorThatHasLeftErasesThoughItOnlySyncs(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("*", 0)
	handle := leaver.admit("south", "ana", []byte("diabetes"))
	c.hub.awaitValue(handle)
	leaver.restart(tidewatch.Options{Offline: true})
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.eventually("the author has erased the value", func() bool {
		leaver.leaveSouth()
		var state tidewatch.SyncState
		c.eventually("the sync ends", func() bool {
			state = must(leaver.CheckSync(t.Context(), state.Since))
			return state.Done
		})
		return !leaver.has(handle)
	})
}

// Nothing else happens on the link once the deletion is made, so no other work takes the request for the group along.
func TestADeviceThatHasLeftFetchesADeletionOverAnIdleLink(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("*", 0)
	handle := leaver.admit("south", "ana", []byte("diabetes"))
	c.hub.awaitValue(handle)
	leaver.leaveSouth()
	time.Sleep(15 * time.Second) // The steps that follow a start are over by then.
	deletion := c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	acceptance.Spread(c.County, deletion, leaver.DB)
	c.eventually("the value is erased", func() bool { return !leaver.has(handle) })
}
