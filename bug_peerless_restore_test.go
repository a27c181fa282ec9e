package tidewatch_test

import (
	"bytes"
	"errors"
	"testing"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The export has a write of the device's own, so the folder knows that it is restored.
func TestBugARestoredFolderThatIsGivenNoPeerAnswersAtOnce(t *testing.T) {
	knownbug.Expect(t, "peerless-restore-answers-at-once")
	c := newHub(t, clerksNotes)
	phone, dir := c.enrol("clerk", "*")
	must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'exported')`))
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	await(t, c.hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (2, 'later')`)))
	must(0, errors.Join(phone.Close(), c.hub.Pause()))

	restored := keyOnly(t, dir)
	phone = c.open(restored, tidewatch.Options{Offline: true})
	must(phone.Import(t.Context(), &backup, 0, nil))
	must(0, phone.Close())
	wantNoAnswer(t, c.open(restored, tidewatch.Options{}), 2*limit.CatchUpPatience)
}
