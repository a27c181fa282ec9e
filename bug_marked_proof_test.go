package tidewatch_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/opfile"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

// markedProofStory has a stolen coordinator leave one operation as a head of the north, at the
// founder's hub. The founder tightens a policy, and so marks that head. Meanwhile the north's lead,
// who is offline, revokes the thief and writes a task that the new policy forbids. Once the two are
// linked again the mark must come at the lead's too, so that both cancel the task.
func markedProofStory(t *testing.T, headIsProof bool) {
	c := newCounty(t)
	ctx := t.Context()
	thiefSigner, puppetSigner := ledgertest.Signer("marked proof", "thief"), ledgertest.Signer("marked proof", "puppet")
	granted := must(c.hub.Grant(ctx, tidewatch.Grant{Key: tidewatch.Key(thiefSigner.Key()), Role: "coordinator", Scope: "north"}))
	lead, _ := c.enrol("lead", "north")
	must(0, lead.Pause())

	var held bytes.Buffer
	must(0, c.hub.Export(ctx, &held, tidewatch.Holdings{}))
	for r := opfile.NewReader(&held); ; {
		o, err := r.Next()
		if err != nil {
			break
		}
		ledgertest.Know(o)
	}
	thief := ledgertest.Author{Signer: thiefSigner, DB: op.ID(c.id), Partition: "north", Uses: []op.GrantRef{{Op: op.ID(*granted.Op)}}}
	puppet, puppetGrant := thief.Enrol(puppetSigner, "observer", "north")
	puppet.Partition = "north"
	var head *op.Op
	var evidence []op.SignedHeader
	for i := range int64(5) {
		branch := *puppet
		branch.Time = i
		head = branch.Next(op.Merge{}).Op()
		evidence = append(evidence, head.SignedHeader())
	}
	if headIsProof {
		head = must(op.NewProof(puppet.Uses[0], puppetGrant.Op().Header(), evidence))
	}
	var file bytes.Buffer
	w := opfile.NewWriter(&file, op.ID(c.id))
	must(0, w.Write(puppetGrant.Op()))
	must(0, w.Write(head))
	must(0, w.Close())
	if report := must(c.hub.Import(ctx, &file, 0, nil)); report.Imported != 2 {
		t.Fatalf("the hub did not take the thief's two operations: %+v", report)
	}

	const manage = "CREATE POLICY manage ON tasks FOR ALL USING (has_role('coordinator', org))"
	tighter := strings.Replace(examples.FloodGroups, manage, manage+" WITH CHECK (title <> 'Sandbags')", 1)
	policy := must(c.hub.Do(ctx, tidewatch.Action{Schema: tighter}))
	must(lead.Revoke(ctx, tidewatch.Revocation{Key: tidewatch.Key(thiefSigner.Key()), KeepNone: true}))
	task := must(addTask(t, lead, "north", "forbidden"))

	must(0, lead.Resume())
	eventually(t, "the policy has spread", func() bool { return second(lead.Op(ctx, *policy.Op)) == nil })
	describe := func(db *tidewatch.DB) string {
		rows := must(db.Read(ctx, tidewatch.Query{SQL: `SELECT id FROM tasks WHERE org = 'north' ORDER BY id`, Stale: true}))
		return fmt.Sprint(rows.Rows)
	}
	for deadline := time.Now().Add(35 * time.Second); describe(lead) != describe(c.hub); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("two linked honest replicas still differ after 35 s:\n  the hub shows %s (synced: %v)\n  the lead shows %s (synced: %v), and says of the task: %s",
				describe(c.hub), must(c.hub.Status()).Synced, describe(lead), must(lead.Status()).Synced, must(lead.Explain(ctx, *task.Op)).Status)
		}
	}
}

func TestBugAMarkedProofIsWanted(t *testing.T) {
	knownbug.Expect(t, "marked-proof")
	t.Run("control: the marked head is a merge", func(t *testing.T) { markedProofStory(t, false) })
	t.Run("the marked head is a proof", func(t *testing.T) { markedProofStory(t, true) })
}
