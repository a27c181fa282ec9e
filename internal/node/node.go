// Package node runs a replica: it adds the clock, the network and the goroutines.
//
// # The step
//
// Everything that changes the log does so in a step (step.go), under one lock:
//
//	stage    what peers have sent, or local writes, or a batch of an import
//	commit   with one fsync
//	send     and so acknowledge
//	show     in the tables, and wake whoever waits for that
//
// So nothing is sent, shown or answered before it is durable. Local writes are
// staged before anything else: one descends from the whole log, so it must have
// seen it all in the tables.
//
// One goroutine takes the peers' steps, when gossip's deadline comes. A writer
// takes a step itself, for all who are queued behind it, so a write wakes nobody
// and waits for no tick. The peers' step lets it in while nothing is staged yet.
// A large batch is shown on another goroutine, while the next is verified.
// A revocation that flips many verdicts is rehearsed before it is staged (storm.go).
// Readers use immutable snapshots, and do not take the step's lock.
//
// # Faults
//
// A failed save fails its writers and is forgotten. Anything worse, such as a
// damaged file, stops the node, and its owner calls Restart: opening a folder is
// the one way in which anything is repaired.
package node

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/gossip"
	"tidewatch.example/tidewatch/internal/node/invite"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/transport"
)

var (
	// ErrStopped means that the node is closed, or has stopped to be repaired.
	ErrStopped = errors.New("the replica is restarting")
	// ErrCatchingUp means that an answer might lack what the peers have.
	ErrCatchingUp = errors.New("catching up")
	// ErrOverloaded means that a queue is full.
	ErrOverloaded = errors.New("overloaded")
)

// Config is what a node starts from.
type Config struct {
	Folder  disk.FS // whose lock the caller holds
	Scratch string  // a folder's path, which Verify makes and removes
	Signer  *op.Signer
	DB      op.ID // needed if the folder holds no database, unless Offline
	Logger  *slog.Logger

	Offline    bool // start paused, and wait for no peer
	Listen     []string
	Peers      []string
	Discovery  bool
	Congestion string

	rebuildTables bool
	inviter       []transport.Addr
}

// A Node is a running replica. Its methods are safe on any goroutine.
type Node struct {
	logger  *slog.Logger
	folder  disk.FS
	scratch string
	key     op.Key

	life  context.Context
	stop  context.CancelCauseFunc
	entry sync.RWMutex   // orders busy.Add before busy.Wait
	busy  sync.WaitGroup // calls and goroutines that use the files
	close func() error

	// mu is the step's lock. It guards this block, and the ledger's half of replica.
	mu      sync.Mutex
	replica *replica.Replica
	gossip  *gossip.Engine
	mesh    *transport.Mesh // nil while paused
	links   map[gossip.LinkID]*transport.Link
	events  []event       // the last step's, for reuse
	midStep bool          // the peers' step has given way; it will send what is saved meanwhile
	excess  time.Duration // by how much admitting and showing have outlasted their fsync, lately
	peers   peerWatch
	saves   saveCounts

	inbox     *inbox
	projector *projector
	storms    storms
	shown     shown
	readiness readiness
	writes    writeQueue
	writeLock writeLock
	members   members
	invites   *invite.Book
	streams   atomic.Int64
	verifying sync.Mutex

	// networkMu orders changes to the network, and guards config. It comes before mu.
	networkMu sync.Mutex
	config    Config
}

