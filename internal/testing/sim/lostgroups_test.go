package sim

import "testing"

func TestADeviceThatIsRevokedWithinSeventyGroupsHearsOfAll(t *testing.T) {
	hearRevocations(t, 70, inGroups)
}

func TestADeviceThatIsRevokedWithinTwoHundredGroupsHearsOfAll(t *testing.T) {
	hearRevocations(t, 200, inGroups)
}

func TestADeviceThatIsRevokedWithinOverAThousandGroupsHearsOfAll(t *testing.T) {
	hearRevocations(t, 1100, inGroups)
}
