package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A device has seen its revocation withdrawn. The withdrawer makes 256 more withdrawals, of another
// revocation, and is then revoked. The device must be able to read that far, or it never hears.
func TestBugALiftingIsForgottenAfterManyWithdrawals(t *testing.T) {
	knownbug.Expect(t, "old-lifting-unheard")
	d := newDismissal(t)
	d.withdraw(d.other, d.revocation)
	another := d.add(d.lead.Revoke(d.coordinator))
	for range 256 {
		d.withdraw(d.other, another)
	}
	d.add(d.founder.Revoke(d.other))
	if access := d.Access(d.coordinator.Key()); access.Until != d.Log().Len() {
		t.Errorf("the coordinator may read up to %d, and its revocation came back in force at %d", access.Until, d.Log().Len())
	}
}
