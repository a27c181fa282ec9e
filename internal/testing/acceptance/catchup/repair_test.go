package catchup_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
	"tidewatch.example/tidewatch/internal/testing/ports"
)

const clerksNotes = `CREATE ROLE clerk GRANTED BY founder;
	CREATE TABLE notes (id INTEGER PRIMARY KEY, body TEXT);
	CREATE POLICY anything ON notes USING (has_role('clerk'));`

// decaying is text by which a test finds the operation to damage.
const decaying = "this decays"

func foundNotes(t *testing.T) (*tidewatch.DB, string) {
	fakeclock.Parallel(t)
	dir := t.TempDir()
	must(tidewatch.Init(dir, clerksNotes))
	return OpenOffline(t, dir), dir
}

func addNote(t *testing.T, db *tidewatch.DB, id int, body string) tidewatch.ID {
	return *must(db.Exec(t.Context(), `INSERT INTO notes VALUES (?, ?)`, id, body)).Op
}

// decay inverts one bit of the last place in a folder's log that holds some text, and spoils the journal's copies of that text.
func decay(dir, text string) {
	journal := filepath.Join(dir, "journal")
	if copies, err := os.ReadFile(journal); err == nil {
		must(0, os.WriteFile(journal, bytes.ReplaceAll(copies, []byte(text), make([]byte, len(text))), 0o600))
	}
	path := filepath.Join(dir, "ops.log")
	at := bytes.LastIndex(must(os.ReadFile(path)), []byte(text))
	log := must(os.OpenFile(path, os.O_RDWR, 0))
	must(log.WriteAt([]byte{text[0] ^ 1}, int64(at)))
	must(0, log.Close())
}

// The damaged operation is first read when a revocation cancels it, in one batch with a later write to one of the thief's rows.
func TestDamageThatARevocationFindsIsRepaired(t *testing.T) {
	founder, _ := foundNotes(t)
	thief, _ := EnrolClerk(t, founder)
	clerk, dir := EnrolClerk(t, founder)
	for i := range 200 {
		addNote(t, thief, i, fmt.Sprintf("stolen %d.", i))
	}
	Carry(t, thief, founder)
	addNote(t, founder, 1000, "honest")
	Carry(t, founder, clerk)
	addNote(t, clerk, 1001, "honest")
	Carry(t, clerk, founder)
	must(0, clerk.Close())
	clerk = OpenOffline(t, dir)
	decay(dir, "stolen 150.")

	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	addNote(t, founder, 20, "typed in again")
	var file bytes.Buffer
	must(0, founder.Export(t.Context(), &file, must(clerk.Holdings())))
	clerk.Import(t.Context(), &file, 0, nil)

	must(0, founder.Resume())
	Within(t, 40*time.Second, "the replica has repaired itself", func() bool {
		clerk.AddPeer(must(founder.Status()).Addrs[0])
		clerk.Resume()
		s, err := clerk.Status()
		return err == nil && s.Synced && s.StateHash == must(founder.Status()).StateHash
	})
}

// Typing in a cancelled row again, or having its operation explained, is the first to meet the damage.
func TestDamageToACancelledOperationIsRepaired(t *testing.T) {
	for _, first := range []string{"write", "explain"} {
		t.Run(first, func(t *testing.T) {
			founder, dir := foundNotes(t)
			thief, _ := EnrolClerk(t, founder)
			stolen := addNote(t, thief, 1, decaying)
			Carry(t, thief, founder)
			must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
			must(0, founder.Close())
			founder = OpenOffline(t, dir)
			decay(dir, decaying)
			if first == "explain" {
				founder.Op(t.Context(), stolen)
			}
			write := func() error {
				return second(founder.Exec(t.Context(), `INSERT OR REPLACE INTO notes VALUES (1, 'typed in again')`))
			}
			thiefIs := func(status string) bool {
				held, err := founder.Read(t.Context(), tidewatch.Query{SQL: `SELECT status FROM tidewatch_grants WHERE key = ?`, Args: []any{thief.Key()}, Stale: true})
				return err == nil && len(held.Rows) == 1 && held.Rows[0][0].Text() == status
			}
			isCut := false
			Within(t, 40*time.Second, "the write is taken, or the revocation has gone with its damaged parent", func() bool {
				isCut = thiefIs("live")
				return isCut || write() == nil
			})
			if !isCut {
				return
			}
			WantCode(t, tidewatch.ErrCatchingUp, write()) // Only the thief has that parent.
			must(founder.Import(t.Context(), bytes.NewReader(exportOf(t, thief)), 0, nil))
			Eventually(t, "the replica takes the write", func() bool { return write() == nil })
			if !thiefIs("revoked") {
				t.Error("the revocation is not back")
			}
		})
	}
}

