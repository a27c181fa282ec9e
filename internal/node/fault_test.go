package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/ports"
	"tidewatch.example/tidewatch/internal/watch"
)

const testSchema = `
CREATE ROLE clerk GRANTED BY founder;
CREATE TABLE notes (id TEXT NOT NULL, body BLOB, PRIMARY KEY (id));
CREATE POLICY anything ON notes FOR ALL USING (has_role('clerk', id));`

// A save writes both files, and fsyncs the second.
const logFile, journalFile = "ops.log", "journal"

// A saveWatch tells the fsync that ends a save of operations from the journal's others, which save facts such as the floor.
type saveWatch struct {
	mu            sync.Mutex
	hasFrames     bool // the log has been written, and that save has not had its fsync
	awaitsReceipt bool // the next write to the log only marks the end of the last save
}

// isFsync must be given every call.
func (w *saveWatch) isFsync(c disktest.Call) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case c == disktest.Call{Kind: disktest.Write, Name: logFile}:
		w.hasFrames, w.awaitsReceipt = !w.awaitsReceipt, false
	case c == disktest.Call{Kind: disktest.Sync, Name: journalFile} && w.hasFrames:
		w.hasFrames, w.awaitsReceipt = false, true
		return true
	}
	return false
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A host is a node on a disk in memory, with real links on loopback.
type host struct {
	*Node
	t  testing.TB
	fs *disktest.FS
}

func startHost(t testing.TB, fs *disktest.FS, c Config) *host {
	c.Folder, c.Scratch, c.Listen, c.Logger = fs, t.TempDir(), ports.Listen(), slog.New(slog.NewTextHandler(t.Output(), nil))
	c.AnyPort = true
	sayIfNew(fs, c.Signer)
	h := &host{must(Start(c)), t, fs}
	closeAtEnd(t, h)
	return h
}

// closeAtEnd closes a node when the test ends, and then lets go of it. Package testing keeps a parallel
// test's cleanups until all tests have ended, and each node holds a whole disk.
func closeAtEnd(t testing.TB, node interface{ Close() error }) {
	t.Cleanup(func() {
		node.Close()
		node = nil
	})
}

// usedKeys has the keys with which a host has been started.
var usedKeys sync.Map

// sayIfNew has the first folder of a key say that the key is new, as one does in which the key was made.
func sayIfNew(fs *disktest.FS, signer *op.Signer) {
	if _, isUsed := usedKeys.LoadOrStore(signer.Key(), true); !isUsed {
		must(0, disk.WriteFile(fs, "new-key", []byte(signer.Key().String())))
	}
}

func foundHost(t *testing.T) *host {
	t.Parallel()
	return newDatabase(t)
}

func newDatabase(t testing.TB) *host {
	fs, signer := disktest.New(), op.GenerateSigner()
	must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: testSchema}, time.Now()))
	return startHost(t, fs, Config{Signer: signer})
}

func (h *host) ctx() context.Context {
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Minute)
	h.t.Cleanup(cancel)
	return ctx
}

func (h *host) enrol() *host {
	signer, s := op.GenerateSigner(), must(h.Status())
	must(h.Do(h.ctx(), replica.Action{Grants: []apitype.Grant{{Key: signer.Key(), Role: "clerk", Scope: "*"}}}))
	other := startHost(h.t, disktest.New(), Config{Signer: signer, DB: s.DB, Peers: s.Addrs})
	must(0, other.WaitReady(h.ctx()))
	return other
}

func (h *host) tryNote(id string) (replica.Result, error) {
	return h.Execute(h.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES (?, zeroblob(100))`, Params: []op.Value{op.Text(id)}}}, nil, "")
}

func (h *host) note(id string) op.ID { return *must(h.tryNote(id)).Op }

func (h *host) notes(after ...op.ID) (string, error) {
	rows, err := h.Query(h.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT group_concat(id, '') FROM notes`}, After: after})
	if err != nil {
		return "", err
	}
	return rows.Rows[0][0].Text(), nil
}

