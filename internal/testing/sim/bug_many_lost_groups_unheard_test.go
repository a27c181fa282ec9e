package sim

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugADeviceThatIsRevokedInSeventyGroupsHearsOfAll(t *testing.T) {
	knownbug.Expect(t, "many-lost-groups-unheard")
	hearRevocations(t, 70)
}