// Start opens the folder, shows all that it holds, and joins the network.
func Start(c Config) (*Node, error) {
	c.recallJoin()
	r, snapshot, err := replica.Open(c.Folder, c.Signer, replica.Options{DB: c.DB, RebuildTables: c.rebuildTables})
	if err != nil {
		return nil, err
	}
	n := newNode(c, r, snapshot)
	if err := n.begin(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func newNode(c Config, r *replica.Replica, snapshot *replica.Snapshot) *Node {
	c.rebuildTables = false
	n := &Node{
		logger: c.Logger, folder: c.Folder, scratch: c.Scratch, key: c.Signer.Key(), config: c,
		replica: r, links: map[gossip.LinkID]*transport.Link{}, inbox: newInbox(), invites: invite.NewBook(c.Folder),
		shown:     shown{latest: snapshot, watchers: map[*watcher]struct{}{}},
		saves:     saveCounts{since: time.Now()},
		writes:    writeQueue{turn: make(chan struct{}, 1)},
		writeLock: writeLock{shares: semaphore.NewWeighted(exclusive)},
	}
	n.life, n.stop = context.WithCancelCause(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	n.projector = newProjector(n)
	var seed [32]byte
	rand.Read(seed[:])
	outstanding := func(id gossip.LinkID) int { return n.links[id].Outstanding() }
	n.gossip = gossip.New(gossip.Config{Signer: c.Signer, Seed: seed, Logger: c.Logger, Postpone: n.postpone, Outstanding: outstanding}, r.Ledger)
	n.members.update(r.Ledger)
	return n
}

func (n *Node) begin() error {
	log := n.replica.Log
	if damage := log.Damage(); damage != nil {
		n.logger.Error("the log is damaged; fetching the rest again from peers", "damage", damage.String())
	}
	damaged, err := replica.NeedsRepair(n.folder)
	if err != nil {
		return err
	}
	n.logger.Info("opened", "db", n.replica.Ledger.DB(), "key", n.key, "position", log.Len())
	n.watchPeers(damaged)
	if !n.config.Offline {
		if err := n.Resume(); err != nil {
			return err
		}
	}
	// The first step settles readiness, if there is nobody to wait for.
	n.stepForPeers()
	n.busy.Go(n.loop)
	n.busy.Go(n.scrub)
	if damaged {
		n.busy.Go(n.repair)
	}
	return nil
}

// Key is this device's key.
func (n *Node) Key() op.Key { return n.key }

// Stopped is closed when the node has stopped, by Close or by itself.
func (n *Node) Stopped() <-chan struct{} { return n.life.Done() }

// fail stops the node because it cannot go on as it is.
func (n *Node) fail(err error) {
	if n.life.Err() == nil {
		n.logger.Error("stopping to repair", "error", err)
	}
	n.stop(fmt.Errorf("%w: %w", ErrStopped, err))
}

// Restart closes the node, and starts another like it on the same folder.
func (n *Node) Restart() (*Node, error) {
	if err := n.Close(); err != nil {
		n.logger.Warn("closing before a repair", "error", err)
	}
	n.networkMu.Lock()
	c := n.config
	n.networkMu.Unlock()
	c.DB = n.replica.Ledger.DB()
	c.rebuildTables = errors.Is(context.Cause(n.life), tables.ErrDamaged)
	return Start(c)
}

// Close ends every call, and closes the sockets and the files.
func (n *Node) Close() error { return n.close() }

func (n *Node) shutDown() error {
	n.entry.Lock()
	n.stop(ErrStopped)
	n.entry.Unlock()
	n.inbox.close()
	n.busy.Wait()
	err := n.leaveNetwork()
	n.projector.close(context.Cause(n.life) == ErrStopped)
	return errors.Join(err, n.replica.Close())
}

// enter admits a call, which must end with n.busy.Done.
func (n *Node) enter() error {
	n.entry.RLock()
	defer n.entry.RUnlock()
	if n.life.Err() != nil {
		return context.Cause(n.life)
	}
	n.busy.Add(1)
	return nil
}

// call runs f with the files open, and a context that also ends when the node
// stops. If f finds damage, the node stops.
func call[T any](ctx context.Context, n *Node, f func(context.Context) (T, error)) (out T, err error) {
	if err := n.enter(); err != nil {
		return out, err
	}
	defer n.busy.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	out, err = f(ctx)
	if replica.IsDamage(err) {
		n.fail(err)
	}
	if n.life.Err() != nil && (replica.IsDamage(err) || errors.Is(err, context.Canceled)) {
		err = context.Cause(n.life)
	}
	return out, err
}

// do is call for an f with no result.
func (n *Node) do(ctx context.Context, f func(context.Context) error) error {
	_, err := call(ctx, n, func(ctx context.Context) (struct{}, error) { return struct{}{}, f(ctx) })
	return err
}

// locked runs f between two steps, when nothing is staged.
func locked[T any](n *Node, f func() (T, error)) (T, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return f()
}
