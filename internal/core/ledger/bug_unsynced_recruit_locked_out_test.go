package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A coordinator whose own grant is in the north enrols a recruit, and is retired there while the recruit is away.
func TestBugARecruitWhoLacksItsCoordinatorsRetirementIsRefused(t *testing.T) {
	knownbug.Expect(t, "unsynced-recruit-locked-out")
	o := newOutsider(t)
	lead := in("north", o.lead)
	coordinator, first := lead.Enrol(signer("insider"), "coordinator", "north")
	coordinator.Partition = "north"
	recruit, second := coordinator.Enrol(signer("recruit"), "volunteer", "north")
	credentials := []op.Verified{first, second}
	hub := o.follower(t, o.lead, credentials...)
	wasLetIn := o.isMember(recruit, credentials)
	revoke(t, hub.r, lead.Signer, coordinator.Key(), ledger.Keep{})
	hub.Update()
	o.hearFrom(hub)
	if wasLetIn && hub.r.Access(recruit.Key()).Member && !o.isMember(recruit, credentials) {
		t.Error("the recruit, whose grant is live, is refused")
	}
}
