package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"reflect"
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
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/sandbox"
	"tidewatch.example/tidewatch/internal/testing/disktest"
)

// refuseChanges is the hook of a full copy-on-write disk, which will not even overwrite or truncate.
func refuseChanges(c disktest.Call) error {
	if c.Kind == disktest.Write || c.Kind == disktest.Truncate {
		return disk.ErrFull
	}
	return nil
}

// fillAtNextFsync has the next save's fsync fail, and from then on refuses changes. It reports whether that has happened.
func fillAtNextFsync(fs *disktest.FS) (isFull func() bool) {
	var full atomic.Bool
	var saves saveWatch
	fs.SetHook(func(c disktest.Call) error {
		if full.Load() {
			return refuseChanges(c)
		}
		if saves.isFsync(c) {
			full.Store(true)
			return disk.ErrFull
		}
		return nil
	})
	return full.Load
}

func (h *host) noteOnce(requestID, sql string) (replica.Result, error) {
	return h.Execute(h.ctx(), []sandbox.Statement{{SQL: sql}}, nil, requestID)
}

func TestAWriteWhoseFsyncFailedIsNeitherShownNorAnsweredAfterARestart(t *testing.T) {
	a := foundHost(t)
	a.note("a")
	fillAtNextFsync(a.fs)
	for range 2 {
		if _, err := a.noteOnce("request", `INSERT INTO notes VALUES ('b', NULL)`); !disk.IsFull(err) {
			t.Fatalf("on a full disk, the write gave %v", err)
		}
		a.Node = must(a.Restart())
		must(0, a.WaitReady(a.ctx()))
		a.wantNotes("a")
	}
	must(a.startOffline(a.fs.Crash(nil))).wantNotes("a")
}

func TestABatchWhoseFsyncFailedIsNotAcknowledgedAfterARestart(t *testing.T) {
	origin := foundHost(t)
	peer := origin.enrol()
	peer.wantNotes("a", origin.note("a"))
	isFull := fillAtNextFsync(peer.fs)
	write := origin.note("b")
	peer.eventually("the fsync fails", isFull)

	peer.Node = must(peer.Restart())
	isAcknowledged := func() bool { return len(must(origin.Explain(origin.ctx(), write)).AckedBy) > 0 }
	peer.eventually("the peer deals with the write again", func() bool { return peer.failures() >= 3 || isAcknowledged() })
	if isAcknowledged() {
		t.Fatal("the peer has acknowledged what is not on its disk")
	}
	peer.fs.SetHook(nil)
	peer.eventually("the peer acknowledges the write", isAcknowledged)
	must(peer.startOffline(peer.fs.Crash(nil))).wantNotes("ab")
}

func TestADamagedLogOnAFullDiskIsReadAndThenRepaired(t *testing.T) {
	origin := foundHost(t)
	phone := origin.enrol()
	phone.wantNotes("a", origin.note("a"))
	phone.wantNotes("adecays", origin.note("decays"))
	must(0, origin.Pause())
	unsent := phone.note("unsent")
	phone.Close()
	decay(phone.fs, "decays")
	phone.fs.SetHook(refuseChanges)

	for range 2 {
		// It knows of a peer, so it answers from the cut log only if its owner says so.
		phone = startHost(t, phone.fs, Config{Signer: phone.config.Signer, Offline: true, AcceptOldDisk: true})
		must(0, phone.WaitReady(phone.ctx()))
		phone.wantNotes("a")
		if _, err := phone.tryNote("x"); !disk.IsFull(err) || !strings.Contains(must(phone.Status()).Reason, "damaged") {
			t.Fatalf("a write gave %v, and the reason is %q", err, must(phone.Status()).Reason)
		}
		phone.Close()
	}
	phone = must(phone.startOffline(phone.fs))
	if got := must(phone.Query(phone.ctx(), Query{Statement: sandbox.Statement{SQL: `SELECT id FROM notes`}, Stale: true})); len(got.Rows) != 1 {
		t.Errorf("a stale read gave %v", got.Rows)
	}
	phone.fs.SetHook(nil)
	phone.eventually("it stops to be repaired", func() bool { return errors.Is(phone.CatchingUp(), ErrStopped) })
	phone.Close()
	must(0, origin.Resume())
	phone = startHost(t, phone.fs, Config{Signer: phone.config.Signer, Peers: must(origin.Status()).Addrs})
	phone.eventually("it is synced", phone.synced)
	origin.wantNotes("adecaysunsent", unsent)
}

