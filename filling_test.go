package tidewatch_test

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
)

const bulkNotes, bulkNoteBytes = 200, 4000

// newHub founds a database, and starts its founder.
func newHub(t *testing.T, schema string) *county {
	dir := t.TempDir()
	t.Parallel()
	c := &county{t: t, dir: dir, id: must(tidewatch.Init(dir, schema))}
	c.hub = c.open(dir, tidewatch.Options{})
	return c
}

func (c *county) addBulk() {
	for i := range bulkNotes {
		addNote(c.t, c.hub, i, strings.Repeat("x", bulkNoteBytes))
	}
}

// halfFill starts an empty folder on a link that stalls in the middle of the bulk.
func (c *county) halfFill(dir string) *tidewatch.DB {
	link := stallingProxy(c.t, must(c.hub.Status()).Addrs[0], bulkNotes*bulkNoteBytes/2)
	db := c.open(dir, tidewatch.Options{Peers: []string{link}})
	eventually(c.t, "some of the bulk has come", func() bool { return must(db.Status()).Position > 20 })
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
	c.grant(must(tidewatch.DeviceKey(aDir)), "clerk", "*")
	c.grant(must(tidewatch.DeviceKey(bDir)), "clerk", "*")
	c.addBulk()
	a := c.halfFill(aDir)
	b := c.open(bDir, tidewatch.Options{Peers: must(a.Status()).Addrs})
	wantNoAnswer(t, b, 4*limit.CatchUpPatience)
	wantNoAnswer(t, a, time.Second)

	must(0, b.AddPeer(must(c.hub.Status()).Addrs[0]))
	for _, db := range []*tidewatch.DB{a, b} {
		wantAnswer(t, db)
		wantRows(t, `[[200]]`, must(db.Query(t.Context(), `SELECT count(*) FROM notes`)))
	}
}

func TestAHalfFilledFolderWaitsHoweverItIsOpened(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "*")
	c.addBulk()
	must(0, c.halfFill(dir).Close())
	for _, options := range []tidewatch.Options{{Offline: true}, {}} {
		phone := c.open(dir, options)
		wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
		must(0, phone.Close())
	}
	wantAnswer(t, c.open(backUp(t, dir), tidewatch.Options{Offline: true, AcceptOldDisk: true}))

	phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, phone)
	must(0, phone.Close())
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}

func TestARepeatedJoinEndsOnlyWithAllThatTheInviterHas(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	ticket := must(c.hub.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"}))
	phone := c.open(dir, tidewatch.Options{})
	must(phone.Join(t.Context(), ticket))
	must(0, phone.Close())
	c.addBulk()

	dir, hub := keyOnly(t, dir), must(c.hub.Status()).Addrs[0]
	must(0, c.halfFill(dir).Close())
	phone = c.open(dir, tidewatch.Options{})
	ticket.Addrs = []string{stallingProxy(t, hub, 1<<20)} // It passes the enrolment, and no link after that.
	grant := must(phone.Join(t.Context(), ticket)).Op
	isVisible := func() bool { return must(phone.Op(t.Context(), grant)).Status != tidewatch.Waiting }
	wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
	if isVisible() {
		t.Fatalf("the join is over with %d operations", must(phone.Status()).Position)
	}
	must(0, phone.AddPeer(hub))
	eventually(t, "the grant is visible", isVisible)
	if got, want := must(phone.Status()).Position, must(c.hub.Status()).Position; got < want {
		t.Errorf("the join is over with %d operations of %d", got, want)
	}
}

// wantWaitBeyondTheNorth catches a folder up in the north alone. It must then wait for the south, and only for that.
func (c *county) wantWaitBeyondTheNorth(dir string) {
	t, hub := c.t, must(c.hub.Status()).Addrs
	north := tidewatch.Options{Peers: hub, Follow: []string{"north"}}
	phone := c.open(dir, north)
	eventually(t, "the north is synced", func() bool {
		s, err := phone.Status()
		return err == nil && s.Synced && s.Reason == ""
	})
	must(0, errors.Join(phone.Close(), c.hub.Pause()))
	phone = c.open(dir, north)
	wantAnswer(t, phone)
	must(0, phone.Close())
	phone = c.open(dir, tidewatch.Options{Peers: hub})
	wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)

	must(0, errors.Join(c.hub.Resume(), phone.AddPeer(must(c.hub.Status()).Addrs[0])))
	wantAnswer(t, phone)
	wantRows(t, `[["north" 1] ["south" 2]]`, tasksOf(t, phone))
	if phone.IsPartlyRestored() {
		t.Error("it still counts as restored")
	}
}

func TestAnEmptyDiskThatWasFilledInOneGroupStillWaitsForTheOthers(t *testing.T) {
	c := newCounty(t)
	phone, dir := c.enrol("lead", "*")
	await(t, c.hub, must(addTask(t, phone, "south", "own")))
	must(0, phone.Close())
	c.wantWaitBeyondTheNorth(keyOnly(t, dir))
}

