package calls_test

import (
	"bytes"
	"errors"
	"iter"
	"slices"
	"testing"

	"tidewatch.example/tidewatch"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
)

// replayedStatus is the last status that a stream which resumes at a position gives an
// operation, and the position on that line. The replay must fit in one batch.
func replayedStatus(t *testing.T, db *tidewatch.DB, after int64, id tidewatch.ID) (status tidewatch.OpStatus, at int64) {
	for batch, err := range db.Changes(t.Context(), after) {
		must(0, err)
		for _, change := range batch {
			if change.Op == id {
				status, at = change.Status, change.Position
			}
		}
		break
	}
	return status, at
}

// wantReplayed demands the line, and that a reader whose stream breaks just before it gets it too.
func wantReplayed(t *testing.T, db *tidewatch.DB, after int64, id tidewatch.ID, want tidewatch.OpStatus) {
	t.Helper()
	status, at := replayedStatus(t, db, after, id)
	if status != want {
		t.Fatalf("the write became %s after position %d, and a replay from there says %q", want, after, status)
	}
	if status, _ := replayedStatus(t, db, at-1, id); status != want {
		t.Errorf("the line is at position %d, and a replay from just before that says %q", at, status)
	}
}

// A key is suspended while the app's stream is closed.
func TestAReplayTellsOfWritesThatASuspensionCancelled(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("coordinator", "south")
	write := *must(AddTask(t, phone, "south", "mine")).Op
	must(0, phone.Close())
	var branches [][]byte
	for range 5 {
		copied := t.TempDir() + "/copy"
		must(0, CopyUnnoticed(copied, dir))
		twin := c.Open(copied, tidewatch.Options{Offline: true})
		must(AddTask(t, twin, "south", copied))
		var file bytes.Buffer
		must(0, twin.Export(t.Context(), &file, tidewatch.Holdings{}))
		branches = append(branches, file.Bytes())
		must(0, twin.Close())
	}
	phone = c.Open(dir, tidewatch.Options{Offline: true})
	seen := must(phone.Status()).Position
	for _, file := range branches {
		must(phone.Import(t.Context(), bytes.NewReader(file), 0, nil))
	}
	if status := must(phone.StaleOp(t.Context(), write)).Status; status != tidewatch.Cancelled {
		t.Fatalf("the write is %s", status)
	}
	wantReplayed(t, phone, seen, write, tidewatch.Cancelled)
}

// A stricter policy takes effect in a group only when its marks there have come, which is while the app's stream is closed.
func TestAReplayTellsOfWritesThatALateMarkCancelled(t *testing.T) {
	c := NewCounty(t)
	phone, _ := c.Enrol("coordinator", "south")
	outsider, _ := c.Enrol("coordinator", "north")
	must(0, phone.DropPeer(c.Hub.Key()))
	must(0, phone.Pause())
	write := *must(AddTask(t, phone, "south", "mine")).Op

	marked := *must(AddTask(t, c.Hub, "south", "marked")).Op
	stricter := bytes.Replace([]byte(must(c.Hub.Schema(t.Context()))),
		[]byte("POLICY manage ON tasks"), []byte("POLICY leads ON tasks"), 1)
	at := bytes.Index(stricter, []byte("POLICY leads ON tasks"))
	stricter = append(stricter[:at:at], bytes.Replace(stricter[at:], []byte("'coordinator'"), []byte("'lead'"), 1)...)
	change := *must(c.Hub.Do(t.Context(), tidewatch.Action{Schema: string(stricter)})).Op

	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	must(0, phone.Resume())
	must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{change}}))
	seen := must(phone.Status()).Position
	if status := must(phone.Op(t.Context(), write)).Status; status != tidewatch.Live {
		t.Fatalf("before the mark has come, the write is %s", status)
	}

	must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
	must(phone.Read(t.Context(), tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{marked}}))
	if status := must(phone.Op(t.Context(), write)).Status; status != tidewatch.Cancelled {
		t.Fatalf("once the mark has come, the write is %s", status)
	}
	wantReplayed(t, phone, seen, write, tidewatch.Cancelled)
}

