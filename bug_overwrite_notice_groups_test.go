package tidewatch_test

import (
	"context"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// overwriteInGroupTold reports whether a stream that resumes at a position says that a write was overwritten.
func overwriteInGroupTold(t *testing.T, db *tidewatch.DB, after int64, write tidewatch.ID) bool {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	for batch := range db.Changes(ctx, after) {
		for _, change := range batch {
			if change.Overwritten && change.Op == write {
				return true
			}
		}
	}
	return false
}

// A coordinator writes in its group while offline, and another's concurrent write beats that. The app opens
// its stream after the write, as it does whenever it has been restarted or has lost its connection.
func TestBugAStreamThatResumesTellsOfAnOverwrittenWriteInAGroup(t *testing.T) {
	knownbug.Expect(t, "overwritten-notice-is-missed")
	c := newCounty(t)
	phone, _ := c.enrol("coordinator", "south")
	must(0, phone.Pause())
	before := must(phone.Status()).Position
	write := *must(phone.Exec(t.Context(), `UPDATE tasks SET title = 'Mine' WHERE org = 'south'`)).Op
	time.Sleep(20 * time.Millisecond)
	winner := *must(c.hub.Exec(t.Context(), `UPDATE tasks SET title = 'Theirs' WHERE org = 'south'`)).Op
	must(0, phone.Resume())
	wantRows(t, `[["Theirs"]]`, must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT title FROM tasks`, After: []tidewatch.ID{winner}})))

	if !overwriteInGroupTold(t, phone, before, write) {
		t.Fatal("control: a stream from before the write is not told")
	}
	if !overwriteInGroupTold(t, phone, before+1, write) {
		t.Error("a stream that resumes just after the write is never told that it was overwritten")
	}
}

// A coordinator writes in its group and then in the root. Only the root's write gets through, by way of a
// member of another group, and the winner descends from that one alone.
func TestBugAWinnerWhoHasSeenOnlyALaterWriteInTheRootStillOverwrites(t *testing.T) {
	knownbug.Expect(t, "overwritten-notice-is-missed")
	c := newCounty(t)
	phone, _ := c.enrol("coordinator", "south")
	outsider, _ := c.enrol("coordinator", "north")
	must(0, phone.DropPeer(c.hub.Key()))
	must(0, phone.Pause())
	before := must(phone.Status()).Position
	write := *must(phone.Exec(t.Context(), `UPDATE tasks SET title = 'Mine' WHERE org = 'south'`)).Op
	inRoot := *must(phone.Exec(t.Context(), `INSERT INTO shelters VALUES ('south', 'hall', 'Hall', 50, 1, 100, 'open')`)).Op
	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	must(0, phone.Resume())
	must(c.hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{inRoot}}))
	if second(c.hub.Op(t.Context(), write)) == nil {
		t.Fatal("the hub has the group's write already")
	}
	winner := *must(c.hub.Exec(t.Context(), `UPDATE tasks SET title = 'Theirs' WHERE org = 'south'`)).Op
	must(0, phone.AddPeer(must(c.hub.Status()).Addrs[0]))
	wantRows(t, `[["Theirs"]]`, must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT title FROM tasks`, After: []tidewatch.ID{winner}})))

	if !overwriteInGroupTold(t, phone, before, write) {
		t.Error("the writer is never told that its write was overwritten by one whose author had not seen it")
	}
}
