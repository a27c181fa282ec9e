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

// One bit of an old operation has decayed on a replica's disk. The replica first reads it when a revocation
// cancels it, in the same batch as a later write to one of the thief's rows. It must repair itself.
// While the bug is there, this test crashes the process.
func TestBugDamageThatARevocationFindsIsRepairedWithoutAPanic(t *testing.T) {
	knownbug.Expect(t, "fold-panics-on-damage")
	const schema = `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT); CREATE POLICY anything ON notes USING (has_role('clerk'));`
	founderDir, thiefDir, clerkDir := t.TempDir(), t.TempDir(), t.TempDir()
	id := must(tidewatch.Init(founderDir, schema))
	open := func(dir string, o tidewatch.Options) *tidewatch.DB {
		o.DB, o.Listen, o.NoDiscovery = id, []string{"127.0.0.1:0"}, true
		db := must(tidewatch.Open(dir, o))
		t.Cleanup(func() { db.Close() })
		return db
	}
	carry := func(from, to *tidewatch.DB) error {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, must(to.Holdings())))
		return second(to.Import(t.Context(), &file, 0, nil))
	}
	founder, thief, clerk := open(founderDir, tidewatch.Options{}), open(thiefDir, tidewatch.Options{Offline: true}), open(clerkDir, tidewatch.Options{Offline: true})
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "clerk", Scope: "*"}, tidewatch.Grant{Key: clerk.Key(), Role: "clerk", Scope: "*"}))
	must(0, carry(founder, thief))
	for i := range 200 {
		must(thief.Exec(t.Context(), `INSERT INTO notes VALUES (?, ?)`, i, fmt.Sprintf("stolen %d.", i)))
	}
	must(0, carry(thief, founder))
	must(founder.Exec(t.Context(), `INSERT INTO notes VALUES (1000, 'honest')`))
	must(0, carry(founder, clerk))
	must(clerk.Exec(t.Context(), `INSERT INTO notes VALUES (1001, 'honest')`))
	must(0, carry(clerk, founder))
	must(0, clerk.Close())

	clerk = open(clerkDir, tidewatch.Options{Offline: true})
	log := must(os.OpenFile(filepath.Join(clerkDir, "ops.log"), os.O_RDWR, 0))
	must(log.WriteAt([]byte("S"), int64(bytes.Index(must(os.ReadFile(log.Name())), []byte("stolen 150.")))))
	must(0, log.Close())

	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	must(founder.Exec(t.Context(), `INSERT INTO notes VALUES (20, 'typed in again')`))
	_ = carry(founder, clerk)

	repaired := func() bool {
		_ = clerk.AddPeer(must(founder.Status()).Addrs[0])
		_ = clerk.Resume()
		s, err := clerk.Status()
		return err == nil && s.Synced && s.StateHash == must(founder.Status()).StateHash
	}
	if !foldPanicSoon(40*time.Second, repaired) {
		t.Errorf("the replica has not repaired itself: %v", clerk.CatchingUp())
	}
}

// foldPanicSoon reports whether something comes about within that time.
func foldPanicSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
