package catchup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// doubts reports whether a replica has an alert that names a member as the reason why it is not synced.
func doubts(db *tidewatch.DB, member tidewatch.Key) bool {
	return slices.ContainsFunc(must(db.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "incomplete" && a.Key == member })
}

// The member's log is cut at a write that it had not sent. A thief can do the same on purpose.
func TestAMembersWordOfALossClearsSyncedAndStopsNothing(t *testing.T) {
	for _, end := range []string{"the member gives the write up", "the member is revoked", "the hub gives it up"} {
		t.Run(end, func(t *testing.T) {
			c := newHub(t, clerksNotes)
			member, dir := c.Enrol("clerk", "*")
			must(0, member.Pause())
			addNote(t, member, 1, decaying)
			must(0, member.Close())
			decay(dir, decaying)
			must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log
			member = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
			Eventually(t, "the hub names the member", func() bool { return doubts(c.Hub, member.Key()) })

			newcomer := c.Open(newClerk(c, "*"), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
			wantAnswer(t, newcomer)
			awaitOp(t, c.Hub, addNote(t, newcomer, 2, "by the newcomer"))
			awaitOp(t, newcomer, addNote(t, c.Hub, 3, "by the hub"))
			Eventually(t, "the word has not spread", func() bool { return must(newcomer.Status()).Synced })
			if must(c.Hub.Query(t.Context(), `SELECT * FROM notes`)).Synced || must(c.Hub.Status()).Synced {
				t.Error("the replica that has heard of the loss says that it is synced")
			}

			since := must(c.Hub.CheckSync(t.Context(), 0)).Since
			for range 20 {
				if time.Sleep(50 * time.Millisecond); must(c.Hub.CheckSync(t.Context(), since)).Done {
					t.Fatal("a sync is done on a replica that has heard of the loss")
				}
			}

			switch end {
			case "the member gives the write up":
				must(0, member.GiveUpLostWork(t.Context()))
			case "the member is revoked":
				must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: member.Key(), KeepAll: true}))
			default:
				must(0, c.Hub.GiveUpLostWork(t.Context()))
			}
			Eventually(t, "both are synced", func() bool { return must(c.Hub.Status()).Synced && must(newcomer.Status()).Synced })
		})
	}
}

// The phone has been level with the hub, and stays level with a neighbour that gets nothing but through the phone.
func TestALaterBacklogIsNotForgottenWhenItsLinkBreaks(t *testing.T) {
	const notes = 200
	c := newHub(t, clerksNotes)
	phoneDir, neighbourDir := newClerk(c, "*"), newClerk(c, "*")
	phone := c.Open(phoneDir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 50_000)}})
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	neighbour := c.Open(neighbourDir, tidewatch.Options{Peers: must(phone.Status()).Addrs})
	wantAnswer(t, neighbour)
	for i := range notes {
		addNote(t, c.Hub, i, Noise(10_000))
	}
	notesOf := func() tidewatch.Rows { return must(phone.Query(t.Context(), `SELECT id FROM notes`)) }
	Within(t, 5*time.Minute, "half has come", func() bool { return len(notesOf().Rows) >= notes/2 })
	must(0, c.Hub.Pause())
	Within(t, 5*time.Minute, "the phone names the hub", func() bool { return doubts(phone, c.Hub.Key()) })

	must(0, phone.Close())
	phone = c.Open(phoneDir, tidewatch.Options{Peers: must(neighbour.Status()).Addrs})
	Eventually(t, "the phone names the hub after a restart", func() bool { return doubts(phone, c.Hub.Key()) })
	if notesOf().Synced {
		t.Error("the phone says that it is synced")
	}
	must(0, c.Hub.Resume())
	Link(c.Hub, neighbour)
	Eventually(t, "the phone is synced with all", func() bool {
		rows := notesOf()
		if rows.Synced && len(rows.Rows) < notes {
			t.Fatalf("the phone says that it is synced with %d notes", len(rows.Rows))
		}
		return rows.Synced
	})
}

// The hub is fetching a backlog over a slow link. The newcomer's link is quick, so it is level with the hub all the while.
func TestANewcomerIsNotSyncedThroughAHubThatIsBehind(t *testing.T) {
	fakeclock.Test(t, testANewcomerIsNotSyncedThroughAHubThatIsBehind)
}