// The stream is closed while a revocation takes effect by a late mark, and while it is withdrawn.
func TestAReplayTellsOfWritesThatALateMarkCancelledForATime(t *testing.T) {
	c, ctx := NewCounty(t), t.Context()
	phone, _ := c.Enrol("coordinator", "south")
	outsider, _ := c.Enrol("coordinator", "north")
	writer, dir := c.Enrol("coordinator", "south")
	key := writer.Key()
	must(0, writer.Close())
	must(0, phone.DropPeer(c.Hub.Key()))
	must(0, phone.Pause())
	branchFor := func(db *tidewatch.DB) tidewatch.ID {
		copied := t.TempDir() + "/copy"
		must(0, CopyUnnoticed(copied, dir))
		twin := c.Open(copied, tidewatch.Options{Offline: true})
		written := must(AddTask(t, twin, "south", copied))
		Carry(t, twin, db)
		return *written.Op
	}
	write, marked := branchFor(phone), branchFor(c.Hub)
	wantAfter := func(id tidewatch.ID, want tidewatch.OpStatus) {
		t.Helper()
		must(phone.Read(ctx, tidewatch.Query{SQL: `SELECT 1`, After: []tidewatch.ID{id}}))
		if status := must(phone.Op(ctx, write)).Status; status != want {
			t.Fatalf("the write is %s, want %s", status, want)
		}
	}

	revocation := must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: key, KeepAll: true})).Op
	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	must(0, phone.Resume())
	wantAfter(*revocation, tidewatch.Live)
	seen := must(phone.Status()).Position

	must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
	wantAfter(marked, tidewatch.Cancelled)
	wantAfter(*must(c.Hub.Do(ctx, tidewatch.Action{Withdraw: revocation})).Op, tidewatch.Live)
	wantReplayed(t, phone, seen, write, tidewatch.Live)
}

// firstBatch is what a stream gives at once.
func firstBatch(stream iter.Seq2[[]tidewatch.Change, error]) (batch []tidewatch.Change, err error) {
	for batch, err = range stream {
		break
	}
	return batch, err
}

// Two replicas have the same operations in different orders, as one has before and after a restore.
func TestAStreamResumesOnlyInTheLogThatItLeft(t *testing.T) {
	ctx := t.Context()
	a, b := TwoFounded(t, `CREATE TABLE t (id INTEGER PRIMARY KEY)`, `INSERT INTO t VALUES (0)`)
	must(a.Exec(ctx, `INSERT INTO t VALUES (1)`))
	must(b.Exec(ctx, `INSERT INTO t VALUES (2)`))
	Carry(t, a, b)
	Carry(t, b, a)
	for i := range 40 {
		must(b.Exec(ctx, `INSERT INTO t VALUES (?)`, 3+i))
	}
	Carry(t, b, a)
	must(a.Revoke(ctx, tidewatch.Revocation{Key: b.Key(), KeepNone: true}))
	Carry(t, a, b)

	before := must(a.Status()).Position - 1
	for _, after := range []int64{0, before} {
		lines := must(firstBatch(a.Changes(ctx, after)))
		for i, line := range lines {
			rest := must(firstBatch(a.ChangesFrom(ctx, line.Resume)))
			for _, unread := range lines[i+1:] {
				isIt := func(c tidewatch.Change) bool {
					c.Resume = unread.Resume
					return c == unread
				}
				if !slices.ContainsFunc(rest, isIt) {
					t.Fatalf("a stream that resumes after %+v lacks %+v", line, unread)
				}
			}
		}
		last := lines[len(lines)-1].Resume
		if again := must(firstBatch(a.ChangesFrom(ctx, last))); len(again) > 0 {
			t.Errorf("a stream that resumes after the last line repeats %d", len(again))
		}
		if _, err := firstBatch(b.ChangesFrom(ctx, last)); !errors.Is(err, tidewatch.ErrNotFound) {
			t.Errorf("a bookmark of another log: %v", err)
		}
	}
	if _, err := firstBatch(a.Changes(ctx, before+2)); !errors.Is(err, tidewatch.ErrNotFound) {
		t.Errorf("a position beyond the end: %v", err)
	}
}
