package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// spendReserve has a coordinator enrol all the observers that it can, and then revoke as many as it can.
func spendReserve(t *testing.T) (observers []op.GrantRef, revoked int) {
	r := ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder")))
	coordinator, topUp := signer("coordinator"), grant("coordinator", "coordinator", "north")
	r.Do(signer("founder"), topUp)
	promised := must(r.TimesAffordable(coordinator.Key(), grant("any", "observer", "north")))
	for {
		p, err := r.Write(coordinator, r.Now, grant(fmt.Sprint(len(observers)), "observer", "north"))
		if err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
		observers = append(observers, ledgertest.Ref(r.Get(p), 0))
	}
	if len(observers) < promised {
		t.Errorf("it promised %d places, and had %d", promised, len(observers))
	}
	r.Save()
	for ; revoked < len(observers); revoked++ {
		if _, err := r.Write(coordinator, r.Now, op.Revocation{Grants: observers[revoked : revoked+1]}); err != nil {
			wantErr(t, err, ledger.ErrAllowanceSpent)
			break
		}
	}
	t.Logf("it enrolled %d, and its reserve revoked %d", len(observers), revoked)
	return observers, revoked
}

func TestTheReservePaysToRevokeEveryoneWhomItsHolderEnrolled(t *testing.T) {
	if observers, revoked := spendReserve(t); revoked < len(observers) || revoked < 1000 {
		t.Errorf("it revoked %d of %d", revoked, len(observers))
	}
}