func testANewcomerIsNotSyncedThroughAHubThatIsBehind(t *testing.T) {
	const notes = 60
	c := newHub(t, clerksNotes)
	hubDir, newDir := newClerk(c, "*"), newClerk(c, "*")
	hub := c.Open(hubDir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 50_000)}})
	Eventually(t, "the hub is synced", func() bool { return must(hub.Status()).Synced })
	// The hub must know of the whole backlog before the newcomer comes. On a real clock only a new link is sure to tell of all at once.
	if !fakeclock.IsOn() {
		must(0, hub.Pause())
	}
	for i := range notes {
		addNote(t, c.Hub, i, Noise(10_000))
	}
	must(0, hub.Resume())
	Within(t, 5*time.Minute, "the backlog has begun", func() bool {
		rows, _ := hub.Query(t.Context(), `SELECT id FROM notes`)
		return len(rows.Rows) > 0
	})
	hasAll := func(db *tidewatch.DB) (hasAll, isSynced bool) {
		rows, _ := db.Query(t.Context(), `SELECT id FROM notes`)
		return len(rows.Rows) == notes, rows.Synced
	}
	Within(t, 5*time.Minute, "the hub knows that it is behind", func() bool {
		isWhole, isSynced := hasAll(hub)
		return isWhole || !isSynced
	})
	newcomer := c.Open(newDir, tidewatch.Options{Peers: must(hub.Status()).Addrs})
	Within(t, 5*time.Minute, "the newcomer is synced", func() bool {
		isWhole, isSynced := hasAll(newcomer)
		if isSynced && !isWhole {
			t.Fatal("the newcomer says that it is synced, and lacks what its hub is fetching")
		}
		return isSynced
	})
}

// As above, but the newcomer comes while the hub's backlog still counts as being on its way.
func TestANewcomerIsNotSyncedThroughAHubWhoseBacklogIsNotYetOverdue(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		c := newHub(t, clerksNotes)
		hubDir, newDir := newClerk(c, "*"), newClerk(c, "*")
		hub := c.Open(hubDir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 10_000)}})
		Eventually(t, "the hub is synced", func() bool { return must(hub.Status()).Synced })
		addNote(t, c.Hub, 1, Noise(60_000))
		var status tidewatch.Status
		Eventually(t, "the hub has been told of the note", func() bool {
			status = must(hub.Status())
			return status.Behind > 0
		})
		if fakeclock.IsOn() && !status.Synced {
			t.Fatal("the note is overdue already")
		}
		newcomer := c.Open(newDir, tidewatch.Options{Peers: status.Addrs})
		Within(t, 5*time.Minute, "the newcomer is synced", func() bool {
			rows, _ := newcomer.Query(t.Context(), `SELECT id FROM notes`)
			if rows.Synced && len(rows.Rows) == 0 {
				t.Fatal("the newcomer says that it is synced, and lacks what its hub is fetching")
			}
			return rows.Synced
		})
	})
}

// The source of the first download is no superior, and leaves half-way. The only other member was switched off before the bulk.
func TestAHalfFilledDiskIsNotSyncedOnAStaleMembersWord(t *testing.T) {
	fakeclock.Test(t, testAHalfFilledDiskIsNotSyncedOnAStaleMembersWord)
}

func testAHalfFilledDiskIsNotSyncedOnAStaleMembersWord(t *testing.T) {
	c := newHub(t, clerksNotes)
	halfDir := newClerk(c, "*")
	source, _ := c.Enrol("clerk", "*")
	stale, _ := c.Enrol("clerk", "*")
	must(0, stale.Pause())
	addBulk(c)
	awaitOp(t, source, addNote(t, c.Hub, -1, "last"))
	must(0, c.Hub.Close())
	c.Hub = source
	must(0, errors.Join(halfFill(c, halfDir).Close(), source.Pause(), stale.Resume()))

	phone := c.Open(halfDir, tidewatch.Options{Peers: must(stale.Status()).Addrs})
	wantAnswer(t, phone)
	time.Sleep(2 * time.Second) // for a wrong word
	if s := must(phone.Status()); s.Synced || !doubts(phone, source.Key()) {
		t.Fatalf("with %d operations, synced is %t, and the alerts are %v", s.Position, s.Synced, s.Alerts)
	}
	Link(source, phone)
	Eventually(t, "the phone is synced", func() bool { return must(phone.Status()).Synced })
	WantRows(t, `[[201]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

// The second hub has the root through a member of the north. The phone has all that it knows of the south from that hub.
func TestANewcomerDoesNotVouchForAGroupThatItsHubLacks(t *testing.T) {
	fakeclock.Test(t, testANewcomerDoesNotVouchForAGroupThatItsHubLacks)
}

func testANewcomerDoesNotVouchForAGroupThatItsHubLacks(t *testing.T) {
	c := newHub(t, clerksTasks)
	hubDir, phoneDir := newClerk(c, "*"), newClerk(c, "south")
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, 'settled')`))
	northerner, _ := c.Enrol("clerk", "north")
	hub := c.Open(hubDir, tidewatch.Options{Peers: must(northerner.Status()).Addrs})
	wantAnswer(t, hub)
	phone := c.Open(phoneDir, tidewatch.Options{Peers: must(hub.Status()).Addrs})
	wantAnswer(t, phone)
	for until := time.Now().Add(3 * time.Second); time.Now().Before(until); time.Sleep(100 * time.Millisecond) {
		if !slices.Contains(TasksOf(t, hub).UnsyncedGroups, "south") || TasksOf(t, phone).Synced {
			t.Fatal("the south counts as synced without its task")
		}
	}
	Link(hub, c.Hub)
	Eventually(t, "the phone is synced", func() bool { return TasksOf(t, phone).Synced })
	WantRows(t, `[["south" 1]]`, TasksOf(t, phone))
}
