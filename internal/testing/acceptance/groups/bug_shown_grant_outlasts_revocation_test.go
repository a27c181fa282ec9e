package groups_test

import (
	"testing"

	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugUnderRules1ACoordinatorWhoMeetsOnlyOutsidersServesARevokedPhone(t *testing.T) {
	knownbug.Expect(t, "shown-grant-outlasts-revocation")
	n := cutOffBeforeEnrolment(NewOldCounty(t))
	n.revokePhone()
	if n.exportServes(n.relayNewShelter()) {
		t.Error("an export has given the phone a row that was written after its revocation")
	}
}
