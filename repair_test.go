package tidewatch_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"tidewatch.example/tidewatch"
)

const clerksNotes = `CREATE ROLE clerk GRANTED BY founder;
	CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
	CREATE POLICY anything ON notes USING (has_role('clerk'));`

// decaying is text by which a test finds the operation to damage.
const decaying = "this decays"

func openOffline(t *testing.T, dir string) *tidewatch.DB {
	db := must(tidewatch.Open(dir, tidewatch.Options{Offline: true, Listen: []string{"127.0.0.1:0"}, NoDiscovery: true}))
	t.Cleanup(func() { db.Close() })
	return db
}

func foundNotes(t *testing.T) (*tidewatch.DB, string) {
	t.Parallel()
	dir := t.TempDir()
	must(tidewatch.Init(dir, clerksNotes))
	return openOffline(t, dir), dir
}

// enrolClerk gives a new device a grant and the history, by a file.
func enrolClerk(t *testing.T, founder *tidewatch.DB) (*tidewatch.DB, string) {
	dir := t.TempDir()
	clerk := openOffline(t, dir)
	must(founder.Grant(t.Context(), tidewatch.Grant{Key: clerk.Key(), Role: "clerk", Scope: "*"}))
	carry(t, founder, clerk)
	return clerk, dir
}

func addNote(t *testing.T, db *tidewatch.DB, id int, body string) tidewatch.ID {
	return *must(db.Exec(t.Context(), `INSERT INTO notes VALUES (?, ?)`, id, body)).Op
}

// decay inverts one bit of the last place in a folder's log that holds some text.
func decay(dir, text string) {
	path := filepath.Join(dir, "ops.log")
	at := bytes.LastIndex(must(os.ReadFile(path)), []byte(text))
	log := must(os.OpenFile(path, os.O_RDWR, 0))
	must(log.WriteAt([]byte{text[0] ^ 1}, int64(at)))
	must(0, log.Close())
}

// The damaged operation is first read when a revocation cancels it, in one batch with a later write to one of the thief's rows.
func TestDamageThatARevocationFindsIsRepaired(t *testing.T) {
	founder, _ := foundNotes(t)
	thief, _ := enrolClerk(t, founder)
	clerk, dir := enrolClerk(t, founder)
	for i := range 200 {
		addNote(t, thief, i, fmt.Sprintf("stolen %d.", i))
	}
	carry(t, thief, founder)
	addNote(t, founder, 1000, "honest")
	carry(t, founder, clerk)
	addNote(t, clerk, 1001, "honest")
	carry(t, clerk, founder)
	must(0, clerk.Close())
	clerk = openOffline(t, dir)
	decay(dir, "stolen 150.")

	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	addNote(t, founder, 20, "typed in again")
	var file bytes.Buffer
	must(0, founder.Export(t.Context(), &file, must(clerk.Holdings())))
	clerk.Import(t.Context(), &file, 0, nil)

	must(0, founder.Resume())
	eventually(t, "the replica has repaired itself", func() bool {
		clerk.AddPeer(must(founder.Status()).Addrs[0])
		clerk.Resume()
		s, err := clerk.Status()
		return err == nil && s.Synced && s.StateHash == must(founder.Status()).StateHash
	})
}

// Typing in a cancelled row again asks why its operation is cancelled.
func TestDamageToACancelledOperationIsRepaired(t *testing.T) {
	founder, dir := foundNotes(t)
	thief, _ := enrolClerk(t, founder)
	addNote(t, thief, 1, decaying)
	carry(t, thief, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	must(0, founder.Close())
	founder = openOffline(t, dir)
	decay(dir, decaying)
	eventually(t, "the replica takes the write", func() bool {
		return second(founder.Exec(t.Context(), `INSERT OR REPLACE INTO notes VALUES (1, 'typed in again')`)) == nil
	})
}

func TestACutLogIsNotExportedAsABackup(t *testing.T) {
	db, dir := foundNotes(t)
	addNote(t, db, 1, decaying)
	addNote(t, db, 2, "sound")
	var backup bytes.Buffer
	must(0, db.Export(t.Context(), &backup, tidewatch.Holdings{}))
	must(0, db.Close())
	decay(dir, decaying)

	db = openOffline(t, dir)
	wantCode(t, tidewatch.ErrCatchingUp, db.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	must(0, db.Export(t.Context(), io.Discard, must(openOffline(t, t.TempDir()).Holdings())))
	must(db.Import(t.Context(), &backup, 0, nil))
	eventually(t, "the mended log is exported", func() bool { return db.Export(t.Context(), io.Discard, tidewatch.Holdings{}) == nil })
}
