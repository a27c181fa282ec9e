package members_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

func onLoopback(t *testing.T, dir string, o tidewatch.Options) *tidewatch.DB {
	t.Helper()
	if o.Listen == nil {
		o.Listen, o.AnyPort = ports.Listen(), true
	}
	db, err := tidewatch.Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func newInviter(t *testing.T, dir string) (*tidewatch.DB, tidewatch.Ticket) {
	if _, err := tidewatch.Init(dir, examples.Flood); err != nil {
		t.Fatal(err)
	}
	inviter := onLoopback(t, dir, tidewatch.Options{})
	ticket, err := inviter.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "north"})
	if err != nil {
		t.Fatal(err)
	}
	return inviter, ticket
}

func TestDevicesRaceForATicket(t *testing.T) {
	inviter, ticket := newInviter(t, t.TempDir())
	winners := make(chan tidewatch.Key, 6)
	var racers sync.WaitGroup
	for range cap(winners) {
		db := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB})
		racers.Go(func() {
			if _, err := db.Join(t.Context(), ticket); err == nil {
				winners <- db.Key()
			} else if !errors.Is(err, tidewatch.ErrTicketUsed) {
				t.Errorf("a loser was told: %v", err)
			}
		})
	}
	racers.Wait()
	granted, err := inviter.Query(t.Context(), "SELECT key FROM tidewatch_grants WHERE role = 'volunteer'")
	if err != nil || len(winners) != 1 || len(granted.Rows) != 1 || granted.Rows[0][0].Text() != (<-winners).String() {
		t.Errorf("granted %v (%v)", granted.Rows, err)
	}
}

func TestJoinCutBeforeAnythingArrives(t *testing.T) {
	_, ticket := newInviter(t, t.TempDir())
	dir := t.TempDir()
	db := onLoopback(t, dir, tidewatch.Options{DB: ticket.DB, Offline: true})
	enrolment, err := db.Join(t.Context(), ticket)
	if err := errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	if _, err := tidewatch.Init(dir, examples.Flood); !errors.Is(err, tidewatch.ErrBadRequest) {
		t.Errorf("founding in a folder that has joined: %v", err)
	}
	db = onLoopback(t, dir, tidewatch.Options{})
	if _, err := db.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: []tidewatch.ID{enrolment.Op}}); err != nil {
		t.Errorf("with no options: %v", err)
	}
}

func TestTicketNeedsItsSecretAndItsInviter(t *testing.T) {
	_, ticket := newInviter(t, t.TempDir())
	db := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB})
	guessed, misled := ticket, ticket
	guessed.Secret[0]++
	if _, err := db.Join(t.Context(), guessed); !errors.Is(err, tidewatch.ErrTicketWrong) {
		t.Errorf("with another secret: %v", err)
	}
	// Whoever answers at the address without the ticket's key must not be shown the secret.
	misled.Inviter, _ = tidewatch.DeviceKey(t.TempDir())
	if _, err := db.Join(t.Context(), misled); !errors.Is(err, tidewatch.ErrTimeout) {
		t.Errorf("with another inviter's key: %v", err)
	}
	if _, err := db.Join(t.Context(), ticket); err != nil {
		t.Errorf("after those: %v", err)
	}
}

// The inviter stops after saving the grant, and before noting that in its book.
func TestJoinRetriedAfterTheInviterForgot(t *testing.T) {
	dir := t.TempDir()
	inviter, ticket := newInviter(t, dir)
	db := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, Offline: true})
	first, err := db.Join(t.Context(), ticket)
	if err := errors.Join(err, inviter.Close()); err != nil {
		t.Fatal(err)
	}
	file := filepath.Join(dir, "invites.json")
	book, _ := os.ReadFile(file)
	before, after, found := bytes.Cut(book, fmt.Appendf(nil, `,"op":"%s"`, first.Op))
	if err := os.WriteFile(file, append(before, after...), 0o600); err != nil || !found {
		t.Fatalf("editing %s: %v", book, err)
	}
	status, _ := onLoopback(t, dir, tidewatch.Options{}).Status()
	ticket.Addrs = status.Addrs
	if again, err := db.Join(t.Context(), ticket); err != nil || again != first {
		t.Errorf("got %v, %v; the first time, %v", again, err, first)
	}
}

