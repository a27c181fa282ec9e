package groups_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugACoordinatorWhoMeetsOnlyOutsidersServesARenewedAndRevokedPhone(t *testing.T) {
	knownbug.Expect(t, "renewed-key-reads-by-old-grant")
	n := cutOffAfterEnrolment(NewOldCounty(t))
	must(n.Hub.Do(t.Context(), tidewatch.Action{Schema: "RULES 2"}))
	n.Enrol("coordinator", "north") // The hub must be synced with someone.
	Eventually(t, "the hub renews", func() bool { return second(n.Hub.Do(t.Context(), tidewatch.Action{RenewGroup: "north"})) == nil })
	n.revokePhone()
	if n.linkServes(n.relayNewShelter()) {
		t.Error("a link has given the phone a row that was written after its revocation")
	}
}
