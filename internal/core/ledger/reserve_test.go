package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// spendReserve has a coordinator enrol all the observers that it can, and then revoke as many as it can.
func spendReserve(t *testing.T) (r *ledgertest.Replica, observers []op.GrantRef, revoked int) {
	r = ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder")))
	coordinator, topUp := signer("coordinator"), grant("coordinator", "coordinator", "north")
	r.Do(signer("founder"), topUp)
	for {
		p, err := r.Write(coordinator, r.Now, grant(fmt.Sprint(len(observers)), "observer", "north"))
		if err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
		observers = append(observers, ledgertest.Ref(r.Get(p), 0))
	}
	r.Save()
	for ; revoked < len(observers); revoked++ {
		if _, err := r.Write(coordinator, r.Now, op.Revocation{Grants: observers[revoked : revoked+1]}); err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
	}
	t.Logf("it enrolled %d, and its reserve revoked %d", len(observers), revoked)
	return r, observers, revoked
}

func TestBugTheReservePaysToRevokeEveryoneWhomItsHolderEnrolled(t *testing.T) {
	knownbug.Expect(t, "reserve-too-small")
	if _, observers, revoked := spendReserve(t); revoked < len(observers) {
		t.Errorf("it revoked %d of %d", revoked, len(observers))
	}
}

// Observers are the cheapest to enrol, so a coordinator can have more than its reserve can revoke.
func TestACoordinatorWhoseReserveIsSpentRevokesTheRestAfterATopUp(t *testing.T) {
	r, observers, revoked := spendReserve(t)
	coordinator, topUp := signer("coordinator"), grant("coordinator", "coordinator", "north")
	if revoked <= 700 {
		t.Errorf("the reserve paid for %d revocations", revoked)
	}
	r.Save()
	r.Do(signer("founder"), topUp)
	for _, g := range observers[revoked:] {
		r.Do(coordinator, op.Revocation{Grants: []op.GrantRef{g}})
	}
}
