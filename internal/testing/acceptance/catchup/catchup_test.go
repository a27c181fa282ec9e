package catchup_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewatch.example/tidewatch"
	"tidewatch.example/tidewatch/internal/core/limit"
	. "tidewatch.example/tidewatch/internal/testing/acceptance"
	"tidewatch.example/tidewatch/internal/testing/fakeclock"
)

// A relayed is a phone whose only peer is a relay, whose own is the county's hub.
type relayed struct {
	*County
	relay, phone       *tidewatch.DB
	relayDir, phoneDir string
}

func newRelayed(t *testing.T) *relayed {
	r := &relayed{County: NewCounty(t), phoneDir: t.TempDir()}
	r.Grant(must(tidewatch.DeviceKey(r.phoneDir)), "lead", "*")
	r.relay, r.relayDir = r.Enrol("lead", "*")
	r.openPhone(r.phoneDir)
	must(0, r.phone.Ready(t.Context()))
	return r
}

func (r *relayed) openPhone(dir string) {
	r.phone = r.Open(dir, tidewatch.Options{Peers: must(r.relay.Status()).Addrs})
}

// restoreAfter brings both back from copies that were made before f. The hub calls the relay only two seconds later.
func (r *relayed) restoreAfter(f func()) {
	t := r.T
	must(0, errors.Join(r.phone.Close(), r.relay.Close()))
	oldRelay, oldPhone := BackUp(t, r.relayDir), BackUp(t, r.phoneDir)
	r.relay = r.Open(r.relayDir, tidewatch.Options{Peers: must(r.Hub.Status()).Addrs})
	r.openPhone(r.phoneDir)
	must(0, r.phone.Ready(t.Context()))
	f()
	must(0, errors.Join(r.phone.Close(), r.relay.Close(), r.Hub.Pause()))

	r.relay = r.Open(oldRelay, tidewatch.Options{})
	r.openPhone(oldPhone)
	addr := must(r.relay.Status()).Addrs[0]
	late := time.AfterFunc(2*time.Second, func() {
		r.Hub.Resume()
		r.Hub.AddPeer(addr)
	})
	t.Cleanup(func() { late.Stop() })
}

func TestAPeerThatIsCatchingUpVouchesForNothing(t *testing.T) {
	fakeclock.Test(t, testAPeerThatIsCatchingUpVouchesForNothing)
}

func testAPeerThatIsCatchingUpVouchesForNothing(t *testing.T) {
	r := newRelayed(t)
	r.restoreAfter(func() { Await(t, r.Hub, must(AddTask(t, r.phone, "north", "own"))) })
	must(0, r.phone.Ready(t.Context()))
	rows := TasksOf(t, r.phone)
	WantRows(t, `[["north" 2] ["south" 1]]`, rows)
	if !rows.Synced {
		t.Error("the phone is not synced")
	}
}

func TestATicketWorksOnceThoughTheInvitersPeerIsRestoredToo(t *testing.T) {
	r := newRelayed(t)
	ticket := must(r.phone.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	join := func() (tidewatch.Enrolment, error) {
		ticket.Addrs = must(r.phone.Status()).Addrs
		device := r.Open(t.TempDir(), tidewatch.Options{})
		defer device.Close()
		enrolment, err := device.Join(t.Context(), ticket)
		if err == nil {
			Eventually(t, "the hub has the grant", func() bool {
				return len(must(r.Hub.Query(t.Context(), `SELECT 1 FROM tidewatch_grants WHERE key = ?`, device.Key())).Rows) > 0
			})
		}
		return enrolment, err
	}
	r.restoreAfter(func() { must(join()) })
	must(0, r.phone.Ready(t.Context()))
	if _, err := join(); !errors.Is(err, tidewatch.ErrTicketUsed) {
		t.Errorf("a second device: %v", err)
	}
}

func TestACopyWaitsForAPeerUnlessItsOwnerAcceptsIt(t *testing.T) {
	fakeclock.Test(t, testACopyWaitsForAPeerUnlessItsOwnerAcceptsIt)
}

func testACopyWaitsForAPeerUnlessItsOwnerAcceptsIt(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	must(0, phone.Close())
	old, accepted := BackUp(t, dir), BackUp(t, dir)
	options := tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}
	phone = c.Open(dir, options)
	must(0, phone.Ready(t.Context()))
	Await(t, c.Hub, must(AddTask(t, phone, "north", "own")))
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	options.Copied = true
	phone = c.Open(old, options)
	options.AcceptOldDisk = true
	other := c.Open(accepted, options)
	must(0, other.Ready(t.Context()))
	must(0, other.Close())
	brief, cancel := context.WithTimeout(t.Context(), limit.CatchUpPatience/2)
	defer cancel()
	if phone.Ready(brief) == nil || !errors.Is(second(AddTask(t, phone, "north", "fork")), tidewatch.ErrCatchingUp) {
		t.Fatal("the copy answers with no peer")
	}
	WantRows(t, `[["north" 1] ["south" 1]]`, TasksOf(t, phone)) // which is a stale read

	must(0, c.Hub.Resume())
	must(0, phone.Ready(t.Context()))
	WantRows(t, `[["north" 2] ["south" 1]]`, TasksOf(t, phone))
}