func TestACutLogIsNotExportedAsABackup(t *testing.T) {
	db, dir := foundNotes(t)
	addNote(t, db, 1, decaying)
	addNote(t, db, 2, "sound")
	var backup bytes.Buffer
	must(0, db.Export(t.Context(), &backup, tidewatch.Holdings{}))
	must(0, db.Close())
	decay(dir, decaying)

	db = OpenOffline(t, dir)
	WantCode(t, tidewatch.ErrCatchingUp, db.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	must(0, db.Export(t.Context(), io.Discard, must(OpenOffline(t, t.TempDir()).Holdings())))
	must(db.Import(t.Context(), &backup, 0, nil))
	Eventually(t, "the mended log is exported", func() bool { return db.Export(t.Context(), io.Discard, tidewatch.Holdings{}) == nil })
}

// awaitOp waits until a replica holds an operation.
func awaitOp(t *testing.T, db *tidewatch.DB, id tidewatch.ID) {
	t.Helper()
	Eventually(t, "the replica has the operation", func() bool { return IsShown(db.StaleOp(t.Context(), id)) })
}

// awaitLevel waits until a replica has had all that a peer has.
func awaitLevel(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	Eventually(t, "the replica is level with a peer", func() bool {
		s, err := db.Status()
		return err == nil && len(s.Peers) > 0 && s.Peers[0].CaughtUp
	})
}

// awaitRepair waits until a replica has caught up after a cut, and has tried its salvage file.
func awaitRepair(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	Eventually(t, "the replica is synced", func() bool { return must(db.Status()).Synced })
}

func TestARepairKeepsAnUnsentWriteInAGroupThatIsNotFollowed(t *testing.T) {
	for _, parentGroup := range []string{"north", "south"} {
		t.Run(parentGroup, func(t *testing.T) {
			c := NewCounty(t)
			laptop, dir := c.Enrol("lead", "*")
			awaitOp(t, laptop, *must(AddTask(t, c.Hub, parentGroup, decaying)).Op)
			must(0, laptop.Pause())
			unsent := *must(AddTask(t, laptop, "south", "unsent")).Op
			must(0, laptop.Close())
			decay(dir, decaying)

			laptop = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"north"}})
			AwaitOpWithin(t, 25*time.Second, c.Hub, unsent)
			awaitRepair(t, laptop)
			WantRows(t, fmt.Sprintf(`[["north" %d]]`, 1+strings.Count(parentGroup, "north")), TasksOf(t, laptop))
		})
	}
}

// The damage hits the phone's grant for north, and the first peer that it meets is from south.
func TestARepairKeepsAnUnsentWriteWhoseGrantWasCut(t *testing.T) {
	fakeclock.Test(t, testARepairKeepsAnUnsentWriteWhoseGrantWasCut)
}