// The request's operation waits in the salvage file until a peer is back.
func TestARetryDuringARepairDoesNotWriteTwice(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	b.wantNotes("decays", a.note("decays"))
	must(0, a.Pause())
	const insert = `INSERT INTO notes VALUES ('x' || hex(randomblob(4)), NULL)`
	first := must(b.noteOnce("request", insert))
	b.Close()
	decay(b.fs, "decays")

	b.config.AcceptOldDisk = true
	b.Node = must(b.Restart())
	must(0, b.WaitReady(b.ctx())) // it gives up on a
	if _, err := b.noteOnce("request", insert); !errors.Is(err, ErrCatchingUp) {
		t.Errorf("during the repair, the retry gave %v", err)
	}
	must(0, a.Resume())
	b.eventually("the repair ends", func() bool { return !must(replica.NeedsRepair(b.fs)) })
	if again := must(b.noteOnce("request", insert)); *again.Op != *first.Op {
		t.Error("the retry wrote again")
	}
}

// The power fails before the file of request ids is fsynced, so only the log's end has the id, and that is cut.
func TestARequestIDOutlastsAPowerCutAndARepair(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	b.wantNotes("decays", a.note("decays"))
	const insert = `INSERT INTO notes VALUES ('x' || hex(randomblob(4)), NULL)`
	first := must(b.noteOnce("request", insert))
	left := b.fs.Crash(nil)
	b.Close()
	decay(left, "decays")

	b = startHost(t, left, b.config)
	b.eventually("the repair ends", b.synced)
	if again := must(b.noteOnce("request", insert)); *again.Op != *first.Op {
		t.Error("the retry wrote again")
	}
}

// The write's own record decays after a power cut, and the peer's copy has no request id.
func TestARequestIDOutlastsAPowerCutAndTheLossOfItsWrite(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	first := must(b.noteOnce("request", `INSERT INTO notes VALUES ('decays', NULL)`))
	a.wantNotes("decays", *first.Op)
	left := b.fs.Crash(nil)
	b.Close()
	decay(left, "decays")

	b = startHost(t, left, b.config)
	b.eventually("the repair ends", b.synced)
	if again, err := b.noteOnce("request", `INSERT INTO notes VALUES ('again', NULL)`); err != nil || *again.Op != *first.Op {
		t.Errorf("the retry wrote again, or failed: %v", err)
	}
}

// The write comes back without the results that the log had kept with it. A second cut follows the first.
func TestTheRetryOfARepairedWriteGetsItsResults(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	b.wantNotes("early", a.note("early"))
	b.wantNotes("earlylater", a.note("later"))
	const insert = `INSERT INTO notes VALUES (hex(randomblob(4)), NULL) RETURNING id`
	first := must(b.noteOnce("request", insert))
	for _, text := range []string{"later", "early"} {
		b.Close()
		decay(b.fs, text)
		b = startHost(t, b.fs, b.config)
		b.eventually("the repair ends", func() bool { return !must(replica.NeedsRepair(b.fs)) && b.CatchingUp() == nil })
		again := must(b.noteOnce("request", insert))
		if len(again.Results) != 1 || !reflect.DeepEqual(again.Results[0].Rows, first.Results[0].Rows) {
			t.Fatalf("the results were %v, and those of the retry are %v", first.Results, again.Results)
		}
	}
}

// The record that decays is the write's own, and has its results.
func TestTheRetryOfAWriteWhoseRecordDecayedGetsItsResults(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	const insert = `INSERT INTO notes VALUES ('decays', NULL) RETURNING hex(randomblob(4))`
	first := must(b.noteOnce("request", insert))
	a.wantNotes("decays", *first.Op)
	b.wantNotes("decayslater", a.note("later"))
	b.Close()
	decay(b.fs, "decays")
	b = startHost(t, b.fs, b.config)
	b.eventually("the repair ends", func() bool { return !must(replica.NeedsRepair(b.fs)) && b.CatchingUp() == nil })
	again := must(b.noteOnce("request", insert))
	if len(again.Results) != 1 || !reflect.DeepEqual(again.Results[0].Rows, first.Results[0].Rows) {
		t.Fatalf("the results were %v, and those of the retry are %v", first.Results, again.Results)
	}
}

