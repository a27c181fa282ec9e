package values_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/disktest"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

var quickly = tidewatch.ValueOptions{EraseAfter: time.Second}

// outwait returns once a device has erased a value that no row has named since the call. So it has by then erased all that were unnamed before.
func (d *device) outwait() {
	stray := d.put("", nil)
	d.camp.eventually("a stray value is erased", func() bool { return !d.has(stray) })
	d.values() // A sweep removes its files one by one, in any order, and the status waits for the last.
}

// hurry has a device erase after a second from now on. Until then, no value is erased while a slow test has yet to name it.
func (d *device) hurry() {
	d.restart(tidewatch.Options{Offline: true, NoDialling: true, Values: quickly})
	d.syncWithTwin()
}

func TestAnErasedValueIsInNoFile(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	author, reader := c.enrol("north", 1<<20), c.enrol("north", 1<<20)
	kept, details, photo := author.admit("north", "ben", []byte("asthma")), author.admit("north", "ana", []byte("diabetes")), author.put("north", photoOf("diabetes", 99_000))
	author.exec(`INSERT INTO photos VALUES ('north', 'ana', ?)`, photo)
	reader.expect(photo, photoOf("diabetes", 99_000))
	reader.awaitValue(details)
	reader.awaitValue(kept)
	must(reader.Read(t.Context(), tidewatch.Query{SQL: `SELECT contents(details) FROM people ORDER BY 1`}))
	var backup bytes.Buffer
	must(0, c.hub.Export(t.Context(), &backup, tidewatch.Holdings{}))

	acceptance.Spread(c.County, reader.exec(`DELETE FROM people WHERE id = 'ana'`), author.DB, c.Hub)
	for _, d := range []*device{author, reader, c.hub} {
		d.hurry()
		c.eventually("the text is in no file", func() bool { return d.filesWith("diabetes") == nil })
		if !d.has(kept) {
			t.Error("a value that a row names was erased")
		}
	}
	must(c.hub.Import(t.Context(), &backup, 0, nil))
	if names := c.hub.filesWith("diabetes"); names != nil {
		t.Errorf("an old backup has brought back %v", names)
	}
	c.Hub = c.hub.DB
	must(0, c.hub.Resume())
	expectCode(t, "a new member's asking", second(c.enrol("north", 0).GetValue(t.Context(), details)), tidewatch.ErrNotFound)
}

func TestRevokingAThiefBringsBackThePhotosOfTheRowsThatItDeleted(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	thief, photo := c.enrol("north", 0), photoOf("roof", 99_000)
	handle := c.hub.admit("north", "ana", photo)
	thief.awaitValue(handle)
	acceptance.Spread(c.County, thief.exec(`DELETE FROM people`), c.Hub)
	late := c.enrol("north", 0)
	expectCode(t, "a deleted row's value", second(late.GetValue(t.Context(), handle)), tidewatch.ErrNotFound)
	c.hub.restart(tidewatch.Options{Offline: true}) // A start begins the value's wait.
	c.hub.values()
	acceptance.Link(late.DB, c.hub.DB)
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	late.awaitValue(handle)
	c.hub.hurry()
	c.hub.outwait()
	c.hub.expect(handle, photo)
}

func TestRowsThatAreListedAsConflictsKeepTheirValues(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	hub, away := c.hub, c.enrol("north", 0)
	must(0, away.Pause())
	stranded := away.put("north", []byte("stranded"))
	handles := []string{stranded}
	away.exec(`UPDATE people SET details = ? WHERE id = 'first'`, stranded)
	hub.exec(`DELETE FROM people WHERE org = 'north'`)
	for id, d := range map[string]*device{"ana": hub, "ben": away} { // One of the two loses the bed, and its photo's row is hidden with it.
		details, photo := d.put("north", []byte(id)), d.put("north", []byte(id))
		d.exec(`INSERT INTO people VALUES ('north', ?, 'bed 1', ?)`, id, details)
		d.exec(`INSERT INTO photos VALUES ('north', ?, ?)`, id, photo)
		handles = append(handles, details, photo)
	}
	acceptance.Carry(t, away.DB, hub.DB)
	hub.hurry()
	hub.outwait()
	for i, handle := range handles {
		if !hub.has(handle) {
			t.Fatalf("value %d is gone", i)
		}
	}
	for _, row := range must(hub.Read(t.Context(), tidewatch.Query{SQL: `SELECT id FROM tidewatch_conflicts`})).Rows {
		must(hub.Settle(t.Context(), tidewatch.Settlement{Conflict: row[0].Text(), Decision: "dismiss"}))
	}
	c.eventually("the dismissed conflicts' values are erased", func() bool { return hub.values().Held == 2 })
}

func TestAReplicaThatHasLostRowsErasesNothing(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d := c.enrol("north", 0)
	handle := d.admit("north", "ana", []byte("Ana"))
	c.hub.awaitValue(handle)
	must(0, d.Close())
	log := must(os.ReadFile(filepath.Join(d.dir, "ops.log")))
	must(0, disktest.AgeJournal(must(disk.Dir(d.dir))))
	must(0, os.Truncate(filepath.Join(d.dir, "ops.log"), int64(bytes.Index(log, []byte(handle)))))
	d.hurry()
	time.Sleep(3 * quickly.EraseAfter)
	if !d.has(handle) {
		t.Error("the value was erased")
	}
}

