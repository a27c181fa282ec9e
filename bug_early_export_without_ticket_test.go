package tidewatch_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The device was enrolled with a grant and no ticket, and made its backup before its first write.
func TestBugADeviceWithNoTicketAnswersFromAnExportOlderThanItsFirstWrite(t *testing.T) {
	knownbug.Expect(t, "early-export-without-ticket")
	c := newHub(t, clerksNotes)
	phone, dir := c.enrol("clerk", "*")
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	await(t, c.hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	hub := must(c.hub.Status()).Addrs
	must(0, errors.Join(phone.Close(), c.hub.Pause()))

	restored := keyOnly(t, dir)
	phone = c.open(restored, tidewatch.Options{Offline: true})
	must(phone.Import(t.Context(), &backup, 0, nil))
	must(0, phone.Close())
	wantNoAnswer(t, c.open(restored, tidewatch.Options{Peers: hub}), 3*limit.CatchUpPatience)
}