// The grant in the south comes back at once. The one in the north waits for the note that has decayed.
func TestTheRetryOfAnActionHasItsOperationsAfterARepair(t *testing.T) {
	hub := foundWith(t, strings.Replace(groupedNotes, "BY founder", "BY founder ALLOWANCE 1 MB", 1))
	phone := startHost(t, disktest.New(), Config{Signer: op.GenerateSigner(), Offline: true})
	hub.grantStranger("south")
	must(hub.Do(hub.ctx(), replica.Action{Grants: []apitype.Grant{{Key: phone.key, Role: "clerk", Scope: "north"}}}))
	must(0, errors.Join(carryAll(hub, phone), phone.WaitReady(t.Context())))
	must(phone.noteOnce("note", `INSERT INTO notes VALUES ('north', 'decays', NULL)`))
	must(0, carryAll(phone, hub))
	action := replica.Action{RequestID: "request"}
	for _, group := range []string{"north", "south"} {
		action.Grants = append(action.Grants, apitype.Grant{Key: op.GenerateSigner().Key(), Role: "clerk", Scope: group, Name: "Kim"})
	}
	first := must(hub.Do(hub.ctx(), action))
	hub.Close()
	decay(hub.fs, "decays")

	hub = startHost(t, hub.fs, hub.config)
	hub.eventually("the name in the south is back", func() bool {
		_, err := ExplainStale(t.Context(), hub.Node, *first.Op)
		return err == nil
	})
	must(0, carryAll(phone, hub))
	hub.eventually("the repair ends", func() bool { return !must(replica.NeedsRepair(hub.fs)) && hub.CatchingUp() == nil })
	if again := must(hub.Do(hub.ctx(), action)); len(first.Ops) != 3 || !reflect.DeepEqual(again.Ops, first.Ops) {
		t.Fatalf("the operations were %v, and those of the retry are %v", first.Ops, again.Ops)
	}
}

// The process is killed before any index names the write, of which the backup has the only other copy.
func TestADestroyedWriteThatNoIndexNamesKeepsTheBackupFromBeingReplaced(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	must(0, b.Pause())
	b.note("decays")
	var backup bytes.Buffer
	must(0, b.Export(b.ctx(), &backup, apitype.Holdings{}))
	left := b.fs.Crash(nil)
	b.Close()
	decay(left, "decays")

	b = startHost(t, left, Config{Signer: b.config.Signer, Peers: must(a.Status()).Addrs})
	b.eventually("it is level with its peer", b.isLevelWithAPeer)
	must(0, GoOn(b.ctx(), b.Node, coverage.Accepts))
	if err := b.Export(b.ctx(), io.Discard, apitype.Holdings{}); !errors.Is(err, ErrCatchingUp) {
		t.Fatalf("the write is lost, and an export gave %v", err)
	}
	must(b.Import(b.ctx(), &backup, 0, nil))
	b.eventually("it gives a backup again", func() bool { return b.Export(b.ctx(), io.Discard, apitype.Holdings{}) == nil })
}

// Saves fail and are rolled back while other calls end. It is for the race detector.
func TestCallsMayEndWhileASaveIsRolledBack(t *testing.T) {
	a := foundHost(t)
	a.fs.SetHook(func(c disktest.Call) error {
		if c == (disktest.Call{Kind: disktest.Sync, Name: journalFile}) {
			return disk.ErrFull
		}
		return nil
	})
	var writer sync.WaitGroup
	var done atomic.Bool
	writer.Go(func() {
		defer done.Store(true)
		_, _ = a.tryNote("refused")
	})
	for !done.Load() {
		must(0, a.replica.Damage())
	}
	writer.Wait()
}

