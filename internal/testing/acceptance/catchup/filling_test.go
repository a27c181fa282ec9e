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
)

const bulkNotes, bulkNoteBytes = 200, 4000

// newHub founds a database, and starts its founder.
func newHub(t *testing.T, schema string) *County {
	dir := t.TempDir()
	t.Parallel()
	c := &County{T: t, Dir: dir, Id: must(tidewatch.Init(dir, schema))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	return c
}

func addBulk(c *County) {
	for i := range bulkNotes {
		addNote(c.T, c.Hub, i, strings.Repeat("x", bulkNoteBytes))
	}
}

// halfFill starts an empty folder on a link that stalls in the middle of the bulk.
func halfFill(c *County, dir string) *tidewatch.DB {
	link := stallingProxy(c.T, must(c.Hub.Status()).Addrs[0], bulkNotes*bulkNoteBytes/2)
	db := c.Open(dir, tidewatch.Options{Peers: []string{link}})
	Eventually(c.T, "some of the bulk has come", func() bool { return must(db.Status()).Position > 20 })
	return db
}

// wantNoAnswer fails if a replica becomes ready within some time.
func wantNoAnswer(t *testing.T, db *tidewatch.DB, wait time.Duration) {
	t.Helper()
	brief, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	if db.Ready(brief) == nil {
		t.Fatalf("it answers with %d operations", must(db.Status()).Position)
	}
}

func wantAnswer(t *testing.T, db *tidewatch.DB) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if db.Ready(ctx) != nil {
		t.Fatalf("it does not answer: %s", must(db.Status()).Reason)
	}
}

func TestTwoEmptyDisksDoNotVouchForEachOther(t *testing.T) {
	c, aDir, bDir := newHub(t, clerksNotes), t.TempDir(), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(aDir)), "clerk", "*")
	c.Grant(must(tidewatch.DeviceKey(bDir)), "clerk", "*")
	addBulk(c)
	a := halfFill(c, aDir)
	b := c.Open(bDir, tidewatch.Options{Peers: must(a.Status()).Addrs})
	wantNoAnswer(t, b, 4*limit.CatchUpPatience)
	wantNoAnswer(t, a, time.Second)

	must(0, b.AddPeer(must(c.Hub.Status()).Addrs[0]))
	for _, db := range []*tidewatch.DB{a, b} {
		wantAnswer(t, db)
		WantRows(t, `[[200]]`, must(db.Query(t.Context(), `SELECT count(*) FROM notes`)))
	}
}

func TestAHalfFilledFolderWaitsHoweverItIsOpened(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "*")
	addBulk(c)
	must(0, halfFill(c, dir).Close())
	for _, options := range []tidewatch.Options{{Offline: true}, {}} {
		phone := c.Open(dir, options)
		wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
		must(0, phone.Close())
	}
	wantAnswer(t, c.Open(BackUp(t, dir), tidewatch.Options{Offline: true, AcceptOldDisk: true}))

	phone := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	must(0, phone.Close())
	wantAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}))
}

