package catchup_test

import (
	"errors"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// The hub goes on writing while the phone fetches the early notes, lists the late ones, and goes away. A neighbour has only the early notes.
func TestWritesThatWereListedAfterTheLastStatementAreNotForgotten(t *testing.T) {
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
	must(0, c.Hub.Resume())
	Link(c.Hub, neighbour)
	Eventually(t, "the phone is synced with all", func() bool {
		rows := notesOf()
		return rows.Synced && len(rows.Rows) == early+late
	})
}

// The hub writes a burst and goes away for good, before the phone has had time to find that it is behind. One member has
// none of the burst, and another has all of it.
func TestABacklogWhoseLinkBreaksAtOnceIsNotForgotten(t *testing.T) {
	for name, restarts := range map[string]bool{"the phone goes on": false, "the phone restarts": true} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) { testABacklogWhoseLinkBreaksAtOnce(t, restarts) })
		})
	}
}

func testABacklogWhoseLinkBreaksAtOnce(t *testing.T, restarts bool) {
	const notes = 40
	c := newHub(t, clerksNotes)
	phoneDir, staleDir, fullDir := newClerk(c, "*"), newClerk(c, "*"), newClerk(c, "*")
	stale, full := c.Open(staleDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), c.Open(fullDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	for _, db := range []*tidewatch.DB{stale, full} {
		Eventually(t, "a member is synced", func() bool { return must(db.Status()).Synced })
		must(0, db.Pause())
	}
	phone := c.Open(phoneDir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 20_000)}})
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	for i := range notes {
		addNote(t, c.Hub, i, Noise(100_000))
	}
	Eventually(t, "the phone is told of them", func() bool { return must(phone.Status()).Behind > 0 })
	if restarts {
		must(0, phone.Close())
	}
	must(0, c.Hub.Pause())
	Carry(t, c.Hub, full)
	if restarts {
		phone = c.Open(phoneDir, tidewatch.Options{})
	}

	Eventually(t, "the phone names the hub", func() bool { return doubts(phone, c.Hub.Key()) })
	Link(phone, stale)
	notesOf := func() tidewatch.Rows { return must(phone.Query(t.Context(), `SELECT id FROM notes`)) }
	for until := time.Now().Add(10 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if rows := notesOf(); rows.Synced {
			t.Fatalf("the phone says that it is synced with %d notes", len(rows.Rows))
		}
	}
	Link(phone, full)
	Eventually(t, "the phone is synced without the hub", func() bool { return notesOf().Synced })
}

// The phone is told of a clerk's last tasks, and hears of the clerk's revocation from a member that has none of them.
func TestABacklogByARevokedKeyIsAwaitedOnlyIfTheCutKeepsIt(t *testing.T) {
	for name, isKept := range map[string]bool{"kept": true, "cancelled": false} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) { testABacklogByARevokedKey(t, isKept) })
		})
	}
}

func testABacklogByARevokedKey(t *testing.T, isKept bool) {
	c := newHub(t, clerksTasks)
	phoneDir := newClerk(c, "south")
	clerk, _ := c.Enrol("clerk", "south")
	source, _ := c.Enrol("clerk", "south")
	stale, _ := c.Enrol("clerk", "south")
	northerner, _ := c.Enrol("clerk", "north")
	Spread(c, must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 0, 'early')`)), c.Hub, source, stale)
	for _, db := range []*tidewatch.DB{c.Hub, clerk, stale, northerner} {
		must(0, db.Pause())
	}
	phone := c.Open(phoneDir, tidewatch.Options{Peers: []string{SlowLink(t, must(source.Status()).Addrs[0], 20_000)}})
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	for i := range 40 { // No buffer on the way holds so many.
		must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, 1+i, Noise(100_000)))
	}
	Carry(t, clerk, source)
	Eventually(t, "the phone is told of the others", func() bool { return must(phone.Status()).Behind > 0 })
	must(0, source.Pause())
	Eventually(t, "the phone names the source", func() bool { return doubts(phone, source.Key()) })
	if isKept {
		Carry(t, clerk, c.Hub)
	}
	revocation := must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: clerk.Key(), KeepAll: true}))
	must(0, errors.Join(c.Hub.Resume(), northerner.Resume()))
	Link(northerner, c.Hub)
	Await(t, northerner, revocation)
	must(0, errors.Join(c.Hub.Pause(), stale.Resume()))
	Link(stale, northerner)
	Link(phone, stale)
	Await(t, phone, revocation)
	if !isKept {
		Eventually(t, "the phone is synced without the source", func() bool { return TasksOf(t, phone).Synced })
		return
	}
	for until := time.Now().Add(10 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if TasksOf(t, phone).Synced {
			t.Fatalf("the phone says that it is synced with %v", TasksOf(t, phone).Rows)
		}
	}
}
