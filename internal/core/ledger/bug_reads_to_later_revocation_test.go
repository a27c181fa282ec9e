package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// In each story the coordinator has been no member since the lead's revocation, without a break.
func TestBugAFormerMemberReadsNothingBeyondItsFirstRevocation(t *testing.T) {
	knownbug.Expect(t, "reads-to-later-revocation")
	for name, lift := range map[string]func(d *dismissal){
		"the first revocation becomes a leftover": func(d *dismissal) {
			d.add(d.founder.Next(op.Merge{}))
			d.add(d.founder.Revoke(d.coordinator))
			d.add(d.founder.Revoke(d.lead))
		},
		"the first revoker is suspended": func(d *dismissal) {
			d.add(d.founder.Next(op.Merge{}, d.revocation))
			d.add(d.founder.Revoke(d.coordinator))
			d.Add(branches(d.lead, 5)...)
		},
		"the first is withdrawn by someone who has not seen the second": func(d *dismissal) {
			d.add(d.founder.Next(op.Merge{}, d.revocation))
			d.add(d.founder.Revoke(d.coordinator))
			d.withdraw(d.other, d.revocation)
		},
	} {
		d := newDismissal(t)
		lift(d)
		if access := d.Access(d.coordinator.Key()); access.Until != d.Pos(d.revocation) {
			t.Errorf("%s: the coordinator may read up to %d, and has been no member since %d", name, access.Until, d.Pos(d.revocation))
		}
	}
}