func TestARepeatedJoinEndsOnlyWithAllThatTheInviterHas(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	ticket := must(c.Hub.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"}))
	phone := c.Open(dir, tidewatch.Options{})
	must(phone.Join(t.Context(), ticket))
	must(0, phone.Close())
	addBulk(c)

	dir, hub := keyOnly(t, dir), must(c.Hub.Status()).Addrs[0]
	must(0, halfFill(c, dir).Close())
	phone = c.Open(dir, tidewatch.Options{})
	ticket.Addrs = []string{stallingProxy(t, hub, 1<<20)} // It passes the enrolment, and no link after that.
	grant := must(phone.Join(t.Context(), ticket)).Op
	isVisible := func() bool { return must(phone.Op(t.Context(), grant)).Status != tidewatch.Waiting }
	wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
	if isVisible() {
		t.Fatalf("the join is over with %d operations", must(phone.Status()).Position)
	}
	must(0, phone.AddPeer(hub))
	Eventually(t, "the grant is visible", isVisible)
	if got, want := must(phone.Status()).Position, must(c.Hub.Status()).Position; got < want {
		t.Errorf("the join is over with %d operations of %d", got, want)
	}
}

// wantWaitBeyondTheNorth catches a folder up in the north alone. It must then wait for the south, and only for that.
func wantWaitBeyondTheNorth(c *County, dir string) {
	t, hub := c.T, must(c.Hub.Status()).Addrs
	north := tidewatch.Options{Peers: hub, Follow: []string{"north"}}
	phone := c.Open(dir, north)
	Eventually(t, "the north is synced", func() bool {
		s, err := phone.Status()
		return err == nil && s.Synced && s.Reason == ""
	})
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))
	phone = c.Open(dir, north)
	wantAnswer(t, phone)
	must(0, phone.Close())
	phone = c.Open(dir, tidewatch.Options{Peers: hub})
	wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)

	must(0, errors.Join(c.Hub.Resume(), phone.AddPeer(must(c.Hub.Status()).Addrs[0])))
	wantAnswer(t, phone)
	WantRows(t, `[["north" 1] ["south" 2]]`, TasksOf(t, phone))
	if phone.IsPartlyRestored() {
		t.Error("it still counts as restored")
	}
}

func TestAnEmptyDiskThatWasFilledInOneGroupStillWaitsForTheOthers(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	Await(t, c.Hub, must(AddTask(t, phone, "south", "own")))
	must(0, phone.Close())
	wantWaitBeyondTheNorth(c, keyOnly(t, dir))
}

func TestACutLogThatWasRepairedInOneGroupStillWaitsForTheOthers(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	Await(t, phone, must(AddTask(t, c.Hub, "south", decaying)))
	must(0, phone.Close())
	decay(dir, decaying)
	must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log
	wantWaitBeyondTheNorth(c, dir)
}

// Nothing has been written in the north, and the only other peer is of the south.
func TestTwoNewDevicesOfAGroupDoNotWaitForEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	firstDir, secondDir := newClerk(c, "north"), newClerk(c, "north")
	outsider, _ := c.Enrol("clerk", "south")
	must(0, c.Hub.Close())
	south := must(outsider.Status()).Addrs[0]
	first := c.Open(firstDir, tidewatch.Options{Peers: []string{south}})
	second := c.Open(secondDir, tidewatch.Options{Peers: []string{south, must(first.Status()).Addrs[0]}})
	wantAnswer(t, first)
	wantAnswer(t, second)
}

