package tidewatch_test

import (
	"bytes"
	"context"
	"os"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/testing/knownbug"
)

// replayedStatus is the last status that a stream which resumes at a position gives an operation.
func replayedStatus(t *testing.T, db *tidewatch.DB, after int64, id tidewatch.ID) (status tidewatch.OpStatus) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	for batch := range db.Changes(ctx, after) {
		for _, change := range batch {
			if change.Op == id {
				status = change.Status
			}
		}
	}
	return status
}

// A key is suspended while the app's stream is closed.
func TestBugAReplayTellsOfWritesThatASuspensionCancelled(t *testing.T) {
	knownbug.Expect(t, "replay-misses-cancellation")
	c := newCounty(t)
	phone, dir := c.enrol("coordinator", "south")
	write := *must(addTask(t, phone, "south", "mine")).Op
	must(0, phone.Close())
	var branches [][]byte
	for range 5 {
		copied := t.TempDir() + "/copy"
		must(0, os.CopyFS(copied, os.DirFS(dir)))
		twin := c.open(copied, tidewatch.Options{Offline: true})
		must(addTask(t, twin, "south", copied))
		var file bytes.Buffer
		must(0, twin.Export(t.Context(), &file, tidewatch.Holdings{}))
		branches = append(branches, file.Bytes())
		must(0, twin.Close())
	}
	phone = c.open(dir, tidewatch.Options{Offline: true})
	seen := must(phone.Status()).Position
	for _, file := range branches {
		must(phone.Import(t.Context(), bytes.NewReader(file), 0, nil))
	}
	if status := must(phone.Op(t.Context(), write)).Status; status != tidewatch.Cancelled {
		t.Fatalf("the write is %s", status)
	}
	if status := replayedStatus(t, phone, seen, write); status != tidewatch.Cancelled {
		t.Errorf("the write was cancelled after position %d, and a replay from there says %q", seen, status)
	}
}

// A stricter policy takes effect in a group only when its marks there have come, which is while the app's stream is closed.
func TestBugAReplayTellsOfWritesThatALateMarkCancelled(t *testing.T) {
	knownbug.Expect(t, "replay-misses-cancellation")
	c := newCounty(t)
	phone, _ := c.enrol("coordinator", "south")
	outsider, _ := c.enrol("coordinator", "north")
	must(0, phone.DropPeer(c.hub.Key()))
	must(0, phone.Pause())
	write := *must(addTask(t, phone, "south", "mine")).Op

	marked := *must(addTask(t, c.hub, "south", "marked")).Op
	stricter := bytes.Replace([]byte(must(c.hub.Schema(t.Context()))),
		[]byte("POLICY manage ON tasks"), []byte("POLICY leads ON tasks"), 1)
	at := bytes.Index(stricter, []byte("POLICY leads ON tasks"))
	stricter = append(stricter[:at:at], bytes.Replace(stricter[at:], []byte("'coordinator'"), []byte("'lead'"), 1)...)
	change := *must(c.hub.Do(t.Context(), tidewatch.Action{Schema: string(stricter)})).Op

	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	must(0, phone.Resume())
	must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{change}}))
	seen := must(phone.Status()).Position
	if status := must(phone.Op(t.Context(), write)).Status; status != tidewatch.Live {
		t.Fatalf("before the mark has come, the write is %s", status)
	}

	must(0, phone.AddPeer(must(c.hub.Status()).Addrs[0]))
	must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{marked}}))
	if status := must(phone.Op(t.Context(), write)).Status; status != tidewatch.Cancelled {
		t.Fatalf("once the mark has come, the write is %s", status)
	}
	if status := replayedStatus(t, phone, seen, write); status != tidewatch.Cancelled {
		t.Errorf("the write was cancelled after position %d, and a replay from there says %q", seen, status)
	}
}
