package values_test

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// leavePhotoIn gives some keepers a photo whose author is gone for good, and still a member.
func (c *camp) leavePhotoIn(group string, keepers ...*device) (handle string, photo []byte) {
	author, photo := c.enrol(group, -1), photoOf("roof", 99_000)
	author.restart(tidewatch.Options{Offline: true}) // The photo goes by file, since a fetch could leave it in the hub's cache.
	handle = author.admit(group, "ana", photo)
	for _, d := range keepers {
		must(d.take(author.backUp()))
	}
	must(0, author.Close())
	c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(c.T.Context(), handle)) == nil })
	return handle, photo
}

func (c *camp) revoke(d *device) tidewatch.Result {
	return must(c.hub.Revoke(c.T.Context(), tidewatch.Revocation{Key: d.Key(), KeepAll: true}))
}

func trusting(keepers ...*device) (h tidewatch.HandOver) {
	for _, d := range keepers {
		h.To = append(h.To, d.Key())
	}
	return h
}

// expectNoWipe demands that a wipe is refused for a reason, and leaves the device running.
func (d *device) expectNoWipe(reason string, w tidewatch.Wipe) {
	t := d.camp.T
	t.Helper()
	if err := d.Wipe(t.Context(), w); !errors.Is(err, tidewatch.ErrConstraint) || !strings.Contains(err.Error(), reason) {
		t.Fatalf("the wipe gives %v, and not a refusal with %q", err, reason)
	}
	must(d.Status())
}

func (d *device) expectLastCopy(keepers ...*device) {
	d.camp.T.Helper()
	d.expectNoWipe("last copies of 1 ", tidewatch.Wipe{HandOver: trusting(keepers...)})
}

// wipe tries until the device's links are up, and demands that the folder is then gone.
func (d *device) wipe(w tidewatch.Wipe) {
	t := d.camp.T
	t.Helper()
	d.camp.eventually("the device is wiped", func() bool {
		err := d.Wipe(t.Context(), w)
		t.Log("the wipe gives", err)
		return !errors.Is(err, tidewatch.ErrConstraint) && must(true, err)
	})
	if names, err := os.ReadDir(d.dir); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the wipe has left %v: %v", names, err)
	}
}

func (d *device) wipeTo(keepers ...*device) {
	d.camp.T.Helper()
	d.wipe(tidewatch.Wipe{HandOver: trusting(keepers...)})
}

func (d *device) reopen(o tidewatch.Options) {
	o.Peers = must(d.camp.hub.Status()).Addrs
	d.restart(o)
}

func TestTwoKeepersThatAreRevokedTogetherCannotBothBeWiped(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	first, last, heir := c.enrol("north", -1), c.enrol("north", -1), c.enrol("north", -1)
	must(0, heir.Close())
	handle, photo := c.leavePhotoIn("north", first, last)
	acceptance.Link(first.DB, last.DB)
	var shown []tidewatch.Revocation
	for _, d := range []*device{first, last} {
		effect := must(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: d.Key(), KeepAll: true}}))
		shown = append(shown, tidewatch.Revocation{Key: d.Key(), Tips: effect.Cut.Tips})
	}
	revocations := []tidewatch.Result{must(c.hub.Revoke(t.Context(), shown[0])), must(c.hub.Revoke(t.Context(), shown[1]))}
	acceptance.Await(t, first.DB, revocations[0])
	acceptance.Await(t, last.DB, revocations[1])
	first.expectLastCopy(last)
	last.expectLastCopy(first)
	heir.reopen(tidewatch.Options{})
	acceptance.Link(first.DB, heir.DB)
	first.wipeTo(heir)
	heir.expect(handle, photo)
}

func TestTwoMembersThatAreWipedAtOnceDoNotCountOnEachOther(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keepers := []*device{c.enrol("north", -1), c.enrol("north", -1)}
	acceptance.Link(keepers[0].DB, keepers[1].DB)
	handle := keepers[0].admit("north", "ana", photoOf("roof", 8<<20)) // Reading it takes long enough for the two offers to overlap.
	keepers[1].awaitValue(handle)
	var wiping sync.WaitGroup
	for i, d := range keepers {
		wiping.Go(func() {
			t.Log(d.Wipe(t.Context(), tidewatch.Wipe{HandOver: trusting(keepers[1-i]), AbandonWrites: true}))
		})
	}
	if wiping.Wait(); !keepers[0].has(handle) && !keepers[1].has(handle) {
		t.Error("both have gone")
	}
}