func TestACutLogThatWasRepairedInOneGroupStillWaitsForTheOthers(t *testing.T) {
	c := newCounty(t)
	phone, dir := c.enrol("lead", "*")
	await(t, phone, must(addTask(t, c.hub, "south", decaying)))
	must(0, phone.Close())
	decay(dir, decaying)
	must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log
	c.wantWaitBeyondTheNorth(dir)
}

// Nothing has been written in the north, and the only other peer is of the south.
func TestTwoNewDevicesOfAGroupDoNotWaitForEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	firstDir, secondDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	must(0, c.hub.Close())
	south := must(outsider.Status()).Addrs[0]
	first := c.open(firstDir, tidewatch.Options{Peers: []string{south}})
	second := c.open(secondDir, tidewatch.Options{Peers: []string{south, must(first.Status()).Addrs[0]}})
	wantAnswer(t, first)
	wantAnswer(t, second)
}

// A member of the south brings the whole root, and the only carrier of the north stalls.
func TestAnEmptyDiskDoesNotAnswerFromAPartOfAGroup(t *testing.T) {
	c, dir := newHub(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY own ON tasks USING (has_role('clerk', org));`), t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	outsider, _ := c.enrol("clerk", "south")
	for i := range bulkNotes {
		must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, strings.Repeat("x", bulkNoteBytes)))
	}
	phone := c.halfFill(dir)
	must(0, phone.AddPeer(must(outsider.Status()).Addrs[0]))
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)
	must(0, phone.Close())
	phone = c.open(dir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	wantNoAnswer(t, phone, 3*limit.CatchUpPatience)

	must(0, phone.AddPeer(must(c.hub.Status()).Addrs[0]))
	wantAnswer(t, phone)
	wantRows(t, `[["north" 200]]`, tasksOf(t, phone))
}

// Both have the root from a member of the south, and half of the north.
func TestTwoHalfFilledDisksOfAGroupDoNotCallItSynced(t *testing.T) {
	c := newHub(t, clerksTasks)
	firstDir, secondDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(firstDir).Close())
	must(0, c.halfFill(secondDir).Close())
	must(0, c.hub.Close())
	south := must(outsider.Status()).Addrs[0]
	first := c.open(firstDir, tidewatch.Options{Peers: []string{south}})
	second := c.open(secondDir, tidewatch.Options{Peers: []string{south, must(first.Status()).Addrs[0]}})
	brief, cancel := context.WithTimeout(t.Context(), 6*limit.CatchUpPatience)
	defer cancel()
	if second.Ready(brief) != nil {
		return
	}
	if answer := must(second.Query(t.Context(), `SELECT count(*) FROM tasks`)); len(answer.UnsyncedGroups) == 0 {
		wantRows(t, `[[200]]`, answer)
	}
}

const clerksTasks = `CREATE ROLE clerk GRANTED BY founder;
	CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
	CREATE POLICY own ON tasks USING (has_role('clerk', org));`

// newClerk returns an empty folder whose key has a grant in each of some groups.
func (c *county) newClerk(groups ...string) (dir string) {
	dir = c.t.TempDir()
	for _, group := range groups {
		c.grant(must(tidewatch.DeviceKey(dir)), "clerk", group)
	}
	return dir
}

func (c *county) addNorthernBulk() {
	for i := range bulkNotes {
		must(c.hub.Exec(c.t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, strings.Repeat("x", bulkNoteBytes)))
	}
}

// wantAllOrNoAnswer fails if a replica becomes ready within some time with only a part of the northern bulk.
func wantAllOrNoAnswer(t *testing.T, db *tidewatch.DB, wait time.Duration) {
	t.Helper()
	brief, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	if db.Ready(brief) == nil {
		wantRows(t, `[[200]]`, must(db.Query(t.Context(), `SELECT count(*) FROM tasks WHERE org = 'north'`)))
	}
}

// A new device has given up on the north, and then fetches the half of it that another has.
func TestAHalfFilledDiskIsNotFilledByItsOwnHalf(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(halfDir).Close())
	must(0, c.hub.Close())
	south := must(outsider.Status()).Addrs[0]
	newcomer := c.open(newDir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(t, newcomer)

	phone := c.open(halfDir, tidewatch.Options{Peers: []string{south, must(newcomer.Status()).Addrs[0]}})
	wantAllOrNoAnswer(t, phone, 6*limit.CatchUpPatience)
}

// The folder is filled in the south, and its download of the north is cut off.
func TestAnOfflineFolderDoesNotAnswerFromAPartOfItsSecondGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north", "south")
	c.addNorthernBulk()
	phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, phone)
	must(0, phone.Close())
	must(0, c.halfFill(dir).Close())
	wantAllOrNoAnswer(t, c.open(dir, tidewatch.Options{Offline: true}), time.Second)
}

// The new device's only peer has left the north, and hands all of it over.
func TestAnEmptyDiskThatIsHandedAGroupAnswers(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir, leaverDir := c.newClerk("north"), c.newClerk("north", "south")
	written := must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 1, '')`))
	leaver := c.open(leaverDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, leaver)
	await(t, leaver, written)
	must(0, leaver.Close())
	must(0, c.hub.Close())
	leaver = c.open(leaverDir, tidewatch.Options{Follow: []string{"south"}})
	wantAnswer(t, leaver)

	phone := c.open(newDir, tidewatch.Options{Peers: must(leaver.Status()).Addrs})
	wantAnswer(t, phone)
	wantRows(t, `[["north" 1]]`, tasksOf(t, phone))
}

