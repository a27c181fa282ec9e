// Package node runs a replica: it adds the clock, the network and the goroutines.
//
// # Steps and saves
//
// Two things go on side by side, and neither waits for the other but briefly.
//
// A step (step.go) is the replica's dealing with its peers. As often as package pace says, one goroutine
// reads the links, has the sync engine verify and admit what has come, and writes to each
// link. It holds the step's lock (Node.mu), and never waits under it for an fsync, the tables or
// a slow client. What it admits goes into the history's window, and is relayed from there.
//
// A save (package save) moves operations into the log and the tables, with one fsync. One runs at a time, under the
// save lock, and it takes the step's lock only to change the ledger. A revocation that changes many verdicts is applied
// speculatively before it is staged (speculation.go). Readers use immutable snapshots, and take neither lock.
//
// # Faults
//
// A failed save fails its writers, and is tried again for what came from peers. Anything
// worse, such as a damaged file, stops the node, and its owner calls Restart: opening a
// folder is the one way in which anything is repaired.
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tidewatch.example/tidewatch/internal/core/budget"
	"tidewatch.example/tidewatch/internal/core/limit"
	"tidewatch.example/tidewatch/internal/core/op"
	"tidewatch.example/tidewatch/internal/coverage"
	"tidewatch.example/tidewatch/internal/coverage/receipt"
	"tidewatch.example/tidewatch/internal/decide"
	"tidewatch.example/tidewatch/internal/enrol"
	"tidewatch.example/tidewatch/internal/enrol/invite"
	"tidewatch.example/tidewatch/internal/history"
	"tidewatch.example/tidewatch/internal/node/pace"
	"tidewatch.example/tidewatch/internal/node/save"
	"tidewatch.example/tidewatch/internal/store/disk"
	"tidewatch.example/tidewatch/internal/store/oplog"
	"tidewatch.example/tidewatch/internal/store/replica"
	"tidewatch.example/tidewatch/internal/store/tables"
	"tidewatch.example/tidewatch/internal/sync/engine"
	"tidewatch.example/tidewatch/internal/sync/wire"
	"tidewatch.example/tidewatch/internal/transport"
	"tidewatch.example/tidewatch/internal/values"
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
	Carrier transport.Carrier // nil for the real network

	// tidewatch.Options says what each switch here gains, why it is off and when to turn it on, and names its journal
	// entry.
	Offline       bool // start paused, and wait for no peer
	Listen        []string
	NoDialling    bool // leave Peers and Discovery unused
	AnyPort       bool // if the first port in Listen is taken, any will do
	Peers         []string
	Discovery     bool
	Congestion    string
	HubLinks      int
	Follow        []string // if not empty, the only groups to follow
	LeaveOutParts bool     // if Follow is empty, and only a narrowed run could answer, narrow this one

	ValuesPath string // the folder for erasable values, which is made when it is needed; empty if the node is to keep none
	Values     values.Settings

	Copied bool // the folder may be an old copy

	IsUnstamped bool // it lacks the sign by which a copy is told, and so is one if NoteStamped was ever called

	HasLatestTickets bool // even so, none of its tickets has been used since

	pulse         *pulser
	Pulse         Pulse // It may be nil.
	AcceptOldDisk bool  // give up waiting for peers in the usual time, even so, or if the log was cut

	AsTool bool // the run is a command's

	GiveUpLostWork bool // see Floor.GiveUp and Author.WaiveMarks

	syncSaveGap   time.Duration // in place of lastSyncSaveGap, for a test
	rebuildTables bool
	standInBytes  int           // in place of limit.StandInBytes, for a test
	log           oplog.Options // Only tests set the sizes of the log's caches.
	isRestart     bool          // The owner did not begin this run, and has given up nothing that it finds missing.
	leaf          bool          // as SetLeaf last said
	inviter       []transport.Addr
	enrolments    []invite.Enrolment
	answered      map[transport.Addr]op.Key // at each of Peers, in earlier meshes
}

