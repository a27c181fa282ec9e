package catchup_test

import (
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// The hub states its heads after the early notes, lists the late ones, and goes away. A neighbour has only the early notes.
func TestBugWritesThatWereListedAfterTheLastStatementAreForgotten(t *testing.T) {
	knownbug.Expect(t, "broken-link-forgets-listed-writes")
	fakeclock.Test(t, testWritesThatWereListedAfterTheLastStatement)
}

func testWritesThatWereListedAfterTheLastStatement(t *testing.T) {
	const early, late = 200, 50
	c := newHub(t, clerksNotes)
	phoneDir := newClerk(c, "*")
	neighbour := c.Open(newClerk(c, "*"), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, neighbour)
	must(0, neighbour.Pause())
	phone := c.Open(phoneDir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 50_000)}})
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	for i := range early {
		addNote(t, c.Hub, i, Noise(10_000))
	}
	Carry(t, c.Hub, neighbour)
	notesOf := func() tidewatch.Rows { return must(phone.Query(t.Context(), `SELECT id FROM notes`)) }
	Within(t, 5*time.Minute, "a quarter has come", func() bool { return len(notesOf().Rows) >= early/4 })
	for i := range late {
		addNote(t, c.Hub, early+i, Noise(30_000)) // Small notes could overtake the backlog. The link cannot carry these in time.
		time.Sleep(100 * time.Millisecond)
	}
	toldOf := len(notesOf().Rows) + must(phone.Status()).Behind
	must(0, c.Hub.Pause())
	t.Logf("the phone has %d notes, and has been told of about %d", len(notesOf().Rows), toldOf)

	Link(phone, neighbour)
	Eventually(t, "the early notes have come", func() bool { return len(notesOf().Rows) >= early })
	for until := time.Now().Add(time.Minute); time.Now().Before(until); time.Sleep(time.Second) {
		if rows := notesOf(); rows.Synced && len(rows.Rows) < toldOf {
			t.Fatalf("the phone says that it is synced with %d notes", len(rows.Rows))
		}
	}
}