func (h *host) wantNotes(want string, after ...op.ID) {
	h.t.Helper()
	if got, err := h.notes(after...); got != want || err != nil {
		h.t.Fatalf("notes are %q, %v; want %q", got, err, want)
	}
}

func (h *host) size(name string) int64 { return int64(len(must(disk.ReadFile(h.fs, name)))) }

func (h *host) eventually(what string, holds func() bool) {
	h.t.Helper()
	for ctx := h.ctx(); !holds(); time.Sleep(10 * time.Millisecond) {
		if ctx.Err() != nil {
			h.t.Fatalf("never: %s", what)
		}
	}
}

func (h *host) failures() uint64 {
	return must(locked(h.Node, func() (uint64, error) { return h.saves.Failures, nil }))
}

func TestAFullDisk(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	b.wantNotes("a", a.note("a"))
	b.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write {
			return disk.ErrFull
		}
		return nil
	})
	if _, err := b.tryNote("x"); !disk.IsFull(err) {
		t.Fatal(err)
	}
	unsaved := a.note("b")
	b.eventually("b fails to save what a sent", func() bool { return b.failures() >= 2 })
	b.wantNotes("a")
	if acked := must(a.Explain(a.ctx(), unsaved)).AckedBy; len(acked) > 0 {
		t.Error("b acknowledged what it could not save")
	}

	// Every write is still refused, even in place, as on a copy-on-write file system.
	for range 2 {
		b.Node = must(b.Restart())
		must(0, b.WaitReady(b.ctx()))
		b.wantNotes("a")
		if _, err := b.tryNote("x"); !disk.IsFull(err) {
			t.Fatal(err)
		}
	}
	b.fs.SetHook(nil)
	b.wantNotes("ab", unsaved)
	a.wantNotes("abx", b.note("x"))
}

func TestNothingLeavesBeforeItsFsync(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	var failed atomic.Bool
	var saves saveWatch
	b.fs.SetHook(func(c disktest.Call) error {
		if saves.isFsync(c) && !failed.Swap(true) {
			time.Sleep(200 * time.Millisecond) // time for a leak to travel
			b.wantNotes("")
			return disktest.ErrInjected
		}
		return nil
	})
	if _, err := b.tryNote("x"); !errors.Is(err, disktest.ErrInjected) {
		t.Fatal(err)
	}
	a.wantNotes("y", b.note("y"))
	if forked := must(a.Status()).Forked; len(forked) > 0 {
		t.Error("the failed write forked the key")
	}
	c := startHost(t, b.fs.Crash(nil), Config{Signer: b.config.Signer, Offline: true})
	c.wantNotes("y")
}

func TestDamagedTablesAreRebuilt(t *testing.T) {
	a := foundHost(t)
	for i := range 200 {
		a.note(fmt.Sprint(i))
	}
	want := must(a.notes())
	a.Node = must(a.Restart())
	for offset := int64(100); offset < a.size(tables.File); offset += 4096 {
		a.fs.Flip(tables.File, offset, 0)
	}
	if _, err := a.notes(); !errors.Is(err, ErrStopped) {
		t.Fatalf("reading damaged tables: %v", err)
	}
	a.Node = must(a.Restart())
	a.wantNotes(want)

	a.Close()
	must(0, a.fs.Remove(tables.File))
	a.Node = must(a.Restart())
	a.wantNotes(want)
}

