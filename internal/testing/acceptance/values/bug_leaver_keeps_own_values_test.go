package values_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugAnAuthorThatHasLeftErasesItsValueOnceTheRowIsDeleted(t *testing.T) {
	knownbug.Expect(t, "leaver-keeps-own-values")
	c := newCamp(t, tidewatch.ValueOptions{})
	leaver := c.enrol("*", 0)
	handle := leaver.admit("south", "ana", []byte("diabetes"))
	c.hub.awaitValue(handle)
	leaver.restart(tidewatch.Options{Follow: []string{"north"}, Peers: must(c.hub.Status()).Addrs, Values: quickly})
	must(0, leaver.Ready(t.Context()))
	c.hub.exec(`DELETE FROM people WHERE id = 'ana'`)
	for range 3 {
		leaver.outwait()
	}
	if leaver.has(handle) {
		t.Error("the author still has the value")
	}
}
