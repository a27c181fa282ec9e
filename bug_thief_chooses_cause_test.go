package tidewatch_test

import (
	"bytes"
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

// docs/protocol.md: "revoking a thief restores the children of the rows that it deleted, even if someone
// has typed those rows in again."
//
// A thief hides a shelter's tasks by inserting the shelter again with a new generation, and names its own
// grant as the cause. Every replica then blames that grant for the hidden tasks, and not the thief's
// operation. So a task that is typed in again never gets its assignments back.
func TestBugAThiefChoosesWhatIsBlamedForTheRowsThatItHides(t *testing.T) {
	knownbug.Expect(t, "thief-chooses-cause")
	const task = `INSERT INTO tasks (org, id, title, shelter_org, shelter) VALUES ('north', 't', 'Sandbags', 'north', 'gym')`
	for name, lies := range map[string]bool{"control": false, "with a cause": true} {
		t.Run(name, func(t *testing.T) {
			db := found(t, examples.Flood)
			play(t, db, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 0, 0, 100)
				`+task+`
				INSERT INTO assignments (org, task, volunteer) VALUES ('north', 't', 'vic')`)
			signer := ledgertest.Signer("thief")
			grant := *must(db.Grant(t.Context(), tidewatch.Grant{Key: signer.Key(), Role: "coordinator", Scope: "north"})).Op
			var file bytes.Buffer
			must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
			r := opfile.NewReader(&file)
			for o, err := r.Next(); err == nil; o, err = r.Next() {
				ledgertest.Know(o)
			}

			thief := &ledgertest.Author{Signer: signer, DB: must(db.Status()).DB, Uses: []op.GrantRef{{Op: grant}}, Time: time.Now().UnixMilli()}
			again := ledgertest.Shelter("north", "gym")
			again[0].Generation = 1
			if lies {
				again[0].Cause = grant
			}
			file.Reset()
			w := opfile.NewWriter(&file, thief.DB)
			must(0, w.Write(thief.Next(again).Op()))
			must(0, w.Close())
			must(db.Import(t.Context(), &file, 0, nil))
			must(0, db.Ready(t.Context()))

			must(db.Exec(t.Context(), strings.Replace(task, "INSERT", "INSERT OR IGNORE", 1)))
			must(db.Revoke(t.Context(), tidewatch.Revocation{Key: signer.Key(), KeepNone: true}))
			must(0, db.Ready(t.Context()))
			play(t, db, `SELECT task, volunteer FROM assignments => [["t" "vic"]]`)
		})
	}
}
