package catchup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/store/opfile"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// These tests are of when a file completes a first download.

func TestAHalfFilledFolderGivesNoBackup(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "*")
	addBulk(c)
	must(0, halfFill(c, dir).Close())
	phone := c.Open(dir, tidewatch.Options{Offline: true})
	if err := phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}); !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Fatalf("the export of a part ends with %v", err)
	}
	must(0, phone.Close())
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	must(0, phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
}

func exportOf(t *testing.T, db *tidewatch.DB) []byte {
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
	return file.Bytes()
}

// importInto does what the command does in a folder that no serve has open.
func importInto(c *County, dir string, file []byte) error {
	db := c.Open(dir, tidewatch.Options{Offline: true})
	_, err := db.Import(c.T.Context(), bytes.NewReader(file), 0, nil)
	return errors.Join(err, db.Close())
}

func wantCutShort(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Fatalf("the import of half a file ends with %v", err)
	}
}

func TestAnImportThatHadNothingOfAGroupCompletesNoDownloadOfIt(t *testing.T) {
	fakeclock.Test(t, testAnImportThatHadNothingOfAGroupCompletesNoDownloadOfIt)
}

func testAnImportThatHadNothingOfAGroupCompletesNoDownloadOfIt(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	outsider, _ := c.Enrol("clerk", "south")
	addNorthernBulk(c)
	must(0, halfFill(c, halfDir).Close())
	must(0, c.Hub.Close())
	must(0, importInto(c, newDir, exportOf(t, outsider)))
	wantNoEcho(c, halfDir, newDir, must(outsider.Status()).Addrs[0])
}

// wantPartRefused fails if a folder answers with no network, or gives a backup.
func wantPartRefused(c *County, dir string) {
	c.T.Helper()
	db := c.Open(dir, tidewatch.Options{Offline: true})
	wantNoAnswer(c.T, db, time.Second)
	WantCode(c.T, tidewatch.ErrCatchingUp, db.Export(c.T.Context(), io.Discard, tidewatch.Holdings{}))
	must(0, db.Close())
}

func TestAFirstImportThatFailsLeavesAPartUntilAFileOrAPeerBringsTheRest(t *testing.T) {
	fakeclock.Test(t, testAFirstImportThatFailsLeavesAPartUntilAFileOrAPeerBringsTheRest)
}

func testAFirstImportThatFailsLeavesAPartUntilAFileOrAPeerBringsTheRest(t *testing.T) {
	c := newHub(t, clerksTasks)
	byFile, byPeer := newClerk(c, "north"), newClerk(c, "north")
	addNorthernBulk(c)
	file := exportOf(t, c.Hub)
	for _, dir := range []string{byFile, byPeer} {
		wantCutShort(t, importInto(c, dir, file[:len(file)/2]))
		wantPartRefused(c, dir)
	}
	must(0, importInto(c, byFile, file))
	must(0, c.Hub.Close())
	first := c.Open(byFile, tidewatch.Options{})
	second := c.Open(byPeer, tidewatch.Options{Peers: must(first.Status()).Addrs})
	for _, db := range []*tidewatch.DB{first, second} {
		wantAnswer(t, db)
		WantRows(t, `[["north" 200]]`, TasksOf(t, db))
		exportOf(t, db)
	}
}

func TestAnOlderFileDoesNotFinishAFirstImportThatWasCutShort(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	older := exportOf(t, c.Hub)
	addNorthernBulk(c)
	file := exportOf(t, c.Hub)
	wantCutShort(t, importInto(c, dir, file[:len(file)/2]))
	must(0, importInto(c, dir, older))
	wantPartRefused(c, dir)
	must(0, importInto(c, dir, file))
	wantAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}))
}

// The file is well formed, but lacks an operation, so all that descend from that are refused.
func TestAFirstImportWithRefusalsLeavesAPart(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	addNorthernBulk(c)
	file := exportOf(t, c.Hub)
	var spoilt bytes.Buffer
	reader := opfile.NewReader(bytes.NewReader(file))
	writer := opfile.NewWriter(&spoilt, must(reader.DB()))
	for i := 0; ; i++ {
		o, err := reader.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		must(0, err)
		if i != bulkNotes/2 {
			must(0, writer.Write(o))
		}
	}
	must(0, writer.Close())
	must(0, importInto(c, dir, spoilt.Bytes()))
	wantPartRefused(c, dir)
	must(0, importInto(c, dir, file))
	wantAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}))
}

// One device left the north after its first row, and the other after its last.
func TestAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome(t *testing.T) {
	fakeclock.Test(t, testAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome)
}

func testAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, earlyDir, lateDir := newClerk(c, "north"), newClerk(c, "north", "south"), newClerk(c, "north", "south")
	visit := func(dir string) {
		db := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
		wantAnswer(t, db)
		must(0, db.Close())
	}
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	visit(earlyDir)
	addNorthernBulk(c)
	visit(lateDir)
	must(0, halfFill(c, halfDir).Close())
	must(0, c.Hub.Close())

	narrowed := tidewatch.Options{Follow: []string{"south"}}
	early, late := c.Open(earlyDir, narrowed), c.Open(lateDir, narrowed)
	phone := c.Open(halfDir, tidewatch.Options{Peers: must(early.Status()).Addrs})
	wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
	must(0, phone.AddPeer(must(late.Status()).Addrs[0]))
	wantAnswer(t, phone)
	WantRows(t, `[["north" 201]]`, TasksOf(t, phone))
}

// A first import is cut short, and the rest comes in a file that leaves out what the device holds.
func TestTheRestOfAFirstImportFinishesIt(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	addNorthernBulk(c)
	file := exportOf(t, c.Hub)
	wantCutShort(t, importInto(c, dir, file[:len(file)/2]))
	phone := c.Open(dir, tidewatch.Options{Offline: true})
	var rest bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &rest, must(phone.Holdings())))
	must(0, phone.Close())
	must(0, importInto(c, dir, rest.Bytes()))
	wantAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}))
}

// A first download is cut off, and a whole export is then carried to the device.
func TestAWholeFileFinishesAFirstDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	must(0, importInto(c, dir, exportOf(t, c.Hub)))
	wantAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}))
}

// A folder with half of the north has settled for the south. Its export then fills another folder of the same device.
func TestAPartThatIsExportedAndImportedCompletesNoDownload(t *testing.T) {
	fakeclock.Test(t, testAPartThatIsExportedAndImportedCompletesNoDownload)
}

func testAPartThatIsExportedAndImportedCompletesNoDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir, halfDir := newClerk(c, "north", "south"), newClerk(c, "north")
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	must(0, halfFill(c, halfDir).Close())
	narrowed := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, narrowed)
	file := exportOf(t, narrowed)
	must(0, narrowed.Close())
	must(0, c.Hub.Close())

	dir = keyOnly(t, dir)
	must(0, importInto(c, dir, file))
	restored := c.Open(dir, tidewatch.Options{})
	phone := c.Open(halfDir, tidewatch.Options{Peers: must(restored.Status()).Addrs})
	wantAllOrNoAnswer(t, phone, 4*limit.CatchUpPatience)
}

// None of the files comes from a device that has the whole of what the folder has begun.
func TestAFileThatIsOlderOrIsItselfAPartFinishesNoDownload(t *testing.T) {
	fakeclock.Test(t, testAFileThatIsOlderOrIsItselfAPartFinishesNoDownload)
}

func testAFileThatIsOlderOrIsItselfAPartFinishesNoDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir, otherDir, emptyDir := newClerk(c, "north"), newClerk(c, "north"), newClerk(c, "north")
	early := c.Open(newClerk(c, "north"), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, early)
	must(0, early.Pause())
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	must(0, halfFill(c, otherDir).Close())
	other := c.Open(otherDir, tidewatch.Options{Offline: true})
	restFor := func(dir string, from *tidewatch.DB) []byte {
		db := c.Open(dir, tidewatch.Options{Offline: true})
		var file bytes.Buffer
		must(0, errors.Join(from.Export(t.Context(), &file, must(db.Holdings())), db.Close()))
		return file.Bytes()
	}
	var forAnother bytes.Buffer
	must(0, c.Hub.Export(t.Context(), &forAnother, must(c.Hub.Holdings())))
	for _, file := range [][]byte{exportOf(t, early), restFor(dir, early), forAnother.Bytes(), restFor(dir, other)} {
		must(0, importInto(c, dir, file))
		wantPartRefused(c, dir)
	}
	must(0, importInto(c, emptyDir, restFor(emptyDir, other)))
	wantPartRefused(c, emptyDir)

	for _, dir := range []string{dir, emptyDir} {
		must(0, importInto(c, dir, restFor(dir, c.Hub)))
		phone := c.Open(dir, tidewatch.Options{Offline: true})
		wantAnswer(t, phone)
		WantRows(t, `[["north" 200]]`, TasksOf(t, phone))
	}
}

// The founder has left the north. A clerk of the south is given that, and writes there before all of it has been handed over.
func TestAWriteDuringAHandoverDoesNotKeepItFromCompletingTheDownload(t *testing.T) {
	fakeclock.Test(t, testAWriteDuringAHandoverDoesNotKeepItFromCompletingTheDownload)
}