// A Node is a running replica. Its methods are safe on any goroutine.
type Node struct {
	Inviter *enrol.Inviter
	Joiner  *enrol.Joiner

	Decisions *decide.Service

	logger  *slog.Logger
	folder  disk.FS
	scratch string
	key     op.Key

	life  context.Context
	stop  context.CancelCauseFunc
	entry sync.RWMutex   // orders busy.Add before busy.Wait
	busy  sync.WaitGroup // calls and goroutines that use the files
	close func() error

	locks locks // points to the save lock and mu

	// mu is the step's lock. It guards this block, and the ledger's half of replica.
	mu                   sync.Mutex
	replica              *replica.Replica
	history              *history.History
	engine               *engine.Engine
	mesh                 *transport.Mesh // nil while paused
	links                map[engine.LinkID]*transport.Link
	events               []event // the last step's, for reuse
	toPeers, toFollowers outlet
	awaited              map[op.ID]int // how many clients wait for each of these operations
	load                 loadMeter
	flushes              flushPacer
	backlog              backlogWatch
	pacer                pace.Pacer
	arrivals             pace.Arrivals
	heardAt              time.Time // when the last step began that found a frame
	peers                peerWatch
	floor                *floorKeeper
	catchUp              *catchUp
	notary               *notary
	registrar            *registrar
	receipts             receipts
	saves                *save.Meter // the saver's
	lag                  lag
	groups               groupWatch
	// ticketScope is the scope of the last ticket that this device spent, if any.
	ticketScope string
	otherBuild  otherBuild
	crowding    transport.Crowding
	sought      atomic.Pointer[soughtPeers] // as of the last review

	inbox       *inbox
	attention   attention
	saver       *save.Saver
	projector   *save.Projector // the saver's
	speculator  *speculator
	forecaster  forecaster
	shown       shown
	querier     querier
	readiness   readiness
	writeLock   writeLock
	liveAnswers budget.Budget // for what live queries keep
	requests    requestLocks
	members     members
	following   atomic.Pointer[following]
	vouchers    atomic.Pointer[vouchers]
	unshown     unshownWatch
	sizes       partitionSizes
	alerts      reporter
	voucher     voucher
	values      valueHost
	contacts    contactKeeper
	verifying   sync.Mutex

	// isCopyUnsaved is set if the start has failed to save what follows from Config.Copied, until SaveCopied has.
	isCopyUnsaved atomic.Bool

	// networkMu orders changes to the network, and guards config. It comes before both.
	networkMu sync.Mutex
	config    Config
}

