package tidewatch_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// Two of three founders must sign. The third's key is stolen, and the thief drafts a harmless-looking change of policy on
// a copy of the database that lacks its history. The co-signer is shown only the text, which is that of an honest proposal.
// Submitting it on a replica that has everything says nothing either. Yet it is concurrent with all that was ever written,
// and cancels for good what the new wording would not allow. A device that is merely out of date drafts the same file.
func TestBugABackdatedProposalCancelsHistoryThatNoSignerIsToldOf(t *testing.T) {
	knownbug.Expect(t, "backdated-proposal")
	for _, backdated := range []bool{false, true} {
		t.Run(fmt.Sprint("backdated=", backdated), func(t *testing.T) {
			ctx, dir, secondDir, thiefDir := t.Context(), t.TempDir(), t.TempDir(), t.TempDir()
			others := []tidewatch.Key{must(tidewatch.DeviceKey(secondDir)), must(tidewatch.DeviceKey(thiefDir))}
			id := must(tidewatch.InitShared(dir, examples.Flood, others, 2))
			open := func(dir string) *tidewatch.DB {
				db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, DB: id}))
				t.Cleanup(func() { db.Close() })
				return db
			}
			send := func(from, to *tidewatch.DB) {
				var file bytes.Buffer
				must(0, from.Export(ctx, &file, tidewatch.Holdings{}))
				must(to.Import(ctx, &file, 0, nil))
				must(0, to.Ready(ctx))
			}
			hq, thief, coordinator, volunteer := open(dir), open(thiefDir), open(t.TempDir()), open(t.TempDir())
			send(hq, thief)
			enrolment := must(hq.Propose(ctx, tidewatch.Action{Grants: []tidewatch.Grant{
				{Key: coordinator.Key(), Role: "coordinator", Scope: "north"}, {Key: volunteer.Key(), Role: "volunteer", Scope: "north"},
			}}))
			must(hq.Submit(ctx, must(tidewatch.Cosign(secondDir, enrolment.File)).File))
			send(hq, coordinator)
			must(coordinator.Exec(ctx, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 1, 2, 900)`))
			send(coordinator, volunteer)
			for range 3 {
				must(volunteer.Exec(ctx, `UPDATE shelters SET occupancy = occupancy + 200`))
			}
			send(volunteer, hq)
			if !backdated {
				send(hq, thief)
			}

			change := tidewatch.Action{Schema: strings.Replace(examples.Flood, "BETWEEN -500 AND 500", "BETWEEN -100 AND 100", 1)}
			foreseen := must(hq.DryRun(ctx, change))
			signed, err := tidewatch.Cosign(secondDir, must(thief.Propose(ctx, change)).File)
			if err != nil || signed.Warning != "" {
				return // The founders have been told.
			}
			if _, err := hq.Submit(ctx, signed.File); err != nil {
				if !backdated {
					t.Fatal(err)
				}
				return // Likewise.
			}
			occupancy := func() string { return fmt.Sprint(must(hq.Query(ctx, `SELECT occupancy FROM shelters`)).Rows) }
			if after := occupancy(); after != "[[600]]" {
				cancelled := must(hq.Status()).Cancelled
				undo := must(hq.Propose(ctx, tidewatch.Action{Schema: examples.Flood}))
				must(hq.Submit(ctx, must(tidewatch.Cosign(secondDir, undo.File)).File))
				t.Errorf("the occupancy was 600, and is %s; a dry run of that text foresaw %d cancelled operations, and there are %d; with the old policy back, it is %s",
					after, foreseen.Cancelled, cancelled, occupancy())
			}
		})
	}
}
