package tidewatch_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// proposalHeadsStory has two founders tighten a policy by a proposal, on a replica that has long shown
// an honest volunteer's reports. Just before, a stolen coordinator of another group has had that many
// puppets write an empty operation each. The reports came before the change, and so must stay.
func proposalHeadsStory(t *testing.T, puppets int) {
	t.Parallel()
	ctx, dir, secondDir := t.Context(), t.TempDir(), t.TempDir()
	id := must(tidewatch.InitShared(dir, examples.Flood, []tidewatch.Key{must(tidewatch.DeviceKey(secondDir))}, 2))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	defer db.Close()
	receive := func(ops ...op.Verified) {
		var file bytes.Buffer
		w := opfile.NewWriter(&file, op.ID(id))
		for _, v := range ops {
			must(0, w.Write(v.Op()))
		}
		must(0, w.Close())
		if report := must(db.Import(ctx, &file, 0, nil)); report.Imported != len(ops) {
			t.Fatalf("not all is valid: %+v", report)
		}
	}
	signer := func(name ...any) *op.Signer { return ledgertest.Signer("proposal heads", name) }

	enrolment := must(db.Propose(ctx, tidewatch.Action{Grants: []tidewatch.Grant{
		{Key: tidewatch.Key(signer("coordinator").Key()), Role: "coordinator", Scope: "a"},
		{Key: tidewatch.Key(signer("volunteer").Key()), Role: "volunteer", Scope: "a"},
		{Key: tidewatch.Key(signer("thief").Key()), Role: "coordinator", Scope: "b"},
	}}))
	must(db.Submit(ctx, must(tidewatch.Cosign(secondDir, enrolment.File)).File))
	ledgertest.Know(must(op.Parse(enrolment.File)))
	author := func(name string, place uint32) *ledgertest.Author {
		return &ledgertest.Author{Signer: signer(name), DB: op.ID(id), Uses: []op.GrantRef{{Op: op.ID(enrolment.Op), Index: place}}}
	}
	coordinator, volunteer, thief := author("coordinator", 0), author("volunteer", 1), author("thief", 2)

	shelter := coordinator.Next(ledgertest.Shelter("a", "gym"))
	receive(shelter, volunteer.Next(ledgertest.Report("a", "gym", 200), shelter), volunteer.Next(ledgertest.Report("a", "gym", 200)))

	var grants op.Grants
	for i := range puppets {
		grants = append(grants, op.Grant{Key: signer("puppet", i).Key(), Role: "observer", Scope: "b"})
	}
	flood := []op.Verified{thief.Next(grants)}
	for i := range puppets {
		puppet := ledgertest.Author{Signer: signer("puppet", i), DB: op.ID(id), Uses: []op.GrantRef{ledgertest.Ref(flood[0], i)}}
		flood = append(flood, puppet.Next(op.Merge{}))
	}
	receive(flood...)

	occupancy := func() string { return fmt.Sprint(must(db.Query(ctx, `SELECT occupancy FROM shelters`)).Rows) }
	before := occupancy()
	change := tidewatch.Action{Schema: strings.Replace(examples.Flood, "BETWEEN -500 AND 500", "BETWEEN -100 AND 100", 1)}
	foreseen := must(db.DryRun(ctx, change))
	proposal, err := db.Propose(ctx, change)
	if err != nil || proposal.Warning != "" {
		return // The founders have been told.
	}
	must(db.Submit(ctx, must(tidewatch.Cosign(secondDir, proposal.File)).File))
	if after := occupancy(); after != before {
		t.Errorf("the occupancy was %s when the change was proposed, and is now %s; the dry run said that %d operations would be cancelled, and %d are",
			before, after, foreseen.Cancelled, must(db.Status()).Cancelled)
	}
}

func TestBugAProposedPolicyCancelsNothingThatItsProposerHadSeen(t *testing.T) {
	knownbug.Expect(t, "proposal-heads")
	t.Run("control: 1000 puppets", func(t *testing.T) { proposalHeadsStory(t, 1000) })
	t.Run("1100 puppets", func(t *testing.T) { proposalHeadsStory(t, 1100) })
}