func TestAKeeperThatWasRevokedWhileOffIsWipedOnlyOnceItHasHandedOver(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keeper, heir := c.enrol("north", -1), c.enrol("north", -1)
	must(0, heir.Close())
	handle, photo := c.leavePhotoIn("north", keeper)
	keeper.restart(tidewatch.Options{Offline: true})
	revocation := c.revoke(keeper)
	if !strings.Contains(revocation.Warning, "last copies") {
		t.Errorf("the revocation's warning is %q", revocation.Warning)
	}
	if answer := must(c.hub.AskToHandOver(t.Context(), keeper.Key())); answer.MayWipe || !strings.Contains(answer.Reason, "not linked") {
		t.Errorf("of a device that is off, the revoker says %+v", answer)
	}
	keeper.expectLastCopy(heir)
	keeper.reopen(tidewatch.Options{})
	acceptance.Await(t, keeper.DB, revocation)
	keeper.expectLastCopy(heir) // The hub has only a cache.
	heir.reopen(tidewatch.Options{})
	acceptance.Link(keeper.DB, heir.DB)
	heir.awaitValue(handle)
	keeper.expectLastCopy() // The owner has not named the heir.
	keeper.wipeTo(heir)
	heir.expect(handle, photo)
}

func TestALeaverMendsTheRevokersDamagedCopyBeforeItMayBeWiped(t *testing.T) {
	for name, leave := range map[string]func(*camp, *device) string{
		"a member's photo": func(c *camp, d *device) string {
			handle, _ := c.leavePhotoIn("north", d)
			return handle
		},
		"its own photo": func(_ *camp, d *device) string { return d.admit("north", "ana", photoOf("roof", 99_000)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCamp(t, tidewatch.ValueOptions{})
			leaver := c.enrol("north", -1)
			handle := leave(c, leaver)
			c.hub.awaitValue(handle)
			stored := must(os.ReadFile(c.hub.fileOf(handle)))
			stored[50_000] ^= 1
			must(0, os.WriteFile(c.hub.fileOf(handle), stored, 0o600))
			c.revoke(leaver)
			c.eventually("the leaver may be wiped", func() bool { return must(c.hub.AskToHandOver(t.Context(), leaver.Key())).MayWipe })
			must(0, leaver.Close())
			if got, err := c.hub.GetValue(t.Context(), handle); !bytes.Equal(got, photoOf("roof", 99_000)) {
				t.Errorf("the photo is lost: %v", err)
			}
		})
	}
}

func TestTheLastHolderOfAFormerMembersPhotoMayNotBeWiped(t *testing.T) {
	for name, o := range map[string]tidewatch.Options{
		"a keeper": {}, "with a cache": {Values: tidewatch.ValueOptions{CacheBytes: 1 << 20}}, "that has left the group": {Follow: []string{"south"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
			holder, author, phone, heir := c.enrol("*", -1), c.enrol("north", -1), c.enrol("north", 1<<20), c.enrol("north", -1)
			must(0, heir.Close())
			photo := photoOf("roof", 99_000)
			author.restart(tidewatch.Options{Offline: true})
			handle := author.admit("north", "ana", photo)
			must(holder.take(author.backUp()))
			must(0, author.Close())
			c.eventually("the hub has the row", func() bool { return second(c.hub.ValueInfo(t.Context(), handle)) == nil })
			c.revoke(author)
			c.revoke(phone)
			c.eventually("a phone may go", func() bool { return must(c.hub.AskToHandOver(t.Context(), phone.Key())).MayWipe })

			holder.reopen(o)
			must(0, holder.Ready(t.Context()))
			if answer := must(c.hub.AskToHandOver(t.Context(), holder.Key())); answer.MayWipe {
				t.Fatal("a member may be wiped")
			}
			acceptance.Await(t, holder.DB, c.revoke(holder))
			c.eventually("the revoker hears of the last copy", func() bool {
				answer := must(c.hub.AskToHandOver(t.Context(), holder.Key(), heir.Key()))
				if answer.MayWipe {
					t.Fatal("the last holder may be wiped")
				}
				return strings.Contains(answer.Reason, "last copies of 1 ")
			})
			holder.expectLastCopy(heir)
			heir.reopen(tidewatch.Options{})
			acceptance.Link(holder.DB, heir.DB)
			c.eventually("the holder may go", func() bool { return must(c.hub.AskToHandOver(t.Context(), holder.Key(), heir.Key())).MayWipe })
			must(0, holder.Close())
			heir.expect(handle, photo)
		})
	}
}