func addrsOf(t *testing.T, db *tidewatch.DB) []string {
	t.Helper()
	status, err := db.Status()
	if err != nil {
		t.Fatal(err)
	}
	return status.Addrs
}

// restoredInviter returns a ticket that first has used, and a copy of its inviter's
// folder from before that.
func restoredInviter(t *testing.T) (backup string, ticket tidewatch.Ticket, first *tidewatch.DB) {
	dir, backup := t.TempDir(), t.TempDir()
	inviter, ticket := newInviter(t, dir)
	if err := errors.Join(inviter.Close(), CopyUnnoticed(backup, dir), os.Chmod(filepath.Join(backup, "key"), 0o600)); err != nil {
		t.Fatal(err)
	}
	inviter = onLoopback(t, dir, tidewatch.Options{})
	ticket.Addrs = addrsOf(t, inviter)
	first = onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB})
	e, err := first.Join(t.Context(), ticket)
	if err == nil {
		_, err = first.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: []tidewatch.ID{e.Op}})
	}
	if err := errors.Join(err, inviter.Close()); err != nil {
		t.Fatal(err)
	}
	return backup, ticket, first
}

func TestRestoredInviterFindsTheUseInTheHistory(t *testing.T) {
	backup, ticket, first := restoredInviter(t)
	inviter := onLoopback(t, backup, tidewatch.Options{Peers: addrsOf(t, first)})
	if err := inviter.Ready(t.Context()); err != nil {
		t.Fatal(err)
	}
	ticket.Addrs = addrsOf(t, inviter)
	second := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB})
	if _, err := second.Join(t.Context(), ticket); !errors.Is(err, tidewatch.ErrTicketUsed) {
		t.Errorf("a second device: %v", err)
	}
	if _, err := first.Join(t.Context(), ticket); err != nil {
		t.Errorf("the first device again: %v", err)
	}
	if granted, err := inviter.Query(t.Context(), "SELECT key FROM tidewatch_grants"); err != nil || len(granted.Rows) != 1 {
		t.Errorf("granted %v (%v)", granted, err)
	}
}

func TestInviterThatIsCutOffHonoursOnlyNewTickets(t *testing.T) {
	t.Parallel()
	backup, old, _ := restoredInviter(t)
	inviter := onLoopback(t, backup, tidewatch.Options{Peers: []string{"127.0.0.1:1"}})
	if err := inviter.Ready(t.Context()); err != nil {
		t.Fatal(err)
	}
	old.Addrs = addrsOf(t, inviter)
	second := onLoopback(t, t.TempDir(), tidewatch.Options{DB: old.DB})
	if _, err := second.Join(t.Context(), old); !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Errorf("a ticket from before the start: %v", err)
	}
	ticket, err := inviter.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "north"})
	if err == nil {
		_, err = second.Join(t.Context(), ticket)
	}
	if err != nil {
		t.Errorf("a new ticket: %v", err)
	}
}

