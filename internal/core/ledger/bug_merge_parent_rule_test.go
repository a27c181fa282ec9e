package ledger_test

import (
	"testing"

	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/ledger"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// mergeRuleStory has a stolen coordinator leave five marked branches of a puppet among the heads
// of its group, beside that many heads of other puppets. All of it is valid and within its
// allowance. The group's lead must still be able to write there.
func mergeRuleStory(t *testing.T, heads int) {
	genesis := ledgertest.Genesis(examples.FloodGroups, 1, ledgertest.Signer("founder"))
	founder := ledgertest.Founder(ledgertest.Signer("founder"), genesis)
	lead, leadGrant := founder.Enrol(ledgertest.Signer("lead"), "lead", "north")
	thief, thiefGrant := lead.Enrol(ledgertest.Signer("thief"), "coordinator", "north")
	r := ledgertest.New(t, genesis, leadGrant, thiefGrant)
	inNorth := func(a *ledgertest.Author) *ledgertest.Author {
		b := *a
		b.Partition, b.Seq, b.Prev = "north", 0, op.ID{}
		return &b
	}
	add := func(v op.Verified) op.Verified {
		t.Helper()
		if !r.Wanted(v.Op()) {
			t.Fatalf("a replica would not take the thief's %v from a peer", v.Op().Body.Kind())
		}
		r.Stage(v)
		return v
	}

	// A puppet, whose grant is in the root, signs five branches in the group.
	forker, forkerGrant := thief.Enrol(ledgertest.Signer("forker"), "observer", "north")
	add(forkerGrant)
	var marks []op.Mark
	for i := range int64(5) {
		branch := inNorth(forker)
		branch.Time = i
		marks = append(marks, add(branch.Next(op.Merge{})).Op().Mark())
	}

	// Other puppets write one operation each.
	var grants op.Grants
	for i := range heads {
		grants = append(grants, op.Grant{Key: ledgertest.Signer("puppet", i).Key(), Role: "observer", Scope: "north"})
	}
	made := add(inNorth(thief).Next(grants))
	for i := range heads {
		puppet := ledgertest.Author{Signer: ledgertest.Signer("puppet", i), DB: thief.DB, Partition: "north", Uses: []op.GrantRef{ledgertest.Ref(made, i)}}
		add(puppet.Next(op.Merge{}))
	}

	// Two revocations in the root mark the five branches, which so stay heads of the group's history.
	add(thief.Next(op.Revocation{Grants: forker.Uses, Marks: marks[:4]}))
	add(thief.Next(op.Revocation{Grants: forker.Uses, Marks: marks[4:]}))
	r.Save()

	enrol := op.Grants{{Key: ledgertest.Signer("newcomer").Key(), Role: "volunteer", Scope: "north"}}
	if _, err := r.Write(lead.Signer, r.Now, enrol); err != nil {
		t.Errorf("the lead cannot write in its group: %v", err)
	}
	r.Abort()
	if _, err := r.Write(founder.Signer, r.Now, enrol); err != nil {
		t.Errorf("the founder cannot write in the group: %v", err)
	}
	r.Abort()

	plan, err := r.PlanRevocation(lead.Key(), thief.Key(), ledger.Keep{})
	if err != nil {
		t.Fatal(err)
	}
	for _, revocation := range plan.Revocations {
		r.Do(lead.Signer, revocation)
	}
	r.Restart()
	if _, err := r.Write(lead.Signer, r.Now, enrol); err != nil {
		t.Errorf("after revoking the thief with the default cut, and a restart, the lead cannot write in its group: %v", err)
	}
}

func TestBugMergesKeepTheParentRule(t *testing.T) {
	knownbug.Expect(t, "merge-parent-rule")
	t.Run("control: the heads fit one operation", func(t *testing.T) { mergeRuleStory(t, 900) })
	t.Run("the heads need a merge", func(t *testing.T) { mergeRuleStory(t, 1100) })
}