func TestADamagedLogIsFetchedAgain(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	start := b.size(logFile)
	b.wantNotes("a", *must(a.noteOnce("", `INSERT INTO notes VALUES ('a', zeroblob(200000))`)).Op) // too large for the journal to copy
	end := b.size(logFile)
	b.wantNotes("ab", a.note("b"))
	must(0, a.Pause())
	only := b.note("c") // no other replica has it

	b.fs.Flip(logFile, (start+end)/2, 3)
	if report := must(b.Verify(b.ctx(), nil)); report.OK {
		t.Fatal("verify finds nothing wrong")
	}
	<-b.Stopped()
	for range 2 { // the damage is remembered
		b.Node = must(b.Restart())
	}
	brief, cancel := context.WithTimeout(b.ctx(), limit.CatchUpPatience+time.Second)
	defer cancel()
	if b.WaitReady(brief) == nil {
		t.Fatal("it answers from a log that it knows to be cut, and its owner has not said to")
	}
	b.config.AcceptOldDisk = true
	b.Node = must(b.Restart())
	must(0, b.WaitReady(b.ctx())) // it gives up on a
	if s := must(b.Status()); s.Synced || !strings.Contains(s.Reason, "damaged") || must(b.Verify(b.ctx(), nil)).OK {
		t.Fatalf("before the repair: %+v", s)
	}
	b.wantNotes("")

	must(0, a.Resume())
	b.eventually("b is synced", b.synced)
	b.wantNotes("abc")
	a.wantNotes("abc", only)
	if must(replica.NeedsRepair(b.fs)) || !must(b.Verify(b.ctx(), nil)).OK {
		t.Error("the repair is not complete")
	}
}

func TestADamagedLogWithNoPeerIsServedOnlyOnItsOwnersWord(t *testing.T) {
	a := foundHost(t)
	a.note("a")
	start := a.size(logFile)
	a.note("b")
	a.Close()
	settleLog(a.fs)
	a.fs.Flip(logFile, start+10, 3)
	a.Node = must(a.Restart())
	a.eventually("the salvage file has been tried", func() bool {
		return must(locked(a.Node, func() (bool, error) { return a.catchUp.seeker.hasTriedSalvage(), nil }))
	})
	time.Sleep(500 * time.Millisecond) // for a wrong answer
	if err := a.CatchingUp(); !errors.Is(err, errRepairing) {
		t.Fatalf("a log that is cut gives %v", err)
	}
	must(0, GoOn(a.ctx(), a.Node, coverage.Accepts))
	must(0, a.WaitReady(a.ctx()))
	for _, id := range "xyz" { // which make it as long as it was
		a.note(string(id))
	}
	a.wantNotes("axyz")
	time.Sleep(500 * time.Millisecond) // for a wrong end of the repair
	if !a.readiness.get().damaged || !must(replica.NeedsRepair(a.fs)) {
		t.Error("the loss is forgotten")
	}
}

func TestALostDiskCarriesOnItsChain(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	a.wantNotes("a", b.note("a"))
	b.Close()
	b = startHost(t, disktest.New(), b.config)
	must(0, b.WaitReady(b.ctx()))
	if id := b.note("b"); must(b.Explain(b.ctx(), id)).Seq != 2 {
		t.Error("it forked")
	}
}

func TestAStartDoesNotWaitForARevokedPeer(t *testing.T) {
	a := foundHost(t)
	thief := a.enrol()
	a.wantNotes("a", thief.note("a"))
	isRemembered := func(h *host) bool {
		return must(locked(h.Node, func() (bool, error) { return !h.peers.seen[thief.key].IsZero(), nil }))
	}
	a.eventually("the peer is remembered", func() bool { return isRemembered(a) })
	thief.Close()
	must(a.Do(a.ctx(), replica.Action{Revoke: &apitype.Revocation{Key: thief.key, KeepAll: true}}))
	a.Close()
	if isRemembered(startHost(t, a.fs, a.config)) {
		t.Error("it is still awaited")
	}
}

