package values_test

import (
	"bytes"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugRevokingTheLastKeeperLosesAFormerMembersValue(t *testing.T) {
	knownbug.Expect(t, "retired-keeper-takes-last-copies")
	retireTheLastHolder(t, -1)
}

func TestBugRevokingTheLastHolderWithACacheLosesAFormerMembersValue(t *testing.T) {
	knownbug.Expect(t, "declining-keeper-takes-last-copies")
	retireTheLastHolder(t, 1<<20)
}

// retireTheLastHolder revokes the only device with a former member's photo, which by then has the given cache.
// The revocation must be refused, or the photo must outlast the device.
func retireTheLastHolder(t *testing.T, cacheBytes int64) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keeper, author, photo := c.enrol("*", -1), c.enrol("north", -1), photoOf("roof", 99_000)
	author.restart(tidewatch.Options{Offline: true}) // The photo goes by file, since a fetch could leave it in the hub's cache.
	handle := author.admit("north", "ana", photo)
	must(keeper.take(author.backUp()))
	must(0, author.Close())
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: author.Key(), KeepAll: true}))

	keeper.restart(tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Values: tidewatch.ValueOptions{CacheBytes: cacheBytes}})
	must(0, keeper.Ready(t.Context()))
	c.hub.awaitValue(keeper.admit("north", "ben", []byte("Ben"))) // So the two trade values again.
	keeper.expect(handle, photo)
	if _, err := c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: keeper.Key(), KeepAll: true}); err != nil {
		t.Logf("the revocation was refused: %v", err)
		return
	}
	must(0, keeper.Close())
	if got, err := c.hub.GetValue(t.Context(), handle); !bytes.Equal(got, photo) {
		t.Errorf("the revocation went through, and no member has the photo: %v", err)
	}
}