func TestNothingInAnEncryptedFolderCanBeRead(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d, secret := c.enrol("north", 0), []byte("correct horse")
	before := d.admit("north", "diabetes 1", photoOf("diabetes", 99_000))
	must(0, d.Close())
	must(0, tidewatch.Encrypt(d.dir, secret))
	tidewatch.ForgetSecret(d.dir)
	expectCode(t, "opening with no secret", second(tidewatch.Open(d.dir, tidewatch.Options{})), tidewatch.ErrNeedsSecret)
	expectCode(t, "a wrong secret", tidewatch.Encrypt(d.dir, []byte("wrong")), tidewatch.ErrWrongSecret)
	must(0, tidewatch.Unlock(d.dir, secret))

	stop, found := make(chan bool), make(chan []string)
	go func() {
		var names []string
		for isLast := false; !isLast; names = append(names, d.filesWith("diabetes")...) {
			select {
			case isLast = <-stop:
			default:
			}
		}
		found <- names
	}()
	d.restart(tidewatch.Options{Offline: true})
	acceptance.Link(d.DB, c.Hub)
	d.expect(before, photoOf("diabetes", 99_000))
	d.expect(c.hub.admit("north", "diabetes 2", photoOf("diabetes", 99_000)), photoOf("diabetes", 99_000))
	must(0, d.ExportSQLite(t.Context(), io.Discard))
	if report := must(d.Verify(t.Context(), nil)); !report.OK || d.IsCopy() {
		t.Errorf("the report is %+v", report)
	}
	must(0, d.Close())
	stop <- true
	if names := <-found; names != nil {
		t.Errorf("the text was in %s", names[0])
	}
}

// A bad bit in an encrypted file spoils 16 bytes.
func TestAnEncryptedFolderIsMendedAfterABadBitInAnyFile(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d, rng := c.enrol("*", 0), rand.New(rand.NewPCG(1, 2))
	must(0, d.Close())
	must(0, tidewatch.Encrypt(d.dir, []byte("correct horse")))
	peers := tidewatch.Options{Peers: must(c.hub.Status()).Addrs}
	d.restart(peers)
	must(0, d.Ready(t.Context()))
	handle := d.admit("north", "ana", photoOf("Ana", 99_000))
	c.hub.awaitValue(handle)
	must(0, d.Close())
	for _, name := range []string{"encryption", "ops.log", "ops.index", "tables.db", "journal", "journal.facts", "journal.times", d.fileOf(handle)[len(d.dir):]} {
		file := must(os.OpenFile(filepath.Join(d.dir, name), os.O_RDWR, 0))
		stored := append(must(io.ReadAll(file)), make([]byte, 100)...) // A cache may be empty.
		at := rng.IntN(max(len(stored)-612, 100))
		must(file.WriteAt([]byte{stored[at] ^ 1}, int64(at)))
		must(0, file.Close())
		d.restart(peers)
		c.eventually("the folder is sound after damage to "+name, func() bool {
			report, err := d.Verify(t.Context(), nil)
			return err == nil && report.OK && report.Values == 1 && report.StateHash == must(c.hub.Status()).StateHash
		})
		must(0, d.Close())
	}
}

// The fake clock keeps a busy machine from taking the sort past a statement's time limit.
func TestALargeSortLeavesNoValueInTheTablesFile(t *testing.T) {
	fakeclock.Test(t, testALargeSortLeavesNoValueInTheTablesFile)
}

func testALargeSortLeavesNoValueInTheTablesFile(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	hub.admit("north", "ana", photoOf("diabetes", 10_000))
	const sort = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?)
		SELECT count(DISTINCT i || contents(details)) FROM n, people`
	if rows := must(hub.Query(t.Context(), sort, 1500)); rows.Rows[0][0].Int() != 1500 {
		t.Errorf("the answer is %v", rows.Rows)
	}
	expectCode(t, "a sort that does not fit in memory", second(hub.Query(t.Context(), sort, 5000)), tidewatch.ErrTooLarge)
	if names := hub.filesWith("diabetes"); len(names) != 1 {
		t.Errorf("the value is in %v", names)
	}
}

func TestAHandleInAPlainColumnKeepsItsValue(t *testing.T) {
	hub := newCamp(t, tidewatch.ValueOptions{}).hub
	handle := hub.put("north", []byte("Ana"))
	hub.exec(`INSERT INTO people (org, id, bed) VALUES ('north', 'ana', ?)`, handle)
	hub.hurry()
	if hub.outwait(); !hub.has(handle) {
		t.Error("the value is erased")
	}
}

func TestADroppedGroupsRowIsInNoFile(t *testing.T) {
	c := newCamp(t, tidewatch.ValueOptions{})
	d := c.enrol("*", 0)
	for i := range 30 {
		acceptance.Await(t, d.DB, c.hub.exec(`INSERT INTO people (org, id) VALUES ('south', ?)`, fmt.Sprint("Ana Silva ", i)))
	}
	d.leaveSouth()
	c.eventually("the device is synced", func() bool { return must(d.Status()).Synced })
	c.eventually("the group is dropped", func() bool { return d.DropGroup(t.Context(), "south") == nil })
	isSetAside := func(name string) bool { return strings.HasPrefix(filepath.Base(name), "dropped.") } // The hub may have been slow to hear.
	if names := slices.DeleteFunc(d.filesWith("Ana Silva"), isSetAside); len(names) > 0 {
		t.Errorf("the rows are in %v", names)
	}
}
