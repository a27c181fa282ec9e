package tidewatch_test

import (
	"bytes"
	"os"
	"path/filepath"
	"runtime/debug"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// One bit of a revoked key's first operation has decayed on the disk. Someone types in again the row that it had
// inserted, so the replica asks why that operation is cancelled. It must repair itself.
// While the bug is there, this test crashes the process.
func TestBugAskingWhyADamagedOperationIsCancelledDoesNotOverflowTheStack(t *testing.T) {
	knownbug.Expect(t, "blame-overflows-on-damage")
	defer debug.SetMaxStack(debug.SetMaxStack(64 << 20)) // so that the crash takes less memory
	const schema = `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT); CREATE POLICY anything ON notes USING (has_role('clerk'));`
	dir := t.TempDir()
	id := must(tidewatch.Init(dir, schema))
	open := func(dir string) *tidewatch.DB {
		db := must(tidewatch.Open(dir, tidewatch.Options{DB: id, Offline: true}))
		t.Cleanup(func() { db.Close() })
		return db
	}
	carry := func(from, to *tidewatch.DB) {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, tidewatch.Holdings{}))
		must(to.Import(t.Context(), &file, 0, nil))
	}
	founder, thief := open(dir), open(t.TempDir())
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: thief.Key(), Role: "clerk", Scope: "*"}))
	carry(founder, thief)
	must(thief.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'stolen')`))
	carry(thief, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	must(0, founder.Close())

	founder = open(dir)
	log := must(os.OpenFile(filepath.Join(dir, "ops.log"), os.O_RDWR, 0))
	must(log.WriteAt([]byte("S"), int64(bytes.Index(must(os.ReadFile(log.Name())), []byte("stolen")))))
	must(0, log.Close())

	written := func() bool {
		return second(founder.Exec(t.Context(), `INSERT OR REPLACE INTO notes VALUES (1, 'typed in again')`)) == nil
	}
	if !blameOverflowSoon(40*time.Second, written) {
		t.Errorf("the replica has not repaired itself: %v", founder.CatchingUp())
	}
}

// blameOverflowSoon reports whether something comes about within that time.
func blameOverflowSoon(limit time.Duration, holds func() bool) bool {
	for deadline := time.Now().Add(limit); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