func TestARunawayWriteHoldsUpNeitherSyncNorClose(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	failed := make(chan error)
	go func() {
		const endless = `INSERT INTO notes WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i+1 FROM n) SELECT max(i), NULL FROM n`
		_, err := b.Execute(b.ctx(), []sandbox.Statement{{SQL: endless}}, nil, "")
		failed <- err
	}()
	b.eventually("the write starts", func() bool { return len(b.saver.Queue.Turn) == 1 })
	b.wantNotes("a", a.note("a"))
	must(b.Begin(b.ctx())) // never ended
	b.Close()
	if err := <-failed; !errors.Is(err, ErrStopped) {
		t.Fatal(err)
	}
}

func TestAnIdleNodeTakesNoSteps(t *testing.T) {
	a := foundHost(t)
	a.note("a")
	steps := func() uint64 { return must(locked(a.Node, func() (uint64, error) { return a.load.steps, nil })) }
	a.eventually("a second passes with no step", func() bool {
		before := steps()
		time.Sleep(time.Second)
		return steps() == before
	})
}

func TestDifference(t *testing.T) {
	rows := func(s string) (out [][]op.Value) {
		for _, c := range s {
			out = append(out, []op.Value{op.Int(int64(c - '0'))})
		}
		return out
	}
	for _, test := range [][3]string{
		{"123", "321", "[] []"},
		{"1223", "123", "[] [[2]]"},
		{"", "11", "[[1] [1]] []"},
		{"12245", "32226", "[[3] [2] [6]] [[1] [4] [5]]"},
	} {
		if d := watch.Diff(rows(test[0]), rows(test[1])); fmt.Sprint(d.Added, d.Removed) != test[2] {
			t.Errorf("%q: %v %v", test, d.Added, d.Removed)
		}
	}
}

// Each batch is large enough to be shown off the step, together with the next.
func TestStatusIsOfOneMoment(t *testing.T) {
	a := foundHost(t)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for range 6 {
			must(0, a.saver.Save(func(now time.Time) error {
				for range limit.InlineShowOps + 1 {
					must(a.replica.Author.Write(a.replica.Signer, now.UnixMilli(), op.Merge{}))
				}
				return nil
			}))
			time.Sleep(10 * time.Millisecond)
		}
	}()
	var seen []apitype.Status
	for running := true; running; time.Sleep(time.Millisecond) {
		seen = append(seen, must(a.Status()))
		select {
		case <-done:
			running = false
		default:
		}
	}
	for _, s := range seen {
		if head := must(a.Explain(a.ctx(), s.Heads[0])); head.Position != s.Position {
			t.Errorf("the head is at %d, and the hash at %d", head.Position, s.Position)
		}
	}
}

func TestNoRefusalRestsOnAWriteThatWasNotSaved(t *testing.T) {
	a := foundHost(t)
	a.fs.SetLimit(1)
	failed := make(chan error)
	a.saver.Lock() // so that both share a save
	for range 2 {
		go func() {
			_, err := a.tryNote("x")
			failed <- err
		}()
	}
	a.eventually("both are queued", func() bool { return a.saver.Queue.Len() == 2 })
	a.saver.Unlock()
	for range 2 {
		if err := <-failed; !disk.IsFull(err) {
			t.Error(err)
		}
	}
}

func TestAnEmptyFolderRefusesAFileWithAnotherHeader(t *testing.T) {
	a := foundHost(t)
	var file bytes.Buffer
	must(0, a.Export(a.ctx(), &file, apitype.Holdings{}))
	file.Bytes()[20] ^= 1
	b := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	if _, err := b.Import(b.ctx(), &file, 0, nil); !errors.Is(err, op.ErrMalformed) || b.shown.Position() > 0 {
		t.Error(err)
	}
}

func TestPeersAreSavedOnceThereIsRoom(t *testing.T) {
	a := foundHost(t)
	var refused atomic.Bool
	a.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Write && strings.HasPrefix(c.Name, peersFile) && !refused.Swap(true) {
			return disk.ErrFull
		}
		return nil
	})
	a.enrol()
	a.eventually("the peers are saved", func() bool { return must(disk.Exists(a.fs, peersFile)) })
}
