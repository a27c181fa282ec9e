package values_test

import (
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
