package catchup_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

func TestAKeeperThatHasDroppedAGroupHoldsUpNoCopyThatHasItsWrites(t *testing.T) {
	c := newHub(t, sheltersAndTasks)
	newClerk(c, "north")
	dir := newClerk(c, "south")
	laptop, laptopDir := c.Enrol("lead", "*")
	phone := c.Open(dir, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
	wantAnswer(t, phone)
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 'a', NULL)`)))
	awaitAck(t, phone)
	must(0, phone.Close())
	laptop = OnlyNorth(c, laptop, laptopDir, c.Hub)
	Eventually(t, "the south is dropped", func() bool { return laptop.DropGroup(t.Context(), "south") == nil })

	phone = c.Open(BackUp(t, dir), tidewatch.Options{Copied: true, Peers: must(c.Hub.Status()).Addrs})
	Link(laptop, phone)
	brief, cancel := context.WithTimeout(t.Context(), 4*limit.CatchUpPatience)
	defer cancel()
	if phone.Ready(brief) != nil {
		t.Errorf("every peer is up, and yet: %v", phone.CatchingUp())
	}
}

// The phone's later write has gone through the laptop to the hub, which the phone has never met, and which is away.
// A phone that was linked during the drop has no write in the laptop's file.
func TestACopyWaitsForTheWriteThatItsKeeperHasDropped(t *testing.T) {
	for name, isTold := range map[string]bool{"the hub brings it": true, "the file brings it": false} {
		fakeclock.Run(t, name, func(t *testing.T) {
			c, ctx := newHub(t, sheltersAndTasks), t.Context()
			newClerk(c, "north")
			dir := newClerk(c, "south")
			laptop, laptopDir := c.Enrol("lead", "*")
			stale, _ := c.Enrol("clerk", "south")
			must(0, stale.Pause())
			open := func() *tidewatch.DB {
				phone := c.Open(dir, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
				wantAnswer(t, phone)
				return phone
			}
			must(0, open().Close())
			backup, phone := BackUp(t, dir), open()
			later := must(phone.Exec(ctx, `INSERT INTO tasks VALUES ('south', 'later', NULL)`))
			Await(t, c.Hub, later)
			Await(t, laptop, later) // The laptop relays the write before it saves it.
			must(0, phone.Close())
			if laptop = OnlyNorth(c, laptop, laptopDir, c.Hub); isTold {
				phone = open()
			}
			Eventually(t, "the south is dropped", func() bool { return laptop.DropGroup(ctx, "south") == nil })
			must(0, errors.Join(phone.Close(), c.Hub.Pause(), stale.Resume()))
			Link(stale, laptop)

			phone = c.Open(backup, tidewatch.Options{Copied: true, Peers: must(stale.Status()).Addrs})
			Link(laptop, phone)
			wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
			Eventually(t, "the refusal names the file", func() bool { return strings.Contains(phone.CatchingUp().Error(), "dropped.*.ops") })
			if isTold {
				must(0, c.Hub.Resume())
				Link(stale, c.Hub)
			} else {
				importDropped(t, phone, laptopDir)
			}
			wantAnswer(t, phone)
			WantRows(t, `[["south" 1]]`, TasksOf(t, phone))
		})
	}
}

// The laptop's write comes after one of the hub's. The hub hears of the drop, confirms it, and is then lost.
func TestADropKeepsThePastOfTheDevicesOwnWrite(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("lead", "*")
	survivor, _ := c.Enrol("lead", "*")
	must(0, survivor.Pause())
	Await(t, laptop, must(AddTask(t, c.Hub, "south", "its parent")))
	write := *must(AddTask(t, laptop, "south", "evacuate")).Op
	laptop = OnlyNorth(c, laptop, dir, c.Hub)
	Eventually(t, "south is dropped", func() bool { return must(laptop.Status()).Synced && laptop.DropGroup(t.Context(), "south") == nil })
	must(0, c.Hub.Close())
	importDropped(t, survivor, dir)
	if _, err := survivor.Op(t.Context(), write); err != nil {
		t.Errorf("the laptop's disk does not give back its own write: %v", err)
	}
}

// importDropped imports the files that drops have left in a folder.
func importDropped(t *testing.T, db *tidewatch.DB, dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "dropped.*.ops"))) {
		must(db.Import(t.Context(), bytes.NewReader(must(os.ReadFile(path))), 0, nil))
	}
}
