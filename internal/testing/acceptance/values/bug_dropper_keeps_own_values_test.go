package values_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAnAuthorThatHasDroppedTheGroupErasesItsValueOnceTheRowIsDeleted(t *testing.T) {
	knownbug.Expect(t, "dropper-keeps-own-values")
	c := newCamp(t, tidewatch.ValueOptions{})
	dropper, leaver := c.enrol("*", 0), c.enrol("*", 0)
	handle, leavers := dropper.admit("south", "ana", []byte("diabetes")), leaver.admit("south", "ben", []byte("asthma"))
	c.hub.awaitValue(handle)
	c.hub.awaitValue(leavers)
	leaver.leaveSouth()
	dropper.leaveSouth()
	c.eventually("the group is dropped", func() bool { return dropper.DropGroup(t.Context(), "south") == nil })
	c.hub.exec(`DELETE FROM people WHERE org = 'south'`)
	c.eventually("an author that has only left has erased its value", func() bool { return !leaver.has(leavers) })
	for range 3 {
		dropper.outwait()
	}
	if dropper.has(handle) {
		t.Error("the author still has the value")
	}
}
