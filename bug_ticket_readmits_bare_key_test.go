package tidewatch_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The revocation is in the south. The inviter does not follow that, and only the key is left of the device's folder.
func TestBugATicketReadmitsARevokedKeyThatHasLostItsLog(t *testing.T) {
	knownbug.Expect(t, "ticket-readmits-bare-key")
	c, ctx := newCounty(t), t.Context()
	inviter, _ := c.enrol("coordinator", "north")
	revoked, dir := c.enrol("volunteer", "south")
	key := revoked.Key()
	must(0, revoked.Close())
	must(c.hub.Revoke(ctx, tidewatch.Revocation{Key: key}))
	later := must(c.hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(inviter.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))

	ticket := must(inviter.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	bare := t.TempDir()
	must(0, os.WriteFile(filepath.Join(bare, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	if _, err := c.open(bare, tidewatch.Options{Offline: true}).Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("the revoked key's join gives %v", err)
	}
}
