package node

import (
	"testing"

	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// A device knows that a key was revoked, and is switched off. Meanwhile the revocation is withdrawn, and that key writes.
// The device's first synced read after its start must have all that its peer had shown.
func TestBugAReplicaSaysSyncedWhileItHasPassedOverALiveWrite(t *testing.T) {
	knownbug.Expect(t, "synced-without-reinstated-write")
	founder := newDatabase(t)
	found, reader := founder.enrol(), founder.enrol()
	must(0, found.Pause())
	revocation := *must(founder.Do(founder.ctx(), replica.Action{Revoke: &replica.Revocation{Key: found.Key()}})).Op
	reader.wantNotes("", revocation)
	reader.Close()

	withdrawal := *must(founder.Do(founder.ctx(), replica.Action{Withdraw: &revocation})).Op
	must(0, found.Resume())
	found.wantNotes("", withdrawal)
	founder.wantNotes("x", found.note("x"))

	reader = startHost(t, reader.fs, reader.config)
	must(0, reader.WaitReady(reader.ctx()))
	rows := must(reader.Query(reader.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT count(*) FROM notes`}}))
	if count := rows.Rows[0][0].Int(); rows.Synced && count != 1 {
		t.Errorf("the first read is synced, and has %d rows where the only peer had shown 1; the status says that it is %d behind", count, must(reader.Status()).Behind)
	}
}