func testAWriteDuringAHandoverDoesNotKeepItFromCompletingTheDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir := newClerk(c, "north")
	clerk, dir := c.Enrol("clerk", "south")
	must(0, clerk.Close())
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	addNorthernBulk(c)
	must(0, c.Hub.Close())
	c.Hub = c.Open(c.Dir, tidewatch.Options{Follow: []string{"south"}})
	hub := must(c.Hub.Status()).Addrs[0]

	clerk = halfFill(c, dir)
	wantAnswer(t, clerk)
	must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	must(0, clerk.Close())
	clerk = c.Open(dir, tidewatch.Options{Peers: []string{hub}})
	wantAnswer(t, clerk)
	Eventually(t, "all of the north has come", func() bool {
		return must(clerk.Status()).Position > must(c.Hub.Status()).Position
	})

	wantAnswer(t, c.Open(newDir, tidewatch.Options{Peers: []string{hub, must(clerk.Status()).Addrs[0]}}))
}

// A clerk has half of the north from one leaver, and writes there. Another, who left after the first row, hands that over.
func TestAWriteDoesNotHideThatAHandoverLacksWhatHadCome(t *testing.T) {
	fakeclock.Test(t, testAWriteDoesNotHideThatAHandoverLacksWhatHadCome)
}

func testAWriteDoesNotHideThatAHandoverLacksWhatHadCome(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir, earlyDir := newClerk(c, "north"), newClerk(c, "north", "south")
	clerk, dir := c.Enrol("clerk", "south")
	must(0, clerk.Close())
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -2, '')`))
	early := c.Open(earlyDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, early)
	must(0, early.Close())
	addNorthernBulk(c)
	must(0, c.Hub.Close())
	narrowed := tidewatch.Options{Follow: []string{"south"}}
	c.Hub = c.Open(c.Dir, narrowed)
	clerk = halfFill(c, dir)
	wantAnswer(t, clerk)
	must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	must(0, errors.Join(clerk.Close(), c.Hub.Close()))

	early = c.Open(earlyDir, narrowed)
	clerk = c.Open(dir, tidewatch.Options{Peers: must(early.Status()).Addrs})
	wantAnswer(t, clerk)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(clerk.Status()).Addrs}), 3*limit.CatchUpPatience)
}

// The device was enrolled with a grant and no ticket, and made its backup before its first write.
func TestADeviceWithNoTicketWaitsAfterAnExportOlderThanItsFirstWrite(t *testing.T) {
	fakeclock.Test(t, testADeviceWithNoTicketWaitsAfterAnExportOlderThanItsFirstWrite)
}

func testADeviceWithNoTicketWaitsAfterAnExportOlderThanItsFirstWrite(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	hub := must(c.Hub.Status()).Addrs
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	restored := keyOnly(t, dir)
	phone = c.Open(restored, tidewatch.Options{Offline: true})
	must(phone.Import(t.Context(), &backup, 0, nil))
	must(0, phone.Close())
	wantNoAnswer(t, c.Open(restored, tidewatch.Options{Peers: hub}), 3*limit.CatchUpPatience)
}

// The first download is cut off, and a run that follows only the north imports all that the hub has.
func TestAWholeFileFinishesANarrowedDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north", "south")
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	narrowed := tidewatch.Options{Offline: true, Follow: []string{"north"}}
	phone := c.Open(dir, narrowed)
	must(phone.Import(t.Context(), bytes.NewReader(exportOf(t, c.Hub)), 0, nil))
	brief, cancel := context.WithTimeout(t.Context(), 2*limit.CatchUpPatience)
	defer cancel()
	if phone.Ready(brief) != nil {
		t.Fatalf("it does not answer: %s", must(phone.Status()).Reason)
	}
	must(0, phone.Close())

	phone = c.Open(dir, narrowed)
	wantAnswer(t, phone)
	WantRows(t, `[["north" 200]]`, TasksOf(t, phone))
}

// The folder has half of the north. A run that follows only the south imports a file whose writer had no more of the north.
func TestAFileThatFinishesANarrowedDownloadCompletesNoOtherGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north", "south")
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	other := c.Open(BackUp(t, dir), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, other)

	phone := c.Open(dir, tidewatch.Options{Offline: true, Follow: []string{"south"}})
	must(phone.Import(t.Context(), bytes.NewReader(exportOf(t, other)), 0, nil))
	must(0, phone.Close())
	wantPartRefused(c, dir)
}

// The exporter follows only the south, and has not heard of the phone's grant there, which is its second.
func TestAnExportHasEveryGroupThatTheHoldingsShowAGrantIn(t *testing.T) {
	c := newHub(t, clerksTasks)
	newClerk(c, "north", "south") // A group's first grant is in the root.
	exporter, _ := c.Enrol("clerk", "south")
	must(0, exporter.Pause())
	must(exporter.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, '')`))
	phone := c.Open(newClerk(c, "north", "south"), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	Eventually(t, "the phone has both grants", func() bool {
		return must(phone.Status()).Position == must(c.Hub.Status()).Position
	})
	wantAnswer(t, phone)

	var file bytes.Buffer
	must(0, exporter.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	WantRows(t, `[["south" 1]]`, TasksOf(t, phone))
}

// The folder's part came from a file, so nothing says who has the rest.
func TestAPartFromAFileIsNotFilledByItsOwnEcho(t *testing.T) {
	fakeclock.Test(t, testAPartFromAFileIsNotFilledByItsOwnEcho)
}

func testAPartFromAFileIsNotFilledByItsOwnEcho(t *testing.T) {
	c := newHub(t, clerksTasks)
	cutDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	addNorthernBulk(c)
	file := exportOf(t, c.Hub)
	wantCutShort(t, importInto(c, cutDir, file[:len(file)/2]))
	cut := c.Open(cutDir, tidewatch.Options{})
	newcomer := c.Open(newDir, tidewatch.Options{Peers: must(cut.Status()).Addrs})
	wantNoAnswer(t, newcomer, 3*limit.CatchUpPatience)
	wantNoAnswer(t, cut, time.Second)
}

// A member's log is cut in the middle of the bulk, and it is asked for what a new device lacks.
func TestTheFileOfACutLogFillsNoFolder(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir := newClerk(c, "north")
	member, dir := c.Enrol("clerk", "north")
	for id, body := range []string{"before", decaying, "after"} {
		Await(t, member, must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body)))
	}
	must(0, member.Close())
	decay(dir, decaying)
	must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log

	key := must(tidewatch.DeviceKey(newDir))
	var file bytes.Buffer
	must(0, c.Open(dir, tidewatch.Options{Offline: true}).Export(t.Context(), &file, tidewatch.Holdings{Key: &key}))
	must(0, importInto(c, newDir, file.Bytes()))
	wantPartRefused(c, newDir)

	phone := c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	WantRows(t, `[["north" 3]]`, TasksOf(t, phone))
}

