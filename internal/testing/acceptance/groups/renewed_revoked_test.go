package groups_test

import (
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// cutOffAndRenewed has the hub renew the north, while the coordinator and the phone are paused.
func cutOffAndRenewed(t *testing.T, cutOff func(*County) cutOffNorth) cutOffNorth {
	n := cutOff(NewOldCounty(t))
	n.Enrol("coordinator", "north") // The hub must be synced with someone.
	Eventually(t, "the hub renews", func() bool { return second(n.Hub.Do(t.Context(), tidewatch.Action{RenewGroup: "north"})) == nil })
	return n
}

func TestACoordinatorWhoMeetsOnlyOutsidersKeepsARenewedAndRevokedPhoneOut(t *testing.T) {
	for name, cutOff := range map[string]func(*County) cutOffNorth{"with the old grant": cutOffAfterEnrolment, "without it": cutOffBeforeEnrolment} {
		t.Run(name, func(t *testing.T) {
			n := cutOffAndRenewed(t, cutOff)
			n.revokePhone()
			shelter := n.relayNewShelter()
			if n.linkServes(shelter) {
				t.Error("a link has given the phone a row that was written after its revocation")
			}
			if n.exportServes(shelter) {
				t.Error("an export has given the phone a row that was written after its revocation")
			}
		})
	}
}

func TestWithdrawingBothRevocationsReinstatesARenewedPhone(t *testing.T) {
	n := cutOffAndRenewed(t, cutOffAfterEnrolment)
	halves := must(n.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: n.phone.Key(), KeepAll: true})).Ops
	Link(n.phone, n.Hub)
	Eventually(t, "the phone has both revocations", func() bool {
		return IsShown(n.phone.Op(t.Context(), halves[0])) && IsShown(n.phone.Op(t.Context(), halves[1]))
	})
	inGroup, inRoot := halves[0], halves[1]
	if warning := must(n.Hub.Do(t.Context(), tidewatch.Action{Withdraw: &inGroup})).Warning; !strings.Contains(warning, inRoot.Short()) {
		t.Errorf("the withdrawal in the group warns %q", warning)
	}
	must(n.Hub.Do(t.Context(), tidewatch.Action{Withdraw: &inRoot}))
	Spread(n.County, must(AddTask(t, n.Hub, "north", "later")), n.phone)
}

// The coordinator counts as synced, since it is level with a neighbour who has not heard from the hub either, and since
// its owner has waived what the hub may have written in the north before the root's last write.
func TestRenewingAgainDoesNotLetInAKeyWhoseRenewalWasRevoked(t *testing.T) {
	var neighbour *tidewatch.DB
	n := cutOffAndRenewed(t, func(c *County) cutOffNorth {
		neighbour, _ = c.Enrol("volunteer", "north")
		must(0, neighbour.Pause())
		return cutOffAfterEnrolment(c)
	})
	n.revokePhone()
	n.relayNewShelter()
	must(0, n.coordinator.GiveUpLostWork(t.Context()))
	Link(neighbour, n.coordinator)
	Eventually(t, "the coordinator may renew", func() bool {
		effect, err := n.coordinator.DryRun(t.Context(), tidewatch.Action{RenewGroup: "north"})
		if len(effect.Grants) > 0 {
			t.Fatalf("the dry run lists %+v", effect.Grants)
		}
		return err == nil
	})
	WantCode(t, tidewatch.ErrNotFound, second(n.coordinator.Do(t.Context(), tidewatch.Action{TopUp: new(n.phone.Key())})))
}
