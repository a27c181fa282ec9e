package tidewatch_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
	"tidewatch.example/tidewatch/internal/testing/ledgertest"
)

const hiddenMarksSchema = `
	CREATE ROLE steward GRANTED BY founder;
	CREATE TABLE notes (org TEXT, id TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY manage ON notes USING (has_role('steward', org));`

// hiddenMarksStory has one stolen founder's key, of the two that it takes, draft the revocation of a
// stolen steward. The honest founder signs if the draft reads exactly as an honest "keep nothing" does.
// The steward must then be able to write nothing.
func hiddenMarksStory(t *testing.T, marks func(steward op.Key) []op.Mark) {
	t.Parallel()
	ctx, honestDir, stewardDir := t.Context(), t.TempDir(), t.TempDir()
	stolenFounder, stewardKey := ledgertest.Signer("hidden marks", "founder"), must(tidewatch.DeviceKey(stewardDir))
	id := must(tidewatch.InitShared(honestDir, hiddenMarksSchema, []tidewatch.Key{tidewatch.Key(stolenFounder.Key())}, 2))
	hub := must(tidewatch.Open(honestDir, tidewatch.Options{Offline: true}))
	defer hub.Close()
	steward := must(tidewatch.Open(stewardDir, tidewatch.Options{DB: id, Offline: true}))
	defer steward.Close()
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
		must(to.Import(ctx, &file, 0, nil))
	}
	enrolment := must(hub.Propose(ctx, tidewatch.Action{Grants: []tidewatch.Grant{
		{Key: stewardKey, Role: "steward", Scope: "*"}, {Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "steward", Scope: "north"},
	}}))
	must(hub.Submit(ctx, must(stolenFounder.Cosign(must(op.Verify(must(op.Parse(enrolment.File)))))).Op().Encode()))
	carry(hub, steward)

	honest := must(hub.Propose(ctx, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: stewardKey, KeepNone: true}}))
	draft := must(op.Parse(honest.File)).Draft
	body := draft.Body.(op.Revocation)
	body.Marks = marks(op.Key(stewardKey))
	draft.Body = body
	file := must(stolenFounder.Cosign(must(op.GenerateSigner().Sign(draft)))).Op().Encode()

	shown, err := tidewatch.ReadProposal(file)
	if err != nil || shown.Warning != "" || fmt.Sprintf("%+v", shown.Content) != fmt.Sprintf("%+v", must(tidewatch.ReadProposal(honest.File)).Content) {
		return // The honest founder can see that this is not what it seems.
	}
	signed, err := tidewatch.Cosign(honestDir, file)
	if err == nil {
		_, err = hub.Submit(ctx, signed.File)
	}
	if err != nil {
		return
	}

	must(steward.Exec(ctx, `INSERT INTO notes VALUES ('north', 'written after the revocation')`))
	carry(steward, hub)
	status := must(hub.Query(ctx, `SELECT g.status, keep_through FROM tidewatch_grants g JOIN tidewatch_revocations ON grant_id = id`))
	if rows := must(hub.Query(ctx, `SELECT id FROM notes`)); len(rows.Rows) > 0 {
		t.Errorf("the proposal read as %+v, and the steward's grant is now %v, but the hub shows its %v", shown.Content, status.Rows[0][0], rows.Rows)
	}
}

func TestBugACosignerSeesWhatARevocationSpares(t *testing.T) {
	knownbug.Expect(t, "hidden-marks")
	t.Run("control: no marks", func(t *testing.T) { hiddenMarksStory(t, func(op.Key) []op.Mark { return nil }) })
	t.Run("a mark that never comes", func(t *testing.T) {
		hiddenMarksStory(t, func(steward op.Key) []op.Mark {
			return []op.Mark{{Partition: "north", Author: steward, Seq: math.MaxUint32, ID: op.ID{1}}}
		})
	})
}