// The thief's grants reach the device before its own, both when it joins and when it is restored.
func TestADeviceRemembersWhichGrantItsTicketGave(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	founder, first := newInviter(t, t.TempDir())
	offline := tidewatch.Options{DB: first.DB, Offline: true}
	thief, lead := onLoopback(t, t.TempDir(), offline), onLoopback(t, t.TempDir(), offline)
	must(founder.Grant(ctx, tidewatch.Grant{Key: thief.Key(), Role: "lead", Scope: "*"}, tidewatch.Grant{Key: lead.Key(), Role: "lead", Scope: "north"}))
	Carry(t, founder, thief)
	Carry(t, founder, lead)
	must(0, lead.Resume())
	vera := onLoopback(t, dir, offline)
	must(thief.Grant(ctx, tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "south"}, tidewatch.Grant{Key: vera.Key(), Role: "coordinator", Scope: "north"}))
	Carry(t, thief, vera)
	must(vera.Join(ctx, must(lead.Invite(ctx, tidewatch.Invitation{Role: "coordinator", Scope: "north"}))))
	if home := must(vera.Status()).Home; home != "north" {
		t.Errorf("the device's home is %q", home)
	}

	restoredDir := t.TempDir()
	for _, name := range []string{"key", "joined.json"} {
		must(0, os.WriteFile(filepath.Join(restoredDir, name), must(os.ReadFile(filepath.Join(dir, name))), 0o600))
	}
	must(0, vera.Close())
	restored := onLoopback(t, restoredDir, tidewatch.Options{Offline: true, AcceptOldDisk: true})
	Carry(t, thief, restored)
	Carry(t, lead, restored)
	if home := must(restored.Status()).Home; home != "north" {
		t.Errorf("the restored device's home is %q", home)
	}
	must(restored.Exec(ctx, `INSERT INTO shelters (org, id, name, lat, lon, capacity) VALUES ('north', 'gym', 'Gym', 50, 1, 1)`))
	Carry(t, restored, founder)
	must(founder.Revoke(ctx, tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	if rows := must(founder.Query(ctx, "SELECT id FROM shelters")).Rows; len(rows) != 1 {
		t.Error("the thief's revocation has cancelled her write")
	}
}

// A command acts without a question on a name that this device wrote, unless that is marked as asked for.
func TestAChosenNameStaysMarkedUntilItIsCorrected(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	inviter, ticket := newInviter(t, dir)
	wantAsked := func(when string, want bool) {
		t.Helper()
		if first := must(inviter.Named(ctx, "Vera"))[0]; first.Asked != want || first.Status != "live" {
			t.Errorf("%s, the name is %+v", when, first)
		}
	}
	join := func(ticket tidewatch.Ticket) tidewatch.Key {
		device := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, Offline: true})
		return must(device.JoinAs(ctx, ticket, "Vera")).Key
	}
	impostor := join(ticket)
	wantAsked("after a join", true)
	must(0, os.Remove(filepath.Join(dir, "invites.json")))
	wantAsked("after the tickets are voided", true)
	_, ticket, err := inviter.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: impostor, KeepAll: true}})
	successor := join(must(ticket, err))
	wantAsked("after a replacement", true)
	must(inviter.Rename(ctx, successor, "Vera"))
	wantAsked("after the inviter has named it", false)
}

// A thief writes the name again without the mark. A replacement must not make that this device's own choice.
func TestAReplacementDoesNotVouchForAnothersNaming(t *testing.T) {
	ctx := t.Context()
	inviter, ticket := newInviter(t, t.TempDir())
	newDevice := func() *tidewatch.DB {
		return onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, Offline: true})
	}
	impostor, thief := must(newDevice().JoinAs(ctx, ticket, "Vera")).Key, newDevice()
	must(inviter.Grant(ctx, tidewatch.Grant{Key: thief.Key(), Role: "coordinator", Scope: "north"}))
	Carry(t, inviter, thief)
	must(thief.Rename(ctx, impostor, "Vera"))
	Carry(t, thief, inviter)
	_, ticket, err := inviter.Replace(ctx, tidewatch.Replacement{Revocation: tidewatch.Revocation{Key: impostor, KeepAll: true}})
	must(newDevice().Join(ctx, must(ticket, err)))
	if first := must(inviter.Named(ctx, "Vera"))[0]; !first.Asked || first.Status != "live" {
		t.Errorf("the name now counts as the inviter's choice: %+v", first)
	}
}

func TestARestoredInviterListsAUseThatOnlyTheHistoryShows(t *testing.T) {
	backup, _, first := restoredInviter(t)
	inviter := onLoopback(t, backup, tidewatch.Options{Peers: addrsOf(t, first)})
	must(0, inviter.Ready(t.Context()))
	tickets := must(inviter.Tickets())
	if len(tickets) != 1 || tickets[0].Status != "used" || len(tickets[0].Joined) != 1 || tickets[0].Joined[0] != first.Key() {
		t.Errorf("the list is %+v", tickets)
	}
}

// Only the first device has its grant, and the copy has never heard of that device.
func TestAKnownCopyLetsInNobodyByATicketThatItHasInherited(t *testing.T) {
	backup, old, _ := restoredInviter(t)
	restored := onLoopback(t, backup, tidewatch.Options{Copied: true})
	must(0, errors.Join(restored.AcceptOldDisk(t.Context()), restored.Close()))
	inviter := onLoopback(t, backup, tidewatch.Options{}) // Only the first run is told that it is a copy.
	old.Addrs = addrsOf(t, inviter)
	second := onLoopback(t, t.TempDir(), tidewatch.Options{DB: old.DB})
	if _, err := second.Join(t.Context(), old); !errors.Is(err, tidewatch.ErrTicketVoid) {
		t.Errorf("a second device: %v", err)
	}
	if tickets := must(inviter.Tickets()); len(tickets) != 1 || tickets[0].Status != "void" {
		t.Errorf("the list is %+v", tickets)
	}
}

