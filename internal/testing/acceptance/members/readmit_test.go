package members_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// The key was of the south. The inviter does not follow that, and the device has never run.
func TestATicketDoesNotReadmitARevokedKeyThatNeverHeardOfItsGrant(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	inviter, _ := c.Enrol("coordinator", "north")
	dir := t.TempDir()
	key := must(tidewatch.DeviceKey(dir))
	c.Grant(key, "volunteer", "south")
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: key, KeepAll: true}))
	later := must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(inviter.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))

	ticket := must(inviter.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	if _, err := c.Open(dir, tidewatch.Options{Offline: true}).Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("the revoked key's join gives %v", err)
	}
}