// A member of the south brings the whole root, and the only carrier of the north stalls.
func TestAnEmptyDiskDoesNotAnswerFromAPartOfAGroup(t *testing.T) {
	c, dir := newHub(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY own ON tasks USING (has_role('clerk', org));`), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	outsider, _ := c.Enrol("clerk", "south")
	for i := range bulkNotes {
		must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, strings.Repeat("x", bulkNoteBytes)))
	}
	phone := halfFill(c, dir)
	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)
	must(0, phone.Close())
	phone = c.Open(dir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)

	must(0, phone.AddPeer(must(c.Hub.Status()).Addrs[0]))
	wantAnswer(t, phone)
	WantRows(t, `[["north" 200]]`, TasksOf(t, phone))
}

// Both have the root from a member of the south, and half of the north.
func TestTwoHalfFilledDisksOfAGroupDoNotCallItSynced(t *testing.T) {
	c := newHub(t, clerksTasks)
	firstDir, secondDir := newClerk(c, "north"), newClerk(c, "north")
	outsider, _ := c.Enrol("clerk", "south")
	addNorthernBulk(c)
	must(0, halfFill(c, firstDir).Close())
	must(0, halfFill(c, secondDir).Close())
	must(0, c.Hub.Close())
	south := must(outsider.Status()).Addrs[0]
	first := c.Open(firstDir, tidewatch.Options{Peers: []string{south}})
	second := c.Open(secondDir, tidewatch.Options{Peers: []string{south, must(first.Status()).Addrs[0]}})
	brief, cancel := context.WithTimeout(t.Context(), 6*limit.CatchUpPatience)
	defer cancel()
	if second.Ready(brief) != nil {
		return
	}
	if answer := must(second.Query(t.Context(), `SELECT count(*) FROM tasks`)); len(answer.UnsyncedGroups) == 0 {
		WantRows(t, `[[200]]`, answer)
	}
}

const clerksTasks = `CREATE ROLE clerk GRANTED BY founder;
	CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY own ON tasks USING (has_role('clerk', org));`

// newClerk returns an empty folder whose key has a grant in each of some groups.
func newClerk(c *County, groups ...string) (dir string) {
	dir = c.T.TempDir()
	for _, group := range groups {
		c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", group)
	}
	return dir
}

func addNorthernBulk(c *County) {
	for i := range bulkNotes {
		must(c.Hub.Exec(c.T.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, strings.Repeat("x", bulkNoteBytes)))
	}
}

// wantAllOrNoAnswer fails if a replica becomes ready within some time with only a part of the northern bulk.
func wantAllOrNoAnswer(t *testing.T, db *tidewatch.DB, wait time.Duration) {
	t.Helper()
	brief, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	if db.Ready(brief) == nil {
		WantRows(t, `[[200]]`, must(db.Query(t.Context(), `SELECT count(*) FROM tasks WHERE org = 'north'`)))
	}
}

// A new device has given up on the north, and then fetches the half of it that another has.
func TestAHalfFilledDiskIsNotFilledByItsOwnHalf(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	outsider, _ := c.Enrol("clerk", "south")
	addNorthernBulk(c)
	must(0, halfFill(c, halfDir).Close())
	must(0, c.Hub.Close())
	south := must(outsider.Status()).Addrs[0]
	newcomer := c.Open(newDir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(t, newcomer)

	phone := c.Open(halfDir, tidewatch.Options{Peers: []string{south, must(newcomer.Status()).Addrs[0]}})
	wantAllOrNoAnswer(t, phone, 6*limit.CatchUpPatience)
}

// The folder is filled in the south, and its download of the north is cut off.
func TestAnOfflineFolderDoesNotAnswerFromAPartOfItsSecondGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north", "south")
	addNorthernBulk(c)
	phone := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, phone)
	must(0, phone.Close())
	must(0, halfFill(c, dir).Close())
	wantAllOrNoAnswer(t, c.Open(dir, tidewatch.Options{Offline: true}), time.Second)
}

// The new device's only peer has left the north, and hands all of it over.
func TestAnEmptyDiskThatIsHandedAGroupAnswers(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir, leaverDir := newClerk(c, "north"), newClerk(c, "north", "south")
	written := must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 1, '')`))
	leaver := c.Open(leaverDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, leaver)
	Await(t, leaver, written)
	must(0, leaver.Close())
	must(0, c.Hub.Close())
	leaver = c.Open(leaverDir, tidewatch.Options{Follow: []string{"south"}})
	wantAnswer(t, leaver)

	phone := c.Open(newDir, tidewatch.Options{Peers: must(leaver.Status()).Addrs})
	wantAnswer(t, phone)
	WantRows(t, `[["north" 1]]`, TasksOf(t, phone))
}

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

// No device that has had the north is ever met, so its members have only each other.
func TestTheMembersOfAGroupWithNoKnownSourceFillEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	firstDir, secondDir := newClerk(c, "north"), newClerk(c, "north")
	outsider, _ := c.Enrol("clerk", "south")
	must(0, c.Hub.Close())
	c.Hub = c.Open(firstDir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	wantAnswer(t, c.Hub)
	addNorthernBulk(c)
	must(0, halfFill(c, secondDir).Close())

	second := c.Open(secondDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, second)
	WantRows(t, `[["north" 200]]`, TasksOf(t, second))
}

