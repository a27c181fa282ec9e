package ledger_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
	"tidewatch.example/tidewatch/internal/testing/model"
)

// An allowance counts in each group, so a key that could invent groups would have no bound.
func TestAnAllowanceCannotBeSpentInAGroupThatNobodyHasOpened(t *testing.T) {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	rover, roverGrant := founder.Enrol(ledgertest.Signer("rover"), "volunteer", "*")
	local, opener := founder.Enrol(ledgertest.Signer("local"), "volunteer", "north")
	local.Partition = "north"
	work := local.Next(op.Merge{})
	r := ledgertest.New(t, genesis, roverGrant, opener, work)

	var evidence []op.SignedHeader
	for i := range int64(5) {
		branch := *rover
		branch.Partition, branch.Time = "east", i
		evidence = append(evidence, branch.Next(op.Merge{}).Op().SignedHeader())
	}
	proof := must(op.Verify(must(op.NewProof(rover.Uses[0], roverGrant.Op().Header(), evidence))))
	ledgertest.Know(proof.Op())
	r.Add(proof)
	thief, thiefGrant := founder.Enrol(ledgertest.Signer("thief"), "lead", "*")
	_, cancelledOpener := thief.Enrol(ledgertest.Signer("puppet"), "observer", "west")
	r.Add(thiefGrant, cancelledOpener, founder.Revoke(thief))
	afterOpener := founder.Next(op.Merge{})
	r.Add(afterOpener)

	for name, test := range map[string]struct {
		group  string
		parent op.Verified
		valid  bool
	}{
		"after the grant that opens the group": {"north", opener, true},
		"after work in the group":              {"north", work, true},
		"after a grant for another group":      {"east", opener, false},
		"after a proof of its own making":      {"east", proof, false},
		"after a cancelled opening":            {"west", cancelledOpener, true},
		"after a descendant of the opening":    {"north", afterOpener, false},
		"after a grant for every group":        {"east", thiefGrant, false},
	} {
		author := *rover
		author.Partition = test.group
		v := author.Next(op.Merge{}, test.parent)
		parents, _ := r.Resolve(v.Op())
		if _, err := r.CheckFully(v, parents); (err == nil) != test.valid || err != nil && !errors.Is(err, ledger.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
		var held []*op.Op
		for _, saved := range r.Ops() {
			held = append(held, saved.Op())
		}
		if err := must(model.Of(held)).Add(v.Op()); (err == nil) != test.valid {
			t.Errorf("%s, in the model: %v", name, err)
		}
	}
}
