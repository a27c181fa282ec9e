package sim

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestADeviceThatIsRevokedWithinSeventyGroupsHearsOfAll(t *testing.T) {
	hearRevocations(t, 70, inGroups)
}

func TestBugADeviceThatIsRevokedWithinTwoHundredGroupsHearsOfThemLate(t *testing.T) {
	knownbug.Expect(t, "many-lost-groups-unheard")
	hearRevocations(t, 200, inGroups)
}
