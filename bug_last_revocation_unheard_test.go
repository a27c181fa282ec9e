package tidewatch_test

import (
	"bytes"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A volunteer of south has been promoted to coordinator, and runs with --follow south. Revoking it takes one
// operation in south, and then one in the root.
func TestBugANarrowedDeviceHearsTheLastOfItsRevocations(t *testing.T) {
	knownbug.Expect(t, "last-revocation-unheard")
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south", "south")
	promoted := must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "coordinator", Scope: "south"}))
	must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*promoted.Op}}))
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	if !lastRevocationSoon(20*time.Second, func() bool { return len(tasksOf(t, phone).Groups) == 0 }) {
		t.Errorf("the phone still follows %v, and a write there gives %v", tasksOf(t, phone).Groups, second(addTask(t, phone, "south", "late")))
	}
}

// A device has a grant in south, and a later one in the root. It has heard the root's revocation before its link is made.
func TestBugARevokedDeviceAsksForItsOtherGroupOnANewLink(t *testing.T) {
	knownbug.Expect(t, "last-revocation-unheard")
	c := newCounty(t)
	phone, _ := c.enrol("volunteer", "south")
	c.grant(phone.Key(), "coordinator", "north")
	if !lastRevocationSoon(20*time.Second, follows(t, phone, "north", "south")) {
		t.Fatal("the phone does not follow both groups")
	}
	must(0, phone.Pause())
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: phone.Key()}))
	var file bytes.Buffer
	must(0, c.hub.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	must(c.hub.Exec(t.Context(), `UPDATE shelters SET capacity = 90`)) // so the hub has no head that the phone may be told of
	must(0, phone.Resume())
	if !lastRevocationSoon(20*time.Second, func() bool { return len(tasksOf(t, phone).Groups) == 0 }) {
		t.Errorf("the phone still follows %v; its peers are %+v", tasksOf(t, phone).Groups, must(phone.Status()).Peers)
	}
}

// lastRevocationSoon reports whether something comes about within that time.
func lastRevocationSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
