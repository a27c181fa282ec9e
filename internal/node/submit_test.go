package node

import (
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
)

// A signed proposal is submitted at one replica, and then at another, where the copy that came from the first is
// costly and is still kept back in the window. It is one operation, and must be saved once.
func TestAProposalThatWaitsInTheWindowIsSavedOnce(t *testing.T) {
	founder := newDatabase(t)
	thief, clerk := founder.enrol(), founder.enrol()
	clerk.wantNotes("t", thief.note("t"))
	founder.wantNotes("ct", clerk.note("c"))
	thief.Close()

	proposal := must(founder.Propose(founder.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.Key(), KeepNone: true}}))
	signed := must(op.Verify(must(op.Parse(proposal.File))))
	release := clerk.keepBack()
	must(founder.Submit(founder.ctx(), signed, false))
	clerk.eventually("the revocation is kept back", clerk.keepsBack)
	submitted := make(chan error, 1)
	go func() {
		_, err := clerk.Submit(clerk.ctx(), signed, false)
		submitted <- err
	}()
	select { // The call may wait for the copy that is kept back.
	case err := <-submitted:
		submitted <- err
	case <-time.After(2 * time.Second):
	}
	release()
	must(0, <-submitted)
	clerk.eventually("nothing is kept back", func() bool { return !clerk.keepsBack() })

	if _, err := clerk.tryNote("d"); err != nil {
		t.Errorf("the clerk can no longer write: %v", err)
	}
	// A withdrawal would lift only one of two copies.
	withdrawal := *must(founder.Do(founder.ctx(), replica.Action{Withdraw: &proposal.Op})).Op
	must(clerk.notes(withdrawal))
	last := clerk.note("e")
	ours, theirs := must(clerk.notes(last)), must(founder.notes(last))
	a, b := must(clerk.Status()), must(founder.Status())
	if ours != theirs || a.StateHash != b.StateHash || a.Position != b.Position {
		t.Errorf("with the same heads (%t), the clerk shows %q and the founder %q; their logs have %d and %d operations; their state hashes are equal: %t",
			slices.Equal(a.Heads, b.Heads), ours, theirs, a.Position, b.Position, a.StateHash == b.StateHash)
	}
}
