package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

func TestBugASnapshotAnswersWithoutItsOwnWrite(t *testing.T) {
	knownbug.Expect(t, "rollback-unnoticed")
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(0, phone.Close())
	snapshot := BackUp(t, dir)
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	awaitOp(t, c.Hub, addNote(t, phone, 1, "saved"))
	must(0, errors.Join(phone.Close(), c.Hub.Close()))
	wantNoAnswer(t, c.Open(snapshot, tidewatch.Options{}), time.Minute)
}
