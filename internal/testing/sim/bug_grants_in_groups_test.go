package sim

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

func TestBugADeviceThatIsRevokedWithinSeventyGroupsDoesNotHearOfAll(t *testing.T) {
	knownbug.Expect(t, "many-lost-groups-unheard")
	hearRevocations(t, 70, inGroups)
}

func TestBugGrantsWithinOverAThousandGroupsConvergeLateOnPhonesLines(t *testing.T) {
	knownbug.Expect(t, "thousand-groups-slow-on-phones")
	convergeInGroups(t, 1100, simnet.PhoneLine, inGroups)
}