func TestCopiesThatAllStartAtOnceDoNotWaitForEachOtherForEver(t *testing.T) {
	dir := t.TempDir()
	c := &County{T: t, Id: must(tidewatch.Init(dir, `CREATE ROLE lead GRANTED BY founder; CREATE TABLE notes (id TEXT PRIMARY KEY);`))}
	t.Parallel()
	c.Hub = c.Open(dir, tidewatch.Options{})
	phone, phoneDir := c.Enrol("lead", "*")
	must(0, errors.Join(phone.Close(), c.Hub.Close()))

	c.Hub = c.Open(dir, tidewatch.Options{Copied: true})
	phone = c.Open(phoneDir, tidewatch.Options{Copied: true, Peers: must(c.Hub.Status()).Addrs})
	Within(t, Convergence, "both are synced", func() bool { return must(phone.Status()).Synced && must(c.Hub.Status()).Synced })
}

// The grant that used the ticket is in the north, and the restored inviter's only peer is of the south.
func TestATicketIsNotHonouredUntilItsGroupHasBeenSynced(t *testing.T) {
	c := NewOldCounty(t)
	inviter, dir := c.Enrol("coordinator", "north")
	outsider, _ := c.Enrol("coordinator", "south")
	ticket := must(inviter.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	join := func() error {
		ticket.Addrs = must(inviter.Status()).Addrs
		device := c.Open(t.TempDir(), tidewatch.Options{})
		defer device.Close()
		return second(device.Join(t.Context(), ticket))
	}
	must(0, inviter.Close())
	backup := BackUp(t, dir)
	c.SpendBeforeUpgrade(dir, "north")
	must(0, c.Hub.Pause())

	inviter = c.Open(backup, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	must(0, inviter.Ready(t.Context()))
	if err := join(); !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Errorf("with only the root synced, a second device was told: %v", err)
	}
	must(0, c.Hub.Resume())
	must(0, inviter.AddPeer(must(c.Hub.Status()).Addrs[0]))
	Eventually(t, "the inviter is synced", func() bool { return must(inviter.Status()).Synced })
	if err := join(); !errors.Is(err, tidewatch.ErrTicketUsed) {
		t.Errorf("once it is synced, a second device was told: %v", err)
	}
}

// A lead follows every group. Its laptop is known to be a copy, and reaches only a volunteer of another group than it wrote in.
func TestACopyThatFollowsEveryGroupIsNotSatisfiedByAMemberOfOne(t *testing.T) {
	fakeclock.Test(t, testACopyThatFollowsEveryGroupIsNotSatisfiedByAMemberOfOne)
}

func testACopyThatFollowsEveryGroupIsNotSatisfiedByAMemberOfOne(t *testing.T) {
	c := NewCounty(t)
	outsider, _ := c.Enrol("volunteer", "south")
	laptop, dir := c.Enrol("lead", "*")
	must(0, laptop.Close())
	backup, hub := BackUp(t, dir), must(c.Hub.Status()).Addrs
	laptop = c.Open(dir, tidewatch.Options{Peers: hub})
	must(0, laptop.Ready(t.Context()))
	Await(t, c.Hub, must(AddTask(t, laptop, "north", "own")))
	must(0, errors.Join(laptop.Close(), c.Hub.Pause()))

	laptop = c.Open(backup, tidewatch.Options{Copied: true, Peers: slices.Concat(hub, must(outsider.Status()).Addrs)})
	brief, cancel := context.WithTimeout(t.Context(), 2*limit.CatchUpPatience)
	defer cancel()
	if laptop.Ready(brief) == nil || !errors.Is(second(AddTask(t, laptop, "north", "fork")), tidewatch.ErrCatchingUp) {
		t.Fatal("the copy answers, though nobody has vouched for the north")
	}
	must(0, c.Hub.Resume())
	must(0, laptop.AddPeer(hub[0]))
	must(0, laptop.Ready(t.Context()))
	WantRows(t, `[["north" 2] ["south" 1]]`, TasksOf(t, laptop))
}

// The key is put in an empty folder, a backup is imported, and the replica is started while its hub is away.
func TestADeviceThatIsRestoredFromAnExportWaitsForAPeer(t *testing.T) {
	fakeclock.Test(t, testADeviceThatIsRestoredFromAnExportWaitsForAPeer)
}

func testADeviceThatIsRestoredFromAnExportWaitsForAPeer(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	must(AddTask(t, phone, "north", "in the backup"))
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	Await(t, c.Hub, must(AddTask(t, phone, "north", "after it")))
	options := tidewatch.Options{Peers: must(c.Hub.Status()).Addrs}
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	restored := t.TempDir()
	must(0, os.WriteFile(filepath.Join(restored, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	phone = c.Open(restored, tidewatch.Options{Offline: true})
	must(phone.Import(t.Context(), &backup, 0, nil))
	must(0, phone.Close())
	phone = c.Open(restored, options)
	brief, cancel := context.WithTimeout(t.Context(), limit.CatchUpPatience+2*time.Second)
	defer cancel()
	if phone.Ready(brief) == nil {
		t.Fatal("it answers from the backup")
	}
	must(0, c.Hub.Resume())
	must(0, phone.AddPeer(options.Peers[0]))
	must(0, phone.Ready(t.Context()))
	WantRows(t, `[["north" 3] ["south" 1]]`, TasksOf(t, phone))

	// From now on it is like any device that is offline.
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))
	ctx, cancel := context.WithTimeout(t.Context(), Convergence)
	defer cancel()
	must(0, c.Open(restored, options).Ready(ctx))
}

// The lead follows every group, and nothing says that its folder is a copy, as when a snapshot of a whole disk is restored.
func TestAHubDoesNotHonourATicketUntilItsGroupHasBeenSynced(t *testing.T) {
	c := NewOldCounty(t)
	inviter, dir := c.Enrol("lead", "*")
	outsider, _ := c.Enrol("coordinator", "south")
	ticket := must(inviter.Invite(t.Context(), tidewatch.Invitation{Role: "volunteer", Scope: "north"}))
	join := func() error {
		ticket.Addrs = must(inviter.Status()).Addrs
		device := c.Open(t.TempDir(), tidewatch.Options{})
		defer device.Close()
		return second(device.Join(t.Context(), ticket))
	}
	must(0, inviter.Close())
	backup := BackUp(t, dir)
	c.SpendBeforeUpgrade(dir, "north")
	must(0, c.Hub.Pause())

	inviter = c.Open(backup, tidewatch.Options{Peers: must(outsider.Status()).Addrs})
	must(0, inviter.Ready(t.Context()))
	if err := join(); !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Errorf("with only the root synced, a second device was told: %v", err)
	}
}

// A phone and its only peer come back from old disks, while the hub is away. The phone knows that it is a
// copy. The relay does not, so it gives up on the hub, and from then on counts as a device that was offline.
func TestAPeerThatHasGivenUpDoesNotVouchForACopy(t *testing.T) {
	fakeclock.Test(t, testAPeerThatHasGivenUpDoesNotVouchForACopy)
}

func testAPeerThatHasGivenUpDoesNotVouchForACopy(t *testing.T) {
	r := newRelayed(t)
	must(0, errors.Join(r.phone.Close(), r.relay.Close()))
	oldRelay, oldPhone := BackUp(t, r.relayDir), BackUp(t, r.phoneDir)
	r.relay = r.Open(r.relayDir, tidewatch.Options{Peers: must(r.Hub.Status()).Addrs})
	r.openPhone(r.phoneDir)
	must(0, r.phone.Ready(t.Context()))
	own := must(AddTask(t, r.phone, "north", "own"))
	Await(t, r.Hub, own)
	must(0, errors.Join(r.phone.Close(), r.relay.Close(), r.Hub.Pause()))

	r.relay = r.Open(oldRelay, tidewatch.Options{})
	must(0, r.relay.Ready(t.Context()))
	phone := r.Open(oldPhone, tidewatch.Options{Copied: true, Peers: must(r.relay.Status()).Addrs})
	wantWaiting(t, phone, Convergence, "peers of their own")

	must(0, errors.Join(r.Hub.Resume(), r.Hub.AddPeer(must(r.relay.Status()).Addrs[0]), phone.Ready(t.Context())))
	must(phone.Op(t.Context(), *own.Op))
}

// wantWaiting fails unless a replica refuses to answer for some time, for a reason that has some words.
func wantWaiting(t *testing.T, db *tidewatch.DB, wait time.Duration, reason string) {
	t.Helper()
	wantWaitingIn(t, db, "north", wait, reason)
}

func wantWaitingIn(t *testing.T, db *tidewatch.DB, group string, wait time.Duration, reason string) {
	t.Helper()
	brief, cancel := context.WithTimeout(t.Context(), wait)
	defer cancel()
	if db.Ready(brief) == nil {
		t.Fatalf("the copy takes writes without its own acknowledged one, and synced is %t", must(db.Status()).Synced)
	}
	write := tidewatch.Transaction{Statements: []tidewatch.Statement{{SQL: `UPDATE tasks SET priority = 2 WHERE org = ?`, Args: []any{group}}}, Stale: true}
	if _, err := db.Write(t.Context(), write); !errors.Is(err, tidewatch.ErrCatchingUp) {
		t.Fatalf("a stale write gave %v", err)
	}
	Eventually(t, "it says why it waits", func() bool { return strings.Contains(must(db.Status()).Reason, reason) })
}

// The relay has run all along, but was cut off when the phone wrote. Nothing gives the phone the hub's address.
func TestACopyWaitsForEveryPeerThatItRemembers(t *testing.T) {
	fakeclock.Test(t, testACopyWaitsForEveryPeerThatItRemembers)
}

func testACopyWaitsForEveryPeerThatItRemembers(t *testing.T) {
	r := newRelayed(t)
	hub := must(r.Hub.Status()).Addrs
	must(0, errors.Join(r.phone.Close(), r.relay.Pause()))
	phone := r.Open(r.phoneDir, tidewatch.Options{Peers: hub})
	must(0, phone.Ready(t.Context()))
	earlier := must(AddTask(t, phone, "north", "earlier"))
	Eventually(t, "the hub acknowledges a write", func() bool { return len(must(phone.Op(t.Context(), *earlier.Op)).AckedBy) > 0 })
	must(0, phone.Close())
	backup := BackUp(t, r.phoneDir)
	phone = r.Open(r.phoneDir, tidewatch.Options{Peers: hub})
	must(0, phone.Ready(t.Context()))
	own := must(AddTask(t, phone, "north", "own"))
	Await(t, r.Hub, own)
	must(0, errors.Join(phone.Close(), r.Hub.Pause(), r.relay.Resume()))

	phone = r.Open(backup, tidewatch.Options{Copied: true, Peers: must(r.relay.Status()).Addrs})
	wantWaiting(t, phone, limit.CatchUpPatience+2*time.Second, r.Hub.Key().Short())

	must(0, errors.Join(r.Hub.Resume(), r.Hub.AddPeer(must(phone.Status()).Addrs[0]), phone.Ready(t.Context())))
	must(phone.Op(t.Context(), *own.Op))
}

// keyOnly makes a folder that has only a device's key.
func keyOnly(t *testing.T, dir string) string {
	fresh := t.TempDir()
	must(0, os.WriteFile(filepath.Join(fresh, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	return fresh
}

// The relay has the phone's first write, and only the hub has its second.
func TestADeviceThatIsRestoredFromItsKeyWaitsAsACopyDoes(t *testing.T) {
	fakeclock.Test(t, testADeviceThatIsRestoredFromItsKeyWaitsAsACopyDoes)
}

func testADeviceThatIsRestoredFromItsKeyWaitsAsACopyDoes(t *testing.T) {
	r := newRelayed(t)
	hub := must(r.Hub.Status()).Addrs
	Await(t, r.Hub, must(AddTask(t, r.phone, "north", "early")))
	must(0, errors.Join(r.phone.Close(), r.relay.Close()))
	phone := r.Open(r.phoneDir, tidewatch.Options{Peers: hub})
	must(0, phone.Ready(t.Context()))
	own := must(AddTask(t, phone, "north", "own"))
	Await(t, r.Hub, own)
	must(0, errors.Join(phone.Close(), r.Hub.Pause()))

	r.relay = r.Open(r.relayDir, tidewatch.Options{Peers: hub})
	must(0, r.relay.Ready(t.Context()))
	dir, options := keyOnly(t, r.phoneDir), tidewatch.Options{Peers: slices.Concat(hub, must(r.relay.Status()).Addrs)}
	phone = r.Open(dir, options)
	Eventually(t, "the phone has its first write", func() bool { return must(phone.Status()).Position == must(r.relay.Status()).Position })
	wantWaiting(t, phone, limit.CatchUpPatience+2*time.Second, "it has yet to")
	must(0, phone.Close())
	phone = r.Open(dir, options)
	wantWaiting(t, phone, limit.CatchUpPatience+2*time.Second, "it has yet to")

	must(0, errors.Join(r.Hub.Resume(), phone.Ready(t.Context())))
	must(phone.Op(t.Context(), *own.Op))
}

func TestACopyThatHasCaughtUpInOneGroupStillWaitsForTheOthers(t *testing.T) {
	fakeclock.Test(t, testACopyThatHasCaughtUpInOneGroupStillWaitsForTheOthers)
}

func testACopyThatHasCaughtUpInOneGroupStillWaitsForTheOthers(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	must(0, phone.Close())
	old, hub := BackUp(t, dir), must(c.Hub.Status()).Addrs
	// run opens a folder until it answers.
	run := func(dir string, o tidewatch.Options) {
		o.Peers = hub
		phone = c.Open(dir, o)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		must(0, phone.Ready(ctx))
	}
	run(dir, tidewatch.Options{})
	own := must(AddTask(t, phone, "south", "own"))
	Await(t, c.Hub, own)
	must(0, phone.Close())

	run(old, tidewatch.Options{Copied: true, Follow: []string{"north"}})
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))
	run(old, tidewatch.Options{Follow: []string{"north"}}) // It need not wait for that group again.
	must(0, phone.Close())
	phone = c.Open(old, tidewatch.Options{Peers: hub})
	wantWaitingIn(t, phone, "south", limit.CatchUpPatience+2*time.Second, "is a copy")

	must(0, errors.Join(c.Hub.Resume(), phone.Ready(t.Context())))
	must(phone.Op(t.Context(), *own.Op))
	if phone.IsPartlyRestored() {
		t.Error("it still counts as a copy")
	}
}

// Only the relay has acknowledged the phone's writes. It comes back from a backup that lacks them.
func TestASyncDoesNotGoByWhatAPeerAcknowledgedBeforeItLostItsDisk(t *testing.T) {
	fakeclock.Test(t, testASyncDoesNotGoByWhatAPeerAcknowledgedBeforeItLostItsDisk)
}

func testASyncDoesNotGoByWhatAPeerAcknowledgedBeforeItLostItsDisk(t *testing.T) {
	r := newRelayed(t)
	must(0, errors.Join(r.phone.Close(), r.relay.Close(), r.Hub.Pause()))
	oldRelay := BackUp(t, r.relayDir)
	r.relay = r.Open(r.relayDir, tidewatch.Options{})
	r.openPhone(r.phoneDir)
	must(0, r.phone.Ready(t.Context()))
	var last tidewatch.Result
	for i := range 300 {
		last = must(AddTask(t, r.phone, "north", strconv.Itoa(i)))
	}
	Eventually(t, "the relay acknowledges the writes", func() bool { return must(r.phone.Status()).Unacknowledged == 0 })
	must(0, errors.Join(r.phone.Close(), r.relay.Close()))

	r.relay = r.Open(oldRelay, tidewatch.Options{})
	must(0, errors.Join(r.Hub.Resume(), r.Hub.AddPeer(must(r.relay.Status()).Addrs[0]), r.relay.Ready(t.Context())))
	r.openPhone(r.phoneDir)
	var state tidewatch.SyncState
	for !state.Done {
		state = must(r.phone.CheckSync(t.Context(), state.Since))
		time.Sleep(time.Millisecond)
	}
	must(0, r.phone.Close())
	if _, err := r.relay.Op(t.Context(), *last.Op); err != nil {
		t.Errorf("the sync is done, and the relay lacks the last write: %v", err)
	}
}

// Only the hub and the phone have the last two writes, and the first of those decays on the phone.
func TestAPeerThatHasGivenUpDoesNotVouchForACutLog(t *testing.T) {
	fakeclock.Test(t, testAPeerThatHasGivenUpDoesNotVouchForACutLog)
}

func testAPeerThatHasGivenUpDoesNotVouchForACutLog(t *testing.T) {
	r := newRelayed(t)
	hub := must(r.Hub.Status()).Addrs
	must(0, errors.Join(r.phone.Close(), r.relay.Close()))
	phone := r.Open(r.phoneDir, tidewatch.Options{Peers: hub})
	must(0, phone.Ready(t.Context()))
	Await(t, phone, must(AddTask(t, r.Hub, "north", decaying)))
	own := must(AddTask(t, phone, "north", "own"))
	Eventually(t, "the hub acknowledges the write", func() bool { return must(phone.Status()).Unacknowledged == 0 })
	must(0, errors.Join(phone.Close(), r.Hub.Pause()))
	decay(r.phoneDir, decaying)
	must(0, os.Remove(filepath.Join(r.phoneDir, "tables.db"))) // so that the start reads the whole log

	r.relay = r.Open(r.relayDir, tidewatch.Options{Peers: hub})
	must(0, r.relay.Ready(t.Context()))
	r.openPhone(r.phoneDir)
	wantWaiting(t, r.phone, 3*limit.CatchUpPatience+2*time.Second, r.Hub.Key().Short())

	must(0, errors.Join(r.Hub.Resume(), r.Hub.AddPeer(must(r.phone.Status()).Addrs[0]), r.phone.Ready(t.Context())))
	Eventually(t, "the phone has its write again", func() bool { return IsShown(r.phone.StaleOp(t.Context(), *own.Op)) })
}

// stallingProxy passes one connection on to an address, but only the first so many bytes of what comes back.
func stallingProxy(t *testing.T, to string, most int64) (addr string) {
	if fakeclock.IsOn() {
		return fakeclock.StallingLink(to, int(most))
	}
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	go func() {
		near, err := listener.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		far, err := net.Dial("tcp", to)
		if err != nil {
			return
		}
		defer far.Close()
		go io.CopyN(near, far, most)
		io.Copy(far, near)
	}()
	return listener.Addr().String()
}

func TestAnEmptyDiskDoesNotAnswerFromAPartOfTheHistory(t *testing.T) {
	fakeclock.Test(t, testAnEmptyDiskDoesNotAnswerFromAPartOfTheHistory)
}

func testAnEmptyDiskDoesNotAnswerFromAPartOfTheHistory(t *testing.T) {
	const notes, noteBytes = 200, 4000
	dir, phoneDir := t.TempDir(), t.TempDir()
	fakeclock.Parallel(t)
	c := &County{T: t, Id: must(tidewatch.Init(dir, clerksNotes))}
	c.Hub = c.Open(dir, tidewatch.Options{})
	c.Grant(must(tidewatch.DeviceKey(phoneDir)), "clerk", "*")
	for i := range notes {
		addNote(t, c.Hub, i, Noise(noteBytes))
	}
	hub := must(c.Hub.Status()).Addrs[0]
	options := tidewatch.Options{Peers: []string{stallingProxy(t, hub, notes*noteBytes/2)}}
	var phone *tidewatch.DB
	for run := range 2 {
		if run > 0 {
			must(0, phone.Close())
		}
		phone = c.Open(phoneDir, options)
		Eventually(t, "the phone has some notes", func() bool { return must(phone.Status()).Position > 10 })
		brief, cancel := context.WithTimeout(t.Context(), limit.CatchUpPatience+3*time.Second)
		defer cancel()
		if phone.Ready(brief) == nil {
			t.Fatalf("in run %d it answers with %d operations", run, must(phone.Status()).Position)
		}
	}
	must(0, errors.Join(phone.AddPeer(hub), phone.Ready(t.Context())))
	WantRows(t, `[[200]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

// The first of two writes that no peer has decays, so the second waits in the salvage file.
func TestASyncIsNotDoneWhileOwnWritesAreCutFromTheLog(t *testing.T) {
	fakeclock.Test(t, testASyncIsNotDoneWhileOwnWritesAreCutFromTheLog)
}

func testASyncIsNotDoneWhileOwnWritesAreCutFromTheLog(t *testing.T) {
	c := NewCounty(t)
	phone, dir := c.Enrol("lead", "*")
	must(0, phone.Pause())
	must(AddTask(t, phone, "north", decaying))
	must(AddTask(t, phone, "north", "stranded"))
	must(0, phone.Close())
	decay(dir, decaying)
	must(0, os.Remove(filepath.Join(dir, "tables.db"))) // so that the start reads the whole log

	phone = c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	var state tidewatch.SyncState
	Eventually(t, "the phone is level with the hub", func() bool {
		s, err := phone.Status()
		if err != nil || len(s.Peers) == 0 || phone.AcceptOldDisk(t.Context()) != nil || !isRootSynced(phone) {
			return false
		}
		state = must(phone.CheckSync(t.Context(), state.Since))
		return len(state.Awaited) == 0
	})
	for range 100 {
		if must(phone.CheckSync(t.Context(), state.Since)).Done {
			t.Fatalf("the sync is done, with %d unacknowledged", must(phone.Status()).Unacknowledged)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestADeviceThatIsRestoredFromAnExportOlderThanItsFirstWriteWaitsForAPeer(t *testing.T) {
	c, dir := newHub(t, clerksNotes), t.TempDir()
	phone := c.Open(dir, tidewatch.Options{})
	must(phone.Join(t.Context(), must(c.Hub.Invite(t.Context(), tidewatch.Invitation{Role: "clerk", Scope: "*"}))))
	wantAnswer(t, phone)
	var backup bytes.Buffer
	must(0, phone.Export(t.Context(), &backup, tidewatch.Holdings{}))
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	restored := keyOnly(t, dir)
	must(0, os.WriteFile(filepath.Join(restored, "joined.json"), must(os.ReadFile(filepath.Join(dir, "joined.json"))), 0o600))
	phone = c.Open(restored, tidewatch.Options{Offline: true})
	must(phone.Import(t.Context(), &backup, 0, nil))
	must(0, phone.Close())
	phone = c.Open(restored, tidewatch.Options{})
	wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
}

// Commands without serve warn before they write in a folder that is partly restored.
// That a backup shows no other member says nothing of later ones.
func TestAFounderThatIsRestoredFromAnExportIsPartlyRestored(t *testing.T) {
	fakeclock.Test(t, testAFounderThatIsRestoredFromAnExportIsPartlyRestored)
}

func testAFounderThatIsRestoredFromAnExportIsPartlyRestored(t *testing.T) {
	c := newHub(t, clerksNotes)
	for id, hasFellow := range []bool{false, true} {
		must(c.Hub.Exec(t.Context(), `INSERT INTO notes VALUES (?, 'own')`, id))
		if hasFellow {
			newClerk(c, "*")
		}
		var backup bytes.Buffer
		must(0, c.Hub.Export(t.Context(), &backup, tidewatch.Holdings{}))
		dir := keyOnly(t, c.Dir)
		founder := c.Open(dir, tidewatch.Options{Offline: true})
		must(founder.Import(t.Context(), &backup, 0, nil))
		must(0, founder.Close())
		founder = c.Open(dir, tidewatch.Options{Offline: true})
		if !founder.IsPartlyRestored() {
			t.Errorf("it has a fellow: %t, and is not partly restored", hasFellow)
		}
		must(0, founder.Close())
		wantNoAnswer(t, c.Open(dir, tidewatch.Options{}), time.Second)
	}
}

// The backup was made before the founder's first link.
func TestACopyThatRemembersNoPeerWaitsIfItsLogHasAnotherMember(t *testing.T) {
	fakeclock.Test(t, testACopyThatRemembersNoPeerWaitsIfItsLogHasAnotherMember)
}

func testACopyThatRemembersNoPeerWaitsIfItsLogHasAnotherMember(t *testing.T) {
	c, phoneDir := newHub(t, clerksNotes), t.TempDir()
	c.Grant(must(tidewatch.DeviceKey(phoneDir)), "clerk", "*")
	must(0, c.Hub.Close())
	backup := BackUp(t, c.Dir)
	c.Hub = c.Open(c.Dir, tidewatch.Options{})
	phone := c.Open(phoneDir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
	wantAnswer(t, phone)
	Await(t, phone, must(c.Hub.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	must(0, c.Hub.Close())

	restored := c.Open(backup, tidewatch.Options{Copied: true})
	wantNoAnswer(t, restored, limit.CatchUpPatience+2*time.Second)
	Link(phone, restored)
	wantAnswer(t, restored)
	WantRows(t, `[[1]]`, must(restored.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

// The export has a write of the device's own, so the folder knows that it is restored.
func TestARestoredFolderThatIsGivenNoPeerWaits(t *testing.T) {
	fakeclock.Test(t, testARestoredFolderThatIsGivenNoPeerWaits)
}

func testARestoredFolderThatIsGivenNoPeerWaits(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'exported')`))
	backup := exportOf(t, phone)
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (2, 'later')`)))
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	restored := keyOnly(t, dir)
	must(0, importInto(c, restored, backup))
	accepted := BackUp(t, restored)
	phone = c.Open(restored, tidewatch.Options{})
	running := c.Open(keyOnly(t, dir), tidewatch.Options{})
	must(running.Import(t.Context(), bytes.NewReader(backup), 0, nil))
	wantNoAnswer(t, phone, 2*limit.CatchUpPatience)
	wantWaiting(t, phone, time.Second, "--peer")
	wantWaiting(t, running, time.Second, "--peer")
	must(0, running.Close())

	// The owner has to accept it only once.
	for _, options := range []tidewatch.Options{{AcceptOldDisk: true}, {}} {
		db := c.Open(accepted, options)
		wantAnswer(t, db)
		must(0, db.Close())
	}

	must(0, errors.Join(c.Hub.Resume(), phone.AddPeer(must(c.Hub.Status()).Addrs[0])))
	wantAnswer(t, phone)
	WantRows(t, `[[2]]`, must(phone.Query(t.Context(), `SELECT count(*) FROM notes`)))
}

// The device was enrolled with a grant and no ticket. The file is the hub's, and is older than the device's first write.
func TestADeviceWithNoTicketWaitsAfterAnothersExport(t *testing.T) {
	fakeclock.Test(t, testADeviceWithNoTicketWaitsAfterAnothersExport)
}

func testADeviceWithNoTicketWaitsAfterAnothersExport(t *testing.T) {
	c := newHub(t, clerksNotes)
	phone, dir := c.Enrol("clerk", "*")
	file := exportOf(t, c.Hub)
	Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`)))
	hub := must(c.Hub.Status()).Addrs
	must(0, errors.Join(phone.Close(), c.Hub.Pause()))

	// The second folder had made a key of its own, which the old one replaces.
	restored, reused := keyOnly(t, dir), t.TempDir()
	must(tidewatch.DeviceKey(reused))
	must(0, os.WriteFile(filepath.Join(reused, "key"), must(os.ReadFile(filepath.Join(dir, "key"))), 0o600))
	must(0, errors.Join(importInto(c, restored, file), importInto(c, reused, file)))
	phone, peerless := c.Open(restored, tidewatch.Options{Peers: hub}), c.Open(reused, tidewatch.Options{})
	wantNoAnswer(t, phone, 6*limit.CatchUpPatience)
	wantNoAnswer(t, peerless, time.Second)
}

