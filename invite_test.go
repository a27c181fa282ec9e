package tidewatch_test

import (
	"errors"
	"sync"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/examples"
)

func onLoopback(t *testing.T, dir string, o tidewatch.Options) *tidewatch.DB {
	t.Helper()
	o.Listen = []string{"127.0.0.1:0"}
	db, err := tidewatch.Open(dir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	return db
}

func newInviter(t *testing.T) (*tidewatch.DB, tidewatch.Ticket) {
	dir := t.TempDir()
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
	inviter, ticket := newInviter(t)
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
	_, ticket := newInviter(t)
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
	_, ticket := newInviter(t)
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
