package tidewatch_test

import (
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/schema.md: a policy may not be "For UPDATE OF ... part of a cell". A UNIQUE that is added later ties a policy's
// column to another, and nothing refuses that. The policy then allows nothing, and the database's own schema does not load.
func TestBugALateUniqueSilentlyDisablesAPolicy(t *testing.T) {
	knownbug.Expect(t, "late-unique-disables-policy")
	ctx := t.Context()
	hq, _ := lateCellFound(t, `CREATE ROLE volunteer GRANTED BY founder;
		CREATE TABLE beds (id INTEGER PRIMARY KEY, guest TEXT);
		CREATE POLICY assign ON beds FOR UPDATE OF guest USING (has_role('volunteer'))`)
	must(hq.Exec(ctx, `INSERT INTO beds VALUES (1, NULL)`))
	phone := lateCellPeer(t, hq)
	must(phone.Exec(ctx, `UPDATE beds SET guest = 'Ann'`))
	exchange(t, hq, phone)
	must(hq.Exec(ctx, `ALTER TABLE beds ADD COLUMN night TEXT`))
	if _, err := hq.Exec(ctx, `CREATE UNIQUE INDEX one_bed ON beds (guest, night)`); err != nil {
		return // To refuse it is right.
	}
	exchange(t, hq, phone)
	if _, err := phone.Exec(ctx, `UPDATE beds SET guest = 'Bob'`); err != nil {
		t.Errorf("the write that the policy is for: %v", err)
	}
	if _, err := hq.DryRun(ctx, tidewatch.Action{Schema: must(hq.Schema(ctx))}); err != nil {
		t.Errorf("migrating to the schema that the database prints: %v", err)
	}
}

// lateCellFound founds a database that stays off the network.
func lateCellFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}

// lateCellPeer enrols a second device as a volunteer, and gives it the history.
func lateCellPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
