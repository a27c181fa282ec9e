package ledger_test

import (
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

func TestBugTheReservePaysToRevokeEveryoneAfterATopUp(t *testing.T) {
	knownbug.Expect(t, "top-up-drains-first-reserve")
	r := ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder")))
	coordinator := signer("coordinator")
	enrolAll := func(batch string) (observers []op.GrantRef) {
		for {
			p, err := r.Write(coordinator, r.Now, grant(fmt.Sprint(batch, len(observers)), "observer", "north"))
			if err != nil {
				r.Save()
				return observers
			}
			observers = append(observers, ledgertest.Ref(r.Get(p), 0))
		}
	}
	revokeAll := func(observers []op.GrantRef) {
		for i := range observers {
			if _, err := r.Write(coordinator, r.Now, op.Revocation{Grants: observers[i : i+1]}); err != nil {
				t.Fatalf("it revoked %d of %d: %v", i, len(observers), err)
			}
		}
		r.Save()
	}
	r.Do(signer("founder"), grant("coordinator", "coordinator", "north"))
	first := enrolAll("first")
	r.Do(signer("founder"), grant("coordinator", "coordinator", "north"))
	revokeAll(enrolAll("second"))
	revokeAll(append(first, enrolAll("third")...))
}