func TestARetryIsNotRefusedBecauseAnIndexIsDamaged(t *testing.T) {
	a := foundHost(t)
	const insert = `INSERT INTO notes (id) VALUES ('a')`
	first := must(a.noteOnce("request", insert))
	a.Node = must(a.Restart())
	for _, name := range must(a.fs.List()) {
		if strings.HasPrefix(name, "ops.ids.") {
			a.fs.Flip(name, 3, 0)
		}
	}
	again, err := a.noteOnce("request", insert)
	isFirstAnswer := err == nil && *again.Op == *first.Op
	if !isFirstAnswer && !errors.Is(err, ErrStopped) {
		t.Errorf("the retry of a write that is saved was told: %v", err)
	}
}

func TestAnUnreadableFileOutsideTheLogDoesNotKeepAReplicaDown(t *testing.T) {
	a := foundHost(t)
	const insert = `INSERT INTO notes (id) VALUES ('a')`
	first := must(a.noteOnce("request", insert))
	a.Close()
	for _, name := range must(a.fs.List()) {
		fs := a.fs.Kill()
		var mended atomic.Bool
		fs.SetHook(func(c disktest.Call) error {
			switch {
			case c.Name != name || name == logFile:
			case c.Kind == disktest.Write || c.Kind == disktest.Remove || c.Kind == disktest.Truncate:
				mended.Store(true)
			case c.Kind == disktest.Read && !mended.Load():
				return disktest.ErrInjected
			}
			return nil
		})
		started, err := a.startOffline(fs)
		if err != nil {
			t.Fatalf("with %s unreadable, the replica does not start: %v", name, err)
		}
		if again := must(started.noteOnce("request", insert)); *again.Op != *first.Op {
			t.Errorf("with %s unreadable, the retry wrote again", name)
		}
		started.Close()
	}
}

// imitationFrames is many copies of a log's frame. Each has the checksum for another guess
// at where the blob will lie in the victim's log, so its author need know that only roughly.
func imitationFrames(frame []byte, from int64, guesses int, held uint64) (blob []byte) {
	le := binary.LittleEndian
	le.PutUint64(frame[8:], held+2)  // the position of its first record
	le.PutUint64(frame[16:], held+1) // how many operations were durable before it
	for guess := range int64(guesses) {
		offset := from + guess + int64(len(blob))
		le.PutUint32(frame, crc32.Update(uint32(offset)^0x7e1de5a7, crc32.MakeTable(crc32.Castagnoli), frame[4:]))
		blob = append(blob, frame...)
	}
	return blob
}

// lastFrame is the last frame of a log that has any records.
func lastFrame(fs disk.FS) (frame []byte) {
	const logHeader, frameHeader = 20, 34
	for log := must(disk.ReadFile(fs, logFile))[logHeader:]; len(log) > frameHeader; {
		size := binary.LittleEndian.Uint32(log[4:])
		if size <= frameHeader {
			break
		}
		frame, log = log[:size], log[size:]
	}
	return frame
}

// A power cut tears the save of a member's operation. Nothing in its values may be salvaged.
func TestAValueInATornWriteCannotKeepAReplicaUnsynced(t *testing.T) {
	a := foundHost(t)
	victim := tearImitation(t, a, func(*host) []byte {
		fs, signer := disktest.New(), op.GenerateSigner()
		must(replica.Found(fs, signer, op.Genesis{Founders: []op.Key{signer.Key()}, Threshold: 1, Schema: `CREATE TABLE t (k TEXT PRIMARY KEY);`}, time.Now()))
		return lastFrame(fs)
	})
	victim.eventually("the victim is synced", victim.synced)
}

// The value holds a well signed operation of the member's, whose parent it never sends.
func TestAValueInATornWriteDoesNotPassForTheDevicesOwn(t *testing.T) {
	a := foundHost(t)
	victim := tearImitation(t, a, func(member *host) []byte {
		twin := must(member.startOffline(member.fs.Kill()))
		twin.note("withheld")
		twin.note("stranded")
		return lastFrame(twin.fs)
	})
	victim.eventually("the victim is synced", victim.synced)
	if own := victim.readiness.get().strandedOwn; own > 0 {
		t.Fatalf("the victim waits for the parents of %d writes of its own", own)
	}
	must(0, victim.Export(victim.ctx(), io.Discard, apitype.Holdings{}))
}

