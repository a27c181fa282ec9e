package tidewatch_test

import (
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The device was enrolled with a grant and no ticket. The file is the hub's, and is older than the device's first write.
func TestBugADeviceWithNoTicketAnswersFromAnothersExport(t *testing.T) {
	knownbug.Expect(t, "others-export-restore-answers")
	c := newHub(t, clerksNotes)
	phone, dir := c.enrol("clerk", "*")
	file := exportOf(t, c.hub)
	await(t, c.hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	hub := must(c.hub.Status()).Addrs
	must(0, errors.Join(phone.Close(), c.hub.Pause()))

	restored := keyOnly(t, dir)
	must(0, c.importInto(restored, file))
	wantNoAnswer(t, c.open(restored, tidewatch.Options{Peers: hub}), 6*limit.CatchUpPatience)
}