func TestEachWayToLetADeviceLeaveWarnsOfItsValues(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	key := c.enrol("north", 0).Key()
	for r, isWarnedOf := range map[*tidewatch.Revocation]bool{
		{KeepAll: true}: true, {KeepLive: true}: true, {KeepCancelled: true}: true, {KeepAll: true, AbandonValues: true}: false, {KeepNone: true}: false,
	} {
		r.Key = key
		effect, result := must(c.hub.DryRun(t.Context(), tidewatch.Action{Revoke: r})), must(c.hub.Revoke(t.Context(), *r))
		if strings.Contains(effect.Warning, "last copies") != isWarnedOf || strings.Contains(result.Warning, "last copies") != isWarnedOf {
			t.Errorf("%+v has the warnings %q and %q", *r, effect.Warning, result.Warning)
		}
		must(c.hub.Do(t.Context(), tidewatch.Action{Withdraw: result.Op}))
	}
	if result, _, err := c.hub.Replace(t.Context(), tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: key, KeepAll: true}}); !strings.Contains(result.Warning, "last copies") {
		t.Errorf("a replacement has the warning %q: %v", result.Warning, err)
	}
}

func TestAFounderWithACacheVouchesForWhatItHasImported(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keeper := c.enrol("north", -1)
	handle, photo := c.leavePhotoIn("north", keeper)
	must(c.hub.take(keeper.backUp()))
	keeper.wipeTo()
	c.hub.expect(handle, photo)
}

func TestAWipeHandsOverTheValuesThatNoRowNames(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("north", 0)
	must(0, leaver.Pause())
	deleted, unwritten := leaver.admit("north", "ana", photoOf("roof", 99_000)), leaver.put("north", []byte("Ben"))
	leaver.exec(`DELETE FROM people WHERE id = 'ana'`)
	must(0, leaver.Resume())
	leaver.wipeTo()
	if !c.hub.has(deleted) || !c.hub.has(unwritten) {
		t.Error("a value has gone before its wait")
	}
}

func TestAWipeIsRefusedWhileTheDeviceHasWritesThatNoPeerHas(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	late, carrier := c.enrol("north", 0), c.enrol("north", 0)
	must(0, late.Pause())
	must(0, carrier.Pause())
	carried := late.exec(`INSERT INTO people (org, id) VALUES ('north', 'ana')`)
	acceptance.Carry(t, late.DB, carrier.DB)
	carrier.expectNoWipe("has confirmed", tidewatch.Wipe{})
	must(0, carrier.Resume())
	carrier.wipeTo()
	if _, err := c.hub.Op(t.Context(), *carried.Op); err != nil {
		t.Errorf("a write that the device carried is lost: %v", err)
	}

	late.exec(`INSERT INTO people (org, id) VALUES ('north', 'ben')`)
	revocation := c.revoke(late)
	must(0, late.Resume())
	acceptance.Await(t, late.DB, revocation)
	late.expectNoWipe("have reached no peer", tidewatch.Wipe{})
	acceptance.Carry(t, late.DB, c.Hub)
	late.wipeTo()
}

