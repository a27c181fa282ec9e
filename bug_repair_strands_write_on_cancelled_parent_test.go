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

const rswcSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE notes (id TEXT PRIMARY KEY);
CREATE POLICY anything ON notes FOR ALL USING (has_role('clerk', id));`

// rswcSees waits until an operation is visible on a replica.
func rswcSees(t *testing.T, db *tidewatch.DB, id tidewatch.ID, patience time.Duration) bool {
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := db.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{id}})
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// The damage hits another device's operation, of which the peer has a good copy. The device's own
// write descends from it, is sound, and has reached nobody. "The rest comes back from peers."
func TestBugRepairRecoversAWriteWhoseLostParentWasCancelled(t *testing.T) {
	knownbug.Expect(t, "repair-strands-write-on-cancelled-parent")
	for name, revoke := range map[string]bool{"control": false, "the parent's author is revoked": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			founderDir, hubDir, phoneDir, thiefDir := t.TempDir(), t.TempDir(), t.TempDir(), t.TempDir()
			id := must(tidewatch.Init(founderDir, rswcSchema))
			open := func(dir string, peers ...string) *tidewatch.DB {
				db := must(tidewatch.Open(dir, tidewatch.Options{DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Peers: peers}))
				t.Cleanup(func() { db.Close() })
				must(0, db.Ready(t.Context()))
				return db
			}
			founder := open(founderDir)
			for _, dir := range []string{hubDir, phoneDir, thiefDir} {
				must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(dir)), Role: "clerk", Scope: "*"}))
			}
			hub := open(hubDir, must(founder.Status()).Addrs...)
			addrs := must(hub.Status()).Addrs
			phone, thief := open(phoneDir, addrs...), open(thiefDir, addrs...)

			must(0, founder.Pause()) // It will revoke the thief without having seen its last write.
			parent := *must(thief.Exec(t.Context(), `INSERT INTO notes VALUES ('rot-goes-here')`)).Op
			if !rswcSees(t, phone, parent, 20*time.Second) || !rswcSees(t, hub, parent, 20*time.Second) {
				t.Fatal("the replicas do not sync")
			}
			must(0, thief.Close())
			must(0, phone.Pause())
			unsent := *must(phone.Exec(t.Context(), `INSERT INTO notes VALUES ('unsent')`)).Op
			must(0, phone.Close())
			if revoke {
				revocation := *must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key()})).Op
				must(0, founder.Resume())
				must(0, founder.AddPeer(addrs[0]))
				if !rswcSees(t, hub, revocation, 20*time.Second) {
					t.Fatal("the revocation does not arrive")
				}
			}

			path := filepath.Join(phoneDir, "ops.log")
			log := must(os.ReadFile(path))
			log[bytes.Index(log, []byte("rot-goes-here"))] ^= 1
			must(0, os.WriteFile(path, log, 0o600))

			phone = open(phoneDir, addrs...)
			if !rswcSees(t, hub, unsent, 25*time.Second) {
				s := must(phone.Status())
				t.Fatalf("the saved write never comes back, though the hub holds its parent (as %s): on its own device: %v; "+
					"the device says synced %v, unacknowledged %d, reason %q, verify ok %v",
					must(hub.Op(t.Context(), parent)).Status, second(phone.Op(t.Context(), unsent)),
					s.Synced, s.Unacknowledged, s.Reason, must(phone.Verify(t.Context(), nil)).OK)
			}
		})
	}
}
