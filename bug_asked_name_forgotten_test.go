package tidewatch_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A command acts without a question on a name that this device wrote, unless that is marked as asked for.
func TestBugVoidingTicketsMakesAChosenNameTrusted(t *testing.T) {
	knownbug.Expect(t, "asked-name-forgotten")
	dir, ctx := t.TempDir(), t.Context()
	inviter, ticket := newInviter(t, dir)
	impostor := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, Offline: true})
	must(impostor.JoinAs(ctx, ticket, "Vera"))
	if !must(inviter.Named(ctx, "Vera"))[0].Asked {
		t.Skip("cannot set the case up: the name is not marked to begin with")
	}
	must(0, os.Remove(filepath.Join(dir, "invites.json")))
	if !must(inviter.Named(ctx, "Vera"))[0].Asked {
		t.Error("a name that the device chose now counts as the inviter's choice")
	}
}
