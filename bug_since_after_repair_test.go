package tidewatch_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// docs/operating.md, of revoke --since: "The time is when this device received each operation".
//
// A repair of the log gives a new time of receipt to everything beyond the damage, even to what was salvaged whole from
// this device's own disk. A cut at the time of the theft then cancels honest work that had been here long before it.
func TestBugARepairMakesRevokeSinceCancelEarlierWork(t *testing.T) {
	knownbug.Expect(t, "since-after-repair")
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			ctx := t.Context()
			hq, dir := sinceRepairFound(t, `CREATE ROLE volunteer GRANTED BY founder;
				CREATE TABLE notes (id TEXT PRIMARY KEY);
				CREATE POLICY anyone ON notes USING (has_role('volunteer'))`)
			phone := sinceRepairPeer(t, hq)
			must(hq.Exec(ctx, `INSERT INTO notes VALUES ('rot goes here')`))
			exchange(t, hq, phone)
			for i := range 5 {
				must(phone.Exec(ctx, `INSERT INTO notes VALUES (?)`, fmt.Sprint("honest ", i)))
				exchange(t, hq, phone)
			}
			time.Sleep(20 * time.Millisecond)
			theft := time.Now()
			time.Sleep(20 * time.Millisecond)
			must(phone.Exec(ctx, `INSERT INTO notes VALUES ('stolen')`))
			exchange(t, hq, phone)
			var backup bytes.Buffer
			must(0, hq.Export(ctx, &backup, tidewatch.Holdings{}))
			must(0, hq.Close())

			if damaged {
				path := filepath.Join(dir, "ops.log")
				log := must(os.ReadFile(path))
				log[bytes.Index(log, []byte("rot goes here"))] ^= 1
				must(0, os.WriteFile(path, log, 0o600))
			}
			hq = must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
			defer hq.Close()
			must(hq.Import(ctx, &backup, 0, nil))
			must(0, hq.Ready(ctx))

			effect, err := hq.DryRun(ctx, tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: theft}})
			if err == nil && effect.Warning == "" && effect.Cancelled != 1 { // To refuse or to warn is right too.
				t.Errorf("one operation came after that time, and the revocation would cancel %d", effect.Cancelled)
			}
		})
	}
}

// sinceRepairFound founds a database that stays off the network.
func sinceRepairFound(t *testing.T, schema string) (*tidewatch.DB, string) {
	dir := t.TempDir()
	must(tidewatch.Init(dir, schema))
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true}))
	t.Cleanup(func() { db.Close() })
	return db, dir
}

// sinceRepairPeer enrols a second device as a volunteer, and gives it the history.
func sinceRepairPeer(t *testing.T, founder *tidewatch.DB) *tidewatch.DB {
	t.Helper()
	peer := must(tidewatch.Open(t.TempDir(), tidewatch.Options{Offline: true, DB: must(founder.Status()).DB}))
	t.Cleanup(func() { peer.Close() })
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: peer.Key(), Role: "volunteer", Scope: "north"}))
	exchange(t, founder, peer)
	return peer
}
