package catchup_test

import (
	"errors"
	"iter"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// The phone has only read since its disk's snapshot, so no peer holds a write that could show the snapshot to be old.
func TestADiskThatWasRolledBackCatchesUpThoughItHasNotWrittenSince(t *testing.T) {
	fakeclock.Test(t, testADiskThatWasRolledBackCatchesUpThoughItHasNotWrittenSince)
}

func testADiskThatWasRolledBackCatchesUpThoughItHasNotWrittenSince(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(0, phone.Close())
	snapshot := BackUp(t, dir)
	addBulk(c)
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the phone has shown the bulk", func() bool { return must(phone.Status()).Position == must(c.Hub.Status()).Position })
	time.Sleep(limit.NoteGap + time.Second)
	must(0, errors.Join(phone.Close(), c.Hub.Close()))
	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	wantAnswer(t, c.Hub)

	phone = halfFill(c, snapshot)
	wantNoAnswer(t, phone, 2*limit.CatchUpPatience)
	must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
	wantAnswer(t, phone)
	WantRows(t, `[[200]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM notes`)))
	for lines, err := range phone.Changes(t.Context(), must(phone.Status()).Position) {
		if len(must(lines, err)) == 0 {
			t.Error("a bare position from beyond the snapshot is trusted")
		}
		break
	}
}

// The hub has a backlog that takes minutes on this line.
func TestAnOrdinaryRestartAnswersWhileItsOnlyPeerIsStillDelivering(t *testing.T) {
	fakeclock.Test(t, testAnOrdinaryRestartAnswersWhileItsOnlyPeerIsStillDelivering)
}

func testAnOrdinaryRestartAnswersWhileItsOnlyPeerIsStillDelivering(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(0, phone.Close())
	for i := range 10 * bulkNotes {
		addNote(t, c.Hub, i, Noise(bulkNoteBytes))
	}
	phone = c.Open(dir, tidewatch.Options{Peers: []string{SlowLink(t, must(c.Hub.Status()).Addrs[0], 50_000)}})
	wantAnswer(t, phone)
	addNote(t, phone, -1, "own")
	if s := must(phone.Status()); s.Synced || s.Position > 10*bulkNotes {
		t.Errorf("it answers only with %d operations, and synced is %t", s.Position, s.Synced)
	}
}

// The live query and the transaction begin while the snapshot still passes for a restart. The phone's lost write lies beyond the bulk.
func TestALiveQueryAndATransactionStopAnsweringOnceTheDiskProvesOld(t *testing.T) {
	fakeclock.Test(t, testALiveQueryAndATransactionStopAnsweringOnceTheDiskProvesOld)
}

func testALiveQueryAndATransactionStopAnsweringOnceTheDiskProvesOld(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(0, phone.Close())
	snapshot := BackUp(t, dir)
	addBulk(c)
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the phone has shown the bulk", func() bool { return must(phone.Status()).Position == must(c.Hub.Status()).Position })
	wantAnswer(t, phone)
	AwaitOpWithin(t, time.Minute, c.Hub, addNote(t, phone, -1, "own"))
	must(0, phone.Close())

	const count = `SELECT count(*) FROM notes`
	phone = c.Open(snapshot, tidewatch.Options{})
	wantAnswer(t, phone)
	tx := must(phone.Begin(t.Context()))
	defer tx.Rollback()
	next, stop := iter.Pull2(phone.Subscribe(t.Context(), tidewatch.Query{SQL: count}))
	defer stop()
	_, err, _ := next()
	must(0, err)
	must(0, phone.AddPeer(stallingProxy(t, must(c.Hub.Status()).Addrs[0], bulkNotes*bulkNoteBytes/2)))
	Eventually(t, "the phone knows that it is old, and has some of the bulk", func() bool {
		s := must(phone.Status())
		return !s.Ready && s.Position > 20
	})
	_, err, _ = next()
	WantCode(t, tidewatch.ErrCatchingUp, err)
	WantCode(t, tidewatch.ErrCatchingUp, second(tx.Query(t.Context(), count)))
}

// The ticket is used after the snapshot, by a device that then goes away. The only peer has a later write, but not that grant.
func TestADiskThatProvesOldVoidsItsTickets(t *testing.T) {
	c, ctx := newHub(t, clerksNotes), t.Context()
	peer, _ := c.Enrol("clerk", "*")
	ticket := must(c.Hub.Invite(ctx, tidewatch.Invitation{Role: "clerk", Scope: "*"}))
	must(0, c.Hub.Close())
	snapshot := BackUp(t, c.Dir)
	join := func(dir string) error {
		ticket.Addrs = must(c.Hub.Status()).Addrs
		guest := c.Open(dir, tidewatch.Options{})
		defer guest.Close()
		return second(guest.Join(ctx, ticket))
	}
	start := func(dir string) {
		c.Hub = c.Open(dir, tidewatch.Options{Peers: must(peer.Status()).Addrs})
		Eventually(t, "the hub is synced", func() bool { return must(c.Hub.Status()).Synced })
	}
	start(c.Dir)
	awaitOp(t, peer, addNote(t, c.Hub, 1, "later"))
	must(0, peer.Pause())
	must(0, errors.Join(join(t.TempDir()), c.Hub.Close(), peer.Resume()))

	start(snapshot)
	if err := join(t.TempDir()); !errors.Is(err, tidewatch.ErrTicketVoid) {
		t.Errorf("a second use of the ticket gives %v", err)
	}
}