// Each has the whole of one group and a part of the other, and there is nobody else.
func TestTwoHalfFilledDisksCompleteEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	dirs := map[string]string{"north": newClerk(c, "north", "south"), "south": newClerk(c, "north", "south")}
	for group := range dirs {
		for i := range bulkNotes {
			must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES (?, ?, ?)`, group, i, strings.Repeat("x", bulkNoteBytes)))
		}
	}
	for group, dir := range dirs {
		phone := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Follow: []string{group}})
		wantAnswer(t, phone)
		must(0, phone.Close())
		phone = halfFill(c, dir)
		Eventually(t, "some of the other group has come", func() bool { return len(TasksOf(t, phone).Rows) == 2 })
		must(0, phone.Close())
	}
	must(0, c.Hub.Close())
	first := c.Open(dirs["north"], tidewatch.Options{})
	second := c.Open(dirs["south"], tidewatch.Options{Peers: must(first.Status()).Addrs})
	for _, db := range []*tidewatch.DB{first, second} {
		wantAnswer(t, db)
		WantRows(t, `[["north" 200] ["south" 200]]`, TasksOf(t, db))
	}
}

// A clerk of the south is made a hub. That grant is in the root, and descends from nothing in the north.
func TestASecondJoinEndsOnlyWithAllThatTheInviterHas(t *testing.T) {
	for name, follow := range map[string][]string{"the inviter follows the north": nil, "it has left the north": {"south"}} {
		t.Run(name, func(t *testing.T) {
			c := newHub(t, clerksTasks)
			newClerk(c, "north")
			addNorthernBulk(c)
			phone, _ := c.Enrol("clerk", "south")
			if follow != nil {
				must(0, c.Hub.Close())
				c.Hub = c.Open(c.Dir, tidewatch.Options{Follow: follow, Peers: must(phone.Status()).Addrs})
				wantAnswer(t, c.Hub)
			}
			ticket := must(c.Hub.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"}))
			grant := must(phone.Join(t.Context(), ticket)).Op
			for deadline := time.Now().Add(Convergence); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				if o, err := phone.Op(t.Context(), grant); err == nil && o.Status != tidewatch.Waiting {
					WantRows(t, `[["north" 200]]`, TasksOf(t, phone))
					return
				}
			}
			t.Fatal("the join does not end")
		})
	}
}

// The laptop becomes a hub by a file that has the root alone.
func TestAGroupThatWasGainedCountsAsUnfollowedUntilItHasBeenFetched(t *testing.T) {
	c := NewCounty(t)
	laptop, dir := c.Enrol("volunteer", "north")
	other, _ := c.Enrol("coordinator", "north")
	must(0, laptop.Pause())
	sam := must(tidewatch.DeviceKey(t.TempDir()))
	c.Grant(sam, "coordinator", "south")
	Await(t, other, must(c.Hub.Grant(t.Context(), tidewatch.Grant{Key: laptop.Key(), Role: "lead", Scope: "*"})))
	Carry(t, other, laptop)
	WantCode(t, tidewatch.ErrForbidden, second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam, KeepAll: true})))
	must(0, laptop.Close())

	laptop = c.Open(dir, tidewatch.Options{Offline: true})
	WantCode(t, tidewatch.ErrForbidden, second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam, KeepAll: true})))
	Link(laptop, c.Hub)
	Eventually(t, "it can revoke", func() bool {
		return second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam, KeepAll: true})) == nil
	})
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

// passBy runs a folder beside some replicas for a moment, as a copy that waits for an absent peer.
func passBy(c *County, dir string, others ...*tidewatch.DB) {
	options := tidewatch.Options{Copied: true, Peers: []string{"127.0.0.1:1"}}
	for _, db := range others {
		options.Peers = append(options.Peers, must(db.Status()).Addrs[0])
	}
	db := c.Open(dir, options)
	wantNoAnswer(c.T, db, 3*time.Second)
	must(0, db.Close())
}

// leaveTheNorthToAMember stops the founder, who has nothing of the north. A member who has never met it writes
// the bulk there, and takes its place as the hub. The result is the address of a member of the south.
func leaveTheNorthToAMember(c *County) (south string) {
	dir := newClerk(c, "north")
	outsider, _ := c.Enrol("clerk", "south")
	must(0, c.Hub.Close())
	south = must(outsider.Status()).Addrs[0]
	c.Hub = c.Open(dir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(c.T, c.Hub)
	addNorthernBulk(c)
	return south
}

func TestAFounderThatPassesByLeavesAGroupAsItWas(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir := newClerk(c, "north")
	leaveTheNorthToAMember(c)
	passBy(c, c.Dir, c.Hub)

	phone := c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	WantRows(t, `[["north" 200]]`, TasksOf(t, phone))
	Eventually(t, "it is synced", func() bool { return must(phone.Status()).Synced })
}

// wantNoEcho links a half-filled folder to another, which has given up on the north.
func wantNoEcho(c *County, halfDir, otherDir, south string) {
	other := c.Open(otherDir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(c.T, other)
	phone := c.Open(halfDir, tidewatch.Options{Peers: []string{south, must(other.Status()).Addrs[0]}})
	wantAllOrNoAnswer(c.T, phone, 4*limit.CatchUpPatience)
}

func TestAHalfOfAGroupThatTheFounderNeverHadIsNotFilledByItself(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	south := leaveTheNorthToAMember(c)
	must(0, halfFill(c, halfDir).Close())
	must(0, c.Hub.Close())
	wantNoEcho(c, halfDir, newDir, south)
}

func TestAnImportThatHadNothingOfAGroupCompletesNoDownloadOfIt(t *testing.T) {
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

func TestAHalfFilledFolderWaitsWithoutItsListOfPeers(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	must(0, os.Remove(filepath.Join(dir, "peers.json")))
	wantPartRefused(c, dir)
}

// One device left the north after its first row, and the other after its last.
func TestAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome(t *testing.T) {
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

// A member that had begun a download comes back with an empty disk, and fetches the part. The founder has the rest, and is away.
func TestASourceThatHasLostItsDiskCompletesNoDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir := newClerk(c, "north")
	member, dir := c.Enrol("clerk", "north")
	addNorthernBulk(c)
	Await(t, member, must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`)))
	must(0, c.Hub.Close())
	c.Hub = member
	must(0, errors.Join(halfFill(c, halfDir).Close(), member.Close()))

	half := c.Open(halfDir, tidewatch.Options{})
	wiped := c.Open(keyOnly(t, dir), tidewatch.Options{Peers: must(half.Status()).Addrs})
	wantNoAnswer(t, half, 5*limit.CatchUpPatience)
	wantNoAnswer(t, wiped, time.Second)
}

