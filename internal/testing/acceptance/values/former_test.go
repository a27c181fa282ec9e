package values_test

import (
	"os"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

const notices = `CREATE TABLE notices (id TEXT PRIMARY KEY, photo ERASABLE TEXT);`

func TestARevokedDeviceFetchesNoValueOfTheRoot(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, notices)
	thief, handle := c.enrol("north", 1<<20), c.hub.put("", photoOf("roof", 99_000))
	acceptance.Await(t, thief.DB, c.hub.exec(`INSERT INTO notices VALUES ('roof', ?)`, handle))
	thief.awaitValue(c.hub.admit("north", "ana", []byte("Ana")))
	acceptance.Await(t, thief.DB, must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true})))
	if _, err := thief.GetValue(t.Context(), handle); err == nil {
		t.Error("the thief has got the photo")
	}
}

func TestTwoKeepersThatLeaveAtOnceDoNotCountOnEachOther(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keepers := []*device{c.enrol("north", -1), c.enrol("north", -1)}
	acceptance.Link(keepers[0].DB, keepers[1].DB)
	handle := keepers[0].admit("north", "ana", photoOf("roof", 8<<20)) // Reading it takes longer than a save, so the two polls overlap.
	keepers[1].awaitValue(handle)
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
	for _, d := range keepers {
		c.hub.awaitValue(d.admit("north", d.Key().Short(), []byte("Ana"))) // So values are being traded.
	}
	var revoking sync.WaitGroup
	var errs [2]error
	for i, d := range keepers {
		revoking.Go(func() { _, errs[i] = c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: d.Key(), KeepAll: true}) })
	}
	if revoking.Wait(); errs[0] == nil && errs[1] == nil {
		t.Error("both have left")
	}
}

func TestARevokerDoesNotCountOnItsDamagedCopy(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("north", 0)
	handle := leaver.admit("north", "ana", photoOf("roof", 99_000))
	c.hub.awaitValue(handle)
	must(0, leaver.Close())
	stored := must(os.ReadFile(c.hub.fileOf(handle)))
	stored[50_000] ^= 1
	must(0, os.WriteFile(c.hub.fileOf(handle), stored, 0o600))
	_, err := c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: leaver.Key(), KeepAll: true})
	expectCode(t, "the revocation", err, tidewatch.ErrConstraint)
}