func TestAKnownCopyHonoursARepeatedJoinAndNewTickets(t *testing.T) {
	backup, old, first := restoredInviter(t)
	inviter := onLoopback(t, backup, tidewatch.Options{Copied: true, Peers: addrsOf(t, first)})
	must(0, inviter.Ready(t.Context()))
	old.Addrs = addrsOf(t, inviter)
	must(first.Join(t.Context(), old))
	ticket := must(inviter.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	must(onLoopback(t, t.TempDir(), tidewatch.Options{DB: old.DB}).Join(t.Context(), ticket))
}

// The revocation is in the south, which the inviter does not follow.
func TestAKeyThatWasRevokedInAnotherGroupSpendsNoTicket(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	inviter, _ := c.Enrol("coordinator", "north")
	revoked, _ := c.Enrol("volunteer", "south")
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: revoked.Key(), KeepAll: true}))
	Eventually(t, "the device has read its revocation", func() bool { return len(TasksOf(t, revoked).Groups) == 0 })

	ticket := must(inviter.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	if _, err := revoked.Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Fatalf("the revoked key's join gives %v", err)
	}
	must(c.Open(t.TempDir(), tidewatch.Options{}).Join(ctx, ticket))
}

// The revocation is in the south. The inviter does not follow that, and the device has been offline.
func TestATicketDoesNotReadmitAKeyThatHasNotHeardOfItsRevocation(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	inviter, _ := c.Enrol("coordinator", "north")
	revoked, dir := c.Enrol("volunteer", "south")
	key := revoked.Key()
	must(0, revoked.Close())
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: key, KeepAll: true}))
	later := must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(inviter.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))

	ticket := must(inviter.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	if _, err := c.Open(dir, tidewatch.Options{Offline: true}).Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("the revoked key's join gives %v", err)
	}
}

// The inviter has heard of a revocation in the south, which leaves the device a member.
func TestATicketAdmitsAKeyWhoseRevocationDoesNotEndItsMembership(t *testing.T) {
	for _, reason := range []string{"withdrawn", "granted anew"} {
		t.Run(reason, func(t *testing.T) {
			c, ctx := NewCounty(t), t.Context()
			inviter, _ := c.Enrol("coordinator", "north")
			southerner, _ := c.Enrol("coordinator", "south")
			device, _ := c.Enrol("volunteer", "south")
			revocation := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: device.Key(), KeepAll: true}))
			if reason == "withdrawn" {
				must(c.Hub.Do(ctx, tidewatch.Action{Withdraw: revocation.Op}))
			} else {
				c.Grant(device.Key(), "volunteer", "south")
			}
			later := must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
			must(inviter.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))
			Carry(t, c.Hub, southerner)
			Carry(t, southerner, device)

			ticket := must(inviter.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
			Eventually(t, "the device has joined", func() bool {
				_, err := device.Join(ctx, ticket)
				return err == nil
			})
		})
	}
}

// The revocation is in the south. The inviter does not follow that, and only the key is left of the device's folder.
func TestATicketDoesNotReadmitARevokedKeyThatHasLostItsLog(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	inviter, _ := c.Enrol("coordinator", "north")
	revoked, dir := c.Enrol("volunteer", "south")
	key := revoked.Key()
	must(0, revoked.Close())
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: key, KeepAll: true}))
	later := must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('north', 'hall', 'Hall', 50, 1, 100, 'open')`))
	must(inviter.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*later.Op}}))

	ticket := must(inviter.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	bare := t.TempDir()
	must(0, os.WriteFile(filepath.Join(bare, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	if _, err := c.Open(bare, tidewatch.Options{Offline: true}).Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("the revoked key's join gives %v", err)
	}

	for _, lost := range slices.Concat(must(filepath.Glob(filepath.Join(dir, "ops.*"))), must(filepath.Glob(filepath.Join(dir, "journal*")))) {
		must(0, os.Remove(lost))
	}
	if _, err := c.Open(dir, tidewatch.Options{Offline: true}).Join(ctx, ticket); !errors.Is(err, tidewatch.ErrForbidden) {
		t.Errorf("from its own folder, the revoked key's join gives %v", err)
	}
	must(c.Open(t.TempDir(), tidewatch.Options{Offline: true}).Join(ctx, ticket))
}