func TestAHalfFilledFolderGivesNoBackup(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "*")
	c.addBulk()
	must(0, c.halfFill(dir).Close())
	phone := c.open(dir, tidewatch.Options{Offline: true})
	if err := phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}); !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Fatalf("the export of a part ends with %v", err)
	}
	must(0, phone.Close())
	phone = c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, phone)
	must(0, phone.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
}

// No device that has had the north is ever met, so its members have only each other.
func TestTheMembersOfAGroupWithNoKnownSourceFillEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	firstDir, secondDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	must(0, c.hub.Close())
	c.hub = c.open(firstDir, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	wantAnswer(t, c.hub)
	c.addNorthernBulk()
	must(0, c.halfFill(secondDir).Close())

	second := c.open(secondDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, second)
	wantRows(t, `[["north" 200]]`, tasksOf(t, second))
}

// Each has the whole of one group and a part of the other, and there is nobody else.
func TestTwoHalfFilledDisksCompleteEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	dirs := map[string]string{"north": c.newClerk("north", "south"), "south": c.newClerk("north", "south")}
	for group := range dirs {
		for i := range bulkNotes {
			must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES (?, ?, ?)`, group, i, strings.Repeat("x", bulkNoteBytes)))
		}
	}
	for group, dir := range dirs {
		phone := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{group}})
		wantAnswer(t, phone)
		must(0, phone.Close())
		phone = c.halfFill(dir)
		eventually(t, "some of the other group has come", func() bool { return len(tasksOf(t, phone).Rows) == 2 })
		must(0, phone.Close())
	}
	must(0, c.hub.Close())
	first := c.open(dirs["north"], tidewatch.Options{})
	second := c.open(dirs["south"], tidewatch.Options{Peers: must(first.Status()).Addrs})
	for _, db := range []*tidewatch.DB{first, second} {
		wantAnswer(t, db)
		wantRows(t, `[["north" 200] ["south" 200]]`, tasksOf(t, db))
	}
}

// A clerk of the south is made a hub. That grant is in the root, and descends from nothing in the north.
func TestASecondJoinEndsOnlyWithAllThatTheInviterHas(t *testing.T) {
	for name, follow := range map[string][]string{"the inviter follows the north": nil, "it has left the north": {"south"}} {
		t.Run(name, func(t *testing.T) {
			c := newHub(t, clerksTasks)
			c.newClerk("north")
			c.addNorthernBulk()
			phone, _ := c.enrol("clerk", "south")
			if follow != nil {
				must(0, c.hub.Close())
				c.hub = c.open(c.dir, tidewatch.Options{Follow: follow, Peers: must(phone.Status()).Addrs})
				wantAnswer(t, c.hub)
			}
			ticket := must(c.hub.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"}))
			grant := must(phone.Join(t.Context(), ticket)).Op
			for deadline := time.Now().Add(convergence); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				if o, err := phone.Op(t.Context(), grant); err == nil && o.Status != tidewatch.Waiting {
					wantRows(t, `[["north" 200]]`, tasksOf(t, phone))
					return
				}
			}
			t.Fatal("the join does not end")
		})
	}
}

// The laptop becomes a hub by a file that has the root alone.
func TestAGroupThatWasGainedCountsAsUnfollowedUntilItHasBeenFetched(t *testing.T) {
	c := newCounty(t)
	laptop, dir := c.enrol("volunteer", "north")
	other, _ := c.enrol("coordinator", "north")
	must(0, laptop.Pause())
	sam := must(tidewatch.DeviceKey(t.TempDir()))
	c.grant(sam, "coordinator", "south")
	await(t, other, must(c.hub.Grant(t.Context(), tidewatch.Grant{Key: laptop.Key(), Role: "lead", Scope: "*"})))
	carry(t, other, laptop)
	wantCode(t, tidewatch.ErrForbidden, second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam})))
	must(0, laptop.Close())

	laptop = c.open(dir, tidewatch.Options{Offline: true})
	wantCode(t, tidewatch.ErrForbidden, second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam})))
	link(laptop, c.hub)
	eventually(t, "it can revoke", func() bool { return second(laptop.Revoke(t.Context(), tidewatch.Revocation{Key: sam})) == nil })
}

func exportOf(t *testing.T, db *tidewatch.DB) []byte {
	var file bytes.Buffer
	must(0, db.Export(t.Context(), &file, tidewatch.Holdings{}))
	return file.Bytes()
}

// importInto does what the command does in a folder that no serve has open.
func (c *county) importInto(dir string, file []byte) error {
	db := c.open(dir, tidewatch.Options{Offline: true})
	_, err := db.Import(c.t.Context(), bytes.NewReader(file), 0, nil)
	return errors.Join(err, db.Close())
}

func wantCutShort(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "cut short") {
		t.Fatalf("the import of half a file ends with %v", err)
	}
}

// passBy runs a folder beside some replicas for a moment, as a copy that waits for an absent peer.
func (c *county) passBy(dir string, others ...*tidewatch.DB) {
	options := tidewatch.Options{Copied: true, Peers: []string{"127.0.0.1:1"}}
	for _, db := range others {
		options.Peers = append(options.Peers, must(db.Status()).Addrs[0])
	}
	db := c.open(dir, options)
	wantNoAnswer(c.t, db, 3*time.Second)
	must(0, db.Close())
}

// leaveTheNorthToAMember stops the founder, who has nothing of the north. A member who has never met it writes
// the bulk there, and takes its place as the hub. The result is the address of a member of the south.
func (c *county) leaveTheNorthToAMember() (south string) {
	dir := c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	must(0, c.hub.Close())
	south = must(outsider.Status()).Addrs[0]
	c.hub = c.open(dir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(c.t, c.hub)
	c.addNorthernBulk()
	return south
}

func TestAFounderThatPassesByLeavesAGroupAsItWas(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir := c.newClerk("north")
	c.leaveTheNorthToAMember()
	c.passBy(c.dir, c.hub)

	phone := c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, phone)
	wantRows(t, `[["north" 200]]`, tasksOf(t, phone))
	eventually(t, "it is synced", func() bool { return must(phone.Status()).Synced })
}

// wantNoEcho links a half-filled folder to another, which has given up on the north.
func (c *county) wantNoEcho(halfDir, otherDir, south string) {
	other := c.open(otherDir, tidewatch.Options{Peers: []string{south}})
	wantAnswer(c.t, other)
	phone := c.open(halfDir, tidewatch.Options{Peers: []string{south, must(other.Status()).Addrs[0]}})
	wantAllOrNoAnswer(c.t, phone, 4*limit.CatchUpPatience)
}

func TestAHalfOfAGroupThatTheFounderNeverHadIsNotFilledByItself(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := c.newClerk("north"), c.newClerk("north")
	south := c.leaveTheNorthToAMember()
	must(0, c.halfFill(halfDir).Close())
	must(0, c.hub.Close())
	c.wantNoEcho(halfDir, newDir, south)
}

func TestAnImportThatHadNothingOfAGroupCompletesNoDownloadOfIt(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := c.newClerk("north"), c.newClerk("north")
	outsider, _ := c.enrol("clerk", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(halfDir).Close())
	must(0, c.hub.Close())
	must(0, c.importInto(newDir, exportOf(t, outsider)))
	c.wantNoEcho(halfDir, newDir, must(outsider.Status()).Addrs[0])
}

// wantPartRefused fails if a folder answers with no network, or gives a backup.
func (c *county) wantPartRefused(dir string) {
	c.t.Helper()
	db := c.open(dir, tidewatch.Options{Offline: true})
	wantNoAnswer(c.t, db, time.Second)
	wantCode(c.t, tidewatch.ErrCatchingUp, db.Export(c.t.Context(), io.Discard, tidewatch.Holdings{}))
	must(0, db.Close())
}

func TestAFirstImportThatFailsLeavesAPartUntilAFileOrAPeerBringsTheRest(t *testing.T) {
	c := newHub(t, clerksTasks)
	byFile, byPeer := c.newClerk("north"), c.newClerk("north")
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
	for _, dir := range []string{byFile, byPeer} {
		wantCutShort(t, c.importInto(dir, file[:len(file)/2]))
		c.wantPartRefused(dir)
	}
	must(0, c.importInto(byFile, file))
	must(0, c.hub.Close())
	first := c.open(byFile, tidewatch.Options{})
	second := c.open(byPeer, tidewatch.Options{Peers: must(first.Status()).Addrs})
	for _, db := range []*tidewatch.DB{first, second} {
		wantAnswer(t, db)
		wantRows(t, `[["north" 200]]`, tasksOf(t, db))
		exportOf(t, db)
	}
}

func TestAnOlderFileDoesNotFinishAFirstImportThatWasCutShort(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	older := exportOf(t, c.hub)
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
	wantCutShort(t, c.importInto(dir, file[:len(file)/2]))
	must(0, c.importInto(dir, older))
	c.wantPartRefused(dir)
	must(0, c.importInto(dir, file))
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}

// The file is well formed, but lacks an operation, so all that descend from that are refused.
func TestAFirstImportWithRefusalsLeavesAPart(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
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
	must(0, c.importInto(dir, spoilt.Bytes()))
	c.wantPartRefused(dir)
	must(0, c.importInto(dir, file))
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}

func TestAHalfFilledFolderWaitsWithoutItsListOfPeers(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	must(0, os.Remove(filepath.Join(dir, "peers.json")))
	c.wantPartRefused(dir)
}

// One device left the north after its first row, and the other after its last.
func TestAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, earlyDir, lateDir := c.newClerk("north"), c.newClerk("north", "south"), c.newClerk("north", "south")
	visit := func(dir string) {
		db := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
		wantAnswer(t, db)
		must(0, db.Close())
	}
	must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	visit(earlyDir)
	c.addNorthernBulk()
	visit(lateDir)
	must(0, c.halfFill(halfDir).Close())
	must(0, c.hub.Close())

	narrowed := tidewatch.Options{Follow: []string{"south"}}
	early, late := c.open(earlyDir, narrowed), c.open(lateDir, narrowed)
	phone := c.open(halfDir, tidewatch.Options{Peers: must(early.Status()).Addrs})
	wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
	must(0, phone.AddPeer(must(late.Status()).Addrs[0]))
	wantAnswer(t, phone)
	wantRows(t, `[["north" 201]]`, tasksOf(t, phone))
}

// A first import is cut short, and the rest comes in a file that leaves out what the device holds.
func TestTheRestOfAFirstImportFinishesIt(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
	wantCutShort(t, c.importInto(dir, file[:len(file)/2]))
	phone := c.open(dir, tidewatch.Options{Offline: true})
	var rest bytes.Buffer
	must(0, c.hub.Export(t.Context(), &rest, must(phone.Holdings())))
	must(0, phone.Close())
	must(0, c.importInto(dir, rest.Bytes()))
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}

// A first download is cut off, and a whole export is then carried to the device.
func TestAWholeFileFinishesAFirstDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	must(0, c.importInto(dir, exportOf(t, c.hub)))
	wantAnswer(t, c.open(dir, tidewatch.Options{Offline: true}))
}

// A folder with half of the north has settled for the south. Its export then fills another folder of the same device.
func TestAPartThatIsExportedAndImportedCompletesNoDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir, halfDir := c.newClerk("north", "south"), c.newClerk("north")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	must(0, c.halfFill(halfDir).Close())
	narrowed := c.open(dir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, narrowed)
	file := exportOf(t, narrowed)
	must(0, narrowed.Close())
	must(0, c.hub.Close())

	dir = keyOnly(t, dir)
	must(0, c.importInto(dir, file))
	restored := c.open(dir, tidewatch.Options{})
	phone := c.open(halfDir, tidewatch.Options{Peers: must(restored.Status()).Addrs})
	wantAllOrNoAnswer(t, phone, 4*limit.CatchUpPatience)
}

// None of the files comes from a device that has the whole of what the folder has begun.
func TestAFileThatIsOlderOrIsItselfAPartFinishesNoDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir, otherDir, emptyDir := c.newClerk("north"), c.newClerk("north"), c.newClerk("north")
	early := c.open(c.newClerk("north"), tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, early)
	must(0, early.Pause())
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	must(0, c.halfFill(otherDir).Close())
	other := c.open(otherDir, tidewatch.Options{Offline: true})
	restFor := func(dir string, from *tidewatch.DB) []byte {
		db := c.open(dir, tidewatch.Options{Offline: true})
		var file bytes.Buffer
		must(0, errors.Join(from.Export(t.Context(), &file, must(db.Holdings())), db.Close()))
		return file.Bytes()
	}
	var forAnother bytes.Buffer
	must(0, c.hub.Export(t.Context(), &forAnother, must(c.hub.Holdings())))
	for _, file := range [][]byte{exportOf(t, early), restFor(dir, early), forAnother.Bytes(), restFor(dir, other)} {
		must(0, c.importInto(dir, file))
		c.wantPartRefused(dir)
	}
	must(0, c.importInto(emptyDir, restFor(emptyDir, other)))
	c.wantPartRefused(emptyDir)

	for _, dir := range []string{dir, emptyDir} {
		must(0, c.importInto(dir, restFor(dir, c.hub)))
		phone := c.open(dir, tidewatch.Options{Offline: true})
		wantAnswer(t, phone)
		wantRows(t, `[["north" 200]]`, tasksOf(t, phone))
	}
}

// The founder has left the north. A clerk of the south is given that, and writes there before all of it has been handed over.
func TestAWriteDuringAHandoverDoesNotKeepItFromCompletingTheDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir := c.newClerk("north")
	clerk, dir := c.enrol("clerk", "south")
	must(0, clerk.Close())
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	c.addNorthernBulk()
	must(0, c.hub.Close())
	c.hub = c.open(c.dir, tidewatch.Options{Follow: []string{"south"}})
	hub := must(c.hub.Status()).Addrs[0]

	clerk = c.halfFill(dir)
	wantAnswer(t, clerk)
	must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	must(0, clerk.Close())
	clerk = c.open(dir, tidewatch.Options{Peers: []string{hub}})
	wantAnswer(t, clerk)
	eventually(t, "all of the north has come", func() bool {
		return must(clerk.Status()).Position > must(c.hub.Status()).Position
	})

	wantAnswer(t, c.open(newDir, tidewatch.Options{Peers: []string{hub, must(clerk.Status()).Addrs[0]}}))
}

// A clerk has half of the north from one leaver, and writes there. Another, who left after the first row, hands that over.
func TestAWriteDoesNotHideThatAHandoverLacksWhatHadCome(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir, earlyDir := c.newClerk("north"), c.newClerk("north", "south")
	clerk, dir := c.enrol("clerk", "south")
	must(0, clerk.Close())
	c.grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -2, '')`))
	early := c.open(earlyDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, early)
	must(0, early.Close())
	c.addNorthernBulk()
	must(0, c.hub.Close())
	narrowed := tidewatch.Options{Follow: []string{"south"}}
	c.hub = c.open(c.dir, narrowed)
	clerk = c.halfFill(dir)
	wantAnswer(t, clerk)
	must(clerk.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`))
	must(0, errors.Join(clerk.Close(), c.hub.Close()))

	early = c.open(earlyDir, narrowed)
	clerk = c.open(dir, tidewatch.Options{Peers: must(early.Status()).Addrs})
	wantAnswer(t, clerk)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(clerk.Status()).Addrs}), 3*limit.CatchUpPatience)
}

// The device was enrolled with a grant and no ticket, and made its backup before its first write.
func TestADeviceWithNoTicketWaitsAfterAnExportOlderThanItsFirstWrite(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.enrol("clerk", "*")
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	await(t, c.hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	hub := must(c.hub.Status()).Addrs
	must(0, errors.Join(phone.Close(), c.hub.Pause()))

	restored := keyOnly(t, dir)
	phone = c.open(restored, tidewatch.Options{Offline: true})
	must(phone.Import(t.Context(), &backup, 0, nil))
	must(0, phone.Close())
	wantNoAnswer(t, c.open(restored, tidewatch.Options{Peers: hub}), 3*limit.CatchUpPatience)
}

// The first download is cut off, and a run that follows only the north imports all that the hub has.
func TestAWholeFileFinishesANarrowedDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	narrowed := tidewatch.Options{Offline: true, Follow: []string{"north"}}
	phone := c.open(dir, narrowed)
	must(phone.Import(t.Context(), bytes.NewReader(exportOf(t, c.hub)), 0, nil))
	brief, cancel := context.WithTimeout(t.Context(), 2*limit.CatchUpPatience)
	defer cancel()
	if phone.Ready(brief) != nil {
		t.Fatalf("it does not answer: %s", must(phone.Status()).Reason)
	}
	must(0, phone.Close())

	phone = c.open(dir, narrowed)
	wantAnswer(t, phone)
	wantRows(t, `[["north" 200]]`, tasksOf(t, phone))
}

// The folder has half of the north. A run that follows only the south imports a file whose writer had no more of the north.
func TestAFileThatFinishesANarrowedDownloadCompletesNoOtherGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := c.newClerk("north", "south")
	c.addNorthernBulk()
	must(0, c.halfFill(dir).Close())
	other := c.open(backUp(t, dir), tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Follow: []string{"south"}})
	wantAnswer(t, other)

	phone := c.open(dir, tidewatch.Options{Offline: true, Follow: []string{"south"}})
	must(phone.Import(t.Context(), bytes.NewReader(exportOf(t, other)), 0, nil))
	must(0, phone.Close())
	c.wantPartRefused(dir)
}

// The exporter follows only the south, and has not heard of the phone's grant there, which is its second.
func TestAnExportHasEveryGroupThatTheHoldingsShowAGrantIn(t *testing.T) {
	c := newHub(t, clerksTasks)
	c.newClerk("north", "south") // A group's first grant is in the root.
	exporter, _ := c.enrol("clerk", "south")
	must(0, exporter.Pause())
	must(exporter.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, '')`))
	phone := c.open(c.newClerk("north", "south"), tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	eventually(t, "the phone has both grants", func() bool {
		return must(phone.Status()).Position == must(c.hub.Status()).Position
	})
	wantAnswer(t, phone)

	var file bytes.Buffer
	must(0, exporter.Export(t.Context(), &file, must(phone.Holdings())))
	must(phone.Import(t.Context(), &file, 0, nil))
	wantRows(t, `[["south" 1]]`, tasksOf(t, phone))
}

