package sim

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

func TestBugTwoMembersOfSixHundredGroupsConvergeOnPhonesLines(t *testing.T) {
	knownbug.Expect(t, "many-groups-slow-on-phones")
	convergeInSixHundredGroups(t, simnet.PhoneLine)
}
