// Package tidewatch keeps a SQL database on every device and trades changes
// directly with peers, with no server in charge and no trust in the peers.
//
// One device founds a database with [Init], and lets others in with
// [DB.Grant]. Each calls [Open] on a folder of its own, and then reads and
// writes with ordinary SQL, online or not. A write returns once it is on this
// device's disk, and reaches the others in the background.
//
// Every error is an [*Error], whose [Code] errors.Is can test for. A [DB] is
// safe for concurrent use.
//
// Package sqldriver puts a DB behind database/sql, and package mobile offers it
// to Android and iOS.
package tidewatch

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tidewatch.example/tidewatch/internal/core/flat"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/core/schema"
	"tidewatch.example/tidewatch/internal/decide/procedure"
	"tidewatch.example/tidewatch/internal/enrol"
	"tidewatch.example/tidewatch/internal/node"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/local"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/values"
)

// An ID names an operation, a grant or a database. It is 32 bytes. Its method String
// spells it in 64 hex digits, as JSON does, and Short in 12.
type ID = op.ID

// A Key is a device's public key. It is 32 bytes, and is spelt as an [ID] is.
type Key = op.Key

// ParseID reads 64 hex digits.
func ParseID(s string) (ID, error) {
	id, err := op.ParseID(s)
	return id, badRequest(err)
}

// ParseKey reads 64 hex digits.
func ParseKey(s string) (Key, error) {
	key, err := op.ParseKey(s)
	return key, badRequest(err)
}

// DeviceKey returns the key of the device whose folder is dir, making both if
// need be.
func DeviceKey(dir string) (Key, error) {
	if _, err := FinishWipe(dir); err != nil {
		return Key{}, err
	}
	folder, err := openFolder(dir)
	if err != nil {
		return Key{}, wrap(err)
	}
	signer, err := replica.ReadKey(folder)
	if errors.Is(err, fs.ErrNotExist) {
		var lock io.Closer
		if _, lock, signer, err = claim(dir); err == nil {
			defer lock.Close()
			local.MarkOrigin(dir)
		}
	}
	if err != nil {
		return Key{}, wrap(err)
	}
	return signer.Key(), nil
}

// Init founds a database in dir, with this device as its only founder.
func Init(dir, schema string) (ID, error) { return InitShared(dir, schema, nil, 1) }

// SchemaWarnings lists what a schema allows that its author may not expect.
func SchemaWarnings(text string) []string {
	expanded, _ := procedure.Expand(text) // A text that is no schema has no warnings.
	return schema.Warnings(expanded)
}

// InitShared founds a database whose founders are this device and others.
// Acting as the founder then takes threshold of them: see [DB.Propose].
func InitShared(dir, schema string, others []Key, threshold int) (ID, error) {
	schema, err := procedure.Expand(schema)
	if err != nil {
		return ID{}, wrap(err)
	}
	folder, lock, signer, err := claim(dir)
	if err != nil {
		return ID{}, wrap(err)
	}
	defer lock.Close()
	if enrol.ReadJoined(folder).DB != (ID{}) {
		return ID{}, errorf(ErrBadRequest, "the folder has joined a database already; found this one in another")
	}
	genesis := op.Genesis{Founders: append([]Key{signer.Key()}, others...), Threshold: threshold, Schema: schema}
	id, err := replica.Found(folder, signer, genesis, time.Now())
	if err == nil {
		err = node.NoteFounding(folder, signer.Key())
		local.MarkOrigin(dir)
		local.MarkClosed(dir)
	}
	return id, wrap(err)
}

// claim locks a folder, and gives it a key if it has none.
func claim(dir string) (disk.FS, io.Closer, *op.Signer, error) {
	if _, err := FinishWipe(dir); err != nil {
		return nil, nil, nil, err
	}
	folder, err := openFolder(dir)
	if err != nil {
		return nil, nil, nil, err
	}
	if err := oplog.CheckVersion(folder); err != nil {
		return nil, nil, nil, err
	}
	lock, err := replica.Lock(dir)
	if err != nil {
		return nil, nil, nil, err
	}
	var signer *op.Signer
	if folder, err = openFolder(dir); err == nil { // The lock's last holder may have encrypted it.
		signer, err = replica.EnsureKey(folder)
	}
	if err != nil {
		return nil, nil, nil, errors.Join(err, lock.Close())
	}
	syncKeys(dir)
	return folder, lock, signer, nil
}