// A member that had begun a download comes back with an empty disk, and fetches the part. The founder has the rest, and is away.
func TestASourceThatHasLostItsDiskCompletesNoDownload(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir := c.newClerk("north")
	member, dir := c.enrol("clerk", "north")
	c.addNorthernBulk()
	await(t, member, must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, '')`)))
	must(0, c.hub.Close())
	c.hub = member
	must(0, errors.Join(c.halfFill(halfDir).Close(), member.Close()))

	half := c.open(halfDir, tidewatch.Options{})
	wiped := c.open(keyOnly(t, dir), tidewatch.Options{Peers: must(half.Status()).Addrs})
	wantNoAnswer(t, half, 5*limit.CatchUpPatience)
	wantNoAnswer(t, wiped, time.Second)
}

// The folder's part came from a file, so nothing says who has the rest.
func TestAPartFromAFileIsNotFilledByItsOwnEcho(t *testing.T) {
	c := newHub(t, clerksTasks)
	cutDir, newDir := c.newClerk("north"), c.newClerk("north")
	c.addNorthernBulk()
	file := exportOf(t, c.hub)
	wantCutShort(t, c.importInto(cutDir, file[:len(file)/2]))
	cut := c.open(cutDir, tidewatch.Options{})
	newcomer := c.open(newDir, tidewatch.Options{Peers: must(cut.Status()).Addrs})
	wantNoAnswer(t, newcomer, 3*limit.CatchUpPatience)
	wantNoAnswer(t, cut, time.Second)
}

// A member's log is cut in the middle of the bulk, and it is asked for what a new device lacks.
func TestTheFileOfACutLogFillsNoFolder(t *testing.T) {
	c := newHub(t, clerksTasks)
	newDir := c.newClerk("north")
	member, dir := c.enrol("clerk", "north")
	for id, body := range []string{"before", decaying, "after"} {
		await(t, member, must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body)))
	}
	must(0, member.Close())
	decay(dir, decaying)
	must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log

	key := must(tidewatch.DeviceKey(newDir))
	var file bytes.Buffer
	must(0, c.open(dir, tidewatch.Options{Offline: true}).Export(t.Context(), &file, tidewatch.Holdings{Key: &key}))
	must(0, c.importInto(newDir, file.Bytes()))
	c.wantPartRefused(newDir)

	phone := c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, phone)
	wantRows(t, `[["north" 3]]`, tasksOf(t, phone))
}

// A second hub gets its first tasks of the north from a cut log. It also has some of the south, which no northern file covers.
func TestAFileWithTheRestCompletesAGroupThatACutLogBegan(t *testing.T) {
	c := newHub(t, clerksTasks)
	hubDir, memberDir, newDir := c.newClerk("*"), c.newClerk("north"), c.newClerk("north")
	offline := tidewatch.Options{Offline: true}
	stick := func(from *tidewatch.DB, except tidewatch.Holdings) []byte {
		var file bytes.Buffer
		must(0, from.Export(t.Context(), &file, except))
		return file.Bytes()
	}
	c.newClerk("south")
	must(c.hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, 'other')`))
	must(0, c.importInto(hubDir, exportOf(t, c.hub)))
	must(0, c.importInto(memberDir, stick(c.hub, tidewatch.Holdings{Key: new(must(tidewatch.DeviceKey(memberDir)))})))
	member := c.open(memberDir, offline)
	var backups [][]byte
	for id, body := range []string{"first", "before", decaying, "after"} {
		must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, id, body))
		backups = append(backups, exportOf(t, member))
	}
	must(0, member.Close())
	decay(memberDir, decaying)
	must(0, os.Remove(filepath.Join(memberDir, "tables.db"))) // so that the start reads the whole log
	hubKey, newKey := must(tidewatch.DeviceKey(hubDir)), must(tidewatch.DeviceKey(newDir))
	must(0, c.importInto(hubDir, stick(c.open(memberDir, offline), tidewatch.Holdings{Key: &hubKey})))

	passOn := func(backup []byte) {
		hub := c.open(hubDir, offline)
		must(hub.Import(t.Context(), bytes.NewReader(backup), 0, nil))
		must(0, c.importInto(newDir, stick(hub, tidewatch.Holdings{Key: &newKey})))
		must(0, hub.Close())
	}
	passOn(backups[0]) // It is older than the part.
	c.wantPartRefused(newDir)

	passOn(backups[3])
	phone := c.open(newDir, tidewatch.Options{})
	wantAnswer(t, phone)
	wantRows(t, `[["north" 4]]`, tasksOf(t, phone))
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
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	north, _ := c.enrol("clerk", "north")
	must(0, c.importInto(southDir, exportOf(t, c.hub)))
	south := c.open(southDir, tidewatch.Options{Offline: true})
	for id, body := range tasks {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		carry(t, south, c.hub)
	}
	must(0, c.hub.Close())
	decay(c.dir, decaying)
	must(0, os.Remove(filepath.Join(c.dir, "tables.db"))) // so that the start reads the whole log
	if isUnindexed {
		must(0, os.Remove(filepath.Join(c.dir, "ops.checkpoint")))
		for id := range tasks {
			must(north.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, 'new')`, id))
		}
	}

	c.hub = c.open(c.dir, tidewatch.Options{Peers: must(north.Status()).Addrs})
	wantAnswer(t, c.hub)
	newcomer := c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantNoAnswer(t, newcomer, 3*limit.CatchUpPatience)
	wantCode(t, tidewatch.ErrCatchingUp, c.hub.Export(t.Context(), io.Discard, tidewatch.Holdings{}))
	if second(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: south.Key()})) == nil {
		t.Fatal("it revokes a key whose work it has lost")
	}

	carry(t, south, c.hub)
	wantAnswer(t, newcomer)
	wantRows(t, `[["south" 3]]`, tasksOf(t, newcomer))
	eventually(t, "the hub is synced", func() bool { return must(c.hub.Status()).Synced })
}

// loseSouthsTail brings the hub three rows of the south by file, closes it, and damages the last.
func (c *county) loseSouthsTail(t *testing.T, southDir string) {
	must(0, c.importInto(southDir, exportOf(t, c.hub)))
	south := c.open(southDir, tidewatch.Options{Offline: true})
	for id, body := range []string{"first", "before", decaying} {
		must(south.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', ?, ?)`, id, body))
		carry(t, south, c.hub)
	}
	must(0, c.hub.Close())
	decay(c.dir, decaying)
	must(0, os.Remove(filepath.Join(c.dir, "tables.db"))) // so that the start reads the whole log
}