func testARepairKeepsAnUnsentWriteWhoseGrantWasCut(t *testing.T) {
	c := NewOldCounty(t)
	neighbour, _ := c.Enrol("volunteer", "south")
	phone, dir := c.Enrol("volunteer", "south")
	c.Grant(phone.Key(), "volunteer", "north")
	Eventually(t, "the phone follows both groups", Follows(t, phone, "north", "south"))
	must(0, phone.Pause())
	unsent := *must(phone.Exec(t.Context(), `INSERT INTO reports VALUES ('north', 'gym', 7, 'unsent')`)).Op
	key := phone.Key()
	must(0, phone.Close())

	must(0, disktest.AgeJournal(must(disk.Dir(dir))))
	path := filepath.Join(dir, "ops.log")
	log := must(os.ReadFile(path))
	north := bytes.LastIndex(log, []byte("first"))
	log[north] ^= 1
	log[north+bytes.Index(log[north:], key[:])+1] ^= 1
	must(0, os.WriteFile(path, log, 0o600))
	must(0, os.Remove(filepath.Join(dir, "peers.json")))

	phone = c.Open(dir, tidewatch.Options{Peers: must(neighbour.Status()).Addrs})
	awaitRepair(t, phone)
	if s := must(phone.Status()); s.Unacknowledged != 1 || s.Reason == "" || must(phone.Verify(t.Context(), nil)).OK {
		t.Errorf("while the write waits for its parents, %d are unacknowledged, and the reason is %q", s.Unacknowledged, s.Reason)
	}
	WantCode(t, tidewatch.ErrCatchingUp, phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	must(0, phone.Close())

	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	AwaitOpWithin(t, 15*time.Second, c.Hub, unsent)
	Eventually(t, "the repair is over", func() bool { return must(phone.Status()).Reason == "" })
}

// The lost parents are leftovers at the peer, which no list offers. They take several answers.
func TestARepairRecoversAWriteWhoseLostParentsAreCancelled(t *testing.T) {
	founder, _ := foundNotes(t)
	thief, _ := EnrolClerk(t, founder)
	phone, dir := EnrolClerk(t, founder)
	revoked := must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))
	const parents = 5
	for i := range parents {
		addNote(t, thief, i, fmt.Sprint(decaying, i, strings.Repeat(".", 100_000)))
	}
	Carry(t, thief, phone)
	Carry(t, thief, founder)
	unsent := addNote(t, phone, 100, "unsent")
	must(0, phone.Close())
	for i := range parents {
		decay(dir, fmt.Sprint(decaying, i))
	}

	phone = OpenOffline(t, dir)
	Link(phone, founder)
	AwaitOpWithin(t, 25*time.Second, founder, unsent)
	awaitOp(t, phone, *revoked.Op)
	Eventually(t, "the salvage file is gone", func() bool { return os.IsNotExist(second(os.Stat(filepath.Join(dir, "salvage")))) })
}

// Catching up with a peer does not bring back a write that only the backup has.
func TestALogThatHasLostAnUnsentWriteIsNotExportedAsABackup(t *testing.T) {
	fakeclock.Test(t, testALogThatHasLostAnUnsentWriteIsNotExportedAsABackup)
}