// Start opens the folder, shows all that it holds, and joins the network.
func Start(c Config) (*Node, error) {
	joined := enrol.ReadJoined(c.Folder)
	c.DB, c.inviter, c.enrolments = cmp.Or(c.DB, joined.DB), joined.Inviter, joined.Enrolments
	o := replica.Options{DB: c.DB, RebuildTables: c.rebuildTables, Follower: true, Follow: c.Follow, Log: c.log}
	if !c.AsTool {
		o.Tables.StandInBytes = cmp.Or(c.standInBytes, limit.StandInBytes)
	}
	c.pulse = &pulser{out: c.Pulse}
	o.Log.AfterOwnSave = c.pulse.beat
	o.Log.NowMs = time.Now().UnixMilli()
	r, snapshot, err := replica.Open(c.Folder, c.Signer, o)
	if err != nil {
		return nil, err
	}
	if groups := narrowingOfPart(r); c.LeaveOutParts && len(c.Follow) == 0 && len(groups) > 0 {
		snapshot.Release()
		if err := r.Close(); err != nil {
			return nil, err
		}
		c.Follow = groups
		return Start(c)
	}
	if c.IsUnstamped && !c.isRestart && r.Log.Journal().Get(stampedFact) != nil {
		c.Copied, c.HasLatestTickets = true, false
	}
	hasLostItsDisk := r.Log.Len() == 0 && !replica.IsNewKey(c.Folder, c.Signer.Key())
	if c.Copied || hasLostItsDisk || r.Log.Journal().IsIncomplete() {
		r.Log.Journal().NoteRestored()
	}
	n := newNode(c, r, snapshot)
	if c.Copied && !c.HasLatestTickets {
		if err := n.Inviter.NoteRestore(); err != nil {
			n.isCopyUnsaved.Store(true)
			n.logger.Warn("cannot note that the tickets are from a backup; delete invites.json, or a later run may honour a used one", "error", err)
		}
	}
	if err := n.begin(); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func newNode(c Config, r *replica.Replica, snapshot *replica.Snapshot) *Node {
	c.rebuildTables = false
	n := &Node{
		logger: c.Logger, folder: c.Folder, scratch: c.Scratch, key: c.Signer.Key(), config: c,
		replica: r, links: map[engine.LinkID]*transport.Link{}, inbox: newInbox(),
		shown:     shown{Shown: save.NewShown(snapshot)},
		writeLock: writeLock{shares: semaphore.NewWeighted(exclusive)},
	}
	n.life, n.stop = context.WithCancelCause(context.Background())
	n.close = sync.OnceValue(n.shutDown)
	n.awaited = map[op.ID]int{}
	n.history = history.New(r.Ledger, n.key, c.Folder)
	n.history.Visits = n.forecaster.visits
	syncing := engine.Config{Key: n.key, Logger: c.Logger, State: func(s wire.Scope) coverage.Statement { return n.floor.stateFor(s) }}
	n.notary, n.registrar = newNotary(n), newRegistrar(n)
	n.receipts.node, n.receipts.issuer = n, receipt.NewIssuer(n.replica.Signer)
	syncing.Notary, syncing.Registrar, syncing.Build = n.notary, n.registrar, ownBuild()
	rand.Read(syncing.Seed[:])
	n.engine = engine.New(syncing, n.history)
	n.engine.SetLeaf(c.leaf)
	n.speculator = new(speculator)
	n.saver = newSaver(n)
	n.projector, n.saves = n.saver.Projector, &n.saver.Meter
	n.locks = locks{save: n.saver.Mutex, step: &n.mu}
	n.querier = querier{locks: n.locks, replica: r, shown: &n.shown, projector: n.projector, coverage: n.coverage, catchingUp: n.CatchingUp, lanes: newLiveLanes()}
	n.querier.past = &pastViews{life: n.life, busy: &n.busy}
	n.forecaster.ledger, n.forecaster.shown, n.forecaster.saves = r.Ledger, &n.shown, n.saves
	*n.speculator = speculator{
		life: n.life, logger: c.Logger, locks: n.locks, replica: r, history: n.history,
		shown: &n.shown, projector: n.projector, forecaster: &n.forecaster, saver: n.saver, wakeStep: n.inbox.Wake,
		turn: make(chan struct{}, 1), due: make(chan struct{}, 1),
	}
	n.voucher = voucher{life: n.life, stepLock: &n.mu, engine: n.engine, history: n.history}
	n.alerts = reporter{
		key: n.key, life: n.life, busy: &n.busy, logger: c.Logger, locks: n.locks, replica: r, shown: &n.shown, names: n.Names, fail: n.fail,
		engine: n.engine, readiness: &n.readiness, trouble: &n.saves.Trouble, otherBuild: &n.otherBuild, crowding: &n.crowding, values: &n.values,
	}
	n.values = valueHost{node: n, path: c.ValuesPath, settings: c.Values}
	n.values.isThrifty.Store(c.leaf)
	r.SetValueReader(n.values.contents)
	n.contacts.open(n)
	n.querier.contacts = n.contacts.read
	n.members.update(r.Ledger)
	host := enrolling{n, watched{n}}
	host.noteTickets(c.enrolments...)
	n.Inviter, n.Joiner = enrol.NewInviter(host, c.Folder, c.Logger), enrol.NewJoiner(host, c.Folder)
	n.Decisions = decide.NewService(deciding{n, watched{n}}, c.Logger)
	n.alerts.halts = n.Decisions.Halts
	n.following.Store(&following{})
	n.groups.everSynced = map[string]bool{}
	return n
}

func (n *Node) begin() error {
	log := n.replica.Log
	if damage := log.Damage(); damage != nil {
		n.logger.Error("the log is damaged; fetching the rest again from peers", "damage", damage.String())
	}
	if err := n.values.saveSettings(); err != nil {
		return err
	}
	repair, err := n.newRepair()
	if err != nil {
		return err
	}
	n.logger.Info("opened", "db", n.replica.Ledger.DB(), "key", n.key, "position", log.Len())
	n.floor = newFloorKeeper(n, repair)
	n.catchUp = newCatchUp(n, repair)
	_ = raiseRules(n)
	n.busy.Go(n.rememberPeers)
	if !n.config.Offline {
		if err := n.Resume(); err != nil {
			return err
		}
	}
	// The first step settles readiness, if there is nobody to wait for.
	n.step()
	n.busy.Go(n.loop)
	n.busy.Go(n.saver.Run)
	n.busy.Go(n.speculator.showCostly)
	n.busy.Go(func() { n.speculator.rebuildWhenDue(n.fail) })
	n.busy.Go(n.scrub)
	n.busy.Go(func() { keepReissuing(n) })
	n.busy.Go(n.values.watch)
	n.busy.Go(n.alerts.logAlerts)
	n.busy.Go(n.floor.keepSaved)
	n.busy.Go(n.floor.granters.keepSaved)
	n.busy.Go(n.notary.keepSaved)
	n.busy.Go(n.registrar.keepSaved)
	n.busy.Go(n.contacts.keepSaved)
	n.busy.Go(n.catchUp.seeker.run)
	if !n.config.AsTool { // A command may be looking into a backup, which must sign nothing by itself.
		n.busy.Go(func() { n.Decisions.Run(n.life) })
	}
	if repair != nil && repair.needs == 0 && n.config.Offline {
		repair.awaitFirstTry() // A command asks at once, and only once.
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
		n.logger.Warn("closing before a restart", "error", err)
	}
	n.networkMu.Lock()
	c := n.config
	n.networkMu.Unlock()
	c.DB = n.replica.Ledger.DB()
	c.Copied = c.Copied && n.isCopyUnsaved.Load()
	c.isRestart = true
	c.rebuildTables = errors.Is(context.Cause(n.life), tables.ErrDamaged)
	return Start(c)
}

// Close ends every call, and closes the sockets and the files.
func (n *Node) Close() error { return n.close() }

// Remains returns a stand-in for a closed node. It refuses every call in the same way, and holds none of its memory.
func (n *Node) Remains() *Node {
	remains := &Node{logger: n.logger, key: n.key, life: n.life, stop: n.stop, close: func() error { return nil }}
	remains.Inviter, remains.Joiner = enrol.ForClosed(enrolling{remains, watched{remains}})
	return remains
}

func (n *Node) shutDown() error {
	n.entry.Lock()
	n.stop(ErrStopped)
	n.entry.Unlock()
	n.inbox.close()
	n.busy.Wait()
	var err error
	if n.catchUp != nil { // Otherwise the start has failed early.
		n.config.pulse.close() // before a drop begins the next generation, in which the log is shorter
		err = errors.Join(n.leaveNetwork(), n.catchUp.close())
	}
	n.projector.Close(context.Cause(n.life) == ErrStopped)
	n.forecaster.estimator.Close()
	return errors.Join(err, n.history.Close(), n.replica.Close())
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
//
// The outermost call of a client first checks the context's session token. One that must not wait for that says so with receipt.WithoutCheck.
func call[T any](ctx context.Context, n *Node, f func(context.Context) (T, error)) (out T, err error) {
	if err := n.enter(); err != nil {
		return out, err
	}
	defer n.busy.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.life, cancel)()
	ctx, end := receipt.Begin(ctx)
	defer func() { end(err) }()
	if err = n.receipts.honour(ctx, receipt.ToCheck(ctx)); err == nil {
		out, err = f(receipt.WithoutCheck(ctx))
	}
	if token := receipt.FromContext(ctx); token != nil && err == nil {
		result, _ := any(&out).(*replica.Result)
		n.receipts.give(token, result)
	}
	save, isInDoubt := errors.AsType[oplog.FailedSave](err)
	// Not every error says that damage has caused it, since SQLite passes on only a code.
	if damage := n.replica.Damage(); damage != nil {
		n.fail(damage)
		if err != nil {
			err = damage
		}
	}
	if replica.IsDamage(err) {
		n.fail(err)
	}
	if n.life.Err() != nil && (replica.IsDamage(err) || errors.Is(err, context.Canceled)) {
		err = context.Cause(n.life)
		if isInDoubt { // To say that the replica is restarting would be to say that nothing was saved.
			err = fmt.Errorf("the save has failed, and may turn up all the same: %v", save)
		}
	}
	return out, err
}

// do is call for an f with no result.
func (n *Node) do(ctx context.Context, f func(context.Context) error) error {
	_, err := call(ctx, n, func(ctx context.Context) (struct{}, error) { return struct{}{}, f(ctx) })
	return err
}
