package catchup_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// restoreBesideTwoMembers restores a phone that has one note, and has written a second that only the hub has. The hub is away.
// The copy has lost its list of recent peers, as if the hub had long been away when the copy was made.
func restoreBesideTwoMembers(c *County) (phone *tidewatch.DB) {
	t := c.T
	phone, dir := c.Enrol("clerk", "*")
	one, _ := c.Enrol("clerk", "*")
	other, _ := c.Enrol("clerk", "*")
	earlier := addNote(t, phone, 1, "earlier")
	awaitAck(t, phone)
	awaitOp(t, one, earlier)
	awaitOp(t, other, earlier)
	must(0, errors.Join(phone.Close(), one.Pause(), other.Pause()))
	backup := BackUp(t, dir)
	must(0, os.Remove(filepath.Join(backup, "peers.json")))
	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	addNote(t, phone, 2, "later")
	awaitAck(t, phone)
	must(0, errors.Join(phone.Close(), c.Hub.Pause(), one.Resume(), other.Resume()))

	phone = c.Open(backup, tidewatch.Options{Copied: true, Peers: slices.Concat(must(one.Status()).Addrs, must(other.Status()).Addrs)})
	wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
	if reason := must(phone.Status()).Reason; !strings.Contains(reason, c.Hub.Key().Short()) || !strings.Contains(reason, "--accept-old-disk") {
		t.Errorf("the refusal does not name the hub and the way out: %s", reason)
	}
	return phone
}

func TestACopyWaitsForEveryPeerThatHasEverKeptItsWrites(t *testing.T) {
	fakeclock.Test(t, testACopyWaitsForEveryPeerThatHasEverKeptItsWrites)
}