func TestAFirstJoinByFileNeedsNoPeerUntilTheKeyHasBeenUsed(t *testing.T) {
	c := newHub(t, clerksNotes)
	dir := newClerk(c, "*")
	file := exportOf(t, c.Hub)
	must(0, importInto(c, dir, file))
	phone := c.Open(dir, tidewatch.Options{})
	wantAnswer(t, phone)
	must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'own')`))
	must(0, phone.Close())

	for _, pattern := range []string{"ops.*", "journal*", "tables.db*", "*.json"} {
		for _, path := range must(filepath.Glob(filepath.Join(dir, pattern))) {
			must(0, os.RemoveAll(path))
		}
	}
	must(0, importInto(c, dir, file))
	wantNoAnswer(t, c.Open(dir, tidewatch.Options{}), time.Second)
}

// The key is put in an empty folder, whose download is cut off. The file that finishes it is older than the device's write.
func TestAFileThatFinishesTheDownloadOfAUsedKeyIsARestore(t *testing.T) {
	for name, follow := range map[string][]string{"all its groups": nil, "narrowed": {"north"}} {
		fakeclock.Run(t, name, func(t *testing.T) {
			c := newHub(t, clerksTasks)
			dir := newClerk(c, "north", "south")
			addNorthernBulk(c)
			file := exportOf(t, c.Hub)
			restored := keyOnly(t, dir)
			must(0, halfFill(c, restored).Close())
			phone := c.Open(dir, tidewatch.Options{Peers: must(c.Hub.Status()).Addrs})
			wantAnswer(t, phone)
			Await(t, c.Hub, must(phone.Exec(t.Context(), `INSERT INTO tasks VALUES ('north', -1, 'own')`)))
			must(0, phone.Close())

			options := tidewatch.Options{Follow: follow}
			phone = c.Open(restored, options)
			must(phone.Import(t.Context(), bytes.NewReader(file), 0, nil))
			wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
			must(0, phone.Close())
			phone = c.Open(restored, options)
			wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
			Link(phone, c.Hub)
			wantAnswer(t, phone)
			WantRows(t, `[["north" 201]]`, TasksOf(t, phone))
		})
	}
}

// The device trades only by files. After its restore has been accepted, one brings back its later write.
func TestAFileThatBeliesAnAcceptedRestoreNeedsTheOwnersWordAgain(t *testing.T) {
	fakeclock.Test(t, testAFileThatBeliesAnAcceptedRestoreNeedsTheOwnersWordAgain)
}

func testAFileThatBeliesAnAcceptedRestoreNeedsTheOwnersWordAgain(t *testing.T) {
	c := newHub(t, clerksNotes)
	dir := newClerk(c, "*")
	must(0, importInto(c, dir, exportOf(t, c.Hub)))
	phone := c.Open(dir, tidewatch.Options{Offline: true})
	backup := exportOf(t, phone)
	must(phone.Exec(t.Context(), `INSERT INTO notes VALUES (1, 'later')`))
	Carry(t, phone, c.Hub)

	dir = keyOnly(t, dir)
	must(0, importInto(c, dir, backup))
	phone = c.Open(dir, tidewatch.Options{AcceptOldDisk: true})
	wantAnswer(t, phone)
	must(0, phone.Close())
	must(0, importInto(c, dir, exportOf(t, c.Hub)))

	// A peer that it is given may have more of its writes.
	phone = c.Open(dir, tidewatch.Options{Peers: []string{"127.0.0.1:1"}})
	wantNoAnswer(t, phone, limit.CatchUpPatience+2*time.Second)
	must(0, errors.Join(phone.AcceptOldDisk(t.Context()), phone.Close()))
	must(0, importInto(c, dir, exportOf(t, c.Hub)))
	phone = c.Open(dir, tidewatch.Options{})
	wantAnswer(t, phone)
	if phone.IsPartlyRestored() {
		t.Error("a file with nothing new has made it old again")
	}
}
