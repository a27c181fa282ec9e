package members_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The clerk's key is stolen. No policy lets a clerk write a member's total, and the member is not revoked.
func TestBugAGranterOfAReplaceableRoleCanPoseAsAnyMemberInItsScope(t *testing.T) {
	knownbug.Expect(t, "granter-poses-as-member")
	o := newOffice(t, "REPLACEABLE")
	puppet := o.enrol(o.clerk, tidewatch.Grant{Role: "member", Scope: "north", Replaces: o.lost.Key()})
	if o.addToLost(puppet) == nil {
		t.Error("the thief's puppet has written the total of a member who knows nothing of it")
	}
}
