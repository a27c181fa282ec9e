package values_test

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

func TestRevokingTheLastKeeperLosesNoFormerMembersValue(t *testing.T) {
	retireTheLastHolder(t, -1)
}

func TestRevokingTheLastHolderWithACacheLosesNoFormerMembersValue(t *testing.T) {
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

func TestADeviceLeavesOnlyOnceAnotherKeepsItsLastCopies(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keeper, author := c.enrol("*", -1), c.enrol("north", -1)
	expectRefusals := func(who string, d *device) {
		t.Helper()
		all := tidewatch.Revocation{Key: d.Key(), KeepAll: true}
		_, _, replaceErr := c.hub.Replace(t.Context(), tidewatch.Replacement{Revocation: all})
		for way, err := range map[string]error{
			"a dry run":      second(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: &all})),
			"a proposal":     second(c.hub.Propose(t.Context(), tidewatch.Action{Revoke: &all})),
			"a replacement":  replaceErr,
			"keep_all":       second(c.hub.Revoke(t.Context(), all)),
			"keep_live":      second(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: d.Key(), KeepLive: true})),
			"keep_cancelled": second(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: d.Key(), KeepCancelled: true})),
		} {
			if !errors.Is(err, tidewatch.ErrConstraint) || !strings.Contains(err.Error(), "last copies of 1 ") {
				t.Fatalf("%s for %s gave %v", way, who, err)
			}
		}
	}
	author.restart(tidewatch.Options{Offline: true})
	handle := author.admit("north", "ana", photoOf("roof", 99_000))
	must(keeper.take(author.backUp()))
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
	start := func(follow ...string) {
		keeper.restart(tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: follow})
		must(0, keeper.Ready(t.Context()))
		c.hub.awaitValue(keeper.admit(follow[0], strings.Join(follow, ""), nil)) // So the two trade values again.
	}
	keeper.restart(tidewatch.Options{Offline: true})
	expectRefusals("an author whose keeper is out of reach", author)
	start("north", "south")
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: author.Key(), KeepAll: true}))
	expectRefusals("the last keeper", keeper)
	start("south")
	expectRefusals("a last holder that has left the group", keeper)
	keeper.restart(tidewatch.Options{Offline: true})
	expectRefusals("a last holder that is switched off", keeper)

	for _, r := range []tidewatch.Revocation{{Since: time.Now()}, {KeepNone: true}, {KeepAll: true, AbandonValues: true}} {
		r.Key = keeper.Key()
		must(c.hub.Do(t.Context(), tidewatch.Action{Withdraw: must(c.hub.Revoke(t.Context(), r)).Op}))
	}
	start("north")
	heir := c.enrol("north", -1)
	acceptance.Link(heir.DB, keeper.DB)
	heir.awaitValue(handle)
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: keeper.Key(), KeepAll: true}))
}