// Options says how to join the network. The zero Options is fine for a folder
// that holds its database.
type Options struct {
	// DB is the database to fetch, if the folder does not hold one yet.
	DB ID
	// Listen is where peers may connect: HOST:PORT or multiaddrs.
	Listen []string
	// AnyPort takes any port for the first of those if its own is taken. Port 0 implies it after a pause.
	//
	// The replica then starts where it would have failed. It is off because peers that were given the port would not
	// find it. Set it when the port is only the one used last time. The gain was not measured. See
	// journal/bugs/fixed/resume-needs-old-port.md.
	AnyPort bool
	// Peers is whom to connect to: HOST:PORT, KEY@HOST:PORT or multiaddrs.
	Peers []string
	// NoDiscovery dials only the addresses given, never one that was learnt.
	//
	// The operator then decides whom it dials. It is off because a replica that learns no addresses is cut off once
	// its given peers fail or lie. Set it for a fixed topology, or a test. The gain was not measured. See
	// journal/peer-selection.md.
	NoDiscovery bool
	// NoDialling dials none of the peers that were given or learnt before the replica joined the network. They are kept for a later run.
	//
	// A short job, such as waiting for an invited device, then starts no sync with them. It is off because a replica
	// must dial to stay current. Set it only for such a job. The gain was not measured. See
	// journal/bugs/fixed/invite-dials-peers.md.
	NoDialling bool
	// HubLinks, if not zero, is how many members of groups a hub has room for. The default, and the most, is 3,072.
	HubLinks int
	// Congestion is TCP's congestion control: "bbr", "cubic" or "auto".
	Congestion string
	// Follow, if not empty, narrows a database with groups to those, beside the root.
	Follow []string
	// LeaveOutParts stands in for Follow in a folder that has caught up in some groups, and holds only a part of another.
	//
	// It then follows just the groups in which it has caught up, and so can answer. It is off because such a run never
	// fetches the rest. Turn it on for a tool that stays offline, as the commands do. See journal/the-floor.md.
	LeaveOutParts bool
	// Offline opens the database as if paused, and does not wait for peers unless the folder is old or incomplete.
	//
	// Calls are then answered at once. It is off because nothing is sent or received until Resume. Set it for local
	// work on a folder, or in an app that starts in the background. The gain was not measured. See
	// journal/catching-up-and-repair.md.
	Offline bool
	// Copied says that the folder was restored in a way that Open cannot detect, as from a snapshot of the
	// whole disk. Like a copy that Open detects, it then waits for its peers however long that takes.
	//
	// That keeps a restored device from forking its key. It is off because the device takes no write while it is cut
	// off. Set it for the first Open after such a restore. The gain was not measured. See
	// journal/bugs/fixed/old-disk-answers-when-cut-off.md.
	Copied bool
	// AcceptOldDisk has it give up that wait as it does any other. A write may then fork this device's key.
	// It covers one event: if it is set at every Open, it accepts no later restore or damage. [DB.AcceptOldDisk] always counts.
	//
	// It gains the use of a restored device that can reach no peer, and is off because of that fork. Set it when the
	// peers are gone for good, or the work cannot wait. The gain was not measured. See
	// journal/bugs/fixed/old-disk-answers-when-cut-off.md.
	AcceptOldDisk bool
	// AsTool says that this run is a tool's, and not that of the folder's service or app. It leaves a spent AcceptOldDisk spent.
	// It also lets a copied or restored folder export all that it has before it has caught up, in a file that says that it is not whole.
	//
	// It is off because such a file might replace a later backup. Turn it on only if the old file is compared first, as
	// the commands do. See journal/one-rule-for-old-disks.md.
	AsTool bool
	// GiveUpLostWork has Open forget the work that the folder is known to lack, so that the device can revoke and change policies without
	// that work. It is off because the work may be cancelled if it turns up. Set it only if the work is lost for good. The gain was not
	// measured. See journal/bugs/fixed/old-disk-flag-cancels-marked-work.md.
	GiveUpLostWork bool
	// Values says which erasable values the device holds, and for how long.
	Values ValueOptions
	// Logger hears what the replica does. Nil discards it.
	Logger *slog.Logger
}

