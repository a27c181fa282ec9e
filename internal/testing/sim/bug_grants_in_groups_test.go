package sim

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugADeviceThatIsRevokedWithinSeventyGroupsDoesNotHearOfAll(t *testing.T) {
	knownbug.Expect(t, "many-lost-groups-unheard")
	hearRevocations(t, 70, inGroups)
}