// The folder's part came from a file, so nothing says who has the rest.
func TestAPartFromAFileIsNotFilledByItsOwnEcho(t *testing.T) {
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

// The south trades by files, and the hub's log is damaged among its rows. The hub's only peer is of the north.
func TestAHubsRepairDoesNotEndWithoutAGroupThatItHasLost(t *testing.T) {
	wantRepairToAwaitSouth(t, false, "before", decaying, "after")
}

// No salvaged operation lacks a parent then.
func TestAHubsRepairDoesNotEndWithoutTheLastOperationsOfAGroup(t *testing.T) {
	wantRepairToAwaitSouth(t, false, "first", "before", decaying)
}

// No index names what is lost, as after a crash, and new work of the north gives the log its old length.
func TestAHubsRepairDoesNotTakeNewOperationsForLostOnes(t *testing.T) {
	wantRepairToAwaitSouth(t, true, "first", "before", decaying)
}

func wantRepairToAwaitSouth(t *testing.T, isUnindexed bool, tasks ...string) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	north, _ := c.Enrol("clerk", "north")
	must(0, importInto(c, southDir, exportOf(t, c.Hub)))
	south := c.Open(southDir, tidewatch.Options{Offline: true})
	for id, body := range tasks {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		Carry(t, south, c.Hub)
	}
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log
	if isUnindexed {
		must(0, os.Remove(filepath.Join(c.Dir, "ops.checkpoint")))
		for id := range tasks {
			must(north.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, 'new')`, id))
		}
	}

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.Hub)
	newcomer := c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantNoAnswer(t, newcomer, 3*limit.CatchUpPatience)
	WantCode(t, tidewatch.ErrCatchingUp, c.Hub.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	if second(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key(), KeepAll: true})) == nil {
		t.Fatal("it revokes a key whose work it has lost")
	}

	Carry(t, south, c.Hub)
	wantAnswer(t, newcomer)
	WantRows(t, `[["south" 3]]`, TasksOf(t, newcomer))
	Eventually(t, "the hub is synced", func() bool { return must(c.Hub.Status()).Synced })
}

// loseSouthsTail brings the hub three rows of the south by file, closes it, and damages the last.
func loseSouthsTail(c *County, t *testing.T, southDir string) {
	must(0, importInto(c, southDir, exportOf(t, c.Hub)))
	south := c.Open(southDir, tidewatch.Options{Offline: true})
	for id, body := range []string{"first", "before", decaying} {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		Carry(t, south, c.Hub)
	}
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log
}

// The member has been off since before all three rows, so it has less than the hub has kept.
func TestAStaleMemberDoesNotEndAHubsRepair(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	stale, staleDir := c.Enrol("clerk", "south")
	wantAnswer(t, stale)
	must(0, stale.Close())
	loseSouthsTail(c, t, southDir)

	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	c.Open(staleDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, c.Hub)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// No list offers the lost operation, so the hub has to ask the member for it.
func TestAHubsRepairEndsThoughALostOperationOfAGroupIsCancelled(t *testing.T) {
	repairWithoutACancelledOperation(t, func(string) {})
}

// Only the beginning of its id is known, so it cannot be asked for.
func TestAHubsRepairEndsThoughItCannotNameACancelledOperation(t *testing.T) {
	repairWithoutACancelledOperation(t, loseIndex)
}

// loseIndex leaves a log as a crash before its first checkpoint would.
func loseIndex(dir string) {
	for _, path := range must(filepath.Glob(filepath.Join(dir, "ops.*"))) {
		if name := filepath.Base(path); name != "ops.log" {
			must(0, os.Remove(path))
		}
	}
}

func repairWithoutACancelledOperation(t *testing.T, alsoDamage func(dir string)) {
	c := newHub(t, clerksTasks)
	thiefDir := newClerk(c, "south")
	member, _ := c.Enrol("clerk", "south")
	must(0, importInto(c, thiefDir, exportOf(t, c.Hub)))
	thief := c.Open(thiefDir, tidewatch.Options{Offline: true})
	Await(t, c.Hub, must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, 'honest')`)))
	must(c.Hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key(), KeepAll: true}))
	must(thief.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 2, ?)`, decaying))
	Carry(t, thief, c.Hub)
	Carry(t, thief, member)
	must(0, c.Hub.Close())
	decay(c.Dir, decaying)
	must(0, os.Remove(filepath.Join(c.Dir, "tables.db"))) // so that the start reads the whole log
	alsoDamage(c.Dir)

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: must(member.Status()).Addrs})
	Eventually(t, "the hub is synced", func() bool { return must(c.Hub.Status()).Synced })
}

// The hub follows only the north for one run, which can bring back nothing of the south.
func TestANarrowedRunDoesNotEndTheRepairOfAnotherGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := newClerk(c, "south"), newClerk(c, "south")
	north, _ := c.Enrol("clerk", "north")
	loseSouthsTail(c, t, southDir)

	peers := must(north.Status()).Addrs
	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: peers, Follow: []string{"north"}})
	wantAnswer(t, c.Hub)
	Eventually(t, "the north is synced", func() bool { return must(c.Hub.Status()).Synced })
	must(0, c.Hub.Close())

	c.Hub = c.Open(c.Dir, tidewatch.Options{Peers: peers})
	wantAnswer(t, c.Hub)
	wantNoAnswer(t, c.Open(newDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// Nobody vouches for a former member, and it would fork its key if it answered and were then reinstated.
func TestARevokedDeviceThatIsRestoredSaysWhyItWaits(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	Await(t, c.Hub, must(AddTask(t, phone, "south", "own")))
	key := phone.Key()
	must(0, phone.Close())
	revocation := *must(c.Hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: key, KeepAll: true}})).Op

	phone = c.Open(keyOnly(t, dir), tidewatch.Options{Peers: must(c.Hub.Status()).Addrs, Copied: true})
	Eventually(t, "it says that it is revoked", func() bool { return strings.Contains(must(phone.Status()).Reason, "its key has been revoked") })
	must(c.Hub.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	wantAnswer(t, phone)
}
