package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// Observers are the cheapest to enrol, so a coordinator can have more than its reserve can revoke.
func TestACoordinatorWhoseReserveIsSpentRevokesTheRestAfterATopUp(t *testing.T) {
	r := ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder")))
	coordinator, topUp := signer("coordinator"), grant("coordinator", "coordinator", "north")
	r.Do(signer("founder"), topUp)
	var observers []op.GrantRef
	for {
		p, err := r.Write(coordinator, r.Now, grant(fmt.Sprint(len(observers)), "observer", "north"))
		if err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
		observers = append(observers, ledgertest.Ref(r.Get(p), 0))
	}
	r.Save()
	revoked := 0
	for ; revoked < len(observers); revoked++ {
		if _, err := r.Write(coordinator, r.Now, op.Revocation{Grants: observers[revoked : revoked+1]}); err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
	}
	t.Logf("it enrolled %d, and its reserve revoked %d", len(observers), revoked)
	if revoked <= 700 {
		t.Errorf("the reserve paid for %d revocations", revoked)
	}
	r.Save()
	r.Do(signer("founder"), topUp)
	for _, g := range observers[revoked:] {
		r.Do(coordinator, op.Revocation{Grants: []op.GrantRef{g}})
	}
}
