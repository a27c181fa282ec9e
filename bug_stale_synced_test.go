package tidewatch_test

import (
	"fmt"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A phone's only peer stops letting it read, since its grant is cancelled. If that comes within a second of
// the phone's last look at its peers, and nothing else happens, it never looks again. The cases differ only in
// how long the link has been quiet.
func TestBugSyncedEndsWhenTheOnlyPeerRefuses(t *testing.T) {
	knownbug.Expect(t, "stale-synced")
	const schema = `CREATE ROLE lead GRANTED BY founder; CREATE ROLE clerk GRANTED BY lead;
		CREATE TABLE notes (id TEXT PRIMARY KEY); CREATE POLICY anything ON notes USING (has_role('clerk'));`
	for quiet := 2500 * time.Millisecond; quiet <= 4500*time.Millisecond; quiet += 500 * time.Millisecond {
		t.Run(fmt.Sprint(quiet), func(t *testing.T) {
			t.Parallel()
			dir, leadDir, phoneDir := t.TempDir(), t.TempDir(), t.TempDir()
			id := must(tidewatch.Init(dir, schema))
			open := func(dir string, peers ...string) *tidewatch.DB {
				db := must(tidewatch.Open(dir, tidewatch.Options{DB: id, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true, Peers: peers}))
				t.Cleanup(func() { db.Close() })
				must(0, db.Ready(t.Context()))
				return db
			}
			founder := open(dir)
			must(founder.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(leadDir)), Role: "lead", Scope: "*"}))
			lead := open(leadDir, must(founder.Status()).Addrs...)
			granted := must(lead.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "clerk", Scope: "*"}))
			must(founder.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*granted.Op}}))
			must(0, lead.Close())
			phone := open(phoneDir, must(founder.Status()).Addrs...)

			time.Sleep(quiet)
			must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: lead.Key(), KeepNone: true}))
			must(founder.Exec(t.Context(), `INSERT INTO notes VALUES ('never sent')`))
			refused := func() bool { s := must(phone.Status()); return len(s.Peers) == 1 && s.Peers[0].Refusal != "" }
			if !staleSyncedSoon(10*time.Second, refused) {
				t.Fatal("the phone was never refused")
			}
			if !staleSyncedSoon(8*time.Second, func() bool { return !must(phone.Status()).Synced }) {
				rows := must(phone.Query(t.Context(), `SELECT count(*) FROM notes`))
				t.Errorf("long after its only peer has refused it, the phone answers %v with synced %t", rows.Rows, rows.Synced)
			}
		})
	}
}

// staleSyncedSoon reports whether something comes about within that time.
func staleSyncedSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
