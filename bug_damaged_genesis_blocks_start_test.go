package tidewatch_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

const dgbsSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE notes (id TEXT PRIMARY KEY);
CREATE POLICY anything ON notes FOR ALL USING (has_role('clerk', id));`

// A folder that has held its database starts with no options. It must still do so after a bad
// bit in the log's first Sync, since the salvage file names the database and a peer has the rest.
func TestBugAReplicaStartsAfterDamageToItsFirstSync(t *testing.T) {
	knownbug.Expect(t, "damaged-genesis-blocks-start")
	for name, marker := range map[string]string{"control: a later operation": "rot-goes-here", "the genesis": "CREATE ROLE"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, peerDir := t.TempDir(), t.TempDir()
			id := must(tidewatch.Init(dir, dgbsSchema))
			options := tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}
			db := must(tidewatch.Open(dir, options))
			must(db.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(peerDir)), Role: "clerk", Scope: "*"}))
			last := *must(db.Exec(t.Context(), `INSERT INTO notes VALUES ('rot-goes-here')`)).Op
			peer := must(tidewatch.Open(peerDir, tidewatch.Options{DB: id, Listen: options.Listen, NoDiscovery: true, Peers: must(db.Status()).Addrs}))
			defer peer.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
			defer cancel()
			must(0, peer.Ready(ctx))
			must(peer.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{last}}))
			must(0, db.Close())

			path := filepath.Join(dir, "ops.log")
			log := must(os.ReadFile(path))
			log[bytes.Index(log, []byte(marker))] ^= 1
			must(0, os.WriteFile(path, log, 0o600))

			options.Peers = must(peer.Status()).Addrs
			db, err := tidewatch.Open(dir, options)
			if err != nil {
				_, again := tidewatch.Open(dir, options)
				t.Fatalf("the replica does not start: %v; and at the next try: %v", err, again)
			}
			defer db.Close()
			must(0, db.Ready(ctx))
			must(db.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{last}}))
		})
	}
}