func testALogThatHasLostAnUnsentWriteIsNotExportedAsABackup(t *testing.T) {
	founder, _ := foundNotes(t)
	phone, dir := EnrolClerk(t, founder)
	unsent := addNote(t, phone, 1, decaying)
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	must(0, phone.Close())
	decay(dir, decaying)

	phone = OpenOffline(t, dir)
	Link(phone, founder)
	awaitLevel(t, phone)
	wantNoAnswer(t, phone, 2*time.Second)
	WantCode(t, tidewatch.ErrCatchingUp, phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	must(phone.Import(t.Context(), &backup, 0, nil))
	awaitOp(t, founder, unsent)
	Eventually(t, "the repair is over", func() bool { return must(phone.Status()).Reason == "" })
}

// A cancelled operation whose parent no device has any more stays in the salvage file, and holds nothing up once it is given up.
func TestAnothersStrandedOperationIsKeptWhenItIsGivenUp(t *testing.T) {
	fakeclock.Test(t, testAnothersStrandedOperationIsKeptWhenItIsGivenUp)
}

func testAnothersStrandedOperationIsKeptWhenItIsGivenUp(t *testing.T) {
	founder, _ := foundNotes(t)
	thief, _ := EnrolClerk(t, founder)
	phone, dir := EnrolClerk(t, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))
	for i, body := range []string{decaying, "stranded"} {
		addNote(t, thief, i, body)
		Carry(t, thief, phone)
	}
	must(0, phone.Close())
	decay(dir, decaying)

	phone = OpenOffline(t, dir)
	Link(phone, founder)
	awaitLevel(t, phone)
	wantNoAnswer(t, phone, 2*time.Second)
	must(0, phone.GiveUpLostWork(t.Context()))
	awaitRepair(t, phone)
	must(0, phone.Close())
	must(0, OpenOffline(t, dir).Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	if !bytes.Contains(must(os.ReadFile(filepath.Join(dir, "salvage"))), []byte("stranded")) {
		t.Error("the stranded operation is gone")
	}
}

// Without serve, the command that finds the damage and the one that imports are two runs.
func TestAnImportInALaterRunEndsARepair(t *testing.T) {
	db, dir := foundNotes(t)
	for i, body := range []string{"before", decaying, "after"} {
		addNote(t, db, i, body)
	}
	var backup bytes.Buffer
	must(0, db.Export(t.Context(), &backup, tidewatch.Holdings{}))
	must(0, db.Close())
	decay(dir, decaying)
	must(0, OpenOffline(t, dir).Close())

	db = OpenOffline(t, dir)
	must(db.Import(t.Context(), &backup, 0, nil))
	must(0, db.Close())
	db = OpenOffline(t, dir)
	must(0, db.Ready(t.Context()))
	if report := must(db.Verify(t.Context(), nil)); !report.OK {
		t.Errorf("every operation is back, and verify says %q", report.Problems)
	}
}

func TestAReplicaStartsAfterDamageToItsGenesis(t *testing.T) {
	db, dir := foundNotes(t)
	peer, _ := EnrolClerk(t, db)
	last := addNote(t, db, 1, "sound")
	Carry(t, db, peer)
	must(0, db.Close())
	decay(dir, "CREATE ROLE")

	must(0, peer.Resume())
	db, err := tidewatch.Open(dir, tidewatch.Options{Listen: ports.Listen(), AnyPort: true, NoDiscovery: true, Peers: must(peer.Status()).Addrs})
	if err != nil {
		t.Fatalf("the replica does not start: %v", err)
	}
	defer db.Close()
	awaitOp(t, db, last)
}

// What lay beyond the damage comes back from a file, long after it was first received.
func TestARepairKeepsTheTimesThatARevocationGoesBy(t *testing.T) {
	hq, dir := foundNotes(t)
	phone, _ := EnrolClerk(t, hq)
	for i, body := range []string{"honest", decaying, "honest", "honest"} {
		addNote(t, phone, i, body)
		Carry(t, phone, hq)
	}
	time.Sleep(20 * time.Millisecond)
	theft := time.Now()
	time.Sleep(20 * time.Millisecond)
	addNote(t, phone, 100, "stolen")
	Carry(t, phone, hq)
	must(0, hq.Close())
	decay(dir, decaying)

	hq = OpenOffline(t, dir)
	Carry(t, phone, hq)
	Eventually(t, "the repair is over", func() bool { return must(hq.Status()).Reason == "" })
	effect := must(hq.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: theft}}))
	if effect.Cancelled != 1 {
		t.Errorf("one operation came after that time, and the revocation would cancel %d", effect.Cancelled)
	}
}

// The salvage file decays in its turn, before the write that only it holds.
func TestABadBitInTheSalvageFileLosesOnlyItsOperation(t *testing.T) {
	founder, _ := foundNotes(t)
	phone, dir := EnrolClerk(t, founder)
	for i, body := range []string{decaying, "salvaged"} {
		addNote(t, founder, i, body)
		Carry(t, founder, phone)
	}
	unsent := addNote(t, phone, 100, "unsent")
	must(0, phone.Close())
	decay(dir, decaying)
	must(0, OpenOffline(t, dir).Close())
	path := filepath.Join(dir, "salvage")
	salvage := must(os.ReadFile(path))
	salvage[0] ^= 1
	salvage[bytes.Index(salvage, []byte("salvaged"))] ^= 1
	must(0, os.WriteFile(path, salvage, 0o600))

	phone = OpenOffline(t, dir)
	Link(phone, founder)
	awaitOp(t, founder, unsent)
}

