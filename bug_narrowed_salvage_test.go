package tidewatch_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A laptop has the only copy of a write in south. One bit of an earlier operation decays, and the laptop is next
// started with --follow north. The write is rescued into the salvage file, and must come back from there.
func TestBugARepairKeepsTheWritesOfAGroupThatIsNotFollowed(t *testing.T) {
	knownbug.Expect(t, "repair-discards-own-writes")
	for name, follow := range map[string][]string{"control": nil, "narrowed": {"north"}} {
		t.Run(name, func(t *testing.T) {
			c := newCounty(t)
			laptop, dir := c.enrol("lead", "*")
			decays := must(addTask(t, c.hub, "north", "this one decays"))
			must(laptop.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{*decays.Op}}))
			must(0, laptop.Pause())
			must(addTask(t, laptop, "south", "only copy"))
			must(0, laptop.Close())

			log := must(os.ReadFile(filepath.Join(dir, "ops.log")))
			log[bytes.Index(log, []byte("this one decays"))] ^= 1
			must(0, os.WriteFile(filepath.Join(dir, "ops.log"), log, 0o600))

			peers := must(c.hub.Status()).Addrs
			laptop = c.open(dir, tidewatch.Options{Peers: peers, Follow: follow})
			repaired := func() bool {
				report, err := laptop.Verify(t.Context(), nil)
				s, _ := laptop.Status()
				return err == nil && report.OK && s.Synced
			}
			if !narrowedSalvageSoon(30*time.Second, repaired) {
				t.Fatal("the log was not repaired")
			}
			must(0, laptop.Close())
			_, err := os.Stat(filepath.Join(dir, "salvage"))

			laptop = c.open(dir, tidewatch.Options{Peers: peers})
			must(0, laptop.Ready(t.Context()))
			arrived := func() bool {
				return len(must(c.hub.Query(t.Context(), `SELECT 1 FROM tasks WHERE id = 'only copy'`)).Rows) == 1
			}
			if !narrowedSalvageSoon(15*time.Second, arrived) {
				t.Errorf("the write is gone: the laptop shows %v, and its salvage file is removed: %t", tasksOf(t, laptop).Rows, os.IsNotExist(err))
			}
		})
	}
}

// narrowedSalvageSoon reports whether something comes about within that time.
func narrowedSalvageSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
