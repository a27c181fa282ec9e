package catchup_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

const bulkNotes, bulkNoteBytes = 200, 4000

// newHub founds a database, and starts its founder.
func newHub(t *testing.T, schema string) *County {
	dir := t.TempDir()
	fakeclock.Parallel(t)
	c := &County{T: t, Dir: dir, Id: must(tidewatch.Init(dir, schema))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	return c
}

func addBulk(c *County) {
	for i := range bulkNotes {
		addNote(c.T, c.Hub, i, Noise(bulkNoteBytes))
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
	fakeclock.Test(t, testTwoEmptyDisksDoNotVouchForEachOther)
}

func testTwoEmptyDisksDoNotVouchForEachOther(t *testing.T) {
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
	fakeclock.Test(t, testAHalfFilledFolderWaitsHoweverItIsOpened)
}

func testAHalfFilledFolderWaitsHoweverItIsOpened(t *testing.T) {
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
	isVisible := func() bool { return must(phone.StaleOp(t.Context(), grant)).Status != tidewatch.Waiting }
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
	fakeclock.Test(t, testAnEmptyDiskThatWasFilledInOneGroupStillWaitsForTheOthers)
}

func testAnEmptyDiskThatWasFilledInOneGroupStillWaitsForTheOthers(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	Await(t, c.Hub, must(AddTask(t, phone, "south", "own")))
	must(0, phone.Close())
	wantWaitBeyondTheNorth(c, keyOnly(t, dir))
}

func TestACutLogThatWasRepairedInOneGroupStillWaitsForTheOthers(t *testing.T) {
	fakeclock.Test(t, testACutLogThatWasRepairedInOneGroupStillWaitsForTheOthers)
}

func testACutLogThatWasRepairedInOneGroupStillWaitsForTheOthers(t *testing.T) {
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
	fakeclock.Test(t, testAnEmptyDiskDoesNotAnswerFromAPartOfAGroup)
}

func testAnEmptyDiskDoesNotAnswerFromAPartOfAGroup(t *testing.T) {
	c, dir := newHub(t, `CREATE ROLE clerk GRANTED BY founder;
		CREATE TABLE tasks (org TEXT, id INTEGER, body TEXT, PRIMARY KEY (org, id)) PARTITION BY (org);
		CREATE POLICY own ON tasks USING (has_role('clerk', org));`), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(dir)), "clerk", "north")
	outsider, _ := c.Enrol("clerk", "south")
	for i := range bulkNotes {
		must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, Noise(bulkNoteBytes)))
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
	fakeclock.Test(t, testTwoHalfFilledDisksOfAGroupDoNotCallItSynced)
}

func testTwoHalfFilledDisksOfAGroupDoNotCallItSynced(t *testing.T) {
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
		must(c.Hub.Exec(c.T.Context(), `INSERT INTO tasks VALUES ('north', ?, ?)`, i, Noise(bulkNoteBytes)))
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
	fakeclock.Test(t, testAHalfFilledDiskIsNotFilledByItsOwnHalf)
}

func testAHalfFilledDiskIsNotFilledByItsOwnHalf(t *testing.T) {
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
	fakeclock.Test(t, testAnEmptyDiskThatIsHandedAGroupAnswers)
}

func testAnEmptyDiskThatIsHandedAGroupAnswers(t *testing.T) {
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

// No device that has had the north is ever met, so its members have only each other.
func TestTheMembersOfAGroupWithNoKnownSourceFillEachOther(t *testing.T) {
	fakeclock.Test(t, testTheMembersOfAGroupWithNoKnownSourceFillEachOther)
}

func testTheMembersOfAGroupWithNoKnownSourceFillEachOther(t *testing.T) {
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
	fakeclock.Test(t, testTwoHalfFilledDisksCompleteEachOther)
}

func testTwoHalfFilledDisksCompleteEachOther(t *testing.T) {
	c := newHub(t, clerksTasks)
	dirs := map[string]string{"north": newClerk(c, "north", "south"), "south": newClerk(c, "north", "south")}
	for group := range dirs {
		for i := range bulkNotes {
			must(c.Hub.Exec(t.Context(), `INSERT INTO tasks VALUES (?, ?, ?)`, group, i, Noise(bulkNoteBytes)))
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
	fakeclock.Test(t, testAFounderThatPassesByLeavesAGroupAsItWas)
}

func testAFounderThatPassesByLeavesAGroupAsItWas(t *testing.T) {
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
	fakeclock.Test(t, testAHalfOfAGroupThatTheFounderNeverHadIsNotFilledByItself)
}

func testAHalfOfAGroupThatTheFounderNeverHadIsNotFilledByItself(t *testing.T) {
	c := newHub(t, clerksTasks)
	halfDir, newDir := newClerk(c, "north"), newClerk(c, "north")
	south := leaveTheNorthToAMember(c)
	must(0, halfFill(c, halfDir).Close())
	must(0, c.Hub.Close())
	wantNoEcho(c, halfDir, newDir, south)
}

func TestAHalfFilledFolderWaitsWithoutItsListOfPeers(t *testing.T) {
	c := newHub(t, clerksTasks)
	dir := newClerk(c, "north")
	addNorthernBulk(c)
	must(0, halfFill(c, dir).Close())
	must(0, os.Remove(filepath.Join(dir, "peers.json")))
	wantPartRefused(c, dir)
}

// A member that had begun a download comes back with an empty disk, and fetches the part. The founder has the rest, and is away.
func TestASourceThatHasLostItsDiskCompletesNoDownload(t *testing.T) {
	fakeclock.Test(t, testASourceThatHasLostItsDiskCompletesNoDownload)
}

func testASourceThatHasLostItsDiskCompletesNoDownload(t *testing.T) {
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

func TestFollowersThatHaveAllLeftAGroupOnceSyncItAgain(t *testing.T) {
	c := newHub(t, clerksTasks)
	newClerk(c, "north", "south")
	other, otherDir := c.Enrol("clerk", "*")
	must(0, errors.Join(OnlyNorth(c, c.Hub, c.Dir).Close(), OnlyNorth(c, other, otherDir).Close()))
	hub := c.Open(c.Dir, tidewatch.Options{})
	Link(c.Open(otherDir, tidewatch.Options{}), hub)
	Eventually(t, "the root is synced", func() bool { return must(hub.Status()).Synced })
	Within(t, 10*time.Second, "the south is synced", func() bool { return len(TasksOf(t, hub).UnsyncedGroups) == 0 })
}
