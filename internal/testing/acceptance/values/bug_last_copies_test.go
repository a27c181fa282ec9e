package values_test

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugTwoKeepersLeaveOnDryRunsThatCountOnEachOther(t *testing.T) {
	knownbug.Expect(t, "overlapping-leavers-take-last-copies")
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keepers := []*device{c.enrol("north", -1), c.enrol("north", -1)}
	handle, photo := c.leavePhotoWith(keepers...)
	var shown []tidewatch.Revocation
	for _, d := range keepers {
		effect := must(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: d.Key(), KeepAll: true}}))
		shown = append(shown, tidewatch.Revocation{Key: d.Key(), Tips: effect.Cut.Tips})
	}
	for i, d := range keepers {
		if c.refuses(shown[i]) {
			return
		}
		must(0, d.Close())
	}
	c.expectSurvivor(handle, photo)
}

func TestBugAnOfflineKeeperLeavesWithTheLastCopyOfAMembersPhoto(t *testing.T) {
	knownbug.Expect(t, "offline-keeper-takes-last-copy")
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keeper := c.enrol("north", -1)
	handle, photo := c.leavePhotoWith(keeper)
	// The keeper's own value would have the revocation refused.
	c.hub.exec(`DELETE FROM people WHERE id = ?`, keeper.Key().Short())
	must(0, keeper.Close())
	if !c.refuses(tidewatch.Revocation{Key: keeper.Key(), KeepAll: true}) {
		c.expectSurvivor(handle, photo)
	}
}

func TestBugARevokerCountsOnItsDamagedCopyOfAMembersPhoto(t *testing.T) {
	knownbug.Expect(t, "revoker-skips-members-damaged-copy")
	c := newCamp(t, tidewatch.ValueOptions{})
	keeper := c.enrol("north", -1)
	handle, photo := c.leavePhotoWith(keeper)
	c.hub.awaitValue(handle)
	stored := must(os.ReadFile(c.hub.fileOf(handle)))
	stored[50_000] ^= 1
	must(0, os.WriteFile(c.hub.fileOf(handle), stored, 0o600))
	if !c.refuses(tidewatch.Revocation{Key: keeper.Key(), KeepAll: true}) {
		must(0, keeper.Close())
		c.expectSurvivor(handle, photo)
	}
}

// leavePhotoWith gives some keepers a photo whose author is gone for good, and still a member.
func (c *camp) leavePhotoWith(keepers ...*device) (handle string, photo []byte) {
	author, photo := c.enrol("north", -1), photoOf("roof", 99_000)
	author.restart(tidewatch.Options{Offline: true}) // The photo goes by file, since a fetch could leave it in the hub's cache.
	handle = author.admit("north", "ana", photo)
	for _, d := range keepers {
		must(d.take(author.backUp()))
	}
	must(0, author.Close())
	for _, d := range keepers {
		d.awaitValue(handle)
		c.hub.awaitValue(d.admit("north", d.Key().Short(), []byte("Ben"))) // So the hub has the row, and values are being traded.
	}
	return handle, photo
}

// refuses has the hub sign a revocation, unless a constraint forbids it.
func (c *camp) refuses(r tidewatch.Revocation) bool {
	_, err := c.hub.Revoke(c.T.Context(), r)
	return errors.Is(err, tidewatch.ErrConstraint) || must(false, err)
}

func (c *camp) expectSurvivor(handle string, photo []byte) {
	c.T.Helper()
	if got, err := c.hub.GetValue(c.T.Context(), handle); !bytes.Equal(got, photo) {
		c.T.Errorf("no revocation was refused, and no member has the photo: %v", err)
	}
}