// scratchFolder is where Verify and ExportSQLite work, within the replica's folder. Open frees what
// a crash has left there. The user may keep files beside it, and would give none of them this name.
const scratchFolder = ".tidewatch-scratch"

// A DB is a running replica.
type DB struct {
	// node is replaced when it finds damage: repair is a restart, so that there
	// is one way to recover. Calls in between fail with ErrCatchingUp.
	node atomic.Pointer[node.Node]
	// replacing is held while node is closed and replaced.
	replacing sync.Mutex
	// replacingDevice makes calls of Replace serial, so that a retry waits for the try before it.
	replacingDevice sync.Mutex

	conditions sharedConditions

	// isUnmarkedCopy is set from the Open of a copy until keepMarked has marked the folder.
	isUnmarkedCopy atomic.Bool

	dir        string
	folder     disk.FS
	life       context.Context
	end        context.CancelFunc
	supervised sync.WaitGroup
	close      func() error
	// wiping is set once the folder is to be deleted, and wiped is closed once that has been tried.
	wiping atomic.Bool
	wiped  chan struct{}
}

// Open runs the replica in dir until Close. Only one process may have a folder
// open.
//
// A replica that knows of peers fails calls with [ErrCatchingUp] until it has
// what they have, or has given up on them. [DB.Ready] waits for that. A folder
// that has been copied or restored does not give up: see [Options.AcceptOldDisk].
func Open(dir string, o Options) (*DB, error) {
	if wasCut, err := FinishWipe(dir); err != nil {
		return nil, err
	} else if wasCut {
		return nil, errorf(ErrNotFound, "there is no replica in %s: a wipe had been cut off there, and is now finished", dir)
	}
	if !disk.HasDir(dir) && o.DB == (ID{}) {
		return nil, errorf(ErrNotFound, "there is no replica in %s: found a database, or give the id of one to fetch", dir)
	}
	for _, group := range o.Follow {
		if !schema.IsGroupName(group) {
			return nil, errorf(ErrBadRequest, "%.130q cannot be a group's name; to follow every group, name none", group)
		}
	}
	if o.HubLinks < 0 || o.HubLinks > limit.HubLinks {
		return nil, errorf(ErrBadRequest, "a hub can have room for 1 to %d members of groups, not %d", limit.HubLinks, o.HubLinks)
	}
	if err := o.Values.check(); err != nil {
		return nil, err
	}
	dir, err := filepath.Abs(dir) // The app may change its working directory while the replica runs.
	if err != nil {
		return nil, wrap(err)
	}
	folder, lock, signer, err := claim(dir)
	if err != nil {
		return nil, wrap(err)
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	db := &DB{dir: dir, folder: folder, wiped: make(chan struct{})}
	isDetectedCopy := detectCopy(dir, folder, signer.Key())
	if o.Copied || isDetectedCopy || !local.IsStamped(dir) {
		if err := disk.SyncGiven(dir, filepath.Join(dir, valuesFolder)); err != nil {
			return nil, wrap(errors.Join(err, lock.Close()))
		}
	}
	if o.Copied && !isDetectedCopy {
		local.MarkAsCopy(dir)
	}
	db.isUnmarkedCopy.Store(o.Copied || isDetectedCopy)
	n, err := node.Start(node.Config{
		Folder: folder, Scratch: filepath.Join(dir, scratchFolder, "verifying"), Signer: signer, DB: o.DB, Logger: o.Logger, Offline: o.Offline,
		ValuesPath: filepath.Join(dir, valuesFolder), Values: values.Settings(o.Values),
		Listen: o.Listen, AnyPort: o.AnyPort, Peers: o.Peers, Discovery: !o.NoDiscovery, Congestion: o.Congestion, HubLinks: o.HubLinks, Follow: o.Follow,
		NoDialling: o.NoDialling, Copied: db.IsCopy(), IsUnstamped: !local.IsStamped(dir), AcceptOldDisk: o.AcceptOldDisk, Pulse: pulse(dir),
		GiveUpLostWork: o.GiveUpLostWork, AsTool: o.AsTool, LeaveOutParts: o.LeaveOutParts, HasLatestTickets: !o.Copied && local.HasLatestTickets(dir),
	})
	if err != nil {
		return nil, wrap(errors.Join(err, lock.Close()))
	}
	disk.RemoveDir(filepath.Join(dir, scratchFolder))
	db.node.Store(n)
	db.markAfterStart(n)
	db.life, db.end = context.WithCancel(context.Background())
	db.close = sync.OnceValue(func() error {
		db.end()
		db.supervised.Wait()
		db.replacing.Lock()
		defer db.replacing.Unlock()
		last := db.node.Load()
		err := last.Close()
		switch {
		case db.wiping.Load():
			defer close(db.wiped)
			err = markAndDelete(dir, lock) // Whatever the node failed to save goes anyway.
		case err == nil && !db.IsCopy():
			local.MarkClosed(dir)
			fallthrough
		default:
			err = errors.Join(err, lock.Close())
		}
		db.node.Store(last.Remains())
		flat.Reclaim()
		return wrap(err)
	})
	db.supervised.Go(func() { db.supervise(o.Logger) })
	db.supervised.Go(func() { db.keepMarked(db.life) })
	return db, nil
}

// supervise restarts the node whenever it stops itself.
func (db *DB) supervise(logger *slog.Logger) {
	for {
		old := db.node.Load()
		select {
		case <-db.life.Done():
			return
		case <-old.Stopped():
		}
		db.replacing.Lock()
		err := db.restart(old)
		db.replacing.Unlock()
		if err != nil {
			logger.Error("cannot restart the replica; will try again", "error", err)
		}
		select {
		case <-db.life.Done():
		case <-time.After(limit.RestartGap):
		}
	}
}

// restart replaces a node, unless that has been done. The caller holds db.replacing.
func (db *DB) restart(old *node.Node) error {
	if db.node.Load() != old || db.life.Err() != nil {
		return nil
	}
	n, err := old.Restart()
	if err == nil {
		db.node.Store(n)
	}
	return err
}

// DropGroup is [DB.DropGroupTo] with no keeper named.
func (db *DB) DropGroup(ctx context.Context, group string) error {
	_, err := db.DropGroupTo(ctx, group, HandOver{})
	return err
}

// DropGroupTo deletes this device's copy of a group that it no longer follows, and frees its
// space. It fails with [ErrConstraint] unless a linked peer that follows the group confirms,
// within a few seconds, that it has all that this device has there.
//
// It releases the group's erasable values as [DB.ReleaseValues] does. Those that it has to keep, a later call can release.
//
// The replica restarts, and copies all that it keeps, so other calls fail with [ErrCatchingUp]
// meanwhile. Positions from before mean nothing afterwards.
func (db *DB) DropGroupTo(ctx context.Context, group string, h HandOver) (Released, error) {
	db.replacing.Lock()
	defer db.replacing.Unlock()
	old := db.node.Load()
	released, hasStopped, err := old.StopToDropGroup(ctx, group, h)
	if err != nil || !hasStopped {
		return released, db.wrap(err)
	}
	err = old.CloseAndDropGroup(group)
	return released, db.wrap(errors.Join(err, db.restart(old)))
}

// Close stops the replica. Calls in progress end with [ErrClosed].
//
// Much of a replica's memory lies outside the Go heap, and is returned when the collector
// next runs. So Close starts a collection, and does not wait for it.
func (db *DB) Close() error { return db.close() }

// Key is this device's key.
func (db *DB) Key() Key { return db.node.Load().Key() }

// Ready waits until the replica has stopped catching up.
func (db *DB) Ready(ctx context.Context) error {
	for {
		err := db.node.Load().WaitReady(ctx)
		if !errors.Is(err, node.ErrStopped) || db.life.Err() != nil {
			return db.wrap(err)
		}
		select { // it is being repaired
		case <-ctx.Done():
			return wrap(ctx.Err())
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// CatchingUp says why the replica is not ready, or returns nil.
func (db *DB) CatchingUp() error { return db.wrap(db.node.Load().CatchingUp()) }