// The damage takes the time of the last honest operation, and the next time that the log has is after the theft.
func TestARevocationByTimeDoesNotGuessAtATimeThatIsLost(t *testing.T) {
	for _, damage := range []string{"one bit", "one bit at the end", "two bits", "two bits at the end", "two bits and the journal", "two bits and the journal at the end", "the kept times"} {
		t.Run(damage, func(t *testing.T) {
			hq, dir := foundNotes(t)
			phone, _ := EnrolClerk(t, hq)
			addNote(t, phone, 1, "honest")
			Carry(t, phone, hq)
			addNote(t, phone, 2, "spoilt, "+decaying)
			Carry(t, phone, hq)
			time.Sleep(20 * time.Millisecond)
			theft := time.Now()
			time.Sleep(20 * time.Millisecond)
			addNote(t, phone, 3, "stolen")
			if !strings.HasSuffix(damage, "at the end") {
				Carry(t, phone, hq)
			}
			must(0, hq.Close())
			decay(dir, decaying)
			if strings.HasPrefix(damage, "two bits") {
				decay(dir, "spoilt")
			}
			zeroFile(dir, "journal.times")
			if strings.Contains(damage, "the journal") {
				for _, path := range must(filepath.Glob(filepath.Join(dir, "journal*"))) {
					must(0, os.Remove(path))
				}
			}

			// Without its journal the folder cannot tell what it had, and no file can end that doubt.
			isLost := strings.Contains(damage, "the journal")
			hq = must(tidewatch.Open(dir, tidewatch.Options{Offline: true, AcceptOldDisk: isLost, GiveUpLostWork: isLost}))
			defer hq.Close()
			Carry(t, phone, hq)
			Eventually(t, "the repair is over", func() bool { return must(hq.Status()).Reason == "" })
			if damage == "the kept times" {
				zeroFile(dir, "journal.times.copy")
			}
			since := func(when time.Time) tidewatch.Effect {
				return must(hq.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: when}}))
			}
			effect, isKnown := since(theft), !strings.Contains(damage, "the journal") && damage != "the kept times"
			if isKnown != (effect.Warning == "") || isKnown && effect.Cancelled != 1 {
				t.Errorf("one operation came after that time, and the revocation would cancel %d, with the warning %q", effect.Cancelled, effect.Warning)
			}
			if warning := since(theft.Add(-time.Hour)).Warning; warning != "" && damage != "the kept times" {
				t.Errorf("a time long before the damage brings the warning %q", warning)
			}
		})
	}
}

// Each of the two lost parents takes longer to cross the link than a repair waits at first.
func TestARepairFetchesLostParentsOverASlowLink(t *testing.T) {
	fakeclock.Test(t, testARepairFetchesLostParentsOverASlowLink)
}

func testARepairFetchesLostParentsOverASlowLink(t *testing.T) {
	founder, _ := foundNotes(t)
	thief, _ := EnrolClerk(t, founder)
	phone, dir := EnrolClerk(t, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))
	const parents = 2
	for i := range parents {
		must(thief.Exec(t.Context(), `INSERT INTO notes VALUES (?, ?)`, i, fmt.Sprint(decaying, i)+Noise(300_000)))
	}
	Carry(t, thief, phone)
	Carry(t, thief, founder)
	unsent := addNote(t, phone, 100, "unsent")
	must(0, phone.Close())
	for i := range parents {
		decay(dir, fmt.Sprint(decaying, i))
	}

	phone = OpenOffline(t, dir)
	must(0, founder.Resume())
	must(0, phone.Resume())
	must(0, phone.AddPeer(SlowLink(t, must(founder.Status()).Addrs[0], 25_000)))
	awaitOp(t, founder, unsent)
}

func zeroFile(dir, name string) {
	path := filepath.Join(dir, name)
	must(0, os.WriteFile(path, make([]byte, len(must(os.ReadFile(path)))), 0o600))
}

