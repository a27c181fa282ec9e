package tidewatch_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const sfdlSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE notes (id TEXT PRIMARY KEY, body BLOB);
CREATE POLICY anything ON notes FOR ALL USING (has_role('clerk', id));`

// A log of over 32 MiB is not checked whole at a start. If the ledger or the tables then meet
// damage while they are being opened, the replica must repair itself as it does for a small log.
func TestBugAStartRepairsDamageThatItFindsInALargeLog(t *testing.T) {
	knownbug.Expect(t, "start-fails-on-damage")
	for name, writes := range map[string]int{"control: a small log": 2, "a log of 36 MB": 180} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			id := must(tidewatch.Init(dir, sfdlSchema))
			options := tidewatch.Options{DB: id, Offline: true}
			db := must(tidewatch.Open(dir, options))
			for i := range writes {
				must(db.Exec(t.Context(), `INSERT INTO notes VALUES (?, zeroblob(200000))`, fmt.Sprint(i)))
				if i == writes-2 {
					must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(t.TempDir())), Role: "clerk", Scope: "rot-goes-here"}))
				}
			}
			must(0, db.Close())

			path := filepath.Join(dir, "ops.log")
			log := must(os.ReadFile(path))
			log[bytes.Index(log, []byte("rot-goes-here"))] ^= 1 // in a live grant, which every start reads
			must(0, os.WriteFile(path, log, 0o600))

			db, err := tidewatch.Open(dir, options)
			if err != nil {
				t.Fatalf("the replica does not start: %v", err)
			}
			defer db.Close()
			must(0, db.Ready(t.Context()))
		})
	}
}
