package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidewatch.example/tidewatch/apitype"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// startOffline starts the host's device on another disk, as a command does. Its owner accepts a disk that is empty.
func (h *host) startOffline(fs *disktest.FS) (*host, error) {
	names := must(fs.Kill().List())
	n, err := Start(Config{
		Folder: fs, Scratch: h.t.TempDir(), Signer: h.config.Signer, Follow: h.config.Follow, Offline: true, AcceptOldDisk: len(names) == 0, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	closeAtEnd(h.t, n)
	return &host{n, h.t, fs}, nil
}

// settleLog moves the latest saves out of the journal of a folder that is not open, so that the log has their only copy.
func settleLog(fs disk.FS) {
	journal, log := must(local.Open(fs, local.Options{})), must(fs.Open(logFile))
	journal.Guard(log)
	must(0, errors.Join(journal.Flush(), journal.Close(), log.Close(), disktest.AgeJournal(fs)))
}

// decay inverts one bit of the first place in the log that holds some text.
func decay(fs *disktest.FS, text string) {
	settleLog(fs)
	fs.Flip(logFile, int64(bytes.Index(must(disk.ReadFile(fs, logFile)), []byte(text))), 2)
}

func (h *host) grantStranger(scope string) {
	must(h.Do(h.ctx(), replica.Action{Grants: []apitype.Grant{{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: scope}}}))
}

// Each read that a start makes fails in turn, once.
func TestAFailedReadAtTheStartLosesNothing(t *testing.T) {
	a := foundHost(t)
	for i := range 300 {
		if i%50 == 0 {
			a.grantStranger("*")
		}
		a.note(fmt.Sprint(i))
	}
	a.Node = must(a.Restart())
	a.grantStranger("*") // which is replayed on top of the checkpoint
	length, killed := a.shown.Position(), a.fs.Kill()

	var reads atomic.Int64 // The fold reads on several goroutines.
	for nth := int64(1); reads.Load() >= nth-1; nth++ {
		fs := killed.Kill()
		reads.Store(0)
		fs.SetHook(func(c disktest.Call) error {
			if c.Kind == disktest.Read && reads.Add(1) == nth {
				return disktest.ErrInjected
			}
			return nil
		})
		r, snapshot, err := replica.Open(fs, a.config.Signer, replica.Options{Follower: true})
		if err != nil {
			continue
		}
		if snapshot.Position() != length {
			t.Errorf("after read %d failed, it shows %d of %d operations", nth, snapshot.Position(), length)
		}
		snapshot.Release()
		r.Close()
	}
}

// A start does not check the whole of such a log, but reads its genesis and its live grants.
func TestTheFirstStartRepairsALargeLog(t *testing.T) {
	a := foundHost(t)
	const rowBytes = 200_000
	for i := range limit.LogCheckBytes/rowBytes + 20 {
		if i%50 == 0 {
			a.grantStranger(fmt.Sprint("scope", i))
		}
		must(a.Execute(a.ctx(), []sandbox.Statement{{SQL: fmt.Sprintf(`INSERT INTO notes VALUES (%d, zeroblob(%d))`, i, rowBytes)}}, nil, ""))
	}
	must(0, a.Close())

	for _, text := range []string{"CREATE ROLE", "scope50"} {
		fs := a.fs.Kill()
		decay(fs, text)
		started, err := a.startOffline(fs)
		if err != nil {
			t.Fatalf("with damage at %q, the start failed: %v", text, err)
		}
		if text != "CREATE ROLE" {
			if started.CatchingUp() == nil {
				t.Error("it answers without its own notes")
			}
			must(0, GoOn(a.ctx(), started.Node, coverage.Accepts))
			must(0, started.WaitReady(a.ctx()))
			if rows := must(started.Query(a.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT id FROM notes`}})).Rows; len(rows) != 50 {
				t.Errorf("it has needed its owner, and shows %d notes, of the 50 before the damage", len(rows))
			}
		}
		started.Close()
	}
}

// Nothing says that b's disk is old. It hears a's proof while it can save nothing, and is then started with a away.
func TestAProvedWriteIsAwaitedAfterARestart(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	old := b.fs.Kill()
	a.enrol() // A grant is admitted only by a save, and the write comes after it.
	b.wantNotes("first", a.note("first"))
	a.wantNotes("firstown", b.note("own"))
	b.Close()

	var isFailing atomic.Bool
	old.SetHook(func(c disktest.Call) error {
		if isFailing.Load() && c.Name == logFile && c.Kind == disktest.Write {
			return disktest.ErrInjected
		}
		return nil
	})
	must(0, a.Pause())
	b = startHost(t, old, b.config)
	isFailing.Store(true)
	must(0, errors.Join(a.Resume(), a.AddPeer(must(b.Status()).Addrs[0])))
	b.eventually("the proof is saved", func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.floor.ToOpening().Cause == coverage.Proved && b.floor.isSaved()
	})
	must(0, a.Pause())
	b.Close()
	isFailing.Store(false)

	b = startHost(t, old, b.config)
	brief, cancel := context.WithTimeout(t.Context(), limit.CatchUpPatience+time.Second)
	defer cancel()
	if b.WaitReady(brief) == nil || !strings.Contains(b.CatchingUp().Error(), a.key.Short()) {
		t.Fatalf("it lacks its own write, and says: %v", b.CatchingUp())
	}
	must(0, errors.Join(a.Resume(), a.AddPeer(must(b.Status()).Addrs[0]), b.WaitReady(b.ctx())))
	b.wantNotes("firstown")
}

// The disk is quick with the log, and slow with the small records beside it.
func TestAFolderThatIsKilledAtItsFirstSaveKnowsThatItIsBeingFilled(t *testing.T) {
	a := foundHost(t)
	signer, fs := op.GenerateSigner(), disktest.New()
	must(a.Do(a.ctx(), replica.Action{Grants: []apitype.Grant{{Key: signer.Key(), Role: "clerk", Scope: "*"}}}))
	for i := range 100 { // That is more than one save takes.
		must(a.Execute(a.ctx(), []sandbox.Statement{{SQL: fmt.Sprintf(`INSERT INTO notes VALUES (%d, randomblob(200000))`, i)}}, nil, ""))
	}
	s := must(a.Status())
	b := startHost(t, fs, Config{Signer: signer, DB: s.DB})
	killed := make(chan *disktest.FS, 1)
	var hasWritten, hasSaved atomic.Bool
	fs.SetHook(func(c disktest.Call) error {
		switch {
		case c.Kind == disktest.Write && strings.Contains(c.Name, ".json"):
			time.Sleep(time.Second)
		case c.Kind == disktest.Write && c.Name == logFile:
			hasWritten.Store(true)
		case c.Kind == disktest.Sync && c.Name == journalFile && hasWritten.Load() && !hasSaved.Swap(true):
			killed <- fs.Kill()
		}
		return nil
	})
	must(0, b.AddPeer(s.Addrs[0]))
	restarted := must(b.startOffline(<-killed))
	if restarted.shown.Position() == 0 {
		t.Fatal("nothing was saved")
	}
	if err := restarted.CatchingUp(); !errors.Is(err, ErrCatchingUp) {
		t.Errorf("it answers with %d operations", restarted.shown.Position())
	}
}

// The folder may be marked as the original only once SaveCopied has succeeded.
func TestACopyWhoseFloorCannotBeSavedSaysSoUntilItIs(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	must(0, errors.Join(a.Close(), b.Close()))
	fs, config := b.fs.Kill(), Config{Signer: b.config.Signer, Offline: true, Copied: true, HasLatestTickets: true}
	fs.SetHook(func(c disktest.Call) error {
		if strings.HasPrefix(c.Name, journalFile) {
			return refuseChanges(c)
		}
		return nil
	})
	copied := startHost(t, fs, config)
	if copied.SaveCopied() == nil {
		t.Fatal("the floor counts as saved")
	}
	fs.SetHook(nil)
	copied.eventually("the floor is saved", func() bool { return copied.SaveCopied() == nil })
	config.Copied = false
	if !startHost(t, fs.Crash(nil), config).IsPartlyRestored() {
		t.Error("the folder has forgotten that it is a copy")
	}
}
