package sim

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/simnet"
)

func TestBugTwoMembersOfOverAThousandGroupsConvergeOnPhonesLines(t *testing.T) {
	knownbug.Expect(t, "thousand-groups-slow-on-phones")
	convergeInGroups(t, 1100, simnet.PhoneLine)
}
