package groups_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugADeviceLearnsTheVolunteersOfAnotherGroup(t *testing.T) {
	knownbug.Expect(t, "membership-leaks")
	c := NewCounty(t)
	grant := must(c.Hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "volunteer", Scope: "south"}))
	north, _ := c.Enrol("volunteer", "north")
	if _, err := north.Op(t.Context(), *grant.Op); err == nil {
		t.Error("a volunteer of the north holds the grant of a volunteer of the south")
	}
}