// A second hub gets its first tasks of the north from a cut log. It also has some of the south, which no northern file covers.
func TestAFileWithTheRestCompletesAGroupThatACutLogBegan(t *testing.T) {
	c := newHub(t, clerksTasks)
	hubDir, memberDir, newDir := newClerk(c, "*"), newClerk(c, "north"), newClerk(c, "north")
	offline := tidewatch.Options{Offline: true}
	stick := func(from *tidewatch.DB, except tidewatch.Holdings) []byte {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, except))
		return file.Bytes()
	}
	newClerk(c, "south")
	must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, 'other')`))
	must(0, importInto(c, hubDir, exportOf(t, c.Hub)))
	must(0, importInto(c, memberDir, stick(c.Hub, tidewatch.Holdings{Key: new(must(tidewatch.DeviceKey(memberDir)))})))
	member := c.Open(memberDir, offline)
	var backups [][]byte
	for id, body := range []string{"first", "before", decaying, "after"} {
		must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body))
		backups = append(backups, exportOf(t, member))
	}
	must(0, member.Close())
	decay(memberDir, decaying)
	must(0, os.Remove(filepath.Join(memberDir, "tables.db"))) // so that the start reads the whole log
	hubKey, newKey := must(tidewatch.DeviceKey(hubDir)), must(tidewatch.DeviceKey(newDir))
	must(0, importInto(c, hubDir, stick(c.Open(memberDir, offline), tidewatch.Holdings{Key: &hubKey})))

	passOn := func(backup []byte) {
		hub := c.Open(hubDir, offline)
		must(hub.Import(t.Context(), bytes.NewReader(backup), 0, nil))
		must(0, importInto(c, newDir, stick(hub, tidewatch.Holdings{Key: &newKey})))
		must(0, hub.Close())
	}
	passOn(backups[0]) // It is older than the part.
	wantPartRefused(c, newDir)

	passOn(backups[3])
	phone := c.Open(newDir, tidewatch.Options{})
	wantAnswer(t, phone)
	WantRows(t, `[["north" 4]]`, TasksOf(t, phone))
}