// The member has been off since before all three rows, so it has less than the hub has kept.
func TestAStaleMemberDoesNotEndAHubsRepair(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	stale, staleDir := c.enrol("clerk", "south")
	wantAnswer(t, stale)
	must(0, stale.Close())
	c.loseSouthsTail(t, southDir)

	c.hub = c.open(c.dir, tidewatch.Options{})
	c.open(staleDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs})
	wantAnswer(t, c.hub)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 4*limit.CatchUpPatience)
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
		if name := filepath.Base(path); name != "ops.log" && name != "ops.latest" && !strings.HasPrefix(name, "ops.times") {
			must(0, os.Remove(path))
		}
	}
}

func repairWithoutACancelledOperation(t *testing.T, alsoDamage func(dir string)) {
	c := newHub(t, clerksTasks)
	thiefDir := c.newClerk("south")
	member, _ := c.enrol("clerk", "south")
	must(0, c.importInto(thiefDir, exportOf(t, c.hub)))
	thief := c.open(thiefDir, tidewatch.Options{Offline: true})
	await(t, c.hub, must(member.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 1, 'honest')`)))
	must(c.hub.Revoke(t.Context(), tidewatch.Revocation{Key: thief.Key()}))
	must(thief.Exec(t.Context(), `INSERT INTO tasks VALUES ('south', 2, ?)`, decaying))
	carry(t, thief, c.hub)
	carry(t, thief, member)
	must(0, c.hub.Close())
	decay(c.dir, decaying)
	must(0, os.Remove(filepath.Join(c.dir, "tables.db"))) // so that the start reads the whole log
	alsoDamage(c.dir)

	c.hub = c.open(c.dir, tidewatch.Options{Peers: must(member.Status()).Addrs})
	eventually(t, "the hub is synced", func() bool { return must(c.hub.Status()).Synced })
}

// The hub follows only the north for one run, which can bring back nothing of the south.
func TestANarrowedRunDoesNotEndTheRepairOfAnotherGroup(t *testing.T) {
	c := newHub(t, clerksTasks)
	southDir, newDir := c.newClerk("south"), c.newClerk("south")
	north, _ := c.enrol("clerk", "north")
	c.loseSouthsTail(t, southDir)

	peers := must(north.Status()).Addrs
	c.hub = c.open(c.dir, tidewatch.Options{Peers: peers, Follow: []string{"north"}})
	wantAnswer(t, c.hub)
	eventually(t, "the north is synced", func() bool { return must(c.hub.Status()).Synced })
	must(0, c.hub.Close())

	c.hub = c.open(c.dir, tidewatch.Options{Peers: peers})
	wantAnswer(t, c.hub)
	wantNoAnswer(t, c.open(newDir, tidewatch.Options{Peers: must(c.hub.Status()).Addrs}), 4*limit.CatchUpPatience)
}

// Nobody vouches for a former member, and it would fork its key if it answered and were then reinstated.
func TestARevokedDeviceThatIsRestoredSaysWhyItWaits(t *testing.T) {
	c := newCounty(t)
	phone, dir := c.enrol("lead", "*")
	await(t, c.hub, must(addTask(t, phone, "south", "own")))
	key := phone.Key()
	must(0, phone.Close())
	revocation := *must(c.hub.Do(t.Context(), tidewatch.Action{Revoke: &tidewatch.Revocation{Key: key}})).Op

	phone = c.open(keyOnly(t, dir), tidewatch.Options{Peers: must(c.hub.Status()).Addrs, Copied: true})
	eventually(t, "it says that it is revoked", func() bool { return strings.Contains(must(phone.Status()).Reason, "its key has been revoked") })
	must(c.hub.Do(t.Context(), tidewatch.Action{Withdraw: &revocation}))
	wantAnswer(t, phone)
}
