package members_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
)

// An address that cannot be dialled is refused while the replica is on the network. While it is
// paused, the same address must not keep it from resuming, or from starting again.
func TestAnAddressAddedWhilePausedCannotKeepAReplicaFromStarting(t *testing.T) {
	dir, phoneDir := t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(dir, examples.Flood))
	hub := onLoopback(t, dir, tidewatch.Options{NoDiscovery: true})
	must(hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "volunteer", Scope: "north"}))
	phone := onLoopback(t, phoneDir, tidewatch.Options{DB: id, NoDiscovery: true, Peers: must(hub.Status()).Addrs})
	must(0, phone.Ready(t.Context()))

	bad := hub.Key().String() + "@127.0.0.1:0"
	if phone.AddPeer(bad) == nil {
		t.Fatal("port 0 was taken while on the network")
	}
	must(0, phone.Pause())
	if phone.AddPeer(bad) == nil {
		t.Error("port 0 was taken while paused")
	}
	if err := phone.Resume(); err != nil {
		t.Errorf("the replica cannot resume: %v", err)
	}
	must(0, phone.Close())
	must(0, os.WriteFile(filepath.Join(phoneDir, "peers.json"), []byte(`{"added": ["`+bad+`"]}`), 0o600))
	again, err := tidewatch.Open(phoneDir, tidewatch.Options{NoDiscovery: true})
	if err != nil {
		t.Fatalf("the replica cannot start any more: %v", err)
	}
	again.Close()
}

// The app has asked for any port. While it is in the background, another program may get the one that it had.
func TestAReplicaThatAskedForAnyPortResumesWhenItsLastIsTaken(t *testing.T) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, examples.Flood))
	db := onLoopback(t, dir, tidewatch.Options{Listen: []string{"127.0.0.1:0"}, NoDiscovery: true})
	for range 2 {
		last := must(db.Status()).Addrs[0]
		must(0, db.Pause())
		if other, err := net.Listen("tcp", last); err == nil { // otherwise it is taken already
			defer other.Close()
		}
		if err := db.Resume(); err != nil {
			t.Fatalf("the replica stays off the network: %v", err)
		}
	}
}

// A join is cut after the inviter has answered, and before anything has arrived. The replica is then
// started with discovery off, which "dials what was added through the API or by a ticket".
func TestACutJoinGoesOnWithoutDiscovery(t *testing.T) {
	for name, off := range map[string]bool{"discovery": false, "no discovery": true} {
		t.Run(name, func(t *testing.T) {
			_, ticket := newInviter(t, t.TempDir())
			dir := t.TempDir()
			db := onLoopback(t, dir, tidewatch.Options{DB: ticket.DB, Offline: true})
			enrolment := must(db.Join(t.Context(), ticket))
			must(0, db.Close())
			db = onLoopback(t, dir, tidewatch.Options{NoDiscovery: off})
			if _, err := db.Read(t.Context(), tidewatch.Query{SQL: "SELECT 1", After: []tidewatch.ID{enrolment.Op}}); err != nil {
				t.Errorf("the inviter is serving, and is never dialled: %v", err)
			}
		})
	}
}

// A peer that was added by its host's name, and then dropped, must stay forgotten after a pause.
func TestADroppedPeerIsNotDialledAfterAPause(t *testing.T) {
	for name, c := range map[string]struct{ discovery, whilePaused bool }{
		"on the network": {}, "while paused": {whilePaused: true},
		"with discovery": {discovery: true}, "with discovery, while paused": {discovery: true, whilePaused: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, phoneDir := t.TempDir(), t.TempDir()
			id := must(tidewatch.Init(dir, examples.Flood))
			hub := onLoopback(t, dir, tidewatch.Options{NoDiscovery: true})
			must(hub.Grant(t.Context(), tidewatch.Grant{Key: must(tidewatch.DeviceKey(phoneDir)), Role: "volunteer", Scope: "north"}))
			_, port, _ := net.SplitHostPort(must(hub.Status()).Addrs[0])
			phone := onLoopback(t, phoneDir, tidewatch.Options{DB: id, NoDiscovery: !c.discovery})
			must(0, phone.AddPeer(net.JoinHostPort("localhost", port)))
			must(0, phone.Ready(t.Context()))

			if c.whilePaused {
				must(0, phone.Pause())
			}
			must(0, phone.DropPeer(hub.Key()))
			must(0, phone.Pause())
			must(0, phone.Resume())
			for began := time.Now(); time.Since(began) < 3*time.Second; time.Sleep(20 * time.Millisecond) {
				if len(must(phone.Status()).Peers) > 0 {
					t.Fatal("the peer that was dropped has been dialled again")
				}
			}
		})
	}
}

// Each device stays linked to the inviter, and can be referred to no other.
func TestARoomfulJoinsWithOneTicket(t *testing.T) {
	ctx, dir := t.Context(), t.TempDir()
	must(tidewatch.Init(dir, examples.Flood))
	hq := onLoopback(t, dir, tidewatch.Options{})
	ticket := must(hq.Invite(ctx, tidewatch.Invitation{Role: "volunteer", Scope: "north", Uses: 30}))
	for n := range 30 {
		phone := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, NoDiscovery: true})
		enrolment := must(phone.Join(ctx, ticket))
		for began := time.Now(); second(phone.Op(ctx, enrolment.Op)) != nil; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > 30*time.Second {
				t.Fatalf("device %d of 30 never gets its grant", n+1)
			}
		}
	}
}

func TestDeletingTheBookOfTicketsVoidsThemAtOnce(t *testing.T) {
	dir := t.TempDir()
	_, ticket := newInviter(t, dir)
	must(0, os.Remove(filepath.Join(dir, "invites.json")))
	phone := onLoopback(t, t.TempDir(), tidewatch.Options{DB: ticket.DB, Offline: true})
	if _, err := phone.Join(t.Context(), ticket); !errors.Is(err, tidewatch.ErrTicketWrong) {
		t.Errorf("joining gives %v", err)
	}
}