// A revocation by a time keeps what the replica had received by then. Two bad bits hit the last such write.
func TestARevocationByTimeKeepsAWriteWhoseFrameIsDestroyed(t *testing.T) {
	hq, dir := foundNotes(t)
	phone, _ := EnrolClerk(t, hq)
	addNote(t, phone, 1, "spoilt, "+decaying)
	Carry(t, phone, hq)
	time.Sleep(20 * time.Millisecond)
	theft := time.Now()
	time.Sleep(20 * time.Millisecond)
	addNote(t, phone, 2, "stolen")
	Carry(t, phone, hq)
	must(0, hq.Close())
	decay(dir, decaying)
	decay(dir, "spoilt")

	hq = OpenOffline(t, dir)
	Carry(t, phone, hq)
	Eventually(t, "the repair is over", func() bool { return must(hq.Status()).Reason == "" })
	for _, damaged := range []string{"", "journal.times"} {
		if damaged != "" {
			zeroFile(dir, damaged)
		}
		effect := must(hq.DryRun(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: phone.Key(), Since: theft}}))
		if effect.Cancelled != 1 || effect.Warning != "" {
			t.Errorf("one operation came after that time, and the revocation would cancel %d, with the warning %q", effect.Cancelled, effect.Warning)
		}
	}
}

// A command without serve opens the folder offline. That is no reason to answer from what is left of the log.
func TestACutLogThatIsOpenedOfflineWaitsForItsPeer(t *testing.T) {
	founder, _ := foundNotes(t)
	phone, dir := EnrolClerk(t, founder)
	Link(phone, founder)
	addNote(t, phone, 1, "spoilt, "+decaying)
	last := addNote(t, phone, 2, "sound")
	awaitOp(t, founder, last)
	Eventually(t, "the writes are acknowledged", func() bool { return must(phone.Status()).Unacknowledged == 0 })
	must(0, phone.Close())
	decay(dir, decaying)
	decay(dir, "spoilt")

	phone = OpenOffline(t, dir)
	Eventually(t, "the damage is found", func() bool {
		phone.Verify(t.Context(), nil)
		status, err := phone.Status()
		return err == nil && status.Reason != ""
	})
	patience, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if phone.Ready(patience) == nil {
		t.Fatal("the replica answers without its own writes")
	}
	_, err := phone.Exec(t.Context(), `INSERT INTO notes VALUES (3, 'a fork')`)
	WantCode(t, tidewatch.ErrCatchingUp, err)

	must(0, phone.Resume())
	must(0, phone.Ready(t.Context()))
	Play(t, phone, `SELECT id FROM notes => [[1] [2]]`)
}

func TestACopyThatWaitsForItsPeersMakesNoBackup(t *testing.T) {
	founder, _ := foundNotes(t)
	phone, dir := EnrolClerk(t, founder)
	must(0, phone.Close())
	phone = must(tidewatch.Open(dir, tidewatch.Options{Copied: true, Peers: []string{"127.0.0.1:1"}, NoDiscovery: true}))
	defer phone.Close()
	WantCode(t, tidewatch.ErrCatchingUp, phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
}

// As with a stranded operation that is given up, the only head that is missing is cancelled. But the damage has also taken a live note below that head.
func TestACancelledHeadThatIsLostMayHideLiveWork(t *testing.T) {
	fakeclock.Test(t, testACancelledHeadThatIsLostMayHideLiveWork)
}

func testACancelledHeadThatIsLostMayHideLiveWork(t *testing.T) {
	founder, _ := foundNotes(t)
	thief, _ := EnrolClerk(t, founder)
	honest, _ := EnrolClerk(t, founder)
	phone, dir := EnrolClerk(t, founder)
	must(founder.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))
	addNote(t, honest, 0, decaying)
	Carry(t, honest, thief)
	Carry(t, honest, phone)
	addNote(t, thief, 1, "stranded")
	Carry(t, thief, phone)
	must(0, phone.Close())
	decay(dir, decaying)

	phone = OpenOffline(t, dir)
	Link(phone, founder)
	awaitLevel(t, phone)
	wantNoAnswer(t, phone, 2*time.Second)
	Link(phone, honest)
	wantAnswer(t, phone)
	WantRows(t, `[[0]]`, must(phone.Query(t.Context(), `SELECT id FROM notes`)))
}
