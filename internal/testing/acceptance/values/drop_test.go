package values_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
)

// dropSouth tries until a peer has confirmed the group's operations.
func (d *device) dropSouth(h tidewatch.HandOver) (released tidewatch.Released) {
	d.camp.T.Helper()
	d.camp.eventually("the group is dropped", func() (isDropped bool) {
		var err error
		released, err = d.DropGroupTo(d.camp.T.Context(), "south", h)
		return err == nil
	})
	return released
}

func TestADropReleasesTheDevicesOwnValuesAndOthers(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	dropper := c.enrol("*", 0)
	own, others := dropper.admit("south", "ana", []byte("diabetes")), c.hub.admit("south", "ben", []byte("diabetes too"))
	stays := dropper.admit("north", "cem", []byte("asthma"))
	dropper.awaitValue(others)
	dropper.leaveSouth()
	dropper.dropSouth(tidewatch.HandOver{})
	if names := dropper.filesWith("diabetes"); names != nil || !dropper.has(stays) || !c.hub.has(own) {
		t.Errorf("the values are in %v; whether the north's is here is %v, and whether the hub has the dropper's, %v", names, dropper.has(stays), c.hub.has(own))
	}
}

func TestADropKeepsWhatNoTrustedKeeperHasUntilItIsRunAgain(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{CacheBytes: 1 << 20})
	dropper, keeper, photo := c.enrol("*", 0), c.enrol("south", -1), photoOf("roof", 99_000)
	handle := dropper.admit("south", "ana", photo)
	dropper.leaveSouth()
	if released := dropper.dropSouth(tidewatch.HandOver{}); released.Kept != 1 || !dropper.has(handle) {
		t.Fatalf("the drop gives %+v", released)
	}
	c.eventually("an alert names the group", func() bool { return strings.Contains(dropper.alert("unerasable_values"), `"south"`) })
	acceptance.Link(dropper.DB, keeper.DB)
	c.eventually("a second drop releases the value", func() bool { return dropper.dropSouth(trusting(keeper)).Released == 1 })
	if dropper.has(handle) || !keeper.has(handle) || dropper.alert("unerasable_values") != "" {
		t.Error("the value has not moved, or the alert stands")
	}
	expectCode(t, "a third drop", dropper.DropGroup(t.Context(), "south"), tidewatch.ErrNotFound)
}

func TestADeviceThatHasLostAGrantIsToldOfItsValuesAndReleasesThem(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d, photo := c.enrol("south", 0), photoOf("roof", 99_000)
	handle := d.admit("south", "ana", photo)
	c.hub.awaitValue(handle)
	c.revoke(d)
	c.Grant(d.Key(), "volunteer", "north")
	c.eventually("an alert names the group", func() bool { return strings.Contains(d.alert("unerasable_values"), `"south"`) })
	c.eventually("the value is released", func() bool {
		released, _ := d.ReleaseValues(t.Context(), tidewatch.HandOver{})
		return released.Released == 1
	})
	if d.has(handle) || d.alert("unerasable_values") != "" {
		t.Error("the value is here, or the alert stands")
	}
	c.hub.expect(handle, photo)
}

func TestADeviceThatHasLeftErasesOthersValuesAndThoseThatNoRowEverNamed(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("*", 0)
	unwritten, deleted, live := leaver.put("south", nil), c.hub.admit("south", "ana", []byte("Ana")), c.hub.admit("south", "ben", []byte("Ben"))
	leaver.awaitValue(deleted)
	leaver.awaitValue(live)
	leaver.leaveSouth()
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	c.eventually("the values are erased", func() bool { return !leaver.has(unwritten) && !leaver.has(deleted) })
	if leaver.outwait(); !leaver.has(live) || leaver.alert("unerasable_values") != "" {
		t.Error("a live row's value is gone, or is called unerasable")
	}
}

func TestADeviceWithACacheReleasesWhatItHasCarried(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	carrier := c.enrol("north", 1<<20)
	own := carrier.admit("north", "ben", photoOf("Ben", 99_000))
	handle, _ := c.leavePhotoIn("north", carrier)
	c.eventually("the photo is released", func() bool { return must(carrier.ReleaseValues(t.Context(), tidewatch.HandOver{})).Released == 1 })
	if carrier.has(handle) || !carrier.has(own) || !c.hub.has(handle) {
		t.Error("the wrong copy has gone")
	}
}

func TestAFounderThatIsAloneErasesWithNoLink(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	must(tidewatch.Init(dir, notices))
	d := &device{DB: must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Values: quickly})), camp: &camp{County: &acceptance.County{T: t}}, dir: dir}
	defer d.Close()
	d.outwait()
}
