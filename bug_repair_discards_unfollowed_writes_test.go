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

// rduwFlip inverts one bit of the last place in a closed replica's log that holds some bytes.
func rduwFlip(t *testing.T, dir string, marker []byte) {
	t.Helper()
	path := filepath.Join(dir, "ops.log")
	log := must(os.ReadFile(path))
	at := bytes.LastIndex(log, marker)
	if at < 0 {
		t.Fatalf("the log does not hold %q", marker)
	}
	log[at] ^= 1
	must(0, os.WriteFile(path, log, 0o600))
}

// rduwWithin reports whether something comes about in time.
func rduwWithin(patience time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// rduwSees waits until an operation is visible on a replica.
func rduwSees(t *testing.T, db *tidewatch.DB, id tidewatch.ID, patience time.Duration) bool {
	return rduwWithin(patience, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := db.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{id}})
		return err == nil
	})
}

// rduwAwaitRepair gives a replica time to end its repair. One that rightly keeps its salvage file may never do so.
func rduwAwaitRepair(dir string) {
	rduwWithin(10*time.Second, func() bool {
		_, err := os.Stat(filepath.Join(dir, "salvage"))
		return err != nil
	})
}

// A write that is saved here and nowhere else, and whose own bytes are sound, must outlast the
// repair of damage to another operation. The device is narrowed away from the write's group.
func TestBugRepairKeepsAnUnsentWriteOutsideFollow(t *testing.T) {
	knownbug.Expect(t, "repair-discards-own-writes")
	for name, follow := range map[string][]string{"control": nil, "narrowed": {"north"}} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			hub := must(c.hub.Status()).Addrs
			laptop, dir := c.enrol("lead", "*")
			if !rduwSees(t, laptop, *must(addTask(t, c.hub, "north", "rot-goes-here")).Op, 20*time.Second) {
				t.Fatal("the laptop does not sync")
			}
			must(0, laptop.Pause())
			unsent := *must(addTask(t, laptop, "south", "unsent")).Op
			must(0, laptop.Close())

			rduwFlip(t, dir, []byte("rot-goes-here")) // the hub has a good copy of this one
			laptop = c.open(dir, tidewatch.Options{Peers: hub, Follow: follow})
			rduwAwaitRepair(dir)
			must(0, laptop.Close())

			laptop = c.open(dir, tidewatch.Options{Peers: hub})
			if !rduwSees(t, c.hub, unsent, 15*time.Second) {
				_, salvage := os.Stat(filepath.Join(dir, "salvage"))
				s := must(laptop.Status())
				t.Fatalf("the saved write is lost: on its own device: %v; synced %v, unacknowledged %d; salvage file: %v",
					second(laptop.Op(t.Context(), unsent)), s.Synced, s.Unacknowledged, salvage)
			}
		})
	}
}

// The same with no --follow. The damage hits the device's grant for its second group, and the
// first peer that it meets is from its first group.
func TestBugRepairKeepsAnUnsentWriteWhoseGrantWasCut(t *testing.T) {
	knownbug.Expect(t, "repair-discards-own-writes")
	for _, firstPeer := range []string{"control: the hub", "a neighbour in south"} {
		t.Run(firstPeer, func(t *testing.T) {
			c := newCounty(t)
			hub := must(c.hub.Status()).Addrs
			neighbour, _ := c.enrol("volunteer", "south")
			phone, dir := c.enrol("volunteer", "south")
			must(0, phone.Pause())
			granted := must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: phone.Key(), Role: "volunteer", Scope: "north"}))
			must(0, phone.Resume())
			if !rduwSees(t, phone, *granted.Op, 20*time.Second) {
				t.Fatal("the phone does not gain north")
			}
			must(0, phone.Pause())
			unsent := *must(phone.Exec(t.Context(), `INSERT INTO reports VALUES ('north', 'gym', 7, 'unsent')`)).Op
			key := phone.Key()
			must(0, phone.Close())

			// 4 KiB of zeros would do as well. These two bits are in north's first operation, and in the grant.
			log := must(os.ReadFile(filepath.Join(dir, "ops.log")))
			north := bytes.LastIndex(log, []byte("first"))
			grant := north + bytes.Index(log[north:], key[:])
			log[north] ^= 1
			log[grant+1] ^= 1
			must(0, os.WriteFile(filepath.Join(dir, "ops.log"), log, 0o600))
			must(0, os.Remove(filepath.Join(dir, "peers.json")))

			peers := hub
			if firstPeer == "a neighbour in south" {
				peers = must(neighbour.Status()).Addrs
			}
			phone = c.open(dir, tidewatch.Options{Peers: peers})
			rduwAwaitRepair(dir)
			must(0, phone.Close())

			phone = c.open(dir, tidewatch.Options{Peers: hub})
			if !rduwSees(t, c.hub, unsent, 15*time.Second) {
				_, salvage := os.Stat(filepath.Join(dir, "salvage"))
				s := must(phone.Status())
				t.Fatalf("the saved write is lost: on its own device: %v; synced %v, unacknowledged %d; salvage file: %v",
					second(phone.Op(t.Context(), unsent)), s.Synced, s.Unacknowledged, salvage)
			}
		})
	}
}
