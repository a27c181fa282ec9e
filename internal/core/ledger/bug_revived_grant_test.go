package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// revivedGrantStory has a coordinator, later promoted to lead, be stolen. The thief revokes the key's
// older grant by itself. The steward, who outranks both grants, then revokes the key with the
// default cut. The key must not be able to write after that.
func revivedGrantStory(t *testing.T, withProof bool) {
	genesis := ledgertest.Genesis(examples.Flood, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	steward, stewardGrant := founder.Enrol(ledgertest.Signer("steward"), "steward", "*")
	asCoordinator, first := steward.Enrol(ledgertest.Signer("thief"), "coordinator", "a")
	thief, second := steward.Enrol(ledgertest.Signer("thief"), "lead", "a")
	r := ledgertest.New(t, genesis, stewardGrant, first, second)
	send := func(v op.Verified) {
		t.Helper()
		if !r.Wanted(v.Op()) {
			t.Fatalf("a replica would not take the thief's %v from a peer", v.Op().Body.Kind())
		}
		r.Add(v)
	}

	send(thief.Revoke(asCoordinator))

	// It gives itself a grant to throw away, uses that once, and has only that one suspended.
	spare, spareGrant := thief.Enrol(thief.Signer, "observer", "a")
	send(spareGrant)
	spare.Seq, spare.Prev = thief.Seq, thief.Prev
	var evidence []op.SignedHeader
	var used op.Verified
	for i := range int64(5) {
		branch := *spare
		branch.Time = i
		used = branch.Next(op.Merge{})
		evidence = append(evidence, used.Op().SignedHeader())
	}
	send(used)
	if withProof {
		proof, err := op.NewProof(spare.Uses[0], spareGrant.Op().Header(), evidence)
		if err != nil {
			t.Fatal(err)
		}
		verified, err := op.Verify(proof)
		if err != nil {
			t.Fatal(err)
		}
		send(verified)
	}

	plan, err := r.PlanRevocation(steward.Key(), thief.Key(), ledger.Keep{})
	if err != nil {
		t.Fatal(err)
	}
	for _, revocation := range plan.Revocations {
		r.Do(steward.Signer, revocation)
	}

	if r.Access(thief.Key()).Member {
		t.Errorf("the key is still a member after its revocation, whose warning was: %q", plan.Warning)
	}
	bogus := asCoordinator.Next(ledgertest.Shelter("a", "bogus"))
	wanted := r.Wanted(bogus.Op())
	r.Add(bogus)
	if !r.Cancelled().Has(r.Pos(bogus)) {
		t.Errorf("a shelter that the key inserts after its revocation is live (taken from peers: %v)", wanted)
	}
}

func TestBugARevocationEndsTheGrantsThatItWouldRevive(t *testing.T) {
	knownbug.Expect(t, "revived-grant")
	t.Run("control: nothing is suspended", func(t *testing.T) { revivedGrantStory(t, false) })
	t.Run("a spare grant is suspended", func(t *testing.T) { revivedGrantStory(t, true) })
}
