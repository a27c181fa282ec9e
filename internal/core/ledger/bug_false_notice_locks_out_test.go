package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A coordinator gives notice of a revocation that it never made. A hub that follows the group hears that too.
func TestBugAFalseNoticeLocksOutALiveMember(t *testing.T) {
	knownbug.Expect(t, "false-notice-locks-out")
	o := newOutsider(t)
	hub := o.follower(t, o.lead)
	o.hears(o.say(o.coordinator, op.ID{1}, 0, true))
	hub.hearFrom(o)
	o.hearFrom(hub)
	if hub.r.Access(o.volunteer.Key()).Member && !o.letsIn() {
		t.Error("a volunteer that nobody has revoked is kept out")
	}
}
