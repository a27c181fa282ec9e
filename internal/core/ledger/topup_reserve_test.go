package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// A recruiter is a coordinator who enrols and revokes observers.
type recruiter struct {
	*ledgertest.Replica
	t *testing.T
}

func newRecruiter(t *testing.T) recruiter {
	r := recruiter{ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder"))), t}
	r.topUp()
	return r
}

func (r recruiter) topUp() { r.Do(signer("founder"), grant("coordinator", "coordinator", "north")) }

// enrolAll enrols observers until the allowance is spent.
func (r recruiter) enrolAll(batch string) (observers []op.GrantRef) {
	defer r.Save()
	for {
		p, err := r.Write(signer("coordinator"), r.Now, grant(fmt.Sprint(batch, len(observers)), "observer", "north"))
		if err != nil {
			return observers
		}
		observers = append(observers, ledgertest.Ref(r.Get(p), 0))
	}
}

func (r recruiter) revoke(observer op.GrantRef) error {
	_, err := r.Write(signer("coordinator"), r.Now, op.Revocation{Grants: []op.GrantRef{observer}})
	return err
}

func (r recruiter) revokeAll(observers []op.GrantRef) {
	for i, observer := range observers {
		if err := r.revoke(observer); err != nil {
			r.t.Fatalf("it revoked %d of %d: %v", i, len(observers), err)
		}
	}
	r.Save()
}

func TestTheReservePaysToRevokeEveryoneAfterATopUp(t *testing.T) {
	r := newRecruiter(t)
	first := r.enrolAll("first")
	r.topUp()
	r.revokeAll(r.enrolAll("second"))
	r.revokeAll(append(first, r.enrolAll("third")...))
}

func TestATopUpRenewsASpentReserve(t *testing.T) {
	r := newRecruiter(t)
	first := r.enrolAll("first")
	var err error
	for err == nil {
		err = r.revoke(first[0])
	}
	if r.Save(); !errors.Is(err, ledger.ErrAllowanceSpent) {
		t.Fatal(err)
	}
	r.topUp()
	second := r.enrolAll("second")
	if len(second) < len(first)/2 {
		t.Errorf("the first grant enrolled %d, and the top-up only %d", len(first), len(second))
	}
	r.revokeAll(append(first[1:], second...))
}

func TestTheReservePaysToRevokeEveryoneAfterAGrantOfAnotherScope(t *testing.T) {
	for _, scopes := range [][2]string{{"north", "*"}, {"*", "north"}} {
		r := recruiter{ledgertest.New(t, ledgertest.Genesis(examples.FloodGroups, 1, signer("founder"))), t}
		r.Do(signer("founder"), grant("opener", "observer", "north"))
		r.Do(signer("founder"), grant("coordinator", "coordinator", scopes[0]))
		first := r.enrolAll("first")
		r.Do(signer("founder"), grant("coordinator", "coordinator", scopes[1]))
		r.revokeAll(r.enrolAll("second"))
		r.revokeAll(append(first, r.enrolAll("third")...))
	}
}
