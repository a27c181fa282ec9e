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

// docs/api.md: "A replay also gives the present status of every earlier operation that has changed since after."
// docs/apps.md: "To hear of what happened while the app was closed, keep the after of its last answer."
// A fifth branch cancels all of a key's work. A stream that is open says so, and one that resumes must too.
func TestBugReplayMissesSuspension(t *testing.T) {
	knownbug.Expect(t, "replay-misses-cancellation")
	ctx := t.Context()
	founder := replaySuspensionFound(t, `
		CREATE ROLE member GRANTED BY founder;
		CREATE TABLE t (id INT PRIMARY KEY);
		CREATE POLICY anyone ON t USING (has_role('member'));`)
	original := t.TempDir()
	must(founder.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(original)), Role: "member", Scope: "*"}))
	var copies []*tidewatch.DB
	var written []tidewatch.ID
	for i := range 5 {
		dir := t.TempDir()
		must(0, os.WriteFile(filepath.Join(dir, "key"), must(os.ReadFile(filepath.Join(original, "key"))), 0o600))
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: must(founder.Status()).DB, Offline: true, NoDiscovery: true}))
		defer db.Close()
		replaySuspensionSend(t, founder, db)
		copies, written = append(copies, db), append(written, *must(db.Exec(ctx, `INSERT INTO t VALUES (?)`, i)).Op)
	}

	phone, own := copies[0], written[0]
	closedAt := must(phone.Status()).Position
	for _, other := range copies[1:] {
		replaySuspensionSend(t, other, phone)
	}
	if status := must(phone.Op(ctx, own)).Status; status != tidewatch.Cancelled {
		t.Fatalf("the fifth branch has left the write %s", status)
	}

	replay, stop := context.WithTimeout(ctx, 3*time.Second)
	defer stop()
	lines := 0
	for batch := range phone.Changes(replay, closedAt) {
		for _, change := range batch {
			if lines++; change.Op == own && change.Status == tidewatch.Cancelled {
				return
			}
		}
	}
	t.Fatalf("none of the replay's %d lines says that the device's own write was cancelled", lines)
}

// replaySuspensionFound founds a database that stays off the network.
func replaySuspensionFound(t *testing.T, schema string) *tidewatch.DB {
	t.Helper()
	dir := t.TempDir()
	if _, err := tidewatch.Init(dir, schema); err != nil {
		t.Fatal(err)
	}
	db, err := tidewatch.Open(dir, tidewatch.Options{Offline: true, NoDiscovery: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

// replaySuspensionSend carries all of one device's operations to another, and waits until they show.
func replaySuspensionSend(t *testing.T, from, to *tidewatch.DB) {
	t.Helper()
	var file bytes.Buffer
	must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
	if report := must(to.Import(t.Context(), &file, 0, nil)); report.Refused > 0 {
		t.Fatalf("%+v", report)
	}
	must(to.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: must(from.Status()).Heads}))
}
