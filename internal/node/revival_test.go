package node

import (
	"bytes"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
)

// The founder withdraws two revocations, one just after the other, each of which brings a leftover back, and then
// writes. Its peer saves all that. The acknowledgement comes while the list is waiting to end with its heads again.
func TestAnAcknowledgementIsNotLostAfterTwoRevivals(t *testing.T) {
	a := foundHost(t)
	peer := a.enrol()
	for round := range 3 { // In case a busy machine lets the list end in time.
		var revocations []op.ID
		for _, name := range []string{"x", "y"} {
			away := a.enrol()
			must(0, away.Pause())
			away.note(name + string(rune('0'+round)))
			revocations = append(revocations, *must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: away.key, KeepAll: true}})).Op)
			var file bytes.Buffer
			must(0, away.Export(away.ctx(), &file, apitype.Holdings{}))
			must(a.Import(a.ctx(), &file, 0, nil))
			must(0, away.Close())
		}
		time.Sleep(time.Second)

		first := must(a.Do(a.ctx(), replica.Action{Withdraw: &revocations[0]}))
		must(peer.notes(*first.Op))
		must(a.Do(a.ctx(), replica.Action{Withdraw: &revocations[1]}))
		last := a.note(string(rune('0' + round)))
		must(peer.notes(last))

		for deadline := time.Now().Add(10 * time.Second); must(a.Status()).Unacknowledged > 0; time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the peer has saved everything, and %d writes stay unacknowledged; acked_by is %v",
					must(a.Status()).Unacknowledged, must(a.Explain(a.ctx(), last)).AckedBy)
			}
		}
	}
}

// A device knows that a key was revoked, and is switched off. Meanwhile the revocation is withdrawn, and that key writes.
// The device's first synced read after its start must have all that its peer had shown.
func TestAReplicaIsNotSyncedWhileItHasPassedOverALiveWrite(t *testing.T) {
	founder := newDatabase(t)
	found, reader := founder.enrol(), founder.enrol()
	must(0, found.Pause())
	revocation := *must(founder.Do(founder.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: found.Key(), KeepAll: true}})).Op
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