func testACopyWaitsForEveryPeerThatHasEverKeptItsWrites(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone := restoreBesideTwoMembers(c)
	Link(c.Hub, phone)
	wantAnswer(t, phone)
	WantRows(t, `[[2]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

func TestACopyThatItsOwnerAcceptsWithoutAnAbsentPeerLosesNothingAndIsTold(t *testing.T) {
	fakeclock.Test(t, testACopyThatItsOwnerAcceptsWithoutAnAbsentPeerLosesNothingAndIsTold)
}

func testACopyThatItsOwnerAcceptsWithoutAnAbsentPeerLosesNothingAndIsTold(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone := restoreBesideTwoMembers(c)
	must(0, phone.AcceptOldDisk(t.Context()))
	wantAnswer(t, phone)
	addNote(t, phone, 3, "by the copy")
	Link(c.Hub, phone)
	for _, db := range []*tidewatch.DB{phone, c.Hub} {
		Eventually(t, "all the writes show", func() bool {
			return len(must(db.Read(t.Context(), tidewatch.Query{SQL: `SELECT id FROM notes`, Stale: true})).Rows) == 3
		})
	}
	Eventually(t, "the phone says that it has forked", func() bool {
		return slices.ContainsFunc(must(phone.Status()).Alerts, func(a tidewatch.Alert) bool { return a.Kind == "forked" && a.Key == phone.Key() })
	})
}

// The option is left in a service's file after one restore. A command runs before the backup, and another after its restore.
func TestAnOptionThatIsLeftOnAcceptsNoLaterRestore(t *testing.T) {
	for name, standing := range map[string]tidewatch.Options{
		"accepts":      {AcceptOldDisk: true, Copied: true},
		"gives up too": {AcceptOldDisk: true, Copied: true, GiveUpLostWork: true},
	} {
		fakeclock.Run(t, name, func(t *testing.T) {
			c := newHub(t, clerksNotes)
			must(0, c.Hub.Close())
			hub := c.Open(c.Dir, standing)
			wantAnswer(t, hub)
			must(0, errors.Join(hub.Close(), c.Open(c.Dir, tidewatch.Options{AsTool: true}).Close()))
			restored := BackUp(t, c.Dir)
			must(0, c.Open(restored, tidewatch.Options{AsTool: true, Offline: true, Copied: true}).Close())

			hub = c.Open(restored, standing)
			wantNoAnswer(t, hub, limit.StartPatience+2*time.Second)
			if reason := must(hub.Status()).Reason; !strings.Contains(reason, "give it anew") {
				t.Errorf("the refusal does not say why the option is ignored: %s", reason)
			}
			must(0, hub.AcceptOldDisk(t.Context()))
			wantAnswer(t, hub)
		})
	}
}

// The hub is synced, and so looks at its links only once a second.
func TestACopyWaitsForAPeerThatHasSyncedOnlyBriefly(t *testing.T) {
	fakeclock.Test(t, testACopyWaitsForAPeerThatHasSyncedOnlyBriefly)
}

func testACopyWaitsForAPeerThatHasSyncedOnlyBriefly(t *testing.T) {
	c := newHub(t, clerksNotes)
	steady, _ := c.Enrol("clerk", "*")
	Eventually(t, "the hub is synced", func() bool { return must(c.Hub.Status()).Synced })
	brief, _ := c.Enrol("clerk", "*")
	key := brief.Key()
	must(0, brief.Close())
	Eventually(t, "the link has ended", func() bool { return len(must(c.Hub.Status()).Peers) == 1 })
	must(0, c.Hub.Close())

	hub := c.Open(c.Dir, tidewatch.Options{Copied: true, Peers: must(steady.Status()).Addrs})
	wantNoAnswer(t, hub, limit.StartPatience+2*time.Second)
	if reason := must(hub.Status()).Reason; !strings.Contains(reason, key.Short()) {
		t.Errorf("the refusal does not name that peer: %s", reason)
	}
}

func TestACopyDoesNotWaitForAPeerWhoseGrantWasCancelled(t *testing.T) {
	fakeclock.Test(t, testACopyDoesNotWaitForAPeerWhoseGrantWasCancelled)
}

func testACopyDoesNotWaitForAPeerWhoseGrantWasCancelled(t *testing.T) {
	c, ctx, puppetDir := newHub(t, sheltersAndTasks), t.Context(), t.TempDir()
	steady, _ := c.Enrol("clerk", "*")
	thief, _ := c.Enrol("lead", "*")
	Await(t, c.Hub, must(thief.Grant(ctx, tidewatch.Grant{Key: must(tidewatch.DeviceKey(puppetDir)), Role: "clerk", Scope: "*"})))
	puppet := c.Open(puppetDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	write := *must(c.Hub.Exec(ctx, `INSERT INTO shelters VALUES ('hall')`)).Op
	Eventually(t, "the puppet acknowledges a write", func() bool { return slices.Contains(must(c.Hub.Op(ctx, write)).AckedBy, puppet.Key()) })
	must(0, errors.Join(puppet.Close(), thief.Close()))
	must(c.Hub.Revoke(ctx, tidewatch.Revocation{Key: thief.Key(), KeepNone: true}))
	must(0, c.Hub.Close())
	wantAnswer(t, c.Open(c.Dir, tidewatch.Options{Copied: true, Peers: must(steady.Status()).Addrs}))
}

// The phone's write is with the hub, which is away, and in the file that the laptop's drop has left.
func TestACopyDoesNotGoByAPeerThatHasDroppedItsGroup(t *testing.T) {
	fakeclock.Test(t, testACopyDoesNotGoByAPeerThatHasDroppedItsGroup)
}

func testACopyDoesNotGoByAPeerThatHasDroppedItsGroup(t *testing.T) {
	c, ctx := newHub(t, sheltersAndTasks), t.Context()
	newClerk(c, "north")
	dir := newClerk(c, "south")
	laptop, laptopDir := c.Enrol("lead", "*")
	stale, _ := c.Enrol("clerk", "south")
	must(0, stale.Pause())
	write := func(id string) {
		phone := c.Open(dir, tidewatch.Options{Peers: must(laptop.Status()).Addrs})
		wantAnswer(t, phone)
		Await(t, c.Hub, must(phone.Exec(ctx, `INSERT INTO tasks VALUES ('south', ?, NULL)`, id)))
		awaitAck(t, phone)
		must(0, phone.Close())
	}
	write("earlier")
	backup := BackUp(t, dir)
	write("later")
	laptop = OnlyNorth(c, laptop, laptopDir, c.Hub)
	Eventually(t, "the south is dropped", func() bool { return laptop.DropGroup(ctx, "south") == nil })
	must(0, errors.Join(c.Hub.Pause(), stale.Resume()))
	Link(stale, laptop)

	phone := c.Open(backup, tidewatch.Options{Copied: true, Peers: must(stale.Status()).Addrs})
	Link(laptop, phone)
	wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
	must(0, laptop.Close())
	laptop = c.Open(laptopDir, tidewatch.Options{Peers: must(phone.Status()).Addrs})
	Link(laptop, c.Hub)
	wantAnswer(t, phone)
	WantRows(t, `[["south" 2]]`, TasksOf(t, phone))
}

// The hub comes back with only its key. A phone that is out of date links first, and the one with the hub's write is away.
func TestARestoredHubDoesNotGoByItsFirstCaller(t *testing.T) {
	fakeclock.Test(t, testARestoredHubDoesNotGoByItsFirstCaller)
}

func testARestoredHubDoesNotGoByItsFirstCaller(t *testing.T) {
	c := newHub(t, clerksNotes)
	keeper, _ := c.Enrol("clerk", "*")
	stale, _ := c.Enrol("clerk", "*")
	must(0, stale.Pause())
	awaitOp(t, keeper, addNote(t, c.Hub, 1, "saved"))
	must(0, errors.Join(keeper.Close(), c.Hub.Close()))
	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{})
	Link(stale, hub)
	wantNoAnswer(t, hub, time.Minute)
}

// The phone's write went through the relay to the hub, which is away. The phone and the relay are both restored, and a stale member links.
func TestACopyDoesNotGoByARelayThatWaitsItself(t *testing.T) {
	fakeclock.Test(t, testACopyDoesNotGoByARelayThatWaitsItself)
}

func testACopyDoesNotGoByARelayThatWaitsItself(t *testing.T) {
	c := newHub(t, clerksNotes)
	dir := newClerk(c, "*")
	relay, relayDir := c.Enrol("clerk", "*")
	stale, _ := c.Enrol("clerk", "*")
	other, _ := c.Enrol("clerk", "*")
	throughRelay := func(dir string, isCopied bool) *tidewatch.DB {
		return c.Open(dir, tidewatch.Options{Peers: must(relay.Status()).Addrs, Copied: isCopied})
	}
	phone := throughRelay(dir, false)
	wantAnswer(t, phone)
	awaitOp(t, stale, addNote(t, phone, 1, "earlier"))
	must(0, errors.Join(phone.Close(), relay.Close(), stale.Pause(), other.Pause()))
	oldPhone, oldRelay := BackUp(t, dir), BackUp(t, relayDir)
	relay = c.Open(relayDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	phone = throughRelay(dir, false)
	wantAnswer(t, phone)
	awaitOp(t, c.Hub, addNote(t, phone, 2, "saved"))
	must(0, errors.Join(phone.Close(), relay.Close(), c.Hub.Close()))

	relay = c.Open(oldRelay, tidewatch.Options{Copied: true})
	phone = throughRelay(oldPhone, true)
	Link(stale, phone)
	Link(other, phone)
	wantNoAnswer(t, phone, time.Minute)
}

// The copy is from before either phone was enrolled, and is given the address of the one that is out of date.
func TestACopyWaitsForAKeeperOfWhichOnlyAPeerHasItsWord(t *testing.T) {
	fakeclock.Test(t, testACopyWaitsForAKeeperOfWhichOnlyAPeerHasItsWord)
}

func testACopyWaitsForAKeeperOfWhichOnlyAPeerHasItsWord(t *testing.T) {
	c := newHub(t, clerksNotes)
	must(0, c.Hub.Close())
	backup := BackUp(t, c.Dir)
	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	newClerk(c, "*") // Nobody waits for a key that was never used.
	stale, staleDir := c.Enrol("clerk", "*")
	keeper, _ := c.Enrol("clerk", "*")
	awaitOp(t, stale, addNote(t, c.Hub, 1, "earlier"))
	must(0, stale.Close())
	awaitOp(t, keeper, addNote(t, c.Hub, 2, "later"))
	must(0, errors.Join(keeper.Pause(), c.Hub.Close()))

	stale = c.Open(staleDir, tidewatch.Options{})
	hub := c.Open(backup, tidewatch.Options{Copied: true, Peers: must(stale.Status()).Addrs})
	wantWaiting(t, hub, limit.StartPatience+2*time.Second, keeper.Key().Short())
	Link(keeper, hub)
	wantAnswer(t, hub)
	WantRows(t, `[[2]]`, must(hub.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

// The first caller left before the hub had ever been linked to the phone that has its write.
func TestAnEmptiedHubThatIsGivenNoAddressAsksEveryMember(t *testing.T) {
	fakeclock.Test(t, testAnEmptiedHubThatIsGivenNoAddressAsksEveryMember)
}

func testAnEmptiedHubThatIsGivenNoAddressAsksEveryMember(t *testing.T) {
	c := newHub(t, clerksNotes)
	keeperDir := newClerk(c, "*")
	stale, _ := c.Enrol("clerk", "*")
	must(0, stale.Pause())
	keeper := c.Open(keeperDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	awaitOp(t, keeper, addNote(t, c.Hub, 1, "saved"))
	must(0, errors.Join(keeper.Pause(), c.Hub.Close()))

	hub := c.Open(keyOnly(t, c.Dir), tidewatch.Options{})
	Link(stale, hub)
	wantWaiting(t, hub, limit.StartPatience+2*time.Second, keeper.Key().Short())
	Link(keeper, hub)
	wantAnswer(t, hub)
	WantRows(t, `[[1]]`, must(hub.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

func TestAKeyThatIsPutInAfterTheImportCountsAsRestored(t *testing.T) {
	fakeclock.Test(t, testAKeyThatIsPutInAfterTheImportCountsAsRestored)
}

func testAKeyThatIsPutInAfterTheImportCountsAsRestored(t *testing.T) {
	c, restored := newHub(t, clerksNotes), t.TempDir()
	phone, dir := c.Enrol("clerk", "*")
	backup := exportOf(t, phone)
	awaitOp(t, c.Hub, addNote(t, phone, 1, "later"))
	must(0, errors.Join(phone.Close(), c.Hub.Pause(), importInto(c, restored, backup)))
	must(0, os.WriteFile(filepath.Join(restored, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))

	phone = c.Open(restored, tidewatch.Options{})
	wantNoAnswer(t, phone, limit.StartPatience+2*time.Second)
	Link(phone, c.Hub)
	wantAnswer(t, phone)
	WantRows(t, `[[1]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

func TestACopyThatLacksItsMarksIsKnownForOne(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(0, errors.Join(phone.Close(), c.Hub.Close()))
	for _, leftOut := range []string{"origin*", "origin", "origin-stamp", "the contents of origin"} {
		backup := t.TempDir()
		must(0, os.CopyFS(backup, os.DirFS(dir)))
		if leftOut == "the contents of origin" {
			must(0, os.Truncate(filepath.Join(backup, "origin"), 0))
		}
		for _, path := range must(filepath.Glob(filepath.Join(backup, leftOut))) {
			must(0, os.Remove(path))
		}
		for range 2 {
			restored := OpenOffline(t, backup)
			wantNoAnswer(t, restored, 200*time.Millisecond)
			must(0, restored.Close())
		}
	}
	wantAnswer(t, OpenOffline(t, dir))
}

// The first release synced with members of other groups, whose grants and revocations this device never holds.
func TestAnIntactFolderInheritsNoKeeperThatIsNoMember(t *testing.T) {
	fakeclock.Test(t, testAnIntactFolderInheritsNoKeeperThatIsNoMember)
}

func testAnIntactFolderInheritsNoKeeperThatIsNoMember(t *testing.T) {
	c := newHub(t, clerksNotes)
	dir, outsider := newClerk(c, "*"), must(tidewatch.DeviceKey(t.TempDir())).String()
	must(0, importInto(c, dir, exportOf(t, c.Hub)))
	must(0, os.WriteFile(filepath.Join(dir, "peers.json"), []byte(`{"keys": ["`+outsider+`"], "keepers": ["`+outsider+`"]}`), 0o600))
	for _, isCopied := range []bool{false, true} {
		phone := c.Open(dir, tidewatch.Options{Copied: isCopied, Peers: must(c.Hub.Status()).Addrs})
		wantAnswer(t, phone)
		awaitLevel(t, phone)
		must(0, phone.Close())
	}
}

func TestABackupThatIsOnlyTriedOutDoesNotStopTheOriginal(t *testing.T) {
	fakeclock.Test(t, testABackupThatIsOnlyTriedOutDoesNotStopTheOriginal)
}

func testABackupThatIsOnlyTriedOutDoesNotStopTheOriginal(t *testing.T) {
	c := newHub(t, clerksNotes)
	desk, _ := c.Enrol("clerk", "*")
	away, _ := c.Enrol("clerk", "*")
	awaitOp(t, away, addNote(t, c.Hub, 1, "one"))
	time.Sleep(2 * time.Second) // for the hub to note that both have its writes
	must(0, errors.Join(away.Close(), c.Hub.Close()))
	toDesk := must(desk.Status()).Addrs
	drill := c.Open(BackUp(t, c.Dir), tidewatch.Options{Copied: true, Peers: toDesk})
	wantNoAnswer(t, drill, 2*limit.NoteGap)
	must(0, drill.Close())
	wantAnswer(t, c.Open(c.Dir, tidewatch.Options{Peers: toDesk}))
}

// restoreBehindARelay has a phone's later task reach a neighbour through a relay, while the hub is away. It then closes those three.
// It returns a backup of the phone from before that task, and the folders of the relay and the neighbour.
func restoreBehindARelay(c *County) (backup, relayDir, neighbourDir string) {
	t := c.T
	phone, dir := c.Enrol("clerk", "north")
	relay, relayDir := c.Enrol("clerk", "*")
	neighbour, neighbourDir := c.Enrol("clerk", "north")
	must(0, c.Hub.Pause())
	Link(phone, relay)
	Link(neighbour, relay)
	awaitOp(t, neighbour, *must(phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 1, 'earlier')`)).Op)
	awaitAck(t, phone)
	must(0, phone.Close())
	backup = BackUp(t, dir)
	phone = c.Open(dir, tidewatch.Options{Peers: must(relay.Status()).Addrs})
	wantAnswer(t, phone)
	awaitOp(t, neighbour, *must(phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', 2, ?)`, decaying)).Op)
	awaitAck(t, phone)
	must(0, errors.Join(phone.Close(), relay.Close(), neighbour.Close(), c.Hub.Resume()))
	return backup, relayDir, neighbourDir
}

func TestACopyDoesNotGoByAKeeperThatHasLostItsWrite(t *testing.T) {
	for name, lose := range map[string]func(c *County, dir string) *tidewatch.DB{
		"with its disk": func(c *County, dir string) *tidewatch.DB { return c.Open(keyOnly(c.T, dir), tidewatch.Options{}) },
		"by damage in the group": func(c *County, dir string) *tidewatch.DB {
			decay(dir, decaying)
			must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log
			relay := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
			wantAnswer(c.T, relay)
			return relay
		},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				c := newHub(t, clerksTasks)
				backup, relayDir, neighbourDir := restoreBehindARelay(c)
				phone := c.Open(backup, tidewatch.Options{Copied: true, Peers: must(c.Hub.Status()).Addrs})
				wantNoAnswer(t, phone, 2*limit.StartPatience)
				relay := lose(c, relayDir)
				Link(relay, phone)
				wantNoAnswer(t, phone, 4*limit.CatchUpPatience)
				Link(relay, c.Hub)
				Link(c.Open(neighbourDir, tidewatch.Options{}), relay)
				wantAnswer(t, phone)
				WantRows(t, `[["north" 2]]`, TasksOf(t, phone))
			})
		})
	}
}