// tearImitation has a member write copies of a frame as a value, and starts the replica whose save of that was torn.
func tearImitation(t *testing.T, a *host, frame func(member *host) []byte) (victim *host) {
	member, victim := a.enrol(), a.enrol()
	member.wantNotes("a", a.note("a"))
	victim.eventually("the victim is level", func() bool { return victim.shown.Position() == a.shown.Position() })
	victim.Node = must(victim.Restart())
	must(0, victim.WaitReady(victim.ctx()))
	before, journal := must(disk.ReadFile(victim.fs, logFile)), must(disk.ReadFile(victim.fs, journalFile))

	blob := imitationFrames(frame(member), int64(len(before)), 1000, uint64(victim.shown.Position()))
	cut := make(chan *disktest.FS, 1)
	var saves saveWatch
	victim.fs.SetHook(func(c disktest.Call) error {
		if saves.isFsync(c) && len(cut) == 0 {
			cut <- victim.fs.Kill()
		}
		return nil
	})
	must(member.Execute(member.ctx(), []sandbox.Statement{{SQL: `INSERT INTO notes VALUES ('b', ?)`, Params: []op.Value{op.Blob(blob)}}}, nil, ""))
	victim.eventually("the victim begins to save it", func() bool { return len(cut) == 1 })
	victim.Close()

	// The power fails before that fsync, and neither the journal's record nor the last sector of the write reaches the disk.
	torn := <-cut
	must(0, disk.WriteFile(torn, journalFile, journal))
	file := must(torn.Open(logFile))
	end := int64(bytes.Index(must(disk.ReadFile(torn, logFile)), blob) + len(blob))
	must(0, file.Truncate(end/512*512))
	must(0, file.Close())

	return startHost(t, torn, Config{Signer: victim.config.Signer, Peers: must(a.Status()).Addrs})
}

func TestBriefRunsScrubEveryPartOfALongLog(t *testing.T) {
	const parts = 10
	starts := map[replica.Pos]bool{}
	for range 1000 {
		starts[scrubStart(parts*limit.ScrubOps)] = true
	}
	for part := range replica.Pos(parts) {
		if !starts[1+part*limit.ScrubOps] || len(starts) != parts || scrubStart(0) != 1 {
			t.Fatalf("the passes begin only at %v", starts)
		}
	}
}

// The salvage file is removed, and the fsync of the folder then fails once.
func TestARepairEndsThoughItsLastStepFailsOnce(t *testing.T) {
	a := foundHost(t)
	b := a.enrol()
	b.wantNotes("decays", a.note("decays"))
	b.Close()
	decay(b.fs, "decays")
	var isRemoved, hasFailed atomic.Bool
	b.fs.SetHook(func(c disktest.Call) error {
		if c.Kind == disktest.Remove && c.Name == oplog.SalvageFile {
			isRemoved.Store(true)
		}
		if c.Kind == disktest.SyncDir && isRemoved.Load() && !hasFailed.Swap(true) {
			return disktest.ErrInjected
		}
		return nil
	})
	b = startHost(t, b.fs, b.config)
	b.eventually("it is synced", b.synced)
	if status := must(b.Status()); status.Reason != "" {
		t.Fatalf("all is back, and it says: %s", status.Reason)
	}
}

// The disk goes away during a write's fsync, and another client's read finds that out first.
func TestAWriteWhoseFsyncFailsIsNotToldThatNothingWasSaved(t *testing.T) {
	h := foundHost(t)
	var once sync.Once
	var saves saveWatch
	h.fs.SetHook(func(c disktest.Call) error {
		if !saves.isFsync(c) {
			return nil
		}
		once.Do(func() { h.fail(oplog.ErrDamaged) })
		return fmt.Errorf("%w: an input or output error", oplog.ErrDamaged)
	})
	if _, err := h.tryNote("a"); err == nil || errors.Is(err, ErrStopped) || errors.Is(err, ErrCatchingUp) {
		t.Errorf("the write gave %v", err)
	}
}

func (h *host) isLevelWithAPeer() bool {
	s, err := h.Status()
	return err == nil && len(s.Peers) > 0 && s.Peers[0].CaughtUp
}