func TestADeviceThatIsBeingWipedConfirmsNoWrites(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	first, last := c.enrol("north", 0), c.enrol("north", 0)
	must(0, c.hub.Close())
	acceptance.Link(first.DB, last.DB)
	acceptance.Await(t, last.DB, first.exec(`INSERT INTO people (org, id) VALUES ('north', 'ana')`))
	first.put("north", nil) // No trusted keeper is in reach, so each wipe of the first waits for one.
	ctx, stop := context.WithCancel(t.Context())
	var wiping sync.WaitGroup
	defer wiping.Wait()
	defer stop()
	wiping.Go(func() {
		for ctx.Err() == nil {
			first.Wipe(ctx, tidewatch.Wipe{})
		}
	})
	c.eventually("the first is being wiped", func() bool { return second(first.PutValue(t.Context(), "north", nil)) != nil })
	brief, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if last.Wipe(brief, tidewatch.Wipe{HandOver: trusting(first)}) == nil {
		t.Error("a device has gone on the word of one that is going")
	}
}

func TestAWipeGivesUpOnlyWhatItIsToldTo(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d := c.enrol("north", 0)
	must(0, d.Close())
	must(0, tidewatch.Encrypt(d.dir, []byte("correct horse")))
	d.restart(tidewatch.Options{Offline: true})
	d.admit("north", "ana", []byte("Ana"))
	abandoning := tidewatch.HandOver{AbandonValues: true}
	d.expectNoWipe("last copies of 1 ", tidewatch.Wipe{AbandonWrites: true})
	d.expectNoWipe("abandon_writes", tidewatch.Wipe{HandOver: abandoning})
	expectCode(t, "trusting itself", d.Wipe(t.Context(), tidewatch.Wipe{HandOver: trusting(d)}), tidewatch.ErrBadRequest)
	d.admit("north", "ben", []byte("Ben"))
	c.hub.expectNoWipe("founder", tidewatch.Wipe{HandOver: abandoning, AbandonWrites: true})

	notes := filepath.Join(d.dir, "notes.txt")
	must(0, os.WriteFile(notes, []byte("mine"), 0o600))
	must(0, d.Wipe(t.Context(), tidewatch.Wipe{HandOver: abandoning, AbandonWrites: true}))
	<-d.Wiped()
	if left := d.filesWith(""); !slices.Equal(left, []string{d.dir, notes}) {
		t.Errorf("the wipe has left %v", left)
	}
	expectCode(t, "a later call", second(d.Status()), tidewatch.ErrClosed)
}

func TestAFolderThatHasLostItsLogIsNotWipedWithItsValues(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d := c.enrol("north", 0)
	d.admit("north", "ana", []byte("Ana"))
	values := filepath.Join(d.dir, "values")
	d.loseDisk()
	must(0, os.Rename(values, filepath.Join(d.dir, "values")))
	d.expectNoWipe("cannot tell whether its key is a founder's", tidewatch.Wipe{HandOver: tidewatch.HandOver{AbandonValues: true}, AbandonWrites: true})
	d.expectNoWipe("has values", tidewatch.Wipe{AbandonWrites: true, AbandonKey: true})
}

// A member shows its grant to no revoked device, so that device cannot tell a later keeper from a stranger.
func TestARevokedDeviceHandsOverByFileToAKeeperThatWasEnrolledLater(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	keeper := c.enrol("north", -1)
	handle, photo := c.leavePhotoIn("north", keeper)
	acceptance.Await(t, keeper.DB, c.revoke(keeper))
	heir := c.enrol("north", -1)
	acceptance.Link(keeper.DB, heir.DB)
	keeper.expectLastCopy(heir)
	must(heir.take(keeper.backUp()))
	keeper.wipe(tidewatch.Wipe{HandOver: tidewatch.HandOver{AbandonValues: true}})
	heir.expect(handle, photo)
}

// A revoked device hears of no deletion, so its own rows name the value for good.
func TestARevokedDeviceIsWipedThoughItsRowsNameAValueThatHasSinceBeenErased(t *testing.T) {
	c := newCampWith(t, tidewatch.ValueOptions{}, notices)
	leaver, handle := c.enrol("north", 0), c.hub.put("", []byte("roof"))
	c.hub.exec(`INSERT INTO notices VALUES ('roof', ?)`, handle)
	leaver.awaitValue(handle)
	acceptance.Await(t, leaver.DB, c.revoke(leaver))
	c.hub.exec(`DELETE FROM notices`)
	c.hub.hurry()
	c.eventually("the hub has erased the value", func() bool { return !c.hub.has(handle) })
	leaver.reopen(tidewatch.Options{})
	leaver.wipeTo()
}
