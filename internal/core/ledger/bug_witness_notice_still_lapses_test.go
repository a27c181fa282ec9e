package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The outsider hears of the lead's revocation from the coordinator. The founder retires that one before it has the revocation.
func TestBugANoticeLapsesIfItsWitnessIsRetiredByOneWhoLacksTheRevocation(t *testing.T) {
	knownbug.Expect(t, "witness-notice-still-lapses")
	o := newOutsider(t)
	o.hearFrom(o.follower(t, o.coordinator, in("north", o.lead).Revoke(o.volunteer)))
	wasKeptOut := !o.letsIn()
	o.retire(t, o.follower(t, o.founder), o.founder, o.coordinator, ledger.Keep{})
	if wasKeptOut && o.letsIn() {
		t.Error("the revoked volunteer may read again")
	}
}
